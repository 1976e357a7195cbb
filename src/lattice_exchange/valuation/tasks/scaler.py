"""The equivalent of scikit-learn's `StandardScaler`."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

import numpy as np

from lattice_exchange.models.compilation import (
    Doubles,
    Matrix,
    MutableMatrix,
    MutableVector,
    allocate_aligned,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.half_precision import MAX_HALF, iterate_blocks, store_floats
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

# Beside a standardized feature this large, float32 rounding hides all the others.
_MAX_STANDARDIZED_MAGNITUDE = 1e6
# Rounding to float16 moves a score by 0.02%, and halves a large task's memory and files.
_MIN_HALF_VALUE_COUNT = 2**25


@dataclass(frozen=True)
class Scaler:
    """A constant feature is only centered."""

    center: FloatArray
    deviations: FloatArray

    @classmethod
    def from_features(cls, features: FloatArray) -> Self:
        """Measure the mean and the deviation of each column."""
        origin = pack_floats(features[0]).astype(np.float64)
        sums = np.zeros((2, len(origin)))
        for _, block in iterate_blocks(features):
            sums += _sum_powers(block, origin)
        offsets, squares = sums / len(features)
        center, deviations = origin + offsets, np.sqrt(np.maximum(squares - offsets**2, 0))
        deviations[deviations <= 1e-7 * np.abs(center)] = 1
        return cls(center, deviations)

    def standardize_features(self, *tables: FloatArray) -> FloatArray:
        """Return the standard scores of the concatenated `tables`. Many are float16 if they fit.

        Raises:
            LatticeError: `numerical_failure` if a score is extreme.
        """
        if sum(table.size for table in tables) >= _MIN_HALF_VALUE_COUNT:
            scores, magnitudes = self._compute_scores(tables, np.float16)
            if magnitudes.max() <= MAX_HALF:
                return scores
        scores, magnitudes = self._compute_scores(tables, np.float32)
        for index in np.flatnonzero(magnitudes > _MAX_STANDARDIZED_MAGNITUDE):
            raise LatticeError(
                ErrorCode.NUMERICAL_FAILURE,
                f"feature {index + 1} has a deviation of {self.deviations[index]:.1e} in train, "
                "too small to standardize the validation and reference sets; make it constant",
            )
        return scores

    def _compute_scores(
        self, tables: Sequence[FloatArray], dtype: type
    ) -> tuple[FloatArray, FloatArray]:
        """Return the scores, and each column's largest magnitude."""
        width, scales = len(self.center), 1 / self.deviations
        remaining = scores = allocate_aligned(sum(map(len, tables)), width, dtype=dtype)
        magnitudes = np.zeros(width, np.float32)
        for table in tables:
            for rows, block in iterate_blocks(table):
                block_scores = np.empty((len(block), width), np.float32)
                block = block.reshape(block_scores.shape)
                _standardize_rows(block, self.center, scales, block_scores, magnitudes)
                store_floats(block_scores, remaining[rows])
            remaining = remaining[len(table) :]
        return scores, magnitudes


@compile_kernel
def _sum_powers(rows: Matrix, origin: Doubles) -> FloatArray:
    """Return the sums of the first and second powers of `rows - origin`."""
    sums = np.zeros((2, len(origin)))
    for row in range(len(rows)):
        for column in range(len(origin)):
            offset = rows[row, column] - origin[column]
            sums[0, column] += offset
            sums[1, column] += offset * offset
    return sums


@compile_kernel
def _standardize_rows(
    rows: Matrix, center: Doubles, scales: Doubles, scores: MutableMatrix, magnitudes: MutableVector
) -> None:
    """Write the standard `scores`, and raise `magnitudes` to the largest in each column."""
    for row in range(len(rows)):
        for column in range(len(center)):
            score = np.float32((rows[row, column] - center[column]) * scales[column])
            scores[row, column] = score
            magnitudes[column] = max(magnitudes[column], abs(score))
