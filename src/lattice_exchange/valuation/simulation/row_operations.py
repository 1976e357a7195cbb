"""Operations on tables of hundreds of megabytes, each in one pass and without a temporary table."""

import numpy as np
from scipy.linalg.blas import sgemm

from lattice_exchange.models.compilation import (
    Indices,
    Matrix,
    MutableMatrix,
    Scalar,
    Vector,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.kernels import add_multiple, compute_inner_product
from lattice_exchange.protocol.arrays import FloatArray, IntArray

_BLOCK_ROW_COUNT = 2_048


def sum_rows(
    rows: FloatArray, groups: IntArray, group_count: int, weights: FloatArray | None = None
) -> FloatArray:
    """Return the weighted sum of the float32 `rows` of each group."""
    _check_indices(groups, len(rows), group_count)
    sums = np.zeros((group_count, rows.shape[1]), np.float32)
    weights = pack_floats(np.broadcast_to(1 if weights is None else weights, len(rows)))
    _add_to_groups(rows, groups.astype(np.int64), weights, sums)
    return sums


def add_vectors(
    rows: FloatArray, vectors: FloatArray, indices: IntArray, factor: float = 1
) -> None:
    """Add `factor * vectors[indices]` to `rows`."""
    _check_indices(indices, len(rows), len(vectors))
    if vectors.shape[1] != rows.shape[1]:
        raise ValueError(f"shape mismatch: {rows.shape=}, {vectors.shape=}")
    _add_vectors(rows, pack_floats(vectors), indices.astype(np.int64), factor)


def add_product(rows: FloatArray, left: FloatArray, right: FloatArray) -> None:
    """Add `left @ right` to the contiguous float32 `rows`."""
    if rows.dtype != np.float32 or not rows.flags.c_contiguous:
        raise ValueError(f"rows must be contiguous float32, got {rows.dtype} and {rows.strides=}")
    if rows.size:
        sgemm(1, pack_floats(right).T, pack_floats(left).T, 1, rows.T, overwrite_c=True)


def transform_rows(rows: FloatArray, matrix: FloatArray) -> None:
    """Multiply `rows` by the square `matrix` in place."""
    for start in range(0, len(rows), _BLOCK_ROW_COUNT):
        block = rows[start : start + _BLOCK_ROW_COUNT]
        block[:] = block @ matrix


@compile_kernel
def compute_directions(
    rows: Matrix, indices: Indices, centers: Matrix, center_indices: Indices, scales: Vector
) -> tuple[FloatArray, FloatArray]:
    """Return the offsets of the rows at `indices`, with the norms `scales`, and their own norms.

    `center_indices` and `scales` have an entry for each of `rows`.
    """
    directions = np.empty((len(indices), rows.shape[1]), np.float32)
    norms = np.empty(len(indices), np.float32)
    for rank, index in enumerate(indices):
        row, center, offset = rows[index], centers[center_indices[index]], directions[rank]
        for column in range(len(offset)):
            offset[column] = row[column] - center[column]
        norms[rank] = np.sqrt(compute_inner_product(offset, offset))
        scale = np.float32(scales[index] / max(norms[rank], 1e-6))
        for column in range(len(offset)):
            offset[column] *= scale
    return directions, norms


def _check_indices(indices: IntArray, expected_count: int, limit: int) -> None:
    if len(indices) != expected_count or np.any((indices < 0) | (indices >= limit)):
        raise ValueError(f"expected {expected_count} indices in [0, {limit})")


@compile_kernel
def _add_to_groups(rows: Matrix, groups: Indices, weights: Vector, sums: MutableMatrix) -> None:
    for index, group in enumerate(groups):
        add_multiple(weights[index], rows[index], sums[group])


@compile_kernel
def _add_vectors(rows: MutableMatrix, vectors: Matrix, indices: Indices, factor: Scalar) -> None:
    for row, index in enumerate(indices):
        add_multiple(factor, vectors[index], rows[row])
