"""A table's released moments with their variances, and the statistics that compare two tables."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Self

import numpy as np

from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.valuation.statistics.moments import ClassMoments
from lattice_exchange.valuation.statistics.sketch import NoisyMoments

# Covariances matter where the means have few entries, so wider tables use their leading features.
_MAX_COVARIANCE_DIMENSION = 48
_MIN_VARIANCE = 1e-12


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

    @classmethod
    def concatenate_tables(cls, parts: Sequence[Self]) -> Self:
        """Return the tables of all `parts`, in order."""
        fields = zip(*(vars(part).values() for part in parts), strict=True)
        return cls(*(np.concatenate(arrays, axis=1) for arrays in fields))

    def select_tables(self, indices: IntArray) -> Self:
        """Return the tables at `indices`."""
        return type(self)(*(array[:, indices] for array in vars(self).values()))

    @property
    def variances(self) -> FloatArray:
        """The total variance of one entry of `values`."""
        return np.maximum(self.noise_variances + self.sampling_variances, _MIN_VARIANCE)


@dataclass(frozen=True)
class Fingerprint:
    """What the clone test knows of one table.

    Attributes:
        anisotropy: The mean squared eigenvalue of the within-class covariance over its squared
            mean eigenvalue. Correlated features make the covariance entries less informative.
    """

    means: MomentEstimates
    covariances: MomentEstimates
    anisotropy: float


def build_fingerprint(released: NoisyMoments, denoised: ClassMoments) -> Fingerprint:
    """Combine the `released` moments with sampling variances that are taken from `denoised`."""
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
    rows, columns = np.triu_indices(width)
    # The noise on the diagonal has twice the variance.
    scales = np.where(rows == columns, 0.5**0.5, 1).astype(np.float32)
    covariances = MomentEstimates(
        np.ascontiguousarray(released.covariances[:, None, rows, columns] * scales),
        counts,
        released.covariance_variances[:, None],
        product_variances[:, None] * inverse_counts,
    )
    anisotropy = width * (denoised.shares @ squared_norms) / (denoised.shares @ squared_traces)
    return Fingerprint(means, covariances, float(anisotropy))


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
        entry_count = self.values.shape[2]
        sampling = np.maximum(self.sampling_variances, _MIN_VARIANCE)
        mean_squares = np.vecdot(self.values, self.values) / entry_count
        ratios = (mean_squares - self.noise_variances) / sampling
        signal_shares = sampling / (sampling + self.noise_variances)
        precisions = self.is_shared * entry_count / 2 * signal_shares**2
        totals = np.maximum(precisions.sum(axis=0), _MIN_VARIANCE)
        return (precisions * ratios).sum(axis=0) / totals, totals * self.residual_shares

    def remove_shift_and_scale(self) -> Self:
        """Subtract from each pair's differences the best offset and factor common to all classes.

        An offset of the means is a shift of the rows, and one of the covariances is added noise.
        A factor is a rescaling, which the clipping of noisier rows also causes.
        """
        variances = np.maximum(self.noise_variances + self.sampling_variances, _MIN_VARIANCE)
        weights = self.is_shared / variances
        weights = (weights / np.maximum(weights.sum(axis=0), _MIN_VARIANCE)).astype(np.float32)
        values, averages = (
            array - np.einsum("cp,cpe->pe", weights, array)
            for array in (self.values, self.averages)
        )
        energies = (weights * np.vecdot(averages, averages)).sum(axis=0)
        slopes = (weights * np.vecdot(values, averages)).sum(axis=0) / (energies + _MIN_VARIANCE)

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
