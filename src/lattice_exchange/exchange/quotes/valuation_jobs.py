"""Accepted valuations: stored before they are acknowledged, and finished by any node."""

import hashlib
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from lattice_exchange.exchange.errors import RateLimitError, UnconfirmedSellerError
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.quotes.quote_service import QuoteService, validate_quote_request
from lattice_exchange.protocol.api import ErrorResponse
from lattice_exchange.protocol.api_quotes import ValuationJob, ValuationJobRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import Fence, Put, Store
from lattice_exchange.store.leases import LeaseManager

_JOB_PREFIX = "valuation/job/"
PENDING_PREFIX = "valuation/pending/"
_RETENTION_SECONDS = 86_400.0
_TRANSIENT_CODES = (ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.RATE_LIMITED)


class _JobRecord(msgspec.Struct, frozen=True):
    buyer_id: str
    request: ValuationJobRequest
    job: ValuationJob
    format_version: int = 1


class ValuationJobService:
    """Runs each job under a lease. The result is written with the lease's fence, exactly once."""

    def __init__(self, store: Store, leases: LeaseManager, quotes: QuoteService) -> None:
        self._store = store
        self._leases = leases
        self._quotes = quotes
        self._running_jobs: KeyedTasks[bool] = KeyedTasks("valuation_job")

    async def submit_job(self, buyer_id: str, request: ValuationJobRequest) -> ValuationJob:
        """Store the job and start it. A repeated `idempotency_key` returns the existing job."""
        job_id = f"job_{hashlib.sha256(request.idempotency_key.encode()).hexdigest()[:32]}"
        name = f"{buyer_id}/{job_id}"
        while (record := await self._store.get_object(_JOB_PREFIX + name, _JobRecord)) is None:
            await self._validate_request(buyer_id, request)
            job = ValuationJob(job_id, "pending", self._store.read_time())
            record = _JobRecord(buyer_id, request, job)
            puts = [
                Put(_JOB_PREFIX + name, msgspec.msgpack.encode(record)),
                Put(PENDING_PREFIX + name, b""),
            ]
            if await self._store.write_documents(
                puts, expected_revisions={_JOB_PREFIX + name: None}
            ):
                self._start_job(name)
                break
        if record.request != request:
            raise LatticeError(
                ErrorCode.IDEMPOTENCY_CONFLICT, "idempotency_key was used for a different request"
            )
        return record.job

    async def get_job(self, buyer_id: str, job_id: str) -> ValuationJob:
        """Return the buyer's job, or raise `not_found`."""
        record = await self._store.get_object(f"{_JOB_PREFIX}{buyer_id}/{job_id}", _JobRecord)
        if record is None:
            raise LatticeError(ErrorCode.NOT_FOUND, f"buyer {buyer_id} has no job {job_id!r}")
        return record.job

    async def resume_jobs(self, is_assigned: Callable[[str], bool]) -> bool:
        """Try to take over this node's share of the unfinished jobs. Return whether any exist."""
        documents = self._store.iterate_documents(PENDING_PREFIX, allow_stale=True)
        names = [document.key.removeprefix(PENDING_PREFIX) async for document in documents]
        for name in filter(is_assigned, names):
            self._start_job(name)
        return bool(names)

    async def close(self) -> None:
        """Cancel the running jobs and release their leases."""
        await self._running_jobs.close()

    async def _validate_request(self, buyer_id: str, request: ValuationJobRequest) -> None:
        valuation = request.quote or request.ranking
        if valuation is None or (request.quote and request.ranking):
            raise LatticeError(ErrorCode.INVALID_REQUEST, "set exactly one of quote and ranking")
        if request.quote:
            validate_quote_request(request.quote)
        await self._quotes.tasks.get_task(buyer_id, valuation.task_id)
        max_count = self._quotes.directory.get_quota(buyer_id).pending_valuation_count
        pending = await self._store.scan_documents(f"{PENDING_PREFIX}{buyer_id}/", limit=max_count)
        if len(pending) >= max_count:
            message = f"buyer {buyer_id} has reached pending_valuation_count={max_count}"
            raise RateLimitError(message, retry_after_seconds=1)

    def _start_job(self, name: str) -> None:
        async def finish_job(fence: Fence) -> None:
            record = await self._store.get_object(_JOB_PREFIX + name, _JobRecord)
            if record is None or record.job.status != "pending":
                return
            job = await self._run_job(record)
            finished = msgspec.msgpack.encode(replace(record, job=job))
            purge_at = self._store.read_time() + _RETENTION_SECONDS
            put = Put(_JOB_PREFIX + name, finished, purge_at)
            await self._store.write_documents([put], [PENDING_PREFIX + name], fence=fence)

        self._running_jobs.start_task(
            name, self._leases.run_exclusively, f"valuation/{name}", finish_job
        )

    async def _run_job(self, record: _JobRecord) -> ValuationJob:
        """Return the finished job. An outage raises instead, which leaves the job pending."""
        job, request = replace(record.job, status="succeeded"), record.request
        try:
            await self._quotes.directory.refresh_state()
            if request.quote:
                signed = await self._quotes.create_quote(record.buyer_id, request.quote)
                job = replace(job, quote=signed)
            if request.ranking:
                ranking = await self._quotes.rank_sellers(record.buyer_id, request.ranking)
                job = replace(job, ranking=ranking)
        except LatticeError as error:
            if error.code in _TRANSIENT_CODES or isinstance(error, UnconfirmedSellerError):
                raise
            return replace(job, status="failed", error=ErrorResponse(error.code, error.message))
        return job
