"""Brings an archive up to date, once or continuously. A backup is the former."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import Self

import msgspec
import structlog

from lattice_exchange.exchange.background import run_in_background, start_subtask
from lattice_exchange.ledger import keys
from lattice_exchange.objects.base import ObjectStore
from lattice_exchange.recovery.admission import (
    build_replacement_error,
    find_replaced_archive,
    require_archived_history,
    require_unreadable_history,
)
from lattice_exchange.recovery.archive.capture import StoreCapture
from lattice_exchange.recovery.archive.commits import CommitConflictError, find_commit_number
from lattice_exchange.recovery.archive.concurrency import iterate_in_thread
from lattice_exchange.recovery.archive.groups import ArchivedGroups
from lattice_exchange.recovery.archive.objects import ArchiveBackend, DamagedArchiveError
from lattice_exchange.recovery.archive.scrub import Damage, scrub_snapshot
from lattice_exchange.recovery.archive.snapshot import Snapshot, find_saved_document
from lattice_exchange.recovery.archive.writer import ArchiveWriter
from lattice_exchange.recovery.background_scrub import scrub_groups, wait_for_damage
from lattice_exchange.recovery.group_copier import GroupCopier
from lattice_exchange.recovery.history import decode_journal_end, read_saved_head
from lattice_exchange.recovery.progress import ProgressPublisher
from lattice_exchange.store.archive_markers import (
    MARKER_PREFIX,
    NODES_ARCHIVE_KEY,
    ArchiveMarker,
    build_marker_key,
)
from lattice_exchange.store.base import (
    ChangeLogGapError,
    DamagedStoreError,
    Put,
    Store,
    StoreError,
)

_HEARTBEAT_INTERVAL_SECONDS = 1.0
_IDLE_POLL_SECONDS = 0.2
# While the journal grows or a payment is held, a node is about to wait for the archive.
_ACTIVE_POLL_SECONDS = 0.02
_ACTIVE_PERIOD_SECONDS = 1.0
# An idle archive commits this often, so that its position stays within the store's change log.
_MAX_COMMIT_INTERVAL_SECONDS = 600.0
_MERGE_STEP_SECONDS = 0.05
_CONFLICT_TIMEOUT_SECONDS = 120.0

_logger = structlog.get_logger()


class Archiver:
    """Copies `store` and its groups in `objects` into one archive.

    Several instances may follow the same store into the same archive. Only one can create each
    commit, and the others raise `CommitConflictError`. After any error, discard the instance.
    """

    def __init__(
        self, store: Store, objects: ObjectStore, backend: ArchiveBackend, accepts_data_loss: bool
    ) -> None:
        self._store = store
        self._backend = backend
        self._accepts_data_loss = accepts_data_loss
        self._writer = ArchiveWriter(backend)
        self._copier = GroupCopier(objects, ArchivedGroups(backend))
        # Only `follow_store` logs these, because a single update's output may be JSON.
        self._unlogged_errors: list[DamagedArchiveError] = []
        # While it is set, the store may lack a part of the archive that is unreadable.
        self._unproven_damage = None if accepts_data_loss else self._writer.load_error
        if self._writer.load_error is not None:
            self._unlogged_errors.append(self._writer.load_error)
        try:
            self._head = read_saved_head(self._writer.snapshot)
        except DamagedArchiveError as error:
            self._head = decode_journal_end(None)
            self._writer.record_damage(Damage(error))
            self._unlogged_errors.append(error)
        self._marker_key = build_marker_key(self._writer.snapshot.commit.archive_id)
        self._marker_condition: dict[str, str | None] | None = None
        self._replacement_puts: list[Put] = []

    @classmethod
    async def open(
        cls,
        store: Store,
        objects: ObjectStore,
        backend: ArchiveBackend,
        *,
        accepts_data_loss: bool = False,
    ) -> Self:
        """Read the archive's end.

        Args:
            accepts_data_loss: Follow a store that is behind, and replace the nodes' archive.
        """
        archiver = await asyncio.to_thread(cls, store, objects, backend, accepts_data_loss)
        snapshot = archiver._writer.snapshot
        if (replaced := await find_replaced_archive(store, snapshot)) is not None:
            if not accepts_data_loss:
                raise build_replacement_error(backend.location)
            archive = msgspec.structs.replace(replaced, archive_id=snapshot.commit.archive_id)
            archiver._replacement_puts = [Put(NODES_ARCHIVE_KEY, msgspec.msgpack.encode(archive))]
        await asyncio.to_thread(backend.require_safe_writes)
        return archiver

    @property
    def snapshot(self) -> Snapshot:
        """The state at the last commit that this instance has read or written."""
        return self._writer.snapshot

    async def scrub_archive(self) -> None:
        """Read the last state, repair its groups, and have the next update repair its rows."""
        async for result in iterate_in_thread(scrub_snapshot(self.snapshot)):
            if isinstance(result, Damage):
                await asyncio.to_thread(self._writer.record_damage, result)
        with suppress(DamagedArchiveError):  # The update then copies every record again.
            await self._copier.repair_groups(self.snapshot)

    async def update_archive(self) -> Snapshot:
        """Archive every write that was acknowledged before this call, and return the new state."""
        await self._store.flush_insertions()
        await self._commit_capture(await self._capture_store(None))
        with suppress(StoreError):  # A store with a full disk needs a backup too.
            await self._write_marker(self._replacement_puts)
        await asyncio.to_thread(self._writer.merge_runs, math.inf)
        capture = await self._capture_store(None)
        with suppress(CommitConflictError):  # A running archiver then archives the marker.
            await self._commit_capture(capture)
        return self._writer.snapshot

    async def complete_groups(self) -> None:
        """Copy and erase what the last state still needs."""
        await self._copier.compare_groups(self.snapshot)
        await self._copier.process_backlog()

    def has_later_marker(self, commit_number: int) -> bool:
        """Return whether the archived state was read after that commit. It blocks."""
        if self._writer.load_error is not None:
            return False
        marker = find_saved_document(self._writer.snapshot, self._marker_key)
        if marker is None or marker.is_damaged:
            return False
        return marker.decode(ArchiveMarker).commit_number >= commit_number

    async def follow_store(self, configured_location: str | None = None) -> None:
        """Archive each change until cancelled.

        `configured_location` is the `archive` in the archiver's configuration, if that has one.
        """
        archive_id = self._writer.snapshot.commit.archive_id
        publisher = ProgressPublisher(archive_id, self._backend.location, configured_location)
        async with run_in_background(
            self._copier.follow_backlog(), scrub_groups(self._copier, lambda: self.snapshot)
        ):
            while True:
                async with start_subtask(wait_for_damage(self._writer)) as scrub:
                    await self._follow_until(scrub, publisher)
                _logger.error("archive_damaged", error=str(scrub.result().error))
                await asyncio.to_thread(self._writer.record_damage, scrub.result())

    async def _follow_until(
        self, scrub: asyncio.Task[Damage], publisher: ProgressPublisher
    ) -> None:
        heartbeat_time = entry_time = -math.inf
        commit_deadline = time.monotonic() + 2 * _HEARTBEAT_INTERVAL_SECONDS
        # What has been read since the last commit.
        capture: StoreCapture | None = None
        while not scrub.done():
            start_time, sequence = time.monotonic(), self._head.journal_sequence
            capture = await self._capture_store(capture)
            while self._copier.lost_ids:
                _logger.error("sold_group_lost", group_id=self._copier.lost_ids.pop())
            while self._unlogged_errors:
                _logger.error("archive_damaged", error=str(self._unlogged_errors.pop()))
            if (has_changes := self._has_changes(capture)) or start_time >= commit_deadline:
                await self._commit_capture(capture)
                capture = None
                # The marker that follows the last change must be archived too.
                commit_deadline = time.monotonic() + (
                    2 * _HEARTBEAT_INTERVAL_SECONDS if has_changes else _MAX_COMMIT_INTERVAL_SECONDS
                )
            complete_at = self._store.read_time() - (time.monotonic() - start_time)
            if has_new_entries := self._head.journal_sequence != sequence:
                entry_time = start_time
            if is_heartbeat := start_time - heartbeat_time >= _HEARTBEAT_INTERVAL_SECONDS:
                heartbeat_time = start_time
                await asyncio.to_thread(self._writer.require_last_commit)
                await publisher.refresh_node_location(self._store)
            if is_heartbeat or (has_new_entries and publisher.is_publishing):
                await self._write_marker(
                    publisher.build_puts(self._head.journal_sequence, complete_at)
                )
            is_active = self._head.held_count or start_time - entry_time < _ACTIVE_PERIOD_SECONDS
            await asyncio.gather(
                asyncio.to_thread(self._writer.merge_runs, _MERGE_STEP_SECONDS),
                asyncio.sleep(_ACTIVE_POLL_SECONDS if is_active else _IDLE_POLL_SECONDS),
            )

    async def _capture_store(self, capture: StoreCapture | None) -> StoreCapture:
        """Continue `capture`, which has what was read since the last commit."""
        if self._unproven_damage is not None:
            await require_unreadable_history(self.snapshot, self._store, self._unproven_damage)
            self._unproven_damage = None
        if self._marker_condition is None:
            # The read of the changes then confirms that this marker is of the archived history.
            self._marker_condition = await self._read_marker_condition()
        if (archived := self.snapshot.store_commit) is not None:
            capture = capture or StoreCapture(self._store, self._backend, archived.position)
            with suppress(ChangeLogGapError):
                await capture.read_changes()
                if self._may_undo_history(capture):
                    await self._require_history()
                return await self._scan_store() if self._writer.needs_base else capture
        await self._require_history()
        return await self._scan_store()

    def _may_undo_history(self, capture: StoreCapture) -> bool:
        """A store that is emptied or reloaded row by row has no gap in its change log."""
        marker, head = capture.rows.get(self._marker_key), capture.rows.get(keys.HEAD_KEY)
        if capture.runs or (marker and marker.value is None):
            return True
        if head is None:
            return False
        sequence = decode_journal_end(head.value).journal_sequence
        return head.value is None or sequence < self._head.journal_sequence

    async def _require_history(self) -> None:
        await require_archived_history(self.snapshot, self._store, self._accepts_data_loss)

    async def _scan_store(self) -> StoreCapture:
        """Find the changes that the store's log lacks, or copy all if the archive is damaged."""
        is_base = self._writer.needs_base
        await self._store.check_integrity()
        position = await self._store.get_change_position()
        capture = StoreCapture(self._store, self._backend, position, is_base=is_base)
        try:
            await capture.scan_store(self.snapshot.iterate_rows(skips_damage=is_base))
        except DamagedArchiveError as error:
            if is_base:
                raise
            await asyncio.to_thread(self._writer.record_damage, Damage(error))
            self._unlogged_errors.append(error)
            return await self._scan_store()
        return capture

    def _has_changes(self, capture: StoreCapture) -> bool:
        return (
            self._writer.has_damaged_commit
            or self.snapshot.store_commit is None
            or capture.is_base
            or bool(capture.runs)
            or any(not key.startswith(MARKER_PREFIX) for key in capture.rows)
        )

    async def _commit_capture(self, capture: StoreCapture) -> None:
        await self._copier.prepare_commit(capture)
        await asyncio.to_thread(self._write_commit, capture)

    def _write_commit(self, capture: StoreCapture) -> None:
        self._writer.commit_capture(capture, self._store.read_time())
        if (row := capture.rows.get(keys.HEAD_KEY)) is not None:
            self._head = decode_journal_end(row.value)
        elif capture.runs:
            self._head = read_saved_head(self.snapshot)

    async def _write_marker(self, puts: Sequence[Put]) -> None:
        """Write the marker, in one transaction with `puts`."""
        marker = msgspec.msgpack.encode(ArchiveMarker(self.snapshot.commit.number))
        # The condition keeps a delayed write off a store that has since lost its history.
        condition, self._marker_condition = self._marker_condition, None
        if revision := await self._store.write_documents(
            [Put(self._marker_key, marker), *puts], expected_revisions=condition
        ):
            self._marker_condition = {self._marker_key: revision}

    async def _read_marker_condition(self) -> dict[str, str | None]:
        """Return the `expected_revisions` of the next write. A damaged marker is overwritten."""
        try:
            marker = await self._store.get_document(self._marker_key)
        except DamagedStoreError:
            return {}
        return {self._marker_key: None if marker is None else marker.revision}


