"""Brings an archive up to date, once or continuously. A backup is the former."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import Self

import msgspec
import structlog

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.recovery.admission import (
    build_replacement_error,
    find_replaced_archive,
    require_archived_history,
    require_unreadable_history,
)
from lattice_exchange.ledger.recovery.history import decode_journal_end, read_saved_head
from lattice_exchange.ledger.recovery.identity import read_market_id
from lattice_exchange.ledger.recovery.progress import ProgressPublisher
from lattice_exchange.ledger.recovery.restore_marker import RESTORE_MARKER_KEY
from lattice_exchange.ledger.recovery.store_calls import StoreCalls
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.archive.capture import StoreCapture
from lattice_exchange.store.archive.commits import CommitConflictError, find_commit_number
from lattice_exchange.store.archive.markers import (
    MARKER_PREFIX,
    NODES_ARCHIVE_KEY,
    ArchiveMarker,
    StoreProgress,
    build_marker_key,
)
from lattice_exchange.store.archive.objects import DamagedArchiveError, ObjectStore
from lattice_exchange.store.archive.scrub import Damage, scrub_snapshot
from lattice_exchange.store.archive.snapshot import Snapshot, find_saved_document
from lattice_exchange.store.archive.writer import ArchiveWriter
from lattice_exchange.store.base import (
    ChangeLogGapError,
    DamagedStoreError,
    Put,
    Store,
    StoreError,
)

StoreOpener = Callable[[], Awaitable[Store]]
"""Returns a new client of one store, and closes the one that it returned before."""

_HEARTBEAT_INTERVAL_SECONDS = 1.0
_IDLE_POLL_SECONDS = 0.2
# While the journal grows or a payment is held, a node is about to wait for the archive.
_ACTIVE_POLL_SECONDS = 0.02
_ACTIVE_PERIOD_SECONDS = 1.0
# An idle archive commits this often, so that its position stays within the stores' change logs.
_MAX_COMMIT_INTERVAL_SECONDS = 600.0
_MERGE_STEP_SECONDS = 0.05
_CONFLICT_TIMEOUT_SECONDS = 120.0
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
        self,
        stores: Mapping[str, Store],
        objects: ObjectStore,
        accepts_data_loss: bool,
        buyer_store_openers: Mapping[str, StoreOpener],
    ) -> None:
        self._stores = dict(stores)
        self._openers = buyer_store_openers
        self._buyer_store_names = sorted({*stores, *buyer_store_openers} - {""})
        self._objects = objects
        self._accepts_data_loss = accepts_data_loss
        self._writer = ArchiveWriter(objects)
        # Only `follow_stores` logs these, because a single update's output may be JSON.
        self._unlogged_errors: list[DamagedArchiveError] = []
        self._opened_snapshot = self._writer.snapshot
        # The stores that may lack a part of the archive which was unreadable when it was opened.
        self._unproven_names: set[str] = set()
        if self._writer.load_error is not None:
            self._unlogged_errors.append(self._writer.load_error)
            if not accepts_data_loss:
                self._unproven_names = {"", *self._opened_snapshot.commit.stores}
        try:
            self._head = read_saved_head(self._writer.snapshot)
        except DamagedArchiveError as error:
            self._head = decode_journal_end(None)
            self._writer.record_damage(Damage("", error))
            self._unlogged_errors.append(error)
        # What has been read since the last commit, for each store whose latest read succeeded.
        self._captures: dict[str, StoreCapture] = {}
        self._marker_conditions: dict[str, dict[str, str | None]] = {}
        self._market_id: str | None = None
        self._replacement_puts: list[Put] = []
        self._buyer_calls: StoreCalls[StoreCapture | None] = StoreCalls()
        # By buyer store: the error of its last call, and the progress that its pending read proves.
        self._buyer_errors: dict[str, LatticeError] = {}
        self._pending_progress: dict[str, StoreProgress] = {}
        self._marker_times: dict[str, float] = {}

    @classmethod
    async def open(
        cls,
        stores: Mapping[str, Store],
        objects: ObjectStore,
        *,
        accepts_data_loss: bool = False,
        buyer_store_openers: Mapping[str, StoreOpener] | None = None,
    ) -> Self:
        """Read the archive's end.

        Args:
            accepts_data_loss: Follow a store that is behind, and replace the nodes' archive.
            buyer_store_openers: Further stores. `follow_stores` opens one again after a failure.
        """
        openers = buyer_store_openers or {}
        archiver = await asyncio.to_thread(cls, stores, objects, accepts_data_loss, openers)
        snapshot = archiver._writer.snapshot
        if names := snapshot.commit.stores.keys() - {*stores, *openers}:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"{objects.location} needs a configuration with buyer_stores {sorted(names)}",
            )
        if (replaced := await find_replaced_archive(stores[""], snapshot)) is not None:
            if not accepts_data_loss:
                raise build_replacement_error(objects.location)
            archive = msgspec.structs.replace(replaced, archive_id=snapshot.commit.archive_id)
            archiver._replacement_puts = [Put(NODES_ARCHIVE_KEY, msgspec.msgpack.encode(archive))]
        return archiver

    @property
    def snapshot(self) -> Snapshot:
        """The state at the last commit that this instance has read or written."""
        return self._writer.snapshot

    def scrub_archive(self) -> None:
        """Read all of the last state, so that the next update repairs any damage. It blocks."""
        for result in scrub_snapshot(self._writer.snapshot):
            if isinstance(result, Damage):
                self._writer.record_damage(result)

    async def update_archive(self) -> Snapshot:
        """Archive every write that was acknowledged before this call, and return the new state.

        The error of a buyer store is raised after all other stores are archived.
        """
        await self._stores[""].flush_insertions()
        errors = await self._capture_stores(self._buyer_store_names)
        names = sorted(self._captures)
        await asyncio.to_thread(self._commit_captures)
        for name in names:
            with suppress(StoreError):  # A store with a full disk needs a backup too.
                await self._write_marker(name, [] if name else self._replacement_puts)
        await asyncio.to_thread(self._writer.merge_runs, math.inf)
        await self._capture_stores(names[1:])
        with suppress(CommitConflictError):  # A running archiver then archives the markers.
            await asyncio.to_thread(self._commit_captures)
        if errors:
            raise errors[0]
        return self._writer.snapshot

    def has_later_markers(self, commit_number: int) -> bool:
        """Return whether each store's state was read after that commit. It blocks."""
        if self._writer.load_error is not None:
            return False
        for name in ("", *self._buyer_store_names):
            marker = find_saved_document(self._writer.snapshot, name, self._build_marker_key(name))
            if marker is None or marker.is_damaged:
                return False
            if marker.decode(ArchiveMarker).commit_number < commit_number:
                return False
        return True

    async def follow_stores(self, configured_location: str | None = None) -> None:
        """Archive each change until cancelled. A failing buyer store does not delay the others.

        `configured_location` is the `archive` in the archiver's configuration, if that has one.
        """
        archive_id = self._writer.snapshot.commit.archive_id
        publisher = ProgressPublisher(archive_id, self._objects.location, configured_location)
        try:
            while True:
                scrub = asyncio.create_task(self._wait_for_damage())
                try:
                    await self._follow_until(scrub, publisher)
                finally:
                    scrub.cancel()
                _logger.error("archive_damaged", error=str(scrub.result().error))
                await asyncio.to_thread(self._writer.record_damage, scrub.result())
        finally:
            await self._buyer_calls.close()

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

    async def _follow_until(
        self, scrub: asyncio.Task[Damage], publisher: ProgressPublisher
    ) -> None:
        heartbeat_time = entry_time = -math.inf
        commit_deadline = time.monotonic() + 2 * _HEARTBEAT_INTERVAL_SECONDS
        while not scrub.done():
            start_time, sequences = time.monotonic(), _list_sequences(publisher)
            await self._capture_stores(())
            started_names = await self._read_buyer_stores()
            while self._unlogged_errors:
                _logger.error("archive_damaged", error=str(self._unlogged_errors.pop()))
            names, has_changes = sorted(self._captures), self._has_changes()
            if has_changes or start_time >= commit_deadline:
                await asyncio.to_thread(self._commit_captures)
                # The marker that follows the last change must be archived too.
                commit_deadline = time.monotonic() + (
                    2 * _HEARTBEAT_INTERVAL_SECONDS if has_changes else _MAX_COMMIT_INTERVAL_SECONDS
                )
            complete_at = self._stores[""].read_time() - (time.monotonic() - start_time)
            progress = StoreProgress(self._head.journal_sequence, complete_at)
            self._pending_progress |= dict.fromkeys(["", *started_names], progress)
            publisher.stores |= {name: self._pending_progress[name] for name in names}
            if has_new_entries := _list_sequences(publisher) != sequences:
                entry_time = start_time
            if is_heartbeat := start_time - heartbeat_time >= _HEARTBEAT_INTERVAL_SECONDS:
                heartbeat_time = start_time
                await asyncio.to_thread(self._writer.require_last_commit)
                await publisher.refresh_node_location(self._stores[""])
            # The ledger's store is last, so that a shared store keeps its progress and empty name.
            has_markers = await self._write_buyer_markers(names[1:], publisher, start_time)
            if is_heartbeat or has_markers or (has_new_entries and publisher.is_publishing):
                await self._write_marker("", publisher.build_puts(""))
            is_active = self._head.held_count or start_time - entry_time < _ACTIVE_PERIOD_SECONDS
            await asyncio.gather(
                asyncio.to_thread(self._writer.merge_runs, _MERGE_STEP_SECONDS),
                asyncio.sleep(_ACTIVE_POLL_SECONDS if is_active else _IDLE_POLL_SECONDS),
            )

    async def _read_buyer_stores(self) -> list[str]:
        """Add the reads that have ended to `_captures`, and return the stores of the new reads.

        They follow the ledger's, so that the task and quote of each payment are archived too.
        """
        late_names = self._collect_buyer_calls()
        reads = {
            name: partial(self._read_buyer_store, name, self._captures.pop(name, None))
            for name in self._buyer_store_names
            if name not in late_names and not self._buyer_calls.is_pending(name)
        }
        await self._buyer_calls.run_calls(reads)
        self._collect_buyer_calls()
        return list(reads)

    def _collect_buyer_calls(self) -> list[str]:
        """Record the results of the calls that have ended, and return the stores that were read."""
        results = self._buyer_calls.collect_results()
        for name, result in results.items():
            if isinstance(result, LatticeError):
                _logger.error("buyer_store_not_archived", store_name=name, error=str(result))
                self._buyer_errors[name] = result
                self._marker_conditions.pop(name, None)
                self._captures.pop(name, None)
            elif result is not None:
                self._captures[name] = result
        return [name for name, result in results.items() if isinstance(result, StoreCapture)]

    async def _read_buyer_store(self, name: str, capture: StoreCapture | None) -> StoreCapture:
        if (error := self._buyer_errors.pop(name, None)) is not None:
            await asyncio.sleep(_HEARTBEAT_INTERVAL_SECONDS)
        # A client never accepts the primary of a new replica set, or a new file at its path.
        if name in self._openers and (name not in self._stores or isinstance(error, StoreError)):
            self._stores.pop(name, None)
            self._stores[name] = await self._openers[name]()
        return await self._capture_store(name, capture)

    async def _write_buyer_markers(
        self, names: list[str], publisher: ProgressPublisher, start_time: float
    ) -> bool:
        """Write the markers that are due among `names`, and return whether any was."""
        writes = {
            name: partial(self._write_marker, name, publisher.build_puts(name))
            for name in names
            if not self._buyer_calls.is_pending(name)
            and name in self._marker_conditions  # After a conflict, the next read renews it.
            and start_time - self._marker_times.get(name, -math.inf) >= _HEARTBEAT_INTERVAL_SECONDS
        }
        self._marker_times |= dict.fromkeys(writes, start_time)
        await self._buyer_calls.run_calls(writes)
        return bool(writes)

    async def _capture_stores(self, buyer_store_names: Sequence[str]) -> list[LatticeError]:
        """Read the changes of the ledger's store and then of others, and return their errors."""
        self._captures[""] = await self._capture_store("", self._captures.pop("", None))
        errors = []
        for name in buyer_store_names:
            try:
                if name not in self._stores:
                    self._stores[name] = await self._openers[name]()
                await self._stores[name].flush_insertions()
                capture = self._captures.pop(name, None)
                self._captures[name] = await self._capture_store(name, capture)
            except LatticeError as error:
                self._marker_conditions.pop(name, None)
                errors.append(LatticeError(error.code, f"buyer_stores.{name}: {error.message}"))
        return errors

    async def _capture_store(self, name: str, capture: StoreCapture | None) -> StoreCapture:
        """Continue `capture`, which has what was read since the last commit."""
        store = self._stores[name]
        if (damage := self._writer.load_error) and name in self._unproven_names:
            await require_unreadable_history(self._opened_snapshot, name, store, damage)
            self._unproven_names.remove(name)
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
        store, snapshot = self._stores[name], self._writer.snapshot
        await require_archived_history(snapshot, name, store, self._accepts_data_loss)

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

    async def _write_marker(self, name: str, puts: Sequence[Put]) -> None:
        """Write the marker of the store `name`, in one transaction with `puts`."""
        commit_number, key = self._writer.snapshot.commit.number, self._build_marker_key(name)
        if self._market_id is None and self._head.journal_sequence > 0:
            self._market_id = await read_market_id(self._stores[""])
        marker = msgspec.msgpack.encode(ArchiveMarker(commit_number, market_id=self._market_id))
        # The condition keeps a delayed write off a store that has since lost its history.
        conditions = self._marker_conditions.pop(name)
        if revision := await self._stores[name].write_documents(
            [Put(key, marker), *puts], expected_revisions=conditions
        ):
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
    buyer_store_openers: Mapping[str, StoreOpener] | None = None,
) -> Snapshot:
    """Bring the archive in `objects` up to date once, and return its new state.

    Without `scrubs_archive`, it repairs only damage in the objects that the update reads.
    """
    open_archiver = partial(
        Archiver.open,
        stores,
        objects,
        accepts_data_loss=accepts_data_loss,
        buyer_store_openers=buyer_store_openers,
    )
    archiver = await open_archiver()
    if scrubs_archive:
        await asyncio.to_thread(archiver.scrub_archive)
    with suppress(CommitConflictError):
        return await archiver.update_archive()
    # A busy archiver wins each race for the next commit, and so it copies the writes instead.
    next_number = await asyncio.to_thread(find_commit_number, objects) + 1
    deadline = time.monotonic() + _CONFLICT_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        archiver = await open_archiver()
        if await asyncio.to_thread(archiver.has_later_markers, next_number):
            return archiver.snapshot
        with suppress(CommitConflictError):
            return await archiver.update_archive()
    raise CommitConflictError(objects.location)


def _list_sequences(publisher: ProgressPublisher) -> dict[str, int]:
    return {name: progress.journal_sequence for name, progress in publisher.stores.items()}
