"""A node's view of the archive: its lag, and whether it has a journal entry."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable

import structlog
from prometheus_client import CollectorRegistry, Gauge

from lattice_exchange.store.archive_locations import is_same_location
from lattice_exchange.store.archive_markers import (
    NODE_LOCATION_KEY,
    PROGRESS_KEY,
    ArchiveProgress,
    NodeLocation,
)
from lattice_exchange.store.base import Store
from lattice_exchange.store.batching import CoalescedCall
from lattice_exchange.tracing.spans import start_span

REFRESH_INTERVAL_SECONDS = 1.0

_POLL_INTERVAL_SECONDS = 0.02
# A slower poll has waited for the store, or for this process to resume, and not for the archiver.
_MAX_COUNTED_POLL_SECONDS = 0.25
# An election or a pause delays fewer consecutive polls, so this many show that the store is slow.
_SLOW_POLL_COUNT = 3
_MAX_LAG_SECONDS = 5.0

_logger = structlog.get_logger()


class ArchiveMonitor:
    """Reads the `ArchiveProgress` of the archive at `location`, or without one, of any archive."""

    def __init__(
        self,
        store: Store,
        wait_seconds: float,
        registry: CollectorRegistry,
        location: str | None = None,
    ) -> None:
        self._store = store
        self._wait_seconds = wait_seconds
        self._location = location
        self._is_location_published = False
        self._is_own_location: dict[str, bool] = {}
        # The location in the latest heartbeat, if that is of another archive.
        self._other_location: str | None = None
        self._progress: ArchiveProgress | None = None
        self._is_stalled = False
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
        # A lagging replica can return an earlier heartbeat, and the clock can step back.
        known = self._progress
        if (
            known is None
            or heartbeat.journal_sequence > known.journal_sequence
            or not heartbeat.complete_at <= known.complete_at <= self._store.read_time()
        ) and heartbeat != known:
            self._progress, self._is_stalled = heartbeat, False

    def measure_lag(self) -> float | None:
        """Return the seconds since the archive was last complete, or None if it never was."""
        if self._progress is None:
            return None
        return max(0.0, self._store.read_time() - self._progress.complete_at)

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
            return "no archiver has copied the store; see the nodes' logs"
        return f"the archive is {lag_seconds:.0f} s behind; see the nodes' logs"

    def get_archived_sequence(self) -> int | None:
        """Return the last journal entry of the archive at `location`, if both are known."""
        return self._progress.journal_sequence if self._progress and self._location else None

    async def is_current(self) -> bool:
        """Return whether a write could be confirmed now. It waits only if the archive lags."""
        if not self.is_required:
            return True
        lag_seconds = self.measure_lag()
        if self._is_stalled or lag_seconds is None or lag_seconds > _MAX_LAG_SECONDS:
            return await self.wait_for_writes()
        return True

    def has_entry(self, sequence: int) -> bool:
        """Like `wait_for_entry`, but without waiting."""
        return self._progress is not None and self._progress.journal_sequence >= sequence

    async def wait_for_entry(self, sequence: int) -> bool:
        """Return True once the archive has journal entry `sequence`, or False if it has stalled.

        It has stalled after `wait_seconds`, and until its next progress. Time without a primary
        does not count, because a running archiver cannot proceed then either.

        Raises:
            StoreError: The store does not answer either, so it may have lost the entry.
        """
        return await self._wait_until(lambda: self.has_entry(sequence))

    async def wait_for_writes(self) -> bool:
        """Like `wait_for_entry`, but for all that the store has acknowledged until now."""
        now = self._store.read_time()
        return await self._wait_until(
            lambda: self._progress is not None and self._progress.complete_at >= now
        )

    async def close(self) -> None:
        """Cancel the pending reads."""
        await self._shared_refresh.close()
        await self._shared_confirmation.close()

    async def _wait_until(self, is_archived: Callable[[], bool]) -> bool:
        with start_span("archive.wait", "remote"):
            return await self._poll_progress(is_archived)

    async def _poll_progress(self, is_archived: Callable[[], bool]) -> bool:
        def is_pending() -> bool:
            return self.is_required and not self._is_stalled and not is_archived()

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
                self._is_stalled = True
            else:
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
                poll_seconds.append(time.monotonic() - start_time)
                max_seconds = max(_MAX_COUNTED_POLL_SECONDS, min(poll_seconds))
                waited_seconds += min(poll_seconds[-1], max_seconds)
        return is_archived()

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
