"""The equivalent of scikit-learn's `StandardScaler`."""

from dataclasses import dataclass
from typing import Self

import numpy as np

from lattice_exchange.models.compilation import Doubles, Matrix, compile_kernel, pack_floats
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

# Beside a standardized feature this large, float32 rounding hides all the others.
_MAX_STANDARDIZED_MAGNITUDE = 1e6


@dataclass(frozen=True)
class Scaler:
    """A constant feature is only centered."""

    center: FloatArray
    deviations: FloatArray

    @classmethod
    def from_features(cls, features: FloatArray) -> Self:
        """Measure the mean and the deviation of each column."""
        center = features.mean(axis=0, dtype=np.float64)
        deviations = features.std(axis=0, dtype=np.float64, mean=center[None])
        deviations[deviations <= 1e-7 * np.abs(center)] = 1
        return cls(center, deviations)

    def standardize_features(self, features: FloatArray) -> FloatArray:
        """Return float32 standard scores, or raise `numerical_failure` if one is extreme."""
        rows = pack_floats(features).reshape(len(features), len(self.center))
        standardized, magnitudes = _standardize_rows(rows, self.center, 1 / self.deviations)
        for index in np.flatnonzero(magnitudes > _MAX_STANDARDIZED_MAGNITUDE):
            raise LatticeError(
                ErrorCode.NUMERICAL_FAILURE,
                f"feature {index + 1} has a deviation of {self.deviations[index]:.1e} in train, "
                "too small to standardize the validation and reference sets; make it constant",
            )
        return standardized


@compile_kernel
def _standardize_rows(
    rows: Matrix, center: Doubles, scales: Doubles
) -> tuple[FloatArray, FloatArray]:
    """Return the standard scores, and the largest magnitude in each of their columns."""
    scores, magnitudes = np.empty(rows.shape, np.float32), np.zeros(len(center), np.float32)
    for row in range(len(rows)):
        for column in range(len(center)):
            scores[row, column] = (rows[row, column] - center[column]) * scales[column]
            magnitudes[column] = max(magnitudes[column], abs(scores[row, column]))
    return scores, magnitudes
