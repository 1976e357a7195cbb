"""A form's quote is a valuation job, so that a repeated submission issues no second quote."""

import asyncio
import hashlib
from contextlib import suppress

import msgspec

from lattice_exchange.exchange.console.context import PageContext
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api_quotes import QuoteRequest, ValuationJob, ValuationJobRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import SignedDocument

_POLL_INTERVAL_SECONDS = 0.1


async def submit_form_job(
    page: PageContext, request: QuoteRequest, *, is_exact_mix: bool = False
) -> ValuationJob:
    """Return the job of `request`. Until a result is shown, the same form finds its job."""
    submission = page.get_submission_id(), request
    digest = hashlib.sha256(msgspec.json.encode(submission, order="deterministic"))
    job_request = ValuationJobRequest(f"console-{digest.hexdigest()}", quote=request)
    return await page.call_api(
        api_routes.SUBMIT_VALUATION, data=job_request, is_exact_mix=is_exact_mix
    )


async def wait_for_form_quote(page: PageContext, request: QuoteRequest) -> SignedDocument:
    """Return the quote of `submit_form_job`. After the request timeout, cancel the job."""
    job = await submit_form_job(page, request)
    timeout_seconds = page.call.services.config.request_timeout_seconds
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            while job.status == "pending":
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
                job = await page.call_api(api_routes.GET_VALUATION, job_id=job.job_id)
    error = job.error
    if job.status == "pending":
        job = await page.call_api(api_routes.CANCEL_VALUATION, job_id=job.job_id)
    if job.quote is not None:
        return job.quote
    if error is not None:
        raise LatticeError(error.code, error.message)
    message = f"no result within request_timeout_seconds={timeout_seconds:g}"
    raise LatticeError(ErrorCode.UNAVAILABLE, message)
