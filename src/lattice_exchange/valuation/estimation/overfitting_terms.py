"""Terms for how closely real training fits its rows, which no private release imitates.

A close fit helps if the labels are correct. It harms if they are wrong, or if the classes differ by
their cameras. A buyer's validation rows can raise each of these terms, so no price reads them.
"""

import math

from lattice_exchange.valuation.estimation.measurements import Measurements

# If the sellers' models contradict this share of their labels, half of a close fit's gain remains.
_HALF_GAIN_ERROR_RATE, _ERROR_RATE_EXPONENT = 0.12, 4
# The `dropped_signal` of a wide encoder whose classes differ in many weak directions.
_TYPICAL_DROPPED_SIGNAL = 0.5
# Keeps the ratio of two error rates finite.
_ERROR_RATE_MARGIN = 0.02
# Only far from all the sellers' rows does a sketch say little about training.
_INFLUENCE_EXPONENT = 4


def build_overfitting_terms(measurements: Measurements) -> dict[str, float]:
    """Return signed terms of the score model, relative to the surrogate's score."""
    scores, share = measurements.scores.scores, _compute_clean_capacity(measurements)
    score, noise = scores["surrogate"], math.sqrt(measurements.covariates.logit_noise)
    hidden_share = _compute_hidden_share(measurements)
    # The MLP surrogate trains on validation rows that are already transported to the sellers.
    transport_gain = measurements.transport_gain * (measurements.stage != "mlp")
    return {
        "clean_teachers_gain": share * max(scores["teachers"] - score, 0),
        "hidden_law_change": hidden_share * (scores["law"] - score),
        "hidden_recalibration_change": hidden_share * (scores["recalibrated"] - score),
        "overfitted_transport_gain": noise * transport_gain,
    }


def build_overfitting_defects(measurements: Measurements, score: float) -> dict[str, float]:
    """Return further `ErrorInputs.defects` for the predicted `score`."""
    scores, covariates = measurements.scores.scores, measurements.covariates
    exposure, spread = measurements.compute_error_scales(score)
    recalibration_gain = exposure * max(scores["recalibrated"] - score, 0)
    law_loss = max(scores["surrogate"] - scores["law"], 0)
    error_ratio = (covariates.seller_error_rate + _ERROR_RATE_MARGIN) / (
        covariates.surrogate_error_rate + _ERROR_RATE_MARGIN
    )
    shift_variance = spread * measurements.transport_gain * covariates.logit_noise
    # Each pilot has one seller's rows, and its hidden units read only the projected columns.
    unseen_share = covariates.dropped_column_share * (measurements.kind == "mlp")
    return {
        "hidden_recalibration_gain": _compute_hidden_share(measurements) * recalibration_gain,
        "distant_site": covariates.buyer_influence**_INFLUENCE_EXPONENT * recalibration_gain,
        "overfitted_class_shift": math.sqrt(shift_variance),
        "overfitted_label_errors": max(math.log(error_ratio), 0) * covariates.capacity * law_loss,
        "pooled_dropped_columns": spread * unseen_share * covariates.log_seller_count,
    }


def _compute_clean_capacity(measurements: Measurements) -> float:
    """Return the model's capacity, reduced towards 0 as the sellers' labels look wrong."""
    covariates = measurements.covariates
    ratio = covariates.seller_error_rate / _HALF_GAIN_ERROR_RATE
    return covariates.capacity / (1 + ratio**_ERROR_RATE_EXPONENT)


def _compute_hidden_share(measurements: Measurements) -> float:
    """Scale `_compute_clean_capacity` by the class signal in the columns that no sketch has."""
    signal = measurements.covariates.dropped_signal / _TYPICAL_DROPPED_SIGNAL
    return signal * _compute_clean_capacity(measurements)
