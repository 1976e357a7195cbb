"""Sorted runs of rows, stored as compressed pages behind an index, and their merging."""

import bisect
import heapq
import itertools
import time
import zlib
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from operator import attrgetter, itemgetter

import msgspec

from lattice_exchange.recovery.archive.concurrency import map_ahead
from lattice_exchange.recovery.archive.objects import ArchiveBackend, DamagedArchiveError
from lattice_exchange.store.base import Document

LOST_VALUE_CHECKSUM = "lost"

# A larger value is an object of its own, which no merge or later backup copies again.
_MAX_INLINE_VALUE_BYTES = 64 * 1024
_PAGE_BYTES = 1024 * 1024
# The memory of a decoded row beside its key and value.
_ROW_OVERHEAD_BYTES = 256
# A run is merged with the newer ones once they are this many times its size.
_MERGE_SIZE_RATIO = 3
# A reader holds this many compressed pages of each run in memory.
_READ_AHEAD_COUNT = 4
_MAX_RUN_COUNT = 64
_COMPRESSION_LEVEL = 1


class Row(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """A document, or its deletion if `value` is None. `value_digest` replaces a large value."""

    key: str
    value: bytes | None = None
    checksum: str = ""
    revision: str = ""
    expires_at: float | None = None
    value_digest: str = ""

    @property
    def byte_count(self) -> int:
        """The approximate size in memory."""
        return len(self.key) + len(self.value or b"") + _ROW_OVERHEAD_BYTES


class Run(msgspec.Struct, frozen=True, array_like=True):
    """Rows in key order. The object `index_digest` lists the last key and digest of each page."""

    index_digest: str
    byte_count: int


def has_large_value(document: Document) -> bool:
    """Return whether the value of `document` is stored as an object of its own."""
    return len(document.value) > _MAX_INLINE_VALUE_BYTES


def create_row(backend: ArchiveBackend, key: str, document: Document | None) -> Row:
    """Return the row of `document`, after storing its value if that is large."""
    if document is None:
        return Row(key)
    value, digest = document.value, ""
    if has_large_value(document):
        value, digest = b"", backend.put_content(value)
    return Row(key, value, document.checksum, document.revision, document.expires_at, digest)


def load_document(backend: ArchiveBackend, row: Row) -> Document:
    """Return the document of `row`, which is not a deletion.

    If its large value is missing or damaged, it has `LOST_VALUE_CHECKSUM` and an empty value, so
    that one lost object does not make all other documents unreadable.
    """
    try:
        value = backend.get_content(row.value_digest) if row.value_digest else row.value or b""
    except DamagedArchiveError:
        return Document(row.key, b"", row.revision, row.expires_at, LOST_VALUE_CHECKSUM)
    return Document(row.key, value, row.revision, row.expires_at, row.checksum)


def load_documents(backend: ArchiveBackend, rows: Iterable[Row]) -> Iterator[Document]:
    """Call `load_document` on each of `rows`, and read their large values concurrently."""
    return map_ahead(partial(load_document, backend), rows, attrgetter("value_digest"))


def select_rows(rows: Iterator[Row], prefix: str) -> Iterator[Row]:
    """Omit deletions, and end after the keys under `prefix`, with which `rows` start."""
    rows = itertools.takewhile(lambda row: row.key.startswith(prefix), rows) if prefix else rows
    return (row for row in rows if row.value is not None)


def sort_rows(rows: Iterable[Row]) -> list[Row]:
    """Return `rows` in key order."""
    return sorted(rows, key=attrgetter("key"))


def merge_rows(
    backend: ArchiveBackend,
    runs: Sequence[Run],
    newest_rows: Iterable[Row] = (),
    start_key: str = "",
    *,
    skips_damage: bool = False,
) -> Iterator[Row]:
    """Yield the newest row of each key from `start_key` on. `runs` are ordered oldest first.

    With `skips_damage`, the rows of an unreadable page are omitted or have earlier values.
    """
    sources: list[Iterable[Row]] = [sort_rows(row for row in newest_rows if row.key >= start_key)]
    sources += [_iterate_run(backend, run, start_key, skips_damage) for run in reversed(runs)]
    previous_key = None
    for row in heapq.merge(*sources, key=attrgetter("key")):  # Equal keys keep the sources' order.
        if row.key != previous_key:
            previous_key = row.key
            yield row


class RunWriter:
    """Writes one run from rows that arrive in key order."""

    def __init__(self, backend: ArchiveBackend) -> None:
        self._backend = backend
        self._index: list[tuple[str, str]] = []
        self._rows: list[Row] = []
        self._page_bytes = self._byte_count = 0

    def add_row(self, row: Row) -> None:
        """Append `row`."""
        self._rows.append(row)
        self._page_bytes += row.byte_count
        if self._page_bytes >= _PAGE_BYTES:
            self._write_page()

    def finish_run(self) -> list[Run]:
        """Store the index. Return the run, or no run if it has no rows."""
        if self._rows:
            self._write_page()
        if not self._index:
            return []
        return [Run(self._backend.put_content(_compress_value(self._index)), self._byte_count)]

    def _write_page(self) -> None:
        digest = self._backend.put_content(_compress_value(self._rows))
        self._index.append((self._rows[-1].key, digest))
        self._byte_count += self._page_bytes
        self._rows, self._page_bytes = [], 0


def write_run(backend: ArchiveBackend, rows: Iterable[Row]) -> list[Run]:
    """Return the run of `rows`, which have distinct keys, or no run if there are none."""
    writer = RunWriter(backend)
    for row in sort_rows(rows):
        writer.add_row(row)
    return writer.finish_run()


class RunCompactor:
    """Keeps the length of `runs` logarithmic, in steps between which the caller may append.

    `keeps_deletions` is required if `runs` will be applied on top of older runs.
    """

    def __init__(self, backend: ArchiveBackend, runs: list[Run], *, keeps_deletions: bool) -> None:
        self._keeps_deletions = keeps_deletions
        self._backend = backend
        self._runs = runs
        # The end index and the steps of each unfinished merge. Later ones cover newer runs.
        self._merges: list[tuple[int, Iterator[None]]] = []

    def merge_runs(self, timeout_seconds: float) -> None:
        """Continue merging until no merge is due, or `timeout_seconds` have passed.

        The newest runs go first, so that they do not accumulate behind one large merge. Beyond
        `_MAX_RUN_COUNT` it ignores the timeout, which slows the caller down to its own speed.
        """
        deadline = time.monotonic() + timeout_seconds
        while self._start_due_merge() or self._merges:
            for _ in self._merges[-1][1]:
                if time.monotonic() >= deadline and len(self._runs) <= _MAX_RUN_COUNT:
                    return
            self._merges.pop()

    def _start_due_merge(self) -> bool:
        sizes = [run.byte_count for run in self._runs]
        for start_index in range(self._merges[-1][0] if self._merges else 0, len(sizes)):
            if _MERGE_SIZE_RATIO * sizes[start_index] <= sum(sizes[start_index + 1 :]):
                self._merges.append((len(sizes), self._merge_range(start_index, len(sizes))))
                return True
        return False

    def _merge_range(self, start_index: int, end_index: int) -> Iterator[None]:
        writer = RunWriter(self._backend)
        for row in merge_rows(self._backend, self._runs[start_index:end_index]):
            if row.value is not None or start_index > 0 or self._keeps_deletions:
                writer.add_row(row)
            yield
        self._runs[start_index:end_index] = writer.finish_run()


def decode_index(content: bytes) -> list[tuple[str, str]]:
    """Return the last key and the digest of each page of a run."""
    return msgspec.msgpack.decode(zlib.decompress(content), type=list[tuple[str, str]])


def decode_page(content: bytes) -> list[Row]:
    """Return the rows of a page."""
    return msgspec.msgpack.decode(zlib.decompress(content), type=list[Row])


def _iterate_run(
    backend: ArchiveBackend, run: Run, start_key: str, skips_damage: bool
) -> Iterator[Row]:
    ignored_errors = [DamagedArchiveError] if skips_damage else []

    def read_page(entry: tuple[str, str]) -> bytes | None:
        with suppress(*ignored_errors):
            return backend.get_content(entry[1])
        return None

    with suppress(*ignored_errors):
        index = decode_index(backend.get_content(run.index_digest))
        entries = index[bisect.bisect_left(index, start_key, key=itemgetter(0)) :]
        for page in filter(
            None, map_ahead(read_page, entries, max_request_count=_READ_AHEAD_COUNT)
        ):
            rows = decode_page(page)
            yield from rows[bisect.bisect_left(rows, start_key, key=attrgetter("key")) :]


def _compress_value(value: object) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(value), _COMPRESSION_LEVEL)
