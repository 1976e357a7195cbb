"""The real rows that the exchange holds for a task. They supply what no release describes."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from scipy.linalg import qr

from lattice_exchange.mixtures.geometry import sum_groups
from lattice_exchange.models.compilation import pack_floats
from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.valuation.simulation.coordinates import MAX_WIDTH, Coordinates
from lattice_exchange.valuation.simulation.row_operations import measure_directions, sum_rows

_CLUSTER_ROW_COUNT, _LLOYD_ROUND_COUNT = 100, 8
_DIAGONAL_ROWS_PER_COLUMN = 2
_POOL_ROW_COUNT = MAX_WIDTH
_RESIDUAL_BAND_EDGES = (0, 64, 192, 448)


@dataclass(frozen=True)
class Partition:
    """Groups of the public rows. A cell is the part of a group from one source, or all of it.

    Attributes:
        groups: Each row's group, or `len(means)` for none.
        source_masses: Shape (2, group_count). The summed weights of the reference set's rows, and
            of the buyer's.
        source_sums: The same for the weighted rows.
        cells: Each row's cell.
    """

    groups: IntArray
    source_masses: FloatArray
    source_sums: FloatArray
    cells: IntArray
    cell_means: FloatArray

    @cached_property
    def masses(self) -> FloatArray:
        """The summed weight of each group's rows."""
        return np.asarray(self.source_masses.sum(axis=0))

    @cached_property
    def means(self) -> FloatArray:
        """The weighted mean of each group's rows."""
        return pack_floats(self.source_sums.sum(axis=0) / np.maximum(self.masses, 1e-9)[:, None])

    def compute_norm_corrections(self) -> FloatArray:
        """Return the factor that corrects the norm of each row's offset for its cell's mean."""
        sizes = np.bincount(self.cells)[self.cells].astype(np.float32)
        return np.sqrt(sizes / np.maximum(sizes - 1, 1))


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
    def cluster_norms(self) -> FloatArray:
        """The norms of the rows' offsets from the means of `clusters`."""
        return self._compute_directions(self.clusters[0], np.ones(len(self.rows)))[1]

    @cached_property
    def classes(self) -> Partition:
        """The partition by `labels`."""
        return self.partition_rows(self.labels, self.class_count)

    @cached_property
    def source_means(self) -> FloatArray:
        """The unweighted means of the reference set's rows, and of the buyer's."""
        return self.partition_rows(np.zeros_like(self.labels), 1).cell_means[:2]

    @cached_property
    def source_covariances(self) -> list[FloatArray]:
        """The within-cluster covariances of the reference set's and the buyer's directions."""
        clusters = self.clusters[0]
        partition = self.partition_rows(clusters.groups, len(clusters.means))
        directions = self._compute_directions(partition, np.sqrt(self.weights))[0]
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
    def pooled_directions(self) -> FloatArray:
        """Rows that resemble a normal sample, and whose second moment is exactly `covariance`."""
        shape = _POOL_ROW_COUNT, len(self.covariance)
        normals = np.random.default_rng(0).standard_normal(shape, np.float32)
        axes = qr(normals, mode="economic", check_finite=False)[0]
        return pack_floats(axes @ np.linalg.cholesky(len(axes) * self.covariance.astype(float)).T)

    @cached_property
    def pooled_row_count(self) -> float:
        """The weight of `covariance` in a group's own, in rows (Ledoit and Wolf, 2004)."""
        clusters = self.clusters[0]
        directions = self._compute_directions(clusters, np.ones(len(self.rows)))[0]
        parts = [directions[clusters.groups == group] for group in range(len(clusters.means))]
        # Centering gives the rows of a cluster a mean inner product of -1 / (size - 1).
        total = sum(
            np.sum((x @ x.T) ** 2) - len(x) ** 2 / (len(x) - 1) for x in parts if len(x) > 1
        )
        within = total / max(sum(len(x) * (len(x) - 1) for x in parts), 1)
        overall = (np.sum((directions.T @ directions) ** 2) - len(directions)) / len(
            directions
        ) ** 2
        return 1 / max(float(within - overall), 1e-6)

    def compute_statistics(self) -> None:
        """Compute the cached properties, so that a stored copy includes them."""
        for name, value in vars(PublicRows).items():
            if isinstance(value, cached_property):
                getattr(self, name)

    def partition_rows(
        self, groups: IntArray, group_count: int, *, by_source: bool = True
    ) -> Partition:
        """Describe `groups`. With `by_source`, the buyer's offset is no part of the variance."""
        cells, cell_count = 2 * groups.astype(np.int64) + self.is_buyer, 2 * (group_count + 1)
        masses = np.bincount(cells, self.weights, cell_count).astype(float).reshape(-1, 2)[:-1].T
        sums = sum_rows(self.rows, cells, cell_count, self.weights)
        sums = sums.reshape(group_count + 1, 2, -1)[:-1].swapaxes(0, 1)
        cells = cells if by_source else cells - self.is_buyer
        sizes = np.maximum(np.bincount(cells, minlength=cell_count), 1)[:, None]
        cell_means = pack_floats(sum_rows(self.rows, cells, cell_count) / sizes)
        return Partition(groups, masses, sums, cells, cell_means)

    def _compute_directions(
        self, partition: Partition, scales: FloatArray
    ) -> tuple[FloatArray, FloatArray]:
        """Return the offsets from the cells' means with the norms `scales`, and their own norms."""
        means, cells = partition.cell_means, partition.cells
        norms, factors, _ = measure_directions(self.rows, means, cells, pack_floats(scales))
        directions = np.subtract(self.rows, means[cells])
        directions *= factors[:, None]
        return directions, norms * partition.compute_norm_corrections()
