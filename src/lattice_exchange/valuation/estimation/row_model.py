"""The probability that the really trained model classifies each validation row correctly.

It is a softmax over the row's label and its strongest competitors. The classifiers vote; the label
gets a bonus for the signal that privacy noise removed; and the sharpness falls with the noise that
overfitting adds. The covariates determine these settings.

The functions that take `settings` also accept a batch of mixes, along a leading axis.
"""

import math
from typing import Any, NamedTuple

import numpy as np
from scipy.special import expit

from lattice_exchange.models.compilation import (
    Doubles,
    Indices,
    Matrix,
    MutableVector,
    Scalar,
    Vector,
    VectorPair,
    compile_helper,
    compile_kernel,
)
from lattice_exchange.models.kernels import compute_exp, compute_sum
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.estimation.classifiers import SURROGATE, Classifiers
from lattice_exchange.valuation.estimation.covariates import MixDescription
from lattice_exchange.valuation.estimation.row_statistics import select_label_probabilities
from lattice_exchange.valuation.estimation.votes import MARGIN_SETTINGS, Votes
from lattice_exchange.valuation.tasks.task import PreparedTask

SHARPNESS_SETTINGS = (
    *("log_sharpness", "isolated_log_sharpness", "privacy_log_sharpness"),
    *("noise_log_sharpness", "prior_log_sharpness"),
)
RATE_SETTINGS = ("memorization_log_odds", "random_error_log_odds")
SETTING_NAMES = (*MARGIN_SETTINGS, *SHARPNESS_SETTINGS, *RATE_SETTINGS)
"""The order of an array of settings."""

_MAX_LOG_ODDS = 30
# The baseline's own outcome gets the buyer's share of the rows to this power as its weight.
_BASELINE_SHARE_EXPONENT = 4


class RowTerms(NamedTuple):
    """The inputs of `predict_row_accuracies`. The last axis of each has the validation rows.

    Attributes:
        surrogate_margins: For each competitor, the label's vote minus the competitor's.
        margin_terms: What each of `MARGIN_SETTINGS` adds to those margins.
        sharpness_terms: What each of `SHARPNESS_SETTINGS` adds to the log of their factor.
        seller_influence: From 1 among sellers' rows to 0 far from all of them.
        teacher_accuracies: The probability that a seller's label near the row equals the row's.
        presence: See `MixDescription`.
        baseline_accuracies: The share of the baseline's seeds that classify the row correctly.
        baseline_weights: The result of `compute_baseline_weight`.
        metric_weights: The rows' shares of accuracy, and of balanced accuracy.
    """

    surrogate_margins: FloatArray
    margin_terms: FloatArray
    sharpness_terms: FloatArray
    seller_influence: FloatArray
    teacher_accuracies: FloatArray
    presence: FloatArray
    baseline_accuracies: FloatArray
    baseline_weights: FloatArray
    metric_weights: FloatArray


class RowMeans(NamedTuple):
    """Means over the validation rows.

    Attributes:
        score: Of the row model's probabilities.
        surrogate_score: Of the surrogate's outcomes.
        variance: Of `p * (1 - p)` for those probabilities.
    """

    score: float
    surrogate_score: float
    variance: float


def compute_baseline_weight(buyer_row_share: float) -> float:
    """Return the weight of the baseline's outcome. It tends to 1 as the sellers' rows vanish."""
    return buyer_row_share**_BASELINE_SHARE_EXPONENT


def predict_rows(
    labels: IntArray,
    classifiers: Classifiers,
    description: MixDescription,
    baseline_accuracies: FloatArray,
    settings: FloatArray,
) -> tuple[FloatArray, FloatArray]:
    """Return the results of `predict_row_accuracies` and `average_rows`, without `RowTerms`."""
    influence, votes = classifiers.buyer_influence, Votes.from_classifiers(classifiers, labels)
    accuracies = _compute_vote_accuracies(
        votes.combine_margins(labels, influence, description, settings),
        _combine_log_sharpness(labels, influence, description, settings),
    )
    _blend_rows(
        accuracies,
        labels,
        classifiers.log_probabilities["teachers"],
        (influence, baseline_accuracies),
        description.presence,
        compute_baseline_weight(description.covariates.buyer_row_share),
        settings[-len(RATE_SETTINGS) :],
    )
    label_counts = description.rows.label_counts
    return accuracies, _average_sorted_rows(accuracies, votes.margins[SURROGATE], label_counts)


