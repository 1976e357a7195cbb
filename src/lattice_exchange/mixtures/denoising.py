"""Post-processing of noisy counts and covariances. Nothing here reads a record."""

import math

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray

MARGINS = np.array([-1, -0.3, 0.25, 0.75, 1.3, 2, 2.7, 3.5, 4.4, 5.5, 7, 9, 12, 16])
_MIN_VARIANCE_RATIO = 0.2


def denoise_covariance(noisy: FloatArray, deviation: float, prior: FloatArray) -> FloatArray:
    """Apply `shrink_eigenvalues` to `noisy - prior`.

    The result is at least `_MIN_VARIANCE_RATIO` times `prior` in every direction.
    """
    width = len(prior)
    eigenvalues, axes = np.linalg.eigh(noisy - prior)
    shrunk = shrink_eigenvalues(eigenvalues, deviation)
    ridge = 1e-5 * np.trace(prior) / width * np.eye(width, dtype=prior.dtype)
    lower = np.linalg.cholesky(prior + ridge)
    whitened_axes = np.linalg.solve(lower, axes)
    changes, axes = np.linalg.eigh((whitened_axes * shrunk) @ whitened_axes.T)
    factor = lower @ axes
    return np.asarray((factor * np.maximum(1 + changes, _MIN_VARIANCE_RATIO)) @ factor.T)


def shrink_eigenvalues(eigenvalues: FloatArray, deviation: float) -> FloatArray:
    """Apply the rotation-invariant estimator for Wigner noise of `deviation` in each entry."""
    width = len(eigenvalues)
    variance, gaps = deviation**2 * width, eigenvalues[:, None] - eigenvalues
    shrunk = eigenvalues - 2 * variance * np.mean(gaps / (gaps**2 + deviation**2), axis=1)
    # The estimator is unstable inside the noise's spectrum, so a Wiener factor applies there.
    is_bulk = np.abs(eigenvalues) < 2.2 * math.sqrt(variance)
    energy = float(np.sum(eigenvalues**2) - np.sum(shrunk[~is_bulk] ** 2))
    excess = max(energy - variance * (width + 3), 0)
    shrunk[is_bulk] = eigenvalues[is_bulk] * excess / (excess + variance * width)
    return np.asarray(shrunk)


def denoise_confusion(counts: FloatArray, deviation: float) -> FloatArray:
    """Keep the significant `counts` by (class, label), and spread the others' total by size."""
    is_kept = (counts > 3 * deviation) | np.eye(len(counts), dtype=bool)
    sizes = np.maximum(counts.diagonal(), deviation)
    expected = np.outer(sizes, np.sqrt(sizes)) * ~is_kept
    total = max(counts[~is_kept].sum(), 0)
    total *= total**2 / (total**2 + deviation**2 * np.sum(~is_kept) + 1e-9)
    return np.where(is_kept, np.maximum(counts, 1), expected * total / max(expected.sum(), 1e-9))


def denoise_label_shares(counts: FloatArray, deviation: float, expected: FloatArray) -> FloatArray:
    """Shrink the `counts` by (component, label) towards `expected`, and normalize each row."""
    excess = float(np.sum((counts - expected) ** 2 - deviation**2))
    variances = (expected * (1 - expected / expected.sum(axis=1, keepdims=True))) ** 2
    variances *= max(excess, 0) / max(variances.sum(), excess, 1e-9)
    shrunk = expected + (counts - expected) * variances / (variances + deviation**2)
    shrunk = np.maximum(shrunk, 1e-9)
    return np.asarray(shrunk / shrunk.sum(axis=1, keepdims=True))


def fit_error_rate(counts: FloatArray, deviation: float, class_count: int) -> tuple[float, float]:
    """Return the share of wrong labels at large margins, and the scale that calibrates the logits.

    Args:
        counts: For each of `MARGINS`, the rows whose label is not, and is, the predicted class.
    """
    wrong_counts, totals = counts[:, 0], counts.sum(axis=1)
    grid = np.linspace(0.02, 0.85, 50) ** 2, np.geomspace(0.15, 3, 20), np.linspace(-0.4, 0.4, 5)
    rates, scales, biases = (values.reshape(-1, 1) for values in np.meshgrid(*grid))
    accuracies = 1 / (1 + np.exp(-scales * MARGINS - biases))
    expected = 1 - (1 - rates) * accuracies - rates * (1 - accuracies) / (class_count - 1)
    variances = np.maximum(totals, 0) * expected * (1 - expected) + 1
    variances += deviation**2 * (expected**2 + (1 - expected) ** 2)
    deviances = np.sum((wrong_counts - totals * expected) ** 2 / variances + np.log(variances), 1)
    # Of the fits within one standard error, the one with the lowest rate is chosen.
    index = np.argmin(np.where(deviances < deviances.min() + 1, rates[:, 0], 1))
    return float(rates[index, 0]), float(scales[index, 0])
