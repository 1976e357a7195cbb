"""Applies the fitted constants to the measurements of one mix."""

import math
from dataclasses import dataclass

from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.constants import (
    IntervalConstants,
    StageConstants,
    apply_coefficients,
)
from lattice_exchange.valuation.estimation.covariates import Covariates
from lattice_exchange.valuation.estimation.error_sources import ErrorSources, measure_error_sources
from lattice_exchange.valuation.estimation.ranking_model import (
    RANKING_METRICS,
    build_ranking_terms,
    predict_ranking_score,
)
from lattice_exchange.valuation.estimation.row_model import (
    RowTerms,
    predict_row_accuracies,
)
from lattice_exchange.valuation.estimation.scores import ClassifierScores

# A covariate that exceeds its validated range by half of that range doubles the interval.
_EXTRAPOLATION_WIDENING = 2.0
# The unit to which a quote rounds, as a score.
_MIN_HALF_WIDTH = 0.001


@dataclass(frozen=True)
class Prediction:
    """The score of the really trained model, in [0, 1].

    Attributes:
        extrapolation: See `StageConstants.measure_extrapolation`.
    """

    score: float
    error_sources: ErrorSources
    centered_covariates: dict[str, float]
    extrapolation: float

    def compute_half_width(self, constants: IntervalConstants, baseline_variance: float) -> float:
        """Return the half-width of the gain's 90% interval. See `compute_baseline_variance`."""
        variance = apply_coefficients(constants.sources, self.error_sources._asdict())
        variance *= math.exp(apply_coefficients(constants.log_scale, self.centered_covariates))
        variance += constants.baseline * baseline_variance + _MIN_HALF_WIDTH**2
        return math.sqrt(variance) * (1 + _EXTRAPOLATION_WIDENING * self.extrapolation)


def predict_accuracies(
    constants: StageConstants, terms: RowTerms, covariates: Covariates
) -> FloatArray:
    """Return the row model's prediction under the settings that `covariates` determine."""
    centered = constants.center_covariates(covariates)
    settings = {name: apply_coefficients(x, centered) for name, x in constants.settings.items()}
    return predict_row_accuracies(terms, settings)


def predict_score(
    constants: StageConstants,
    scorer: Scorer,
    row_accuracies: FloatArray,
    *,
    terms: RowTerms,
    scores: ClassifierScores,
    covariates: Covariates,
) -> Prediction:
    """Predict the metric of `scorer`, given the result of `predict_accuracies`."""
    score = float(scorer.row_weights @ row_accuracies)
    centered = constants.center_covariates(covariates)
    if scorer.metric in RANKING_METRICS:
        values = centered | build_ranking_terms(scores.scores, terms, row_accuracies)
        shift = apply_coefficients(constants.ranking_shifts[scorer.metric], values)
        score = predict_ranking_score(scores.scores, terms.baseline_weight, shift)
    score = min(max(score, 0.0), 1.0)
    sources = measure_error_sources(
        score, row_accuracies, scorer.row_weights, terms=terms, scores=scores, covariates=covariates
    )
    return Prediction(score, sources, centered, constants.measure_extrapolation(covariates))
