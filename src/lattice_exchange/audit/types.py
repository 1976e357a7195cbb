"""The dependencies that callers inject, and the array types of this package."""

from collections.abc import Callable
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.protocol.arrays import IntArray

RandomBytes = Callable[[int], bytes]
"""Returns the given number of cryptographically secure random bytes, like `os.urandom`."""

NoiseSampler = Callable[[int, int], IntArray]
"""Maps (variance, sample_count) to samples of the centered discrete Gaussian."""

ScalarArray = NDArray[np.object_]
"""Python integers, interpreted modulo the group order."""

PointArray = NDArray[np.uint64]
"""Shape (point_count, 8): opaque libsecp256k1 public keys. A zero row is the point at infinity."""


class RowSource(Protocol):
    """Read access to a committed int8 table: an array, a memory map or a file reader."""

    @property
    def shape(self) -> tuple[int, ...]:
        """(row_count, dimension)."""

    def __getitem__(self, row_range: slice, /) -> IntArray:
        """Return the consecutive rows in `row_range`."""


class TableOpening(Protocol):
    """The secrets that open a table's columns: an `Opening` or a `SegmentOpening`."""

    @property
    def blinding_key(self) -> bytes:
        """Key of the blinding factors."""

    @property
    def table_hash(self) -> bytes:
        """BLAKE3 hash of the rows."""
