"""Refuses rows that stand in for missing images, which would be trained on and scored as images.

A placeholder is constant, or far more frequent than the other rows of its class. Rows of discrete
features can be either by chance, so it must also differ from nearly all other rows in many
features. See journal/input-checks.md.
"""

from typing import NamedTuple, Self

import numpy as np

from lattice_exchange.models.compilation import Indices, Matrix, compile_kernel
from lattice_exchange.models.half_precision import iterate_blocks
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

# A repeated row is this many times as frequent as the row of that rank in its class, or as the
# class's rarest. So a class may be oversampled, and may have several placeholders.
_MIN_COUNT_RATIO, _ORDINARY_RANK = 10, 8
_MAX_CANDIDATE_COUNT, _SAMPLE_ROW_COUNT = 16, 256
_MIN_DIFFERENT_FEATURE_COUNT, _MAX_SIMILAR_SHARE = 8, 0.02
_NAMED_ROW_COUNT = 3


class HashedRows(NamedTuple):
    """A table's features, and a 64-bit hash of each row."""

    features: FloatArray
    hashes: IntArray

    @classmethod
    def from_features(cls, features: FloatArray) -> Self:
        """Hash the values of `features`, whichever type they have."""
        shape, hashes = features.shape[1:], np.empty(len(features), np.int64)
        factors = np.random.default_rng(0).integers(2**62, size=shape) * 2 + 1
        for rows, block in iterate_blocks(features):
            hashes[rows] = _hash_rows(block, factors)
        return cls(features, hashes)


def require_no_placeholders(parameter: str, rows: HashedRows, labels: IntArray) -> None:
    """Raise `invalid_request` if the table `parameter` has a placeholder row."""
    features = rows.features
    _, first_indices, row_ids = np.unique(rows.hashes, return_index=True, return_inverse=True)
    constant_ids = np.unique(row_ids[_find_constant_rows(features)])
    candidate_ids = np.union1d(constant_ids, _find_repeated_ids(row_ids, labels))
    # The order of the hashes is random.
    sample = features[np.delete(first_indices, candidate_ids)[:_SAMPLE_ROW_COUNT]]
    if not len(sample):
        return
    order = np.argsort(-np.bincount(row_ids)[candidate_ids], kind="stable")
    for row_id in candidate_ids[order][:_MAX_CANDIDATE_COUNT]:
        different_counts = np.count_nonzero(sample != features[first_indices[row_id]], axis=1)
        if np.mean(different_counts < _MIN_DIFFERENT_FEATURE_COUNT) <= _MAX_SIMILAR_SHARE:
            is_constant = row_id in constant_ids
            numbers = 1 + np.flatnonzero(np.isin(row_ids, constant_ids if is_constant else row_id))
            cause = "have one value in every feature" if is_constant else "have equal features"
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"{len(numbers)} of the {len(features)} {parameter} rows {cause} (first data rows "
                f"{', '.join(map(str, numbers[:_NAMED_ROW_COUNT]))}), as placeholders for missing "
                "or failed images do: remove them, or extract their features again",
            )


@compile_kernel
def _hash_rows(rows: Matrix, factors: Indices) -> IntArray:
    """Return sums of products modulo 2**64. The shift brings a difference in sign to a low bit."""
    hashes = np.empty(len(rows), np.int64)
    for row in range(len(rows)):
        total = 0
        for column in range(len(factors)):
            bits = np.int64(np.float32(rows[row, column]).view(np.uint32))
            total += factors[column] * (bits ^ bits >> 20)
        hashes[row] = total
    return hashes


def _find_constant_rows(features: FloatArray) -> IntArray:
    """Return the indices of the rows whose features are all equal."""
    indices, width = np.arange(len(features)), features.shape[1]
    for start, stop in ((1, 8), (8, 64), (64, width)):
        indices = indices[(features[indices, start:stop] == features[indices, :1]).all(axis=1)]
    return indices


def _find_repeated_ids(row_ids: IntArray, labels: IntArray) -> IntArray:
    """Return the distinct rows that are far more frequent than others of a class that has them."""
    counts, repeated_ids = np.bincount(row_ids), [row_ids[:0]]
    for label in np.unique(labels[counts[row_ids] >= _MIN_COUNT_RATIO]):
        class_ids = np.unique(row_ids[labels == label])
        ordinary_count = np.sort(counts[class_ids])[-min(_ORDINARY_RANK, len(class_ids))]
        repeated_ids.append(class_ids[counts[class_ids] >= _MIN_COUNT_RATIO * ordinary_count])
    return np.concatenate(repeated_ids)
