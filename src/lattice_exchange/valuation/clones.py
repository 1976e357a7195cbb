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
_BLOCK_SELLER_COUNT = 128


def group_clones(profiles: Sequence[SellerProfile]) -> dict[str, str]:
    """Map each later copy's seller ID to the ID of the first table listed with those records."""
    ordered = sorted(profiles, key=lambda profile: (profile.listing_sequence, profile.seller_id))
    if not ordered:
        return {}
    means = np.stack([profile.released_means for profile in ordered], axis=1, dtype=np.float64)
    is_present = np.stack([profile.moments.counts > 0 for profile in ordered], axis=1)
    noise = np.stack([profile.mean_variances for profile in ordered], axis=1)
    sampling = np.stack([_compute_sampling_variances(p.moments) for p in ordered], axis=1)
    squared_norms, dimension = np.vecdot(means, means), means.shape[2]
    originals: dict[str, str] = {}
    for start in range(0, len(ordered), _BLOCK_SELLER_COUNT):
        stop = start + _BLOCK_SELLER_COUNT
        later, earlier = np.s_[:, start:stop, None], np.s_[:, None, :stop]
        products = means[:, start:stop] @ means[:, :stop].transpose(0, 2, 1)
        ratios, errors = _compare_means(
            (squared_norms[later] + squared_norms[earlier] - 2 * products) / dimension,
            is_present[later] & is_present[earlier],
            noise[later] + noise[earlier],
            sampling[later] + sampling[earlier],
            dimension,
        )
        is_match = (ratios < _MAX_SAMPLING_RATIO) & (1 - ratios > _MIN_SIGNIFICANCE * errors)
        for offset, index in np.argwhere(np.tril(is_match, start - 1)):
            original_id = ordered[index].seller_id
            copy_id = ordered[start + offset].seller_id
            originals.setdefault(copy_id, originals.get(original_id, original_id))
    return originals


def is_reference_copy(profile: SellerProfile, reference: ClassMoments) -> bool:
    """Return whether `profile` agrees with the reference set better than an independent sample.

    The reference set is small, so a copy of it has a noisy sketch, and less evidence is required.
    """
    ratio, error = _compare_means(
        np.mean((profile.released_means - reference.means) ** 2, axis=1),
        (profile.moments.counts > 0) & (reference.counts > 0),
        profile.mean_variances,
        _compute_sampling_variances(reference),
        reference.means.shape[1],
    )
    return bool(ratio < _MAX_SAMPLING_RATIO and error < 1)


def _compute_sampling_variances(moments: ClassMoments) -> FloatArray:
    """Return the sampling variance of one entry of each class mean."""
    variances: FloatArray = np.einsum("cii->c", moments.covariances) / moments.means.shape[1]
    return variances / np.maximum(moments.counts, 1)


def _compare_means(
    squared_differences: FloatArray,
    is_shared: BoolArray,
    noise_variances: FloatArray,
    sampling_variances: FloatArray,
    dimension: int,
) -> tuple[FloatArray, FloatArray]:
    """Return a statistic for each pair, and its standard error. The first axis is the class.

    The statistic is the excess of the squared difference over the privacy noise, as a share of the
    sampling variance: 0 for copies, and 1 or more for independent tables.
    """
    sampling_variances = np.maximum(sampling_variances, 1e-12)
    ratios = (squared_differences - noise_variances) / sampling_variances
    signal_shares = sampling_variances / (sampling_variances + noise_variances)
    precisions = is_shared * dimension / 2 * signal_shares**2
    total_precisions = np.maximum(precisions.sum(axis=0), 1e-12)
    return (precisions * ratios).sum(axis=0) / total_precisions, total_precisions**-0.5
