"""The market prior: what a class typically looks like, towards which noisy sketches shrink."""

from collections.abc import Sequence
from typing import TypeVar

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.statistics.moments import ClassMoments
from lattice_exchange.valuation.statistics.sketch import (
    NoisyMoments,
    decode_sketch,
    denoise_moments,
)
from lattice_exchange.valuation.types import ReleasedSketch

# With fewer sellers no average is robust, and the reference set is the prior.
MIN_SELLER_COUNT = 4
# More sellers than this add time and memory, but no accuracy.
MAX_SELLER_COUNT = 64
_REWEIGHTING_COUNT = 3


ItemT = TypeVar("ItemT")


def select_fitted_sellers(sellers: Sequence[ItemT]) -> Sequence[ItemT]:
    """Return those that `fit_market_prior` reads. Selecting from the result keeps all of it."""
    stride = -(-len(sellers) // MAX_SELLER_COUNT)
    return sellers[::stride] if len(sellers) >= MIN_SELLER_COUNT else ()


def fit_market_prior(context: MarketContext, sketches: Sequence[ReleasedSketch]) -> ClassMoments:
    """Average `sketches` robustly, then shrink the average towards the reference set."""
    reference = context.reference_moments
    sellers = list(map(decode_sketch, select_fitted_sellers(sketches)))
    counts = np.zeros(context.class_count)
    means, covariances = reference.means.copy(), reference.covariances.copy()
    mean_variances, covariance_variances = np.ones((2, context.class_count))
    for label in range(context.class_count):
        holders = [seller for seller in sellers if seller.counts[label] > 0]
        if len(holders) < MIN_SELLER_COUNT:
            continue
        counts[label] = np.median([seller.counts[label] for seller in holders])
        means[label], mean_variances[label] = _compute_robust_mean(
            np.stack([seller.means[label] for seller in holders]),
            np.array([seller.mean_variances[label] for seller in holders]),
        )
        covariances[label], covariance_variances[label] = _compute_robust_mean(
            np.stack([seller.covariances[label] for seller in holders]),
            np.array([seller.covariance_variances[label] for seller in holders]),
        )
    if not counts.any():
        return reference
    average = NoisyMoments(counts, means, covariances, mean_variances, covariance_variances)
    return denoise_moments(average, reference)


def _compute_robust_mean(
    values: FloatArray, noise_variances: FloatArray
) -> tuple[FloatArray, float]:
    """Return a redescending weighted mean over the first axis, and its privacy noise variance.

    A value's weight is the inverse of its squared distance from the mean, floored at the lower
    quartile of those distances. No claimed size or precision therefore buys a seller more weight
    than a quarter of the market has, and an outlier's influence falls with its distance.
    """
    points = values.reshape(len(values), -1)
    weights = np.full(len(points), 1 / len(points), dtype=np.float32)
    for _ in range(_REWEIGHTING_COUNT):
        distances = np.mean((points - weights @ points) ** 2, axis=1)
        variances = np.maximum(distances, noise_variances)
        weights = (1 / np.maximum(variances, np.quantile(variances, 0.25) + 1e-12)).astype(
            np.float32
        )
        weights /= weights.sum()
    return (weights @ points).reshape(values.shape[1:]), float(weights**2 @ noise_variances)
