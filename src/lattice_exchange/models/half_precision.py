"""Large tables are kept in float16, and read in float32 blocks. NumPy converts 20 times slower."""

from collections.abc import Iterator
from typing import Annotated, Any, TypeAlias

import numpy as np
from numpy import float32, int32
from numpy.typing import NDArray

from lattice_exchange.models.compilation import (
    MutableVector,
    Vector,
    build_array_type,
    compile_exact_kernel,
    pack_floats,
)
from lattice_exchange.protocol.arrays import FloatArray

MAX_HALF = float(np.finfo(np.float16).max)
# A block stays in a core's second-level cache.
_BLOCK_VALUE_COUNT = 2**17
# A float16's bits, sign-extended, shifted and masked, are a float32 of 2**-112 times its value.
_SHIFT, _MASK, _FACTOR = 13, ~0x7000_0000, float32(2.0**112)
_EXPONENT_BITS, _INFINITY_BITS = 0x7C00, 0x7F80_0000

_Halves: TypeAlias = Annotated[NDArray[np.int16], build_array_type(np.int16, 1)]
_MutableHalves: TypeAlias = Annotated[
    NDArray[np.int16], build_array_type(np.int16, 1, is_mutable=True)
]


def expand_floats(values: NDArray[Any]) -> FloatArray:
    """Like `pack_floats`, but fast for float16."""
    if values.dtype != np.float16:
        return pack_floats(values)
    floats = np.empty(values.shape, float32)
    _expand_halves(np.ascontiguousarray(values).reshape(-1).view(np.int16), floats.reshape(-1))
    return floats


def iterate_blocks(
    rows: NDArray[Any], value_count: int = _BLOCK_VALUE_COUNT
) -> Iterator[tuple[slice, FloatArray]]:
    """Yield consecutive slices of `rows`, with their float32 values."""
    block_row_count = max(value_count // max(rows.shape[1], 1), 128)
    for start in range(0, len(rows), block_row_count):
        part = slice(start, min(start + block_row_count, len(rows)))
        yield part, expand_floats(rows[part])


def store_floats(values: FloatArray, output: NDArray[Any]) -> None:
    """Copy `values` to the contiguous `output`. For float16 they must be at most `MAX_HALF`."""
    if output.dtype == np.float16 and output.shape == values.shape:
        _round_to_halves(pack_floats(values).reshape(-1), output.reshape(-1).view(np.int16))
    else:
        output[...] = values


@compile_exact_kernel
def _expand_halves(halves: _Halves, floats: MutableVector) -> None:
    for index in range(len(floats)):
        bits = int32(halves[index])
        value = float32(int32((bits << _SHIFT) & _MASK).view(float32) * _FACTOR)
        exponent = _INFINITY_BITS if bits & _EXPONENT_BITS == _EXPONENT_BITS else 0
        floats[index] = int32(value.view(int32) | exponent).view(float32)


@compile_exact_kernel
def _round_to_halves(floats: Vector, halves: _MutableHalves) -> None:
    for index in range(len(halves)):
        bits = float32(floats[index] * (float32(1) / _FACTOR)).view(int32)
        magnitude = int32((bits & 0x7FFF_FFFF) + (1 << _SHIFT - 1)) >> _SHIFT
        halves[index] = int32(magnitude | (bits >> 16 & 0x8000))
