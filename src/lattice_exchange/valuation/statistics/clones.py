"""Detection of tables that were made from the same records.

Two independent samples of one population have moments that differ by sampling error. Copies,
jittered copies, interpolations and draws from a fitted generator all keep the class means of the
records they were made from, so they differ by privacy noise and little else. A second test first
removes the shift and scale common to all classes, with which a copy could imitate another site.
Where the means agree but have too few entries to be significant, the covariances decide. A last
test ignores the means, which an offset for each class makes those of an independent sample.
"""

from collections.abc import Iterable, Mapping
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from lattice_exchange.protocol.arrays import BoolArray, FloatArray
from lattice_exchange.valuation.statistics.fingerprints import (
    MIN_VARIANCE,
    Fingerprint,
    MomentDifferences,
    build_fingerprint,
)
from lattice_exchange.valuation.statistics.moments import ClassMoments
from lattice_exchange.valuation.statistics.sketch import NoisyMoments


class _Limits(NamedTuple):
    """A match has a ratio below `max_ratio`, and `min_significance` deviations or more below 1."""

    max_ratio: float
    min_significance: float


# Tables that share less than about half of their records are different tables.
_COPY_LIMITS = _Limits(0.5, 5.0)
# For two tables that match, against the agreement that an honest overlap explains.
_OVERLAP_LIMITS = _Limits(0.75, 3.0)
# Each table is compared with the reference set only once, so less significance is enough.
_MIN_REFERENCE_SIGNIFICANCE = 3.5
# The covariances of a categorical feature only repeat its means, so they may confirm nothing weaker
# than this ratio, which 31 independent entries reach in 7 of a million pairs.
_MAX_CONFIRMABLE_RATIO = 0.25
# Below this precision of the means, their agreement is no reason to load the covariances.
_MIN_MEAN_PRECISION = 1.0
# A ratio this many deviations below 0 shows a sketch that lacks its noise, instead of a copy.
_MAX_NOISE_DEFICIT = 3.5
# The limits tolerate a ratio of the means whose variance is this multiple of the isotropic one.
_TOLERATED_VARIANCE_FACTOR = 2.0
# Only unshifted means are tested for an exact copy, so tables of different sites cannot match.
_MIN_EXACT_SIGNIFICANCE = 3.0
# A seller's erased counts can lag behind its erasures.
_ERASED_COUNT_FACTOR = 1.1


def group_clones(
    copy_pairs: Iterable[tuple[str, str]], listing_sequences: Mapping[str, int]
) -> dict[str, str]:
    """Map each later copy's seller ID to the ID of the first table listed with those records."""
    ordered_pairs = [
        sorted(((listing_sequences[key], key) for key in pair), reverse=True) for pair in copy_pairs
    ]
    original_ids: dict[str, str] = {}
    for (_, later_id), (_, earlier_id) in sorted(ordered_pairs):
        original_ids.setdefault(later_id, original_ids.get(earlier_id, earlier_id))
    return original_ids


def are_copies(first: Fingerprint, second: Fingerprint, limits: _Limits = _COPY_LIMITS) -> bool:
    """Return whether two tables agree better than independent samples of one population."""
    return any(test(first, second, limits) for test in (_match_means, _match_covariances))


def have_similar_means(means: MomentDifferences) -> BoolArray:
    """Return for each pair whether its `means` allow `are_copies` to find a match by them."""
    unshifted, shifted = _compute_mean_ratios(means)
    return _is_similar(*unshifted) | _is_similar(*shifted)


def compute_max_ratios(precisions: FloatArray) -> FloatArray:
    """Return the ratios at and above which covariances of these `precisions` show no copy."""
    significant_ratios = 1 - _COPY_LIMITS.min_significance / np.sqrt(precisions)
    return np.asarray(np.minimum(significant_ratios, _COPY_LIMITS.max_ratio))


def compute_max_mean_ratios(
    class_precisions: FloatArray, dimension: int, anisotropy: float
) -> FloatArray:
    """Apply `compute_max_ratios` to the class means of pairs with that `anisotropy`."""
    factors = _compute_variance_factors(class_precisions, dimension, anisotropy)
    precisions = class_precisions.sum(axis=0) / np.maximum(factors / _TOLERATED_VARIANCE_FACTOR, 1)
    return compute_max_ratios(np.maximum(precisions, MIN_VARIANCE))


