"""Random label errors in rows that were appended after a seller's pilots counted its labels."""

import math
from collections.abc import Mapping

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.market.appended_rows import split_sketch
from lattice_exchange.valuation.market.feature_noise import has_noisier_features
from lattice_exchange.valuation.pilots.models import SellerPilots
from lattice_exchange.valuation.types import ReleasedSketch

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
    counted = [pilot_sketches.get(x.pilot_id, sketch) for x in pilots.get_models().values()]
    # `estimate_error_rates` takes the lowest rates, which are those from before the errors.
    trained = min(counted, key=lambda x: x.counts.sum(), default=sketch)
    return 0.0 if trained is sketch else _compare_sketches(sketch, trained)


def _compare_sketches(listed: ReleasedSketch, trained: ReleasedSketch) -> float:
    """Random labels contract the class means. An offset, a scale or permuted classes do not."""
    before, after, indices = split_sketch(listed, trained)
    if len(indices) < 2 or has_noisier_features(before, after, indices):
        return 0.0
    counts = after.counts[indices]
    weights = counts / counts.sum()
    earlier_variance, later_variance = (weights @ x.variances[indices] for x in (before, after))
    earlier, earlier_error = _measure_scatter(
        before.means[indices], before.estimate_mean_errors(earlier_variance)[indices], weights
    )
    later, later_error = _measure_scatter(
        after.means[indices], after.estimate_mean_errors(later_variance)[indices], weights
    )
    # A smaller scale also contracts the means, but the variance within the classes with them.
    ratio = min(max(later_variance / max(earlier_variance, 1e-9), _MIN_VARIANCE_RATIO), 1)
    earlier, earlier_error, later = ratio * earlier, ratio * earlier_error, max(later, 0)
    if earlier <= later:
        return 0.0
    significance = (earlier - later) / max(math.hypot(earlier_error, later_error), 1e-9)
    confidence = min(max(significance / _MIN_SIGNIFICANCE - 1, 0), 1)
    return float(confidence * (1 - math.sqrt(later / earlier)) * counts.sum() / listed.counts.sum())


def _measure_scatter(
    means: FloatArray, variances: FloatArray, weights: FloatArray
) -> tuple[float, float]:
    """Return the variance between the classes' `means` less their noise, and its standard error.

    Args:
        variances: See `SegmentMoments.estimate_mean_errors`.
    """
    squared_norms, dimension = np.sum((means - weights @ means) ** 2, axis=1), means.shape[1]
    scatter = weights @ (squared_norms - dimension * (1 - weights) * variances)
    signals = np.maximum(squared_norms - dimension * variances, 0)
    variance = weights**2 @ (4 * signals * variances + 2 * dimension * variances**2)
    return float(scatter), math.sqrt(variance)
