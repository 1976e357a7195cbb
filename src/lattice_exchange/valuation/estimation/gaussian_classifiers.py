"""Gaussian classifiers, whose validation scores show signal that the surrogates lack."""

import math
from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np

from lattice_exchange.models.network import compute_softmax
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.estimation.scores import compute_sampling_variance
from lattice_exchange.valuation.statistics.density import SiteDensity
from lattice_exchange.valuation.statistics.moments import measure_moments
from lattice_exchange.valuation.tasks.task import PreparedTask

# The largest eigenvalues of a sample's covariance are too large.
_EXCESS_VARIANCE_SHARE = 0.7
# Real training exceeds the better classifier by about this share of its margin.
_TRAINING_MARGIN_SHARE = 0.4
_FOLD_COUNT = 4
_ABSENT_CLASS_LOGIT = -1e9


class Advantage(NamedTuple):
    """A classifier's score in [0, 1], and its margin over one that reads what a surrogate does."""

    score: float
    margin: float

    @classmethod
    def from_logits(cls, task: PreparedTask, logits: Sequence[FloatArray]) -> Self:
        """Compare the best of the others with the first. Sampling variance shrinks the margin."""
        scorer, weights = task.scorer, task.scorer.row_weights
        first, *others = (scorer.score_rows(task.merge_classes(compute_softmax(x))) for x in logits)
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
    """Return `predict_logits` for `inputs` of the validation rows, each from the other folds."""
    labels, class_count = task.validation_classes, len(task.class_groups)
    folds = np.arange(len(labels)) % _FOLD_COUNT
    logits = np.empty((len(ranks), class_count, len(labels)), np.float32)
    for fold in np.unique(folds):
        is_held_out = folds == fold
        rows, row_labels = inputs[~is_held_out], labels[~is_held_out]
        class_counts = np.bincount(row_labels, minlength=class_count).astype(float)
        logits[..., is_held_out] = predict_logits(
            rows, row_labels, class_counts, inputs[is_held_out], ranks
        )
    return list(logits)


def predict_logits(
    rows: FloatArray,
    labels: IntArray,
    class_counts: FloatArray,
    inputs: FloatArray,
    ranks: Sequence[int],
) -> list[FloatArray]:
    """Fit a classifier of each of `ranks` to `rows`, and return its logits for `inputs`.

    Args:
        class_counts: The prior weight of each of the schema's classes.
        ranks: The numbers of axes along which a class has its own variance. Rank 0 is linear.
    """
    moments = measure_moments(rows, labels, len(class_counts))
    whitening = SiteDensity.from_moments(moments).whitening_layer[:-1]
    whitened, means = inputs @ whitening, moments.means @ whitening
    logits = np.full((len(ranks), len(means), len(inputs)), _ABSENT_CLASS_LOGIT, np.float32)
    for label in np.flatnonzero(moments.counts):
        mean, covariance = means[label], whitening.T @ moments.covariances[label] @ whitening
        variances, axes = (x[..., ::-1][..., : max(ranks)] for x in np.linalg.eigh(covariance))
        variances = 1 + _EXCESS_VARIANCE_SHARE * (variances - 1).clip(min=0)
        terms = (whitened @ axes - mean @ axes) ** 2 * (1 - 1 / variances) - np.log(variances)
        linear = math.log(class_counts[label]) + whitened @ mean - mean @ mean / 2
        logits[:, label] = [linear + terms[:, :rank].sum(axis=1) / 2 for rank in ranks]
    return list(logits)
