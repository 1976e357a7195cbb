"""The node's database, shared by the node, its worker and the command line."""

import secrets
import sqlite3
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TypeVar

import msgspec
from filelock import FileLock

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.formats import require_format_version
from lattice_exchange.seller.state.documents import (
    Batch,
    Listing,
    Segment,
    SegmentState,
    SentMessage,
    Settings,
    StoreVersion,
)

FORMAT_VERSION = 5
RESTORE_ADVICE = "delete the data directory, and then put a backup in its place"
_LOCK_TIMEOUT_SECONDS = 60.0

DocumentT = TypeVar("DocumentT", bound=msgspec.Struct)

_TABLES = (
    "CREATE TABLE documents (kind TEXT, key, value BLOB NOT NULL, PRIMARY KEY (kind, key))",
    "CREATE TABLE sent_messages (position INTEGER PRIMARY KEY, value BLOB NOT NULL)",
)


class SellerState:
    """Typed documents in SQLite. A write is on disk when its transaction ends.

    Args:
        format_version: The version that the directory must have. Only a migration passes it.
    """

    def __init__(self, directory: Path, format_version: int = FORMAT_VERSION) -> None:
        directory.mkdir(parents=True, exist_ok=True, mode=0o700)
        self.directory = directory
        self.schema_file = directory / "schema.msgpack"
        database_file = directory / "state.sqlite"
        if not database_file.exists():  # Closing an open database's file would drop its locks.
            database_file.touch(mode=0o600)
        self._database = sqlite3.connect(
            database_file, timeout=_LOCK_TIMEOUT_SECONDS, isolation_level=None
        )
        # Before SQLite 3.51.3, a checkpoint that races with another process's commit can lose
        # committed writes (sqlite.org/wal.html#walresetbug). Checkpoints run inside a commit.
        self._write_lock = FileLock(directory / "state.lock", _LOCK_TIMEOUT_SECONDS)
        self._database.execute("PRAGMA journal_mode = WAL")
        self._database.execute("PRAGMA synchronous = FULL")
        self._database.execute("PRAGMA fullfsync = ON")
        self._database.execute("PRAGMA wal_autocheckpoint = 128")
        self._database.execute("PRAGMA cache_size = -256")
        self._write_count = 0
        self._initialize_database(format_version)

    def get_schema_file(self, schema_hash: str) -> Path:
        """Return the file of a schema that the node adopts after the one in `schema_file`."""
        return self.directory / f"schema-{schema_hash}.msgpack"

    def close(self) -> None:
        """Close the database, and leave a WAL file for backups.

        A backup that is copied over a crashed node then replaces that node's WAL, which SQLite
        would otherwise replay on the older database.
        """
        self._database.close()
        with suppress(OSError):
            (self.directory / "state.sqlite-wal").touch(mode=0o600, exist_ok=False)

    @contextmanager
    def open_transaction(self) -> Iterator[None]:
        """Make the enclosed reads and writes atomic. It may nest, and must not span an await."""
        if self._database.in_transaction:
            yield
            return
        with self._write_lock, self._database:
            self._database.execute("BEGIN IMMEDIATE")
            yield

    @contextmanager
    def open_dry_run(self) -> Iterator[None]:
        """Roll the enclosed writes back. It must not be nested in a transaction."""
        with self.open_transaction():
            yield
            self._database.rollback()

    def get_document(self, kind: type[DocumentT], key: str | int = "") -> DocumentT | None:
        """Return the document of type `kind` stored under `key`, if there is one."""
        query = "SELECT value FROM documents WHERE kind = ? AND key = ?"
        row = self._database.execute(query, (kind.__name__, key)).fetchone()
        return None if row is None else msgspec.msgpack.decode(row[0], type=kind)

    def get_all(self, kind: type[DocumentT]) -> list[DocumentT]:
        """Return the documents of type `kind` in key order."""
        query = "SELECT value FROM documents WHERE kind = ? ORDER BY key"
        rows = self._database.execute(query, (kind.__name__,))
        return [msgspec.msgpack.decode(value, type=kind) for (value,) in rows]

    def find_last(self, kind: type[DocumentT]) -> DocumentT | None:
        """Return the document of type `kind` with the largest key, if there is one."""
        query = "SELECT value FROM documents WHERE kind = ? ORDER BY key DESC LIMIT 1"
        row = self._database.execute(query, (kind.__name__,)).fetchone()
        return None if row is None else msgspec.msgpack.decode(row[0], type=kind)

    def put_document(self, document: msgspec.Struct, key: str | int = "") -> None:
        """Store `document`, replacing the one of its type under `key`."""
        row = (type(document).__name__, key, msgspec.msgpack.encode(document))
        with self.open_transaction():
            self._database.execute("INSERT OR REPLACE INTO documents VALUES (?, ?, ?)", row)
        self._write_count += 1

    def delete_document(self, kind: type[msgspec.Struct], key: str | int) -> None:
        """Remove the document of type `kind` under `key`."""
        query = "DELETE FROM documents WHERE kind = ? AND key = ?"
        with self.open_transaction():
            self._database.execute(query, (kind.__name__, key))
        self._write_count += 1

    def get_version(self) -> tuple[int, int]:
        """Return a value that changes whenever this process or another one stores a document."""
        return self._write_count, self._database.execute("PRAGMA data_version").fetchone()[0]

    def get_settings(self) -> Settings:
        """Return the current settings."""
        return self._require_document(Settings, "")

    @contextmanager
    def edit_settings(self) -> Iterator[Settings]:
        """Yield the settings in a transaction that stores them at its end."""
        with self.open_transaction():
            settings = self.get_settings()
            yield settings
            self.put_document(settings)

    def get_batch(self, batch_id: int) -> Batch:
        """Return an existing batch."""
        return self._require_document(Batch, batch_id)

    def get_store_version(self) -> StoreVersion:
        """Return the commit record of the record store."""
        return self.get_document(StoreVersion) or StoreVersion()

    def get_listing(self) -> Listing:
        """Return the requested and the published listing."""
        return self.get_document(Listing) or Listing()

    @contextmanager
    def edit_listing(self) -> Iterator[Listing]:
        """Yield the listing in a transaction that stores it at its end."""
        with self.open_transaction():
            listing = self.get_listing()
            yield listing
            self.put_document(listing)

    def get_segment(self, sequence_number: int) -> Segment:
        """Return an existing segment."""
        return self._require_document(Segment, sequence_number)

    @contextmanager
    def edit_segment(self, sequence_number: int) -> Iterator[Segment]:
        """Yield an existing segment in a transaction that stores it at its end."""
        with self.open_transaction():
            segment = self.get_segment(sequence_number)
            yield segment
            self.put_document(segment, sequence_number)

    def list_segments(self, *states: SegmentState) -> list[Segment]:
        """Return the segments that are in one of `states`, oldest first."""
        return [segment for segment in self.get_all(Segment) if segment.state in states]

    def append_sent_message(self, entry: SentMessage) -> None:
        """Add `entry` to the log of sent messages."""
        query = "INSERT INTO sent_messages (value) VALUES (?)"
        with self.open_transaction():
            self._database.execute(query, (msgspec.msgpack.encode(entry),))

    def list_sent_messages(self, limit: int | None = None) -> list[SentMessage]:
        """Return the latest `limit` entries of the log, or all of them, oldest first."""
        query = "SELECT value FROM sent_messages ORDER BY position DESC LIMIT ?"
        rows = self._database.execute(query, (-1 if limit is None else limit,)).fetchall()
        return [msgspec.msgpack.decode(value, type=SentMessage) for (value,) in reversed(rows)]

    def mark_format_current(self) -> None:
        """Store `FORMAT_VERSION`. Call this in the transaction that converts the documents."""
        self._database.execute(f"PRAGMA user_version = {FORMAT_VERSION}")

    def _require_document(self, kind: type[DocumentT], key: str | int) -> DocumentT:
        document = self.get_document(kind, key)
        if document is None:
            raise LatticeError(ErrorCode.NOT_FOUND, f"{kind.__name__.lower()} {key} does not exist")
        return document

    def _initialize_database(self, expected_version: int) -> None:
        with self.open_transaction():
            (version,) = self._database.execute("PRAGMA user_version").fetchone()
            if version:
                require_format_version(str(self.directory), version, expected_version)
                return
            for statement in _TABLES:
                self._database.execute(statement)
            self.put_document(Settings(fingerprint_key=secrets.token_bytes(32)))
            self.mark_format_current()