def measure_baseline_accuracies(task: PreparedTask) -> FloatArray:
    """Return the share of the baseline's seeds that classify each validation row correctly."""
    outcomes = [task.scorer.find_correct_rows(x) for x in task.baseline_probabilities]
    return np.asarray(np.mean(outcomes, axis=0, dtype=np.float32))


def build_row_terms(
    task: PreparedTask, classifiers: Classifiers, description: MixDescription
) -> RowTerms:
    """Expand the model of `predict_rows` for a fit, by evaluating it at each unit setting."""
    labels, influence = task.scorer.labels, classifiers.buyer_influence
    votes, ones = Votes.from_classifiers(classifiers, labels), np.ones(len(labels), np.float32)
    units = dict(zip(SETTING_NAMES, np.eye(len(SETTING_NAMES), dtype=np.float32), strict=True))
    arguments, label_counts = (labels, influence, description), np.bincount(labels)
    margins = np.array([votes.combine_margins(*arguments, units[x]) for x in MARGIN_SETTINGS])
    sharpness = [_combine_log_sharpness(*arguments, units[x]) for x in SHARPNESS_SETTINGS]
    teachers = classifiers.log_probabilities["teachers"]
    balanced_weights = 1 / (np.count_nonzero(label_counts) * label_counts[labels])
    return RowTerms(
        surrogate_margins=votes.margins[SURROGATE],
        margin_terms=margins - votes.margins[SURROGATE],
        sharpness_terms=np.array(sharpness),
        seller_influence=1 - influence,
        teacher_accuracies=np.exp(teachers[labels, np.arange(len(labels))]),
        presence=description.presence[labels],
        baseline_accuracies=measure_baseline_accuracies(task),
        baseline_weights=ones * compute_baseline_weight(description.covariates.buyer_row_share),
        metric_weights=np.array([ones / len(labels), balanced_weights], np.float32),
    )


def _combine_log_sharpness(
    labels: IntArray, influence: FloatArray, description: MixDescription, settings: FloatArray
) -> FloatArray:
    classes, weights = description.classes, settings[len(MARGIN_SETTINGS) : -len(RATE_SETTINGS)]
    return _add_sharpness_terms(
        labels, influence, classes.privacy_noise, classes.logit_noise, classes.log_prior, weights
    )


@compile_kernel
def _add_sharpness_terms(
    labels: Indices,
    influence: Vector,
    privacy: Vector,
    noise: Vector,
    priors: Vector,
    weights: Vector,
) -> FloatArray:
    """Read `weights` in the order of `SHARPNESS_SETTINGS`. `noise` and `priors` are centered."""
    intercept, isolated_weight, privacy_weight, noise_weight, prior_weight = weights
    values, mean = np.empty(len(labels), np.float32), 0.0
    for label in range(len(priors)):
        start, stop = np.searchsorted(labels, label), np.searchsorted(labels, label + 1)
        centered = noise_weight * noise[label] + prior_weight * priors[label]
        values[start:stop].fill(intercept + privacy_weight * privacy[label] + centered)
        mean += centered * (stop - start) / len(labels)
    for row in range(len(labels)):
        values[row] += isolated_weight * influence[row] - np.float32(mean)
    return values


@compile_kernel
def _compute_vote_accuracies(margins: Matrix, log_sharpness: Vector) -> FloatArray:
    row_count, limit = len(log_sharpness), np.float32(_MAX_LOG_ODDS)
    sharpness, totals = np.empty(row_count, np.float32), np.zeros(row_count, np.float32)
    for row in range(row_count):
        sharpness[row] = compute_exp(min(max(log_sharpness[row], -limit), limit))
    for rank in range(len(margins)):
        for row in range(row_count):
            totals[row] += compute_exp(
                min(max(-sharpness[row] * margins[rank, row], -limit), limit)
            )
    for row in range(row_count):
        totals[row] = np.float32(1) / (np.float32(1) + totals[row])
    return totals


def _mix_outcomes(vote: Any, teacher: Any, baseline: Any, shares: tuple[Any, Any, Any]) -> Any:
    """Take scalars or arrays. A model that memorizes reproduces the sellers' label errors."""
    memorized_share, error_free_share, baseline_share = shares
    accuracy = error_free_share * (vote + memorized_share * (teacher - vote))
    return accuracy + baseline_share * (baseline - accuracy)


