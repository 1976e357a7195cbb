"""The real rows that the exchange holds for a task. They supply what no release describes."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from lattice_exchange.mixtures.geometry import sum_groups
from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.valuation.simulation.coordinates import Coordinates

_CLUSTER_ROW_COUNT, _LLOYD_ROUND_COUNT = 100, 8
_DIAGONAL_ROWS_PER_COLUMN = 2
_RESIDUAL_BAND_EDGES = (0, 64, 192, 448)


@dataclass(frozen=True)
class Partition:
    """Groups of the public rows.

    Attributes:
        groups: Each row's group, or `len(means)` for none.
        masses: The summed weight of each group's rows.
        directions: Each row's unit offset from the mean of its group and source.
        norms: The norms of those offsets.
    """

    groups: IntArray
    masses: FloatArray
    means: FloatArray
    directions: FloatArray
    norms: FloatArray


@dataclass(frozen=True)
class PublicRows:
    """Reference, training and validation rows, with the schema's classes as `labels`."""

    coordinates: Coordinates
    class_count: int
    rows: FloatArray
    labels: IntArray
    weights: FloatArray
    is_buyer: BoolArray

    @cached_property
    def bands(self) -> list[slice]:
        """Ranges of coordinates with about equal signal. The first spans the class means."""
        dimension, width = self.coordinates.dimension, self.rows.shape[1]
        edges = {0, min(self.class_count - 1, dimension), width}
        edges |= {dimension + x for x in _RESIDUAL_BAND_EDGES if dimension + x + 16 < width}
        ordered = sorted(edges)
        return list(map(slice, ordered, ordered[1:]))

    @cached_property
    def clusters(self) -> tuple[Partition, IntArray]:
        """K-means clusters within each class, and each cluster's class."""
        points = self.rows[:, : self.coordinates.dimension] @ self.coordinates.space.principal_map
        keys, rng = self.labels.astype(np.int64) * len(points), np.random.default_rng(0)
        for label in np.unique(self.labels):
            members = points[self.labels == label]
            count = max(round(len(members) / _CLUSTER_ROW_COUNT), 1)
            centers = rng.choice(members, count, replace=False)
            for _ in range(_LLOYD_ROUND_COUNT):
                nearest = np.argmax(members @ centers.T - np.vecdot(centers, centers) / 2, axis=1)
                sizes = np.maximum(np.bincount(nearest, minlength=count), 1)
                centers = sum_groups(members, nearest, count) / sizes[:, None]
            keys[self.labels == label] += nearest
        keys, groups = np.unique(keys, return_inverse=True)
        return self.partition_rows(groups, len(keys), by_source=False), keys // len(points)

    @cached_property
    def source_covariances(self) -> list[FloatArray]:
        """The within-cluster covariances of the reference set's and the buyer's directions."""
        clusters = self.clusters[0]
        directions = self.partition_rows(clusters.groups, len(clusters.means)).directions
        directions *= np.sqrt(self.weights)[:, None]
        scatters = (x.T @ x for x in (directions[~self.is_buyer], directions[self.is_buyer]))
        return [x / max(float(np.trace(x)), 1e-9) for x in scatters]

    @cached_property
    def covariance(self) -> FloatArray:
        """Their mean, of unit trace, shrunk towards a diagonal."""
        reference, buyer = self.source_covariances
        share = float(self.weights @ self.is_buyer / self.weights.sum())
        # The axes were fitted to the reference set, which biases its variances.
        ratio = _DIAGONAL_ROWS_PER_COLUMN * len(buyer) / float(self.weights.sum())
        diagonal = np.diag(ratio * buyer.diagonal() + 1e-4 / len(buyer))
        return np.asarray(((1 - share) * reference + share * buyer + diagonal) / (1 + ratio))

    @cached_property
    def covariance_factor(self) -> FloatArray:
        """The transposed Cholesky factor of `covariance`."""
        return np.linalg.cholesky(self.covariance.astype(float)).T.astype(np.float32)

    @cached_property
    def pooled_row_count(self) -> float:
        """The weight of `covariance` in a group's own, in rows (Ledoit and Wolf, 2004)."""
        clusters = self.clusters[0]
        directions = clusters.directions
        parts = [directions[clusters.groups == index] for index in range(len(clusters.means))]
        # Centering gives the rows of a cluster a mean inner product of -1 / (size - 1).
        within = sum(
            np.sum((x @ x.T) ** 2) - len(x) ** 2 / (len(x) - 1) for x in parts if len(x) > 1
        )
        within /= max(sum(len(x) * (len(x) - 1) for x in parts), 1)
        overall = (np.sum((directions.T @ directions) ** 2) - len(directions)) / len(
            directions
        ) ** 2
        return 1 / max(float(within - overall), 1e-6)

    def partition_rows(
        self, groups: IntArray, group_count: int, *, by_source: bool = True
    ) -> Partition:
        """Describe `groups`. With `by_source`, the buyer's offset is no part of the variance."""
        masses = np.bincount(groups, self.weights, group_count + 1).astype(float)
        means = sum_groups(self.rows * self.weights[:, None], groups, group_count + 1)
        means /= np.maximum(masses, 1e-9)[:, None]
        cells = 2 * groups + (self.is_buyer & by_source)
        sizes = np.bincount(cells)[cells].astype(np.float32)
        offsets = self.rows - sum_groups(self.rows, cells, cells.max() + 1)[cells] / sizes[:, None]
        norms = np.sqrt(np.vecdot(offsets, offsets))
        offsets /= np.maximum(norms, 1e-6)[:, None]
        norms *= np.sqrt(sizes / np.maximum(sizes - 1, 1))
        return Partition(groups, masses[:-1], means[:-1], offsets, norms)
