"""One node's durable copies of chunks: plain files, each named by its buyer and hash."""

import os
import shutil
import tempfile
import threading
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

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
    """Blocking and thread-safe. A file's modification time is the earliest time of its deletion.

    Attributes:
        write_count: The number of files that this process has written.
        damage_count: The number of times that this process has found a new damaged file.
    """

    def __init__(self, path: Path) -> None:
        self.write_count = 0
        self.damage_count = 0
        # These are listed until they are replaced or no longer needed, even without a file.
        self._damaged_chunks: set[ChunkId] = set()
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
                self._damaged_chunks.discard(chunk)
                self.write_count += 1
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
        except OSError:  # The error may be transient, so the file is not deleted.
            with self._lock:
                self._record_damage(chunk)
            raise
        with file:
            with suppress(OSError):
                if hash_chunk(content := file.read()) == chunk.chunk_hash:
                    self.forget_damage(chunk)
                    return content
            with self._lock, suppress(OSError):
                if os.path.samestat(path.stat(), os.fstat(file.fileno())):
                    self._record_damage(chunk)
                    path.unlink()
        return None

    def has_chunk(self, chunk: ChunkId) -> bool:
        """Return whether the file exists and has no known damage, without reading it."""
        return chunk not in self._damaged_chunks and os.path.exists(self._get_path(chunk))

    def verify_if_modified(self, chunk: ChunkId) -> None:
        """Read the file if its modification time is no future expiry, as after a foreign write."""
        if (status := self._get_path(chunk).stat()).st_mtime <= status.st_ctime:
            self.read_chunk(chunk)

    def forget_damage(self, chunk: ChunkId) -> None:
        """Stop listing a damaged chunk that needs no replacement."""
        with self._lock:
            self._damaged_chunks.discard(chunk)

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

    def iterate_batches(
        self, max_chunk_count: int, on_error: Callable[[OSError], None] = lambda _: None
    ) -> Iterator[list[ChunkId]]:
        """Yield all chunks, including the damaged ones, in batches that each belong to one buyer.

        A directory that cannot be listed is skipped, and its error is passed to `on_error`.
        """
        for buyer_id in sorted(_list_names(self._path, Identifier, on_error)):
            names = _list_names(self._path / buyer_id, Sha256, on_error)
            with self._lock:
                names |= {x.chunk_hash for x in self._damaged_chunks if x.buyer_id == buyer_id}
            chunks = [ChunkId(buyer_id, name) for name in sorted(names)]
            for start in range(0, len(chunks), max_chunk_count):
                yield chunks[start : start + max_chunk_count]

    def _record_damage(self, chunk: ChunkId) -> None:
        self.damage_count += chunk not in self._damaged_chunks
        self._damaged_chunks.add(chunk)

    def _create_directories(self, *paths: Path) -> None:
        with self._directory_lock:
            for path in paths:
                if not path.is_dir():
                    path.mkdir(mode=0o700, parents=True)
                    sync_path(path.parent)

    def _get_path(self, chunk: ChunkId) -> Path:
        return self._path / chunk.buyer_id / chunk.chunk_hash


def _list_names(path: Path, name_type: object, on_error: Callable[[OSError], None]) -> set[str]:
    """Return the entries of `path` that match `name_type`, which excludes `lost+found`."""
    names: set[str] = set()
    try:
        for name in os.listdir(path):
            with suppress(ValueError):
                names.add(msgspec.convert(name, name_type))
    except (FileNotFoundError, NotADirectoryError):
        pass
    except OSError as error:
        on_error(error)
    return names
