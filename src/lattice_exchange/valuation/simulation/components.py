"""A table's components, each with the local covariance and the tails of nearby public rows."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from lattice_exchange.models.compilation import pack_floats
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.simulation.public_rows import Partition, PublicRows
from lattice_exchange.valuation.simulation.row_operations import measure_directions

_MIN_NORM_COUNT = 20
_MAX_CANCELLATION = 20


class Shape(NamedTuple):
    """The distribution of a component's offsets.

    Its directions have the pooled covariance, plus the Gram matrix of the local directions. Each
    of those is a public row, less the mean of its cell, times a factor.

    Attributes:
        indices: The public rows.
        cells: Each one's index in `cell_means`, which has two rows.
        cell_sums: For each cell, the sum of the local directions times their factors.
        trace: That of the Gram matrix.
        norms: A sample of the offsets' norms.
    """

    indices: IntArray
    factors: FloatArray
    cells: IntArray
    cell_means: FloatArray
    cell_sums: FloatArray
    trace: float
    norms: FloatArray


class Component(NamedTuple):
    """Rows of one true class. `label_counts` has their number for each of the schema's labels."""

    true_class: int
    label_counts: FloatArray
    center: FloatArray
    shape: Shape


def build_shapes(public: PublicRows, partition: Partition) -> list[Shape]:
    """Return the shape of each group. A small group gets the norms of all rows."""
    scales = np.sqrt(public.weights / public.pooled_row_count, dtype=np.float32)
    norms, factors, sums = measure_directions(
        public.rows, partition.cell_means, partition.cells, scales
    )
    norms *= partition.compute_norm_corrections()
    groups = np.where(factors > 0, partition.groups, len(partition.masses))
    all_norms = norms[groups < len(partition.masses)]
    all_norms, shapes = all_norms if len(all_norms) else np.ones(1, np.float32), []
    for group in range(len(partition.masses)):
        indices, cells = np.flatnonzero(groups == group), slice(2 * group, 2 * group + 2)
        shapes.append(
            Shape(
                indices,
                factors[indices],
                partition.cells[indices] % 2,
                partition.cell_means[cells],
                sums[cells],
                float(np.sum(scales[indices] ** 2)),
                norms[indices] if len(indices) >= _MIN_NORM_COUNT else all_norms,
            )
        )
    return shapes


def build_pooled_shape(public: PublicRows) -> Shape:
    """Return the shape without local directions."""
    indices, zeros = np.zeros(0, np.int64), np.zeros((2, public.rows.shape[1]), np.float32)
    return Shape(indices, zeros[0, :0], indices, zeros, zeros, 0, public.cluster_norms)


def compute_offset_covariance(
    public: PublicRows, shapes: Sequence[Shape], shares: FloatArray
) -> FloatArray:
    """Return the covariance of offsets, of which `shares` have each of `shapes`."""
    pooled_trace = float(np.trace(public.covariance))
    weights = shares * [np.mean(x.norms**2) / (pooled_trace + x.trace) for x in shapes]
    row_weights, totals = np.zeros(len(public.rows)), []
    for shape, weight in zip(shapes, weights, strict=True):
        squares = weight * shape.factors.astype(float) ** 2
        row_weights[shape.indices] += squares
        totals.append(np.bincount(shape.cells, squares, 2))
    means, cell_weights = np.vstack([x.cell_means for x in shapes]), np.hstack(totals)[:, None]
    # The scatter about the origin and that of the means cancel, so their size sets the precision.
    mean_trace = np.vecdot(means, means) @ cell_weights[:, 0]
    dtype = np.float64 if mean_trace > _MAX_CANCELLATION * weights.sum() else np.float32
    halves = np.repeat(weights, 2)[:, None] * np.vstack([x.cell_sums for x in shapes])
    cross = means.T @ (halves + cell_weights / 2 * means).astype(dtype)
    rows = np.multiply(public.rows, np.sqrt(row_weights).astype(dtype)[:, None])
    return pack_floats(rows.T @ rows - cross - cross.T + weights.sum() * public.covariance)
