"""Temporary workers for the jobs that are too long to share the pool's.

The pool cannot preempt a job, but the kernel preempts a process. Each of these workers is killed
when its caller leaves. It has a result cache of its own, because one search of 200,000 validation
rows writes more results than a small node's cache holds.
"""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial

from lattice_exchange.exchange.workers.fork_server import ForkServer
from lattice_exchange.exchange.workers.shared_cache import create_cache_memory
from lattice_exchange.exchange.workers.worker_process import (
    WorkerExitedError,
    WorkerProcess,
    WorkerUnusableError,
)

IDLE_TIMEOUT_SECONDS = 60.0
# Holds the results for the shortlist of one search.
_CACHE_BYTES_PER_ROW = 4_096
MIN_CACHED_ROW_COUNT = 16


class TemporaryWorkers:
    """At most `worker_count` processes, each for one `task_key`. Waiting buyers take turns."""

    def __init__(self, fork_server: ForkServer, worker_count: int, nice_increment: int) -> None:
        self._fork_server = fork_server
        self._nice_increment = nice_increment
        self._unused_count = worker_count
        self._slots = asyncio.Semaphore(worker_count)
        self._buyer_slots = defaultdict[str, asyncio.Semaphore](
            partial(asyncio.Semaphore, worker_count)
        )
        self._idle_workers: dict[WorkerProcess, tuple[str, asyncio.TimerHandle]] = {}

    @asynccontextmanager
    async def acquire_worker(
        self, buyer_id: str, task_key: str | None, validation_row_count: int
    ) -> AsyncIterator[WorkerProcess]:
        """Yield a worker for `task_key`, or for one job if that is None."""
        async with self._buyer_slots[buyer_id], self._slots:
            self._unused_count -= 1
            try:
                worker = self._take_idle_worker(task_key) or await self._start_worker(
                    validation_row_count
                )
                with worker.stop_on_error():
                    yield worker
            finally:
                self._unused_count += 1
            if task_key is None:
                worker.stop()
            else:
                loop = asyncio.get_running_loop()
                timer = loop.call_later(IDLE_TIMEOUT_SECONDS, self._stop_idle_worker, worker)
                self._idle_workers[worker] = task_key, timer

    def close(self) -> None:
        """Stop the idle workers."""
        for worker in list(self._idle_workers):
            self._stop_idle_worker(worker)

    def _take_idle_worker(self, task_key: str | None) -> WorkerProcess | None:
        """Prefer the most recently used worker, so that the others time out."""
        for worker, (key, timer) in reversed(self._idle_workers.items()):
            if key == task_key and not worker.has_exited():
                timer.cancel()
                del self._idle_workers[worker]
                return worker
        return None

    async def _start_worker(self, row_count: int) -> WorkerProcess:
        """A failed start is the job's fault only if a worker with the smallest cache does start."""
        if len(self._idle_workers) > self._unused_count:
            self._stop_idle_worker(next(iter(self._idle_workers)))
        try:
            return await self._fork_worker(row_count)
        except WorkerExitedError:
            if row_count > MIN_CACHED_ROW_COUNT and await self._can_start_worker():
                raise
            raise WorkerUnusableError from None

    async def _can_start_worker(self) -> bool:
        try:
            (await self._fork_worker(MIN_CACHED_ROW_COUNT)).stop()
        except WorkerExitedError:
            return False
        return True

    async def _fork_worker(self, row_count: int) -> WorkerProcess:
        with create_cache_memory(_CACHE_BYTES_PER_ROW * row_count) as memory:
            return await self._fork_server.start_worker([memory.fileno()], self._nice_increment)

    def _stop_idle_worker(self, worker: WorkerProcess) -> None:
        self._idle_workers.pop(worker)[1].cancel()
        worker.stop()
