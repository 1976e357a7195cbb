"""The features that a run has computed, so that another run can resume from them."""

import sqlite3
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from lattice_exchange import __version__
from lattice_exchange.datasets.table import build_file_error

_COMMIT_INTERVAL_SECONDS = 2.0


class Checkpoint:
    """Features by the hash of an image file, for one encoder and one release's decoders."""

    def __init__(self, connection: sqlite3.Connection, encoder_sha256: str) -> None:
        self._connection = connection
        self._table = f'"{__version__}/{encoder_sha256}"'
        self._committed_at = time.monotonic()
        # The lock lasts until the connection closes, so a second run cannot write the same output.
        connection.execute("PRAGMA locking_mode = EXCLUSIVE")
        connection.execute("BEGIN EXCLUSIVE")
        connection.execute(
            f"CREATE TABLE IF NOT EXISTS {self._table} "
            "(file_hash BLOB PRIMARY KEY, pixel_hash TEXT, features BLOB)"
        )

    def read_pixel_hashes(self) -> dict[bytes, str | None]:
        """Return the pixel hash, if one was computed, by the hash of each stored file."""
        return dict(self._connection.execute(f"SELECT file_hash, pixel_hash FROM {self._table}"))

    def read_features(self, file_hash: bytes) -> bytes:
        """Return the float32 features of a stored file."""
        query = f"SELECT features FROM {self._table} WHERE file_hash = ?"
        return bytes(self._connection.execute(query, (file_hash,)).fetchone()[0])

    def add_features(self, file_hash: bytes, pixel_hash: str | None, features: bytes) -> None:
        """Store the result for one file, and commit if the last commit is old enough."""
        statement = f"REPLACE INTO {self._table} VALUES (?, ?, ?)"
        self._connection.execute(statement, (file_hash, pixel_hash, features))
        if time.monotonic() - self._committed_at > _COMMIT_INTERVAL_SECONDS:
            self._connection.commit()
            self._committed_at = time.monotonic()


@contextmanager
def open_checkpoint(path: Path, encoder_sha256: str) -> Iterator[Checkpoint]:
    """Open or create the checkpoint at `path`, and commit it on exit, also after an exception."""
    path.parent.mkdir(parents=True, exist_ok=True)
    path.touch(mode=0o600)
    try:
        with closing(sqlite3.connect(path, timeout=0)) as connection:
            try:
                yield Checkpoint(connection, encoder_sha256)
            finally:
                connection.commit()
    except sqlite3.DatabaseError as error:
        raise build_file_error(
            f"cannot use the checkpoint {path}: {error}; delete it unless another run is using it"
        ) from None
