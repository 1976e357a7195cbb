"""Draws rows at a cost that is linear in their width.

A row's offset is a pooled direction plus a few local ones. Only the factors of both are multiplied
by a square matrix, and the rows are not (journal/simulation-cost.md).
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from scipy.linalg import hadamard

from lattice_exchange.models.compilation import (
    Indices,
    Matrix,
    MutableMatrix,
    Vector,
    allocate_buffer,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.kernels import add_combinations, add_multiple, compute_inner_product
from lattice_exchange.models.tiles import load_tile
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.simulation.components import Component, Shape
from lattice_exchange.valuation.simulation.public_rows import PublicRows

_LOCAL_TERM_COUNT = 8
# This many rows of the pool are rotated together.
_BLOCK_ROW_COUNT = 16
_ROTATION = pack_floats(hadamard(_BLOCK_ROW_COUNT) / math.sqrt(_BLOCK_ROW_COUNT))


@dataclass(frozen=True)
class DrawnTable:
    """A sample of a seller's table, as points of the `MixtureSpace`.

    Conditioning changes `rows` in place.

    Attributes:
        classes: Each row's true class.
        components: Each row's component, in increasing order.
    """

    rows: FloatArray
    labels: IntArray
    classes: IntArray
    components: IntArray


class RowSampler:
    """Draws tables whose offsets are multiplied by the square `transport`, if there is one."""

    def __init__(
        self, public: PublicRows, transport: FloatArray | None, rng: np.random.Generator
    ) -> None:
        identity = np.eye(public.rows.shape[1], dtype=np.float32)
        self._rng, self._coordinates = rng, public.coordinates
        self._matrix = public.coordinates.decode_rows(identity if transport is None else transport)
        self._public_points = public.rows @ self._matrix
        self._pool = public.pooled_directions @ self._matrix

    def draw_table(
        self,
        components: Sequence[Component],
        label_counts: FloatArray,
        label_shifts: FloatArray | None,
    ) -> DrawnTable:
        """Draw `label_counts` rows of each label, up to rounding, by systematic sampling.

        Args:
            label_shifts: If given, each label's mean offset from the centers is exactly this.
        """
        expected = np.array([component.label_counts for component in components])
        expected *= label_counts / np.maximum(expected.sum(axis=0), 1e-30)
        totals = np.floor(np.cumsum(expected.T) + self._rng.random())
        counts = np.diff(totals, prepend=0).astype(int).reshape(expected.T.shape).T
        indices, labels = np.divmod(
            np.repeat(np.arange(counts.size), counts.ravel()), len(label_counts)
        )
        rows, sums = self._draw_offsets([x.shape for x in components], indices, labels, counts)
        decode_rows, shifts = self._coordinates.decode_rows, np.zeros_like(sums)
        if label_shifts is not None:
            shifts = decode_rows(label_shifts) - sums / np.maximum(counts.sum(axis=0), 1)[:, None]
        centers = decode_rows(np.array([x.center for x in components], np.float32))
        _add_means(rows, centers, indices, pack_floats(shifts), labels)
        classes = np.array([component.true_class for component in components])
        return DrawnTable(rows, labels, classes[indices], indices)

    def _draw_offsets(
        self, shapes: Sequence[Shape], indices: IntArray, labels: IntArray, counts: IntArray
    ) -> tuple[FloatArray, FloatArray]:
        """Return an offset with each of `shapes[indices]`, and their sums for each label."""
        rng, sizes = self._rng, np.array([len(shape.indices) for shape in shapes])
        norms = [rng.choice(x.norms, n) for x, n in zip(shapes, counts.sum(axis=1), strict=True)]
        # A shape without local directions reads another's, or the appended one, with a factor of 0.
        sources, factors, cells = (
            np.concatenate([*(getattr(shape, name) for shape in shapes), [0]])
            for name in ("indices", "factors", "cells")
        )
        draws = rng.random((len(indices), _LOCAL_TERM_COUNT)) * (2 * sizes[indices, None])
        terms, signs = np.divmod(draws.astype(np.int64), 2)
        terms += (np.cumsum(sizes) - sizes)[indices, None]
        scales = np.sqrt(sizes / _LOCAL_TERM_COUNT)[indices, None]
        coefficients = pack_floats((2 * signs - 1) * factors[terms] * scales)
        second_totals = np.vecdot(coefficients, cells[terms])
        cell_totals = np.column_stack([coefficients.sum(axis=1) - second_totals, second_totals])
        cell_means = np.vstack([shape.cell_means for shape in shapes]) @ self._matrix
        rows = np.empty((len(indices), self._pool.shape[1]), np.float32)
        sums = np.zeros((counts.shape[1], rows.shape[1]), np.float32)
        # Each pass over the pool has exactly the pooled covariance.
        passes = [rng.permutation(len(self._pool)) for _ in range(len(rows) // len(self._pool) + 1)]
        _write_offsets(
            rows,
            self._pool,
            np.concatenate(passes),
            rng.choice(np.array([-1, 1], np.float32), len(rows) + _BLOCK_ROW_COUNT),
            self._public_points,
            sources[terms].ravel(),
            coefficients,
            cell_means,
            indices,
            pack_floats(cell_totals),
            pack_floats(np.concatenate(norms)),
            labels,
            sums,
        )
        return rows, sums


@compile_kernel
def _write_offsets(
    rows: MutableMatrix,
    pool: Matrix,
    pool_indices: Indices,
    pool_signs: Vector,
    points: Matrix,
    point_indices: Indices,
    coefficients: Matrix,
    cell_means: Matrix,
    components: Indices,
    cell_totals: Matrix,
    norms: Vector,
    labels: Indices,
    label_sums: MutableMatrix,
) -> None:
    """Write the sums of pooled and local directions with `norms`, and add them to `label_sums`."""
    sources = allocate_buffer(_BLOCK_ROW_COUNT, rows.shape[1])
    block = allocate_buffer(_BLOCK_ROW_COUNT, rows.shape[1])
    for index in range(len(rows)):
        if index % _BLOCK_ROW_COUNT == 0:
            for rank in range(_BLOCK_ROW_COUNT):
                source, sign = pool[pool_indices[index + rank]], pool_signs[index + rank]
                for column in range(len(source)):
                    sources[rank, column], block[rank, column] = sign * source[column], 0
            add_combinations(_ROTATION, sources, block)
        offset, first_cell = block[index % _BLOCK_ROW_COUNT], 2 * components[index]
        for cell in range(2):
            add_multiple(-cell_totals[index, cell], cell_means[first_cell + cell], offset)
        terms = point_indices[index * _LOCAL_TERM_COUNT :]
        for term in range(0, _LOCAL_TERM_COUNT, 4):
            a, b, c, d = load_tile(coefficients[index], term, 1)
            p, q = points[terms[term]], points[terms[term + 1]]
            r, s = points[terms[term + 2]], points[terms[term + 3]]
            for column in range(len(offset)):
                offset[column] += a * p[column] + b * q[column] + c * r[column] + d * s[column]
        scale = norms[index] / np.sqrt(compute_inner_product(offset, offset) + np.float32(1e-20))
        for column in range(len(offset)):
            rows[index, column] = scale * offset[column]
        add_multiple(scale, offset, label_sums[labels[index]])


@compile_kernel
def _add_means(
    rows: MutableMatrix, centers: Matrix, components: Indices, shifts: Matrix, labels: Indices
) -> None:
    for index in range(len(rows)):
        row, center, shift = rows[index], centers[components[index]], shifts[labels[index]]
        for column in range(len(row)):
            row[column] += center[column] + shift[column]
