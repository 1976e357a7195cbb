"""The processes that do a node's numerical work."""

import asyncio
import os
import sys
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import (
    AbstractAsyncContextManager,
    AsyncExitStack,
    ExitStack,
    aclosing,
    asynccontextmanager,
    closing,
    contextmanager,
    suppress,
)
from dataclasses import dataclass
from functools import partial
from typing import Any, Literal, TypeVar, TypeVarTuple

import structlog
from cachetools import LRUCache

from lattice_exchange.exchange.background import run_in_background
from lattice_exchange.exchange.errors import (
    RateLimitError,
    WorkerCrashError,
    WorkerOutOfMemoryError,
)
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.workers.fair_slots import FairSlots
from lattice_exchange.exchange.workers.fork_server import ForkServer
from lattice_exchange.exchange.workers.scheduler import Job, JobKind, RequestWait, Scheduler
from lattice_exchange.exchange.workers.temporary_workers import (
    MIN_CACHED_ROW_COUNT,
    TemporaryWorkers,
)
from lattice_exchange.exchange.workers.worker_process import (
    WorkerBlockedError,
    WorkerExitedError,
    WorkerFactory,
    WorkerMemoryError,
    WorkerProcess,
    WorkerSetup,
    WorkerStarvedError,
    WorkerTimeoutError,
    WorkerUnusableError,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.tracing.spans import (
    Span,
    end_span,
    get_current_span,
    start_child_span,
    start_span,
    start_wait,
)

ArgumentsT = TypeVarTuple("ArgumentsT")
ResultT = TypeVar("ResultT")
UploadPriority = Literal["new", "deferred", "restoration"]

# With more workers than cores, the node's event loop must not wait for a core.
_NICE_INCREMENT = 5
_LOW_PRIORITY_NICE_INCREMENT = 19
# A valuation gets three times a new task's share of a busy core. A quote waits for a restoration.
_UPLOAD_NICE_INCREMENTS = {"new": 10, "deferred": 15, "restoration": _NICE_INCREMENT, "large": 19}
# One exit may be an accident. A second one, of a new worker, is the job's fault.
_MAX_EXIT_COUNT = 2
_RESTART_DELAY_SECONDS = 1.0
# Once each worker has failed to start this often in a row, no job waits for one.
_MAX_FAILED_START_COUNT = 3
_NO_WORKER_MESSAGE = "the node cannot start a worker process; see its log"
# An admitted valuation is refused after this many times `max_queue_seconds`. Without the margin,
# many would be refused late, and their retries would wait as long again.
_SHEDDING_FACTOR = 4
# Shorter than a full queue, so that no worker idles while the refused callers wait.
_RETRY_AFTER_SECONDS = 1.0
# From this size on, one job can hold a worker for seconds.
LARGE_VALIDATION_ROW_COUNT = 25_000
MAX_LARGE_UPLOAD_JOB_COUNT = 4
_WORKERS_PER_LOW_PRIORITY_WORKER = 4
# A separate worker's result cache is sized by validation rows, and must also hold models.
_MIN_CACHED_ROW_COUNT = 8_192
# The largest table with 128 classes takes 7 s for each of several hundred passes on AVX2.
LARGE_UPLOAD_TIMEOUT_SECONDS = 7_200.0
# The jobs on an upload cache no results, so their workers get the smallest cache.
_UPLOAD_CACHED_ROW_COUNT = MIN_CACHED_ROW_COUNT
_MAX_VALUED_TASK_COUNT = 4_096
# A valuation whose caller has left may run this much longer. A new worker costs less than that.
_ABANDONED_JOB_SECONDS = 0.5

_logger = structlog.get_logger()


@dataclass(frozen=True)
class NodeLoad:
    """What the placement of tasks compares.

    Attributes:
        load_seconds: The time of the node's waiting, running and recent jobs, for each worker.
        has_idle_worker: Whether a valuation would start at once.
    """

    load_seconds: float
    has_idle_worker: bool


@dataclass
class _Call:
    function: Callable[..., Any]
    arguments: tuple[Any, ...]
    outcome: asyncio.Future[Any]
    queue_span: Span | None
    parent_span: Span | None
    exit_count: int = 0
    running_worker: WorkerProcess | None = None
    is_interrupted: bool = False


class WorkerPool:
    """Runs picklable functions in processes, and reruns a job once if its worker exits."""

    def __init__(self, worker_count: int, max_queue_seconds: float, metrics: NodeMetrics) -> None:
        self.worker_count = worker_count
        self._max_queue_seconds = max_queue_seconds
        self._shedding_seconds = _SHEDDING_FACTOR * max_queue_seconds
        self._metrics = metrics
        self._scheduler: Scheduler[_Call] = Scheduler(worker_count)
        self._idle_workers: dict[int, asyncio.Future[Job[_Call]]] = {}
        self._pending_request_counts: Counter[tuple[str, bool]] = Counter()
        self._valued_task_keys: LRUCache[str, None] = LRUCache(_MAX_VALUED_TASK_COUNT)
        self._started_worker_indices: set[int] = set()
        self._failed_start_counts = [0] * worker_count
        self._low_priority_workers: TemporaryWorkers | None = None
        self._idle_priority_workers: TemporaryWorkers | None = None
        self.idle_priority_slots = FairSlots(worker_count)
        self._upload_slots = {
            "new": (new_slots := FairSlots(worker_count)),
            "deferred": new_slots,
            "restoration": FairSlots(worker_count),
            "large": FairSlots(min(worker_count, MAX_LARGE_UPLOAD_JOB_COUNT)),
        }
        self._upload_workers: dict[str, TemporaryWorkers] = {}
        metrics.queued_jobs.set_function(self.count_queued_jobs)

    @asynccontextmanager
    async def start_workers(self, setup: WorkerSetup | None = None) -> AsyncIterator[None]:
        """Keep the worker processes running while the context is open."""
        setup = setup or WorkerSetup()
        low_priority_count = max(1, self.worker_count // _WORKERS_PER_LOW_PRIORITY_WORKER)
        async with aclosing(ForkServer(setup.function)) as server:
            start_worker = partial(server.start_worker, setup.descriptors, _NICE_INCREMENT)
            with ExitStack() as stack:

                def create_workers(
                    count: int, nice_increment: int = _LOW_PRIORITY_NICE_INCREMENT
                ) -> TemporaryWorkers:
                    workers = TemporaryWorkers(server, count, nice_increment)
                    return stack.enter_context(closing(workers))

                self._low_priority_workers = create_workers(low_priority_count)
                self._idle_priority_workers = create_workers(
                    self.idle_priority_slots.max_running_count
                )
                self._upload_workers = {
                    kind: create_workers(slots.max_running_count, _UPLOAD_NICE_INCREMENTS[kind])
                    for kind, slots in self._upload_slots.items()
                }
                async with self.supervise_workers(start_worker):
                    yield

    def supervise_workers(self, start_worker: WorkerFactory) -> AbstractAsyncContextManager[None]:
        """Run the jobs on workers from `start_worker` while the context is open."""
        indices = range(self.worker_count)
        return run_in_background(*(self._supervise_worker(x, start_worker) for x in indices))

    def require_readiness(self) -> None:
        """Raise `unavailable` unless the latest start of at least one worker has succeeded."""
        if not self._started_worker_indices:
            raise LatticeError(ErrorCode.UNAVAILABLE, "the node has no running worker process")

    def require_workers(self) -> None:
        """Raise `unavailable` once each worker has failed to start several times in a row."""
        if self._has_worker_outage():
            raise LatticeError(ErrorCode.UNAVAILABLE, _NO_WORKER_MESSAGE)

    def estimate_queue_seconds(self, buyer_id: str) -> float:
        """Return how long a valuation of `buyer_id` would wait for a worker."""
        return self._scheduler.estimate_queue_seconds(buyer_id, time.monotonic())

    def report_load(self, other_seconds: float) -> NodeLoad:
        """Return the pool's load plus `other_seconds`, or raise `unavailable` if it has stalled."""
        now = time.monotonic()
        if (
            not self._idle_workers
            and now - self._scheduler.last_started_at > self._shedding_seconds
        ):
            message = f"no worker has been free for {self._shedding_seconds:g} s"
            raise LatticeError(ErrorCode.UNAVAILABLE, message)
        return NodeLoad(
            self._scheduler.estimate_load_seconds(now) + other_seconds,
            has_idle_worker=bool(self._idle_workers) and not self.count_queued_jobs(),
        )

    def count_idle_workers(self, validation_row_count: int) -> int:
        """Return how many jobs of such a task would start at once and share their results."""
        is_separate = validation_row_count >= LARGE_VALIDATION_ROW_COUNT
        return 0 if is_separate or self.count_queued_jobs() else len(self._idle_workers)

    def has_valued_task(self, affinity_key: str) -> bool:
        """Return whether a recent call of `run_for_buyer` with `affinity_key` has succeeded."""
        return affinity_key in self._valued_task_keys

    def count_queued_jobs(self) -> int:
        """Return the number of jobs that wait for a worker."""
        return self._scheduler.count_queued_jobs()

    def check_admission(
        self,
        buyer_id: str,
        pending_count: int,
        max_pending_count: int,
        *,
        checks_delay: bool = True,
    ) -> None:
        """Check that a buyer with `pending_count` pending requests may send another.

        Raises:
            RateLimitError: The buyer has too many pending requests, or too long a queue. A buyer
                with none pending is always admitted, whatever other buyers send.
        """
        if not pending_count:
            return
        delay_seconds = self._scheduler.estimate_delay_seconds(buyer_id, time.monotonic())
        if pending_count >= max_pending_count or (
            checks_delay and delay_seconds > self._max_queue_seconds
        ):
            self._scheduler.record_request(buyer_id, time.monotonic())
            raise RateLimitError(
                f"{pending_count} requests of buyer {buyer_id} are pending (limit "
                f"{max_pending_count}), with an estimated delay of {delay_seconds:.1f} s "
                f"(limit {self._max_queue_seconds:g} s)",
                _RETRY_AFTER_SECONDS,
            )

    @contextmanager
    def admit_request(
        self, buyer_id: str, max_pending_count: int, *, is_upload: bool = False
    ) -> Iterator[None]:
        """Count a pending request while the context is open, or raise `RateLimitError`.

        Uploads have their own count, so that a buyer's quotes cannot keep its new task out.
        """
        counts, key = self._pending_request_counts, (buyer_id, is_upload)
        if counts[key] >= max(1, max_pending_count):
            message = f"buyer {buyer_id} has reached pending_valuation_count={max_pending_count}"
            raise RateLimitError(message, _RETRY_AFTER_SECONDS)
        counts[key] += 1
        try:
            yield
        finally:
            counts[key] -= 1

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
        affinity_key: str,
        function: Callable[[*ArgumentsT], ResultT],
        *arguments: *ArgumentsT,
        validation_row_count: int = 0,
        is_bulk: bool = False,
        wait: RequestWait | None = None,
    ) -> ResultT:
        """Run a valuation of the task `affinity_key`.

        A valuation that `is_bulk` is part of a request that costs many quotes, and yields to those.
        The jobs of one request share a `wait`.
        """
        result: ResultT
        if validation_row_count >= LARGE_VALIDATION_ROW_COUNT and self._low_priority_workers:
            acquire_worker = partial(
                self._low_priority_workers.acquire_worker,
                buyer_id,
                affinity_key,
                validation_row_count,
            )
            result = await self._run_separately("large_", acquire_worker, function, arguments)
        else:
            kind: JobKind = "bulk" if is_bulk else "valuation"
            flow_id = buyer_id if kind == "valuation" else f"{kind}/{buyer_id}"
            result = await self._submit_job(function, arguments, flow_id, kind, affinity_key, wait)
        self._valued_task_keys[affinity_key] = None
        return result

    async def run_upload_job(
        self,
        buyer_id: str,
        function: Callable[[*ArgumentsT], ResultT],
        *arguments: *ArgumentsT,
        is_large: bool = False,
        priority: UploadPriority = "new",
    ) -> ResultT:
        """Run a step of a task's preparation in a separate worker, so that no valuation waits.

        The kernel shares the cores between both. A job that `is_large` has the lowest priority,
        and its worker then exits to free its memory. A restoration waits for no new task, and a
        deferred job gets a third of a new task's share. Cancelling the call kills the worker.
        """
        if not self._upload_workers:
            raise LatticeError(ErrorCode.UNAVAILABLE, "the node has not started its workers")
        kind = "large" if is_large else priority
        workers, key = self._upload_workers[kind], None if is_large else "upload"

        @asynccontextmanager
        async def acquire_worker() -> AsyncIterator[WorkerProcess]:
            async with (
                self._upload_slots[kind].acquire_slot(buyer_id),
                workers.acquire_worker(buyer_id, key, _UPLOAD_CACHED_ROW_COUNT) as worker,
            ):
                if is_large:
                    worker.timeout_seconds = LARGE_UPLOAD_TIMEOUT_SECONDS
                yield worker

        prefix = "large_" if is_large else ""
        result: ResultT = await self._run_separately(prefix, acquire_worker, function, arguments)
        return result

    async def run_at_idle_priority(
        self,
        buyer_id: str,
        affinity_key: str,
        function: Callable[[*ArgumentsT], ResultT],
        *arguments: *ArgumentsT,
        validation_row_count: int,
    ) -> ResultT:
        """Run a long job in a separate worker that gets only CPU time which others leave unused.

        The caller holds one of `idle_priority_slots`. Cancelling the call kills the worker.
        """
        if (workers := self._idle_priority_workers) is None:
            raise LatticeError(ErrorCode.UNAVAILABLE, "the node has not started its workers")

        @asynccontextmanager
        async def acquire_worker() -> AsyncIterator[WorkerProcess]:
            row_count = max(validation_row_count, _MIN_CACHED_ROW_COUNT)
            async with workers.acquire_worker(buyer_id, affinity_key, row_count) as worker:
                await worker.call_function(_set_idle_priority, ())
                yield worker

        result: ResultT = await self._run_separately("idle_", acquire_worker, function, arguments)
        return result

    async def _run_separately(
        self,
        metric_prefix: str,
        acquire_worker: Callable[[], AbstractAsyncContextManager[WorkerProcess]],
        function: Callable[..., Any],
        arguments: tuple[Any, ...],
    ) -> Any:
        queued_at, exit_count = time.monotonic(), 0
        while True:
            try:
                async with AsyncExitStack() as stack:
                    with start_span("worker.queue", "queue"):
                        worker = await stack.enter_async_context(acquire_worker())
                    started_at = time.monotonic()
                    with start_span("worker.run", function=function.__name__):
                        outcome = await worker.call_function(function, arguments)
                break
            except WorkerExitedError as error:
                exit_count += 1
                if isinstance(error, WorkerUnusableError) and exit_count >= _MAX_EXIT_COUNT:
                    message = "the node has no usable worker process; see its log"
                    raise LatticeError(ErrorCode.UNAVAILABLE, message) from None
                if crash := _build_crash_error(error, function, exit_count):
                    raise crash from None
        self._metrics.record_job(
            f"{metric_prefix}{function.__name__}",
            started_at - queued_at,
            time.monotonic() - started_at,
        )
        return _unwrap_outcome(outcome)

    async def _submit_job(
        self,
        function: Callable[..., Any],
        arguments: tuple[Any, ...],
        flow_id: str,
        kind: JobKind,
        affinity_key: str | None = None,
        wait: RequestWait | None = None,
    ) -> Any:
        self.require_workers()
        outcome, queue_span = asyncio.get_running_loop().create_future(), start_wait("worker.queue")
        call = _Call(function, arguments, outcome, queue_span, get_current_span())
        job = Job(call, flow_id, time.monotonic(), kind, affinity_key, wait=wait or RequestWait())
        if affinity_key is not None:
            job.cost_key = f"{function.__name__}/{affinity_key}"
        self._scheduler.enqueue_job(job)
        self._dispatch_jobs()
        timer = asyncio.get_running_loop().call_later(self._shedding_seconds, self._shed_job, job)
        try:
            return _unwrap_outcome(await call.outcome)
        finally:
            timer.cancel()
            end_span(queue_span)
            if outcome.cancelled() and kind in ("valuation", "bulk"):
                self._schedule_interruption(call)
            self._scheduler.remove_job(job)

    def _schedule_interruption(self, call: _Call) -> None:
        """Kill the worker of an abandoned `call` if another job waits for one.

        Otherwise the call finishes, so that a retry finds its results in the shared cache.
        """

        def interrupt_if_needed() -> None:
            if call.running_worker is not None and self.count_queued_jobs():
                call.is_interrupted = True
                call.running_worker.stop()
            else:
                self._schedule_interruption(call)

        if call.running_worker is not None:
            asyncio.get_running_loop().call_later(_ABANDONED_JOB_SECONDS, interrupt_if_needed)

    def _shed_job(self, job: Job[_Call]) -> None:
        """Refuse a valuation that has waited too long, unless it is the buyer's only one.

        The estimate at admission cannot foresee the other buyers' arrivals, which go first.
        """
        if job.kind != "valuation" or job.payload.outcome.done():
            return
        if self._scheduler.is_queued(job) and self._scheduler.count_queued_jobs(job.flow_id) > 1:
            self._scheduler.remove_job(job)
            message = f"no worker was free within {self._shedding_seconds:g} s"
            job.payload.outcome.set_result(RateLimitError(message, _RETRY_AFTER_SECONDS))

    def _has_worker_outage(self) -> bool:
        return min(self._failed_start_counts) >= _MAX_FAILED_START_COUNT

    def _refuse_queued_jobs(self) -> None:
        """Their callers then free their leases, so that another node takes the work."""
        for job in self._scheduler.list_queued_jobs():
            self._scheduler.remove_job(job)
            if not job.payload.outcome.done():
                error = LatticeError(ErrorCode.UNAVAILABLE, _NO_WORKER_MESSAGE)
                job.payload.outcome.set_result(error)

    def _dispatch_jobs(self) -> None:
        now = time.monotonic()
        while self._idle_workers and (
            assignment := self._scheduler.assign_job(list(self._idle_workers), now)
        ):
            job, worker_index = assignment
            self._idle_workers.pop(worker_index).set_result(job)

    async def _supervise_worker(self, worker_index: int, start_worker: WorkerFactory) -> None:
        """An interrupted job runs on the replacement, because other workers may be exiting too."""
        interrupted_job: Job[_Call] | None = None
        while True:
            try:
                worker = await start_worker()
            except Exception as error:  # For example, no file descriptor is free.
                if isinstance(error, WorkerExitedError):  # The worker has logged any own error.
                    cause = type(error).__name__
                    _logger.error("worker_start_failed", worker_index=worker_index, exception=cause)
                else:
                    _logger.exception("worker_start_failed", worker_index=worker_index)
                self._started_worker_indices.discard(worker_index)
                if interrupted_job is not None:
                    self._requeue_job(interrupted_job)
                    interrupted_job = None
                self._failed_start_counts[worker_index] += 1
                if self._has_worker_outage():
                    self._refuse_queued_jobs()
                await asyncio.sleep(_RESTART_DELAY_SECONDS)
                continue
            self._failed_start_counts[worker_index] = 0
            self._started_worker_indices.add(worker_index)
            try:
                interrupted_job = await self._execute_jobs(worker, worker_index, interrupted_job)
            finally:
                worker.stop()
            _logger.warning("worker_restarting", worker_index=worker_index)
            self._metrics.worker_restarts.inc()
            self._scheduler.clear_worker_cache(worker_index)
            self._dispatch_jobs()

    async def _wait_for_job(self, worker_index: int) -> Job[_Call]:
        assignment: asyncio.Future[Job[_Call]] = asyncio.get_running_loop().create_future()
        self._idle_workers[worker_index] = assignment
        self._dispatch_jobs()
        try:
            return await asyncio.shield(assignment)
        finally:
            self._idle_workers.pop(worker_index, None)

    async def _execute_jobs(
        self, worker: WorkerProcess, worker_index: int, job: Job[_Call] | None
    ) -> Job[_Call] | None:
        """Run `job` and further ones until `worker` exits. Return the job to run again, if any."""
        while True:
            job = job or await self._wait_for_job(worker_index)
            call, started_at, outcome = job.payload, time.monotonic(), None
            try:
                if not call.outcome.done():  # The caller of an interrupted job may have left.
                    end_span(call.queue_span)
                    name, call.running_worker = call.function.__name__, worker
                    with start_child_span(
                        call.parent_span, "worker.run", function=name, worker_index=worker_index
                    ):
                        outcome = await worker.call_function(call.function, call.arguments)
            except WorkerUnusableError:
                self._requeue_job(job)
                return None
            except WorkerExitedError as error:
                if call.is_interrupted:
                    self._finish_job(job, None, started_at)
                    self._metrics.interrupted_jobs.inc()
                    return None
                call.exit_count += 1
                if (crash := _build_crash_error(error, call.function, call.exit_count)) is None:
                    return job
                self._finish_job(job, crash, started_at)
                return None
            except MemoryError:  # The connection may hold the rest of a message.
                message = f"the node has no memory for a call of {call.function.__name__}"
                self._finish_job(job, LatticeError(ErrorCode.UNAVAILABLE, message), started_at)
                return None
            except Exception:
                _logger.exception("worker_call_not_serializable", function=call.function.__name__)
                outcome = LatticeError(
                    ErrorCode.INTERNAL_ERROR, "a worker call is not serializable"
                )
            finally:
                call.running_worker = None
            self._finish_job(job, outcome, started_at)
            # An idle worker must not keep the cache files of its last job alive.
            job = None
            del call, outcome

    def _finish_job(self, job: Job[_Call], outcome: Any, started_at: float) -> None:
        call, elapsed_seconds = job.payload, time.monotonic() - started_at
        self._scheduler.finish_job(job, elapsed_seconds)
        self._metrics.record_job(
            call.function.__name__, started_at - job.queued_at, elapsed_seconds
        )
        if not call.outcome.done():
            call.outcome.set_result(outcome)

    def _requeue_job(self, job: Job[_Call]) -> None:
        self._scheduler.finish_job(job, 0.0)
        if not job.payload.outcome.done():
            self._scheduler.enqueue_job(job)
        self._dispatch_jobs()


def _set_idle_priority() -> None:
    """Unlike the highest nice value, `SCHED_IDLE` yields the core as soon as another task wakes."""
    if sys.platform == "linux":
        with suppress(OSError):  # A sandbox may lack the policy, which leaves the nice value.
            os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))


