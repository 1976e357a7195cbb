"""Which market and archives a store or its saved copy belongs to."""

from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.state import hash_journal_entry
from lattice_exchange.recovery.archive.snapshot import SavedStore, find_saved_document
from lattice_exchange.store.archive_markers import (
    MARKER_PREFIX,
    NODES_ARCHIVE_KEY,
    PROGRESS_KEY,
    ArchiveMarker,
    ArchiveProgress,
    NodesArchive,
    parse_marker_key,
)
from lattice_exchange.store.base import DamagedStoreError, Document, Store

_FIRST_ENTRY_KEY = keys.build_sequence_key(keys.JOURNAL_PREFIX, 1)


class StoreIdentity(NamedTuple):
    """What a store's journal and markers record about it.

    Attributes:
        market_id: The hash of journal entry 1, or None while the journal is empty.
        commit_numbers: By archive ID, the last commit that is known to have copied it.
    """

    market_id: str | None
    commit_numbers: dict[str, int]


async def read_store_identity(store: Store) -> StoreIdentity:
    """Return the identity of `store`, without what damaged rows would add."""
    markers = [document async for document in store.iterate_exported_documents(MARKER_PREFIX)]
    return _build_identity(await _read_market_id(store), markers)


def read_saved_identity(saved: SavedStore) -> StoreIdentity:
    """Return the identity of `saved`. It blocks."""
    market_id = _hash_first_entry(find_saved_document(saved, _FIRST_ENTRY_KEY))
    return _build_identity(market_id, saved.iterate_documents(MARKER_PREFIX))


def is_other_market(first: StoreIdentity, second: StoreIdentity) -> bool:
    """Return whether both markets are known, and differ."""
    return None not in (first.market_id, second.market_id) and first.market_id != second.market_id


async def _read_market_id(store: Store) -> str | None:
    with suppress(DamagedStoreError):
        return _hash_first_entry(await store.get_document(_FIRST_ENTRY_KEY))
    return None


async def find_nodes_archive(store: Store) -> NodesArchive | None:
    """Return the archive on which the nodes of `store` last confirmed writes.

    Release 0.4.0 recorded only its location, so its `archive_id` is then empty.
    """
    with suppress(DamagedStoreError):
        if (archive := await store.get_object(NODES_ARCHIVE_KEY, NodesArchive)) is not None:
            return archive
    progress = await store.get_object(PROGRESS_KEY, ArchiveProgress)
    return None if progress is None else NodesArchive("", [progress.location])


def _hash_first_entry(entry: Document | None) -> str | None:
    return None if entry is None or entry.is_damaged else hash_journal_entry(entry.value)


def _build_identity(market_id: str | None, markers: Iterable[Document]) -> StoreIdentity:
    commit_numbers = {
        archive_id: document.decode(ArchiveMarker).commit_number
        for document in markers
        if (archive_id := parse_marker_key(document.key)) and not document.is_damaged
    }
    return StoreIdentity(market_id, commit_numbers)