def repeats_listed_rows(copy: Fingerprint, original: Fingerprint, erased_count: float) -> bool:
    """Return whether most rows of `copy` derive from rows that `original`, its match, still lists.

    A sketch still describes its erased rows, so it matches a table to which they were transferred.

    Args:
        erased_count: The rows that `original` has erased since its release.
    """
    counts, original_counts = copy.sample_counts, original.sample_counts
    if 2 * counts[original_counts > 0].sum() < counts.sum():
        return False
    # Each class has spare rows beyond its tested ones, so its difference is only an upper bound.
    erased_counts = np.maximum(original_counts - original.means.counts[:, 0], 0)
    erased_counts *= min(erased_count / max(erased_counts.sum(), 1), 1)
    transferable_counts = np.minimum(counts, _ERASED_COUNT_FACTOR * erased_counts)
    is_transfer_possible = 2 * transferable_counts.sum() >= counts.sum()
    if is_transfer_possible and not _exceeds_overlap(copy, original, transferable_counts):
        return False
    if 2 * np.minimum(counts, original_counts - erased_counts).sum() < counts.sum():
        # Own rows add sampling error, and further copies of the original's rows do not.
        return _exceeds_overlap(copy, original, original_counts)
    compared_count = (counts + original_counts)[(counts > 0) & (original_counts > 0)].sum()
    return bool((1 - _estimate_ratio(copy, original)) * compared_count >= counts.sum())


def is_reference_copy(fingerprint: Fingerprint, reference: ClassMoments) -> bool:
    """Return whether a table agrees with the reference set better than an independent sample.

    The reference set is small, so an unshifted copy has a noisy sketch, and less evidence is
    required of a table that exceeds it in no class.
    """
    zeros = np.zeros(len(reference.counts))
    exact = NoisyMoments(reference.counts, reference.means, reference.covariances, zeros, zeros)
    source = build_fingerprint(exact, reference)
    # A copy may be inflated to any size, so its own sampling error is not counted.
    table = replace(
        fingerprint,
        means=replace(fingerprint.means, sampling_variances=zeros[:, None]),
        covariances=replace(fingerprint.covariances, sampling_variances=zeros[:, None]),
    )
    means = MomentDifferences.from_estimates(table.means, source.means)
    # An independent table does have its own sampling error, and privacy noise can hide both.
    (ratio,), (precision,) = MomentDifferences.from_estimates(
        fingerprint.means, source.means
    ).compute_ratios()
    (is_similar,) = _is_similar(*means.compute_ratios())
    if (fingerprint.means.counts > source.means.counts).any():
        is_similar &= (1 - ratio) * precision**0.5 > _MIN_REFERENCE_SIGNIFICANCE
    return bool(is_similar) or are_copies(table, source)


def _exceeds_overlap(first: Fingerprint, second: Fingerprint, shared_counts: FloatArray) -> bool:
    """Return whether two tables agree better than if they shared `shared_counts` rows, by class."""
    counts = np.array([first.sample_counts, second.sample_counts])
    ratios = 1 - 2 * np.minimum(shared_counts, counts.min(axis=0)) / counts.sum(axis=0).clip(1)
    first, second = (item.scale_sampling_variances(ratios) for item in (first, second))
    return are_copies(first, second, _OVERLAP_LIMITS)


def _estimate_ratio(first: Fingerprint, second: Fingerprint) -> float:
    """Return the least ratio of any test. It is 1 less twice the shared rows over all rows."""
    results = _compute_mean_ratios(MomentDifferences.from_estimates(first.means, second.means))
    left, right = first.weighted_covariances, second.weighted_covariances
    if left and right and not _match_means(first, second, _COPY_LIMITS):
        results += [
            MomentDifferences.from_estimates(left.estimates, right.estimates).compute_ratios()
        ]
    return min((float(x) for (x,), (y,) in results if y > _MIN_MEAN_PRECISION), default=0.0)


