"""Accepted valuations: stored before they are acknowledged, and finished by any node."""

import asyncio
import uuid
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable
from functools import partial

import msgspec
import structlog
from msgspec.structs import replace

from lattice_exchange.exchange.errors import RateLimitError, UnconfirmedSellerError
from lattice_exchange.exchange.failure_backoff import MAX_OUTAGE_SECONDS, FailureBackoff
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.parties.requesting_key import (
    bind_requesting_key,
)
from lattice_exchange.exchange.quotes.quote_service import (
    QuoteService,
    validate_estimate,
    validate_quote_request,
)
from lattice_exchange.exchange.quotes.simulated_quotes import SimulatedQuoteService
from lattice_exchange.exchange.workers.fair_slots import FairSlots
from lattice_exchange.protocol.api import ErrorResponse
from lattice_exchange.protocol.api_quotes import (
    QuoteRequest,
    ValuationJob,
    ValuationJobRequest,
    derive_job_id,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.store.base import Fence, LeaseLostError, Put, Store, StoreError
from lattice_exchange.store.leases import LeaseManager

_JOB_PREFIX = "valuation/job/"
PENDING_PREFIX = "valuation/pending/"
MAX_PENDING_SIMULATION_COUNT = 32
# With this many unfinished fast jobs in the market, each buyer is limited to an equal share.
MAX_PENDING_FAST_JOB_COUNT = 1_024
# Each running job costs the store a write every 2 s, and the other nodes as many reads.
MIN_FAST_SLOT_COUNT = 16
_MIN_BACKOFF_SECONDS, _MAX_BACKOFF_SECONDS = 1.0, 60.0
_SIMULATION_MARKER = b"simulated"
_POLL_INTERVAL_SECONDS = 0.2
_RETENTION_SECONDS = 86_400.0
_TRANSIENT_CODES = (ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.RATE_LIMITED)

_logger = structlog.get_logger()


class _JobRecord(msgspec.Struct, frozen=True):
    """`outage` is why the latest attempt left the job pending. Release 0.4.0 ignores it."""

    buyer_id: str
    request: ValuationJobRequest
    job: ValuationJob
    format_version: int = 1
    is_exact_mix: bool = False
    outage: ErrorResponse | None = None

    def describe_job(self) -> ValuationJob:
        """Return the job as its buyer sees it."""
        return replace(self.job, error=self.outage) if self.job.status == "pending" else self.job


class ValuationJobService:
    """Runs each job under a lease. The result is written with the lease's fence, exactly once.

    A node takes a job's lease only once it has a free slot. So the waiting jobs of a busy node move
    to the idle ones, and cost the store no writes. A node that lacks disk space or workers for a
    job records that cause, frees the lease and backs off.
    """

    def __init__(
        self,
        store: Store,
        leases: LeaseManager,
        quotes: QuoteService,
        simulations: SimulatedQuoteService,
        worker_count: int = 1,
    ) -> None:
        self._store = store
        self._leases = leases
        self._quotes = quotes
        self._simulations = simulations
        self._fast_slots = FairSlots(max(MIN_FAST_SLOT_COUNT, worker_count))
        self._fast_job_counts: Counter[str] = Counter()
        self._backoff = FailureBackoff()
        self._running_jobs: KeyedTasks[None] = KeyedTasks("valuation_job")
        self._cancellations: KeyedTasks[ValuationJob] = KeyedTasks("cancel_valuation_job")
        self._submission_locks = defaultdict[tuple[str, bool], asyncio.Lock](asyncio.Lock)

    async def submit_job(
        self, buyer_id: str, request: ValuationJobRequest, *, is_exact_mix: bool = False
    ) -> ValuationJob:
        """Store the job and start it. A repeated `idempotency_key` returns the existing job."""
        if is_exact_mix and not (
            request.is_simulated and request.quote and request.quote.seller_ids
        ):
            raise LatticeError(
                ErrorCode.INVALID_REQUEST, "is_exact_mix needs a simulated quote with seller_ids"
            )
        job_id = derive_job_id(request.idempotency_key)
        name = f"{buyer_id}/{job_id}"
        while (record := await self._store.get_object(_JOB_PREFIX + name, _JobRecord)) is None:
            await self._validate_request(buyer_id, request)
            job = ValuationJob(job_id, "pending", self._store.read_time())
            record = _JobRecord(buyer_id, request, job, is_exact_mix=is_exact_mix)
            puts = [
                Put(_JOB_PREFIX + name, msgspec.msgpack.encode(record)),
                Put(PENDING_PREFIX + name, _SIMULATION_MARKER if request.is_simulated else b""),
            ]
            async with self._submission_locks[buyer_id, request.is_simulated]:
                await self._check_pending_counts(buyer_id, request)
                if await self._store.write_documents(
                    puts, expected_revisions={_JOB_PREFIX + name: None}
                ):
                    is_simulated = request.is_simulated
                    with bind_requesting_key(None):  # An accepted job belongs to the buyer.
                        self._running_jobs.start_task(name, self._take_job, name, is_simulated)
                    break
        if record.request != request:
            raise LatticeError(
                ErrorCode.IDEMPOTENCY_CONFLICT, "idempotency_key was used for a different request"
            )
        return record.describe_job()

    async def get_job(self, buyer_id: str, job_id: str) -> ValuationJob:
        """Return the buyer's job, or raise `not_found`."""
        record = await self._store.get_object(f"{_JOB_PREFIX}{buyer_id}/{job_id}", _JobRecord)
        if record is None:
            raise LatticeError(ErrorCode.NOT_FOUND, f"buyer {buyer_id} has no job {job_id!r}")
        return record.describe_job()

    async def cancel_job(self, buyer_id: str, job_id: str) -> ValuationJob:
        """End the job if it is pending, and return its final state."""
        name, job = f"{buyer_id}/{job_id}", await self.get_job(buyer_id, job_id)
        error = ErrorResponse(ErrorCode.CANCELLED, f"job {job_id} was cancelled")
        job = await self._update_job(name, replace(job, status="cancelled", error=error))
        self._running_jobs.cancel_task(name)
        return job

    async def run_quote_job(self, buyer_id: str, request: QuoteRequest) -> SignedDocument:
        """Submit a job and wait for its quote. The job is cancelled if the caller leaves."""
        job = await self.submit_job(buyer_id, ValuationJobRequest(uuid.uuid4().hex, quote=request))
        try:
            while job.status == "pending":
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
                job = await self.get_job(buyer_id, job.job_id)
        finally:
            if job.status == "pending":
                job_id = job.job_id
                self._cancellations.start_task(job_id, self.cancel_job, buyer_id, job_id)
        if job.quote is None:
            error = job.error or ErrorResponse(ErrorCode.INTERNAL_ERROR, "the job has no result")
            raise LatticeError(error.code, error.message)
        return job.quote

    async def resume_jobs(self, is_assigned: Callable[[str], bool]) -> bool:
        """Try to take over this node's share of the unfinished jobs. Return whether any exist."""
        documents = self._store.iterate_documents(PENDING_PREFIX, allow_stale=True)
        markers = {x.key.removeprefix(PENDING_PREFIX): x.value async for x in documents}
        self._fast_job_counts = Counter(
            _get_buyer_id(name) for name, marker in markers.items() if marker != _SIMULATION_MARKER
        )
        for name, marker in markers.items():
            is_due = name not in self._running_jobs and not self._backoff.is_delayed(name)
            if is_due and is_assigned(name):
                is_simulated = marker == _SIMULATION_MARKER
                self._running_jobs.start_task(name, self._take_job, name, is_simulated)
        return bool(markers)

    async def close(self) -> None:
        """Cancel the running jobs and release their leases."""
        await asyncio.gather(self._running_jobs.close(), self._cancellations.close())
        await self._simulations.close()

    async def _validate_request(self, buyer_id: str, request: ValuationJobRequest) -> None:
        parts = request.quote, request.ranking, request.price_curve
        if request.task_id is None or sum(map(bool, parts)) > 1:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST, "set exactly one of quote, ranking and price_curve"
            )
        if request.quote:
            validate_quote_request(request.quote)
        task = await self._quotes.tasks.get_task(buyer_id, request.task_id)
        if request.quote:
            validate_estimate(request.quote, task)

    async def _check_pending_counts(self, buyer_id: str, request: ValuationJobRequest) -> None:
        max_count = self._quotes.directory.get_quota(buyer_id).pending_valuation_count
        pending = await self._store.scan_documents(f"{PENDING_PREFIX}{buyer_id}/", limit=max_count)
        if len(pending) >= max_count:
            message = f"buyer {buyer_id} has reached pending_valuation_count={max_count}"
            raise RateLimitError(message, retry_after_seconds=1)
        simulation_count = sum(document.value == _SIMULATION_MARKER for document in pending)
        if request.is_simulated and simulation_count >= MAX_PENDING_SIMULATION_COUNT:
            raise RateLimitError(
                f"buyer {buyer_id} has {simulation_count} unfinished simulations, and the limit is "
                f"{MAX_PENDING_SIMULATION_COUNT}",
                retry_after_seconds=1,
            )
        counts, fast_count = self._fast_job_counts, len(pending) - simulation_count
        if not request.is_simulated and counts.total() >= MAX_PENDING_FAST_JOB_COUNT:
            share_count = max(1, MAX_PENDING_FAST_JOB_COUNT // len(counts))
            if fast_count >= share_count:
                raise RateLimitError(
                    f"the market has {counts.total()} unfinished jobs, and buyer {buyer_id} has "
                    f"{fast_count}, where its share is {share_count}",
                    retry_after_seconds=5,
                )

    async def _take_job(self, name: str, is_simulated: bool) -> None:
        slots = self._simulations if is_simulated else self._fast_slots
        async with slots.acquire_slot(_get_buyer_id(name)):
            # Another node may have finished the job during the wait.
            if await self._store.get_document(PENDING_PREFIX + name):
                finish_job = partial(self._finish_job, name)
                await self._leases.run_exclusively(f"valuation/{name}", finish_job)

    async def _finish_job(self, name: str, fence: Fence) -> None:
        record = await self._store.get_object(_JOB_PREFIX + name, _JobRecord)
        if record is None or record.job.status != "pending":
            return

        async def report_progress(progress: float) -> None:
            job = await self._update_job(name, replace(record.job, progress=progress), fence)
            if job.status == "cancelled":
                self._running_jobs.cancel_task(name)

        try:
            job = await self._run_job(record, report_progress)
        except (StoreError, LeaseLostError, RateLimitError):
            raise  # Neither the job nor this node is at fault, so the next sweep repeats it.
        except Exception as error:
            await self._record_failure(name, record, error, fence)
        else:
            await self._update_job(name, job, fence)

    async def _record_failure(
        self, name: str, record: _JobRecord, error: Exception, fence: Fence
    ) -> None:
        """Fail `job`, unless `error` is an outage and the job is younger than a day."""
        job, (cause, is_outage) = record.job, _classify_failure(error)
        if not (is_outage or isinstance(error, LatticeError)):
            _logger.error("valuation_job_failed", job=name, exc_info=error)
            is_outage = cause != record.outage  # Only its repetition shows that it is the job's.
        if is_outage and self._store.read_time() - job.created_at < MAX_OUTAGE_SECONDS:
            _logger.warning("valuation_job_postponed", job=name, error=str(error))
            self._backoff.record_failure(name, _MIN_BACKOFF_SECONDS, _MAX_BACKOFF_SECONDS)
            await self._update_job(name, replace(job, progress=None), fence, cause)
        else:
            await self._update_job(name, replace(job, status="failed", error=cause), fence)

    async def _update_job(
        self,
        name: str,
        job: ValuationJob,
        fence: Fence | None = None,
        outage: ErrorResponse | None = None,
    ) -> ValuationJob:
        """Store `job` unless the stored state is final, and return the stored state."""
        key, is_final = _JOB_PREFIX + name, job.status != "pending"
        while document := await self._store.get_document(key):
            record = document.decode(_JobRecord)
            updated = replace(record, job=job, outage=outage)
            if record.job.status != "pending" or record == updated:
                return record.job
            purge_at = self._store.read_time() + _RETENTION_SECONDS if is_final else None
            if await self._store.write_documents(
                [Put(key, msgspec.msgpack.encode(updated), purge_at)],
                [PENDING_PREFIX + name] if is_final else [],
                expected_revisions={key: document.revision},
                fence=fence,
            ):
                return job
        raise LatticeError(ErrorCode.NOT_FOUND, f"job {job.job_id} was purged")

    async def _run_job(
        self, record: _JobRecord, report_progress: Callable[[float], Awaitable[None]]
    ) -> ValuationJob:
        """Return the succeeded job."""
        job, request = replace(record.job, status="succeeded"), record.request
        await self._quotes.directory.refresh_state()
        if request.quote and request.is_simulated:
            signed = await self._simulations.create_quote(
                record.buyer_id,
                request.quote,
                report_progress,
                is_exact_mix=record.is_exact_mix,
            )
            job = replace(job, quote=signed, progress=1.0)
        elif request.quote:
            signed = await self._quotes.create_quote(record.buyer_id, request.quote)
            job = replace(job, quote=signed)
        if request.ranking:
            ranking = await self._quotes.rank_sellers(record.buyer_id, request.ranking)
            job = replace(job, ranking=ranking)
        if request.price_curve:
            curve = await self._quotes.create_price_curve(record.buyer_id, request.price_curve)
            job = replace(job, price_curve=curve)
        return job


def _get_buyer_id(job_name: str) -> str:
    return job_name.rpartition("/")[0]


def _classify_failure(error: Exception) -> tuple[ErrorResponse, bool]:
    """Return the cause for the buyer, and whether another node or a later attempt may succeed."""
    if isinstance(error, LatticeError):
        is_outage = error.code in _TRANSIENT_CODES or isinstance(error, UnconfirmedSellerError)
        return ErrorResponse(error.code, error.message), is_outage
    if isinstance(error, OSError | MemoryError):
        cause = getattr(error, "strerror", None) or type(error).__name__
        return ErrorResponse(ErrorCode.UNAVAILABLE, f"a node could not run the job: {cause}"), True
    message = f"the job raised {type(error).__name__}; see the log of the exchange node"
    return ErrorResponse(ErrorCode.INTERNAL_ERROR, message), False
