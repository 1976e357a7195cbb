"""Rows that are drawn from a seller's sketch once, and stand for it in every logistic surrogate.

For logistic regression, labels from the seller's own optimum give exactly the loss of its real
labels, so the Gaussians only have to be right about how the sources trade off against each other.
"""

import functools
import math
from dataclasses import dataclass
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_128_digest

from lattice_exchange.models.column_blocks import BLOCK_ROW_COUNT, pack_blocks
from lattice_exchange.models.compilation import (
    Indices,
    Matrix,
    allocate_buffer,
    compile_helper,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.input_map import get_input_scale
from lattice_exchange.models.logistic import append_bias_column
from lattice_exchange.models.tiles import TILE_SIZE
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.market.table_cache import TABLE_CACHE, TableArrays
from lattice_exchange.valuation.market.teachers import Teacher
from lattice_exchange.valuation.statistics.moments import ClassMoments
from lattice_exchange.valuation.statistics.quantized_arrays import QuantizedTriangles

_MIN_ROW_COUNT, _MIN_ROWS_PER_CLASS = 4_096, 96
# An int8 then spans 8 within-class deviations on each side, even in a narrow market.
_MIN_QUANTIZATION_STEP = 1 / 16
_MAX_CODE = np.iinfo(np.int8).max
_GOLDEN_RATIO = (1 + math.sqrt(5)) / 2
# The normal rows cycle through this many orthogonal bases, and each class starts at another.
_BASIS_COUNT, _BASIS_STRIDE, _MIN_BASIS_SIZE = 101, 7, 32
# The weight in `second_moment` of a row that the teacher labels with certainty.
_MIN_CURVATURE = 0.02
_MOMENT_RIDGE = 0.02


class QuantizedTable(NamedTuple):
    """Rows with soft labels, in the layout of `pack_blocks`.

    Attributes:
        inputs: In units of `get_quantization_step`.
        labels: The class that each row was drawn from. They are neither blocked nor padded.
        masses: The relative loss weight of each (class, row).
        second_moment: Of the inputs with a bias column, weighted by the loss's curvature.
    """

    inputs: NDArray[np.int8]
    labels: NDArray[np.int16]
    masses: NDArray[np.uint16]
    second_moment: FloatArray

    @classmethod
    def from_rows(cls, inputs: FloatArray, labels: IntArray, masses: FloatArray) -> Self:
        """Quantize model `inputs`, and `masses` of shape (class_count, row_count)."""
        row_masses = masses.sum(axis=0)
        weights = row_masses * (1 + _MIN_CURVATURE - np.sum((masses / row_masses) ** 2, axis=0))
        weighted = append_bias_column(inputs) * np.sqrt(weights / weights.sum())[:, None]
        mass_codes = np.rint(masses.T * (np.iinfo(np.uint16).max / masses.max()))
        return cls(
            pack_blocks(_quantize_inputs(inputs)),
            labels.astype(np.int16),
            pack_blocks(mass_codes.astype(np.uint16)),
            (weighted.T @ weighted + _MOMENT_RIDGE * np.eye(weighted.shape[1])).astype(np.float32),
        )

    @property
    def row_count(self) -> int:
        """The number of rows, including those that pad the last block and have no mass."""
        return len(self.inputs) * BLOCK_ROW_COUNT


class _TableSource(NamedTuple):
    """Determines a table's inputs. `factors` are the Cholesky factors of `factor_labels`."""

    labels: NDArray[np.int16]
    means: FloatArray
    factors: QuantizedTriangles
    factor_labels: IntArray

    def draw_inputs(self) -> NDArray[np.int8]:
        """Return `QuantizedTable.inputs`. A class's consecutive rows form antithetic pairs."""
        class_count, dimension = self.means.shape
        normals, scale = _get_normal_rows(dimension), 1 / get_quantization_step(dimension)
        pair_counts = (np.bincount(self.labels, minlength=class_count) + 1) // 2
        bounds = np.concatenate([[0], np.cumsum(pair_counts)])
        factors = self.factors._replace(steps=self.factors.steps * np.float32(scale))
        deviations = np.empty((dimension, bounds[-1]), np.float32)
        for label, factor in zip(self.factor_labels, factors.restore_matrices(), strict=True):
            first_index = label * _BASIS_STRIDE * len(normals) // _BASIS_COUNT
            indices = np.arange(first_index, first_index + pair_counts[label])
            rows = normals.take(indices, axis=0, mode="wrap")
            np.matmul(factor, rows.T, out=deviations[:, bounds[label] : bounds[label + 1]])
        means = pack_floats(self.means * scale)
        return _quantize_pairs(deviations, means, bounds, self.labels.astype(np.int64))


@dataclass(frozen=True)
class SyntheticTable:
    """Has the attributes of a `QuantizedTable`. Its inputs are drawn again after a cache miss.

    At 128 columns and 8 classes that takes under a millisecond, from an eighth of their size.
    """

    source: _TableSource
    masses: NDArray[np.uint16]
    moment_triangle: QuantizedTriangles
    digest: bytes

    @property
    def labels(self) -> NDArray[np.int16]:
        """See `QuantizedTable`."""
        return self.source.labels

    @property
    def row_count(self) -> int:
        """See `QuantizedTable`. No row is padding."""
        return len(self.source.labels)

    @property
    def inputs(self) -> NDArray[np.int8]:
        """See `QuantizedTable`."""
        return TABLE_CACHE.get_or_compute(self.digest, self._restore_arrays).inputs

    @property
    def second_moment(self) -> FloatArray:
        """See `QuantizedTable`."""
        return TABLE_CACHE.get_or_compute(self.digest, self._restore_arrays).second_moment

    def restore_inputs(self) -> FloatArray:
        """Return the model inputs, of shape (row_count, dimension)."""
        return _restore_inputs(self.inputs, self.source.means.shape[1])

    def _restore_arrays(self) -> TableArrays:
        moment = self.moment_triangle.restore_matrices()
        moment = moment + moment.T
        moment.flat[:: len(moment) + 1] /= 2
        arrays = TableArrays(self.source.draw_inputs(), moment)
        # The source may be a mapped file, and the cached result outlives the check of that file.
        if _compute_digest(self.source, self.moment_triangle) != self.digest:
            raise OSError("the source of a synthetic table changed while it was drawn")
        return arrays


def get_quantization_step(dimension: int) -> float:
    """Return the model input that one unit of `QuantizedTable.inputs` stands for."""
    return max(get_input_scale(dimension), _MIN_QUANTIZATION_STEP)


def draw_synthetic_table(
    moments: ClassMoments, class_row_counts: FloatArray, teacher: Teacher
) -> SyntheticTable:
    """Return a table in which every range of rows is a sample of the seller with low variance.

    Classes follow a low-discrepancy sequence. Rare ones are oversampled, and weighted down.
    """
    class_count, dimension = moments.means.shape
    row_count = max(_MIN_ROW_COUNT, _MIN_ROWS_PER_CLASS * class_count)
    row_count += -row_count % (2 * BLOCK_ROW_COUNT)
    bounds = np.cumsum(np.sqrt(class_row_counts))
    labels = np.searchsorted(bounds / bounds[-1], (np.arange(row_count) + 0.5) / _GOLDEN_RATIO % 1)
    listed_labels = np.flatnonzero(class_row_counts)
    factors = QuantizedTriangles.from_matrices(moments.cholesky_factors[listed_labels], np.int8)
    source = _TableSource(
        labels.astype(np.int16), pack_floats(moments.means), factors, listed_labels
    )
    inputs = _restore_inputs(source.draw_inputs(), dimension)
    row_masses = class_row_counts[labels] / np.bincount(labels)[labels]
    masses = teacher.predict(inputs) * row_masses.astype(np.float32)
    table = QuantizedTable.from_rows(inputs, labels, masses)
    moment = QuantizedTriangles.from_matrices(table.second_moment, np.int16)
    return SyntheticTable(source, table.masses, moment, _compute_digest(source, moment))


def _compute_digest(source: _TableSource, moment: QuantizedTriangles) -> bytes:
    arrays = source.labels, source.means, *source.factors, source.factor_labels, *moment
    return xxh3_128_digest(b"".join(array.data for array in arrays))


def _quantize_inputs(inputs: FloatArray) -> NDArray[np.int8]:
    codes = np.rint(inputs / get_quantization_step(inputs.shape[1]))
    return np.asarray(codes.clip(-_MAX_CODE, _MAX_CODE), np.int8)


def _restore_inputs(blocks: NDArray[np.int8], dimension: int) -> FloatArray:
    codes = blocks[:, :dimension].swapaxes(1, 2).reshape(-1, dimension)
    return np.asarray(codes * np.float32(get_quantization_step(dimension)))


@functools.cache
def _get_normal_rows(dimension: int) -> FloatArray:
    """Return `_BASIS_COUNT` groups of rows, each of which has an identity second moment."""
    random, size = np.random.default_rng(0), max(dimension, _MIN_BASIS_SIZE)
    bases = np.empty((_BASIS_COUNT, size, dimension), np.float16)
    for rows in bases:
        orthogonal, triangle = np.linalg.qr(random.standard_normal((size, dimension)))
        rows[:] = orthogonal * np.sign(triangle.diagonal()) * math.sqrt(size)
    return bases.reshape(-1, dimension).astype(np.float32)


@compile_helper
def _round_code(value: np.float32) -> np.int8:
    return np.int8(
        np.int32(np.rint(min(max(value, np.float32(-_MAX_CODE)), np.float32(_MAX_CODE))))
    )


@compile_kernel
def _quantize_pairs(
    deviations: Matrix, means: Matrix, bounds: Indices, labels: Indices
) -> NDArray[np.int8]:
    """Return blocks in which a class's rows alternately add and subtract its next deviation.

    Args:
        deviations: Shape (dimension, pair_count). `bounds` has each class's range of columns.
    """
    (dimension, pair_count), block_count = deviations.shape, len(labels) // BLOCK_ROW_COUNT
    positions, ranks = np.empty(len(labels), np.uint32), np.zeros(len(means), np.int64)
    for row, label in enumerate(labels):
        positions[row] = bounds[label] + ranks[label] // 2 + ranks[label] % 2 * pair_count
        ranks[label] += 1
    width = dimension + -dimension % TILE_SIZE
    memory = allocate_buffer(block_count * width, BLOCK_ROW_COUNT // 4)
    blocks = memory.view(np.int8).reshape(block_count, width, BLOCK_ROW_COUNT)
    codes = np.empty(2 * pair_count, np.int8)
    for column in range(dimension):
        for label in range(len(means)):
            start, stop, mean = bounds[label], bounds[label + 1], means[label, column]
            values = deviations[column][start:stop]
            sums, differences = codes[start:], codes[pair_count + start :]
            for pair in range(len(values)):
                sums[pair] = _round_code(mean + values[pair])
            for pair in range(len(values)):
                differences[pair] = _round_code(mean - values[pair])
        for index in range(block_count):
            target, sources = blocks[index, column], positions[index * BLOCK_ROW_COUNT :]
            for row in range(BLOCK_ROW_COUNT):
                target[row] = codes[sources[row]]
    return blocks
