"""The value of a task's metric for each classifier, and for variants of the surrogate."""

import math
from dataclasses import dataclass
from typing import Any, NamedTuple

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
from lattice_exchange.models.kernels import compute_exp, compute_sum
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import RANKING_METRICS as RANKING_METRICS
from lattice_exchange.valuation.estimation.classifiers import (
    BASELINE,
    FREE,
    SURROGATE,
    Classifiers,
    add_class_offsets,
    blend_logits,
    bound_log_probabilities,
)
from lattice_exchange.valuation.estimation.covariates import MixDescription

_TRUE_SEED_COUNT = 3
_NOISY_VARIANT_NAMES = "law", "noisy", "very_noisy", "memorizing"
_BIN_COUNT = 2_048
_BASELINE_BLEND_SHARE, _CANCELLED_WEIGHT_EXPONENT = 0.3, 0.5
# The deviation of the Gumbel noise on logits whose maximum follows their softmax.
_SOFTMAX_NOISE = math.pi / math.sqrt(6)
# Keeps the odds of a perfect score finite.
_SCORE_MARGIN = 0.02
# Below the smallest loss of a float32 probability that is not 1.
_MIN_LOSS = np.float32(3e-8)


@dataclass(frozen=True)
class ClassifierScores:
    """Each classifier's value of one metric, in [0, 1].

    Attributes:
        scores: By `VOTER_NAMES`, and for these variants of the surrogate. `unadapted` precedes
            `adapt_classifiers`. `baseline_blend` fits the buyer's rows more. `unweighted` has
            weaker class weights, as a model that memorizes rare classes does. `law` has the scaling
            law's noise in its logits, and `noisy` and `very_noisy` a fixed noise. `memorizing`
            repeats the label of a training row nearby. For `recalibrated`, see
            `recalibrate_surrogate`.
        row_variance: The mean of `p * (1 - p)` for the probability that `noisy` is right.
        sampling_variance: Of the surrogate's score, over validation sets of this size.
        effective_row_count: The equally weighted rows whose mean is as precise as the metric.
        privacy_noise: With `unlisted_share`, the metric's mean of that field of `ClassCovariates`.
        absent_share: The metric's expected share whose class has no training row.
        presence_variance: The variance of that share.
    """

    scores: dict[str, float]
    row_variance: float
    sampling_variance: float
    effective_row_count: float
    privacy_noise: float
    unlisted_share: float
    absent_share: float
    presence_variance: float


class RowPredictions(NamedTuple):
    """For each validation row, the surrogate's value of the metric and chance of being right."""

    values: FloatArray
    accuracies: FloatArray


def score_classifiers(
    scorer: Scorer,
    classifiers: Classifiers,
    unadapted: FloatArray,
    recalibrated: FloatArray | None,
    description: MixDescription,
) -> tuple[ClassifierScores, RowPredictions]:
    """Score `classifiers`. `unadapted` is their surrogate before `adapt_classifiers`."""
    weights, labels, classes = scorer.row_weights, scorer.labels, description.classes
    rows, is_ranking = description.rows, scorer.metric in RANKING_METRICS
    variants = _build_variants(classifiers)
    if recalibrated is not None:
        variants["recalibrated"] = recalibrated
    if is_ranking:
        variants = {name: bound_log_probabilities(logits) for name, logits in variants.items()}
    if unadapted is not classifiers.log_probabilities["surrogate"]:
        variants["unadapted"] = unadapted
    models, presence = classifiers.log_probabilities | variants, classes.presence.take(labels)
    if is_ranking:
        values = np.array([score_rows(scorer, model) for model in models.values()])
        absent_value, pooled_counts = get_absent_class_value(scorer), classifiers.counts.pooled
        _blend_unlisted_values(values, labels, pooled_counts, classes.unlisted_share, absent_value)
    else:
        voter_outcomes = rows.outcomes[: len(classifiers.log_probabilities)]
        values = presence * [*voter_outcomes, *map(scorer.score_rows, variants.values())]
    # A matrix product would round a model's score differently beside other models.
    scores = dict(zip(models, np.vecdot(values, weights).tolist(), strict=True))
    for name in ("linear", "unadapted", "unweighted", "recalibrated"):
        scores.setdefault(name, scores["surrogate"])
    law_noise = math.sqrt(math.expm1(description.covariates.logit_noise) + 1e-3)
    accuracies, row_variance, noise_free_score, *noisy_scores = _score_noisy_variants(
        classifiers.log_probabilities["surrogate"],
        labels,
        rows.outcomes,
        rows.label_probabilities,
        classifiers.buyer_influence,
        presence,
        weights,
        _SOFTMAX_NOISE / (law_noise * rows.temperature),
    )
    # Noise changes the odds of a ranking metric about as much as those of a right prediction.
    odds_ratio = _compute_odds(scores["surrogate"]) / _compute_odds(noise_free_score)
    for name, noisy_score in zip(_NOISY_VARIANT_NAMES, noisy_scores, strict=True):
        odds = odds_ratio * _compute_odds(noisy_score)
        scores[name] = (1 + 2 * _SCORE_MARGIN) * odds / (1 + odds) - _SCORE_MARGIN
    summary = ClassifierScores(
        scores,
        row_variance,
        compute_sampling_variance(values[SURROGATE], weights),
        *_average_classes(labels, weights, *classes),
    )
    return summary, RowPredictions(values[SURROGATE].copy(), accuracies)


