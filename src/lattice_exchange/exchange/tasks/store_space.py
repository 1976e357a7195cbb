"""Refuses uploads before they fill the object store, which would stop deliveries too."""

import asyncio
import math
from collections.abc import Awaitable, Callable

from cachetools import TTLCache

from lattice_exchange.exchange.errors import RateLimitError
from lattice_exchange.objects.base import ObjectStore

# Room for the largest task. `deploy/prometheus/alerts.yml` warns above this figure.
MAX_HEADROOM_BYTES = 2**32

# The store's reserve covers what all nodes write within this time.
_MAX_READING_AGE_SECONDS = 0.5
_RETRY_AFTER_SECONDS = 5.0


class StoreSpace:
    """Reads the object store's `measure_spare_bytes` while uploads arrive.

    A buyer must leave any others as many bytes as it has uploaded, up to `MAX_HEADROOM_BYTES`.
    """

    def __init__(
        self,
        objects: ObjectStore,
        read_uploaded_bytes: Callable[[str], Awaitable[int]],
        has_other_buyers: Callable[[str], bool],
    ) -> None:
        self._objects = objects
        self._read_uploaded_bytes = read_uploaded_bytes
        self._has_other_buyers = has_other_buyers
        self._spare_bytes: TTLCache[None, float] = TTLCache(1, _MAX_READING_AGE_SECONDS)
        self._lock = asyncio.Lock()

    async def require_space(self, buyer_id: str, byte_count: int) -> None:
        """Raise `RateLimitError` unless the store can take `byte_count`."""
        async with self._lock:
            if (spare_bytes := self._spare_bytes.get(None)) is None:
                reading = await self._objects.measure_spare_bytes()
                spare_bytes = self._spare_bytes[None] = math.inf if reading is None else reading
        if spare_bytes < byte_count:
            message = "the store has no disk space for uploads; ask the operator to enlarge it"
            raise RateLimitError(message, _RETRY_AFTER_SECONDS)
        if (headroom_bytes := spare_bytes - byte_count) < MAX_HEADROOM_BYTES:
            uploaded_bytes = await self._read_uploaded_bytes(buyer_id)
            if headroom_bytes < uploaded_bytes and self._has_other_buyers(buyer_id):
                raise RateLimitError(
                    f"the store's remaining disk space is kept for other buyers, since {buyer_id=} "
                    f"has {uploaded_bytes=:,}; ask the operator to enlarge it",
                    _RETRY_AFTER_SECONDS,
                )
