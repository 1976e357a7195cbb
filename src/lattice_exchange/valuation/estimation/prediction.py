"""Applies the fitted constants to the measurements of one mix."""

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.constants import StageConstants, apply_coefficients
from lattice_exchange.valuation.estimation.covariates import Covariates
from lattice_exchange.valuation.estimation.ranking_model import (
    build_ranking_terms,
    convert_log_odds,
)
from lattice_exchange.valuation.estimation.row_model import RowMeans
from lattice_exchange.valuation.estimation.scores import RANKING_METRICS, ClassifierScores


def select_row_means(metric: Metric, row_means: FloatArray) -> RowMeans:
    """Return the part of the result of `average_rows` whose row weights `metric` has."""
    return RowMeans(*row_means[int(metric != "accuracy")].tolist())


def predict_score(
    constants: StageConstants,
    metric: Metric,
    row_means: FloatArray,
    *,
    scores: ClassifierScores,
    covariates: Covariates,
) -> float:
    """Predict `metric` of real training, in [0, 1], from the result of `average_rows`."""
    score = select_row_means(metric, row_means).score
    if metric in RANKING_METRICS:
        terms = build_ranking_terms(metric, scores, row_means, covariates.buyer_row_share)
        inputs = constants.standardize_covariates(covariates) | terms.inputs
        log_odds = terms.log_odds + apply_coefficients(constants.ranking_shifts[metric], inputs)
        score = terms.fixed_part + terms.shifted_share * float(convert_log_odds(log_odds))
    return min(max(score, 0.0), 1.0)
