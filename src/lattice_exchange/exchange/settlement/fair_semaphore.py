"""A semaphore that serves its waiters round-robin by flow."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager


class FairSemaphore:
    """One flow may use every slot, but its backlog delays another flow by one turn at most."""

    def __init__(self, slot_count: int) -> None:
        self.free_slot_count = slot_count
        self._slots = asyncio.Semaphore(slot_count)
        self._flow_locks: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    @asynccontextmanager
    async def hold_slot(self, flow_id: str) -> AsyncIterator[None]:
        """Occupy one slot while the context is open."""
        # The lock leaves each flow at most one position in the semaphore's queue.
        async with self._flow_locks[flow_id]:
            await self._slots.acquire()
        self.free_slot_count -= 1
        try:
            yield
        finally:
            self.free_slot_count += 1
            self._slots.release()
