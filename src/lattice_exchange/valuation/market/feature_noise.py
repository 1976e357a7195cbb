"""Distinguishes an append with noisier features from one with wrong labels.

Both contract the class means. Wrong labels make a class a mixture of its own rows and distant
ones, whose variance along the direction of its mean is larger than feature noise explains.
See journal/bugs/noisy-append-taken-for-wrong-labels.md.
"""

import math

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.market.appended_rows import SegmentMoments

# One contraction of all means must explain this share of their squared shifts.
_MIN_EXPLAINED_SHARE = 0.75
# Means that contract further are those of rows without signal, whatever the cause.
_MIN_CONTRACTION = 0.25
# The variance that the appended rows lack, in standard errors and as a share of the expected one.
_MIN_SIGNIFICANCE, _MIN_DEFICIT_SHARE = 3.0, 0.2


def has_noisier_features(before: SegmentMoments, after: SegmentMoments, indices: IntArray) -> bool:
    """Return whether the means have contracted without the variance that wrong labels would add.

    The arguments are the result of `split_sketch`.
    """
    if len(indices) < 2:
        return False
    weights = after.counts[indices] / after.counts[indices].sum()
    earlier, later = (x.means[indices] - weights @ x.means[indices] for x in (before, after))
    squared_norms, dimension = np.sum(earlier**2, axis=1), earlier.shape[1]
    earlier_noise, later_noise = (
        dimension * (weights * (1 - weights)) @ x.estimate_mean_errors(before.variances)[indices]
        for x in (before, after)
    )
    earlier_scatter = weights @ squared_norms - earlier_noise
    later_scatter = weights @ np.sum(later**2, axis=1) - later_noise
    earlier_total = earlier_scatter + dimension * weights @ before.variances[indices]
    later_total = later_scatter + dimension * weights @ after.variances[indices]
    if min(earlier_scatter, earlier_total, later_total) <= 0:
        return False
    # Wrong labels preserve the total variance, so its ratio is the square of a change of scale.
    ratio = later_total / earlier_total
    contraction = weights @ np.sum(earlier * later, axis=1) / math.sqrt(ratio) / earlier_scatter
    squared_shift = later_scatter / ratio / earlier_scatter - 2 * contraction + 1
    if not (
        _MIN_CONTRACTION < contraction < 1
        and (1 - contraction) ** 2 >= _MIN_EXPLAINED_SHARE * squared_shift
    ):
        return False

    directions = earlier / np.sqrt(squared_norms.clip(min=1e-12))[:, None]
    earlier_variances = _project_variances(before, indices, directions)
    within = weights @ np.diag(earlier_variances)
    total = weights @ (earlier_variances + (directions @ earlier.T) ** 2) @ weights
    label_variance = total + contraction * (within - total + (1 - contraction) * earlier_scatter)
    # An upper bound: the noise has the covariance of all rows.
    feature_variance = total + contraction**2 * (within - total)
    variance = weights @ np.diag(_project_variances(after, indices, directions)) / ratio
    errors = _estimate_variance_errors(after, variance * ratio) / ratio**2
    errors += contraction**2 * _estimate_variance_errors(before, within)
    deficit, error = label_variance - variance, math.sqrt(weights**2 @ errors[indices])
    min_deficit = max((label_variance - feature_variance) / 2, _MIN_DEFICIT_SHARE * label_variance)
    return bool(deficit > max(min_deficit, _MIN_SIGNIFICANCE * error))


def _project_variances(
    moments: SegmentMoments, indices: IntArray, directions: FloatArray
) -> FloatArray:
    """Return the variances of the classes `indices`, with shape (direction_count, class_count)."""
    squares = np.sum((directions @ moments.second_moments[indices]) * directions, axis=2).T
    return np.asarray(squares - (directions @ moments.means[indices].T) ** 2)


def _estimate_variance_errors(moments: SegmentMoments, variance: float) -> FloatArray:
    """Return each class's squared error in a projected variance of about `variance`."""
    mean_noise = 4 * np.sum(moments.means**2, axis=1) * moments.noise_variances
    sampling_noise = 2 * variance**2 / moments.counts.clip(min=1)
    return np.asarray(2 * moments.moment_noise_variances + mean_noise + sampling_noise)
