"""Durable file writes."""

import errno
import os
import sys
import tempfile
from pathlib import Path


def write_private_file(path: Path, content: bytes) -> None:
    """Atomically and durably replace `path` with a file that only its owner can read."""
    if path.exists() and not (path.is_file() or path.is_dir()):  # Such as a FIFO or a device.
        raise OSError(errno.EINVAL, "Not a regular file", str(path))
    path.parent.mkdir(parents=True, exist_ok=True, mode=0o700)
    descriptor, temporary_path = tempfile.mkstemp(dir=path.parent, prefix=path.name)
    try:
        with open(descriptor, "wb") as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        os.replace(temporary_path, path)
    except BaseException:
        Path(temporary_path).unlink(missing_ok=True)
        raise
    if sys.platform != "win32":  # Windows cannot open a directory.
        sync_path(path.parent)


def sync_path(path: Path) -> None:
    """Flush a file's content, or a directory's entries, to disk."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
