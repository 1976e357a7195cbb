"""A buyer's pages for simulated quotes: starting one, its progress, and its cancellation."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import suppress
from typing import Any

from litestar import MediaType, Response, get, post
from litestar.response import Stream

from lattice_exchange.exchange.console.context import AnyRequest, PageContext, build_redirect
from lattice_exchange.exchange.console.form_jobs import submit_form_job
from lattice_exchange.exchange.console.rendering import RESPONSE_HEADERS, render_template
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api_quotes import Quote, QuoteRequest, ValuationJob
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.signatures import decode_document

_UPDATES_MARKER = "<!-- updates -->"
_UPDATE_INTERVAL_SECONDS = 1.0
_MAX_UPDATE_COUNT = 600


async def start_simulation(
    page: PageContext, request: QuoteRequest, *, is_exact_mix: bool = False
) -> Response[Any]:
    """Submit `request` as a job, and redirect to its progress."""
    job = await submit_form_job(page, request, is_exact_mix=is_exact_mix)
    return build_redirect(f"/simulations/{job.job_id}")


@post("/quotes/{quote_id:str}/simulation", access=api_routes.BUYER_QUOTE)
async def simulate_quote(page: PageContext, quote_id: str) -> Response[Any]:
    """Start a simulation with the sellers of a quote."""
    signed = await page.call_api(api_routes.GET_QUOTE, quote_id=quote_id)
    request = decode_document(signed, Quote).build_simulation_request()
    return await start_simulation(page, request, is_exact_mix=True)


@get("/simulations/{job_id:str}", access=api_routes.BUYER_READ_OR_QUOTE)
async def show_simulation(request: AnyRequest, page: PageContext, job_id: str) -> Response[Any]:
    """Show the progress. The page reloads once its response ends, and redirects to the quote."""
    job = await page.call_api(api_routes.GET_VALUATION, job_id=job_id)
    if job.quote is not None:
        return build_redirect(f"/quotes/{decode_document(job.quote, Quote).quote_id}")
    response = page.render_page("simulation.html", job=job)
    # After a form, send a complete page. A browser keeps it while a proxy buffers the next one.
    is_first_view = job_id not in request.headers.get("Referer", job_id)
    if job.status != "pending" or is_first_view:
        return response
    return Stream(
        _stream_progress(page, job, response.content),
        media_type=MediaType.HTML,
        headers=RESPONSE_HEADERS | {"X-Accel-Buffering": "no"},  # nginx would delay the page.
    )


async def _stream_progress(page: PageContext, job: ValuationJob, html: str) -> AsyncIterator[str]:
    """Append each state to the open page, because a reload would reset the keyboard focus."""
    start, _, end = html.partition(_UPDATES_MARKER)
    yield start
    with suppress(LatticeError):  # The reload shows the error.
        for _ in range(_MAX_UPDATE_COUNT):
            await asyncio.sleep(_UPDATE_INTERVAL_SECONDS)
            await page.require_session()
            job = await page.call_api(api_routes.GET_VALUATION, job_id=job.job_id)
            if job.status != "pending":
                break
            yield render_template("simulation_progress.html", job=job).content
    yield end


@post("/simulations/{job_id:str}/cancel", access=api_routes.BUYER_QUOTE)
async def cancel_simulation(page: PageContext, job_id: str) -> Response[Any]:
    """Cancel the simulation, unless it has finished."""
    job = await page.call_api(api_routes.CANCEL_VALUATION, job_id=job_id)
    return build_redirect(f"/simulations/{job.job_id}")


HANDLERS = [simulate_quote, show_simulation, cancel_simulation]
