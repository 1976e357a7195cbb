"""Refuses a validation set that repeats training rows.

The buyer's own model has memorized such rows, so its baseline is too high and every gain too low.
See journal/input-checks.md for the choice of the two tests.
"""

import math

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree
from scipy.special import bdtrc

from lattice_exchange.exchange.market.placeholder_rows import HashedRows
from lattice_exchange.models.half_precision import expand_floats, iterate_blocks
from lattice_exchange.models.kernels import apply_linear_model
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

_FALSE_REFUSAL_PROBABILITY = 1e-6
# Collections hold a few images twice. This share raises a baseline by about one point at most.
_MAX_COPIED_SHARE = 0.01
# In typical deviations of a feature. It covers a copy in bfloat16 or with three decimal places.
_MAX_COPY_DISTANCE = 0.05
_PROJECTION_WIDTH = 8
# Two independent rows are practically never equal in this many features of this many values.
_MIN_CONTINUOUS_FEATURE_COUNT = 8
_MIN_CONTINUOUS_VALUE_COUNT = 32
_SAMPLE_ROW_COUNT = 1_000
# Where discrete rows are equal by chance, others differ from them in one or two variables.
_MIN_ISOLATION_FEATURE_COUNT = 4
_PROBE_ROW_COUNT = 16
_MAX_CROWDED_PROBE_SHARE = 0.25
_MIN_COMBINATION_SHARE = 0.25
# The centered copy of a block fits in a core's cache.
_BLOCK_VALUE_COUNT = 2**16


def require_distinct_rows(train_rows: HashedRows, validation_rows: HashedRows) -> None:
    """Raise `invalid_request` if more validation rows repeat training rows than chance explains."""
    train, validation = train_rows.features, validation_rows.features
    train_count, hashes = len(train), np.append(train_rows.hashes, validation_rows.hashes)
    _, first_indices, exact_ids = np.unique(hashes, return_index=True, return_inverse=True)
    # The order of the hashes is random, and independent of the split.
    sample = np.stack(
        [
            train[index] if index < train_count else validation[index - train_count]
            for index in first_indices[:_SAMPLE_ROW_COUNT]
        ]
    )
    sample = expand_floats(sample)
    copy_ids = _group_near_rows(_project_rows(train, validation, sample)[first_indices])[exact_ids]
    validation_ids = np.unique(exact_ids[train_count:])
    copied_ids = np.intersect1d(validation_ids, exact_ids[:train_count])
    usual_count = _MAX_COPIED_SHARE * len(validation_ids)
    probes = train[first_indices[copied_ids[:_PROBE_ROW_COUNT]]]
    if _is_overlap_significant(copy_ids, train_count) or (
        len(copied_ids) > usual_count + 3 * math.sqrt(usual_count)
        and len(sample) >= _MIN_CONTINUOUS_VALUE_COUNT
        and (
            _has_continuous_features(sample)
            or (
                not _has_few_variables(sample)
                and (
                    _has_fixed_copy_count(exact_ids, train_count)
                    or _are_rows_isolated(probes, train, validation)
                )
            )
        )
    ):
        is_repeated = np.isin(copy_ids[train_count:], copy_ids[:train_count])
        index = int(is_repeated.argmax())
        train_index = int(np.argmax(copy_ids == copy_ids[train_count + index]))
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"{is_repeated.sum()} of the {len(validation)} validation rows repeat a training row "
            f"(data row {index + 1} repeats data row {train_index + 1}), which inflates the "
            "baseline and hides gains: remove them, and split before any oversampling",
        )


