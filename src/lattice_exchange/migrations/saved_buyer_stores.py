"""Reads an archive or a backup with buyer stores as the one store that their migration gives."""

import heapq
import itertools
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from operator import attrgetter

from lattice_exchange.exchange.parties.directory import LOG_PREFIX
from lattice_exchange.migrations.backup_file import BackupFile
from lattice_exchange.migrations.store.buyer_stores import (
    BUYER_PREFIXES,
    build_merge_key,
    list_assigned_names,
)
from lattice_exchange.objects.names import compute_digest
from lattice_exchange.recovery.archive.commits import STORE_NAME
from lattice_exchange.recovery.archive.snapshot import (
    SavedStore,
    Snapshot,
    find_saved_document,
    load_snapshot,
)
from lattice_exchange.store.base import Document, compute_checksum

_Reader = Callable[[str], Iterator[Document]]
"""Yields the documents under a prefix in key order."""


@dataclass(frozen=True)
class _MergedStore:
    """A `SavedStore`. `copies` has the name and the reader of each copy of a buyer store."""

    market: SavedStore
    copies: Sequence[tuple[str, _Reader]]
    location: str
    digest: str
    archived_at: float

    def iterate_documents(self, prefix: str = "") -> Iterator[Document]:
        merge_keys = sorted({build_merge_key(name) for name, _ in self.copies})
        documents = heapq.merge(  # Equal keys keep the order of the sources.
            self.market.iterate_documents(prefix),
            *(_iterate_buyer_documents(read, prefix) for _, read in self.copies),
            (_build_empty_document(key) for key in merge_keys if key.startswith(prefix)),
            key=attrgetter("key"),
        )
        for _, group in itertools.groupby(documents, attrgetter("key")):
            yield min(group, key=lambda x: (x.is_damaged, x.expires_at is not None))


def add_buyer_stores(saved: SavedStore, other_sources: Sequence[SavedStore] = ()) -> SavedStore:
    """Return `saved` with each buyer store that it has not merged. It blocks.

    An archiver kept the earlier state of a buyer store that had failed, so the copies in
    `other_sources` can be newer. They add their documents too.
    """
    sources = sorted([saved, *other_sources], key=attrgetter("archived_at"), reverse=True)
    copies = [
        (name, read)
        for source in sources
        for name, read in _list_copies(source)
        if find_saved_document(saved, build_merge_key(name)) is None
    ]
    if not copies:
        return saved
    digest = compute_digest(" ".join(source.digest for source in sources).encode())
    return _MergedStore(saved, copies, saved.location, digest, saved.archived_at)


def describe_missing_stores(saved: SavedStore) -> list[str]:
    """Describe each buyer store that the result of `add_buyer_stores` lacks. It blocks."""
    return [
        f"{saved.location} has no copy of buyer_stores.{name}"
        for name in sorted(list_assigned_names(saved.iterate_documents(LOG_PREFIX)))
        if find_saved_document(saved, build_merge_key(name)) is None
    ]


def _list_copies(saved: SavedStore) -> list[tuple[str, _Reader]]:
    if isinstance(saved, BackupFile):
        names = saved.list_buyer_store_names()
        return [(name, partial(saved.iterate_documents, store_name=name)) for name in names]
    if isinstance(saved, Snapshot):
        return [
            (name, load_snapshot(saved.backend, saved.commit.number, name).iterate_documents)
            for name in sorted(saved.commit.stores.keys() - {STORE_NAME})
        ]
    return []


def _iterate_buyer_documents(read: _Reader, prefix: str) -> Iterator[Document]:
    return (document for document in read(prefix) if document.key.startswith(BUYER_PREFIXES))


def _build_empty_document(key: str) -> Document:
    return Document(key, b"", revision="merged", checksum=compute_checksum(key, b""))
