"""Random label errors in rows that were appended after a seller's pilots counted its labels."""

import math
from collections.abc import Mapping

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.pilots.models import SellerPilots
from lattice_exchange.valuation.statistics.sketch import NoisyMoments, decode_sketch
from lattice_exchange.valuation.types import ReleasedSketch

# A class's appended mean is mostly noise if a smaller share of its rows is appended.
_MIN_APPENDED_SHARE = 0.05
# In standard errors. A smaller contraction is ignored, and one of twice this counts fully.
_MIN_SIGNIFICANCE = 2.0
_MIN_VARIANCE_RATIO = 0.01


def estimate_appended_error_share(
    pilots: SellerPilots, sketch: ReleasedSketch, pilot_sketches: Mapping[str, ReleasedSketch]
) -> float:
    """Return the share of the rows of `sketch` that have a random label which no pilot counted.

    Args:
        pilot_sketches: See `find_trained_classes`.
    """
    counted = [
        pilot_sketches.get(pilot.pilot_id, sketch)
        for pilot in pilots.get_models().values()
        if pilot.label_counts is not None
    ]
    # `estimate_error_rates` takes the lowest rates, which are those from before the errors.
    trained = min(counted, key=lambda x: x.counts.sum(), default=sketch)
    return 0.0 if trained is sketch else _compare_sketches(sketch, trained)


def _compare_sketches(listed_sketch: ReleasedSketch, trained_sketch: ReleasedSketch) -> float:
    """Random labels contract the class means. An offset, a scale or permuted classes do not."""
    shares = 1 - trained_sketch.counts / np.maximum(listed_sketch.counts, 1)
    indices = np.flatnonzero((trained_sketch.counts > 0) & (shares >= _MIN_APPENDED_SHARE))
    if len(indices) < 2:
        return 0.0
    listed, trained = decode_sketch(listed_sketch), decode_sketch(trained_sketch)
    shares, counts = shares[indices], (listed.counts - trained.counts)[indices]
    earlier_means, noise = trained.means[indices], trained.mean_variances[indices]
    later_means = earlier_means + (listed.means[indices] - earlier_means) / shares[:, None]
    later_noise = (listed.mean_variances[indices] - (1 - shares) ** 2 * noise) / shares**2
    earlier_squares, listed_squares = (_compute_mean_squares(x)[indices] for x in (trained, listed))
    later_squares = earlier_squares + (listed_squares - earlier_squares) / shares
    weights = counts / counts.sum()
    earlier_variance = weights @ (earlier_squares - np.mean(earlier_means**2, axis=1) + noise)
    later_variance = weights @ (later_squares - np.mean(later_means**2, axis=1) + later_noise)
    earlier, earlier_error = _measure_scatter(
        earlier_means, noise + earlier_variance / trained.counts[indices], weights
    )
    later, later_error = _measure_scatter(
        later_means, later_noise + later_variance / counts, weights
    )
    # A smaller scale also contracts the means, but the variance within the classes with them.
    ratio = min(max(later_variance / max(earlier_variance, 1e-9), _MIN_VARIANCE_RATIO), 1)
    earlier, earlier_error, later = ratio * earlier, ratio * earlier_error, max(later, 0)
    if earlier <= later:
        return 0.0
    significance = (earlier - later) / max(math.hypot(earlier_error, later_error), 1e-9)
    confidence = min(max(significance / _MIN_SIGNIFICANCE - 1, 0), 1)
    return float(confidence * (1 - math.sqrt(later / earlier)) * counts.sum() / listed.counts.sum())


def _compute_mean_squares(moments: NoisyMoments) -> FloatArray:
    """Return each class's mean of a squared input."""
    variances = np.einsum("cii->ci", moments.covariances)
    return np.asarray(np.mean(variances + moments.means**2, axis=1, dtype=float))


def _measure_scatter(
    means: FloatArray, variances: FloatArray, weights: FloatArray
) -> tuple[float, float]:
    """Return the variance between the classes' `means` less their noise, and its standard error.

    Args:
        variances: For each class, the privacy noise and the sampling error in an entry of its mean.
    """
    squared_norms, dimension = np.sum((means - weights @ means) ** 2, axis=1), means.shape[1]
    variances = variances.clip(min=0)
    scatter = weights @ (squared_norms - dimension * (1 - weights) * variances)
    signals = np.maximum(squared_norms - dimension * variances, 0)
    variance = weights**2 @ (4 * signals * variances + 2 * dimension * variances**2)
    return float(scatter), math.sqrt(variance)
