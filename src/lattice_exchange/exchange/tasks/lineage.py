"""Which of a buyer's tasks train the same model, and so share their purchases."""

import hashlib
import math
import zlib
from typing import NamedTuple

import msgspec
import numpy as np

from lattice_exchange.exchange.tasks.row_index import RowIndex
from lattice_exchange.protocol.api import decode_features
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.arrays import FloatArray

_MAX_SUMMARY_COLUMN_COUNT = 128
_SCORE_FREQUENCY = 3
# In standard errors. Independent samples of one site differ by 1.4, and a rounded export by 0.01.
_MAX_MEAN_DISTANCE = 0.25
# One of n rows moves the means by up to 2.5 / sqrt(n), which is allowed up to the second value.
_MAX_ROW_DISTANCE, _MAX_SMALL_TABLE_DISTANCE = 2.5, 0.4
# Adding or removing this share of the rows moves the means by about 0.2 standard errors.
_MAX_ROW_COUNT_CHANGE_SHARE = 0.03
# Each other row count is one more key to read.
_MAX_ROW_COUNT_CHANGE = 100
_ROW_HASH_COUNT = 128
# With more repetitions, different tables can have nested rows: discrete ones, or bootstrap samples.
_MIN_DISTINCT_ROW_SHARE = 0.9
# Multiples of the 90th percentile of the rows' distances from their median.
_OUTLIER_DISTANCE_RANGE = (5, 10)


class TrainingSummary(NamedTuple):
    """Identifies a training set in any row order, after rounding, and after a change of few rows.

    Attributes:
        shape_id: A hash of the model's kind, the partition of the classes, and the table's shape.
        means: Those of evenly spaced feature columns, and of a cosine of their standard scores.
            They omit outlier rows, which would hide any difference between the other rows.
        standard_errors: Those of `means`.
        max_distance: The distance of `means`, in standard errors, up to which two sets are equal.
        nearby_shape_ids: The `shape_id` of the table with a few rows more or fewer.
        row_hashes: The smallest hashes of the distinct rows, as little-endian uint32, or none.
        row_index: The distinct rows, or None without `row_hashes`.
    """

    shape_id: str
    means: FloatArray
    standard_errors: FloatArray
    max_distance: float
    nearby_shape_ids: tuple[str, ...]
    row_hashes: bytes
    row_index: RowIndex | None
    row_count: int

    @property
    def row_sample(self) -> bytes:
        """The `encoded_sample` of `row_index`, or no bytes."""
        return self.row_index.encoded_sample if self.row_index else b""

    @property
    def encoded_means(self) -> bytes:
        """`means` as little-endian float64."""
        return self.means.astype("<f8").tobytes()

    def has_same_rows(self, encoded_means: bytes) -> bool:
        """Compare with the `encoded_means` of a summary with the same or a nearby `shape_id`."""
        differences = self.means - np.frombuffer(encoded_means, "<f8")
        if not (is_variable := self.standard_errors > 0).any():
            return not differences.any()
        distances = np.abs(differences[is_variable]) / self.standard_errors[is_variable]
        # Rounding can move a nearly constant column by many standard errors.
        return bool(np.quantile(distances, 0.75) <= self.max_distance)

    def has_nested_rows(self, row_hashes: bytes) -> bool:
        """Return whether this set contains the one with `row_hashes`, or is contained in it.

        A few added rows move `means` beyond `max_distance` if they are alike, as in one class.
        """
        if not (self.row_hashes and row_hashes):
            return False
        union = np.unique(np.frombuffer(self.row_hashes + row_hashes, "<u4"))
        return union[:_ROW_HASH_COUNT].astype("<u4").tobytes() in (self.row_hashes, row_hashes)

    def has_rounded_nested_rows(self, row_sample: bytes, row_count: int) -> bool:
        """Like `has_nested_rows`, up to rounding, for the set with `row_sample` and `row_count`.

        For equal row counts, `has_same_rows` decides.
        """
        if self.row_index is None or not row_sample or row_count == self.row_count:
            return False
        removed_row_count = max(row_count - self.row_count, 0)
        return self.row_index.contains_sample(row_sample, removed_row_count, self.max_distance)

    def derive_new_lineage_id(self) -> str:
        """Return the ID of the lineage that this training set starts."""
        digest = hashlib.sha256(self.shape_id.encode() + self.encoded_means)
        return f"lineage_{digest.hexdigest()[:32]}"


