"""The innermost operations of compiled matrix products, on four values that stay in registers."""

from typing import Any

from numpy import float32, uint64
from numpy.typing import NDArray

from lattice_exchange.models.compilation import compile_helper

TILE_SIZE = 4
Tile = tuple[Any, Any, Any, Any]


@compile_helper
def load_tile(values: NDArray[Any], start: int, stride: int) -> Tile:
    """Read a vector at unsigned indices: Numba's test for negative ones prevents vectorization."""
    return (
        float32(values[uint64(start)]),
        float32(values[uint64(start + stride)]),
        float32(values[uint64(start + 2 * stride)]),
        float32(values[uint64(start + 3 * stride)]),
    )


@compile_helper
def multiply_tiles(a: Tile, b: Tile) -> Any:
    """Return the inner product of `a` and `b`."""
    return a[0] * b[0] + a[1] * b[1] + a[2] * b[2] + a[3] * b[3]


@compile_helper
def add_scaled_tile(a: Tile, factor: Any, b: Tile) -> Tile:
    """Return `a + factor * b`."""
    return a[0] + factor * b[0], a[1] + factor * b[1], a[2] + factor * b[2], a[3] + factor * b[3]
