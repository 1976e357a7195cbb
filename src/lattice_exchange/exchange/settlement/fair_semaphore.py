"""A semaphore that serves its waiters round-robin by buyer."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager


class FairSemaphore:
    """One buyer may use every slot, but its backlog delays another buyer by one turn at most."""

    def __init__(self, slot_count: int) -> None:
        self.free_slot_count = slot_count
        self._slots = asyncio.Semaphore(slot_count)
        self._buyer_locks: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    @asynccontextmanager
    async def hold_slot(self, buyer_id: str) -> AsyncIterator[None]:
        """Occupy one slot while the context is open."""
        # The lock leaves each buyer at most one position in the semaphore's queue.
        async with self._buyer_locks[buyer_id]:
            await self._slots.acquire()
        self.free_slot_count -= 1
        try:
            yield
        finally:
            self.free_slot_count += 1
            self._slots.release()
