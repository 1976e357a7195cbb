"""A table's released moments with their variances, and the statistics that compare two tables."""

from dataclasses import dataclass, replace
from typing import Self

import numpy as np

from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.valuation.statistics.moments import ClassMoments
from lattice_exchange.valuation.statistics.sketch import NoisyMoments

# Covariances matter where the means have few entries, so wider tables use their leading features.
_MAX_CHANCE_DEVIATION_COUNT = 4.0
_MAX_COVARIANCE_DIMENSION = 48
MIN_VARIANCE = 1e-12
# With less, even an exact copy is under five standard deviations from an independent table.
_MIN_WEIGHTED_PRECISION = 25.0


@dataclass(frozen=True)
class MomentEstimates:
    """One moment of each class of several tables, as released.

    Attributes:
        values: Shape (class_count, table_count, entry_count).
        counts: Shape (class_count, table_count), as are the fields below. Zero if absent.
        noise_variances: What privacy noise adds to the variance of one entry of `values`.
        sampling_variances: What sampling adds to it.
    """

    values: FloatArray
    counts: FloatArray
    noise_variances: FloatArray
    sampling_variances: FloatArray

    def select_tables(self, indices: IntArray) -> Self:
        """Return the tables at `indices`."""
        return type(self)(*(array[:, indices] for array in vars(self).values()))

    @property
    def variances(self) -> FloatArray:
        """The total variance of one entry of `values`."""
        return np.maximum(self.noise_variances + self.sampling_variances, MIN_VARIANCE)


@dataclass(frozen=True)
class WeightedCovariances:
    """One table's whole covariances, weighted towards the directions with the most variance.

    Attributes:
        estimates: Their values are relative to the reference set's, which suits quantization.
        anisotropy: The factor by which unequal variances of the entries raise a ratio's deviation.
        rank: The effective number of directions in which a class's rows vary.
    """

    estimates: MomentEstimates
    anisotropy: float
    rank: float


@dataclass(frozen=True)
class Fingerprint:
    """What the clone test knows of one table.

    Attributes:
        anisotropy: The mean squared eigenvalue of the within-class covariance over its squared
            mean eigenvalue. Correlated features make the covariance entries less informative.
        sample_counts: Shape (class_count,). The rows behind the moments, erased ones included.
        weighted_covariances: None if they are too noisy to show a copy by themselves.
    """

    means: MomentEstimates
    covariances: MomentEstimates
    anisotropy: float
    sample_counts: FloatArray
    weighted_covariances: WeightedCovariances | None

    def has_equal_class_means(self) -> bool:
        """Return whether sampling and privacy noise explain how two or more classes differ."""
        is_listed = self.means.counts[:, 0] > 0
        means, weights = self.means.values[is_listed, 0], 1 / self.means.variances[is_listed, 0]
        if (freedom := (len(means) - 1) * means.shape[1]) <= 0:
            return False
        statistic = weights @ np.square(means - weights @ means / weights.sum()).sum(axis=1)
        deviation = np.sqrt(2 * freedom * self.anisotropy)
        return bool(statistic < freedom + _MAX_CHANCE_DEVIATION_COUNT * deviation)

    def remove_covariances(self) -> Self:
        """Return the fingerprint without the entries that only the clone test reads."""
        covariances = replace(self.covariances, values=self.covariances.values[..., :0])
        return replace(self, covariances=covariances, weighted_covariances=None)

    def scale_sampling_variances(self, factors: FloatArray) -> Self:
        """Multiply the sampling variances of each class by its entry of `factors`."""

        def scale_estimates(item: MomentEstimates) -> MomentEstimates:
            return replace(item, sampling_variances=item.sampling_variances * factors[:, None])

        weighted = self.weighted_covariances
        return replace(
            self,
            means=scale_estimates(self.means),
            covariances=scale_estimates(self.covariances),
            weighted_covariances=weighted
            and replace(weighted, estimates=scale_estimates(weighted.estimates)),
        )


