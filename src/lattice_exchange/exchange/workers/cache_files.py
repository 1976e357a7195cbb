"""Files through which a node's workers share arrays without copying them.

A file holds a pickle whose array buffers are stored out of band, so that loading maps them into
memory and all workers share the pages. The directories are private to the node: only what a node of
this exchange wrote, with the same code, is unpickled.

A file is verified when it is mapped, and around each job that can read it if its mapping may have
changed. A damaged file is deleted, and its owner rebuilds any file that is missing.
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
from contextlib import suppress
from functools import cache
from pathlib import Path
from pickle import PickleBuffer
from typing import Any, Self, cast

import numpy as np
from xxhash import xxh3_64, xxh3_64_intdigest

import lattice_exchange
from lattice_exchange.exchange.workers.aligned_pickles import decode_content, encode_chunks

_CHECKSUM = struct.Struct("<Q")
_MIN_BACKGROUND_RELEASE_BYTES = 2**22
_BLOCK_BYTES = 2**20

_Signature = tuple[int, int] | None


class _Mapping(mmap.mmap):
    """Its content can change if the file is written, or a page is read from the disk again."""

    path: str
    _verified_state: tuple[_Signature, int]

    @classmethod
    def from_file(cls, path: "FilePath") -> Self:
        state = _read_signature(path), _count_disk_reads()
        with open(path, "rb") as file:
            if not file.read(1):  # An empty file cannot be mapped.
                _require_intact_content(b"", path)
            mapping = cls(file.fileno(), 0, access=mmap.ACCESS_READ)
        _require_intact_content(memoryview(mapping), path)
        mapping.path, mapping._verified_state = os.fspath(path), state
        return mapping

    def decode_value(self) -> Any:
        return decode_content(memoryview(self)[: -_CHECKSUM.size])

    def is_intact(self, disk_read_count: int) -> bool:
        if (state := (_read_signature(self.path), disk_read_count)) != self._verified_state:
            # Reading beyond the end of a truncated file would kill the process.
            if self.size() != len(self) or not is_content_intact(memoryview(self)):
                return False
            self._verified_state = state
        return True


# Those that any job may read, and those of `OnDemandObject`s that were used since the last check.
_mappings: weakref.WeakSet[_Mapping] = weakref.WeakSet()
_used_mappings: weakref.WeakSet[_Mapping] = weakref.WeakSet()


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

    def measure_free_bytes(self) -> int:
        """Return the free space of the directory's file system, even if it was deleted."""
        return shutil.disk_usage(
            next(filter(os.path.exists, [self._path, *self._path.parents]))
        ).free


@cache
def compute_code_fingerprint() -> str:
    """Return a digest of the NumPy version and of this package, which determine cached values."""
    digest = hashlib.sha256(np.__version__.encode())
    for path in sorted(Path(lattice_exchange.__file__).parent.rglob("*.*")):
        if path.parent.name != "__pycache__" and path.is_file():
            digest.update(path.read_bytes())
    return digest.hexdigest()[:16]


def save_object(value: object, path: FilePath) -> None:
    """Write `value` to `path`, followed by a checksum. A failed write leaves no file."""
    checksum = xxh3_64()
    try:
        with open(path, "wb") as file:
            for chunk in encode_chunks(value):
                checksum.update(chunk)
                file.write(chunk)
            file.write(_CHECKSUM.pack(checksum.intdigest()))
    except OSError:
        _delete_file(path)
        raise


def save_bytes(content: bytes | memoryview, path: FilePath) -> None:
    """Like `save_object`, for a buffer that is loaded as a `memoryview`."""
    # CPython crashes if it collects a reference cycle, such as an exception's, that contains a
    # `memoryview` and a `PickleBuffer` of it. An array hides the view from the collector.
    save_object(PickleBuffer(cast(Any, np.frombuffer(content, np.uint8))), path)


def is_content_intact(content: bytes | memoryview) -> bool:
    """Return whether `content` is that of a file from `save_object`."""
    body, trailer = content[: -_CHECKSUM.size], content[-_CHECKSUM.size :]
    return bool(body) and trailer == _CHECKSUM.pack(xxh3_64_intdigest(body))


def read_verified_content(path: FilePath) -> bytes:
    """Return the content of `path`, or raise `OSError` if it is missing or damaged."""
    content = Path(path).read_bytes()
    _require_intact_content(memoryview(content), path)
    return content


def require_intact_file(path: FilePath) -> None:
    """Like `read_verified_content`, but in constant memory and without a result."""
    checksum = xxh3_64()
    with open(path, "rb") as file:
        remaining_bytes = os.fstat(file.fileno()).st_size - _CHECKSUM.size
        while remaining_bytes > 0 and (block := file.read(min(_BLOCK_BYTES, remaining_bytes))):
            checksum.update(block)
            remaining_bytes -= len(block)
        if file.read() != _CHECKSUM.pack(checksum.intdigest()):
            _delete_file(path)
            raise OSError(f"the cache file {os.fspath(path)} is damaged")


def read_object(path: FilePath) -> Any:
    """Like `load_object`, but from a copy in memory, which no later damage can change."""
    return decode_content(memoryview(read_verified_content(path))[: -_CHECKSUM.size])


def load_object(path: FilePath) -> Any:
    """Load the value in `path`. Its contiguous arrays are read-only views of the mapped file.

    Raises:
        OSError: The file is missing or damaged.
    """
    _mappings.add(mapping := _Mapping.from_file(path))
    return mapping.decode_value()


class OnDemandObject:
    """Like `load_object`, for one of thousands of values: only the jobs that use it verify it."""

    def __init__(self, path: FilePath) -> None:
        """Map `path`, or raise `OSError` if it is missing or damaged."""
        self._mapping = _Mapping.from_file(path)
        self._value = self._mapping.decode_value()
        _used_mappings.add(self._mapping)
        # Caches may keep the value beyond this object, and then read it without `get_value`.
        weakref.finalize(self, _mappings.add, self._mapping)

    def get_value(self) -> Any:
        """Return the value, which is valid until the next `verify_mappings`.

        Raises:
            OSError: The mapping is damaged. The next `verify_mappings` reports that too.
        """
        if self._mapping not in _used_mappings:
            _used_mappings.add(self._mapping)
            if not self._mapping.is_intact(_count_disk_reads()):
                raise OSError(f"the cache file {self._mapping.path} is damaged")
        return self._value


def verify_mappings() -> bool:
    """Return whether all values from `load_object`, and the used on-demand ones, are intact.

    After damage, all those files are deleted, because shared results are keyed by their paths.
    """
    mappings, disk_read_count = [*_mappings, *_used_mappings], _count_disk_reads()
    _used_mappings.clear()
    if all(mapping.is_intact(disk_read_count) for mapping in mappings):
        return True
    for mapping in mappings:
        _delete_file(mapping.path)
    return False


def _count_disk_reads() -> int:
    """Return the number of this process's page faults that read from a disk."""
    return resource.getrusage(resource.RUSAGE_SELF).ru_majflt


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
