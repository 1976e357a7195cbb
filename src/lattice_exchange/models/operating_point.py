"""Makes a model's predictions have the specificity of a task whose metric is sensitivity.

A constant on the positive class's logit multiplies every row's odds by one factor, so it changes no
ranking and no sensitivity. With two classes, the predictions are then exactly the detections that
the metric counts. With more, the largest other logit stands in for their sum.
"""

import numpy as np

from lattice_exchange.models.metrics import Scorer, select_threshold
from lattice_exchange.protocol.arrays import FloatArray, IntArray


def compute_logit_shifts(scorer: Scorer, logits: FloatArray) -> FloatArray:
    """Return the constant for each class's logits. It is 0 for any other metric."""
    shifts = np.zeros(len(logits))
    if (point := scorer.operating_point) is not None:
        label = point.positive_class
        margins = logits[label] - np.delete(logits, label, axis=0).max(axis=0).astype(np.float64)
        threshold = select_threshold(margins[scorer.labels != label], point.specificity)
        # No row lies near the middle, so rounding cannot move one across it.
        next_margin = margins[margins > threshold].min(initial=threshold + 1)
        shifts[label] = -(threshold + next_margin) / 2
    return shifts


def shift_logits(scorer: Scorer, logits: FloatArray) -> FloatArray:
    """Return `logits`, of shape (class_count, row_count), with `compute_logit_shifts` added."""
    if scorer.operating_point is None:
        return logits
    return np.asarray(logits + compute_logit_shifts(scorer, logits)[:, None])


def threshold_predictions(scorer: Scorer, predictions: IntArray, scores: FloatArray) -> IntArray:
    """Return `predictions` at that specificity. `scores` only rank the rows of each class."""
    if (point := scorer.operating_point) is None:
        return predictions
    label, other_labels = point.positive_class, np.delete(range(len(scores)), point.positive_class)
    threshold = select_threshold(scores[label, scorer.labels != label], point.specificity)
    best_others = other_labels[scores[other_labels].argmax(axis=0)]
    negatives = np.where(predictions == label, best_others, predictions)
    return np.where(scores[label] > threshold, label, negatives)
