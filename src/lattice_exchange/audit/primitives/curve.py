"""Batched secp256k1 arithmetic.

This is the only module that uses coincurve's private cffi binding, which is why the coincurve
version is pinned. libsecp256k1's `pubkey_combine` sums any number of points with one field
inversion, and NumPy builds its pointer array, so Python does no work per addition. The library
aborts the process on the point at infinity, so every function here removes such operands first.
"""

import itertools

import numpy as np
from blake3 import blake3
from coincurve._libsecp256k1 import ffi, lib  # type: ignore[import-not-found]
from coincurve.context import GLOBAL_CONTEXT

from lattice_exchange.audit.errors import build_audit_error, check_length
from lattice_exchange.audit.primitives.scalars import (
    GROUP_ORDER,
    SCALAR_SIZE,
    encode_scalars,
    split_scalar_bytes,
)
from lattice_exchange.audit.types import PointArray, ScalarArray
from lattice_exchange.protocol.arrays import BoolArray, IntArray

POINT_SIZE = 33

_CONTEXT = GLOBAL_CONTEXT.ctx
_WORDS_PER_POINT = 8
_SCALAR_BITS = 8 * SCALAR_SIZE
_MAX_WINDOW_BITS = 14
# The fixed cost of one `pubkey_combine` call, in point additions.
_CALL_COST = 8


def allocate_points(count: int) -> PointArray:
    """Return `count` points at infinity."""
    return np.zeros((count, _WORDS_PER_POINT), np.uint64)


def find_finite_points(points: PointArray) -> BoolArray:
    """Return a mask of the `points` that are not the point at infinity."""
    return np.asarray(points.any(axis=-1))


def hash_to_point(label: str) -> PointArray:
    """Return one point of unknown discrete logarithm, by try-and-increment on `label`."""
    point = allocate_points(1)
    for counter in itertools.count():
        candidate = b"\x02" + blake3(f"{label}/{counter}".encode()).digest()
        if lib.secp256k1_ec_pubkey_parse(_CONTEXT, _get_pointer(point), candidate, POINT_SIZE):
            break
    return point


def encode_points(points: PointArray) -> bytes:
    """Return the finite `points` in compressed SEC 1 form."""
    if not find_finite_points(points).all():
        raise ValueError("points contains the point at infinity, which has no encoding")
    source = _get_pointer(np.ascontiguousarray(points))
    output = ffi.new("unsigned char[]", POINT_SIZE * len(points))
    output_size = ffi.new("size_t *", POINT_SIZE)
    for i in range(len(points)):
        lib.secp256k1_ec_pubkey_serialize(
            _CONTEXT, output + POINT_SIZE * i, output_size, source + i, lib.SECP256K1_EC_COMPRESSED
        )
    return bytes(ffi.buffer(output))


def decode_points(name: str, encoded: bytes, count: int) -> PointArray:
    """Decode exactly `count` finite points from the untrusted field `name`."""
    check_length(name, len(encoded), count * POINT_SIZE)
    points = allocate_points(count)
    output = _get_pointer(points)
    source = ffi.from_buffer("unsigned char[]", encoded)
    for i in range(count):
        if not lib.secp256k1_ec_pubkey_parse(
            _CONTEXT, output + i, source + POINT_SIZE * i, POINT_SIZE
        ):
            raise build_audit_error(f"{name}[{i}] is not a point on the curve")
    return points


def multiply_base_point(scalars: ScalarArray) -> PointArray:
    """Return each of `scalars` times the curve's standard base point."""
    points = allocate_points(len(scalars))
    output = _get_pointer(points)
    source = ffi.from_buffer("unsigned char[]", encode_scalars(scalars))
    for i in range(len(scalars)):
        # A zero scalar fails and leaves a zero row, which is the correct result.
        lib.secp256k1_ec_pubkey_create(_CONTEXT, output + i, source + SCALAR_SIZE * i)
    return points


def scale_points(points: PointArray, scalar: int) -> PointArray:
    """Return each of `points` times `scalar`."""
    if scalar % GROUP_ORDER == 0:
        return allocate_points(len(points))
    products = points.copy()
    output = _get_pointer(products)
    encoded_scalar = encode_scalars([scalar])
    for i in np.flatnonzero(find_finite_points(points)).tolist():
        lib.secp256k1_ec_pubkey_tweak_mul(_CONTEXT, output + i, encoded_scalar)
    return products


def add_points(left: PointArray, right: PointArray) -> PointArray:
    """Return the element-wise sum of two arrays of equal length."""
    pairs = np.stack([left, right], axis=1)
    is_finite = find_finite_points(pairs)
    return _sum_groups(pairs, np.flatnonzero(is_finite), is_finite.sum(axis=1))


