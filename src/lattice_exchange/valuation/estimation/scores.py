"""The value of a task's metric for each classifier."""

from dataclasses import dataclass

import numpy as np

from lattice_exchange.models.compilation import (
    Doubles,
    Indices,
    Matrix,
    MutableMatrix,
    Scalar,
    Vector,
    compile_kernel,
)
from lattice_exchange.models.kernels import compute_sum
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import RANKING_METRICS as RANKING_METRICS
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.classifiers import (
    BASELINE,
    FREE,
    SURROGATE,
    VOTER_NAMES,
    Classifiers,
)
from lattice_exchange.valuation.estimation.covariates import MixDescription

# The value of a row whose class gets the probability 0 everywhere.
ABSENT_CLASS_VALUES: dict[Metric, float] = {"auroc": 0.5, "sensitivity": 0.0}
_TRUE_SEED_COUNT = 3
_BIN_COUNT = 2_048
# Below the smallest loss of a float32 probability that is not 1.
_MIN_LOSS = np.float32(3e-8)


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
    """Return the scores of `classifiers`, and each one's value of the metric for each row."""
    models, weights, labels = classifiers.log_probabilities, scorer.row_weights, scorer.labels
    classes, presence = description.classes, description.presence
    values = description.rows.outcomes[: len(models)]
    if scorer.metric in RANKING_METRICS:
        values = np.array([_score_ranking(scorer, x) for x in classifiers.voters[: len(models)]])
        absent_value, pooled_counts = ABSENT_CLASS_VALUES[scorer.metric], classifiers.counts.pooled
        _blend_unlisted_values(values, labels, pooled_counts, classes.unlisted_share, absent_value)
    scores = ClassifierScores(
        dict(zip(VOTER_NAMES, (values @ weights).tolist(), strict=False)),
        compute_sampling_variance(values[SURROGATE], weights),
        *_average_classes(labels, weights, classes.privacy_noise, classes.unlisted_share, presence),
    )
    return scores, values


def _score_ranking(scorer: Scorer, log_probabilities: FloatArray) -> FloatArray:
    if scorer.metric == "auroc":
        return rank_in_histograms(log_probabilities, scorer.labels)
    return scorer.score_rows(np.exp(log_probabilities))


@compile_kernel
def rank_in_histograms(log_probabilities: Matrix, labels: Indices) -> FloatArray:
    """Approximate each row's value of AUROC without sorting: rows in one bin count as tied."""
    class_count, row_count = log_probabilities.shape
    values, losses = np.empty(row_count, np.float32), np.empty(row_count, np.float32)
    bins, counts = np.empty(row_count, np.uint32), np.empty(_BIN_COUNT + 2, np.int32)
    for label in range(class_count):
        start, stop = np.searchsorted(labels, label), np.searchsorted(labels, label + 1)
        for row in range(row_count):
            losses[row] = max(-log_probabilities[label, row], _MIN_LOSS)
        # The bits of a positive float are nearly linear in its logarithm.
        bits = losses.view(np.int32)
        lowest = highest = bits[0]
        for row in range(row_count):
            lowest, highest = min(lowest, bits[row]), max(highest, bits[row])
        scale = np.float32(_BIN_COUNT / (highest - lowest + 1))
        for row in range(row_count):
            bins[row] = 1 + np.int32(scale * np.float32(np.uint32(highest - bits[row])))
        counts.fill(0)
        for negatives in (bins[:start], bins[stop:]):
            for index in negatives:
                counts[index] += 1
        total = 0
        for index in range(len(counts)):
            counts[index] = total = total + counts[index]
        for row in range(start, stop):
            values[row] = (counts[bins[row] - 1] + counts[bins[row]]) / (2 * total)
    return values


@compile_kernel
def _blend_unlisted_values(
    values: MutableMatrix,
    labels: Indices,
    pooled_counts: Doubles,
    unlisted_shares: Vector,
    absent_value: Scalar,
) -> None:
    """A few unlisted rows rank their class about as well as the reference set's rows do."""
    for label, share in enumerate(unlisted_shares):
        start, stop = np.searchsorted(labels, label), np.searchsorted(labels, label + 1)
        for voter in range(len(values)):
            if voter not in (FREE, BASELINE) and (share or not pooled_counts[label]):
                for row in range(start, stop):
                    listed = values[voter, row] if pooled_counts[label] else absent_value
                    values[voter, row] = listed + share * (values[FREE, row] - listed)


@compile_kernel
def _average_classes(
    labels: Indices,
    row_weights: Vector,
    privacy_noise: Vector,
    unlisted_shares: Vector,
    presence: Vector,
) -> tuple[float, float, float, float, float]:
    """Return the fields of `ClassifierScores` from `effective_row_count` on."""
    squared_weight = noise = unlisted_share = absent_share = variance = 0.0
    for label in range(len(presence)):
        start, stop = np.searchsorted(labels, label), np.searchsorted(labels, label + 1)
        weight = compute_sum(row_weights[start:stop])
        squared_weight += weight**2 / max(int(stop - start), 1)
        noise += weight * privacy_noise[label]
        unlisted_share += weight * unlisted_shares[label]
        absent_share += weight * (1 - presence[label])
        variance += weight**2 * presence[label] * (1 - presence[label])
    return 1 / squared_weight, noise, unlisted_share, absent_share, variance


@compile_kernel
def compute_sampling_variance(row_values: Vector, row_weights: Vector) -> float:
    """Return the variance of the weighted mean of independent `row_values`."""
    mean = variance = np.float32(0)
    for row in range(len(row_values)):
        mean += row_weights[row] * row_values[row]
    for row in range(len(row_values)):
        variance += (row_weights[row] * (row_values[row] - mean)) ** 2
    return float(variance)


def compute_baseline_variance(scorer: Scorer, baseline_probabilities: FloatArray) -> float:
    """Return the scale of the variance between this baseline's score and the ground truth's.

    Args:
        baseline_probabilities: Shape (seed_count, class_count, row_count).
    """
    row_values = scorer.score_rows(baseline_probabilities[0])
    seed_factor = 1 / len(baseline_probabilities) + 1 / _TRUE_SEED_COUNT
    return seed_factor * compute_sampling_variance(row_values, scorer.row_weights)
