"""A node's view of the archive: its lag, and whether it has a journal entry."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable, Collection

import structlog
from prometheus_client import CollectorRegistry, Gauge

from lattice_exchange.store.archive.locations import is_same_location
from lattice_exchange.store.archive.markers import (
    NODE_LOCATION_KEY,
    PROGRESS_KEY,
    ArchiveProgress,
    NodeLocation,
    StoreProgress,
)
from lattice_exchange.store.archive.snapshot import describe_store
from lattice_exchange.store.base import Store
from lattice_exchange.store.batching import CoalescedCall

REFRESH_INTERVAL_SECONDS = 1.0

_POLL_INTERVAL_SECONDS = 0.02
# A slower poll has waited for the store, or for this process to resume, and not for the archiver.
_MAX_COUNTED_POLL_SECONDS = 0.25
# An election or a pause delays fewer consecutive polls, so this many show that the store is slow.
_SLOW_POLL_COUNT = 3
_MAX_LAG_SECONDS = 5.0
# Without a backlog, the lag reaches the archiver's heartbeat interval of 1 s.
_MIN_BACKLOG_LAG_SECONDS = 1.3
_BACKLOG_POLL_SECONDS = 0.1

_logger = structlog.get_logger()


class ArchiveMonitor:
    """Reads the `ArchiveProgress` of the archive at `location`, or without one, of any archive."""

    def __init__(
        self,
        store: Store,
        buyer_store_names: Collection[str],
        wait_seconds: float,
        registry: CollectorRegistry,
        location: str | None = None,
    ) -> None:
        self._store = store
        self._store_names = frozenset(["", *buyer_store_names])
        self._wait_seconds = wait_seconds
        self._location = location
        self._is_location_published = False
        self._is_own_location: dict[str, bool] = {}
        # The location in the latest heartbeat, if that is of another archive.
        self._other_location: str | None = None
        self._progress: dict[str, StoreProgress] = {}
        self._stalled_names: set[str] = set()
        self._shared_refresh = CoalescedCall(self.refresh_progress)
        self._shared_confirmation = CoalescedCall(self._confirm_progress)
        Gauge(
            "lattice_archive_lag_seconds",
            "Upper bound on the age of the oldest write that the archive lacks.",
            registry=registry,
        ).set_function(lambda: math.inf if (lag := self.measure_lag()) is None else lag)

    @property
    def is_required(self) -> bool:
        """Whether this node waits for the archive at all."""
        return self._wait_seconds > 0

    async def follow_progress(self) -> None:
        """Call this every `REFRESH_INTERVAL_SECONDS`. It also publishes `location`, once."""
        await self.refresh_progress()
        if not self._is_location_published:
            await self._store.put_object(NODE_LOCATION_KEY, NodeLocation(self._location))
            self._is_location_published = True

    async def refresh_progress(self, *, allow_stale: bool = True) -> None:
        """Read the archiver's latest heartbeat."""
        heartbeat = await self._store.get_object(
            PROGRESS_KEY, ArchiveProgress, allow_stale=allow_stale
        )
        if heartbeat is None or not await self._check_location(heartbeat):
            return
        for name, progress in heartbeat.get_store_progress().items():
            # A lagging replica can return an earlier heartbeat, and the clock can step back.
            known = self._progress.get(name)
            if (
                known is None
                or progress.journal_sequence > known.journal_sequence
                or not progress.complete_at <= known.complete_at <= self._store.read_time()
            ) and progress != known:
                self._progress[name] = progress
                self._stalled_names.discard(name)

    def measure_lag(self) -> float | None:
        """Return the seconds since the archive was last complete, or None if it never was."""
        if not self._store_names <= self._progress.keys():
            return None
        complete_at = min(self._progress[name].complete_at for name in self._store_names)
        return max(0.0, self._store.read_time() - complete_at)

    def find_warning(self) -> str | None:
        """Return a sentence for the operator if the archive is absent or lags."""
        lag_seconds = self.measure_lag()
        if lag_seconds is not None and lag_seconds <= _MAX_LAG_SECONDS:
            return None
        if self._other_location is not None:
            return (
                f"the archiver writes to {self._other_location}, "
                f"but this node's `archive` is {self._location}"
            )
        if lag_seconds is None:
            return "no archiver has copied all stores; run `lattice ledger archive`"
        name = min(sorted(self._store_names), key=lambda x: self._progress[x].complete_at)
        subject = f"the archive of {describe_store(name)}" if name else "the archive"
        return f"{subject} is {lag_seconds:.0f} s behind; see the archiver's log"

    def get_archived_sequence(self) -> int | None:
        """Return the last journal entry of the archive at `location`, if both are known."""
        progress = self._progress.get("")
        return progress.journal_sequence if progress and self._location else None

    def is_stalled(self) -> bool:
        """Return whether a wait for the ledger's store has timed out since its last progress."""
        return "" in self._stalled_names

    def has_entry(self, sequence: int, store_name: str | None = None) -> bool:
        """Like `wait_for_entry`, but without waiting."""
        return not self._list_lagging_names(sequence, store_name)

    async def wait_for_entry(self, sequence: int, store_name: str | None = None) -> bool:
        """Return True once the archive has journal entry `sequence`, or False if it has stalled.

        A store has stalled after `wait_seconds`, and until its next progress. Time without a
        primary does not count, because a running archiver cannot proceed then either.

        Args:
            store_name: The store whose earlier writes the archive must have too. Default: all.

        Raises:
            StoreError: The store does not answer either, so it may have lost the entry.
        """
        return await self._wait_for_stores(lambda: self._list_lagging_names(sequence, store_name))

    async def wait_for_writes(self) -> bool:
        """Like `wait_for_entry`, but for all that the ledger's store has acknowledged until now."""
        now = self._store.read_time()

        def list_lagging_names() -> set[str]:
            progress = self._progress.get("")
            return set() if progress and progress.complete_at >= now else {""}

        return await self._wait_for_stores(list_lagging_names)

    async def wait_for_capacity(self) -> None:
        """Delay a large write while the archiver has a backlog, because payments wait behind it.

        It waits only for the backlog that precedes this call, because the lag of a slow bucket
        never falls. The lag of a stopped archiver exceeds `_MAX_LAG_SECONDS`, which ends the wait.
        """
        start_time = time.monotonic()

        def has_backlog() -> bool:
            min_lag_seconds = _MIN_BACKLOG_LAG_SECONDS + time.monotonic() - start_time
            return min_lag_seconds < (self.measure_lag() or 0.0) <= _MAX_LAG_SECONDS

        while self.is_required and has_backlog():
            await self._shared_refresh()
            if has_backlog():
                await asyncio.sleep(_BACKLOG_POLL_SECONDS)

    async def close(self) -> None:
        """Cancel the pending reads."""
        await self._shared_refresh.close()
        await self._shared_confirmation.close()

    async def _wait_for_stores(self, list_lagging_names: Callable[[], set[str]]) -> bool:
        def is_pending() -> bool:
            names = list_lagging_names()
            return self.is_required and bool(names) and names.isdisjoint(self._stalled_names)

        waited_seconds = 0.0
        poll_seconds = deque([0.0] * _SLOW_POLL_COUNT, _SLOW_POLL_COUNT)
        while is_pending():
            start_time, is_overdue = time.monotonic(), waited_seconds >= self._wait_seconds
            is_late = is_overdue or waited_seconds >= _MAX_COUNTED_POLL_SECONDS
            await (self._shared_confirmation() if is_late else self._shared_refresh())
            if not is_pending():
                break
            if is_overdue:
                _logger.error("archive_stalled", lag_seconds=self.measure_lag())
                self._stalled_names |= list_lagging_names()
            else:
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
                poll_seconds.append(time.monotonic() - start_time)
                max_seconds = max(_MAX_COUNTED_POLL_SECONDS, min(poll_seconds))
                waited_seconds += min(poll_seconds[-1], max_seconds)
        return not list_lagging_names()

    async def _confirm_progress(self) -> None:
        # Unlike the read of one key, a scan needs the primary.
        await self._store.scan_documents(PROGRESS_KEY, limit=1)
        await self.refresh_progress(allow_stale=False)

    async def _check_location(self, heartbeat: ArchiveProgress) -> bool:
        """Return whether `heartbeat` is of this node's archive."""
        if self._location is None:
            return True
        if (location := heartbeat.node_location or heartbeat.location) not in self._is_own_location:
            is_own = await asyncio.to_thread(is_same_location, location, self._location)
            self._is_own_location[location] = is_own
        self._other_location = None if self._is_own_location[location] else location
        return self._other_location is None

    def _list_lagging_names(self, sequence: int, store_name: str | None) -> set[str]:
        return {
            name
            for name in (self._store_names if store_name is None else ("", store_name))
            if name not in self._progress or self._progress[name].journal_sequence < sequence
        }
