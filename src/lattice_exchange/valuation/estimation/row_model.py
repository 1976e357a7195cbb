"""The probability that the really trained model classifies each validation row correctly.

It is a softmax over the row's label and its strongest competitors. The classifiers vote; the label
gets a bonus for the signal that privacy noise removed; and the sharpness falls with the noise that
overfitting adds. The covariates determine these settings.

The functions that take `settings` also accept a batch of mixes, along a leading axis.
"""

import math
from typing import NamedTuple

import numpy as np
from scipy.special import expit

from lattice_exchange.models.compilation import pack_floats
from lattice_exchange.models.kernels import find_top_classes
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.estimation.classifiers import Classifiers
from lattice_exchange.valuation.estimation.covariates import ClassCovariates, MixDescription
from lattice_exchange.valuation.tasks.task import PreparedTask

COMPETITOR_COUNT = 3
_VOTERS = ("teachers", "free", "baseline", "linear")
MARGIN_SETTINGS = (
    *(f"{name}_weight" for name in _VOTERS),
    *("isolated_teachers_weight", "isolated_baseline_weight"),
    *("unlisted_free_weight", "privacy_free_weight", "uncompressed_weight"),
    *("label_bonus", "confident_label_bonus", "unlisted_label_bonus", "privacy_label_bonus"),
    *(f"{name}_bias" for name in ClassCovariates._fields),
)
SHARPNESS_SETTINGS = (
    *("log_sharpness", "isolated_log_sharpness", "privacy_log_sharpness"),
    *("noise_log_sharpness", "prior_log_sharpness"),
)
RATE_SETTINGS = ("memorization_log_odds", "random_error_log_odds")
SETTING_NAMES = (*MARGIN_SETTINGS, *SHARPNESS_SETTINGS, *RATE_SETTINGS)
"""The order of an array of settings."""

_MIN_VOTE_LOG_PROBABILITY = -14.0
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


def build_row_terms(
    task: PreparedTask, classifiers: Classifiers, description: MixDescription
) -> RowTerms:
    """Measure each validation row."""
    labels, classes = task.scorer.labels, description.classes
    influence, ones = classifiers.buyer_influence, np.ones(len(labels), np.float32)
    label_counts = np.bincount(labels)
    noise, priors = classes.logit_noise[labels], classes.log_prior[labels]
    sharpness_terms = {
        "log_sharpness": ones,
        "isolated_log_sharpness": influence,
        "privacy_log_sharpness": classes.privacy_noise[labels],
        "noise_log_sharpness": noise - noise.mean(),
        "prior_log_sharpness": priors - priors.mean(),
    }
    teachers = classifiers.log_probabilities["teachers"]
    baselines = [task.scorer.find_correct_rows(x) for x in task.baseline_probabilities]
    balanced_weights = 1 / (np.count_nonzero(label_counts) * label_counts[labels])
    return RowTerms(
        *_measure_margins(labels, classifiers, description),
        sharpness_terms=np.array([sharpness_terms[x] for x in SHARPNESS_SETTINGS], np.float32),
        seller_influence=pack_floats(1 - influence),
        teacher_accuracies=np.exp(teachers[labels, np.arange(len(labels))]),
        presence=description.presence[labels],
        baseline_accuracies=np.mean(baselines, axis=0, dtype=np.float32),
        baseline_weights=ones * compute_baseline_weight(description.covariates.buyer_row_share),
        metric_weights=np.array([ones / len(labels), balanced_weights], np.float32),
    )


def _measure_margins(
    labels: IntArray, classifiers: Classifiers, description: MixDescription
) -> tuple[FloatArray, FloatArray]:
    """Compress log probabilities into votes, so that no overconfident model can veto a class."""
    models, influence = classifiers.log_probabilities, classifiers.buyer_influence
    support = np.exp(models["surrogate"] / 2) + sum(np.exp(x / 2) for x in models.values())
    candidates = _select_candidates(pack_floats(support), labels)
    indices = candidates * len(labels) + np.arange(len(labels))
    losses = {key: -x.take(indices).clip(_MIN_VOTE_LOG_PROBABILITY, 0) for key, x in models.items()}
    margins = {name: -_subtract_competitors(np.log1p(x)) for name, x in losses.items()}
    surrogate = margins["surrogate"]
    changes = {name: margins.get(name, surrogate) - surrogate for name in _VOTERS}
    classes = ClassCovariates(*np.take(description.classes, candidates, axis=1))
    unlisted, privacy = classes.unlisted_share, classes.privacy_noise
    # At this scale, a calibrated logit is about as large as its vote.
    logit_scale = math.exp(-description.covariates.log_temperature) / 3
    uncompressed = -logit_scale * _subtract_competitors(losses["surrogate"])
    terms: dict[str, FloatArray | float] = {
        **{f"{name}_weight": change for name, change in changes.items()},
        "isolated_teachers_weight": changes["teachers"] * influence,
        "isolated_baseline_weight": changes["baseline"] * influence,
        "unlisted_free_weight": changes["free"] * np.maximum(unlisted[0], unlisted[1:]),
        "privacy_free_weight": changes["free"] * np.maximum(privacy[0], privacy[1:]),
        "uncompressed_weight": uncompressed - surrogate,
        "label_bonus": 1.0,
        "confident_label_bonus": np.abs(surrogate),
        "unlisted_label_bonus": unlisted[0],
        "privacy_label_bonus": privacy[0],
        **{f"{name}_bias": _subtract_competitors(x) for name, x in classes._asdict().items()},
    }
    stacked = np.empty((len(MARGIN_SETTINGS), *surrogate.shape), np.float32)
    for index, name in enumerate(MARGIN_SETTINGS):
        stacked[index] = terms[name]
    return surrogate, stacked


def _select_candidates(support: FloatArray, labels: IntArray) -> IntArray:
    """Return each row's label, then its other classes of most `support`. That is overwritten."""
    candidates, rows = [labels], np.arange(len(labels))
    for _ in range(min(COMPETITOR_COUNT, len(support) - 1)):
        support[candidates[-1], rows] = -1
        candidates.append(find_top_classes(support))
    return np.array(candidates)


def _subtract_competitors(candidate_values: FloatArray) -> FloatArray:
    return candidate_values[:1] - candidate_values[1:]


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
    return np.asarray(-compute_sharpness(terms, settings)[..., None, :] * margins).clip(-30, 30)


def blend_outcomes(
    terms: RowTerms, settings: FloatArray, vote_accuracies: FloatArray | float
) -> FloatArray:
    """Add the outcomes that no vote decides. The result is affine in `vote_accuracies`."""
    memorization, error_rate = expit(settings.T[-len(RATE_SETTINGS) :, ..., None])
    # A model that memorizes reproduces the sellers' label distribution, errors included.
    memorized_shares = memorization * terms.seller_influence
    accuracies = vote_accuracies + memorized_shares * (terms.teacher_accuracies - vote_accuracies)
    accuracies *= (1 - error_rate) * terms.presence
    accuracies += terms.baseline_weights * (terms.baseline_accuracies - accuracies)
    return np.asarray(accuracies)


def average_rows(terms: RowTerms, row_accuracies: FloatArray) -> FloatArray:
    """Return the fields of `RowMeans` for each of `terms.metric_weights`."""
    is_correct = terms.surrogate_margins.min(axis=0) > 0
    variances = np.abs(row_accuracies * (1 - row_accuracies))
    return np.asarray(terms.metric_weights @ np.transpose([row_accuracies, is_correct, variances]))
