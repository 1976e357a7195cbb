"""The eigenvalues of the within-class covariance, which determine how much training overfits."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from scipy.optimize import nnls

from lattice_exchange.protocol.arrays import FloatArray, IntArray

_GRID_SIZE = 40
_MIN_RELATIVE_VARIANCE = 1e-5


@dataclass(frozen=True)
class Spectrum:
    """Distinct eigenvalues, and the fractional number of directions that have each."""

    variances: FloatArray
    multiplicities: FloatArray

    @property
    def total_variance(self) -> float:
        """The trace of the covariance."""
        return float(self.variances @ self.multiplicities)

    @cached_property
    def participation_ratio(self) -> float:
        """The number of equal eigenvalues that would be as concentrated as these."""
        return self.total_variance**2 / float(self.variances**2 @ self.multiplicities)


def estimate_spectrum(features: FloatArray, labels: IntArray) -> Spectrum:
    """Estimate the population's spectrum, even from fewer rows than columns.

    A sample spreads the eigenvalues. With `df(k) = sum(s / (s + k))` over eigenvalues `s`, the
    Marchenko-Pastur equation says that the sample's `df(k)` is the population's
    `df(k / (1 - df(k) / row_count))`, which is linear in the multiplicities on a grid.
    """
    residuals, classes = features.astype(np.float64), np.unique(labels)
    for label in classes:
        residuals[labels == label] -= residuals[labels == label].mean(axis=0)
    row_count, width = max(len(labels) - len(classes), 1), features.shape[1]
    gram = residuals.T @ residuals if width <= len(labels) else residuals @ residuals.T
    eigenvalues = np.maximum(np.linalg.eigvalsh(gram) / row_count, 1e-12)
    min_variance = _MIN_RELATIVE_VARIANCE * min(eigenvalues.mean(), 1)
    grid = np.geomspace(min_variance, eigenvalues[-1], _GRID_SIZE)
    ridges = np.geomspace(min_variance, 3 * eigenvalues[-1], 2 * _GRID_SIZE)[:, None]
    freedoms = (eigenvalues / (eigenvalues + ridges)).sum(axis=1, keepdims=True)
    population_ridges = ridges / np.maximum(1 - freedoms / row_count, 1e-9)
    design = np.vstack([grid / (grid + population_ridges) / freedoms, np.ones(_GRID_SIZE) / width])
    multiplicities = nnls(design, np.ones(len(design)), maxiter=100 * _GRID_SIZE)[0]
    return Spectrum(grid[multiplicities > 0], multiplicities[multiplicities > 0])
