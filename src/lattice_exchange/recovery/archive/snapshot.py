"""The state of the store at one commit of an archive."""

import secrets
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from typing import Protocol

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.text.formatting import format_time
from lattice_exchange.recovery.archive.commits import (
    STORE_NAME,
    Commit,
    StoreCommit,
    find_commit_number,
    read_commit,
)
from lattice_exchange.recovery.archive.concurrency import map_ahead
from lattice_exchange.recovery.archive.objects import ArchiveBackend, DamagedArchiveError
from lattice_exchange.recovery.archive.runs import Row, load_documents, merge_rows, select_rows
from lattice_exchange.store.base import Document


class SavedStore(Protocol):
    """An unchanging copy of a store."""

    @property
    def location(self) -> str:
        """Where the copy is stored."""

    @property
    def digest(self) -> str:
        """Identifies the content."""

    @property
    def archived_at(self) -> float:
        """The time of the copy, or 0 if it is unknown."""

    def iterate_documents(self, prefix: str = "") -> Iterator[Document]:
        """Yield the documents under `prefix` in key order."""


@dataclass(frozen=True)
class Snapshot:
    """The `SavedStore` at `commit`. `tail` has the rows that are in no run yet."""

    backend: ArchiveBackend
    commit: Commit
    digest: str
    tail: dict[str, Row]
    store_name: str = STORE_NAME

    @property
    def location(self) -> str:
        """The location of the archive."""
        return self.backend.location

    @property
    def archived_at(self) -> float:
        """The time of the commit."""
        return self.commit.archived_at

    @property
    def store_commit(self) -> StoreCommit | None:
        """The store's part of `commit`, or None in an empty archive."""
        return self.commit.stores.get(self.store_name)

    def iterate_rows(self, prefix: str = "", *, skips_damage: bool = False) -> Iterator[Row]:
        """Like `iterate_documents`, but without reading the large values."""
        if (store := self.store_commit) is None:
            return iter(())
        tail = self.tail.values()
        rows = merge_rows(self.backend, store.runs, tail, prefix, skips_damage=skips_damage)
        return select_rows(rows, prefix)

    def iterate_documents(self, prefix: str = "") -> Iterator[Document]:
        """Yield the documents under `prefix` in key order."""
        return load_documents(self.backend, self.iterate_rows(prefix))


def read_snapshot(backend: ArchiveBackend, until: float | None = None) -> Snapshot:
    """Return the last state that was archived at or before `until`, or raise `invalid_file`."""
    if (number := find_commit_number(backend, until)) == 0:
        condition = "" if until is None else f" at or before {format_time(until)}"
        message = f"{backend.location} has no archived state{condition}"
        raise LatticeError(ErrorCode.INVALID_FILE, message)
    return load_snapshot(backend, number)


def load_snapshot(backend: ArchiveBackend, number: int, store_name: str = STORE_NAME) -> Snapshot:
    """Return the state at commit `number`. Commit 0 is that of a new, empty archive."""
    if number == 0:
        archive_id = secrets.token_hex(8)
        commit = Commit(
            archive_id=archive_id,
            number=0,
            previous_digest="",
            tail_start=1,
            archived_at=0.0,
            stores={},
        )
        return Snapshot(backend, commit, "", {})
    last_commit, last_digest = read_commit(backend, number)
    tail: dict[str, Row] = {}
    commit, numbers = last_commit, range(number - 1, last_commit.tail_start - 1, -1)
    earlier_commits = map_ahead(partial(read_commit, backend), numbers)
    while True:
        if (store := commit.stores.get(store_name)) is not None:
            for row in store.rows:
                tail.setdefault(row.key, row)
        if commit.number == last_commit.tail_start:
            return Snapshot(backend, last_commit, last_digest, tail, store_name)
        expected_digest = commit.previous_digest
        commit, digest = next(earlier_commits)
        if digest != expected_digest:
            cause = f"commit {commit.number + 1} does not continue commit {commit.number}"
            raise DamagedArchiveError(backend.location, cause)


def find_saved_document(saved: SavedStore, key: str) -> Document | None:
    """Return the document at `key` in `saved`, or None."""
    document = next(saved.iterate_documents(key), None)
    return document if document is not None and document.key == key else None
