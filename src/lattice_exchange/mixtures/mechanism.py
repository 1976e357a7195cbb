"""The Gaussian mechanisms of a mixture, and the ledger of their zCDP costs.

Neighboring tables differ by the rows of one patient, whose weights sum to at most 1. Each statistic
is a weighted sum of one bounded term for each row, so that bound is its L2 sensitivity.
"""

import math
from collections.abc import Callable

import numpy as np

from lattice_exchange.mixtures.geometry import clip_rows, sum_groups
from lattice_exchange.privacy.sampling import snap_to_grid
from lattice_exchange.protocol.arrays import FloatArray, IntArray

NoiseSampler = Callable[[int], FloatArray]
"""Returns that many independent standard normal values."""

_CLIP_QUANTILE = 0.8
_BISECTION_COUNT, _MAX_LOG_RADIUS = 7, 3.0
# Covers the rounding of a clipped row's norm.
_SENSITIVITY_MARGIN = 1.0001


class Mechanism:
    """Releases statistics whose costs sum to at most `rho`. A `share` is a fraction of `rho`."""

    def __init__(self, rho: float, sample_noise: NoiseSampler) -> None:
        if not 0 < rho < math.inf:
            raise ValueError(f"rho must be positive and finite, got {rho}")
        self._rho, self._sample_noise = rho, sample_noise
        self.remaining_share = 1.0

    def add_noise(
        self, share: float, values: FloatArray, sensitivity: float
    ) -> tuple[FloatArray, float]:
        """Return the noisy `values` on a public grid, and the deviation of their noise."""
        if share > self.remaining_share + 1e-9:
            raise ValueError(f"{share=} exceeds remaining_share={self.remaining_share}")
        self.remaining_share -= share
        deviation = _SENSITIVITY_MARGIN * sensitivity / math.sqrt(2 * share * self._rho)
        noise = self._sample_noise(values.size).astype(float).reshape(values.shape)
        return snap_to_grid(values + deviation * noise, deviation).astype(float), deviation

    def release_moment(
        self, share: float, moment: FloatArray, radius: float
    ) -> tuple[FloatArray, float]:
        """Release a result of `sum_clipped_squares`. The deviation is an off-diagonal entry's."""
        noisy, deviation = self.add_noise(share, moment, radius**2)
        return (noisy + noisy.T) / 2, deviation / math.sqrt(2)

    def release_radius(
        self, share: float, squared_norms: FloatArray, weights: FloatArray, width: int
    ) -> float:
        """Bisect for a quantile of the norms of rows with `width` columns. A term is below 1."""
        lower, upper = -_MAX_LOG_RADIUS, _MAX_LOG_RADIUS
        for _ in range(_BISECTION_COUNT):
            middle = (lower + upper) / 2
            terms = (squared_norms <= width * math.exp(2 * middle)) - _CLIP_QUANTILE
            excess, _ = self.add_noise(share / _BISECTION_COUNT, np.asarray(terms @ weights), 1)
            lower, upper = (lower, middle) if excess > 0 else (middle, upper)
        return math.exp((lower + upper) / 2) * math.sqrt(width)


def sum_clipped_rows(
    rows: FloatArray, weights: FloatArray, groups: IntArray, group_count: int, radius: float
) -> FloatArray:
    """Return each group's weighted sum, of sensitivity `radius`."""
    return sum_groups(clip_rows(rows.astype(float), radius) * weights[:, None], groups, group_count)


def sum_clipped_squares(rows: FloatArray, weights: FloatArray, radius: float) -> FloatArray:
    """Return the weighted sum of outer products, of Frobenius sensitivity `radius**2`."""
    scaled = clip_rows(rows.astype(float), radius) * np.sqrt(weights)[:, None]
    return np.asarray(scaled.T @ scaled)
