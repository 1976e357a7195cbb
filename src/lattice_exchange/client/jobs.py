"""Runs quote requests as valuation jobs, which survive the loss of a node."""

import asyncio
import time
import uuid
from collections.abc import Callable
from contextlib import suppress

from lattice_exchange.client.errors import InputError, build_error
from lattice_exchange.client.network.transport import Transport, limit_call_time
from lattice_exchange.client.polling import LAST_RESPONSE_SECONDS, compute_poll_delay, poll_state
from lattice_exchange.protocol.api_quotes import (
    QuoteRequest,
    ValuationJob,
    ValuationJobRequest,
    derive_job_id,
)
from lattice_exchange.protocol.api_routes import CANCEL_VALUATION, GET_VALUATION, SUBMIT_VALUATION
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import SignedDocument

ProgressCallback = Callable[[float], object]

_FINAL_STATUSES = ("succeeded", "failed", "cancelled")
# Allows for a wait behind the buyer's other simulations, and for a rerun on another node.
_QUOTE_TIMEOUT_SECONDS = 3_600.0


def poll_job(
    transport: Transport, job_id: str, timeout_seconds: float, on_progress: ProgressCallback | None
) -> ValuationJob:
    """Return the job once it has finished."""

    def get_job() -> ValuationJob:
        return _report_progress(transport.call_route(GET_VALUATION, job_id=job_id), on_progress)

    return poll_state(get_job, _FINAL_STATUSES, timeout_seconds)


def get_signed_quote(job: ValuationJob) -> SignedDocument:
    """Return the quote of a finished job, or raise its error."""
    if job.error is not None:
        raise build_error(job.error.code, job.error.message)
    if job.quote is None:
        raise LatticeError(ErrorCode.INTERNAL_ERROR, f"job {job.job_id} has no result")
    return job.quote


def run_quote_job(
    transport: Transport,
    request: QuoteRequest,
    on_progress: ProgressCallback | None,
    *,
    is_exact_mix: bool = False,
) -> SignedDocument:
    """Submit `request` and wait. An exception, such as `KeyboardInterrupt`, cancels the job."""
    job_request = ValuationJobRequest(uuid.uuid4().hex, request)
    # An older exchange ignores an unknown query parameter, but would refuse an unknown field.
    query = {"is_exact_mix": "true"} if is_exact_mix else None
    try:
        job = transport.call_route(SUBMIT_VALUATION, job_request, query=query)
        job = poll_job(transport, job.job_id, _QUOTE_TIMEOUT_SECONDS, on_progress)
    except InputError:  # The exchange has refused the job.
        raise
    except BaseException:
        _try_cancel_job(transport, job_request)
        raise
    return get_signed_quote(job)


async def run_quote_job_async(
    transport: Transport, request: QuoteRequest, on_progress: ProgressCallback | None
) -> SignedDocument:
    """Like `run_quote_job`, for asyncio. Cancelling the call cancels the job."""
    start_time, job_request = time.monotonic(), ValuationJobRequest(uuid.uuid4().hex, request)
    try:
        job = await transport.call_route_async(SUBMIT_VALUATION, job_request)
        while job.status not in _FINAL_STATUSES:
            await asyncio.sleep(compute_poll_delay(job.status, start_time, _QUOTE_TIMEOUT_SECONDS))
            job = await transport.call_route_async(GET_VALUATION, job_id=job.job_id)
            _report_progress(job, on_progress)
    except InputError:
        raise
    except BaseException:
        await asyncio.to_thread(_try_cancel_job, transport, job_request)
        raise
    return get_signed_quote(job)


def _report_progress(job: ValuationJob, on_progress: ProgressCallback | None) -> ValuationJob:
    if on_progress is not None and job.progress is not None:
        on_progress(job.progress)
    return job


def _try_cancel_job(transport: Transport, request: ValuationJobRequest) -> None:
    with suppress(LatticeError), limit_call_time(LAST_RESPONSE_SECONDS):
        transport.call_route(CANCEL_VALUATION, job_id=derive_job_id(request.idempotency_key))
