"""AUROC and sensitivity of the really trained model: the surrogate's, shifted in log odds."""

from collections.abc import Mapping

import numpy as np
from scipy.special import expit, logit

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.row_model import RowTerms

RANKING_METRICS: tuple[Metric, ...] = ("auroc", "sensitivity")
# Keeps the log odds of a perfect score finite.
_SCORE_MARGIN = 0.005


def build_ranking_terms(
    scores: Mapping[str, float], terms: RowTerms, row_accuracies: FloatArray
) -> dict[str, float]:
    """Return differences in log odds from the surrogate.

    They are those of the other classifiers' `scores`, and that which the row model predicts for
    balanced accuracy.
    """
    labels, votes = terms.candidates[0], terms.votes["surrogate"]
    weights = 1 / np.bincount(labels)[labels]
    predicted, uncorrected = (
        _compute_log_odds(float(np.average(values, weights=weights)))
        for values in (row_accuracies, votes[0] > votes[1:].max(axis=0))
    )
    log_odds = {name: _compute_log_odds(score) for name, score in scores.items()}
    surrogate = log_odds.pop("surrogate")
    margins = {f"{name}_margin": np.arcsinh(x - surrogate) for name, x in log_odds.items()}
    unlisted_shares = terms.class_covariates.unlisted_share[labels]
    return margins | {
        "unlisted_share": np.average(unlisted_shares, weights=weights),
        "isolated_baseline_margin": margins["baseline_margin"] * terms.buyer_influence.mean(),
        "accuracy_correction": predicted - uncorrected,
        "accuracy_loss": min(predicted - uncorrected, 0),
        "surrogate_log_odds": surrogate,
    }


def predict_ranking_score(
    scores: Mapping[str, float], baseline_weight: float, shift: float
) -> float:
    """Return the surrogate's score after a `shift` of its log odds. See `RowTerms`."""
    odds_share = expit(_compute_log_odds(scores["surrogate"]) + shift)
    score = odds_share * (1 + 2 * _SCORE_MARGIN) - _SCORE_MARGIN
    return float(score + baseline_weight * (scores["baseline"] - score))


def _compute_log_odds(score: float) -> float:
    return float(logit((score + _SCORE_MARGIN) / (1 + 2 * _SCORE_MARGIN)))
