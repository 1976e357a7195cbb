"""Refuses uploads before they fill a store's disks, which would stop its payments too."""

import asyncio
from collections import defaultdict

from cachetools import TTLCache

from lattice_exchange.exchange.errors import RateLimitError
from lattice_exchange.exchange.parties.buyer_stores import StoreLookup
from lattice_exchange.store.base import Store

# The stores' reserves cover what all nodes write within this time.
_MAX_READING_AGE_SECONDS = 0.5
_RETRY_AFTER_SECONDS = 5.0
_MAX_STORE_COUNT = 1_024


class StoreSpace:
    """Reads each store's `read_spare_bytes` while uploads arrive."""

    def __init__(self, get_store: StoreLookup) -> None:
        self._get_store = get_store
        self._spare_bytes: TTLCache[Store, int] = TTLCache(
            _MAX_STORE_COUNT, _MAX_READING_AGE_SECONDS
        )
        self._locks = defaultdict[Store, asyncio.Lock](asyncio.Lock)

    async def require_space(self, buyer_id: str, byte_count: int) -> None:
        """Raise `RateLimitError` unless the buyer's store can take `byte_count`."""
        store = await self._get_store(buyer_id)
        async with self._locks[store]:
            if (spare_bytes := self._spare_bytes.get(store)) is None:
                spare_bytes = self._spare_bytes[store] = await store.read_spare_bytes()
        if spare_bytes < byte_count:
            message = "the store has no disk space for uploads; ask the operator to enlarge it"
            raise RateLimitError(message, _RETRY_AFTER_SECONDS)
