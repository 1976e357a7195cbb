"""Per-class Gaussian summaries of a table, in model-input units."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from scipy.linalg.lapack import spotrf, ssyevd

from lattice_exchange.protocol.arrays import FloatArray, IntArray


@dataclass(frozen=True)
class ClassMeans:
    """The size and the mean of each class.

    Attributes:
        counts: Shape (class_count,). Zero for an absent class, whose moments are placeholders.
        means: Shape (class_count, dimension), float32.
    """

    counts: FloatArray
    means: FloatArray

    @cached_property
    def row_count(self) -> float:
        """The sum of `counts`."""
        return float(self.counts.sum())

    @cached_property
    def shares(self) -> FloatArray:
        """Each class's share of the rows, as float32."""
        return np.asarray(self.counts / self.row_count, dtype=np.float32)


@dataclass(frozen=True)
class ClassMoments(ClassMeans):
    """One Gaussian per class.

    Attributes:
        covariances: Shape (class_count, dimension, dimension), float32, positive semidefinite.
    """

    covariances: FloatArray

    @cached_property
    def covariance_roots(self) -> FloatArray:
        """The covariances' symmetric square roots."""
        return compute_matrix_roots(self.covariances)

    @cached_property
    def cholesky_factors(self) -> FloatArray:
        """The covariances' lower triangular factors. An absent class has zeros."""
        labels, factors = np.flatnonzero(self.counts), np.zeros_like(self.covariances, np.float32)
        floor = 1e-4 * (1 + max((float(self.covariances[x].max()) for x in labels), default=0))
        floors = floor * np.eye(self.means.shape[1])
        for label in labels:
            factors[label] = np.linalg.cholesky(self.covariances[label] + floors)
        return factors

    def compute_within_covariance(self) -> FloatArray:
        """Return the covariance of the rows about their class means."""
        covariance: FloatArray = np.tensordot(self.shares, self.covariances, axes=1)
        return covariance

    def compute_total_moments(self) -> tuple[FloatArray, FloatArray]:
        """Return the mean and the covariance of all rows, ignoring labels."""
        mean = self.shares @ self.means
        offsets = self.means - mean
        return mean, self.compute_within_covariance() + (offsets.T * self.shares) @ offsets


def measure_moments(
    inputs: FloatArray, labels: IntArray, class_count: int, *, shrinkage_row_count: float = 0.0
) -> ClassMoments:
    """Summarize rows that the exchange holds in the clear.

    Args:
        shrinkage_row_count: Weight, in rows, of the within-class covariance in each class's own.
    """
    dimension = inputs.shape[1]
    counts = np.bincount(labels, minlength=class_count).astype(np.float64)
    means = np.tile(inputs.mean(axis=0, dtype=np.float64), (class_count, 1))
    scatters = np.zeros((class_count, dimension, dimension))
    for label in np.flatnonzero(counts):
        rows = inputs[labels == label].astype(np.float64)
        means[label] = rows.mean(axis=0)
        scatters[label] = (rows - means[label]).T @ (rows - means[label])
    prior_counts = np.where(counts > 0, shrinkage_row_count, 1.0)[:, None, None]
    within_covariance = scatters.sum(axis=0) / counts.sum()
    covariances = (scatters + prior_counts * within_covariance) / (
        counts[:, None, None] + prior_counts
    )
    return ClassMoments(counts, means.astype(np.float32), covariances.astype(np.float32))


def rebuild_matrices(eigenvalues: FloatArray, eigenvectors: FloatArray) -> FloatArray:
    """Invert `numpy.linalg.eigh`, for one matrix or a stack."""
    matrices: FloatArray = (eigenvectors * eigenvalues[..., None, :]) @ eigenvectors.swapaxes(
        -1, -2
    )
    return matrices


def decompose_matrix(matrix: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return `numpy.linalg.eigh` of one matrix, computed in float32 instead of float64."""
    eigenvalues, eigenvectors, status = ssyevd(matrix)
    if status:
        raise np.linalg.LinAlgError(f"the eigendecomposition failed with {status=}")
    return eigenvalues, eigenvectors


def has_eigenvalues_above(matrix: FloatArray, bound: float) -> bool:
    """Test the symmetric `matrix` by a Cholesky factorization, which is faster than `eigh`."""
    shifted = np.array(matrix, np.float32)
    shifted.flat[:: len(shifted) + 1] -= np.float32(bound)
    return not spotrf(shifted.T, overwrite_a=True, clean=False)[1]


def compute_matrix_roots(covariances: FloatArray) -> FloatArray:
    """Return symmetric square roots. Negative eigenvalues are rounding errors and count as zero."""
    roots = np.empty(covariances.shape, np.float32)
    for index in np.ndindex(covariances.shape[:-2]):
        eigenvalues, eigenvectors = decompose_matrix(covariances[index])
        roots[index] = rebuild_matrices(np.sqrt(np.maximum(eigenvalues, 0)), eigenvectors)
    return roots
