"""Class-conditional Wasserstein distance between Gaussian summaries.

Between Gaussians, W2 squared is at most |mean - mean'|^2 + |root - root'|_F^2, where a root is the
symmetric square root of a covariance. The bound is exact when the covariances commute (Bhatia, Jain
and Lim, 2019). It is Euclidean in (mean, root), so it needs no transport plan and no cost matrix.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple, Self

import numpy as np

from lattice_exchange.models.compilation import Matrix, Vector, compile_kernel, pack_floats
from lattice_exchange.models.kernels import add_multiple, compute_inner_product
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.valuation.statistics.moments import ClassMoments, compute_matrix_roots
from lattice_exchange.valuation.statistics.quantized_arrays import QuantizedRows

# The entries of a root that `shorten_embedding` keeps. Up to 32 features, that is all of them.
_SHORT_ROOT_SIZE = 528
_ENTRIES_PER_STEP = 128


@dataclass(frozen=True)
class Embedding:
    """One point per class, such that Euclidean distance is the bound above.

    Attributes:
        points: Shape (class_count, dimension * (dimension + 3) / 2).
        squared_norms: Shape (class_count,).
    """

    points: FloatArray
    squared_norms: FloatArray


class QuantizedEmbedding(NamedTuple):
    """An `Embedding` whose roots have 8 bits, in rows of `_ENTRIES_PER_STEP` entries.

    Attributes:
        root_indices: Each class's index in `roots`. The classes that a table lacks share one.
    """

    means: FloatArray
    roots: QuantizedRows
    root_indices: IntArray
    squared_norms: FloatArray

    @classmethod
    def from_embedding(cls, embedding: Embedding) -> Self:
        """Round `embedding`."""
        means, roots = _split_points(embedding.points)
        indices: dict[bytes, int] = {}
        root_indices = np.array([indices.setdefault(x.tobytes(), len(indices)) for x in roots])
        distinct_roots = roots[np.unique(root_indices, return_index=True)[1]]
        quantized = QuantizedRows.from_values(
            _group_entries(distinct_roots, _ENTRIES_PER_STEP), np.int8
        )
        points = np.hstack(
            [means, quantized.restore_values()[root_indices].reshape(len(means), -1)]
        )
        squared_norms = np.asarray(np.sum(points**2, axis=1, dtype=np.float64))
        return cls(means.copy(), quantized, root_indices, squared_norms)

    def restore_embedding(self) -> Embedding:
        """Return the rounded embedding."""
        class_count, dimension = self.means.shape
        roots = self.roots.restore_values()[self.root_indices].reshape(class_count, -1)
        points = np.hstack([self.means, roots[:, : dimension * (dimension + 1) // 2]])
        return Embedding(points, self.squared_norms)


class Transport(NamedTuple):
    """The optimal translation of each class. Its cost is the distance's term for the means.

    Attributes:
        class_displacements: Shape (class_count, dimension). Each class's translation, minus the
            one that is common to all.
        class_squared_distance: The cost of those. With `common_squared_distance`, it sums to that
            term of the squared distance.
    """

    class_displacements: FloatArray
    class_squared_distance: float
    common_squared_distance: float


def compute_transport(mean_differences: FloatArray, class_shares: FloatArray) -> Transport:
    """Split `mean_differences` of shape (class_count, dimension). A class of share 0 stays."""
    return Transport(*_split_differences(pack_floats(mean_differences), pack_floats(class_shares)))


@compile_kernel
def _split_differences(differences: Matrix, shares: Vector) -> tuple[FloatArray, float, float]:
    common, class_cost = np.zeros(differences.shape[1], np.float32), 0.0
    for label, share in enumerate(shares):
        add_multiple(share, differences[label], common)
    displacements = np.zeros(differences.shape, np.float32)
    for label, share in enumerate(shares):
        if share > 0:
            add_multiple(1, differences[label], displacements[label])
            add_multiple(-1, common, displacements[label])
            class_cost += share * compute_inner_product(displacements[label], displacements[label])
    return displacements, class_cost, compute_inner_product(common, common)


def embed_moments(moments: ClassMoments) -> Embedding:
    """Embed `moments`. An absent class is represented by the Gaussian of all the table's rows."""
    is_listed, (total_mean, total_covariance) = moments.counts > 0, moments.compute_total_moments()
    means = np.where(is_listed[:, None], moments.means, total_mean)
    rows, columns = np.triu_indices(means.shape[1])
    roots = compute_matrix_roots(np.vstack([[total_covariance], moments.covariances[is_listed]]))
    # Covariances are near the identity. Subtracting it avoids cancellation in float32.
    roots = roots[is_listed.cumsum() * is_listed] - np.eye(means.shape[1], dtype=np.float32)
    triangles = roots[:, rows, columns] * np.where(rows == columns, 1, np.sqrt(2))
    points = np.ascontiguousarray(np.hstack([means, triangles]), dtype=np.float32)
    return Embedding(points, np.sum(points**2, axis=1, dtype=np.float64))


def shorten_embedding(embedding: Embedding) -> Embedding:
    """Return points whose distances are within a few percent of those of `embedding`.

    The means stay. The roots' entries are summed in groups with random signs (a count sketch),
    and the result has 16 bits. A short `embedding` is returned as it is.
    """
    means, roots = _split_points(embedding.points)
    if roots.shape[1] <= _SHORT_ROOT_SIZE:
        return embedding
    signs = np.random.default_rng(0).choice(np.array([-1, 1], np.float32), roots.shape[1])
    points = np.hstack([means, _group_entries(roots * signs, _SHORT_ROOT_SIZE).sum(axis=1)])
    points = points.astype(np.float16)
    return Embedding(points, np.sum(points.astype(np.float64) ** 2, axis=1))


def compute_distance(first: Embedding, second: Embedding, class_shares: FloatArray) -> float:
    """Return the root of the mean squared class distance under `class_shares`.

    Raises:
        LatticeError: `numerical_failure` if the result is not finite.
    """
    return float(compute_distances(first, second, class_shares))


def compute_distances(stacked: Embedding, other: Embedding, class_shares: FloatArray) -> FloatArray:
    """Apply `compute_distance` to embeddings that are `stacked` along leading axes."""
    products = np.vecdot(stacked.points, other.points, dtype=np.float32)
    squared_distances = np.vecdot(
        stacked.squared_norms + other.squared_norms - 2 * products, class_shares
    )
    if not np.isfinite(squared_distances).all():
        raise LatticeError(ErrorCode.NUMERICAL_FAILURE, "the Wasserstein distance is not finite")
    return np.asarray(np.sqrt(np.maximum(squared_distances, 0.0)))


def _split_points(points: FloatArray) -> list[FloatArray]:
    """Return the means and the roots."""
    return np.hsplit(points, [(math.isqrt(8 * points.shape[1] + 9) - 3) // 2])


def _group_entries(roots: FloatArray, group_size: int) -> FloatArray:
    """Return shape (class_count, group_count, group_size). The last group ends with zeros."""
    padded = np.pad(roots, ((0, 0), (0, -roots.shape[1] % group_size)))
    return padded.reshape(len(roots), -1, group_size)