_mix_row_outcomes = compile_helper(_mix_outcomes)


@compile_kernel
def _blend_rows(
    accuracies: MutableVector,
    labels: Indices,
    teachers: Matrix,
    buyer_terms: VectorPair,
    presence: Vector,
    baseline_weight: Scalar,
    rate_log_odds: Vector,
) -> None:
    (influence, baseline), teacher = buyer_terms, select_label_probabilities(teachers, labels)
    memorization = np.float32(1 / (1 + math.exp(-rate_log_odds[0])))
    error_free_share = np.float32(1 / (1 + math.exp(rate_log_odds[1])))
    present_shares = np.empty(len(labels), np.float32)
    for row in range(len(labels)):
        present_shares[row] = error_free_share * presence[np.uint64(labels[row])]
    for row in range(len(labels)):
        memorized_share = memorization * (np.float32(1) - influence[row])
        shares = memorized_share, present_shares[row], baseline_weight
        accuracies[row] = _mix_row_outcomes(accuracies[row], teacher[row], baseline[row], shares)


@compile_kernel
def _average_sorted_rows(accuracies: Vector, margins: Matrix, label_counts: Doubles) -> FloatArray:
    outcomes = np.ones(len(accuracies), np.float32)
    for rank in range(len(margins)):
        for row in range(len(outcomes)):
            outcomes[row] *= np.float32(margins[rank, row] > 0)
    means, start = np.zeros((2, 3)), 0
    for label_count in label_counts:
        rows = slice(start, start + int(label_count))
        values, variance, start = accuracies[rows], np.float32(0), rows.stop
        for row in range(len(values)):
            variance += abs(values[row] * (np.float32(1) - values[row]))
        for index, total in enumerate((compute_sum(values), compute_sum(outcomes[rows]), variance)):
            means[0, index] += total / len(accuracies)
            means[1, index] += total / (max(label_count, 1.0) * np.count_nonzero(label_counts))
    return means


def predict_row_accuracies(terms: RowTerms, settings: FloatArray) -> FloatArray:
    """Return the probability of a correct prediction for each row."""
    odds = np.exp(compute_competitor_log_odds(terms, settings))
    return blend_outcomes(terms, settings, 1 / (1 + odds.sum(axis=-2)))


def compute_sharpness(terms: RowTerms, settings: FloatArray) -> FloatArray:
    """Return each row's factor from margins to log odds."""
    weights = settings[..., len(MARGIN_SETTINGS) : -len(RATE_SETTINGS)]
    return np.asarray(np.exp(np.vecmat(weights, terms.sharpness_terms)))


def compute_competitor_log_odds(terms: RowTerms, settings: FloatArray) -> FloatArray:
    """Return the log odds of each competitor against the label, bounded against an overflow."""
    margin_terms = terms.margin_terms.reshape(*terms.margin_terms.shape[:-2], -1)
    changes = np.vecmat(settings[..., : len(MARGIN_SETTINGS)], margin_terms)
    margins = terms.surrogate_margins + changes.reshape(terms.surrogate_margins.shape)
    log_odds = -compute_sharpness(terms, settings)[..., None, :] * margins
    return np.asarray(log_odds).clip(-_MAX_LOG_ODDS, _MAX_LOG_ODDS)


def blend_outcomes(
    terms: RowTerms, settings: FloatArray, vote_accuracies: FloatArray | float
) -> FloatArray:
    """Add the outcomes that no vote decides. The result is affine in `vote_accuracies`."""
    memorization, error_rate = expit(settings.T[-len(RATE_SETTINGS) :, ..., None])
    memorized_shares = memorization * terms.seller_influence
    shares = memorized_shares, (1 - error_rate) * terms.presence, terms.baseline_weights
    return np.asarray(
        _mix_outcomes(vote_accuracies, terms.teacher_accuracies, terms.baseline_accuracies, shares)
    )


def average_rows(terms: RowTerms, row_accuracies: FloatArray) -> FloatArray:
    """Return the fields of `RowMeans` for each of `terms.metric_weights`."""
    is_correct = terms.surrogate_margins.min(axis=0) > 0
    variances = np.abs(row_accuracies * (1 - row_accuracies))
    return np.asarray(terms.metric_weights @ np.transpose([row_accuracies, is_correct, variances]))
