"""Refuses uploads before they fill a store's disks, which would stop its payments too."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable

from cachetools import TTLCache

from lattice_exchange.exchange.errors import RateLimitError
from lattice_exchange.exchange.parties.buyer_stores import StoreLookup
from lattice_exchange.store.base import Store

# Room for two of the largest tasks. `deploy/prometheus/alerts.yml` warns above this figure.
MAX_HEADROOM_BYTES = 2**32

# The stores' reserves cover what all nodes write within this time.
_MAX_READING_AGE_SECONDS = 0.5
_RETRY_AFTER_SECONDS = 5.0
_MAX_STORE_COUNT = 1_024


class StoreSpace:
    """Reads each store's `read_spare_bytes` while uploads arrive.

    A buyer must leave any others as many bytes as it has uploaded, up to `MAX_HEADROOM_BYTES`.
    """

    def __init__(
        self,
        get_store: StoreLookup,
        read_uploaded_bytes: Callable[[Store, str], Awaitable[int]],
        is_store_shared: Callable[[str], bool],
    ) -> None:
        self._get_store = get_store
        self._read_uploaded_bytes = read_uploaded_bytes
        self._is_store_shared = is_store_shared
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
        if (headroom_bytes := spare_bytes - byte_count) < MAX_HEADROOM_BYTES:
            uploaded_bytes = await self._read_uploaded_bytes(store, buyer_id)
            if headroom_bytes < uploaded_bytes and self._is_store_shared(buyer_id):
                raise RateLimitError(
                    f"the store's remaining disk space is kept for other buyers, since {buyer_id=} "
                    f"has {uploaded_bytes=:,}; ask the operator to enlarge it",
                    _RETRY_AFTER_SECONDS,
                )
