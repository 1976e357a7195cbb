"""Files through which a node's workers share arrays without copying them.

A file holds a pickle whose array buffers are stored out of band, so that loading maps them into
memory and all workers share the pages. The directory is private to the node and is emptied at each
start: only what a node of this exchange wrote is unpickled.
"""

import mmap
import pickle
import shutil
import struct
import uuid
import weakref
from pathlib import Path
from typing import Any

_ALIGNMENT_BYTES = 64
_INDEX_OFFSET = struct.Struct("<Q")


class CacheFile:
    """Owns one path, and deletes the file when the node drops its last reference.

    A job in the pool references its arguments, so their files exist until it ends. In a worker,
    the argument arrives as a plain `Path`.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        weakref.finalize(self, path.unlink, missing_ok=True)

    def __fspath__(self) -> str:
        return str(self._path)

    def __reduce__(self) -> tuple[type[Path], tuple[str]]:
        return Path, (str(self._path),)


FilePath = CacheFile | Path | str


class CacheDirectory:
    """Allocates the cache files of one node."""

    def __init__(self, path: Path) -> None:
        if path.exists():
            shutil.rmtree(path)
        path.mkdir(mode=0o700, parents=True)
        self._path = path.resolve()

    def allocate_file(self, kind: str) -> CacheFile:
        """Return a new path, never used before, whose name starts with `kind`."""
        return CacheFile(self._path / f"{kind}-{uuid.uuid4().hex}")


def save_object(value: object, path: FilePath) -> None:
    """Write `value` to `path`: the aligned buffers, the index, and the offset of the index."""
    buffers: list[pickle.PickleBuffer] = []
    pickled = pickle.dumps(value, protocol=5, buffer_callback=buffers.append)
    extents = []
    with open(path, "wb") as file:
        for buffer in buffers:
            file.write(bytes(-file.tell() % _ALIGNMENT_BYTES))
            extents.append((file.tell(), file.write(buffer.raw())))
        index_offset = file.tell()
        pickle.dump((pickled, extents), file)
        file.write(_INDEX_OFFSET.pack(index_offset))


def load_object(path: FilePath) -> Any:
    """Load the value in `path`. Its contiguous arrays are read-only views of the mapped file."""
    with open(path, "rb") as file:
        view = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
    (index_offset,) = _INDEX_OFFSET.unpack(view[-_INDEX_OFFSET.size :])
    pickled, extents = pickle.loads(view[index_offset:])
    return pickle.loads(pickled, buffers=[view[start : start + size] for start, size in extents])
