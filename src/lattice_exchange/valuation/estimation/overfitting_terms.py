"""Terms for how closely real training fits its rows, which no private release imitates.

A close fit helps if the labels are correct. It harms if they are wrong, or if the classes differ by
their cameras. A buyer's validation rows can raise each of these terms, so no price reads them.
"""

import math
from typing import NamedTuple

from lattice_exchange.datasets.transform import MAX_DIMENSION
from lattice_exchange.valuation.estimation.classifiers import SCREENING_STAGES
from lattice_exchange.valuation.estimation.measurements import Measurements

# Labels count as half correct at this `error_ratio`.
_HALF_CLEAN_ERROR_RATIO, _ERROR_RATIO_EXPONENT = 1.25, 6
# Keeps the ratio of two error rates finite.
_ERROR_RATE_MARGIN = 0.02
_PURITY_EXPONENT = 4
# The `dropped_signal` of a wide encoder whose classes differ in many weak directions.
_TYPICAL_DROPPED_SIGNAL = 0.5
# The share of its rows that a model fits individually, if it has a few rows for each feature.
_TYPICAL_FITTED_SHARE = 0.1
# Only far from all the sellers' rows does a sketch say little about training.
_INFLUENCE_EXPONENT = 4
# Sampling explains a smaller Wasserstein distance, and other cameras a larger one.
_HALF_SIMILARITY_DISTANCE, _SQUARED_DISTANCE_EXPONENT = 0.42, 3
# The distance that a unit of `sketch_noise` adds in quadrature. Denoising bounds its effect.
_DISTANCE_PER_NOISE, _MAX_SKETCH_NOISE = 0.2, 2.0


class _FitConditions(NamedTuple):
    """What decides whether a close fit helps.

    Attributes:
        error_ratio: The sellers' error rate over the surrogate's. A hard task raises both rates.
        clean_share: From 0 to 1, how correct the sellers' labels look by that ratio.
        pure_share: The same by their `purity`.
        similarity: From 0 to 1, how far their rows are distributed like the validation rows.
        hidden_signal: The class signal that a sketch drops, or that a wide table's noise hides.
        surrogate_margin: What the surrogate gains over the linear one.
    """

    error_ratio: float
    clean_share: float
    pure_share: float
    similarity: float
    hidden_signal: float
    surrogate_margin: float


def build_overfitting_terms(measurements: Measurements) -> dict[str, float]:
    """Return signed terms of the score model, relative to the surrogate's score."""
    scores, covariates = measurements.scores.scores, measurements.covariates
    score, conditions = scores["surrogate"], _measure_conditions(measurements)
    share = covariates.capacity * conditions.clean_share * conditions.similarity
    hidden_share = share * covariates.dropped_signal / _TYPICAL_DROPPED_SIGNAL
    # The MLP surrogate trains on validation rows that are already transported to the sellers.
    transport_gain = measurements.transport_gain * (measurements.stage != "mlp")
    margin = measurements.task.quadratic_advantage.margin
    nonlinear_gain = conditions.pure_share * max(margin - conditions.surrogate_margin, 0)
    gains = _build_hidden_gains(measurements, conditions, score, nonlinear_gain)
    gains["sketch_noise_loss"] *= covariates.capacity * conditions.clean_share
    gains["hidden_unlisted_gain"] *= conditions.clean_share
    return gains | {
        "clean_teachers_gain": share * max(scores["teachers"] - score, 0),
        "hidden_law_change": hidden_share * (scores["law"] - score),
        "hidden_recalibration_change": hidden_share * (scores["recalibrated"] - score),
        "overfitted_transport_gain": math.sqrt(covariates.logit_noise) * transport_gain,
    }


def build_overfitting_defects(measurements: Measurements, score: float) -> dict[str, float]:
    """Return further `ErrorInputs.defects` for the predicted `score`."""
    covariates, conditions = measurements.covariates, _measure_conditions(measurements)
    exposure, spread = measurements.compute_error_scales(score)
    recalibration_gain = exposure * max(measurements.scores.scores["recalibrated"] - score, 0)
    shift_variance = spread * measurements.transport_gain * covariates.logit_noise
    margin = measurements.task.quadratic_advantage.margin
    nonlinear_gain = max(margin, conditions.pure_share * conditions.surrogate_margin)
    return {
        "distant_site": covariates.buyer_influence**_INFLUENCE_EXPONENT * recalibration_gain,
        "overfitted_class_shift": math.sqrt(shift_variance),
        "extreme_threshold": spread * measurements.task.threshold_leverage,
        **_build_hidden_gains(measurements, conditions, score, nonlinear_gain),
        **_build_label_defects(measurements, conditions, score),
    }


