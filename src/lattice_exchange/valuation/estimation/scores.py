"""The value of a task's metric for each classifier."""

from dataclasses import dataclass

import numpy as np

from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.classifiers import Classifiers

_TRUE_SEED_COUNT = 3


@dataclass(frozen=True)
class ClassifierScores:
    """Each classifier's value of one metric, in [0, 1].

    Attributes:
        sampling_variance: Of the surrogate's score, over validation sets of this size.
    """

    scores: dict[str, float]
    sampling_variance: float


def score_classifiers(
    scorer: Scorer, classifiers: Classifiers
) -> tuple[ClassifierScores, FloatArray]:
    """Return the scores of `classifiers`, and the surrogate's value of the metric for each row."""
    models, weights = classifiers.log_probabilities, scorer.row_weights
    values = {name: scorer.score_rows(np.exp(model)) for name, model in models.items()}
    scores = ClassifierScores(
        {name: float(row_values @ weights) for name, row_values in values.items()},
        compute_sampling_variance(values["surrogate"], weights),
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