def get_absent_class_value(scorer: Scorer) -> float:
    """Return the value of a row whose class gets the probability 0 everywhere."""
    if scorer.metric == "average_precision":
        return np.count_nonzero(scorer.row_weights) / len(scorer.labels)
    return {"auroc": 0.5, "partial_auroc": 0.1}.get(scorer.metric, 0.0)


def _build_variants(classifiers: Classifiers) -> dict[str, FloatArray]:
    """Return the logits of the noise-free variants that differ from the surrogate."""
    surrogate, baseline = (classifiers.log_probabilities[x] for x in ("surrogate", "baseline"))
    variants = {"baseline_blend": blend_logits(surrogate, baseline, _BASELINE_BLEND_SHARE)}
    if set(classifiers.counts.loss_weights.tolist()) != {1}:
        offsets = -_CANCELLED_WEIGHT_EXPONENT * np.log(classifiers.counts.loss_weights)
        variants["unweighted"] = add_class_offsets(surrogate, offsets)
    return variants


@compile_kernel
def _compute_label_probabilities(logits: Matrix, labels: Indices, scale: Scalar) -> FloatArray:
    """Return the softmax of `scale * logits` at each row's label."""
    own, totals = np.empty(len(labels), np.float32), np.zeros(len(labels), np.float32)
    for row in range(len(labels)):
        own[row] = logits[np.uint64(labels[row]), row]
    for label in range(len(logits)):
        for row in range(len(labels)):
            log_odds = np.float32(scale) * (logits[label, row] - own[row])
            totals[row] += compute_exp(min(max(log_odds, np.float32(-30)), np.float32(30)))
    for row in range(len(labels)):
        totals[row] = min(np.float32(1) / totals[row], np.float32(1))
    return totals


@compile_kernel
def _score_noisy_variants(
    surrogate: Matrix,
    labels: Indices,
    outcomes: Matrix,
    label_probabilities: Matrix,
    buyer_influence: Vector,
    presence: Vector,
    row_weights: Vector,
    law_scale: Scalar,
) -> tuple[Any, ...]:
    """Return `RowPredictions.accuracies`, `row_variance`, and each variant's mean accuracy.

    The surrogate itself comes before `_NOISY_VARIANT_NAMES`. See `RowStatistics` for the arguments.
    """
    law = _compute_label_probabilities(surrogate, labels, law_scale)
    noisy = _compute_label_probabilities(surrogate, labels, np.float32(2))
    accuracies = np.empty(len(labels), np.float32)
    variance = exact_sum = law_sum = noisy_sum = very_noisy_sum = memorizing_sum = np.float32(0)
    for row in range(len(labels)):
        weight, chance = presence[row] * row_weights[row], presence[row] * noisy[row]
        outcome, sellers = outcomes[SURROGATE, row], label_probabilities[1, row]
        accuracies[row] = np.float32(0.5) * (chance + presence[row] * outcome)
        variance += row_weights[row] * abs(chance * (np.float32(1) - chance))
        exact_sum += weight * outcome
        law_sum += weight * law[row]
        noisy_sum += weight * noisy[row]
        very_noisy_sum += weight * label_probabilities[0, row]
        memorized = sellers + buyer_influence[row] * (outcomes[BASELINE, row] - sellers)
        memorizing_sum += weight * memorized
    return accuracies, variance, exact_sum, law_sum, noisy_sum, very_noisy_sum, memorizing_sum


def _compute_odds(score: float) -> float:
    return (score + _SCORE_MARGIN) / (1 + _SCORE_MARGIN - score)


def score_rows(scorer: Scorer, log_probabilities: FloatArray) -> FloatArray:
    """Return `Scorer.score_rows` for `log_probabilities`, with an approximate AUROC."""
    if scorer.metric == "auroc":
        return rank_in_histograms(log_probabilities, scorer.labels)
    is_ranking = scorer.metric in RANKING_METRICS
    return scorer.score_rows(np.exp(log_probabilities) if is_ranking else log_probabilities)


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
    presence: Vector,
    privacy_noise: Vector,
    unlisted_shares: Vector,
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
