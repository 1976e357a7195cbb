"""The innermost operations of compiled matrix products, on values that stay in registers.

A tile is 4 values, a strip 4 tiles, and a patch 4 strips. journal/register-tiles.md has the rates.
"""

from typing import Annotated, Any, TypeAlias

import numpy as np
from numpy import float32, uint64
from numpy.typing import NDArray

from lattice_exchange.models.compilation import (
    HAS_512_BIT_REGISTERS,
    Index,
    MutableVector,
    Scalar,
    Vector,
    build_array_type,
    build_tuple_type,
    compile_helper,
    compile_tile_kernel,
    compile_tile_operation,
)

TILE_SIZE = 4
NO_FLOOR = float32(-np.inf)
_STRIP_SIZE = TILE_SIZE**2
# The sums take half of the registers, which hides the latency of two multiply-add units.
_COLUMN_STEP = 4 * _STRIP_SIZE if HAS_512_BIT_REGISTERS else _STRIP_SIZE

Tile: TypeAlias = Annotated[tuple[Any, Any, Any, Any], build_tuple_type(Scalar, TILE_SIZE)]
_Strip: TypeAlias = Annotated[tuple[Tile, Tile, Tile, Tile], build_tuple_type(Tile, TILE_SIZE)]
_Patch: TypeAlias = Annotated[
    tuple[_Strip, _Strip, _Strip, _Strip], build_tuple_type(_Strip, TILE_SIZE)
]
_Numbers: TypeAlias = Annotated[
    NDArray[Any],
    build_array_type(float32, 1),
    build_array_type(np.int16, 1),
    build_array_type(np.int8, 1),
]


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
def add_scaled_tile(a: Tile, factor: Any, b: Tile) -> Tile:
    """Return `a + factor * b`."""
    return a[0] + factor * b[0], a[1] + factor * b[1], a[2] + factor * b[2], a[3] + factor * b[3]


@compile_tile_operation
def _load_strip(values: _Numbers, start: Index) -> _Strip:
    return (
        load_tile(values, start, 1),
        load_tile(values, start + TILE_SIZE, 1),
        load_tile(values, start + 2 * TILE_SIZE, 1),
        load_tile(values, start + 3 * TILE_SIZE, 1),
    )


@compile_tile_operation
def _load_patch(values: MutableVector, start: Index, stride: Index) -> _Patch:
    return (
        _load_strip(values, start),
        _load_strip(values, start + stride),
        _load_strip(values, start + 2 * stride),
        _load_strip(values, start + 3 * stride),
    )


@compile_helper
def _store_tile(tile: Tile, floor: Any, values: NDArray[Any], start: int) -> None:
    for offset in range(TILE_SIZE):
        values[uint64(start + offset)] = floor if tile[offset] < floor else tile[offset]


@compile_tile_operation
def _store_strip(strip: _Strip, floor: Scalar, values: MutableVector, start: Index) -> None:
    _store_tile(strip[0], floor, values, start)
    _store_tile(strip[1], floor, values, start + TILE_SIZE)
    _store_tile(strip[2], floor, values, start + 2 * TILE_SIZE)
    _store_tile(strip[3], floor, values, start + 3 * TILE_SIZE)


@compile_tile_operation
def _store_patch(
    patch: _Patch, floor: Scalar, values: MutableVector, start: Index, stride: Index
) -> None:
    _store_strip(patch[0], floor, values, start)
    _store_strip(patch[1], floor, values, start + stride)
    _store_strip(patch[2], floor, values, start + 2 * stride)
    _store_strip(patch[3], floor, values, start + 3 * stride)


@compile_tile_operation
def _add_scaled_strip(a: _Strip, factor: Scalar, b: _Strip) -> _Strip:
    return (
        add_scaled_tile(a[0], factor, b[0]),
        add_scaled_tile(a[1], factor, b[1]),
        add_scaled_tile(a[2], factor, b[2]),
        add_scaled_tile(a[3], factor, b[3]),
    )


@compile_tile_operation
def _load_factors(values: Vector, start: Index, stride: Index) -> Tile:
    return load_tile(values, start, stride)


@compile_tile_operation
def _add_outer_product(patch: _Patch, factors: Tile, strip: _Strip) -> _Patch:
    a, b, c, d = factors
    return (
        _add_scaled_strip(patch[0], a, strip),
        _add_scaled_strip(patch[1], b, strip),
        _add_scaled_strip(patch[2], c, strip),
        _add_scaled_strip(patch[3], d, strip),
    )


@compile_tile_kernel
def add_matrix_product(
    left: Vector,
    row_stride: Index,
    inner_stride: Index,
    right: _Numbers,
    sums: MutableVector,
    width: Index,
    floor: Scalar,
) -> None:
    """Add the product of the strided `left` and `right` to `sums`, and raise those to `floor`.

    `right` and `sums` are flat matrices of `width` columns, which is a multiple of 64. The row
    count of `sums` is a multiple of `TILE_SIZE`.
    """
    row_count, inner_count = len(sums) // width, len(right) // width
    for column in range(0, width, _COLUMN_STEP):
        for row in range(0, row_count, TILE_SIZE):
            start = row * width + column
            a = b = c = d = _load_patch(sums, start, width)
            if HAS_512_BIT_REGISTERS:
                b = _load_patch(sums, start + _STRIP_SIZE, width)
                c = _load_patch(sums, start + 2 * _STRIP_SIZE, width)
                d = _load_patch(sums, start + 3 * _STRIP_SIZE, width)
            for index in range(inner_count):
                factors = _load_factors(left, row * row_stride + index * inner_stride, row_stride)
                offset = index * width + column
                a = _add_outer_product(a, factors, _load_strip(right, offset))
                if HAS_512_BIT_REGISTERS:
                    b = _add_outer_product(b, factors, _load_strip(right, offset + _STRIP_SIZE))
                    c = _add_outer_product(c, factors, _load_strip(right, offset + 2 * _STRIP_SIZE))
                    d = _add_outer_product(d, factors, _load_strip(right, offset + 3 * _STRIP_SIZE))
            _store_patch(a, floor, sums, start, width)
            if HAS_512_BIT_REGISTERS:
                _store_patch(b, floor, sums, start + _STRIP_SIZE, width)
                _store_patch(c, floor, sums, start + 2 * _STRIP_SIZE, width)
                _store_patch(d, floor, sums, start + 3 * _STRIP_SIZE, width)