async def write_backup(
    store: Store,
    objects: ObjectStore,
    backend: ArchiveBackend,
    *,
    accepts_data_loss: bool = False,
    scrubs_archive: bool = True,
) -> Snapshot:
    """Bring the archive in `backend` up to date once, and return its new state.

    Without `scrubs_archive`, it repairs only damage in the objects that the update reads.
    """
    open_archiver = partial(
        Archiver.open, store, objects, backend, accepts_data_loss=accepts_data_loss
    )
    archiver = await open_archiver()
    if scrubs_archive:
        await archiver.scrub_archive()
    try:
        await archiver.update_archive()
    except CommitConflictError:
        archiver = await _update_beside_archiver(open_archiver, backend)
    await archiver.complete_groups()
    return archiver.snapshot


async def _update_beside_archiver(
    open_archiver: Callable[[], Awaitable[Archiver]], backend: ArchiveBackend
) -> Archiver:
    """A busy archiver wins each race for the next commit, and so it copies the writes instead."""
    next_number = await asyncio.to_thread(find_commit_number, backend) + 1
    deadline = time.monotonic() + _CONFLICT_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        archiver = await open_archiver()
        with suppress(CommitConflictError):
            if not await asyncio.to_thread(archiver.has_later_marker, next_number):
                await archiver.update_archive()
            return archiver
    raise CommitConflictError(backend.location)
