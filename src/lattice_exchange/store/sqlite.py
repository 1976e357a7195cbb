"""The embedded store: one SQLite file, shared by any number of local processes."""

import asyncio
import os
import shutil
import sqlite3
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import zip_longest
from pathlib import Path
from typing import Self, TypeVar

import msgspec
import structlog
from filelock import FileLock, Timeout

from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.formats import require_format_version
from lattice_exchange.store.base import (
    STORE_FORMAT_VERSION,
    ChangeBatch,
    DamagedStoreError,
    Document,
    EventHandler,
    Put,
    ReplicaRole,
    Store,
    StoreError,
    StoreReplacedError,
    StoreStatus,
    TransactionProgram,
    WriteBatch,
    compute_checksum,
    compute_key_range,
    create_revision,
)
from lattice_exchange.store.batching import Batcher, CoalescedLookup
from lattice_exchange.store.disk_space import MAX_SQLITE_RESERVE_BYTES, compute_spare_bytes
from lattice_exchange.store.purge_clock import ClockReading, PurgeClock
from lattice_exchange.store.runtime_rows import RUNTIME_PREFIXES, build_replacement
from lattice_exchange.store.sqlite_changes import (
    create_change_log,
    fetch_batch,
    select_changed_keys,
    select_last_position,
)
from lattice_exchange.store.sqlite_salvage import is_corruption, rebuild_documents
from lattice_exchange.tracing.spans import start_span

T = TypeVar("T")

# SQLite's own busy handler backs off to 100 ms, so a waiter would starve behind a busy writer.
_LOCK_POLL_SECONDS = 0.001
_PURGE_BATCH_SIZE = 2000
# SQLite cannot notify another process.
_EVENT_POLL_SECONDS = 0.1
_MAX_EVENT_BATCH_COUNT = 1000
_SELECT = (
    "SELECT key, value, revision, expires_at FROM documents INDEXED BY sqlite_autoindex_documents_1"
)
# A damaged index page can hide intact rows, so a second index confirms each read and write.
_KEY_INDEX_NAMES = ("sqlite_autoindex_documents_1", "redundant_keys")
_KEYS_CLAUSE = "WHERE key IN (SELECT value FROM json_each(?)) ORDER BY key"
_INSERT = "INSERT INTO documents VALUES (?, ?, ?, ?)"
_UPSERT = (
    f"{_INSERT} ON CONFLICT (key) DO UPDATE SET "
    "value = excluded.value, revision = excluded.revision, expires_at = excluded.expires_at"
)
_DELETE = "DELETE FROM documents WHERE key = ?"
# The column `revision` also holds the checksum, so that the table keeps its layout.
_CHECKSUM_SEPARATOR = ":"

_logger = structlog.get_logger()


class _ConnectionThread:
    """A connection and the only thread that uses it."""

    def __init__(self, path: str, timeout_seconds: float, failure_code: ErrorCode) -> None:
        self._connection = sqlite3.connect(
            path, timeout=0, isolation_level=None, check_same_thread=False
        )
        # A changed bit then fails its row's checksum, and not the whole query.
        self._connection.text_factory = partial(bytes.decode, errors="replace")
        # Up to SQLite 3.51.2, a checkpoint that overlaps a commit of another connection can lose
        # transactions (the WAL-reset bug). A commit runs its checkpoint after it has released
        # SQLite's write lock, but within this one.
        self._write_lock = FileLock(f"{os.path.realpath(path)}.lock", mode=0o600, blocking=False)
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="sqlite")
        self._timeout_seconds = timeout_seconds
        self._failure_code = failure_code

    async def run_operation(self, operation: Callable[[sqlite3.Connection], T]) -> T:
        deadline = time.monotonic() + self._timeout_seconds
        loop = asyncio.get_running_loop()
        with start_span("store.embedded", "remote"):
            return await loop.run_in_executor(
                self._executor, self._retry_if_busy, operation, deadline
            )

    async def run_exclusively(self, operation: Callable[[sqlite3.Connection], T]) -> T:
        def run_in_transaction(connection: sqlite3.Connection) -> T:
            with self._write_lock:
                connection.execute("BEGIN IMMEDIATE")
                with connection:
                    return operation(connection)

        return await self.run_operation(run_in_transaction)

    async def upgrade_schema(self, path: str) -> None:
        def create_schema(connection: sqlite3.Connection) -> bool:
            try:
                connection.execute("BEGIN IMMEDIATE")
                with connection:
                    _create_schema(connection, path)
            except sqlite3.DatabaseError as error:
                if not is_corruption(error):
                    raise
                return False
            return True

        def create_or_rebuild(connection: sqlite3.Connection) -> bool:
            with self._write_lock:
                return create_schema(connection) or (
                    rebuild_documents(connection, Path(path)) and create_schema(connection)
                )

        if not await self.run_operation(create_or_rebuild):
            raise StoreError(
                ErrorCode.INVALID_FILE,
                f"{path} has a malformed page and cannot be upgraded; "
                "restore a backup into an empty store",
            )

    async def close(self) -> None:
        await asyncio.to_thread(self._executor.shutdown)
        self._connection.close()

    def _retry_if_busy(self, operation: Callable[[sqlite3.Connection], T], deadline: float) -> T:
        while True:
            try:
                return operation(self._connection)
            except (sqlite3.DatabaseError, OSError) as error:
                if not _is_busy(error) or time.monotonic() > deadline:
                    raise StoreError(self._failure_code, f"SQLite failed: {error}") from error
            time.sleep(_LOCK_POLL_SECONDS)


