"""Brings an archive up to date, once or continuously. A backup is the former."""

import asyncio
import math
import time
from collections.abc import Mapping
from contextlib import suppress
from typing import Self

import msgspec
import structlog

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.recovery.history import (
    decode_journal_end,
    describe_lost_history,
    read_saved_head,
)
from lattice_exchange.ledger.recovery.restore_marker import (
    RESTORE_MARKER_KEY,
    require_complete_restore,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.archive.capture import StoreCapture
from lattice_exchange.store.archive.commits import CommitConflictError
from lattice_exchange.store.archive.markers import (
    MARKER_PREFIX,
    PROGRESS_KEY,
    ArchiveMarker,
    ArchiveProgress,
    build_marker_key,
)
from lattice_exchange.store.archive.objects import DamagedArchiveError, ObjectStore
from lattice_exchange.store.archive.scrub import Damage, scrub_snapshot
from lattice_exchange.store.archive.snapshot import Snapshot
from lattice_exchange.store.archive.writer import ArchiveWriter
from lattice_exchange.store.base import (
    ChangeLogGapError,
    DamagedStoreError,
    Put,
    Store,
    StoreError,
    StoreReplacedError,
)

_HEARTBEAT_INTERVAL_SECONDS = 1.0
_IDLE_POLL_SECONDS = 0.2
# While the journal grows or a payment is held, a node is about to wait for the archive.
_ACTIVE_POLL_SECONDS = 0.02
_ACTIVE_PERIOD_SECONDS = 1.0
# An idle archive commits this often, so that its position stays within the stores' change logs.
_MAX_COMMIT_INTERVAL_SECONDS = 600.0
_MERGE_STEP_SECONDS = 0.05
_SCRUB_INTERVAL_SECONDS = 60.0
_SCRUB_BYTES_PER_SECOND = 4 * 1024 * 1024
_SCRUB_OBJECTS_PER_SECOND = 16

_logger = structlog.get_logger()


class Archiver:
    """Copies `stores`, by name, into one archive. After any error, discard the instance.

    Several instances may follow the same stores into the same archive. Only one can create each
    commit, and the others raise `CommitConflictError`.
    """

    def __init__(
        self, stores: Mapping[str, Store], objects: ObjectStore, accepts_data_loss: bool
    ) -> None:
        self._stores = stores
        self._objects = objects
        self._accepts_data_loss = accepts_data_loss
        self._writer = ArchiveWriter(objects)
        # Only `follow_stores` logs these, because a single update's output may be JSON.
        self._unlogged_errors: list[DamagedArchiveError] = []
        try:
            self._head = read_saved_head(self._writer.snapshot)
        except DamagedArchiveError as error:
            self._head = decode_journal_end(None)
            self._writer.record_damage(Damage("", error))
            self._unlogged_errors.append(error)
        # What has been read since the last commit, for each store whose latest read succeeded.
        self._captures: dict[str, StoreCapture] = {}
        self._marker_conditions: dict[str, dict[str, str | None]] = {}

    @classmethod
    async def open(
        cls, stores: Mapping[str, Store], objects: ObjectStore, *, accepts_data_loss: bool = False
    ) -> Self:
        """Read the archive's end. `accepts_data_loss` lets it follow a store that is behind."""
        archiver = await asyncio.to_thread(cls, stores, objects, accepts_data_loss)
        if names := archiver._writer.snapshot.commit.stores.keys() - stores.keys():
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"{objects.location} needs a configuration with buyer_stores {sorted(names)}",
            )
        return archiver

    def scrub_archive(self) -> None:
        """Read all of the last state, so that the next update repairs any damage. It blocks."""
        for result in scrub_snapshot(self._writer.snapshot):
            if isinstance(result, Damage):
                self._writer.record_damage(result)

    async def update_archive(self) -> Snapshot:
        """Archive every write that was acknowledged before this call, and return the new state."""
        for store in self._stores.values():
            await store.flush_insertions()
        errors = await self._capture_stores()
        names = list(self._captures)
        await asyncio.to_thread(self._commit_captures)
        with suppress(StoreError):  # A store with a full disk needs a backup too.
            await self._write_markers(names)
        await asyncio.to_thread(self._writer.merge_runs, math.inf)
        await self._capture_stores()
        with suppress(CommitConflictError):  # A running archiver then archives the markers.
            await asyncio.to_thread(self._commit_captures)
        if errors:
            raise errors[0]
        return self._writer.snapshot

    async def follow_stores(self, *, publishes_progress: bool = True) -> None:
        """Archive each change until cancelled. A failing buyer store does not stop the others.

        Nodes confirm payments on the progress, so only their own archive `publishes_progress`.
        """
        while True:
            scrub = asyncio.create_task(self._wait_for_damage())
            try:
                await self._follow_until(scrub, publishes_progress)
            finally:
                scrub.cancel()
            _logger.error("archive_damaged", error=str(scrub.result().error))
            await asyncio.to_thread(self._writer.record_damage, scrub.result())

    async def _wait_for_damage(self) -> Damage:
        """Read the last state repeatedly at a bounded rate, and return the first new damage."""
        while True:
            known_names = set(self._writer.damaged_names)
            results = scrub_snapshot(self._writer.snapshot)
            while (result := await asyncio.to_thread(next, results, None)) is not None:
                if isinstance(result, int):
                    transfer_seconds = result / _SCRUB_BYTES_PER_SECOND
                    await asyncio.sleep(max(transfer_seconds, 1 / _SCRUB_OBJECTS_PER_SECOND))
                elif result.store_name not in known_names:
                    return result
            await asyncio.sleep(_SCRUB_INTERVAL_SECONDS)

    async def _follow_until(self, scrub: asyncio.Task[Damage], publishes_progress: bool) -> None:
        heartbeat_time = entry_time = -math.inf
        commit_deadline = time.monotonic() + 2 * _HEARTBEAT_INTERVAL_SECONDS
        while not scrub.done():
            start_time, sequence = time.monotonic(), self._head.journal_sequence
            errors = await self._capture_stores()
            while self._unlogged_errors:
                _logger.error("archive_damaged", error=str(self._unlogged_errors.pop()))
            names, has_changes = list(self._captures), self._has_changes()
            if has_changes or start_time >= commit_deadline:
                await asyncio.to_thread(self._commit_captures)
                # The marker that follows the last change must be archived too.
                commit_deadline = time.monotonic() + (
                    2 * _HEARTBEAT_INTERVAL_SECONDS if has_changes else _MAX_COMMIT_INTERVAL_SECONDS
                )
            if has_new_entries := self._head.journal_sequence != sequence:
                entry_time = start_time
            complete_at = self._stores[""].read_time() - (time.monotonic() - start_time)
            has_progress = publishes_progress and not errors
            if start_time - heartbeat_time >= _HEARTBEAT_INTERVAL_SECONDS:
                heartbeat_time = start_time
                for error in errors:
                    _logger.error("buyer_store_not_archived", error=str(error))
                await asyncio.to_thread(self._writer.require_last_commit)
                await self._write_markers(names, complete_at if has_progress else None)
            elif has_new_entries and has_progress:
                await self._write_markers([""], complete_at)
            is_active = self._head.held_count or start_time - entry_time < _ACTIVE_PERIOD_SECONDS
            await asyncio.gather(
                asyncio.to_thread(self._writer.merge_runs, _MERGE_STEP_SECONDS),
                asyncio.sleep(_ACTIVE_POLL_SECONDS if is_active else _IDLE_POLL_SECONDS),
            )

    async def _capture_stores(self) -> list[LatticeError]:
        """Read each store's changes, and return the errors of the buyer stores.

        The ledger's store is first, so that the task and quote of each payment are archived too.
        """
        errors = []
        for name in sorted(self._stores):
            try:
                self._captures[name] = await self._capture_store(name)
            except LatticeError as error:
                self._marker_conditions.pop(name, None)
                if not name or isinstance(error, StoreReplacedError):
                    raise
                errors.append(error)
        return errors

    async def _capture_store(self, name: str) -> StoreCapture:
        store, capture = self._stores[name], self._captures.pop(name, None)
        if name not in self._marker_conditions:
            # The read of the changes then confirms that this marker is of the archived history.
            self._marker_conditions[name] = await self._read_marker_condition(name)
        if (archived := self._writer.snapshot.commit.stores.get(name)) is not None:
            capture = capture or StoreCapture(store, self._objects, archived.position)
            with suppress(ChangeLogGapError):
                await capture.read_changes()
                if self._may_undo_history(name, capture):
                    await self._require_history(name)
                return (
                    await self._scan_store(name) if name in self._writer.damaged_names else capture
                )
        await self._require_history(name)
        return await self._scan_store(name)

    def _may_undo_history(self, name: str, capture: StoreCapture) -> bool:
        """A store that is emptied or reloaded row by row has no gap in its change log."""
        rows = capture.rows
        marker, head = rows.get(self._build_marker_key(name)), rows.get(keys.HEAD_KEY)
        if capture.runs or RESTORE_MARKER_KEY in rows or (marker and marker.value is None):
            return True
        if name or head is None:
            return False
        sequence = decode_journal_end(head.value).journal_sequence
        return head.value is None or sequence < self._head.journal_sequence

    async def _require_history(self, name: str) -> None:
        """Raise if the store `name` is being restored, or lacks changes that the archive has."""
        store, snapshot = self._stores[name], self._writer.snapshot
        await require_complete_restore(name, store)
        if not self._accepts_data_loss and (
            loss := await describe_lost_history(snapshot, name, store)
        ):
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"{loss}. Restore the store from it, or continue without those changes: "
                "`lattice ledger archive --once --accept-data-loss`",
            )

    async def _scan_store(self, name: str) -> StoreCapture:
        """Find the changes that the store's log lacks, or copy all if the archive is damaged."""
        store, is_base = self._stores[name], name in self._writer.damaged_names
        await store.check_integrity()
        position = await store.get_change_position()
        capture = StoreCapture(store, self._objects, position, is_base=is_base)
        try:
            await capture.scan_store(self._writer.snapshot.iterate_rows(name, skips_damage=is_base))
        except DamagedArchiveError as error:
            if is_base:
                raise
            await asyncio.to_thread(self._writer.record_damage, Damage(name, error))
            self._unlogged_errors.append(error)
            return await self._scan_store(name)
        return capture

    def _has_changes(self) -> bool:
        return None in self._writer.damaged_names or any(
            name not in self._writer.snapshot.commit.stores
            or capture.is_base
            or capture.runs
            or any(not key.startswith(MARKER_PREFIX) for key in capture.rows)
            for name, capture in self._captures.items()
        )

    def _commit_captures(self) -> None:
        captures, self._captures = self._captures, {}
        self._writer.commit_captures(captures, self._stores[""].read_time())
        if (row := captures[""].rows.get(keys.HEAD_KEY)) is not None:
            self._head = decode_journal_end(row.value)
        elif captures[""].runs:
            self._head = read_saved_head(self._writer.snapshot)

    async def _write_markers(self, names: list[str], complete_at: float | None = None) -> None:
        """Write each store's marker, and with `complete_at` its `ArchiveProgress`."""
        marker = msgspec.msgpack.encode(ArchiveMarker(self._writer.snapshot.commit.number))
        for name in sorted(names, reverse=True):  # A shared store keeps the ledger's empty name.
            puts = [Put(key := self._build_marker_key(name), marker)]
            if complete_at is not None:
                location, sequence = self._objects.location, self._head.journal_sequence
                progress = ArchiveProgress(location, name, [*self._stores], sequence, complete_at)
                puts.append(Put(PROGRESS_KEY, msgspec.msgpack.encode(progress)))
            # The condition keeps a delayed write off a store that has since lost its history.
            conditions = self._marker_conditions.pop(name)
            store = self._stores[name]
            if revision := await store.write_documents(puts, expected_revisions=conditions):
                self._marker_conditions[name] = {key: revision}

    async def _read_marker_condition(self, name: str) -> dict[str, str | None]:
        """Return the `expected_revisions` of the next write. A damaged marker is overwritten."""
        try:
            marker = await self._stores[name].get_document(key := self._build_marker_key(name))
        except DamagedStoreError:
            return {}
        return {key: None if marker is None else marker.revision}

    def _build_marker_key(self, name: str) -> str:
        return build_marker_key(self._writer.snapshot.commit.archive_id, name)


async def write_backup(
    stores: Mapping[str, Store],
    objects: ObjectStore,
    *,
    accepts_data_loss: bool = False,
    scrubs_archive: bool = True,
) -> Snapshot:
    """Bring the archive in `objects` up to date once, and return its new state.

    Without `scrubs_archive`, it repairs only damage in the objects that the update reads.
    """
    archiver = await Archiver.open(stores, objects, accepts_data_loss=accepts_data_loss)
    if scrubs_archive:
        await asyncio.to_thread(archiver.scrub_archive)
    return await archiver.update_archive()
