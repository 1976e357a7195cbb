"""Finds the few pairs of tables that need `are_copies`, from a quarter of their fingerprints.

Privacy noise dominates a covariance entry, so the test needs every entry but only 8 bits of each.
journal/market-index.md compares the alternatives.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.valuation.statistics.clones import compute_max_ratios
from lattice_exchange.valuation.statistics.fingerprints import (
    MIN_VARIANCE,
    Fingerprint,
    MomentEstimates,
    compute_class_precisions,
)
from lattice_exchange.valuation.statistics.noisy_copies import screen_means

# Pairs whose two largest classes disagree by this many times the expected variance are not tested.
_MAX_CANDIDATE_RATIO = 2.0
_MAX_PAIR_COUNT = 2_048
_MAX_CODE = np.iinfo(np.int8).max
# A match fails the screen only if quantization raises its ratio by this many deviations.
_QUANTIZATION_DEVIATION_COUNT = 6.0


class CopyStatistics(NamedTuple):
    """The versions of some tables: each current one, and then the table before each append.

    All arrays but `version_counts` have the first axes (version_count, class_count).

    Attributes:
        version_counts: Shape (table_count,).
        mean_scalars: The three other fields of the means' `MomentEstimates`, along the last axis.
        covariance_codes: The entries of the `WeightedCovariances`. Zero if they are absent.
        covariance_scalars: The fields of `_CovarianceScalars`, along the last axis.
    """

    version_counts: IntArray
    mean_values: FloatArray
    mean_scalars: FloatArray
    covariance_codes: NDArray[np.int8]
    covariance_scalars: FloatArray

    @classmethod
    def from_fingerprint(
        cls, fingerprint: Fingerprint, prefixes: Sequence[Fingerprint] = ()
    ) -> Self:
        """Return the statistics of one table, which was each of `prefixes` before an append."""
        versions = (fingerprint, *prefixes)
        means = [item.means for item in versions]
        values = np.array([x.values[:, 0] for x in means])
        scalars = np.array(
            [np.hstack([x.counts, x.noise_variances, x.sampling_variances]) for x in means]
        )
        codes, covariance_scalars = zip(*map(_quantize_covariances, versions), strict=True)
        entry_count = max(x.shape[1] for x in codes)
        padded = np.array([np.pad(x, ((0, 0), (0, entry_count - x.shape[1]))) for x in codes])
        return cls(np.array([len(versions)]), values, scalars, padded, np.array(covariance_scalars))

    def select_tables(self, indices: Sequence[int]) -> Self:
        """Return all versions of the tables at the ascending `indices`."""
        is_selected = np.isin(np.arange(len(self.version_counts)), indices)
        is_kept = is_selected.repeat(self.version_counts)
        arrays: list[NDArray[Any]] = [array[is_kept] for array in self[1:]]
        return type(self)(self.version_counts[is_selected], *arrays)

    def get_means(self) -> MomentEstimates:
        """Return the class means of all versions."""
        return MomentEstimates(self.mean_values.swapaxes(0, 1), *self.mean_scalars.T)


class _CovarianceScalars(NamedTuple):
    """`entry_counts` is 0 for a class that cannot be tested. The mean squares are over its entries.

    Attributes:
        steps: The value of one unit of a code.
        mean_squares: Of the quantized entries.
        squared_errors: The mean square of the quantization error.
    """

    entry_counts: FloatArray
    steps: FloatArray
    mean_squares: FloatArray
    squared_errors: FloatArray
    noise_variances: FloatArray
    sampling_variances: FloatArray
    anisotropies: FloatArray


def screen_pairs(rows: CopyStatistics, columns: CopyStatistics) -> BoolArray:
    """Return whether each table of `rows` may be a copy of each of `columns`, or its original.

    A pair's result depends on its two tables alone.
    """
    matches = _screen_all_means(rows.get_means(), columns.get_means())
    matches |= _screen_covariances(rows, columns)
    for axis, counts in enumerate((rows.version_counts, columns.version_counts)):
        matches = np.logical_or.reduceat(matches, counts.cumsum() - counts, axis=axis)
    return matches


def _quantize_covariances(fingerprint: Fingerprint) -> tuple[NDArray[np.int8], FloatArray]:
    class_count = len(fingerprint.sample_counts)
    if (weighted := fingerprint.weighted_covariances) is None:
        scalars = np.zeros((class_count, len(_CovarianceScalars._fields)))
        return np.zeros((class_count, 0), np.int8), scalars
    estimates = weighted.estimates
    values = estimates.values[:, 0].astype(np.float64)
    steps = np.abs(values).max(axis=1, initial=MIN_VARIANCE) / _MAX_CODE
    codes = np.rint(values / steps[:, None])
    scalars = np.column_stack(
        _CovarianceScalars(
            entry_counts=values.shape[1] * (estimates.counts[:, 0] > 0),
            steps=steps,
            mean_squares=np.mean(codes**2, axis=1) * steps**2,
            squared_errors=np.mean((codes * steps[:, None] - values) ** 2, axis=1),
            noise_variances=estimates.noise_variances[:, 0],
            sampling_variances=estimates.sampling_variances[:, 0],
            anisotropies=np.full(class_count, weighted.anisotropy),
        )
    )
    return codes.astype(np.int8), scalars


def _screen_covariances(rows: CopyStatistics, columns: CopyStatistics) -> BoolArray:
    """Apply `compute_ratios`, with the quantization error as further noise of a known variance."""
    first = _CovarianceScalars(*rows.covariance_scalars.T[..., None])
    second = _CovarianceScalars(*columns.covariance_scalars.T[:, :, None])
    entry_counts = np.minimum(first.entry_counts, second.entry_counts)
    if not entry_counts.any():
        return np.zeros(entry_counts.shape[1:], bool)
    class_codes = zip(*(x.covariance_codes.swapaxes(0, 1) for x in (rows, columns)), strict=True)
    products = np.array([x.astype(np.float32) @ y.astype(np.float32).T for x, y in class_codes])
    divisors, errors = np.maximum(entry_counts, 1), first.squared_errors + second.squared_errors
    mean_squares = first.mean_squares + second.mean_squares - errors
    mean_squares -= 2 * first.steps * second.steps * products / divisors
    noise = first.noise_variances + second.noise_variances
    sampling = np.maximum(first.sampling_variances + second.sampling_variances, MIN_VARIANCE)
    class_precisions = compute_class_precisions(entry_counts, noise, sampling)
    precisions = np.maximum(class_precisions.sum(axis=0), MIN_VARIANCE)
    weights = class_precisions / precisions / sampling
    errors = np.maximum(errors, (first.steps**2 + second.steps**2) / 12)
    variances = errors * (4 * np.maximum(mean_squares, noise) + 2 * errors) / divisors
    margins = _QUANTIZATION_DEVIATION_COUNT * np.sqrt((weights**2 * variances).sum(axis=0))
    anisotropies = np.maximum(first.anisotropies, second.anisotropies)[0]
    max_ratios = compute_max_ratios(precisions / np.maximum(anisotropies**2, MIN_VARIANCE))
    ratios = (weights * (mean_squares - noise)).sum(axis=0)
    return np.asarray(ratios - margins < max_ratios)


def _screen_all_means(rows: MomentEstimates, columns: MomentEstimates) -> BoolArray:
    is_candidate = _screen_directions(rows, columns) & _screen_directions(columns, rows).T
    row_indices, column_indices = np.nonzero(is_candidate)
    for start in range(0, len(row_indices), _MAX_PAIR_COUNT):
        first, second = (x[start : start + _MAX_PAIR_COUNT] for x in (row_indices, column_indices))
        is_candidate[first, second] = screen_means(
            rows.select_tables(first), columns.select_tables(second)
        )
    return is_candidate


def _screen_directions(rows: MomentEstimates, columns: MomentEstimates) -> BoolArray:
    """Return whether each table of `columns` agrees with each of `rows` on its largest classes.

    The direction from one class mean to another depends on neither a shift nor a scale.
    """
    class_count = len(rows.counts)
    lower_classes, upper_classes = np.sort(np.argsort(rows.counts, axis=0)[-2:], axis=0)
    pair_codes = lower_classes * class_count + upper_classes
    is_candidate = np.empty((len(pair_codes), columns.counts.shape[1]), bool)
    for pair_code in np.unique(pair_codes):
        indices = np.flatnonzero(pair_codes == pair_code)
        classes = divmod(pair_code, class_count)
        row_directions, row_margins = _compute_directions(rows, classes, indices)
        directions, margins = _compute_directions(columns, classes, slice(None))
        squared_sines = 1 - (row_directions @ directions.T) ** 2
        is_candidate[indices] = squared_sines < row_margins[:, None] + margins
    return is_candidate


def _compute_directions(
    means: MomentEstimates, classes: tuple[int, int], tables: IntArray | slice
) -> tuple[FloatArray, FloatArray]:
    """Return unit vectors between two class means, and the squared angles that errors explain."""
    first, second = ((label, tables) for label in classes)
    contrasts = (means.values[first] - means.values[second]).astype(np.float64)
    squared_norms = np.vecdot(contrasts, contrasts) + 1e-30
    variances = means.variances
    errors = contrasts.shape[1] * (variances[first] + variances[second]) / squared_norms
    has_both = (means.counts[first] > 0) & (means.counts[second] > 0)
    margins = np.where(has_both, _MAX_CANDIDATE_RATIO * errors, np.inf)
    return contrasts / np.sqrt(squared_norms)[:, None], margins
