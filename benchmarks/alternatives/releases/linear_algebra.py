"""Array operations that the releases and the generator share."""

import numpy as np
from scipy import sparse


def compute_clip_factors(rows, radius):
    """Return the factors, of shape (row_count, 1), that limit each row's norm to `radius`."""
    radius = np.float32(radius)
    return radius / np.maximum(np.sqrt(np.vecdot(rows, rows)), radius)[:, None]


def clip_rows(rows, radius):
    return rows * compute_clip_factors(rows, radius)


def sum_groups(rows, groups, group_count):
    entries = np.ones(len(rows), rows.dtype), (groups, np.arange(len(rows)))
    return sparse.csr_array(entries, (group_count, len(rows))) @ rows


def split_into_chunks(columns, class_count):
    """Split row-aligned arrays so that products with the first use BLAS's small-matrix kernel."""
    row_count, width = columns[0].shape
    size = max(900_000 // (width * class_count), 32)
    return [[x[start : start + size] for x in columns] for start in range(0, row_count, size)]


def encode_one_hot(indices, count):
    return np.eye(count, dtype=np.float32)[indices]


def compute_softmax(logits, axis=-1):
    """Return the softmax of `logits`. The floor avoids subnormal numbers."""
    values = np.exp(np.maximum(logits - logits.max(axis=axis, keepdims=True), -30))
    return values / values.sum(axis=axis, keepdims=True)


def compute_matrix_power(matrix, exponent):
    eigenvalues, axes = np.linalg.eigh(matrix)
    return (axes * np.maximum(eigenvalues, 1e-6 * eigenvalues[-1]) ** exponent) @ axes.T


def compute_transport(source, change):
    """Return the map of rows from covariance `source` to `source + change`.

    The variance along any direction changes by a factor of 1/5 to 5.
    """
    source = source + 1e-3 * np.trace(source) / len(source) * np.eye(len(source))
    whitening = compute_matrix_power(source, -0.5)
    ratios, axes = np.linalg.eigh(whitening @ change @ whitening)
    scaling = (axes * np.sqrt(np.clip(1 + ratios, 0.2, 5))) @ axes.T
    return (whitening @ scaling @ source @ whitening).astype(np.float32)


def compute_lift(covariance, matrix):
    """Return the regression of rows with `covariance` on their product with `matrix`."""
    product = matrix.T.astype(float) @ covariance
    return (np.linalg.pinv(product @ matrix, 1e-6, hermitian=True) @ product).astype(np.float32)
