"""Shares a fixed number of slots for long jobs between buyers."""

import asyncio
import math
from collections import Counter, deque
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from lattice_exchange.tracing.spans import start_span

# The additional slots for buyers with no running job, as a share of the ordinary ones.
_EXTRA_SLOT_SHARE = 0.5


class FairSlots:
    """A free slot goes to the waiting buyer with the fewest running jobs, in round-robin order.

    One buyer may hold all `slot_count` slots. Another buyer's first job then starts in an
    additional one, so that it does not wait until one of those jobs ends.
    """

    def __init__(self, slot_count: int) -> None:
        self._slot_count = slot_count
        self.max_running_count = slot_count + math.ceil(_EXTRA_SLOT_SHARE * slot_count)
        self._running_counts: Counter[str] = Counter()
        self._waiters: dict[str, deque[asyncio.Event]] = {}

    @asynccontextmanager
    async def acquire_slot(self, buyer_id: str) -> AsyncIterator[None]:
        """Hold a slot while the context is open. One buyer's jobs start in order of arrival."""
        is_granted = asyncio.Event()
        self._waiters.setdefault(buyer_id, deque()).append(is_granted)
        self._grant_slots()
        try:
            if not is_granted.is_set():
                with start_span("slot.queue", "queue"):
                    await is_granted.wait()
            yield
        finally:
            if is_granted.is_set():
                self._running_counts -= Counter([buyer_id])
            else:
                self._waiters[buyer_id].remove(is_granted)
                if not self._waiters[buyer_id]:
                    del self._waiters[buyer_id]
            self._grant_slots()

    def _grant_slots(self) -> None:
        counts = self._running_counts
        while self._waiters:
            buyer_id = min(self._waiters, key=counts.__getitem__)
            if counts.total() >= (self._slot_count if counts[buyer_id] else self.max_running_count):
                return
            counts[buyer_id] += 1
            waiters = self._waiters.pop(buyer_id)
            waiters.popleft().set()
            if waiters:
                self._waiters[buyer_id] = waiters
