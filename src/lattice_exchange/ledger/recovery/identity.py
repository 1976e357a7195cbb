"""Which market, name and archives a store or its saved copy belongs to."""

from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.state import hash_journal_entry
from lattice_exchange.store.archive.markers import (
    MARKER_PREFIX,
    NODES_ARCHIVE_KEY,
    PROGRESS_KEY,
    ArchiveMarker,
    ArchiveProgress,
    NodesArchive,
    parse_marker_key,
)
from lattice_exchange.store.archive.snapshot import SavedStores, find_saved_document
from lattice_exchange.store.base import DamagedStoreError, Document, Store

_FIRST_ENTRY_KEY = keys.build_sequence_key(keys.JOURNAL_PREFIX, 1)


class StoreIdentity(NamedTuple):
    """What a store's journal and markers record about it.

    Attributes:
        market_id: The hash of journal entry 1, which a buyer store has in its markers. It is None
            while the journal is empty, and in a buyer store that only release 0.4.0 has archived.
        names: Each name under which it was archived. The ledger's store has the empty one.
        commit_numbers: By archive ID, the last commit that is known to have copied it.
    """

    market_id: str | None
    names: frozenset[str]
    commit_numbers: dict[str, int]


async def read_store_identity(store: Store) -> StoreIdentity:
    """Return the identity of `store`, without what damaged rows would add."""
    markers = [document async for document in store.iterate_exported_documents(MARKER_PREFIX)]
    return _build_identity(await read_market_id(store), markers)


def read_saved_identity(saved: SavedStores, name: str = "") -> StoreIdentity:
    """Return the identity of the store `name` in `saved`. It blocks."""
    market_id = _hash_first_entry(find_saved_document(saved, "", _FIRST_ENTRY_KEY))
    identity = _build_identity(market_id, saved.iterate_documents(name, MARKER_PREFIX))
    return identity._replace(names=frozenset([name]))


def is_other_market(first: StoreIdentity, second: StoreIdentity) -> bool:
    """Return whether both markets are known, and differ."""
    return None not in (first.market_id, second.market_id) and first.market_id != second.market_id


async def read_market_id(store: Store) -> str | None:
    """Return the `market_id` of the journal in `store`, or None if its first entry is unknown."""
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


def _build_identity(journal_market_id: str | None, markers: Iterable[Document]) -> StoreIdentity:
    market_id, names = journal_market_id, set()
    commit_numbers: dict[str, int] = {}
    for document in markers:
        if (parts := parse_marker_key(document.key)) is None or document.is_damaged:
            continue
        (archive_id, name), marker = parts, document.decode(ArchiveMarker)
        market_id = market_id or marker.market_id
        names.add(name)
        commit_numbers[archive_id] = max(marker.commit_number, commit_numbers.get(archive_id, 0))
    if journal_market_id is not None:
        names.add("")
    elif len(names) > 1:  # A backup with a buyer store's own `store.toml` uses the empty name.
        names.discard("")
    return StoreIdentity(market_id, frozenset(names), commit_numbers)
