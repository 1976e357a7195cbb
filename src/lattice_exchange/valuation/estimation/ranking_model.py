"""AUROC and sensitivity of the really trained model: the surrogate's, shifted in log odds."""

import math
from typing import NamedTuple

import numpy as np
from scipy.special import expit

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.row_model import RowMeans, compute_baseline_weight
from lattice_exchange.valuation.estimation.scores import ABSENT_CLASS_VALUES, ClassifierScores

# Keeps the log odds of a perfect score finite.
_SCORE_MARGIN = 0.005


class RankingTerms(NamedTuple):
    """The score is `fixed_part + shifted_share * convert_log_odds(log_odds + shift)`.

    Attributes:
        fixed_part: That of the classes without a training row, and of the baseline's outcome.
        log_odds: Those of the surrogate's score on the other classes.
        inputs: What the shift is linear in, besides the covariates. Most are differences in log
            odds from the surrogate: the other classifiers', and the row model's.
    """

    fixed_part: float
    shifted_share: float
    log_odds: float
    inputs: dict[str, float]


def build_ranking_terms(
    metric: Metric, scores: ClassifierScores, row_means: FloatArray, buyer_row_share: float
) -> RankingTerms:
    """Take the result of `average_rows` as `row_means`."""
    correction, balanced_correction = (
        _compute_log_odds(means.score) - _compute_log_odds(means.surrogate_score)
        for means in map(RowMeans._make, row_means.tolist())
    )
    log_odds = {name: _compute_log_odds(score) for name, score in scores.scores.items()}
    surrogate = log_odds.pop("surrogate")
    inputs = {f"{name}_margin": math.asinh(x - surrogate) for name, x in log_odds.items()} | {
        "unlisted_metric_share": scores.unlisted_share,
        "metric_privacy_noise": scores.privacy_noise,
        "accuracy_correction": correction,
        "balanced_correction": balanced_correction,
        "balanced_loss": min(balanced_correction, 0),
        "surrogate_metric_log_odds": surrogate,
    }
    absent_part, present_share = (
        scores.absent_share * ABSENT_CLASS_VALUES[metric],
        1 - scores.absent_share,
    )
    present_score = (scores.scores["surrogate"] - absent_part) / max(present_share, 1e-6)
    baseline_weight = compute_baseline_weight(buyer_row_share)
    return RankingTerms(
        absent_part + baseline_weight * (scores.scores["baseline"] - absent_part),
        present_share * (1 - baseline_weight),
        _compute_log_odds(min(max(present_score, 0), 1)),
        inputs,
    )


def convert_log_odds(log_odds: FloatArray | float) -> FloatArray:
    """Return the scores that have these `log_odds`."""
    return np.asarray(expit(log_odds) * (1 + 2 * _SCORE_MARGIN) - _SCORE_MARGIN)


def _compute_log_odds(score: float) -> float:
    return math.log((score + _SCORE_MARGIN) / (1 + _SCORE_MARGIN - score))
