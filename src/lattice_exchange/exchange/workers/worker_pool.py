"""The processes that do a node's numerical work."""

import asyncio
import math
import os
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager
from dataclasses import dataclass
from typing import Any, TypeVar, TypeVarTuple

import structlog

from lattice_exchange.exchange.background import run_in_background
from lattice_exchange.exchange.errors import RateLimitError, WorkerCrashError
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.workers.scheduler import Job, JobKind, Scheduler
from lattice_exchange.exchange.workers.worker_process import (
    WorkerExitedError,
    WorkerProcess,
    WorkerSetup,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

ArgumentsT = TypeVarTuple("ArgumentsT")
ResultT = TypeVar("ResultT")

_JOB_TIMEOUT_SECONDS = 600.0
_MAX_ATTEMPT_COUNT = 3
# For this long after a queued job is refused, admission allows half of `max_queue_seconds`. Nearly
# all refusals of a sustained overload are then immediate.
_STRICT_ADMISSION_SECONDS = 30.0
# From this size on, one job can hold a worker for seconds.
LARGE_VALIDATION_ROW_COUNT = 25_000
# A further worker for large valuations, which gets only the processor time that the others leave.
_LOW_PRIORITY_INDEX = -1
_LOW_PRIORITY_NICE_INCREMENT = 19

_logger = structlog.get_logger()


@dataclass
class _Call:
    function: Callable[..., Any]
    arguments: tuple[Any, ...]
    outcome: asyncio.Future[Any]
    attempt_count: int = 0


class WorkerPool:
    """Runs picklable functions in worker processes, and reruns them if a worker exits."""

    def __init__(self, worker_count: int, max_queue_seconds: float, metrics: NodeMetrics) -> None:
        self.worker_count = worker_count
        self._max_queue_seconds = max_queue_seconds
        self._last_shed_at = -math.inf
        self._metrics = metrics
        self._scheduler: Scheduler[_Call] = Scheduler(worker_count)
        self._idle_workers: dict[int, asyncio.Future[Job[_Call]]] = {}
        self._pending_request_counts: Counter[str] = Counter()
        self._needs_low_priority_worker = asyncio.Event()
        metrics.queued_jobs.set_function(self.count_queued_jobs)

    @asynccontextmanager
    async def start_workers(self, setup: WorkerSetup | None = None) -> AsyncIterator[None]:
        """Keep the worker processes running while the context is open."""
        indices = [*range(self.worker_count), _LOW_PRIORITY_INDEX]
        async with run_in_background(*(self._supervise_worker(x, setup) for x in indices)):
            yield

    def count_queued_jobs(self) -> int:
        """Return the number of jobs that wait for a worker."""
        return self._scheduler.count_queued_jobs()

    def check_admission(self, buyer_id: str, pending_count: int, max_pending_count: int) -> None:
        """Check that a buyer with `pending_count` pending requests may send another.

        Raises:
            RateLimitError: The buyer has too many pending requests, or too long a queue. A buyer
                with none pending is always admitted, whatever other buyers send.
        """
        if not pending_count:
            return
        delay_seconds = self._scheduler.estimate_delay_seconds(buyer_id)
        is_strict = time.monotonic() < self._last_shed_at + _STRICT_ADMISSION_SECONDS
        max_delay_seconds = self._max_queue_seconds / (2 if is_strict else 1)
        if pending_count >= max_pending_count or delay_seconds > max_delay_seconds:
            self._scheduler.record_request(buyer_id, time.monotonic())
            raise RateLimitError(
                f"{pending_count} requests of buyer {buyer_id} are pending (limit "
                f"{max_pending_count}), with an estimated delay of {delay_seconds:.1f} s "
                f"(limit {max_delay_seconds:g} s)",
                # A caller that waited for the whole queue would lose its turn to new requests.
                retry_after_seconds=max(1.0, delay_seconds - self._max_queue_seconds),
            )

    @contextmanager
    def admit_request(self, buyer_id: str, max_pending_count: int) -> Iterator[None]:
        """Call `check_admission`, and count the request as pending while the context is open."""
        self.check_admission(buyer_id, self._pending_request_counts[buyer_id], max_pending_count)
        self._pending_request_counts[buyer_id] += 1
        try:
            yield
        finally:
            self._pending_request_counts[buyer_id] -= 1

    async def run_job(
        self, function: Callable[[*ArgumentsT], ResultT], *arguments: *ArgumentsT
    ) -> ResultT:
        """Run `function(*arguments)` as background work. Each function has its own flow."""
        flow_id = f"background/{function.__name__}"
        result: ResultT = await self._submit_job(function, arguments, flow_id, "background")
        return result

    async def run_urgent(
        self, function: Callable[[*ArgumentsT], ResultT], *arguments: *ArgumentsT
    ) -> ResultT:
        """Run `function(*arguments)` on the next free worker. It must be short and infrequent."""
        flow_id = f"urgent/{function.__name__}"
        result: ResultT = await self._submit_job(function, arguments, flow_id, "urgent")
        return result

    async def run_for_buyer(
        self,
        buyer_id: str,
        affinity_key: str | None,
        function: Callable[[*ArgumentsT], ResultT],
        *arguments: *ArgumentsT,
        validation_row_count: int = 0,
    ) -> ResultT:
        """Run a valuation of the task `affinity_key`, or the work on an upload if it is None."""
        kind: JobKind = "upload" if affinity_key is None else "valuation"
        if validation_row_count >= LARGE_VALIDATION_ROW_COUNT:
            kind = "large_valuation"
        flow_id = buyer_id if kind == "valuation" else f"{kind}/{buyer_id}"
        result: ResultT = await self._submit_job(function, arguments, flow_id, kind, affinity_key)
        return result

    async def _submit_job(
        self,
        function: Callable[..., Any],
        arguments: tuple[Any, ...],
        flow_id: str,
        kind: JobKind,
        affinity_key: str | None = None,
    ) -> Any:
        call = _Call(function, arguments, asyncio.get_running_loop().create_future())
        job = Job(call, flow_id, time.monotonic(), kind, affinity_key)
        if kind == "valuation":
            job.cost_key = f"{function.__name__}/{affinity_key}"
        self._scheduler.enqueue_job(job)
        self._dispatch_jobs()
        if kind == "large_valuation" and self._scheduler.is_queued(job):
            self._needs_low_priority_worker.set()
        timer = asyncio.get_running_loop().call_later(self._max_queue_seconds, self._shed_job, job)
        try:
            outcome = await call.outcome
        finally:
            timer.cancel()
            self._scheduler.remove_job(job)
        if isinstance(outcome, LatticeError):
            raise outcome
        return outcome

    def _shed_job(self, job: Job[_Call]) -> None:
        """Refuse a valuation that has waited too long, unless it is the buyer's only one.

        The estimate at admission cannot foresee the other buyers' arrivals, which go first.
        """
        if job.kind != "valuation" or job.payload.outcome.done():
            return
        if self._scheduler.is_queued(job) and self._scheduler.count_queued_jobs(job.flow_id) > 1:
            self._scheduler.remove_job(job)
            self._last_shed_at = time.monotonic()
            message = f"no worker was free within max_queue_seconds={self._max_queue_seconds:g}"
            job.payload.outcome.set_result(RateLimitError(message, retry_after_seconds=1.0))

    def _dispatch_jobs(self) -> None:
        now = time.monotonic()
        while (indices := [x for x in self._idle_workers if x != _LOW_PRIORITY_INDEX]) and (
            assignment := self._scheduler.assign_job(indices, now)
        ):
            job, worker_index = assignment
            self._idle_workers.pop(worker_index).set_result(job)
        if _LOW_PRIORITY_INDEX in self._idle_workers and (
            large_job := self._scheduler.assign_low_priority_job()
        ):
            self._idle_workers.pop(_LOW_PRIORITY_INDEX).set_result(large_job)

    async def _supervise_worker(self, worker_index: int, setup: WorkerSetup | None) -> None:
        if worker_index == _LOW_PRIORITY_INDEX:
            await self._needs_low_priority_worker.wait()
        while True:
            worker = await WorkerProcess.start(() if setup is None else setup.descriptors)
            try:
                if setup is not None:
                    await worker.run_setup(setup)
                if worker_index == _LOW_PRIORITY_INDEX:
                    await worker.call_function(os.nice, (_LOW_PRIORITY_NICE_INCREMENT,))
                while True:
                    await self._execute_job(worker, await self._wait_for_job(worker_index))
            except WorkerExitedError:
                _logger.warning("worker_restarting", worker_index=worker_index)
                self._metrics.worker_restarts.inc()
                self._scheduler.clear_worker_cache(worker_index)
                self._dispatch_jobs()
            finally:
                await worker.stop()

    async def _wait_for_job(self, worker_index: int) -> Job[_Call]:
        assignment: asyncio.Future[Job[_Call]] = asyncio.get_running_loop().create_future()
        self._idle_workers[worker_index] = assignment
        self._dispatch_jobs()
        try:
            return await asyncio.shield(assignment)
        finally:
            self._idle_workers.pop(worker_index, None)

    async def _execute_job(self, worker: WorkerProcess, job: Job[_Call]) -> None:
        call = job.payload
        call.attempt_count += 1
        started_at = time.monotonic()
        try:
            async with asyncio.timeout(_JOB_TIMEOUT_SECONDS):
                outcome = await worker.call_function(call.function, call.arguments)
        except (WorkerExitedError, TimeoutError) as error:
            self._retry_job(job)
            raise WorkerExitedError from error
        except Exception:
            _logger.exception("worker_call_not_serializable", function=call.function.__name__)
            outcome = LatticeError(ErrorCode.INTERNAL_ERROR, "a worker call is not serializable")
        finally:
            elapsed_seconds = time.monotonic() - started_at
            self._scheduler.finish_job(job, elapsed_seconds)
            self._metrics.record_job(
                call.function.__name__, started_at - job.queued_at, elapsed_seconds
            )
        if not call.outcome.done():
            call.outcome.set_result(outcome)

    def _retry_job(self, job: Job[_Call]) -> None:
        call = job.payload
        if call.outcome.done():
            return
        if call.attempt_count < _MAX_ATTEMPT_COUNT:
            self._scheduler.enqueue_job(job)
        else:
            message = f"{call.attempt_count} workers exited while running {call.function.__name__}"
            call.outcome.set_result(WorkerCrashError(message))