class SqliteStore(Store):
    """A single replica in write-ahead-log mode, synchronized to disk at every commit.

    SQLite has no page checksums, so reads check each row, compare two indexes, and raise
    `DamagedStoreError`. They discard a damaged row under `RUNTIME_PREFIXES` instead.
    """

    replica_count = 1
    quorum_size = 1

    def __init__(self, path: str, timeout_seconds: float) -> None:
        self._path = path
        self._inode = _find_inode(path)
        self._reader = _ConnectionThread(path, timeout_seconds, ErrorCode.UNAVAILABLE)
        self._writer = _ConnectionThread(path, timeout_seconds, ErrorCode.OUTCOME_UNKNOWN)
        self._batcher = Batcher(self._commit_batches, max_batch_size=256)
        self._last_key_reads = CoalescedLookup(super().find_last_key)
        self._purge_clock = PurgeClock(self.read_time)

    @classmethod
    async def open(cls, path: str | Path, timeout_seconds: float = 10.0) -> Self:
        """Open the database at `path`, creating it with owner-only permissions if necessary."""
        _create_private_file(Path(path))
        store = cls(str(path), timeout_seconds)
        try:
            await store._writer.run_operation(_configure_connection)
            if not await store._writer.run_operation(partial(_is_schema_current, path=str(path))):
                await store._writer.upgrade_schema(str(path))
            reading = await store._writer.run_operation(_select_reading)
            store._purge_clock = PurgeClock(store.read_time, reading)
        except BaseException:
            await store.close()
            raise
        return store

    async def get_many(
        self, keys: Iterable[str], *, allow_stale: bool = False
    ) -> dict[str, Document]:
        key_list = list(keys)
        return await self._run_read(lambda connection: _select_keys(connection, key_list))

    async def get_expiries(self, keys: Sequence[str]) -> dict[str, float | None]:
        query = f"SELECT key, expires_at FROM documents {_KEYS_CLAUSE}"
        parameters = [msgspec.json.encode(keys).decode()]
        return await self._run_read(lambda connection: dict(connection.execute(query, parameters)))

    async def scan_documents(
        self,
        prefix: str,
        *,
        after: str | None = None,
        limit: int = 1000,
        reverse: bool = False,
        allow_stale: bool = False,
    ) -> list[Document]:
        parameters = (*compute_key_range(prefix, after, reverse), max(limit, 0))
        clause = f"WHERE key >= ? AND key < ? ORDER BY key {'DESC' if reverse else 'ASC'} LIMIT ?"
        return await self._run_read(
            lambda connection: _select_documents(connection, clause, parameters)
        )

    async def export_documents(self, after: str | None, prefix: str = "") -> list[Document]:
        def select_documents(connection: sqlite3.Connection) -> list[Document]:
            bounds = compute_key_range(prefix, after, reverse=False)
            query = f"{_SELECT} WHERE key >= ? AND key < ? ORDER BY key"
            return [_decode_row(*row) for row in fetch_batch(connection.execute(query, bounds))]

        return await self._run_read(select_documents)

    async def import_documents(self, documents: Mapping[str, Document | None]) -> None:
        rows = [
            (key, item.value, item.revision + _CHECKSUM_SEPARATOR + item.checksum, item.expires_at)
            for key, item in documents.items()
            if item is not None
        ]

        def write_rows(connection: sqlite3.Connection) -> None:
            _require_intact_entries(connection, list(documents))
            connection.executemany(_UPSERT, rows)
            connection.executemany(_DELETE, [(key,) for key in documents if not documents[key]])

        await self._writer.run_exclusively(write_rows)

    async def get_change_position(self) -> str:
        return await self._run_read(select_last_position)

    async def read_changes(self, position: str) -> ChangeBatch:
        def select_changes(connection: sqlite3.Connection) -> ChangeBatch:
            if _find_inode(self._path) != self._inode:
                raise StoreReplacedError(ErrorCode.UNAVAILABLE, f"{self._path} was replaced")
            keys, end_position = select_changed_keys(connection, position)
            _require_intact_entries(connection, keys)
            parameters = [msgspec.json.encode(keys).decode()]
            rows = connection.execute(f"{_SELECT} {_KEYS_CLAUSE}", parameters)
            documents = dict.fromkeys(keys) | {row[0]: _decode_row(*row) for row in rows}
            is_complete = end_position == select_last_position(connection)
            return ChangeBatch(documents, end_position, is_complete)

        return await self._run_read(select_changes)

    async def check_integrity(self) -> None:
        (result,) = await self._run_read(
            lambda connection: connection.execute("PRAGMA integrity_check(1)").fetchone()
        )
        if result != "ok":
            raise StoreError(
                ErrorCode.INVALID_FILE,
                f"{self._path} fails SQLite's integrity check: {' '.join(result.split())}",
            )

    async def purge_expired(self, now: float) -> int:
        def delete_batch(connection: sqlite3.Connection) -> int:
            # The unary plus reads `expires_at` from the row, in case the index `expiry` is damaged.
            return connection.execute(
                "DELETE FROM documents WHERE +expires_at <= ? AND rowid IN "
                "(SELECT rowid FROM documents WHERE expires_at <= ? LIMIT ?)",
                (now, now, _PURGE_BATCH_SIZE),
            ).rowcount

        total_count = 0
        while deleted_count := await self._writer.run_exclusively(delete_batch):
            total_count += deleted_count
        reading = self._purge_clock.create_reading()
        await self._writer.run_exclusively(
            lambda connection: connection.execute("REPLACE INTO clock VALUES (1, ?, ?)", reading)
        )
        return total_count

    async def read_purge_time(self) -> float:
        return self._purge_clock.read_time()

    def read_time(self) -> float:
        return _read_host_time()

    async def run_transaction(self, program: TransactionProgram) -> None:
        await self._writer.run_exclusively(lambda connection: _run_program(connection, program))

    async def find_last_key(self, prefix: str) -> str:
        return await self._last_key_reads.submit_request(prefix)

    async def append_events(self, batch: bytes) -> None:
        def insert_batch(connection: sqlite3.Connection) -> None:
            position = connection.execute("INSERT INTO events VALUES (NULL, ?)", (batch,)).lastrowid
            connection.execute(
                "DELETE FROM events WHERE position <= ? - ?", (position, _MAX_EVENT_BATCH_COUNT)
            )

        await self._writer.run_exclusively(insert_batch)

    async def watch_events(self, handle_batch: EventHandler) -> None:
        def select_batches(connection: sqlite3.Connection) -> list[tuple[int, bytes]]:
            query = "SELECT position, batch FROM events WHERE position > ? ORDER BY position"
            return connection.execute(query, (last_position,)).fetchall()

        (last_position,) = await self._reader.run_operation(
            lambda x: x.execute("SELECT coalesce(max(position), 0) FROM events").fetchone()
        )
        handle_batch(None)
        while True:
            for position, batch in await self._reader.run_operation(select_batches):
                last_position = position
                handle_batch(batch)
            await asyncio.sleep(_EVENT_POLL_SECONDS)

    async def read_spare_bytes(self) -> int:
        def measure_disk(connection: sqlite3.Connection) -> int:
            query = "SELECT freelist_count * page_size FROM pragma_freelist_count, pragma_page_size"
            usage = shutil.disk_usage(self._path)
            return compute_spare_bytes(
                total_bytes=usage.total,
                free_bytes=usage.free,
                reusable_bytes=connection.execute(query).fetchone()[0],
                max_reserve_bytes=MAX_SQLITE_RESERVE_BYTES,
            )

        return await self._run_read(measure_disk)

    async def get_status(self) -> StoreStatus:
        try:
            await self.get_document("")
        except StoreError:
            return StoreStatus("sqlite", False, 1, 1, (ReplicaRole("embedded", "unavailable"),))
        return StoreStatus("sqlite", True, 1, 1, (ReplicaRole("embedded", "primary"),))

    async def close(self) -> None:
        await self._batcher.close()
        await self._last_key_reads.close()
        await self._reader.close()
        await self._writer.close()

    async def _run_read(self, read: Callable[[sqlite3.Connection], T]) -> T:
        def read_snapshot(connection: sqlite3.Connection) -> T:
            connection.execute("BEGIN")
            with connection:
                return read(connection)

        discarded_keys: set[str] = set()
        while True:
            try:
                return await self._reader.run_operation(read_snapshot)
            except DamagedStoreError as error:
                if not error.key.startswith(RUNTIME_PREFIXES) or error.key in discarded_keys:
                    raise
                discarded_keys.add(error.key)
                await self._writer.run_exclusively(partial(_discard_damaged_row, key=error.key))

    async def _apply_batch(self, batch: WriteBatch) -> bool:
        return await self._batcher.submit_request(batch)

    async def _put_unordered(self, puts: Sequence[Put], revision: str) -> None:
        await self._apply_batch(WriteBatch(revision, puts, (), {}))

    async def _commit_batches(self, batches: list[WriteBatch]) -> list[bool]:
        return await self._writer.run_exclusively(
            lambda connection: [_write_batch(connection, batch) for batch in batches]
        )


