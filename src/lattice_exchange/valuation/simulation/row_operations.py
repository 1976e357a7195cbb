"""Operations on tables of hundreds of megabytes, each in one pass and without a temporary table."""

import numpy as np
from scipy.linalg.blas import sgemm

from lattice_exchange.models.compilation import (
    Indices,
    Matrix,
    MutableMatrix,
    Vector,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.kernels import add_multiple
from lattice_exchange.protocol.arrays import FloatArray, IntArray

_MIN_RELATIVE_SQUARE = 1e-5


def sum_rows(
    rows: FloatArray, groups: IntArray, group_count: int, weights: FloatArray | None = None
) -> FloatArray:
    """Return the weighted sum of the float32 `rows` of each group."""
    if len(groups) != len(rows) or np.any((groups < 0) | (groups >= group_count)):
        raise ValueError(f"groups must be {len(rows)} indices in [0, {group_count})")
    sums = np.zeros((group_count, rows.shape[1]), np.float32)
    weights = pack_floats(np.broadcast_to(1 if weights is None else weights, len(rows)))
    _add_to_groups(rows, groups.astype(np.int64), weights, sums)
    return sums


def add_product(rows: FloatArray, left: FloatArray, right: FloatArray) -> None:
    """Add `left @ right` to the contiguous float32 `rows`."""
    if rows.dtype != np.float32 or not rows.flags.c_contiguous:
        raise ValueError(f"rows must be contiguous float32, got {rows.dtype} and {rows.strides=}")
    if rows.size:
        sgemm(1, pack_floats(right).T, pack_floats(left).T, 1, rows.T, overwrite_c=True)


@compile_kernel
def measure_directions(
    rows: Matrix, centers: Matrix, center_indices: Indices, scales: Vector
) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return the norm of each row's offset, the factor that gives it its scale, and `sums`.

    An offset within the rounding error of its row has a factor of 0. `sums` has, for each center,
    its rows' offsets times their squared factors.
    """
    norms, factors = np.empty(len(rows), np.float32), np.zeros(len(rows), np.float32)
    sums, offset = np.zeros(centers.shape, np.float32), np.empty(rows.shape[1], np.float32)
    for index in range(len(rows)):
        row, center = rows[index], centers[center_indices[index]]
        row_square = offset_square = np.float32(0)
        for column in range(len(offset)):
            difference = row[column] - center[column]
            offset[column] = difference
            offset_square += difference * difference
            row_square += row[column] * row[column]
        norms[index] = np.sqrt(offset_square)
        if offset_square > _MIN_RELATIVE_SQUARE * row_square + 1e-12:
            factors[index] = scales[index] / norms[index]
            add_multiple(factors[index] ** 2, offset, sums[center_indices[index]])
    return norms, factors, sums


@compile_kernel
def _add_to_groups(rows: Matrix, groups: Indices, weights: Vector, sums: MutableMatrix) -> None:
    for index, group in enumerate(groups):
        add_multiple(weights[index], rows[index], sums[group])
