"""One node's durable copies of chunks: plain files, each named by its buyer and hash."""

import os
import shutil
import tempfile
import threading
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from lattice_exchange.protocol.api import Identifier, Sha256
from lattice_exchange.protocol.chunks import hash_chunk
from lattice_exchange.protocol.files import sync_path

# Left to the node's caches, and to a replica on the same disk.
MIN_FREE_BYTES = 2 * 2**30
# No `Identifier` starts with a dot.
_TEMPORARY_DIRECTORY_NAME = ".incoming"


class ChunkId(NamedTuple):
    """Neither field's pattern admits a path separator."""

    buyer_id: Identifier
    chunk_hash: Sha256


class ChunkDirectory:
    """Blocking and thread-safe. A file's modification time is the earliest time of its deletion."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._temporary_path = path / _TEMPORARY_DIRECTORY_NAME
        # Orders the replacement of a file and its deletion.
        self._lock = threading.Lock()
        self._directory_lock = threading.Lock()
        shutil.rmtree(self._temporary_path, ignore_errors=True)

    def write_chunk(self, chunk: ChunkId, content: bytes, expires_at: float) -> bool:
        """Return True once `content` is on the disk, or False if that lacks `MIN_FREE_BYTES`."""
        path = self._get_path(chunk)
        self._create_directories(self._path, self._temporary_path, path.parent)
        if shutil.disk_usage(self._path).free < MIN_FREE_BYTES:
            return False
        descriptor, temporary_path = tempfile.mkstemp(dir=self._temporary_path)
        try:
            with open(descriptor, "wb") as file:
                file.write(content)
                file.flush()
                os.utime(descriptor, (expires_at, expires_at))
                os.fsync(descriptor)
            with self._lock:
                os.replace(temporary_path, path)
        except OSError:
            Path(temporary_path).unlink(missing_ok=True)
            raise
        sync_path(path.parent)
        return True

    def read_chunk(self, chunk: ChunkId) -> bytes | None:
        """Return the content, or None if it is absent or damaged. A damaged file is deleted."""
        path = self._get_path(chunk)
        try:
            file = path.open("rb")
        except FileNotFoundError:
            return None
        with file:
            with suppress(OSError):
                if hash_chunk(content := file.read()) == chunk.chunk_hash:
                    return content
            with self._lock, suppress(FileNotFoundError):
                if os.path.samestat(path.stat(), os.fstat(file.fileno())):
                    path.unlink()
        return None

    def has_chunk(self, chunk: ChunkId) -> bool:
        """Return whether the file exists, without reading it."""
        return self._get_path(chunk).exists()

    def postpone_deletion(self, chunk: ChunkId, expires_at: float) -> None:
        """Keep the file at least until `expires_at`."""
        path = self._get_path(chunk)
        with self._lock, suppress(FileNotFoundError):
            if path.stat().st_mtime < expires_at:
                os.utime(path, (expires_at, expires_at))

    def delete_if_expired(self, chunk: ChunkId, market_time: float) -> None:
        """Delete the file, unless it is to be kept beyond `market_time`."""
        path = self._get_path(chunk)
        with self._lock, suppress(FileNotFoundError):
            if path.stat().st_mtime <= market_time:
                path.unlink()

    def iterate_batches(self, max_chunk_count: int) -> Iterator[list[ChunkId]]:
        """Yield all chunks, in batches that each belong to one buyer."""
        for directory in sorted(self._path.glob("[!.]*/")):
            names = sorted(os.listdir(directory))
            for start in range(0, len(names), max_chunk_count):
                yield [ChunkId(directory.name, x) for x in names[start : start + max_chunk_count]]

    def _create_directories(self, *paths: Path) -> None:
        with self._directory_lock:
            for path in paths:
                if not path.is_dir():
                    path.mkdir(mode=0o700, parents=True)
                    sync_path(path.parent)

    def _get_path(self, chunk: ChunkId) -> Path:
        return self._path / chunk.buyer_id / chunk.chunk_hash
