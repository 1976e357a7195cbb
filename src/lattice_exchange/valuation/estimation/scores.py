"""The value of a task's metric for each classifier."""

from dataclasses import dataclass

import numpy as np

from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.classifiers import Classifiers
from lattice_exchange.valuation.estimation.covariates import MixDescription

RANKING_METRICS: tuple[Metric, ...] = ("auroc", "sensitivity")
# The value of a row whose class gets the probability 0 everywhere.
ABSENT_CLASS_VALUES: dict[Metric, float] = {"auroc": 0.5, "sensitivity": 0.0}
_TRUE_SEED_COUNT = 3


@dataclass(frozen=True)
class ClassifierScores:
    """Each classifier's value of one metric, in [0, 1].

    Attributes:
        sampling_variance: Of the surrogate's score, over validation sets of this size.
        effective_row_count: The equally weighted rows whose mean is as precise as the metric.
        privacy_noise: With `unlisted_share`, the metric's mean of that field of `ClassCovariates`.
        absent_share: The metric's expected share whose class has no training row.
        presence_variance: The variance of that share.
    """

    scores: dict[str, float]
    sampling_variance: float
    effective_row_count: float
    privacy_noise: float
    unlisted_share: float
    absent_share: float
    presence_variance: float


def score_classifiers(
    scorer: Scorer, classifiers: Classifiers, description: MixDescription
) -> tuple[ClassifierScores, FloatArray]:
    """Return the scores of `classifiers`, and the surrogate's value of the metric for each row."""
    models, weights, labels = classifiers.log_probabilities, scorer.row_weights, scorer.labels
    classes, presence = description.classes, description.presence
    values = {name: scorer.score_rows(np.exp(model)) for name, model in models.items()}
    if scorer.metric in RANKING_METRICS and classes.unlisted_share.any():
        # A few unlisted rows rank their class about as well as the reference set's rows do.
        has_rows, shares = classifiers.counts.pooled[labels] > 0, classes.unlisted_share[labels]
        for name in values.keys() - {"free", "baseline"}:
            listed = np.where(has_rows, values[name], ABSENT_CLASS_VALUES[scorer.metric])
            values[name] = listed + shares * (values["free"] - listed)
    class_weights = np.bincount(labels, weights, len(presence))
    scores = ClassifierScores(
        scores={name: float(row_values @ weights) for name, row_values in values.items()},
        sampling_variance=compute_sampling_variance(values["surrogate"], weights),
        effective_row_count=1 / float(weights @ weights),
        privacy_noise=float(class_weights @ classes.privacy_noise),
        unlisted_share=float(class_weights @ classes.unlisted_share),
        absent_share=float(class_weights @ (1 - presence)),
        presence_variance=float(class_weights**2 @ (presence * (1 - presence))),
    )
    return scores, values["surrogate"]


def compute_sampling_variance(row_values: FloatArray, row_weights: FloatArray) -> float:
    """Return the variance of the weighted mean of independent `row_values`."""
    return float(row_weights**2 @ (row_values - row_values @ row_weights) ** 2)


def compute_baseline_variance(scorer: Scorer, baseline_probabilities: FloatArray) -> float:
    """Return the scale of the variance between this baseline's score and the ground truth's.

    Args:
        baseline_probabilities: Shape (seed_count, class_count, row_count).
    """
    row_values = scorer.score_rows(baseline_probabilities[0])
    seed_factor = 1 / len(baseline_probabilities) + 1 / _TRUE_SEED_COUNT
    return seed_factor * compute_sampling_variance(row_values, scorer.row_weights)