def build_fingerprint(
    released: NoisyMoments, denoised: ClassMoments, reference: ClassMoments | None = None
) -> Fingerprint:
    """Combine the `released` moments with sampling variances that are taken from `denoised`.

    Args:
        reference: The reference set's moments. Without them, there are no `weighted_covariances`.
    """
    counts, dimension = released.counts[:, None], released.means.shape[1]
    sample_counts = counts if released.sample_counts is None else released.sample_counts[:, None]
    inverse_counts = 1 / np.maximum(sample_counts, 1)
    means = MomentEstimates(
        released.means[:, None],
        counts,
        released.mean_variances[:, None],
        np.einsum("cii->c", denoised.covariances)[:, None] / dimension * inverse_counts,
    )
    width = min(dimension, _MAX_COVARIANCE_DIMENSION)
    leading = denoised.covariances[:, :width, :width]
    # For any distribution, the variances of a row's products sum to at least trace^2 - norm^2.
    squared_traces = np.einsum("cii->c", leading) ** 2
    squared_norms = np.einsum("cij,cij->c", leading, leading)
    product_variances = (squared_traces - squared_norms) / (width * (width + 1))
    covariances = MomentEstimates(
        _list_entries(released.covariances, width),
        counts,
        released.covariance_variances[:, None],
        product_variances[:, None] * inverse_counts,
    )
    anisotropy = width * (denoised.shares @ squared_norms) / (denoised.shares @ squared_traces)
    sample_counts = sample_counts[:, 0] * (released.counts > 0)
    weighted = _weight_covariances(released, reference, sample_counts) if reference else None
    return Fingerprint(means, covariances, float(anisotropy), sample_counts, weighted)


def compute_class_precisions(
    entry_counts: FloatArray | IntArray, noise_variances: FloatArray, sampling_variances: FloatArray
) -> FloatArray:
    """Return the inverse variance of each class's ratio. See `MomentDifferences`."""
    sampling = np.maximum(sampling_variances, MIN_VARIANCE)
    return np.asarray(entry_counts / 2 * (sampling / (sampling + noise_variances)) ** 2)


def _list_entries(matrices: FloatArray, width: int) -> FloatArray:
    """Return the upper triangles of the leading `width` features as `MomentEstimates.values`."""
    rows, columns = np.triu_indices(width)
    # The noise on the diagonal has twice the variance.
    scales = np.where(rows == columns, 0.5**0.5, 1).astype(np.float32)
    return np.ascontiguousarray(matrices[:, None, rows, columns] * scales)


def _weight_covariances(
    released: NoisyMoments, reference: ClassMoments, sample_counts: FloatArray
) -> WeightedCovariances | None:
    """Weight each direction by its variance in `reference`, which no table's noise affects.

    Privacy noise can be many times the sampling error here, so neither variance uses a prior.
    """
    roots, weights = reference.covariance_roots, reference.covariances.astype(np.float64)
    matrices, dimension = roots @ released.covariances @ roots, roots.shape[1]
    weight_traces, weight_norms = np.einsum("cii->c", weights), (weights**2).sum(axis=(1, 2))
    noise = released.covariance_variances * (weight_traces**2 + weight_norms)
    # Subtracting the outer product of a noisy mean adds noise along that mean.
    directions = np.einsum("cij,cj->ci", weights, released.means)
    mean_terms = np.vecdot(directions, released.means) * weight_traces
    noise += 2 * released.mean_variances * (mean_terms + np.vecdot(directions, directions))
    squared_traces = np.einsum("cii->c", matrices, dtype=np.float64) ** 2 + MIN_VARIANCE
    squared_norms = (matrices.astype(np.float64) ** 2).sum(axis=(1, 2)) - noise
    ranks = np.clip(squared_traces / np.maximum(squared_norms, MIN_VARIANCE), 1, dimension)
    sampling = squared_traces * (1 - 1 / ranks) / np.maximum(sample_counts, 1)
    signal_shares = (sample_counts > 0) * sampling / np.maximum(sampling + noise, MIN_VARIANCE)
    noise_ranks = weight_traces**2 / np.maximum(weight_norms, MIN_VARIANCE)
    spreads = signal_shares / ranks + (1 - signal_shares) / np.maximum(noise_ranks, 1)
    precisions = (signal_shares / spreads / 2) ** 2
    if precisions.sum() < _MIN_WEIGHTED_PRECISION:
        return None
    entry_count = dimension * (dimension + 1)
    estimates = MomentEstimates(
        _list_entries(matrices - roots @ reference.covariances @ roots, dimension),
        released.counts[:, None],
        noise[:, None] / entry_count,
        sampling[:, None] / entry_count,
    )
    anisotropy = dimension * np.average(spreads, weights=signal_shares**2)
    return WeightedCovariances(estimates, anisotropy, np.average(ranks, weights=precisions))


