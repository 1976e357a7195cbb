"""Compares the history of a store with that of an archive."""

import asyncio
import hashlib
from contextlib import suppress

import msgspec

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.state import hash_journal_entry
from lattice_exchange.ledger.types import LedgerHead
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.recovery.archive.commits import STORE_NAME, find_commit_number
from lattice_exchange.recovery.archive.locations import open_archive
from lattice_exchange.recovery.archive.objects import DamagedArchiveError
from lattice_exchange.recovery.archive.snapshot import (
    SavedStore,
    Snapshot,
    find_saved_document,
    load_snapshot,
)
from lattice_exchange.recovery.group_verification import verify_archived_groups
from lattice_exchange.store.archive_markers import (
    MARKER_PREFIX,
    PROGRESS_KEY,
    ArchiveMarker,
    ArchiveProgress,
    build_marker_key,
)
from lattice_exchange.store.base import DamagedStoreError, Document, Store
from lattice_exchange.store.retries import retry_store_call

_STATE_ID_PREFIX = "state-"
# The position and state key of each archive. An archiver retries a stale store every second.
_state_keys: dict[str, tuple[str, str]] = {}


def decode_journal_end(head_value: bytes | None) -> LedgerHead:
    """Decode a head row. An absent one, and that of an incomplete restore, have no entries."""
    head = LedgerHead() if head_value is None else decode_record(head_value, LedgerHead)
    return LedgerHead() if head.is_restoring else head


def read_saved_head(saved: SavedStore) -> LedgerHead:
    """Return the end of the journal in `saved`."""
    document = find_saved_document(saved, keys.HEAD_KEY)
    return decode_journal_end(None if document is None else document.value)


def is_head_saved(saved: SavedStore, head: LedgerHead) -> bool:
    """Return whether the journal in `saved` includes the one that ends at `head`."""
    return _is_last_entry(find_saved_document(saved, _build_entry_key(head)), head)


async def find_archive_progress(store: Store) -> ArchiveProgress | None:
    """Return the last heartbeat of an archiver that followed `store`, which names its archive."""
    return await store.get_object(PROGRESS_KEY, ArchiveProgress)


async def compare_with_archive(store: Store, location: str | None) -> list[str]:
    """Describe what `store` or the archive at `location`, by default its own, has lost."""
    progress = await find_archive_progress(store)
    if (location := location or (progress.location if progress else None)) is None:
        return []
    backend = open_archive(location)
    if (number := await asyncio.to_thread(find_commit_number, backend)) == 0:
        return [f"the archive {location} is empty or cannot be reached from this machine"]
    snapshot = await asyncio.to_thread(load_snapshot, backend, number)
    losses = (
        await describe_lost_history(snapshot, store),
        await _describe_lost_commits(snapshot, store),
    )
    return [*filter(None, losses), *await verify_archived_groups(snapshot, reads_objects=False)]


async def describe_lost_history(snapshot: Snapshot, store: Store) -> str | None:
    """Describe what `store` lacks of `snapshot`, or return None if it continues it."""
    head = await asyncio.to_thread(read_saved_head, snapshot)
    if not _is_last_entry(entry := await store.get_document(_build_entry_key(head)), head):
        relation, verb = ("has diverged from", "has another") if entry else ("is behind", "lacks")
        return (
            f"the store {relation} the archive {snapshot.location}: "
            f"it {verb} journal entry {head.journal_sequence}"
        )
    key = build_marker_key(snapshot.commit.archive_id)
    saved_marker = await asyncio.to_thread(find_saved_document, snapshot, key)
    if saved_marker is None or saved_marker.is_damaged:
        return None
    commit_number = saved_marker.decode(ArchiveMarker).commit_number
    try:
        marker = await store.get_object(key, ArchiveMarker)
    except DamagedStoreError:
        return None  # A verification reports the damage.
    if marker is not None and marker.commit_number >= commit_number:
        return None
    with suppress(DamagedArchiveError, DamagedStoreError):
        if await store.export_documents(None, MARKER_PREFIX + _STATE_ID_PREFIX) and (
            await store.get_document(await asyncio.to_thread(_build_state_key, snapshot))
        ):
            return None
    return (
        f"the store is behind the archive {snapshot.location}: "
        f"it lacks changes that were archived by commit {commit_number}"
    )


async def record_loaded_state(store: Store, saved: SavedStore) -> None:
    """Record that the history of `store` includes its copy in `saved`.

    An idle archive lacks the newest markers of other archives, although it has all of their rows.
    """
    if isinstance(saved, Snapshot):
        key = await asyncio.to_thread(_build_state_key, saved)
        await retry_store_call(store.put_object, key, ArchiveMarker(saved.commit.number))


def is_loaded_state_saved(saved: SavedStore, snapshot: Snapshot) -> bool:
    """Return whether the store in `saved` was once loaded with the rows of `snapshot`."""
    if next(saved.iterate_documents(MARKER_PREFIX + _STATE_ID_PREFIX), None) is None:
        return False
    return find_saved_document(saved, _build_state_key(snapshot)) is not None


def _build_state_key(snapshot: Snapshot) -> str:
    """Return a marker's key that is equal for all archives with the same rows."""
    archive_id, position = snapshot.commit.archive_id, snapshot.commit.stores[STORE_NAME].position
    if archive_id not in _state_keys or _state_keys[archive_id][0] != position:
        digest = hashlib.sha256()
        for row in snapshot.iterate_rows():
            if not row.key.startswith(MARKER_PREFIX):
                digest.update(msgspec.msgpack.encode((row.key, row.revision, row.checksum)))
        key = build_marker_key(_STATE_ID_PREFIX + digest.hexdigest())
        _state_keys[archive_id] = (position, key)
    return _state_keys[archive_id][1]


async def _describe_lost_commits(snapshot: Snapshot, store: Store) -> str | None:
    """An archive without its last commits is consistent, so only the store's marker shows it."""
    key = build_marker_key(snapshot.commit.archive_id)
    if (marker := await store.get_object(key, ArchiveMarker)) is None:
        return None
    # It is listed after the marker's read, because an archiver may be running.
    number = await asyncio.to_thread(find_commit_number, snapshot.backend)
    if number >= marker.commit_number:
        return None
    return f"the archive {snapshot.location} has lost its last commits, from {number + 1} on"


def _build_entry_key(head: LedgerHead) -> str:
    return keys.build_sequence_key(keys.JOURNAL_PREFIX, head.journal_sequence)


def _is_last_entry(entry: Document | None, head: LedgerHead) -> bool:
    if head.journal_sequence == 0:
        return True
    return entry is not None and hash_journal_entry(entry.value) == head.journal_hash
