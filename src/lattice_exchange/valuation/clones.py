"""Detection of tables that were made from the same records.

Two independent samples of one population have class means that differ by sampling error. Copies,
jittered copies, interpolations and draws from a fitted generator all keep the means of the records
they were made from, so they differ by privacy noise and little else. A second test first removes
the shift that is common to all classes, with which a copy could imitate another site.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

import numpy as np

from lattice_exchange.protocol.arrays import BoolArray, FloatArray
from lattice_exchange.valuation.moments import ClassMoments
from lattice_exchange.valuation.profile import SellerProfile

# The disagreement must be this many standard deviations below that of independent samples.
_MIN_SIGNIFICANCE = 5.0
# Tables that share less than about half of their records are different tables.
_MAX_SAMPLING_RATIO = 0.5
# Pairs whose two largest classes disagree by this many times the expected variance are not tested.
_MAX_CANDIDATE_RATIO = 2.0
_MIN_VARIANCE = 1e-12


@dataclass(frozen=True)
class _MeanDifferences:
    """The differences between the class means of pairs of tables.

    Attributes:
        values: Shape (class_count, pair_count, dimension).
        is_shared: Shape (class_count, pair_count): whether both tables have the class.
        noise_variances: What privacy noise adds to the variance of one entry of `values`.
        sampling_variances: What sampling adds to it, if the tables are independent.
    """

    values: FloatArray
    is_shared: BoolArray
    noise_variances: FloatArray
    sampling_variances: FloatArray

    def compute_ratios(self) -> tuple[FloatArray, FloatArray]:
        """Return a statistic for each pair, and its standard error.

        The statistic is the excess of the squared difference over the privacy noise, as a share of
        the sampling variance: 0 for copies, and 1 or more for independent tables.
        """
        sampling = np.maximum(self.sampling_variances, _MIN_VARIANCE)
        ratios = (np.mean(self.values**2, axis=2) - self.noise_variances) / sampling
        signal_shares = sampling / (sampling + self.noise_variances)
        precisions = self.is_shared * self.values.shape[2] / 2 * signal_shares**2
        total_precisions = np.maximum(precisions.sum(axis=0), _MIN_VARIANCE)
        return (precisions * ratios).sum(axis=0) / total_precisions, total_precisions**-0.5

    def remove_common_shift(self) -> Self:
        """Subtract from each pair's differences their precision-weighted mean over the classes."""
        variances = np.maximum(self.noise_variances + self.sampling_variances, _MIN_VARIANCE)
        weights = self.is_shared / variances
        weights /= np.maximum(weights.sum(axis=0), _MIN_VARIANCE)

        def propagate_variances(variances: FloatArray) -> FloatArray:
            return np.asarray(variances * (1 - 2 * weights) + (weights**2 * variances).sum(axis=0))

        return type(self)(
            self.values - np.einsum("cp,cpd->pd", weights, self.values),
            self.is_shared & (self.is_shared.sum(axis=0) > 1),
            propagate_variances(self.noise_variances),
            propagate_variances(self.sampling_variances),
        )

    def find_copies(self) -> BoolArray:
        """Return the pairs that agree better than independent samples, up to a common shift."""
        shifted_ratios, shifted_errors = self.remove_common_shift().compute_ratios()
        # Removing the shift takes one class's degrees of freedom.
        class_counts = np.maximum(self.is_shared.sum(axis=0), 2)
        shifted_errors *= np.sqrt(class_counts / (class_counts - 1))
        return _is_significant(*self.compute_ratios()) | _is_significant(
            shifted_ratios, shifted_errors
        )


def group_clones(profiles: Sequence[SellerProfile]) -> dict[str, str]:
    """Map each later copy's seller ID to the ID of the first table listed with those records."""
    ordered = sorted(profiles, key=lambda profile: (profile.listing_sequence, profile.seller_id))
    if not ordered:
        return {}
    means = np.stack([profile.released_means for profile in ordered], axis=1)
    counts = np.stack([profile.moments.counts for profile in ordered], axis=1)
    noise = np.stack([profile.mean_variances for profile in ordered], axis=1)
    sampling = np.stack([_compute_sampling_variances(p.moments) for p in ordered], axis=1)
    is_candidate = _find_candidates(means, counts, noise + sampling)
    originals: dict[str, str] = {}
    for index, profile in enumerate(ordered):
        candidates = np.flatnonzero(is_candidate[index, :index])
        if not len(candidates):
            continue
        own = np.s_[:, index, None]
        is_copy = _MeanDifferences(
            means[:, candidates] - means[own],
            (counts[:, candidates] > 0) & (counts[own] > 0),
            noise[:, candidates] + noise[own],
            sampling[:, candidates] + sampling[own],
        ).find_copies()
        if is_copy.any():
            original_id = ordered[candidates[is_copy.argmax()]].seller_id
            originals[profile.seller_id] = originals.get(original_id, original_id)
    return originals


def is_reference_copy(profile: SellerProfile, reference: ClassMoments) -> bool:
    """Return whether `profile` agrees with the reference set better than an independent sample.

    The reference set is small, so an unshifted copy has a noisy sketch, and less evidence is
    required for it.
    """
    differences = _MeanDifferences(
        (profile.released_means - reference.means)[:, None],
        ((profile.moments.counts > 0) & (reference.counts > 0))[:, None],
        profile.mean_variances[:, None],
        _compute_sampling_variances(reference)[:, None],
    )
    (ratio,), (error,) = differences.compute_ratios()
    return bool((ratio < _MAX_SAMPLING_RATIO and error < 1) or differences.find_copies()[0])


def _find_candidates(means: FloatArray, counts: FloatArray, variances: FloatArray) -> BoolArray:
    """Return whether each table (column) agrees with each table (row) on the row's largest classes.

    The difference between two class means does not depend on a common shift.
    """
    table_count, dimension = means.shape[1:]
    largest_classes = np.sort(np.argsort(counts, axis=0)[-2:], axis=0).T
    is_candidate = np.empty((table_count, table_count), bool)
    for first, second in np.unique(largest_classes, axis=0):
        rows = np.flatnonzero((largest_classes == (first, second)).all(axis=1))
        contrasts = (means[first] - means[second]).astype(np.float64)
        margins = _MAX_CANDIDATE_RATIO * dimension * (variances[first] + variances[second])
        limits = (np.vecdot(contrasts, contrasts) - margins) / 2
        is_candidate[rows] = contrasts[rows] @ contrasts.T > limits[rows, None] + limits
    is_candidate[np.count_nonzero(counts, axis=0) < 2] = True
    return is_candidate


def _is_significant(ratios: FloatArray, errors: FloatArray) -> BoolArray:
    return np.asarray((ratios < _MAX_SAMPLING_RATIO) & (1 - ratios > _MIN_SIGNIFICANCE * errors))


def _compute_sampling_variances(moments: ClassMoments) -> FloatArray:
    """Return the sampling variance of one entry of each class mean."""
    variances: FloatArray = np.einsum("cii->c", moments.covariances) / moments.means.shape[1]
    return variances / np.maximum(moments.counts, 1)
