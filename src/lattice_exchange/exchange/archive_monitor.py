"""A node's view of the archive: its lag, and whether it has a journal entry."""

import asyncio
import math
import time
from collections.abc import Collection

import structlog
from prometheus_client import CollectorRegistry, Gauge

from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.archive.markers import PROGRESS_KEY, ArchiveProgress
from lattice_exchange.store.base import Store, StoreError
from lattice_exchange.store.batching import CoalescedCall

REFRESH_INTERVAL_SECONDS = 1.0

_POLL_INTERVAL_SECONDS = 0.02
# A slower poll has waited for the store, or for this process to resume, and not for the archiver.
_MAX_COUNTED_POLL_SECONDS = 0.25
_MAX_LAG_SECONDS = 5.0
# Without a backlog, the lag reaches the archiver's heartbeat interval of 1 s.
_MIN_BACKLOG_LAG_SECONDS = 1.3
_BACKLOG_POLL_SECONDS = 0.1

_logger = structlog.get_logger()


class ArchiveMonitor:
    """Reads the `ArchiveProgress` of an archiver that follows all of `buyer_store_names`."""

    def __init__(
        self,
        store: Store,
        buyer_store_names: Collection[str],
        wait_seconds: float,
        registry: CollectorRegistry,
    ) -> None:
        self._store = store
        self._buyer_store_names = frozenset(buyer_store_names)
        self._wait_seconds = wait_seconds
        self._progress: ArchiveProgress | None = None
        self._is_stalled = False
        self._shared_refresh = CoalescedCall(self.refresh_progress)
        self._shared_confirmation = CoalescedCall(self._confirm_progress)
        Gauge(
            "lattice_archive_lag_seconds",
            "Upper bound on the age of the oldest write that the archive lacks.",
            registry=registry,
        ).set_function(lambda: math.inf if (lag := self.measure_lag()) is None else lag)

    async def refresh_progress(self, *, allow_stale: bool = True) -> None:
        """Read the archiver's latest heartbeat."""
        progress = await self._store.get_object(
            PROGRESS_KEY, ArchiveProgress, allow_stale=allow_stale
        )
        if progress is None or not self._buyer_store_names.issubset(progress.store_names):
            return
        # A lagging replica can return an earlier heartbeat, and the store's clock can step back.
        known = self._progress
        if (
            known is None
            or progress.journal_sequence > known.journal_sequence
            or not progress.complete_at <= known.complete_at <= self._store.read_time()
        ) and progress != known:
            self._progress, self._is_stalled = progress, False

    def measure_lag(self) -> float | None:
        """Return the seconds since the archive was last complete, or None if it never was."""
        if self._progress is None:
            return None
        return max(0.0, self._store.read_time() - self._progress.complete_at)

    def find_warning(self) -> str | None:
        """Return a sentence for the operator if the archive is absent or lags."""
        if (lag_seconds := self.measure_lag()) is None:
            return "no archiver has copied all stores; run `lattice ledger archive`"
        if lag_seconds > _MAX_LAG_SECONDS:
            return f"the archive is {lag_seconds:.0f} s behind; see the archiver's log"
        return None

    async def wait_for_entry(self, sequence: int) -> bool:
        """Return True once the archive has journal entry `sequence`, or False if it has stalled.

        It has stalled after `wait_seconds`, and until the archiver's next heartbeat. Time without a
        primary does not count, because a running archiver cannot proceed then either.

        Raises:
            StoreError: The store does not answer either, so it may have lost the entry.
        """
        waited_seconds = 0.0
        while self._wait_seconds > 0 and not (self._is_stalled or self._has_entry(sequence)):
            start_time, is_overdue = time.monotonic(), waited_seconds >= self._wait_seconds
            is_late = is_overdue or waited_seconds >= _MAX_COUNTED_POLL_SECONDS
            await (self._shared_confirmation() if is_late else self._shared_refresh())
            if self._is_stalled or self._has_entry(sequence):
                break
            if is_overdue:
                _logger.error("archive_stalled", lag_seconds=self.measure_lag())
                self._is_stalled = True
            else:
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
                waited_seconds += min(time.monotonic() - start_time, _MAX_COUNTED_POLL_SECONDS)
        return self._has_entry(sequence)

    async def wait_after_commit(self, sequence: int) -> bool:
        """Like `wait_for_entry`, but raise `outcome_unknown`, because funds may have moved."""
        try:
            return await self.wait_for_entry(sequence)
        except StoreError as error:
            raise StoreError(ErrorCode.OUTCOME_UNKNOWN, error.message) from error

    async def wait_for_capacity(self) -> None:
        """Delay a large write while the archiver has a backlog, because payments wait behind it.

        The lag of a stopped archiver soon exceeds `_MAX_LAG_SECONDS`, which ends the wait.
        """

        def has_backlog() -> bool:
            return _MIN_BACKLOG_LAG_SECONDS < (self.measure_lag() or 0.0) <= _MAX_LAG_SECONDS

        while self._wait_seconds > 0 and has_backlog():
            await self._shared_refresh()
            if has_backlog():
                await asyncio.sleep(_BACKLOG_POLL_SECONDS)

    async def close(self) -> None:
        """Cancel the pending reads."""
        await self._shared_refresh.close()
        await self._shared_confirmation.close()

    async def _confirm_progress(self) -> None:
        # Unlike the read of one key, a scan needs the primary.
        await self._store.scan_documents(PROGRESS_KEY, limit=1)
        await self.refresh_progress(allow_stale=False)

    def _has_entry(self, sequence: int) -> bool:
        return self._progress is not None and self._progress.journal_sequence >= sequence
