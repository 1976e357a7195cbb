"""Rows that are drawn from a seller's sketch once, and stand for it in every logistic surrogate.

For logistic regression, labels from the seller's own optimum give exactly the loss of its real
labels, so the Gaussians only have to be right about how the sources trade off against each other.
"""

import functools
import math
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.models.column_blocks import BLOCK_ROW_COUNT, pack_blocks
from lattice_exchange.models.input_map import get_input_scale
from lattice_exchange.models.logistic import append_bias_column
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.market.teachers import Teacher
from lattice_exchange.valuation.statistics.gaussian import draw_gaussian_rows
from lattice_exchange.valuation.statistics.moments import ClassMoments

_MIN_ROW_COUNT, _MIN_ROWS_PER_CLASS = 4_096, 96
# An int8 then spans 8 within-class deviations on each side, even in a narrow market.
_MIN_QUANTIZATION_STEP = 1 / 16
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

    def restore_inputs(self) -> FloatArray:
        """Return the model inputs, of shape (len(labels), dimension)."""
        dimension = len(self.second_moment) - 1
        codes = self.inputs[:, :dimension].swapaxes(1, 2).reshape(-1, dimension)[: len(self.labels)]
        return np.asarray(codes * np.float32(get_quantization_step(dimension)))


def get_quantization_step(dimension: int) -> float:
    """Return the model input that one unit of `QuantizedTable.inputs` stands for."""
    return max(get_input_scale(dimension), _MIN_QUANTIZATION_STEP)


def draw_synthetic_table(
    moments: ClassMoments, class_row_counts: FloatArray, teacher: Teacher
) -> QuantizedTable:
    """Return a table in which every range of rows is a sample of the seller with low variance.

    Classes follow a low-discrepancy sequence. Rare ones are oversampled, and weighted down.
    """
    class_count, dimension = moments.means.shape
    row_count = max(_MIN_ROW_COUNT, _MIN_ROWS_PER_CLASS * class_count)
    row_count += -row_count % (2 * BLOCK_ROW_COUNT)
    bounds = np.cumsum(np.sqrt(class_row_counts))
    labels = np.searchsorted(bounds / bounds[-1], (np.arange(row_count) + 0.5) / _GOLDEN_RATIO % 1)
    order = np.argsort(labels, kind="stable")
    inputs = np.empty((row_count, dimension), np.float32)
    normals = _select_normal_rows(labels[order], dimension)
    inputs[order] = draw_gaussian_rows(moments, labels[order], normals)
    inputs[:] = _quantize_inputs(inputs) * get_quantization_step(dimension)
    row_masses = class_row_counts[labels] / np.bincount(labels)[labels]
    masses = teacher.predict(inputs) * row_masses.astype(np.float32)
    return QuantizedTable.from_rows(inputs, labels, masses)


def _quantize_inputs(inputs: FloatArray) -> NDArray[np.int8]:
    codes, limit = np.rint(inputs / get_quantization_step(inputs.shape[1])), np.iinfo(np.int8).max
    return np.asarray(codes.clip(-limit, limit), np.int8)


def _select_normal_rows(sorted_labels: IntArray, dimension: int) -> FloatArray:
    bases = _get_antithetic_bases(dimension)
    ranks = np.arange(len(sorted_labels)) - np.searchsorted(sorted_labels, sorted_labels)
    indices = ranks + sorted_labels * _BASIS_STRIDE * bases.shape[1]
    return np.asarray(bases.reshape(-1, dimension).take(indices, axis=0, mode="wrap"), np.float32)


@functools.cache
def _get_antithetic_bases(dimension: int) -> FloatArray:
    """Return groups of rows with an identity covariance. Each row is followed by its negation."""
    random, size = np.random.default_rng(0), max(dimension, _MIN_BASIS_SIZE)
    bases = np.empty((_BASIS_COUNT, 2 * size, dimension), np.float16)
    for rows in bases:
        orthogonal, triangle = np.linalg.qr(random.standard_normal((size, dimension)))
        rows[::2] = orthogonal * np.sign(triangle.diagonal()) * math.sqrt(size)
        rows[1::2] = -rows[::2]
    return bases