def _match_covariances(first: Fingerprint, second: Fingerprint, limits: _Limits) -> bool:
    """Return whether the covariances alone show a copy, whatever the rows' distribution."""
    if not ((left := first.weighted_covariances) and (right := second.weighted_covariances)):
        return False
    differences = MomentDifferences.from_estimates(left.estimates, right.estimates)
    (ratio,), (precision,) = differences.compute_ratios()
    precision /= max(left.anisotropy, right.anisotropy) ** 2
    if not -_MAX_NOISE_DEFICIT / precision**0.5 < ratio < limits.max_ratio:
        return False
    # Categorical rows have only `rank` free entries a class. An independent pair needs a low draw
    # of that chi-square variable, or of the other errors, so the likeliest combination decides.
    weights = differences.compute_class_precisions()
    freedom = min(left.rank, right.rank) * weights.sum() ** 2 / max((weights**2).sum(), 1e-30)
    return _compute_significance(ratio, freedom, precision) > limits.min_significance


def _compute_significance(ratio: float, freedom: float, precision: float) -> float:
    """Return the deviations to `ratio` of a mean chi-square plus a normal error of `precision`."""
    draws = np.linspace(0.01, 1, 100)
    deviances = freedom * (draws - 1 - np.log(draws)) + precision * (draws - ratio).clip(0) ** 2
    return float(deviances.min() ** 0.5)


def _match_means(first: Fingerprint, second: Fingerprint, limits: _Limits) -> bool:
    means = MomentDifferences.from_estimates(first.means, second.means)
    covariances = MomentDifferences.from_estimates(first.covariances, second.covariances)
    (covariance_ratio,), (covariance_precision,) = (
        covariances.remove_shift_and_scale().compute_ratios()
    )
    covariance_precision /= max(first.anisotropy, second.anisotropy) ** 2
    # The smaller anisotropy counts, because a copy can raise its own.
    anisotropy, dimension = min(first.anisotropy, second.anisotropy), means.values.shape[2]
    (variance_factor,) = _compute_variance_factors(
        means.compute_class_precisions(), dimension, anisotropy
    )
    for (ratio,), (isotropic_precision,) in _compute_mean_ratios(means):
        precision = isotropic_precision / max(variance_factor / _TOLERATED_VARIANCE_FACTOR, 1)
        significance = (1 - ratio) * precision**0.5
        if ratio < _MAX_CONFIRMABLE_RATIO:
            shortfall = precision * (1 - ratio) + covariance_precision * (1 - covariance_ratio)
            significance = max(significance, shortfall / (precision + covariance_precision) ** 0.5)
        if _is_similar(ratio, precision, limits) and significance > limits.min_significance:
            return True
    return _differ_only_by_noise(means, variance_factor, limits)


def _differ_only_by_noise(
    means: MomentDifferences, variance_factor: float, limits: _Limits
) -> bool:
    """Return whether the means are those of an exact copy, whose rows vary in few directions.

    The ratio of such rows varies so much that even 0 is few deviations below 1. But it is skewed,
    so independent tables seldom come within the privacy noise of 0.
    """
    (ratio,), (precision,) = means.compute_ratios()
    if ratio >= limits.max_ratio or (1 - ratio) * precision**0.5 <= limits.min_significance:
        return False
    precisions = means.compute_class_precisions()
    noise_shares = 1 - np.sqrt(2 * precisions / means.values.shape[2])
    noise_precision = precision**2 / max((precisions * noise_shares**2).sum(), MIN_VARIANCE)
    significance = _compute_significance(ratio, 2 * precision / variance_factor, noise_precision)
    is_within_noise = abs(ratio) * noise_precision**0.5 < _MAX_NOISE_DEFICIT
    return bool(is_within_noise and significance > _MIN_EXACT_SIGNIFICANCE)


def _compute_variance_factors(
    class_precisions: FloatArray, dimension: int, anisotropy: float
) -> FloatArray:
    """Return the factor by which `anisotropy` raises the variance of each pair's ratio of means.

    It applies only to the sampling error, because the privacy noise is isotropic.
    """
    totals = np.maximum(class_precisions.sum(axis=0), MIN_VARIANCE)
    squared_shares = 2 * (class_precisions**2).sum(axis=0) / dimension / totals
    return np.asarray(1 + (anisotropy - 1) * squared_shares)


def _compute_mean_ratios(means: MomentDifferences) -> list[tuple[FloatArray, FloatArray]]:
    return [means.compute_ratios(), means.remove_shift_and_scale().compute_ratios()]


def _is_similar(
    ratios: FloatArray, precisions: FloatArray, limits: _Limits = _COPY_LIMITS
) -> BoolArray:
    return np.asarray((ratios < limits.max_ratio) & (precisions > _MIN_MEAN_PRECISION))
