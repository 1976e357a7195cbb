"""Whether a seller's classes differ in the same directions as those of the validation rows."""

import numpy as np

from lattice_exchange.valuation.statistics.fingerprints import MIN_VARIANCE, MomentEstimates
from lattice_exchange.valuation.statistics.moments import ClassMoments


def measure_class_agreement(released: MomentEstimates, validation: ClassMoments) -> float:
    """Return the z-score of one table's class means along the class offsets of `validation`.

    It is standard normal for random labels, and 0 for fewer than two common classes. It has one
    degree of freedom, so it finds a weaker signal than `Fingerprint.has_equal_class_means` does.
    """
    is_common = (released.counts[:, 0] > 0) & (validation.counts > 0)
    if np.count_nonzero(is_common) < 2:
        return 0.0
    weights = 1 / released.variances[is_common, 0]
    means = validation.means[is_common].astype(float)
    # The coefficients sum to zero over the classes, so a shift of the whole table has no effect.
    coefficients = weights[:, None] * (means - weights @ means / weights.sum())
    # With random labels, each class also has the variance between the true classes.
    offsets = validation.means - validation.shares @ validation.means
    covariance = validation.compute_within_covariance() + offsets.T * validation.shares @ offsets
    relative_covariance = covariance / max(float(covariance.diagonal().mean()), MIN_VARIANCE)
    noise_variance = released.noise_variances[is_common, 0] @ np.vecdot(coefficients, coefficients)
    sampling_variance = released.sampling_variances[is_common, 0] @ np.vecdot(
        coefficients @ relative_covariance, coefficients
    )
    deviation = np.sqrt(max(noise_variance + sampling_variance, MIN_VARIANCE))
    return float(np.sum(coefficients * released.values[is_common, 0]) / deviation)