def _is_busy(error: Exception) -> bool:
    primary_code = getattr(error, "sqlite_errorcode", 0) & 0xFF
    return isinstance(error, Timeout) or primary_code == sqlite3.SQLITE_BUSY


def _find_inode(path: str) -> int | None:
    return os.stat(path).st_ino if os.path.exists(path) else None


def _create_private_file(path: Path) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    # Closing a descriptor of an existing database would drop this process's POSIX locks on it.
    if not path.exists():
        os.close(os.open(path, os.O_CREAT | os.O_WRONLY, 0o600))


def _configure_connection(connection: sqlite3.Connection) -> None:
    connection.execute("PRAGMA journal_mode = WAL")
    connection.execute("PRAGMA synchronous = FULL")
    connection.execute("PRAGMA fullfsync = ON")
    connection.execute("PRAGMA cache_size = -32768")
    connection.execute("PRAGMA wal_autocheckpoint = 8192")
    # A statement that changes over 64 KiB would otherwise need a writable temporary directory.
    connection.execute("PRAGMA temp_store = MEMORY")


def _is_schema_current(connection: sqlite3.Connection, path: str) -> bool:
    """Return whether `_create_schema` would write nothing. This needs no write lock."""
    connection.execute("PRAGMA query_only = ON")
    try:
        _create_schema(connection, path)
    except sqlite3.OperationalError as error:
        if error.sqlite_errorcode != sqlite3.SQLITE_READONLY:
            raise
        return False
    finally:
        connection.execute("PRAGMA query_only = OFF")
    return True


