"""The real rows that the exchange holds for a task. They supply what no release describes."""

from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from lattice_exchange.mixtures.geometry import sum_groups
from lattice_exchange.models.compilation import pack_floats
from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.valuation.simulation.coordinates import Coordinates
from lattice_exchange.valuation.simulation.row_operations import (
    compute_directions,
    sum_rows,
)

_CLUSTER_ROW_COUNT, _LLOYD_ROUND_COUNT = 100, 8
_DIAGONAL_ROWS_PER_COLUMN = 2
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


class Offsets(NamedTuple):
    """One group's rows, relative to the means of their cells.

    Attributes:
        directions: The offsets, scaled to given norms.
        norms: Their own norms, corrected for the fitted mean.
    """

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
    def cluster_norms(self) -> FloatArray:
        """The norms of the rows' offsets from the means of `clusters`."""
        return np.concatenate([offsets.norms for offsets in self._cluster_offsets])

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
        sources = self.measure_offsets(partition, self.is_buyer, 2, np.sqrt(self.weights))
        scatters = (x.directions.T @ x.directions for x in sources)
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
        parts = [offsets.directions for offsets in self._cluster_offsets]
        directions = np.vstack(parts)
        # Centering gives the rows of a cluster a mean inner product of -1 / (size - 1).
        total = sum(
            np.sum((x @ x.T) ** 2) - len(x) ** 2 / (len(x) - 1) for x in parts if len(x) > 1
        )
        within = total / max(sum(len(x) * (len(x) - 1) for x in parts), 1)
        overall = (np.sum((directions.T @ directions) ** 2) - len(directions)) / len(
            directions
        ) ** 2
        return 1 / max(float(within - overall), 1e-6)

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

    def measure_offsets(
        self,
        partition: Partition,
        groups: IntArray | BoolArray,
        group_count: int,
        scales: FloatArray,
    ) -> list[Offsets]:
        """Return the `Offsets` of each of `groups`. `scales` has each row's new norm."""
        sizes = np.bincount(partition.cells)[partition.cells].astype(np.float32)
        corrections, scales = np.sqrt(sizes / np.maximum(sizes - 1, 1)), pack_floats(scales)
        offsets = []
        for group in range(group_count):
            indices = np.flatnonzero(groups == group)
            directions, norms = compute_directions(
                self.rows, indices, partition.cell_means, partition.cells, scales
            )
            offsets.append(Offsets(directions, norms * corrections[indices]))
        return offsets

    @cached_property
    def _cluster_offsets(self) -> list[Offsets]:
        clusters, ones = self.clusters[0], np.ones(len(self.rows))
        return self.measure_offsets(clusters, clusters.groups, len(clusters.means), ones)
