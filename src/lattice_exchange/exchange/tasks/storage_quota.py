"""The limit on the bytes that a buyer uploads within one lifetime of a task, less its deletions."""

import asyncio
import math
from collections import Counter, defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial

import msgspec
from cachetools import LRUCache

from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.tasks.store_space import StoreSpace
from lattice_exchange.objects.base import ObjectStore
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import MarketClock, Put, Store
from lattice_exchange.store.groups.updates import GroupUpdate

BYTES_PER_DAILY_TASK = 2**30
MIN_LIMIT_BYTES = 2**32
# A node charges this much ahead, so that most chunks need no write of the usage.
_PREPAID_BYTES = 2**25
# It also charges up to this much of an announced upload at once.
_MAX_EXPECTED_BYTES = 2**27
_PERIOD_COUNT = 30
_MAX_UNDECIDED_WRITE_COUNT = 65_536


class _StorageUsage(msgspec.Struct, frozen=True):
    """The charged bytes, by the time at which they stop counting."""

    bytes_by_expiry: dict[float, int] = {}
    format_version: int = 1

    def get_unexpired_bytes(self, now: float) -> Counter[float]:
        return Counter({expiry: x for expiry, x in self.bytes_by_expiry.items() if expiry > now})


async def read_uploaded_bytes(clock: MarketClock, store: Store, buyer_id: str) -> int:
    """Return the buyer's unexpired charges, less what one node charges ahead."""
    usage = await store.get_object(_build_key(buyer_id), _StorageUsage, allow_stale=True)
    return max((usage or _StorageUsage()).get_unexpired_bytes(clock()).total() - _PREPAID_BYTES, 0)


async def build_refunds(update: GroupUpdate, buyer_id: str) -> list[Put]:
    """Return the write that frees the quota of the groups which `update` ends."""
    now, key = update.read_time(), _build_key(buyer_id)
    groups = [group for group in update.list_ended_groups() if group.expires_at > now]
    if not groups or (document := (await update.read_documents([key])).get(key)) is None:
        return []
    counts = document.decode(_StorageUsage).get_unexpired_bytes(now)
    for group in groups:
        remaining_bytes = group.byte_count
        # A node may have charged the bytes ahead, in an earlier period.
        for _, expiry in sorted((abs(x - group.expires_at), x) for x in counts):
            refunded_bytes = min(counts[expiry], remaining_bytes)
            counts[expiry] -= refunded_bytes
            remaining_bytes -= refunded_bytes
    return [Put(key, msgspec.msgpack.encode(_StorageUsage(dict(+counts))))]


class StorageQuota:
    """Counts each buyer's uploaded bytes in the store, for `retention_seconds`."""

    def __init__(
        self,
        store: Store,
        objects: ObjectStore,
        directory: Directory,
        retention_seconds: float,
        clock: MarketClock,
    ) -> None:
        self._store = store
        self._directory = directory
        self.retention_seconds = retention_seconds
        self._clock = clock
        self._space = StoreSpace(
            objects, partial(read_uploaded_bytes, clock, store), directory.has_other_buyers
        )
        self._prepaid_bytes: Counter[str] = Counter()
        self._undecided_writes = LRUCache[tuple[str, str, int], bool](_MAX_UNDECIDED_WRITE_COUNT)
        self._locks = defaultdict[str, asyncio.Lock](asyncio.Lock)

    @asynccontextmanager
    async def reserve_bytes(
        self, buyer_id: str, content_id: str, byte_count: int, expected_bytes: int = 0
    ) -> AsyncIterator[None]:
        """Call `charge_bytes`. If the block fails, the buyer's next uploads here use the charge.

        If its write may have committed, only a repeat with the same `content_id` does.

        Raises:
            RateLimitError: The store's disks lack the space.
        """
        await self._space.require_space(buyer_id, byte_count)
        key = (buyer_id, content_id, byte_count)
        if not (is_repeat := self._undecided_writes.pop(key, False)):
            await self.charge_bytes(buyer_id, byte_count, expected_bytes)
        try:
            yield
        except BaseException as error:
            is_refusal = isinstance(error, LatticeError) and error.code != ErrorCode.OUTCOME_UNKNOWN
            if is_refusal and not is_repeat:
                self._prepaid_bytes[buyer_id] += byte_count
            else:
                self._undecided_writes[key] = True
            raise

    async def charge_bytes(self, buyer_id: str, byte_count: int, expected_bytes: int = 0) -> None:
        """Count `byte_count` before they are stored, or raise `limit_exceeded`.

        `expected_bytes` is the rest of their upload, including them.
        """
        async with self._locks[buyer_id]:
            if self._prepaid_bytes[buyer_id] < byte_count:
                ahead_bytes = max(
                    _PREPAID_BYTES, min(expected_bytes, _MAX_EXPECTED_BYTES) - byte_count
                )
                charged_bytes = byte_count + ahead_bytes
                add_bytes = partial(self._add_bytes, buyer_id, charged_bytes)
                await self._store.update_object(_build_key(buyer_id), _StorageUsage, add_bytes)
                self._prepaid_bytes[buyer_id] += charged_bytes
            self._prepaid_bytes[buyer_id] -= byte_count

    def _add_bytes(
        self, buyer_id: str, byte_count: int, usage: _StorageUsage | None
    ) -> _StorageUsage:
        now, period_seconds = self._clock(), self.retention_seconds / _PERIOD_COUNT
        counts = (usage or _StorageUsage()).get_unexpired_bytes(now)
        counts[(math.ceil(now / period_seconds) + _PERIOD_COUNT) * period_seconds] += byte_count
        tasks_per_day = self._directory.get_quota(buyer_id).tasks_per_day
        if counts.total() > (limit := max(MIN_LIMIT_BYTES, BYTES_PER_DAILY_TASK * tasks_per_day)):
            raise LatticeError(
                ErrorCode.LIMIT_EXCEEDED,
                f"buyer {buyer_id} has reached the limit of {limit:,} uploaded bytes that "
                f"{tasks_per_day=} allows; an upload counts until it expires or is deleted",
            )
        return _StorageUsage(dict(counts))


def _build_key(buyer_id: str) -> str:
    return f"task-storage/{buyer_id}"
