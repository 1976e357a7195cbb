"""Applies the fitted constants to the measurements of one mix."""

import math
from dataclasses import dataclass

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.constants import (
    IntervalConstants,
    StageConstants,
    apply_coefficients,
)
from lattice_exchange.valuation.estimation.covariates import Covariates
from lattice_exchange.valuation.estimation.error_sources import (
    ErrorSources,
    TaskNoise,
    measure_error_sources,
)
from lattice_exchange.valuation.estimation.ranking_model import (
    build_ranking_terms,
    convert_log_odds,
)
from lattice_exchange.valuation.estimation.row_model import RowMeans
from lattice_exchange.valuation.estimation.scores import RANKING_METRICS, ClassifierScores

# A covariate that exceeds its validated range by the length of that range triples the interval.
# Small excesses are usual for a new source, and `between_sources` already allows for them.
_EXTRAPOLATION_WIDENING = 2.0
# The unit to which a quote rounds, as a score.
_MIN_HALF_WIDTH = 0.001


@dataclass(frozen=True)
class Prediction:
    """The score of the really trained model, in [0, 1].

    Attributes:
        standard_scores: See `StageConstants.standardize_covariates`.
        extrapolation: See `StageConstants.measure_extrapolation`.
    """

    score: float
    error_sources: ErrorSources
    standard_scores: dict[str, float]
    extrapolation: float

    @property
    def widening(self) -> float:
        """The interval's factor for leaving the validated range."""
        return 1 + _EXTRAPOLATION_WIDENING * self.extrapolation**2

    def compute_half_width(self, constants: IntervalConstants) -> float:
        """Return the half-width of the gain's 90% interval."""
        variance = apply_coefficients(constants.sources, self.error_sources._asdict())
        log_scale = apply_coefficients(constants.log_scale, self.standard_scores)
        half_width = math.sqrt(variance) * math.exp(log_scale) * constants.between_sources
        return math.hypot(half_width, _MIN_HALF_WIDTH) * self.widening


def predict_score(
    constants: StageConstants,
    metric: Metric,
    row_means: FloatArray,
    *,
    scores: ClassifierScores,
    covariates: Covariates,
    noise: TaskNoise,
) -> Prediction:
    """Predict `metric`, given the result of `average_rows`."""
    rows = RowMeans(*row_means[int(metric != "accuracy")].tolist())
    score, standard_scores = rows.score, constants.standardize_covariates(covariates)
    if metric in RANKING_METRICS:
        terms = build_ranking_terms(metric, scores, row_means, covariates.buyer_row_share)
        shift = apply_coefficients(constants.ranking_shifts[metric], standard_scores | terms.inputs)
        score = terms.fixed_part + terms.shifted_share * float(
            convert_log_odds(terms.log_odds + shift)
        )
    score = min(max(score, 0.0), 1.0)
    sources = measure_error_sources(score, rows, scores, covariates, noise)
    return Prediction(score, sources, standard_scores, constants.measure_extrapolation(covariates))
