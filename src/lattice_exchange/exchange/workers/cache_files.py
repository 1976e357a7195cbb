"""Files through which a node's workers share arrays without copying them.

A file holds a pickle whose array buffers are stored out of band, so that loading maps them into
memory and all workers share the pages. The directories are private to the node: only what a node of
this exchange wrote, with the same code, is unpickled.
"""

import hashlib
import mmap
import shutil
import struct
import uuid
import weakref
import zlib
from functools import cache
from pathlib import Path
from typing import Any

import numpy as np

import lattice_exchange
from lattice_exchange.exchange.workers.aligned_pickles import decode_content, encode_chunks

_CHECKSUM = struct.Struct("<I")


class CacheFile:
    """Owns one path, and deletes the file when the node drops its last reference.

    A job in the pool references its arguments, so their files exist until it ends. In a worker,
    the argument arrives as a plain `Path`.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._finalizer = weakref.finalize(self, path.unlink, missing_ok=True)

    def set_retained(self, is_retained: bool) -> None:
        """Choose whether the file outlives its last reference, and so the process."""
        self._finalizer.detach()
        if not is_retained:
            self._finalizer = weakref.finalize(self, self._path.unlink, missing_ok=True)

    def __fspath__(self) -> str:
        return str(self._path)

    def __reduce__(self) -> tuple[type[Path], tuple[str]]:
        return Path, (str(self._path),)


FilePath = CacheFile | Path | str


class CacheDirectory:
    """Allocates the cache files of one node. It is emptied at each start."""

    def __init__(self, path: Path) -> None:
        if path.exists():
            shutil.rmtree(path)
        path.mkdir(mode=0o700, parents=True)
        self._path = path.resolve()

    def allocate_file(self, kind: str) -> CacheFile:
        """Return a new path, never used before, whose name starts with `kind`."""
        return CacheFile(self._path / f"{kind}-{uuid.uuid4().hex}")


class PersistentCacheDirectory:
    """Allocates files by key, and offers those that an earlier run of the same code retained."""

    def __init__(self, path: Path) -> None:
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._path = path.resolve()
        self._unclaimed_files = {
            file_path.name.rpartition("-")[0]: CacheFile(file_path)
            for file_path in list(self._path.iterdir())
        }

    def allocate_file(self, key: str) -> CacheFile:
        """Return a new path for the content that `key` determines."""
        return CacheFile(self._path / f"{compute_code_fingerprint()}-{key}-{uuid.uuid4().hex}")

    def claim_file(self, key: str) -> CacheFile | None:
        """Return an earlier run's file for `key`, once. Check it with `is_file_intact`."""
        return self._unclaimed_files.pop(f"{compute_code_fingerprint()}-{key}", None)

    def delete_unclaimed_files(self) -> None:
        """Delete the files of earlier runs that have not been claimed."""
        self._unclaimed_files.clear()


@cache
def compute_code_fingerprint() -> str:
    """Return a digest of the NumPy version and of this package, which determine cached values."""
    digest = hashlib.sha256(np.__version__.encode())
    for path in sorted(Path(lattice_exchange.__file__).parent.rglob("*.*")):
        if path.parent.name != "__pycache__" and path.is_file():
            digest.update(path.read_bytes())
    return digest.hexdigest()[:16]


def save_object(value: object, path: FilePath) -> None:
    """Write `value` to `path`, followed by a CRC."""
    checksum = 0
    with open(path, "wb") as file:
        for chunk in encode_chunks(value):
            checksum = zlib.crc32(chunk, checksum)
            file.write(chunk)
        file.write(_CHECKSUM.pack(checksum))


def is_file_intact(path: FilePath) -> bool:
    """Return whether `path` is as `save_object` wrote it. A power loss can truncate a file."""
    try:
        return is_content_intact(Path(path).read_bytes())
    except OSError:
        return False


def is_content_intact(content: bytes | memoryview) -> bool:
    """Return whether `content` is that of a file from `save_object`."""
    body, trailer = content[: -_CHECKSUM.size], content[-_CHECKSUM.size :]
    return bool(body) and trailer == _CHECKSUM.pack(zlib.crc32(body))


def load_object(path: FilePath) -> Any:
    """Load the value in `path`. Its contiguous arrays are read-only views of the mapped file."""
    with open(path, "rb") as file:
        view = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))[: -_CHECKSUM.size]
    return decode_content(view)
