"""A file cache for simulations that take minutes."""

import pickle
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from lattice_exchange.protocol.files import write_private_file

ResultT = TypeVar("ResultT")


def load_or_compute(path: Path, compute_result: Callable[[], ResultT]) -> ResultT:
    """Return the result that an earlier run pickled at `path`, or compute and store it."""
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        write_private_file(path, pickle.dumps(compute_result()))
    return pickle.loads(path.read_bytes())
