"""A buyer's pages for simulated quotes: starting one, its progress, and its cancellation."""

import hashlib
import uuid
from typing import Any

import msgspec
from litestar import Response, get, post

from lattice_exchange.exchange.console.context import PageContext, build_redirect
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api_quotes import Quote, QuoteRequest, ValuationJobRequest
from lattice_exchange.protocol.signatures import decode_document


async def start_simulation(
    page: PageContext, request: QuoteRequest, *, is_exact_mix: bool = False
) -> Response[Any]:
    """Submit `request` as a job, and redirect to its progress. A repeated form finds its job."""
    page_id = str(page.form.get("page_id") or uuid.uuid4().hex)
    digest = hashlib.sha256(msgspec.json.encode((page_id, request), order="deterministic"))
    job_request = ValuationJobRequest(f"console-{digest.hexdigest()}", quote=request)
    job = await page.call_api(
        api_routes.SUBMIT_VALUATION, data=job_request, is_exact_mix=is_exact_mix
    )
    return build_redirect(f"/simulations/{job.job_id}")


@post("/quotes/{quote_id:str}/simulation", access=api_routes.BUYER_QUOTE)
async def simulate_quote(page: PageContext, quote_id: str) -> Response[Any]:
    """Start a simulation with the sellers of a quote."""
    signed = await page.call_api(api_routes.GET_QUOTE, quote_id=quote_id)
    request = decode_document(signed, Quote).build_simulation_request()
    return await start_simulation(page, request, is_exact_mix=True)


@get("/simulations/{job_id:str}", access=api_routes.BUYER_READ_OR_QUOTE)
async def show_simulation(page: PageContext, job_id: str) -> Response[Any]:
    """Show the progress. The page reloads itself, and finally redirects to the quote."""
    job = await page.call_api(api_routes.GET_VALUATION, job_id=job_id)
    if job.quote is not None:
        return build_redirect(f"/quotes/{decode_document(job.quote, Quote).quote_id}")
    return page.render_page("simulation.html", job=job)


@post("/simulations/{job_id:str}/cancel", access=api_routes.BUYER_QUOTE)
async def cancel_simulation(page: PageContext, job_id: str) -> Response[Any]:
    """Cancel the simulation, unless it has finished."""
    job = await page.call_api(api_routes.CANCEL_VALUATION, job_id=job_id)
    return build_redirect(f"/simulations/{job.job_id}")


HANDLERS = [simulate_quote, show_simulation, cancel_simulation]
