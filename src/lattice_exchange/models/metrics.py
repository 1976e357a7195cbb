"""Validation metrics in percentage points, averaged over the classes that have rows."""

from dataclasses import dataclass
from typing import Self

import numpy as np

from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.protocol.specs import Metric


@dataclass(frozen=True)
class Scorer:
    """Scores many models on one set of labels.

    Models are given as `likelihoods` of shape (class_count, row_count): class probabilities, each
    column up to a positive factor.

    Attributes:
        labels: Class indices in increasing order.
        class_slices: The rows of each class that occurs.
        row_weights: Each row's share of the metric; they sum to 1.
    """

    metric: Metric
    labels: IntArray
    class_slices: dict[int, slice]
    row_weights: FloatArray

    @classmethod
    def from_sorted_labels(cls, labels: IntArray, metric: Metric) -> Self:
        """Build a scorer for `labels`, which must be in increasing order."""
        if np.any(labels[1:] < labels[:-1]):
            raise ValueError("labels must be in increasing order")
        classes, starts, counts = np.unique(labels, return_index=True, return_counts=True)
        class_slices = {
            int(label): slice(int(start), int(start + count))
            for label, start, count in zip(classes, starts, counts, strict=True)
        }
        weights = np.ones(len(labels)) if metric == "accuracy" else np.repeat(1 / counts, counts)
        return cls(metric, labels, class_slices, (weights / weights.sum()).astype(np.float32))

    def compute_score(self, likelihoods: FloatArray) -> float:
        """Return the metric. AUROC is the mean of the one-against-rest areas."""
        return 100 * float(self.score_rows(likelihoods) @ self.row_weights)

    def score_rows(self, likelihoods: FloatArray) -> FloatArray:
        """Return each row's value in [0, 1]; their mean under `row_weights` is the metric."""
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
