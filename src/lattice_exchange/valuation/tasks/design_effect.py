"""How much rows of one patient raise the variance of a score: the design effect (Kish, 1965).

A task names no patients. But if they have many rows each, the class means of its training rows and
of its validation rows differ by more than independent rows allow.
"""

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray

# Sets from two sites differ too, by an amount that grows with their sizes.
_MAX_DESIGN_EFFECT = 8.0
_MIN_VARIANCE = 1e-3


def estimate_design_effect(
    train: tuple[FloatArray, IntArray], validation: tuple[FloatArray, IntArray]
) -> float:
    """Return the F statistic of those differences, after removing the shift that classes share."""
    classes = np.union1d(train[1], validation[1])
    counts, means, scatters = [], [], []
    for inputs, labels in (train, validation):
        indicators = (labels[:, None] == classes).astype(np.float32)
        counts.append(indicators.sum(axis=0, dtype=np.float64))
        means.append(indicators.T @ inputs / np.maximum(counts[-1], 1)[:, None])
        scatters.append(inputs.T @ inputs - means[-1].T * counts[-1] @ means[-1])
    weights = counts[0] * counts[1] / np.maximum(counts[0] + counts[1], 1)
    if (class_count := np.count_nonzero(weights)) < 2:
        return 1.0
    covariance = np.add(*scatters) / max(np.sum(counts) - np.count_nonzero(counts), 1)
    precision = np.linalg.inv(covariance + _MIN_VARIANCE * np.diag(1 + abs(covariance.diagonal())))
    differences = means[0] - means[1]
    differences -= weights @ differences / weights.sum()
    dispersion = weights @ np.vecdot(differences @ precision, differences) / (class_count - 1)
    return float(
        np.clip(dispersion / max(np.vdot(precision, covariance), 1), 1, _MAX_DESIGN_EFFECT)
    )
