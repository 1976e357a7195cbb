"""Validation metrics in percentage points, averaged over the classes that have rows."""

import math
from dataclasses import dataclass
from typing import Self

import numpy as np

from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.protocol.specs import Metric, OperatingPoint


@dataclass(frozen=True)
class Scorer:
    """Scores many models on one set of labels.

    Models are given as `likelihoods` of shape (class_count, row_count): class probabilities, each
    column up to a positive factor.

    Attributes:
        labels: Class indices in increasing order.
        class_slices: The rows of each class that occurs.
        row_weights: Each row's share of the metric; they sum to 1.
        operating_point: Where sensitivity is measured. Its negative rows have no weight.
    """

    metric: Metric
    labels: IntArray
    class_slices: dict[int, slice]
    row_weights: FloatArray
    operating_point: OperatingPoint | None = None

    @classmethod
    def from_sorted_labels(
        cls, labels: IntArray, metric: Metric, operating_point: OperatingPoint | None = None
    ) -> Self:
        """Build a scorer for `labels`, which must be in increasing order."""
        if np.any(labels[1:] < labels[:-1]):
            raise ValueError("labels must be in increasing order")
        if metric != "sensitivity":
            operating_point = None
        elif operating_point is None:
            raise ValueError("the metric 'sensitivity' needs an operating_point")
        classes, starts, counts = np.unique(labels, return_index=True, return_counts=True)
        class_slices = {
            int(label): slice(int(start), int(start + count))
            for label, start, count in zip(classes, starts, counts, strict=True)
        }
        weights = np.ones(len(labels)) if metric == "accuracy" else np.repeat(1 / counts, counts)
        if operating_point is not None:
            weights *= labels == operating_point.positive_class
        row_weights = (weights / weights.sum()).astype(np.float32)
        return cls(metric, labels, class_slices, row_weights, operating_point)

    def compute_score(self, likelihoods: FloatArray) -> float:
        """Return the metric. AUROC is the mean of the one-against-rest areas."""
        return 100 * float(self.score_rows(likelihoods) @ self.row_weights)

    def score_rows(self, likelihoods: FloatArray) -> FloatArray:
        """Return each row's value in [0, 1]; their mean under `row_weights` is the metric."""
        if self.operating_point is not None:
            return self._find_detected_rows(likelihoods, self.operating_point).astype(np.float32)
        if self.metric != "auroc":
            return self.find_correct_rows(likelihoods).astype(np.float32)
        probabilities = likelihoods / likelihoods.sum(axis=0)
        placements = np.empty(len(self.labels), dtype=np.float32)
        for label, rows in self.class_slices.items():
            values = probabilities[label]
            negatives = np.sort(np.concatenate([values[: rows.start], values[rows.stop :]]))
            lower = np.searchsorted(negatives, values[rows], side="left")
            upper = np.searchsorted(negatives, values[rows], side="right")
            placements[rows] = (lower + upper) / (2 * len(negatives))
        return placements

    def find_correct_rows(self, likelihoods: FloatArray) -> BoolArray:
        """Return whether each row's label has the largest likelihood. The lowest class wins a tie.

        Counting every tied class as correct would give a constant model a perfect score.
        """
        is_largest = likelihoods == likelihoods.max(axis=0)
        # `argmax` along the leading axis is several times slower, and ties are rare.
        if np.count_nonzero(is_largest) != len(self.labels):
            return np.asarray(likelihoods.argmax(axis=0) == self.labels)
        return np.concatenate(
            [is_largest[label, rows] for label, rows in self.class_slices.items()]
        )

    def _find_detected_rows(self, likelihoods: FloatArray, point: OperatingPoint) -> BoolArray:
        """Return whether each row is a true positive at the threshold of `point`."""
        others = np.delete(likelihoods, point.positive_class, axis=0).sum(axis=0, dtype=np.float64)
        # Odds keep the order of confident rows, whose float32 probabilities all round to 1.
        odds = likelihoods[point.positive_class] / np.maximum(others, 1e-100)
        is_positive = self.labels == point.positive_class
        negatives = odds[~is_positive]
        rank = max(math.ceil(point.specificity * len(negatives) - 1e-9), 1) - 1
        return np.asarray(is_positive & (odds > np.partition(negatives, rank)[rank]))
