"""Validation metrics in percentage points, averaged over the classes that have rows."""

import math
from dataclasses import dataclass
from typing import Self

import numpy as np

from lattice_exchange.models.compilation import (
    Indices,
    Matrix,
    MutableVector,
    Vector,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.kernels import mark_correct_rows
from lattice_exchange.models.network import compute_precise_softmax
from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.protocol.specs import (
    DETECTION_METRICS,
    PARTIAL_AUROC_SENSITIVITY,
    RANKING_METRICS,
    Metric,
    OperatingPoint,
)

# The share of the positive rows, those with the lowest scores, that `partial_auroc` reads.
PARTIAL_AUROC_TAIL_SHARE = 1 - PARTIAL_AUROC_SENSITIVITY
# It keeps odds and their logarithms finite, and is below every `compute_precise_softmax`.
_MIN_LIKELIHOOD = 1e-300


@dataclass(frozen=True)
class Scorer:
    """Scores many models on one set of labels.

    Models are given as `likelihoods` of shape (class_count, row_count): class probabilities, each
    column up to a positive factor. With `is_normalized`, each class's values rank the rows as they
    are given, so they may be any increasing function of its probabilities. Logits must go through
    `compute_likelihoods`, since a float32 softmax ties confident rows.

    Attributes:
        labels: Class indices in increasing order.
        class_slices: The rows of each class that occurs.
        row_weights: Each row's share of the metric; they sum to 1.
        operating_point: Where sensitivity is measured.
        positive_class: That of a detection metric. The other classes' rows have no weight.
    """

    metric: Metric
    labels: IntArray
    class_slices: dict[int, slice]
    row_weights: FloatArray
    operating_point: OperatingPoint | None = None
    positive_class: int | None = None

    @classmethod
    def from_sorted_labels(
        cls, labels: IntArray, metric: Metric, operating_point: OperatingPoint | None = None
    ) -> Self:
        """Build a scorer for `labels`, which must be in increasing order."""
        if np.any(labels[1:] < labels[:-1]):
            raise ValueError("labels must be in increasing order")
        positive_class = None
        if metric in DETECTION_METRICS:
            if operating_point is None:
                raise ValueError(f"the metric {metric!r} needs an operating_point")
            positive_class = operating_point.positive_class
        classes, starts, counts = np.unique(labels, return_index=True, return_counts=True)
        class_slices = {
            int(label): slice(int(start), int(start + count))
            for label, start, count in zip(classes, starts, counts, strict=True)
        }
        weights = np.ones(len(labels)) if metric == "accuracy" else np.repeat(1 / counts, counts)
        if positive_class is not None:
            weights *= labels == positive_class
        row_weights = (weights / weights.sum()).astype(np.float32)
        point = operating_point if metric == "sensitivity" else None
        labels = np.ascontiguousarray(labels, np.int64)
        return cls(metric, labels, class_slices, row_weights, point, positive_class)

    def compute_score(self, likelihoods: FloatArray, *, is_normalized: bool = False) -> float:
        """Return the metric. AUROC is the mean of the one-against-rest areas."""
        values = self.score_rows(likelihoods, is_normalized=is_normalized)
        return 100 * float(values @ self.row_weights)

    def score_logits(self, logits: FloatArray) -> float:
        """Return `compute_score` for the softmax of `logits`."""
        return self.compute_score(self.compute_likelihoods(logits))

    def compute_likelihoods(self, logits: FloatArray) -> FloatArray:
        """Return the softmax of `logits` for a ranking metric. Any other reads only the maxima."""
        return compute_precise_softmax(logits) if self.metric in RANKING_METRICS else logits

    def score_rows(self, likelihoods: FloatArray, *, is_normalized: bool = False) -> FloatArray:
        """Return a value for each row; their mean under `row_weights` is the metric.

        They are in [0, 1], except for `partial_auroc` and `average_precision`. Those are no means
        over rows, so a value is the metric plus the row's influence on it.
        """
        if (label := self.positive_class) is not None:
            scores = likelihoods[label] if is_normalized else _compute_odds(likelihoods, label)
            if self.operating_point is not None:
                return self._find_detected_rows(scores, self.operating_point).astype(np.float32)
            return self._score_positive_rows(scores, self.class_slices[label])
        if self.metric != "auroc":
            return self._mark_correct_rows(likelihoods)
        class_scores = likelihoods.copy() if is_normalized else _compute_log_odds(likelihoods)
        class_scores = pack_floats(class_scores)
        placements = np.empty(len(self.labels), dtype=np.float32)
        for label, rows in self.class_slices.items():
            values = class_scores[label]
            placements[rows], values[rows] = values[rows], np.inf
            values.sort()
            _rank_values(placements[rows], values[: rows.start - rows.stop])
        return placements

    def compute_negative_influences(self, likelihoods: FloatArray) -> FloatArray:
        """Return how much each negative row lowers `partial_auroc` or `average_precision`.

        Those rows have no weight in `score_rows`, but their sampling error moves both metrics.
        The result is a single zero for any other metric.
        """
        if self.positive_class is None or self.operating_point is not None:
            return np.zeros(1)
        scores = _compute_odds(likelihoods, self.positive_class)
        rows = self.class_slices[self.positive_class]
        positives, negatives = np.sort(scores[rows]), np.delete(scores, rows)
        if self.metric == "partial_auroc":
            heights = _compute_tail_heights(len(positives))
            losses = heights / heights.sum() / len(negatives)
        else:
            true_counts, false_counts = _count_detections(positives, np.sort(negatives))
            losses = true_counts / (true_counts + false_counts) ** 2 / len(positives)
        # A negative row costs each positive row that it outranks.
        return np.asarray(np.r_[0, losses.cumsum()][positives.searchsorted(negatives, "right")])

    def find_correct_rows(self, likelihoods: FloatArray) -> BoolArray:
        """Return whether each row's label has the largest likelihood. The lowest class wins a tie.

        Counting every tied class as correct would give a constant model a perfect score.
        """
        return self._mark_correct_rows(likelihoods).astype(bool)

    def _mark_correct_rows(self, likelihoods: FloatArray) -> FloatArray:
        if likelihoods.shape[1] != len(self.labels):
            raise ValueError(f"shape mismatch: {likelihoods.shape=}, {self.labels.shape=}")
        return _compute_outcomes(pack_floats(likelihoods), self.labels)

    def _score_positive_rows(self, scores: FloatArray, rows: slice) -> FloatArray:
        order = rows.start + np.argsort(scores[rows], kind="stable")
        compute_values = (
            _compute_area_values if self.metric == "partial_auroc" else _compute_precisions
        )
        values = np.zeros(len(scores), np.float32)
        values[order] = compute_values(scores[order], np.sort(np.delete(scores, rows)))
        return values

    def _find_detected_rows(self, scores: FloatArray, point: OperatingPoint) -> BoolArray:
        """Return whether each row is a true positive at the threshold of `point`."""
        is_positive = self.labels == point.positive_class
        threshold = select_threshold(scores[~is_positive], point.specificity)
        return np.asarray(is_positive & (scores > threshold))


def select_threshold(negative_scores: FloatArray, specificity: float) -> float:
    """Return the lowest score that a share `specificity` of `negative_scores` does not exceed."""
    rank = max(math.ceil(specificity * len(negative_scores) - 1e-9), 1) - 1
    return float(np.partition(negative_scores, rank)[rank])


def _compute_odds(likelihoods: FloatArray, label: int) -> FloatArray:
    """Odds keep the order of confident rows, whose float32 probabilities all round to 1."""
    others = np.delete(likelihoods, label, axis=0).sum(axis=0, dtype=np.float64)
    return np.asarray(likelihoods[label] / np.maximum(others, _MIN_LIKELIHOOD))


def _compute_log_odds(likelihoods: FloatArray) -> FloatArray:
    """Return the logarithm of `_compute_odds` for every class. It is in the range of float32."""
    # Subtracting a dominant class from the total would cancel the other classes' sum.
    others = np.full(likelihoods.shape, _MIN_LIKELIHOOD)
    for label in range(1, len(likelihoods)):
        np.add(others[label - 1], likelihoods[label - 1], out=others[label])
    later_sums = np.zeros(likelihoods.shape[1])
    for label in range(len(likelihoods) - 1, 0, -1):
        later_sums += likelihoods[label]
        others[label - 1] += later_sums
    odds = np.divide(likelihoods, others, out=others)
    return np.asarray(np.log(odds.clip(_MIN_LIKELIHOOD, np.inf, out=odds), out=odds))


def _compute_area_values(positives: FloatArray, negatives: FloatArray) -> FloatArray:
    """Return the positive rows' values of `partial_auroc`. Both arrays are sorted scores."""
    lower, upper = (np.searchsorted(negatives, positives, x) for x in ("left", "right"))
    first, last = (np.searchsorted(positives, positives, x) for x in ("left", "right"))
    # Each positive row is one segment of the ROC curve, which is diagonal where scores are tied.
    ranks, slopes = np.arange(len(positives)), (upper - lower) / (last - first) / len(negatives)
    specificities = lower / len(negatives) + (ranks - first) * slopes
    heights = _compute_tail_heights(len(positives))
    boundary = specificities[np.count_nonzero(heights) - 1]
    deficits = heights * (boundary - specificities - slopes * heights / 2)
    return np.asarray(boundary - deficits / PARTIAL_AUROC_TAIL_SHARE)


def _compute_tail_heights(positive_count: int) -> FloatArray:
    """Return the share of each positive row, from the lowest score, that `partial_auroc` reads."""
    heights = PARTIAL_AUROC_TAIL_SHARE * positive_count - np.arange(positive_count)
    return np.asarray(np.clip(heights, 0, 1))


def _count_detections(positives: FloatArray, negatives: FloatArray) -> tuple[IntArray, IntArray]:
    """Return the true and false positives at each of `positives`. Both arrays are sorted."""
    true_counts = len(positives) - np.searchsorted(positives, positives)
    return true_counts, len(negatives) - np.searchsorted(negatives, positives)


def _compute_precisions(positives: FloatArray, negatives: FloatArray) -> FloatArray:
    """Return the positive rows' values of `average_precision`. Both arrays are sorted scores."""
    true_counts, false_counts = _count_detections(positives, negatives)
    totals = true_counts + false_counts
    # A positive row also raises the precision at each lower threshold.
    influences = np.cumsum(false_counts / totals**2)
    return np.asarray(true_counts / totals + influences - influences.mean())


@compile_kernel
def _compute_outcomes(likelihoods: Matrix, labels: Indices) -> FloatArray:
    outcomes = np.zeros(len(labels), np.float32)
    mark_correct_rows(likelihoods, labels, np.empty_like(outcomes), outcomes)
    return outcomes


@compile_kernel
def _rank_values(values: MutableVector, negatives: Vector) -> None:
    """Replace each of `values` by the share of the sorted `negatives` below it. A tie is a half."""
    # All binary searches advance together, without a branch that the processor could mispredict.
    lower, upper = np.zeros(len(values), np.uint32), np.zeros(len(values), np.uint32)
    size = len(negatives)
    while size > 0:
        step, pivots = np.uint32((size + 1) // 2), negatives[(size - 1) // 2 :]
        for row in range(len(values)):
            lower[row] += step * np.uint32(pivots[lower[row]] < values[row])
            upper[row] += step * np.uint32(pivots[upper[row]] <= values[row])
        size //= 2
    for row in range(len(values)):
        values[row] = (lower[row] + upper[row]) / (2 * len(negatives))
