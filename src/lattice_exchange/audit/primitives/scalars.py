"""Exact arithmetic modulo the group order, with the heavy products done as float64 matmuls.

A scalar is split into limbs small enough that every partial sum stays below 2**53, so BLAS
computes integer products without rounding.
"""

from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.audit.errors import build_audit_error, check_length
from lattice_exchange.audit.types import RandomBytes, ScalarArray
from lattice_exchange.protocol.arrays import FloatArray, IntArray

GROUP_ORDER = 0xFFFFFFFF_FFFFFFFF_FFFFFFFF_FFFFFFFE_BAAEDCE6_AF48A03B_BFD25E8C_D0364141
SCALAR_SIZE = 32
# 128 surplus bits make the bias of the modular reduction negligible.
UNIFORM_SOURCE_SIZE = 48
CHALLENGE_SIZE = 16

_LIMB_BITS = 16
_MAX_EXACT_COLUMN_SUM = 2 ** (53 - _LIMB_BITS)
_SPLIT_BITS = 15
_MAX_TILE_SIZE = 2**21


def build_scalars(values: Iterable[int]) -> ScalarArray:
    """Return `values`, which must be Python integers, as an object array."""
    return np.fromiter(values, dtype=object)


def reduce_scalars(values: NDArray[Any]) -> ScalarArray:
    """Return `values` modulo the group order."""
    return np.asarray(values % GROUP_ORDER)


def parse_integers(data: bytes, width: int) -> ScalarArray:
    """Split `data` into big-endian unsigned integers of `width` bytes."""
    return build_scalars(int.from_bytes(data[i : i + width]) for i in range(0, len(data), width))


def reduce_uniform_bytes(data: bytes) -> ScalarArray:
    """Map each `UNIFORM_SOURCE_SIZE` uniform bytes to one uniform scalar."""
    return reduce_scalars(parse_integers(data, UNIFORM_SOURCE_SIZE))


def draw_uniform_scalars(random_bytes: RandomBytes, count: int) -> ScalarArray:
    """Return `count` uniform scalars."""
    return reduce_uniform_bytes(random_bytes(count * UNIFORM_SOURCE_SIZE))


def draw_challenge_scalars(random_bytes: RandomBytes, count: int) -> ScalarArray:
    """Return `count` scalars uniform in [1, 2**128]."""
    return np.asarray(parse_integers(random_bytes(count * CHALLENGE_SIZE), CHALLENGE_SIZE) + 1)


def encode_scalars(scalars: Iterable[int]) -> bytes:
    """Return the reduced `scalars` as 32-byte big-endian integers."""
    return b"".join([(scalar % GROUP_ORDER).to_bytes(SCALAR_SIZE) for scalar in scalars])


def decode_scalars(name: str, encoded: bytes, count: int) -> ScalarArray:
    """Decode exactly `count` reduced scalars from the untrusted field `name`."""
    check_length(name, len(encoded), count * SCALAR_SIZE)
    scalars = parse_integers(encoded, SCALAR_SIZE)
    if (scalars >= GROUP_ORDER).any():
        raise build_audit_error(f"{name} contains a scalar that is not below the group order")
    return scalars


def split_scalar_bytes(scalars: ScalarArray) -> NDArray[np.uint8]:
    """Return the bytes of the reduced `scalars`, least significant first: shape (count, 32)."""
    return np.frombuffer(encode_scalars(scalars), np.uint8).reshape(-1, SCALAR_SIZE)[:, ::-1]


def compute_dot_product(left: ScalarArray, right: ScalarArray) -> int:
    """Return the inner product of two scalar vectors."""
    return int(np.dot(left, right)) % GROUP_ORDER


def combine_rows(scalars: ScalarArray, matrix: NDArray[Any]) -> ScalarArray:
    """Return `scalars @ matrix` for an integer `matrix` of shape (len(scalars), width)."""
    row_count, width = matrix.shape
    if matrix.size > _MAX_TILE_SIZE:
        if width > row_count:
            return np.concatenate(
                [combine_rows(scalars, half) for half in _halve_array(matrix, axis=1)]
            )
        first, second = map(
            combine_rows, _halve_array(scalars, axis=0), _halve_array(matrix, axis=0)
        )
        return reduce_scalars(first + second)
    if max(int(matrix.max()), -int(matrix.min())) * row_count > _MAX_EXACT_COLUMN_SUM:
        high_part = combine_rows(scalars << _SPLIT_BITS, matrix >> _SPLIT_BITS)
        return reduce_scalars(high_part + combine_rows(scalars, matrix & (2**_SPLIT_BITS - 1)))
    limbs = np.frombuffer(encode_scalars(scalars), ">u2").reshape(row_count, -1)[:, ::-1]
    limb_sums = limbs.T.astype(np.float64) @ matrix.astype(np.float64)
    return _join_limbs(limb_sums.astype(np.int64))


class WeightedGram:
    """Accumulates `columns @ diag(weights) @ columns.T` for int8 columns and scalar weights.

    Exact for up to 2**15 calls with 1024 weights each: a call adds at most 2**48 to a limb sum.
    """

    _LIMB_SIZE = 3
    _LIMB_COUNT = -(-SCALAR_SIZE // _LIMB_SIZE)

    def __init__(self, column_count: int) -> None:
        self._limb_sums = np.zeros((self._LIMB_COUNT, column_count, column_count), np.int64)

    def add_columns(self, columns: IntArray, weights: ScalarArray) -> None:
        """Add the term for `columns` of shape (column_count, len(weights))."""
        values = columns.astype(np.float64)
        for limb_sum, limbs in zip(self._limb_sums, self._split_limbs(weights), strict=True):
            limb_sum += ((values * limbs) @ values.T).astype(np.int64)

    def compute_matrix(self) -> ScalarArray:
        """Return the sum, of shape (column_count, column_count)."""
        limb_values = build_scalars(256 ** (self._LIMB_SIZE * i) for i in range(self._LIMB_COUNT))
        entries = combine_rows(limb_values, self._limb_sums.reshape(self._LIMB_COUNT, -1))
        return entries.reshape(self._limb_sums.shape[1:])

    def _split_limbs(self, weights: ScalarArray) -> FloatArray:
        digits = np.zeros((self._LIMB_COUNT * self._LIMB_SIZE, len(weights)))
        digits[:SCALAR_SIZE] = split_scalar_bytes(weights).T
        limb_digits = digits.reshape(self._LIMB_COUNT, self._LIMB_SIZE, -1)
        return 256.0 ** np.arange(self._LIMB_SIZE) @ limb_digits


def _halve_array(array: NDArray[Any], axis: int) -> list[NDArray[Any]]:
    return np.array_split(array, 2, axis=axis)


def _join_limbs(limb_sums: NDArray[np.int64]) -> ScalarArray:
    """Propagate the carries of signed limb sums, shape (limb_count, width), into scalars."""
    limb_count, width = limb_sums.shape
    # Three more limbs hold the last carry, which is below 2**38, and its sign.
    limbs = np.zeros((limb_count + 3, width), np.int64)
    limbs[:limb_count] = limb_sums
    for index in range(len(limbs) - 1):
        limbs[index + 1] += limbs[index] >> _LIMB_BITS
    packed = np.ascontiguousarray(limbs.T, dtype="<u2").view(f"V{2 * len(limbs)}").ravel()
    return build_scalars(
        [int.from_bytes(value, "little", signed=True) % GROUP_ORDER for value in packed.tolist()]
    )