def get_partition(label_groups: dict[str, list[str]] | None) -> list[list[str]] | None:
    """Return the classes of each of the resolved `label_groups`, whatever the groups' names.

    Groups of one class each only rename the classes, so they give None, as no groups do.
    """
    if label_groups is None or all(len(classes) == 1 for classes in label_groups.values()):
        return None
    return sorted(label_groups.values())


def summarize_training_set(
    request: TaskRequest, label_groups: dict[str, list[str]] | None
) -> TrainingSummary:
    """Summarize a valid `request` with its resolved `label_groups`.

    The names, the penalty, the metric and the validation set barely change the delivered model.
    """
    features = decode_features(request.train, "train")
    partition, (row_count, width) = get_partition(label_groups), features.shape

    def derive_shape_id(count: int) -> str:
        content = msgspec.msgpack.encode([request.model.kind, partition, (count, width)])
        return hashlib.sha256(content).hexdigest()[:32]

    max_change = min(math.ceil(_MAX_ROW_COUNT_CHANGE_SHARE * row_count), _MAX_ROW_COUNT_CHANGE)
    nearby_counts = range(row_count - max_change, row_count + max_change + 1)
    columns = features[:, :: math.ceil(features.shape[1] / _MAX_SUMMARY_COLUMN_COUNT)]
    weights = _compute_inlier_weights(columns)
    columns, weights = columns[weights > 0], weights[weights > 0]
    # All centered or standardized tables have equal means, but not those of this function.
    means, deviations = _compute_moments(columns, weights)
    scores = (columns - means) / np.maximum(deviations, np.finfo(np.float32).tiny)
    columns = np.hstack([columns, np.cos(_SCORE_FREQUENCY * scores, dtype=np.float32)])
    means, deviations = _compute_moments(columns, weights)
    row_distance = _MAX_ROW_DISTANCE / math.sqrt(row_count)
    return TrainingSummary(
        derive_shape_id(row_count),
        means,
        deviations / math.sqrt(weights.sum()),
        max(_MAX_MEAN_DISTANCE, min(row_distance, _MAX_SMALL_TABLE_DISTANCE)),
        tuple(derive_shape_id(count) for count in nearby_counts if count != row_count),
        *_index_distinct_rows(features),
        row_count,
    )


def _compute_inlier_weights(features: FloatArray) -> FloatArray:
    """Return 1 for an ordinary row and 0 for an outlier, with no step for rounding to cross."""
    rows = features.astype(float)
    distances = np.linalg.norm(rows - np.median(rows, axis=0), axis=1)
    scale = np.quantile(distances, 0.9) or math.inf
    return np.asarray(np.interp(distances / scale, _OUTLIER_DISTANCE_RANGE, (1, 0)))


def _compute_moments(columns: FloatArray, weights: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the weighted mean and standard deviation of each column."""
    means = np.average(columns, axis=0, weights=weights)
    # A rounding error in the mean would give a constant column a nonzero standard deviation.
    means = np.clip(means, columns.min(axis=0), columns.max(axis=0))
    return means, np.sqrt(np.average((columns - means) ** 2, axis=0, weights=weights))


def _index_distinct_rows(features: FloatArray) -> tuple[bytes, RowIndex | None]:
    hashes, indices = np.unique([zlib.crc32(row.data) for row in features], return_index=True)
    if len(hashes) < _MIN_DISTINCT_ROW_SHARE * len(features):
        return b"", None
    return hashes[:_ROW_HASH_COUNT].astype("<u4").tobytes(), RowIndex(features[indices])


def derive_lineage_id(request: TaskRequest, label_groups: dict[str, list[str]] | None) -> str:
    """Return the lineage of a task of release 0.1.0, which stored none. Payments name this ID."""
    signature = _compute_signature(decode_features(request.train, "train"))
    content = msgspec.msgpack.encode([request.model.kind, label_groups, signature])
    return f"lineage_{hashlib.sha256(content).hexdigest()[:32]}"


def _compute_signature(features: FloatArray) -> list[int]:
    """Return the row count, and the extreme columns of two rows that are extreme on one axis."""
    if not (features.size and np.isfinite(features).all()):
        return []  # Task validation refuses the table.
    direction = np.cos(np.arange(features.shape[1]) ** 2)
    projections = np.einsum("rc,c->r", features, direction)
    extreme_rows = features[[projections.argmin(), projections.argmax()]]
    offsets = extreme_rows.mean(axis=0, dtype=float) - features.mean(axis=0, dtype=float)
    return [len(features), int(offsets.argmin()), int(offsets.argmax())]
