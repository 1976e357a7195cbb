"""Files through which a node's workers share arrays without copying them.

A file holds a pickle whose array buffers are stored out of band, so that loading maps them into
memory and all workers share the pages. The directories are private to the node: only what a node of
this exchange wrote, with the same code, is unpickled.

A file is verified when it is mapped, and again whenever its mapping may have changed. A damaged
file is deleted, and its owner rebuilds any file that is missing.
"""

import _thread
import hashlib
import mmap
import os
import resource
import shutil
import struct
import uuid
import weakref
import zlib
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any

import numpy as np

import lattice_exchange
from lattice_exchange.exchange.workers.aligned_pickles import decode_content, encode_chunks

_CHECKSUM = struct.Struct("<I")
_MIN_BACKGROUND_RELEASE_BYTES = 2**22

_Signature = tuple[int, int] | None
# This process's mappings, each with its path and the signature at its latest verification.
_mappings: weakref.WeakKeyDictionary[mmap.mmap, tuple[str, _Signature]] = (
    weakref.WeakKeyDictionary()
)
_verified_fault_count = 0


class CacheFile:
    """Owns one path, and deletes the file when the node drops its last reference.

    A job in the pool references its arguments, so their files exist until it ends. In a worker,
    the argument arrives as a plain `Path`.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._finalizer = weakref.finalize(self, _release_file, path)

    def set_retained(self, is_retained: bool) -> None:
        """Choose whether the file outlives its last reference, and so the process."""
        self._finalizer.detach()
        if not is_retained:
            self._finalizer = weakref.finalize(self, _release_file, self._path)

    def exists(self) -> bool:
        """Return whether the file was written, and has not been deleted since."""
        return os.path.exists(self._path)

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
        if not self._path.is_dir():  # Even a failing `mkdir` waits for the file system's locks.
            self._path.mkdir(mode=0o700, parents=True, exist_ok=True)
        return CacheFile(self._path / f"{kind}-{uuid.uuid4().hex}")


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


def is_content_intact(content: bytes | memoryview) -> bool:
    """Return whether `content` is that of a file from `save_object`."""
    body, trailer = content[: -_CHECKSUM.size], content[-_CHECKSUM.size :]
    return bool(body) and trailer == _CHECKSUM.pack(zlib.crc32(body))


def read_verified_content(path: FilePath) -> bytes:
    """Return the content of `path`, or raise `OSError` if it is missing or damaged."""
    content = Path(path).read_bytes()
    _require_intact_content(content, path)
    return content


def read_object(path: FilePath) -> Any:
    """Like `load_object`, but from a copy in memory, which no later damage can change."""
    return decode_content(memoryview(read_verified_content(path))[: -_CHECKSUM.size])


def load_object(path: FilePath) -> Any:
    """Load the value in `path`. Its contiguous arrays are read-only views of the mapped file.

    Raises:
        OSError: The file is missing or damaged.
    """
    signature = _read_signature(path)
    with open(path, "rb") as file:
        if not file.read(1):  # An empty file cannot be mapped.
            _require_intact_content(b"", path)
        mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    _require_intact_content(memoryview(mapping), path)
    _mappings[mapping] = os.fspath(path), signature
    return decode_content(memoryview(mapping)[: -_CHECKSUM.size])


def verify_mappings() -> bool:
    """Return whether all values from `load_object` are still intact.

    A mapping changes if its file is written, or if a page is read from the disk again. After
    damage, all mapped files are deleted, because shared results are keyed by their paths.
    """
    global _verified_fault_count
    fault_count = resource.getrusage(resource.RUSAGE_SELF).ru_majflt
    has_read_disk, _verified_fault_count = fault_count != _verified_fault_count, fault_count
    for mapping, (path, verified_signature) in list(_mappings.items()):
        if (signature := _read_signature(path)) == verified_signature and not has_read_disk:
            continue
        # Reading beyond the end of a truncated file would kill the process.
        if mapping.size() != len(mapping) or not is_content_intact(memoryview(mapping)):
            for other_path, _ in list(_mappings.values()):
                _delete_file(other_path)
            return False
        _mappings[mapping] = path, signature
    return True


def _read_signature(path: FilePath) -> _Signature:
    try:
        status = os.stat(path)
    except OSError:
        return None
    return status.st_size, status.st_ctime_ns


def _require_intact_content(content: bytes | memoryview, path: FilePath) -> None:
    if not is_content_intact(content):
        _delete_file(path)
        raise OSError(f"the cache file {os.fspath(path)} is damaged")


def _release_file(path: Path) -> None:
    """Delete `path`. A large file's pages are freed by its last `close`, in another thread."""
    with suppress(OSError, RuntimeError):
        descriptor = None
        try:
            if path.stat().st_size >= _MIN_BACKGROUND_RELEASE_BYTES:
                descriptor = os.open(path, os.O_RDONLY)
        finally:
            _delete_file(path)
        if descriptor is not None:
            # A finalizer can interrupt code that holds the locks of `threading` or an executor.
            _thread.start_new_thread(os.close, (descriptor,))


def _delete_file(path: FilePath) -> None:
    with suppress(OSError):
        os.unlink(path)
