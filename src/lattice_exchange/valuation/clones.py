"""Detection of tables that were made from the same records.

Two independent samples of one population have class means that differ by sampling error. Copies,
jittered copies, interpolations and draws from a fitted generator all keep the means of the records
they were made from, so they differ by privacy noise and little else.
"""

from collections.abc import Sequence

import numpy as np

from lattice_exchange.protocol.arrays import BoolArray, FloatArray
from lattice_exchange.valuation.moments import ClassMoments
from lattice_exchange.valuation.profile import SellerProfile

# The disagreement must be this many standard deviations below that of independent samples.
_MIN_SIGNIFICANCE = 5.0
# Tables that share less than about half of their records are different tables.
_MAX_SAMPLING_RATIO = 0.5
# A table is the reference set if its means are this close, relative to that set's sampling error.
_MAX_REFERENCE_RATIO = 0.4


def group_clones(profiles: Sequence[SellerProfile]) -> dict[str, str]:
    """Map each later copy's seller ID to the ID of the first table listed with those records."""
    ordered = sorted(profiles, key=lambda profile: (profile.listing_sequence, profile.seller_id))
    if not ordered:
        return {}
    means = np.stack([profile.released_means for profile in ordered])
    counts = np.stack([profile.moments.counts for profile in ordered])
    noise = np.stack([profile.mean_variances for profile in ordered])
    sampling = np.stack([_compute_sampling_variances(profile.moments) for profile in ordered])
    originals: dict[str, str] = {}
    for index, profile in enumerate(ordered[1:], start=1):
        is_match = _find_matches(
            np.mean((means[:index] - means[index]) ** 2, axis=2),
            (counts[:index] > 0) & (counts[index] > 0),
            noise[:index] + noise[index],
            sampling[:index] + sampling[index],
            means.shape[2],
        )
        if is_match.any():
            original_id = ordered[int(is_match.argmax())].seller_id
            originals[profile.seller_id] = originals.get(original_id, original_id)
    return originals


def is_reference_copy(profile: SellerProfile, reference: ClassMoments) -> bool:
    """Return whether `profile` agrees with the reference set better than an independent sample."""
    is_match = _find_matches(
        np.mean((profile.released_means - reference.means) ** 2, axis=1)[None],
        ((profile.moments.counts > 0) & (reference.counts > 0))[None],
        profile.mean_variances[None],
        _compute_sampling_variances(reference)[None],
        reference.means.shape[1],
        _MAX_REFERENCE_RATIO,
    )
    return bool(is_match[0])


def _compute_sampling_variances(moments: ClassMoments) -> FloatArray:
    """Return the sampling variance of one entry of each class mean."""
    variances: FloatArray = np.einsum("cii->c", moments.covariances) / moments.means.shape[1]
    return variances / np.maximum(moments.counts, 1)


def _find_matches(
    squared_differences: FloatArray,
    is_shared: BoolArray,
    noise_variances: FloatArray,
    sampling_variances: FloatArray,
    dimension: int,
    max_ratio: float = _MAX_SAMPLING_RATIO,
) -> BoolArray:
    """Test each pair (row) over its shared classes (columns).

    The statistic is the excess of the squared difference over the privacy noise, as a share of the
    sampling variance: 0 for copies, and 1 or more for independent tables.
    """
    ratios = (squared_differences - noise_variances) / sampling_variances
    signal_shares = sampling_variances / (sampling_variances + noise_variances)
    precisions = is_shared * dimension / 2 * signal_shares**2
    total_precisions = np.maximum(precisions.sum(axis=1), 1e-12)
    ratio = (precisions * ratios).sum(axis=1) / total_precisions
    is_significant = (1 - ratio) * np.sqrt(total_precisions) > _MIN_SIGNIFICANCE
    is_match: BoolArray = (ratio < max_ratio) & is_significant
    return is_match