@dataclass(frozen=True)
class MomentDifferences:
    """The differences between the moments of pairs of tables.

    Attributes:
        values: Shape (class_count, pair_count, entry_count).
        averages: The precision-weighted average of each pair, whose error is uncorrelated with
            that of `values`.
        is_shared: Shape (class_count, pair_count): whether both tables have the class.
        noise_variances: What privacy noise adds to the variance of one entry of `values`.
        sampling_variances: What sampling adds to it, if the tables are independent.
        residual_shares: Shape (pair_count,): the share of the degrees of freedom not yet fitted.
    """

    values: FloatArray
    averages: FloatArray
    is_shared: BoolArray
    noise_variances: FloatArray
    sampling_variances: FloatArray
    residual_shares: FloatArray

    @classmethod
    def from_estimates(cls, first: MomentEstimates, second: MomentEstimates) -> Self:
        """Subtract each table of `second` from the table of `first` at the same index."""
        values = first.values - second.values
        first_shares = second.variances / (first.variances + second.variances)
        return cls(
            values,
            second.values + first_shares[..., None].astype(np.float32) * values,
            (first.counts > 0) & (second.counts > 0),
            first.noise_variances + second.noise_variances,
            first.sampling_variances + second.sampling_variances,
            np.ones(values.shape[1]),
        )

    def compute_ratios(self) -> tuple[FloatArray, FloatArray]:
        """Return a statistic for each pair, and the inverse of its variance.

        The statistic is the excess of the squared difference over the privacy noise, as a share of
        the sampling variance: 0 for copies, and 1 or more for independent tables.
        """
        mean_squares = np.vecdot(self.values, self.values) / self.values.shape[2]
        sampling = np.maximum(self.sampling_variances, MIN_VARIANCE)
        ratios = (mean_squares - self.noise_variances) / sampling
        precisions = self.compute_class_precisions()
        totals = np.maximum(precisions.sum(axis=0), MIN_VARIANCE)
        return (precisions * ratios).sum(axis=0) / totals, totals * self.residual_shares

    def compute_class_precisions(self) -> FloatArray:
        """Return each class's weight in `compute_ratios`, of shape (class_count, pair_count)."""
        entry_counts = self.is_shared * self.values.shape[2]
        return compute_class_precisions(entry_counts, self.noise_variances, self.sampling_variances)

    def remove_shift_and_scale(self) -> Self:
        """Subtract from each pair's differences the best offset and factor common to all classes.

        An offset of the means is a shift of the rows, and one of the covariances is added noise.
        A factor is a rescaling, which the clipping of noisier rows also causes.
        """
        variances = np.maximum(self.noise_variances + self.sampling_variances, MIN_VARIANCE)
        weights = self.is_shared / variances
        weights = (weights / np.maximum(weights.sum(axis=0), MIN_VARIANCE)).astype(np.float32)
        values, averages = (
            array - np.einsum("cp,cpe->pe", weights, array)
            for array in (self.values, self.averages)
        )
        energies = (weights * np.vecdot(averages, averages)).sum(axis=0)
        slopes = (weights * np.vecdot(values, averages)).sum(axis=0) / (energies + MIN_VARIANCE)

        def propagate_variances(variances: FloatArray) -> FloatArray:
            return np.asarray(variances * (1 - 2 * weights) + (weights**2 * variances).sum(axis=0))

        class_counts = self.is_shared.sum(axis=0)
        return replace(
            self,
            values=values - slopes[:, None] * averages,
            averages=averages,
            is_shared=self.is_shared & (class_counts > 1),
            noise_variances=propagate_variances(self.noise_variances),
            sampling_variances=propagate_variances(self.sampling_variances),
            residual_shares=1 - 1 / np.maximum(class_counts, 2),
        )
