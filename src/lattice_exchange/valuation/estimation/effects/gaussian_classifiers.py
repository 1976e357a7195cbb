"""Gaussian classifiers, whose validation scores show signal that the surrogates lack."""

from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np

from lattice_exchange.models.kernels import compute_probabilities
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.scores import compute_sampling_variance
from lattice_exchange.valuation.statistics.quadratic_classifier import QuadraticClassifier
from lattice_exchange.valuation.tasks.task import PreparedTask

# Real training exceeds the better classifier by about this share of its margin.
_TRAINING_MARGIN_SHARE = 0.4
_FOLD_COUNT = 4


class Advantage(NamedTuple):
    """A classifier's score in [0, 1], and its margin over one that reads what a surrogate does."""

    score: float
    margin: float

    @classmethod
    def from_logits(cls, task: PreparedTask, logits: Sequence[FloatArray]) -> Self:
        """Compare the best of the others with the first. Sampling variance shrinks the margin."""
        scorer, weights = task.scorer, task.scorer.row_weights
        probabilities = (task.merge_classes(compute_probabilities(x)[0]) for x in logits)
        first, *others = map(scorer.score_rows, probabilities)
        best = max(others, key=lambda values: values @ weights)
        margin = max(float((best - first) @ weights), 1e-9)
        variance = task.design_effect * compute_sampling_variance(best - first, weights)
        return cls(float(best @ weights), max(margin - variance / margin, 0.0))

    def compute_shortfall(self, predicted_score: float) -> float:
        """Return the part of `margin` that `predicted_score` lacks."""
        trained_score = self.score + _TRAINING_MARGIN_SHARE * self.margin
        return min(max(trained_score - predicted_score, 0), self.margin)


def cross_validate_logits(
    task: PreparedTask, inputs: FloatArray, ranks: Sequence[int]
) -> list[FloatArray]:
    """Return the logits of each of `ranks` for the validation `inputs`, from the other folds."""
    labels, class_count = task.validation_classes, len(task.class_groups)
    folds = np.arange(len(labels)) % _FOLD_COUNT
    logits = np.empty((len(ranks), class_count, len(labels)), np.float32)
    for fold in np.unique(folds):
        is_held_out = folds == fold
        rows, row_labels = inputs[~is_held_out], labels[~is_held_out]
        class_counts = np.bincount(row_labels, minlength=class_count).astype(float)
        classifier = QuadraticClassifier.from_rows(rows, row_labels, class_counts, max(ranks))
        logits[..., is_held_out] = classifier.compute_logits(inputs[is_held_out], ranks)
    return list(logits)