def _create_schema(connection: sqlite3.Connection, path: str) -> None:
    (version,) = connection.execute("PRAGMA user_version").fetchone()
    if version == 0:
        connection.execute(
            "CREATE TABLE documents (key TEXT PRIMARY KEY, value BLOB NOT NULL, "
            "revision TEXT NOT NULL, expires_at REAL)"
        )
        connection.execute(
            "CREATE INDEX expiry ON documents (expires_at) WHERE expires_at IS NOT NULL"
        )
        connection.execute(f"PRAGMA user_version = {STORE_FORMAT_VERSION}")
    else:
        require_format_version("the store", version, STORE_FORMAT_VERSION)
    connection.execute("CREATE INDEX IF NOT EXISTS redundant_keys ON documents (key)")
    create_change_log(connection)
    connection.execute(
        "CREATE TABLE IF NOT EXISTS events (position INTEGER PRIMARY KEY, batch BLOB NOT NULL)"
    )
    connection.execute(
        "CREATE TABLE IF NOT EXISTS clock "
        "(id INTEGER PRIMARY KEY, wall_time REAL NOT NULL, monotonic_time REAL NOT NULL)"
    )


def _read_host_time() -> float:
    """This machine is the only replica, so its clock is the median."""
    return time.time()  # noqa: TID251


def _select_reading(connection: sqlite3.Connection) -> ClockReading | None:
    rows = connection.execute("SELECT wall_time, monotonic_time FROM clock").fetchall()
    return ClockReading(*rows[0]) if rows else None


