"""What the public transform's projection hides from the estimate.

Sketches and pilots see at most `dimension` columns, but the buyer's model trains on all of them.
The rows that the exchange holds show how much class signal the dropped columns carry.
"""

import math

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray

_MAX_ROW_COUNT = 8_000
_MAX_COLUMN_COUNT = 1_024


def describe_projection(features: FloatArray, inputs: FloatArray, labels: IntArray) -> FloatArray:
    """Return covariates that are all zero when `inputs` keep everything that `features` have.

    They are the gain in adjusted R squared, in points, of a linear fit of the one-hot labels on
    all columns; the logarithm of the ratio of the widths; and the dropped share of the variance.
    """
    if features.shape[1] <= inputs.shape[1]:
        return np.zeros(3)
    rng = np.random.default_rng(0)
    rows = rng.permutation(len(labels))[:_MAX_ROW_COUNT]
    kept = _build_basis(inputs[rows])
    standardized = features[rows] - features[rows].mean(axis=0)
    standardized /= np.maximum(standardized.std(axis=0), 1e-12)
    dropped = standardized - kept @ (kept.T @ standardized)
    dropped_share = float(np.sum(dropped**2) / max(np.sum(standardized**2), 1e-12))
    if dropped_share < 1e-4:
        return np.zeros(3)
    # Least squares needs more rows than columns; a random sample of directions stands in.
    column_count = min(dropped.shape[1], _MAX_COLUMN_COUNT, (len(rows) - kept.shape[1]) // 3)
    if column_count < dropped.shape[1]:
        dropped = dropped @ rng.standard_normal((dropped.shape[1], column_count), dtype=np.float32)
    targets = (labels[rows, None] == np.unique(labels[rows])).astype(np.float32)
    targets -= targets.mean(axis=0)
    both = np.hstack([kept, _build_basis(dropped)])
    signal = _compute_unexplained_share(kept, targets) - _compute_unexplained_share(both, targets)
    # The variance of the estimate grows as the inverse square of the residual degrees of freedom.
    signal *= min(len(rows) / max(kept.shape[1], 1) - 1, 1) ** 2
    return np.array([100 * signal, math.log(features.shape[1] / inputs.shape[1]), dropped_share])


def _build_basis(columns: FloatArray) -> FloatArray:
    """Return orthonormal columns that span the centered `columns`."""
    centered = (columns - columns.mean(axis=0)).astype(np.float64)
    eigenvalues, eigenvectors = np.linalg.eigh(centered.T @ centered)
    is_kept = eigenvalues > 1e-7 * eigenvalues.max(initial=0)
    basis = centered @ (eigenvectors[:, is_kept] / np.sqrt(eigenvalues[is_kept]))
    return np.asarray(basis, dtype=np.float32)


def _compute_unexplained_share(basis: FloatArray, targets: FloatArray) -> float:
    """Return one minus the adjusted R squared of `targets` on the orthonormal `basis`."""
    share = 1 - np.sum((basis.T @ targets) ** 2) / np.sum(targets**2)
    return float(share * (len(targets) - 1) / max(len(targets) - 1 - basis.shape[1], 1))
