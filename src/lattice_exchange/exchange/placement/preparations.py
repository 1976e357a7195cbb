"""Admission control for the preparation of tasks, which is most of a node's work on wide data.

Under overload a node refuses new tasks, if possible before their upload, and so keeps the capacity
for the quotes of the tasks that it has accepted. A restoration serves such a task, so it waits for
a slot instead.
"""

import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager

from cachetools import TTLCache

from lattice_exchange.exchange.errors import RateLimitError
from lattice_exchange.exchange.placement.peers import Peers
from lattice_exchange.exchange.workers.fair_slots import FairSlots
from lattice_exchange.exchange.workers.worker_pool import UploadPriority

# An upload that takes longer passes admission again.
RESERVATION_SECONDS = 10.0
# The limit on the estimated delay, as a multiple of `max_queue_seconds`. A buyer with less than an
# equal share of the pending tasks has the second, so that another's flood does not exclude it.
_DELAY_FACTOR, _BELOW_SHARE_DELAY_FACTOR = 2, 4
_MIN_ADMITTED_COUNT = 2
_MAX_RESERVATION_COUNT = 1_024
_INITIAL_COST_SECONDS = 1.0
_SMOOTHING_FACTOR = 0.2
_RETRY_AFTER_SECONDS = 1.0


def select_priority(peers: Peers, *, is_restoration: bool) -> UploadPriority:
    """Return the priority of a preparation's next job.

    After a failure, new tasks leave the cores to the quotes of the failed node's tasks. At that
    priority for good, they would starve under overload.
    """
    if is_restoration:
        return "restoration"
    return "deferred" if peers.has_recent_failure() else "new"


class PreparationQueue:
    """Counts a node's pending preparations, and measures the worker time that one takes."""

    def __init__(
        self,
        worker_count: int,
        max_queue_seconds: float,
        clock: Callable[[], float] = time.monotonic,
    ) -> None:
        self._worker_count = worker_count
        self._max_queue_seconds = max_queue_seconds
        self._clock = clock
        self._restoration_slots = FairSlots(worker_count)
        self._reservations: TTLCache[tuple[str, str], None] = TTLCache(
            _MAX_RESERVATION_COUNT, RESERVATION_SECONDS, clock
        )
        self._pending_counts: Counter[str] = Counter()
        self._cost_seconds = _INITIAL_COST_SECONDS
        self._unattributed_seconds = 0.0
        self._updated_at = clock()

    def estimate_backlog_seconds(self) -> float:
        """Return the time in which the workers would finish the pending and the reserved tasks."""
        return self._count_tasks() * self._cost_seconds / self._worker_count

    def has_reservation(self, buyer_id: str) -> bool:
        """Return whether the buyer's next task has already been admitted."""
        return self._find_reservation(buyer_id) is not None

    def reserve_task(self, buyer_id: str, task_id: str) -> None:
        """Admit a task that is about to be uploaded, or raise `RateLimitError`."""
        if (buyer_id, task_id) not in self._reservations:
            self._check_admission(buyer_id)
        self._reservations[buyer_id, task_id] = None

    @asynccontextmanager
    async def admit_task(self, buyer_id: str) -> AsyncIterator[None]:
        """Count a new task while the context is open, or raise `RateLimitError`."""
        # The ID of an uploaded task is not known yet, so it takes the buyer's oldest reservation.
        if key := self._find_reservation(buyer_id):
            self._reservations.pop(key, None)
        else:
            self._check_admission(buyer_id)
        with self._count_preparation(buyer_id):
            yield

    @asynccontextmanager
    async def acquire_restoration_slot(self, buyer_id: str) -> AsyncIterator[None]:
        """Hold one of the slots for preparing a stored task again."""
        with self._count_preparation(buyer_id):
            async with self._restoration_slots.acquire_slot(buyer_id):
                yield

    def _count_tasks(self) -> int:
        return self._pending_counts.total() + len(self._reservations)

    def _find_reservation(self, buyer_id: str) -> tuple[str, str] | None:
        return next((key for key in self._reservations if key[0] == buyer_id), None)

    def _check_admission(self, buyer_id: str) -> None:
        counts = self._pending_counts + Counter(key[0] for key in self._reservations)
        has_share = counts[buyer_id] * len(counts) >= counts.total()
        factor = _DELAY_FACTOR if has_share else _BELOW_SHARE_DELAY_FACTOR
        delay_seconds, max_seconds = (
            self.estimate_backlog_seconds(),
            factor * self._max_queue_seconds,
        )
        task_count = self._count_tasks()
        if (
            task_count >= max(_MIN_ADMITTED_COUNT, self._worker_count)
            and delay_seconds > max_seconds
        ):
            raise RateLimitError(
                f"{task_count} tasks are being prepared, with an estimated delay of "
                f"{delay_seconds:.1f} s (limit {max_seconds:g} s)",
                _RETRY_AFTER_SECONDS,
            )

    @contextmanager
    def _count_preparation(self, buyer_id: str) -> Iterator[None]:
        self._add_worker_time()
        self._pending_counts[buyer_id] += 1
        try:
            yield
        finally:
            self._add_worker_time()
            # Concurrent preparations share the workers, so each has had an equal part of the time.
            seconds = self._unattributed_seconds / self._pending_counts.total()
            self._unattributed_seconds -= seconds
            self._cost_seconds += _SMOOTHING_FACTOR * (seconds - self._cost_seconds)
            self._pending_counts -= Counter([buyer_id])

    def _add_worker_time(self) -> None:
        now, busy_count = self._clock(), min(self._pending_counts.total(), self._worker_count)
        self._unattributed_seconds += busy_count * (now - self._updated_at)
        self._updated_at = now
