"""Passes a running job's progress from its worker to the node."""

import os
from contextlib import suppress

from lattice_exchange.exchange.workers.cache_files import FilePath

_STEP_COUNT = 100


def write_progress(file: FilePath, share: float) -> None:
    """Record a finished `share` from 0 to 1 as the file's length, which changes atomically."""
    with suppress(OSError), open(file, "ab") as stream:
        stream.truncate(int(_STEP_COUNT * share))


def read_progress(file: FilePath) -> float:
    """Return the last share that was written, or 0."""
    with suppress(OSError):
        return os.path.getsize(file) / _STEP_COUNT
    return 0.0
