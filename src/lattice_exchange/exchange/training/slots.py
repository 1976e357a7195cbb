"""Limits the concurrency of background work by the health of the store.

Each node raises its limits by a constant while the store has spare capacity, and lowers them by a
factor while it has none. The constants are totals of the cluster, of which each node takes an equal
share, so the load on the store does not grow with the number of nodes.
"""

import asyncio
import random
import time
from collections import deque
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

ADJUSTMENT_INTERVAL_SECONDS = 1.0
# Longer than both solo pilots of the largest table on an idle core.
MAX_HOLD_SECONDS = 30.0

# While the store is congested, it may be the cause of a long hold.
_CONGESTED_HOLD_FACTOR = 10
_MIN_CLUSTER_LIMIT = 8
_IDLE_CLUSTER_LIMIT = 32
_CLUSTER_INCREMENT = 8
_MAX_NODE_INCREMENT = 1
_DECREASE_FACTOR = 0.7


class PacedSlots:
    """A semaphore for one kind of work, which serves its waiters in order.

    Attributes:
        limit: The number of slots. Below 1, it is the share of the time for which one is held.
    """

    def __init__(self, max_limit: int, clock: Callable[[], float] = time.monotonic) -> None:
        self._max_limit = max_limit
        self._clock = clock
        self.limit: float = min(max_limit, _MIN_CLUSTER_LIMIT)
        self._waiters: deque[asyncio.Future[None]] = deque()
        self._start_times: dict[asyncio.Future[None], float] = {}
        self._latest_hold_seconds = ADJUSTMENT_INTERVAL_SECONDS

    @asynccontextmanager
    async def hold_slot(self) -> AsyncIterator[None]:
        """Wait for a slot, and hold it until the block ends or for `MAX_HOLD_SECONDS`.

        The block is not interrupted, because its seller may already have paid for the work.
        """
        self._waiters.append(waiter := asyncio.get_running_loop().create_future())
        try:
            self._admit_waiters()
            await waiter
            yield
        finally:
            if (start_time := self._start_times.pop(waiter, None)) is not None:
                self._latest_hold_seconds = self._clock() - start_time
                self._admit_waiters()

    async def wait_for_queue(self) -> None:
        """Return once each of the present waiters has a slot."""
        if self._waiters:
            async with self.hold_slot():
                pass

    def adjust_limit(self, node_count: int, *, is_congested: bool) -> None:
        """Follow the store's health, and free the slots of slow sellers."""
        hold_seconds = MAX_HOLD_SECONDS * (_CONGESTED_HOLD_FACTOR if is_congested else 1)
        min_time = self._clock() - hold_seconds
        self._start_times = {x: start for x, start in self._start_times.items() if start > min_time}
        held_count = len(self._start_times)
        if is_congested:
            # A decrease is repeated only once the work that exceeded the previous one has ended.
            limit = min(self.limit, _DECREASE_FACTOR * held_count)
        else:
            # A limit that no work has tested must not admit a burst on every node at once.
            demand = max(held_count + len(self._waiters), _IDLE_CLUSTER_LIMIT / node_count)
            increment = min(_CLUSTER_INCREMENT / node_count, _MAX_NODE_INCREMENT)
            limit = min(self.limit + increment, demand)
        self.limit = min(max(limit, _MIN_CLUSTER_LIMIT / node_count), self._max_limit)
        # Below 1, the idle time between two holds is random, so that nodes do not start together.
        idle_seconds = self._latest_hold_seconds * (1 / self.limit - 1)
        is_due = random.random() * idle_seconds < ADJUSTMENT_INTERVAL_SECONDS
        self._admit_waiters(min_limit=1 if is_due else 0)

    def _admit_waiters(self, min_limit: int = 0) -> None:
        while self._waiters and len(self._start_times) + 1 <= max(self.limit, min_limit):
            if not (waiter := self._waiters.popleft()).cancelled():
                self._start_times[waiter] = self._clock()
                waiter.set_result(None)


class Pacer:
    """The slots of a node's background work. Each kind has its own, so that none starves another.

    Attributes:
        enrollments: Verifying and storing a seller's answer.
        plans: Comparing a newly connected seller's pilots with the store, and planning the missing.
        pilots: Running a seller's solo pilots, or collecting its mixtures.
    """

    def __init__(
        self, max_limit: int, count_nodes: Callable[[], int], is_congested: Callable[[], bool]
    ) -> None:
        self._count_nodes = count_nodes
        self._is_congested = is_congested
        self.enrollments, self.plans, self.pilots = (PacedSlots(max_limit) for _ in range(3))

    async def adjust_limits(self) -> None:
        """Adjust each limit. Call it every `ADJUSTMENT_INTERVAL_SECONDS`."""
        for slots in (self.enrollments, self.plans, self.pilots):
            slots.adjust_limit(self._count_nodes(), is_congested=self._is_congested())