def _measure_conditions(measurements: Measurements) -> _FitConditions:
    covariates, sellers = measurements.covariates, measurements.sellers
    scores = measurements.scores.scores
    error_ratio = (covariates.seller_error_rate + _ERROR_RATE_MARGIN) / (
        covariates.surrogate_error_rate + _ERROR_RATE_MARGIN
    )
    noise = _DISTANCE_PER_NOISE * min(math.exp(covariates.log_sketch_noise), _MAX_SKETCH_NOISE)
    squared_distance = max((sellers.distance / sellers.loss_share) ** 2 - noise**2, 0)
    distance_odds = (squared_distance / _HALF_SIMILARITY_DISTANCE**2) ** _SQUARED_DISTANCE_EXPONENT
    table_width = math.exp(covariates.log_feature_count) * (1 - covariates.dropped_column_share)
    noisy_signal = _TYPICAL_DROPPED_SIGNAL * (table_width / MAX_DIMENSION) ** 2
    return _FitConditions(
        error_ratio=error_ratio,
        clean_share=1 / (1 + (error_ratio / _HALF_CLEAN_ERROR_RATIO) ** _ERROR_RATIO_EXPONENT),
        pure_share=min(measurements.purity, 1) ** _PURITY_EXPONENT,
        similarity=1 / (1 + distance_odds),
        hidden_signal=max(covariates.dropped_signal, noisy_signal),
        surrogate_margin=max(scores["surrogate"] - scores["linear"], 0),
    )


def _build_hidden_gains(
    measurements: Measurements, conditions: _FitConditions, score: float, nonlinear_gain: float
) -> dict[str, float]:
    """Return the scales of the gains at a site like the buyer's that no surrogate has.

    At such a site, the transport gain measures the privacy noise of the sketched class means, and
    no shift. An unlisted class has no evidence, and a pilot's hidden units read no dropped column.

    Args:
        nonlinear_gain: That of a nonlinear classifier on the projected columns.
    """
    scores, dropped_share = measurements.scores, measurements.covariates.dropped_column_share
    exposure, spread = measurements.compute_error_scales(score)
    signal = conditions.similarity * conditions.hidden_signal
    noise_loss = scores.privacy_noise * math.sqrt(spread * measurements.transport_gain)
    return {
        "sketch_noise_loss": signal * noise_loss,
        "hidden_unlisted_gain": signal * scores.unlisted_share * (1 - score),
        "hidden_nonlinear_gain": conditions.similarity * dropped_share * exposure * nonlinear_gain,
    }


def _build_label_defects(
    measurements: Measurements, conditions: _FitConditions, score: float
) -> dict[str, float]:
    """Return how far a close fit to wrong labels, or to correct ones, can move `score`."""
    scores, covariates = measurements.scores.scores, measurements.covariates
    sellers, capacity = measurements.sellers, covariates.capacity
    exposure, spread = measurements.compute_error_scales(score)
    law_loss = max(scores["surrogate"] - scores["law"], 0)
    # The score model subtracts this for real training's noise and for its wrong labels.
    correction = max(scores["surrogate"] - score, 0)
    root_width_per_row = math.exp((covariates.log_feature_count - covariates.log_row_count) / 2)
    # More signal only makes a task easier.
    signal = min(covariates.dropped_signal / _TYPICAL_DROPPED_SIGNAL, 1)
    fitted_share = capacity * signal * root_width_per_row
    fitted_error_share = (1 - conditions.clean_share) * fitted_share / _TYPICAL_FITTED_SHARE
    log_error_ratio = max(math.log(conditions.error_ratio), 0)
    # Screening reads no label counts, so its `correction` lacks most of the wrong labels.
    is_screening = measurements.stage in SCREENING_STAGES.values()
    trusted_share = conditions.clean_share * conditions.similarity
    appended_loss = max(score, measurements.task.baseline_score) * (
        sellers.appended_error_share + 2 * sellers.confused_share
    )
    appended_loss *= measurements.scores.privacy_noise
    unchecked_loss = trusted_share * spread * sellers.linear_untrained_share
    return {
        "overfitted_label_errors": log_error_ratio * capacity * law_loss,
        "uncounted_label_errors": is_screening * exposure * log_error_ratio * fitted_share,
        "hidden_label_errors": fitted_error_share * math.sqrt(spread * correction),
        "clean_table_correction": trusted_share * capacity * correction,
        "overfitted_appended_errors": root_width_per_row * appended_loss,
        "overfitted_appended_rows": root_width_per_row * unchecked_loss,
    }