def _build_crash_error(
    error: WorkerExitedError, function: Callable[..., Any], exit_count: int
) -> LatticeError | None:
    """Return the final error of a job that has lost `exit_count` workers, or None to rerun it."""
    error_type: type[WorkerCrashError] = WorkerOutOfMemoryError
    if isinstance(error, WorkerMemoryError):
        cause = "exhausted a worker's memory"
    elif exit_count < _MAX_EXIT_COUNT:
        return None
    elif isinstance(error, WorkerStarvedError):
        return LatticeError(
            ErrorCode.UNAVAILABLE,
            f"the node was too busy to finish the job {function.__name__} in {error.args[0]:g} s",
        )
    elif isinstance(error, WorkerTimeoutError):
        error_type, cause = (
            WorkerCrashError,
            f"exceeded a worker's time limit of {error.args[0]:g} s",
        )
    elif isinstance(error, WorkerBlockedError):
        return WorkerCrashError(f"the job {function.__name__} hung without using CPU time")
    else:
        cause = f"ended {exit_count} workers in a row, most likely by exhausting their memory"
    return error_type(
        f"the job {function.__name__} {cause}; use fewer rows or a smaller model, "
        "or ask the operator for a larger node"
    )


def _unwrap_outcome(outcome: Any) -> Any:
    if isinstance(outcome, LatticeError):
        raise outcome
    return outcome
