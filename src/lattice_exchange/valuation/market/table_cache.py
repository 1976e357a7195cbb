"""The recently drawn synthetic tables of this process, and of the node's other workers."""

import threading
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from cachetools import LRUCache
from numpy.typing import NDArray

from lattice_exchange.protocol.arrays import FloatArray

# Holds the tables of the largest mix, and of a search's shortlist, at 128 columns and 8 classes.
_LOCAL_BYTES = 36 << 20


class TableArrays(NamedTuple):
    """The large fields of a `QuantizedTable`."""

    inputs: NDArray[np.int8]
    second_moment: FloatArray


SharedLookup = Callable[[bytes, Callable[[], TableArrays]], TableArrays]
"""Returns the value that any process stored under a digest, or computes and stores it."""


class TableCache:
    """Keyed by a digest of everything that a table is drawn from.

    Attributes:
        shared_lookup: Is asked after a miss in this process.
    """

    def __init__(self) -> None:
        self.shared_lookup: SharedLookup = lambda _digest, compute: compute()
        # A table that alone exceeds the capacity displaces all others.
        self._entries: LRUCache[bytes, TableArrays] = LRUCache(
            _LOCAL_BYTES, lambda arrays: min(sum(x.nbytes for x in arrays), _LOCAL_BYTES)
        )
        self._lock = threading.Lock()

    def get_or_compute(self, digest: bytes, compute: Callable[[], TableArrays]) -> TableArrays:
        """Return the arrays of `digest`. The caller must not change them."""
        with self._lock:
            if (arrays := self._entries.get(digest)) is None:
                arrays = self._entries[digest] = self.shared_lookup(digest, compute)
            return arrays


TABLE_CACHE = TableCache()
