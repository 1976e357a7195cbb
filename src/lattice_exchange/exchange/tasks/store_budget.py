"""The rate of chunks that a store takes without delaying payments, shared by all nodes."""

import asyncio
import math
from collections.abc import Callable
from functools import partial

import msgspec

from lattice_exchange.exchange.tasks.storage_quota import read_uploaded_bytes
from lattice_exchange.exchange.tasks.store_space import StoreSpace
from lattice_exchange.store.base import MarketClock, Store

# A full budget holds the bytes of this many seconds.
BURST_SECONDS = 128.0

_BUDGET_KEY = "upload-budget"
# Background writes leave the rest of the budget to new uploads.
_BACKGROUND_SHARE = 0.25
_POLL_SECONDS = 1.0


class _Budget(msgspec.Struct, frozen=True):
    """A token bucket, as the market time at which it is full again."""

    full_at: float
    format_version: int = 1


class StoreBudget:
    """A node reads an empty budget only once it can have refilled."""

    def __init__(
        self,
        store: Store,
        bytes_per_second: float,
        clock: MarketClock,
        has_other_buyers: Callable[[str], bool] = lambda _: True,
    ) -> None:
        self._store = store
        self._bytes_per_second = bytes_per_second
        self._clock = clock
        self._space = StoreSpace(
            store, partial(read_uploaded_bytes, clock, store), has_other_buyers
        )
        self._known_full_at = -math.inf
        self._lock = asyncio.Lock()

    async def take_spare_bytes(self, buyer_id: str, byte_count: int) -> None:
        """Wait until the budget is nearly full, and charge it for a background write.

        Raises:
            RateLimitError: The store's disks lack the space.
        """
        await self._space.require_space(buyer_id, byte_count)
        while True:
            if await self.try_take_bytes(byte_count, _BACKGROUND_SHARE):
                return
            await asyncio.sleep(_POLL_SECONDS)

    async def try_take_bytes(self, byte_count: int, max_share: float = 1.0) -> bool:
        """Charge the store, unless over `max_share` of its budget would then be in use."""
        if not self._bytes_per_second:
            return False
        cost_seconds = byte_count / self._bytes_per_second
        # A full budget admits one write that exceeds `max_share`, which would otherwise never fit.
        max_used_seconds = min(max(max_share * BURST_SECONDS, cost_seconds), BURST_SECONDS)

        def compute_full_at() -> float | None:
            now, full_at = self._clock(), self._known_full_at
            # Only a clock that has stepped back gives a time so far ahead.
            full_at = cost_seconds + (full_at if now < full_at < now + 2 * BURST_SECONDS else now)
            return full_at if full_at <= now + max_used_seconds else None

        async with self._lock:
            while compute_full_at() is not None:
                if document := await self._store.get_document(_BUDGET_KEY):
                    self._known_full_at = document.decode(_Budget).full_at
                if (
                    full_at := compute_full_at()
                ) is not None and await self._store.compare_and_swap(
                    _BUDGET_KEY,
                    document.revision if document else None,
                    msgspec.msgpack.encode(_Budget(full_at)),
                ):
                    self._known_full_at = full_at
                    return True
        return False