def _project_rows(train: FloatArray, validation: FloatArray, sample: FloatArray) -> FloatArray:
    """Return a few coordinates whose distances estimate the rows' RMS standardized differences."""
    # Sorting rows is many times faster than `np.median`.
    columns = np.sort(np.ascontiguousarray(sample.T), axis=1)
    center = columns[:, len(sample) // 2]
    with np.errstate(over="ignore", invalid="ignore"):
        offsets = np.sort(np.abs(columns - center[:, None]), axis=1)
        ranks = len(sample) - 1 - np.count_nonzero(offsets, axis=1) // 2
        deviations = offsets[np.arange(len(center)), ranks].astype(float)
        directions = np.random.default_rng(0).standard_normal((len(center), _PROJECTION_WIDTH))
        directions /= np.where(deviations > 0, deviations, 1)[:, None] * math.sqrt(directions.size)
        weights = np.asfortranarray(directions, np.float32)
        blocks = (block for rows in (train, validation) for _, block in iterate_blocks(rows))
        points = np.hstack([apply_linear_model(weights, block - center) for block in blocks])
    return np.asarray(np.nan_to_num(points.T), float)


def _group_near_rows(points: FloatArray) -> IntArray:
    """Return a group index for each point, which it shares with a very near nearest neighbor."""
    # An approximate neighbor bounds the search time among densely packed points.
    _, neighbors = KDTree(points).query(points, 2, eps=1, distance_upper_bound=_MAX_COPY_DISTANCE)
    indices, ranks = np.nonzero(neighbors < len(points))
    edges = (np.ones(len(indices), bool), (indices, neighbors[indices, ranks]))
    graph = coo_array(edges, shape=(len(points), len(points)))
    return np.asarray(connected_components(graph, directed=False)[1])


def _is_overlap_significant(group_ids: IntArray, train_count: int) -> bool:
    """Return whether more groups span both sets than after a random split, by Chernoff's bound."""
    shared_count = len(np.intersect1d(group_ids[:train_count], group_ids[train_count:]))
    sizes, group_counts = np.unique(np.bincount(group_ids), return_counts=True)
    train_share = train_count / len(group_ids)
    probabilities = np.maximum(1 - train_share**sizes - (1 - train_share) ** sizes, 0)
    tilts = np.geomspace(0.01, 20, 64)
    log_moments = np.log1p(np.outer(np.expm1(tilts), probabilities)) @ group_counts
    return bool(min(log_moments - tilts * shared_count) < math.log(_FALSE_REFUSAL_PROBABILITY))


def _has_fixed_copy_count(row_ids: IntArray, train_count: int) -> bool:
    """Return whether too many rows that span both sets occur equally often.

    Under any distribution of independent rows, a row's count is about Poisson, so k is less likely
    than k - 1 and k + 1 together. Counts with a common divisor in the two sets are left out: they
    arise if each patient has several equal rows, and the split is by patient.
    """
    counts = np.bincount(row_ids)
    train_counts = np.bincount(row_ids[:train_count], minlength=len(counts))
    is_divided = np.gcd(train_counts, counts - train_counts) == 1
    histogram = np.bincount(counts, minlength=counts.max() + 2)
    observed = np.bincount(counts[is_divided], minlength=len(histogram))[2:-1]
    adjacent = histogram[1:-2] + histogram[3:]
    probabilities = bdtrc(observed - 1, observed + adjacent, 0.5)
    return bool((probabilities < _FALSE_REFUSAL_PROBABILITY).any())


def _are_rows_isolated(probes: FloatArray, train: FloatArray, validation: FloatArray) -> bool:
    """Return whether most `probes` differ from each unequal row in several features."""
    max_crowded_count = _MAX_CROWDED_PROBE_SHARE * len(probes)
    is_crowded = np.zeros(len(probes), bool)
    block_row_count = max(1, _BLOCK_VALUE_COUNT // probes.shape[1])
    for rows in (train, validation):
        for start in range(0, len(rows), block_row_count):
            counts = (rows[start : start + block_row_count, None] != probes).sum(axis=2)
            is_crowded |= ((counts > 0) & (counts < _MIN_ISOLATION_FEATURE_COUNT)).any(axis=0)
            if is_crowded.sum() > max_crowded_count:
                return False
    return bool(probes.shape[1] >= _MIN_CONTINUOUS_FEATURE_COUNT)


def _has_few_variables(sample: FloatArray) -> bool:
    """Return whether the distinct rows `sample` cover many combinations of a few features' values.

    Those features determine the others, as for products or for embeddings of categories.
    """
    row_count = len(sample)
    group_ids, group_count, combination_count = np.zeros(row_count, np.int64), 1, 1
    columns = (np.unique(values, return_inverse=True)[1] for values in sample.T)
    for value_ids in sorted(columns, key=np.max):
        keys, group_ids = np.unique(group_ids * row_count + value_ids, return_inverse=True)
        if len(keys) > group_count:
            group_count = len(keys)
            combination_count *= int(value_ids.max()) + 1
        if row_count < _MIN_COMBINATION_SHARE * combination_count:
            return False
    return True


def _has_continuous_features(sample: FloatArray) -> bool:
    sorted_values = np.sort(sample, axis=0)
    value_counts = 1 + np.count_nonzero(sorted_values[1:] != sorted_values[:-1], axis=0)
    feature_count = np.count_nonzero(value_counts >= _MIN_CONTINUOUS_VALUE_COUNT)
    return bool(feature_count >= _MIN_CONTINUOUS_FEATURE_COUNT)