def negate_points(points: PointArray) -> PointArray:
    """Return the additive inverse of each of `points`."""
    inverses = points.copy()
    output = _get_pointer(inverses)
    for i in np.flatnonzero(find_finite_points(points)).tolist():
        lib.secp256k1_ec_pubkey_negate(_CONTEXT, output + i)
    return inverses


def subtract_points(left: PointArray, right: PointArray) -> PointArray:
    """Return the element-wise difference of two arrays of equal length."""
    return add_points(left, negate_points(right))


def sum_products(scalars: ScalarArray, points: PointArray) -> PointArray:
    """Return the one point `sum(scalars[i] * points[i])`, by Pippenger's bucket method."""
    is_finite = find_finite_points(points)
    points = points[is_finite]
    scalar_bytes = split_scalar_bytes(scalars[is_finite])
    window_bits = _choose_window_bits(len(points))
    bucket_values = np.arange(1, 2**window_bits)
    # Row 0 is the running total, and row v is the sum of the points whose window digit is v.
    work_points = allocate_points(2**window_bits)
    for start_bit in reversed(range(0, _SCALAR_BITS, window_bits)):
        digits = _extract_digits(scalar_bytes, start_bit, window_bits)
        bucket_sizes = np.bincount(digits, minlength=2**window_bits)
        order = np.argsort(digits, kind="stable")[bucket_sizes[0] :]
        work_points[1:] = _sum_groups(points, order, bucket_sizes[1:])
        filled_buckets = bucket_values[find_finite_points(work_points[1:])]
        for bit in reversed(range(window_bits)):
            doubled_total = np.zeros(2 if work_points[0].any() else 0, np.intp)
            terms = np.concatenate([doubled_total, filled_buckets[filled_buckets & (1 << bit) > 0]])
            work_points[0] = _sum_groups(work_points, terms, np.array([len(terms)]))
    return work_points[:1].copy()


class MultipleTable:
    """Every int8 multiple of some finite base points: 16 KiB per base point."""

    def __init__(self, base_points: PointArray) -> None:
        base_count = len(base_points)
        # Row v holds v times each base point, with v in two's complement.
        table = np.zeros((256, base_count, _WORDS_PER_POINT), np.uint64)
        for multiple in range(1, 129):
            table[multiple] = add_points(table[multiple - 1], base_points)
        table[128:] = negate_points(table[128:0:-1])
        self._table = table
        self._base_indices = np.arange(base_count)

    def sum_multiples(self, digits: IntArray) -> PointArray:
        """Return `digits @ base_points` for int8 `digits` of shape (count, base_count)."""
        is_nonzero = digits != 0
        table_rows = digits.view(np.uint8).astype(np.intp)
        indices = table_rows * len(self._base_indices) + self._base_indices
        return _sum_groups(self._table, indices[is_nonzero], is_nonzero.sum(axis=1))


def _get_pointer(points: PointArray) -> "ffi.CData":
    return ffi.from_buffer("secp256k1_pubkey[]", points)


def _sum_groups(points: PointArray, indices: IntArray, group_sizes: IntArray) -> PointArray:
    """Sum consecutive groups of `indices`, which select finite rows of the contiguous `points`."""
    addresses = indices.astype(np.uintp) * (8 * _WORDS_PER_POINT) + points.ctypes.data
    operands = ffi.from_buffer("secp256k1_pubkey *[]", addresses)
    sums = allocate_points(len(group_sizes))
    output = _get_pointer(sums)
    combine = lib.secp256k1_ec_pubkey_combine
    offset = 0
    for i, group_size in enumerate(group_sizes.tolist()):
        if group_size:
            # A sum at infinity fails and leaves a zero row, which is the correct result.
            combine(_CONTEXT, output + i, operands + offset, group_size)
            offset += group_size
    return sums


def _choose_window_bits(point_count: int) -> int:
    def estimate_cost(bits: int) -> float:
        return float(point_count + 2**bits * (_CALL_COST + bits / 2)) / bits

    return min(range(1, _MAX_WINDOW_BITS + 1), key=estimate_cost)


def _extract_digits(scalar_bytes: IntArray, start_bit: int, bit_count: int) -> IntArray:
    window_bytes = scalar_bytes[:, start_bit // 8 :][:, :3].astype(np.int32)
    window = window_bytes @ 256 ** np.arange(window_bytes.shape[1], dtype=np.int32)
    return np.asarray((window >> start_bit % 8) & (2**bit_count - 1), np.uint16)