def _encode_row(put: Put, revision: str) -> tuple[str, bytes, str, float | None]:
    checksum = compute_checksum(put.key, put.value, put.expires_at)
    return put.key, put.value, revision + _CHECKSUM_SEPARATOR + checksum, put.expires_at


def _decode_row(key: str, value: bytes, stored_revision: str, expires_at: float | None) -> Document:
    revision, _, checksum = stored_revision.partition(_CHECKSUM_SEPARATOR)
    return Document(key, value, revision, expires_at, checksum)


def _select_keys(connection: sqlite3.Connection, keys: Sequence[str]) -> dict[str, Document]:
    documents = _select_documents(connection, _KEYS_CLAUSE, [msgspec.json.encode(keys).decode()])
    return {document.key: document for document in documents}


def _select_documents(
    connection: sqlite3.Connection, clause: str, parameters: Sequence[str | int]
) -> list[Document]:
    """`connection` must be in a transaction, so that both indexes are read from one snapshot."""
    _require_equal_indexes(connection, clause, parameters)
    rows = connection.execute(f"{_SELECT} {clause}", parameters).fetchall()
    return [_require_intact_document(_decode_row(*row)) for row in rows]


def _require_equal_indexes(
    connection: sqlite3.Connection, clause: str, parameters: Sequence[str | int]
) -> None:
    """An entry with a changed rowid would direct a read, update or deletion to another row."""
    query = "SELECT key, rowid FROM documents INDEXED BY"
    entry_lists = [
        connection.execute(f"{query} {name} {clause}", parameters).fetchall()
        for name in _KEY_INDEX_NAMES
    ]
    for entry, redundant_entry in zip_longest(*entry_lists, fillvalue=(None,)):
        if entry != redundant_entry:
            raise DamagedStoreError(f"its two indexes differ at {redundant_entry[0] or entry[0]!r}")


def _require_intact_entries(connection: sqlite3.Connection, keys: Sequence[str]) -> None:
    _require_equal_indexes(connection, _KEYS_CLAUSE, [msgspec.json.encode(keys).decode()])


def _require_intact_document(document: Document) -> Document:
    if document.is_damaged:
        raise DamagedStoreError(f"{document.key!r} does not match its checksum", document.key)
    return document


def _discard_damaged_row(connection: sqlite3.Connection, key: str) -> None:
    """Keep a row that was written again after the read that found the damage."""
    row = connection.execute(f"{_SELECT} WHERE key = ?", (key,)).fetchone()
    if row is None or not _decode_row(*row).is_damaged:
        return
    _logger.warning("damaged_row_discarded", key=key)
    if (put := build_replacement(key, _read_host_time())) is None:
        connection.execute(_DELETE, (key,))
    else:
        connection.execute(_UPSERT, _encode_row(put, create_revision()))


def _write_batch(connection: sqlite3.Connection, batch: WriteBatch) -> bool:
    keys = [*batch.expected_revisions, *(put.key for put in batch.puts), *batch.deletes]
    _require_intact_entries(connection, keys)
    for key, expected_revision in batch.expected_revisions.items():
        row = connection.execute("SELECT revision FROM documents WHERE key = ?", (key,)).fetchone()
        if (row[0].partition(_CHECKSUM_SEPARATOR)[0] if row else None) != expected_revision:
            return False
    connection.executemany(_UPSERT, [_encode_row(put, batch.revision) for put in batch.puts])
    connection.executemany(_DELETE, [(key,) for key in batch.deletes])
    return True


def _run_program(connection: sqlite3.Connection, program: TransactionProgram) -> None:
    rows: dict[str, bytes | None] = {}
    while missing_keys := [key for key in program.list_required_keys(rows) if key not in rows]:
        rows.update(dict.fromkeys(missing_keys))
        documents = _select_keys(connection, missing_keys)
        rows.update({key: document.value for key, document in documents.items()})
    changes = program.compute_changes(rows)
    changed_keys = (*changes.inserts, *changes.updates, *changes.deletes)
    _require_intact_entries(connection, [key for key in changed_keys if key not in rows])
    for statement, values in ((_INSERT, changes.inserts), (_UPSERT, changes.updates)):
        connection.executemany(statement, [_encode_row(Put(*item), "") for item in values.items()])
    connection.executemany(_DELETE, [(key,) for key in changes.deletes])
