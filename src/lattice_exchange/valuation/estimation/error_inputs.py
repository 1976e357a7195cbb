"""The fast estimate's terms and covariates for the error model, which fits every term's weights."""

import math

from lattice_exchange.valuation.estimation.classifiers import FINAL_STAGES, VOTER_NAMES
from lattice_exchange.valuation.estimation.covariates import compute_log_odds
from lattice_exchange.valuation.estimation.error_measurements import ErrorMeasurements
from lattice_exchange.valuation.estimation.error_model import ErrorInputs
from lattice_exchange.valuation.pilots.planning import SOLO_WIDTH

# Even a perfect predicted score can be wrong.
_MIN_SPREAD = 0.01
# An ordinary task has at most this `scale_imbalance`.
_ORDINARY_IMBALANCE = 3.0
# A pilot starts from the sketch. On this many rows, it corrects about half of an outdated one.
_HALF_CORRECTION_ROW_COUNT = 10_000
# A larger validation set than the corpus has adds no error, so it must not count as extrapolation.
_MAX_VALIDATION_ROW_COUNT = 5_000
# These keep a logarithm finite.
_MIN_PILOT_ROW_COUNT, _MIN_DISTANCE, _MIN_RELATIVE_TERM = 100, 1e-3, 0.1


def build_error_inputs(measurements: ErrorMeasurements) -> ErrorInputs:
    """Return the inputs of `ErrorModel.predict_quantiles`."""
    score = measurements.score
    # Every error of the prediction vanishes with the sellers' share of the rows.
    exposure = math.sqrt(1 - measurements.covariates.buyer_row_share)
    spread = exposure * (score * (1 - score) + _MIN_SPREAD)
    terms = {
        **_build_validation_terms(measurements, spread),
        **_build_disagreement_terms(measurements, exposure),
        **_build_training_terms(measurements, exposure, spread),
        **_build_evidence_terms(measurements, exposure, spread),
    }
    relative_terms = {
        f"log_relative_{name}": math.log(value / spread + _MIN_RELATIVE_TERM)
        for name, value in terms.items()
    }
    return ErrorInputs(terms | {"spread": spread}, _build_covariates(measurements) | relative_terms)


def _build_validation_terms(measurements: ErrorMeasurements, spread: float) -> dict[str, float]:
    """Return the noise of a score on a finite validation set."""
    task, scores = measurements.task, measurements.scores
    row_variance = measurements.row_variance / scores.effective_row_count
    return {
        "uncertain_rows": math.sqrt(task.design_effect * row_variance),
        "sampling": math.sqrt(task.design_effect * scores.sampling_variance),
        "baseline_seeds": math.sqrt(task.design_effect * task.baseline_variance),
        "threshold_range": task.threshold_range,
        "threshold_leverage": spread * task.threshold_leverage,
    }


def _build_disagreement_terms(measurements: ErrorMeasurements, exposure: float) -> dict[str, float]:
    """Return the gaps between the predicted score and those of other predictors."""
    score, others, sellers = measurements.score, measurements.scores.scores, measurements.sellers
    quadratic, teachers = measurements.task.quadratic_advantage, others["teachers"]
    conflict = max(others["baseline"] - teachers, 0) * max(score - teachers, 0)
    gaps = {x: exposure * (others.get(x, others["surrogate"]) - score) for x in VOTER_NAMES}
    shortfall = quadratic.compute_shortfall(score)
    log_seller_count = measurements.covariates.log_seller_count
    gaps["row_model"] = -measurements.correction
    return {
        **{f"{name}_above": max(gap, 0) for name, gap in gaps.items()},
        **{f"{name}_below": max(-gap, 0) for name, gap in gaps.items()},
        "label_conflict": exposure * math.sqrt(conflict),
        "quadratic_above": sellers.loss_share * shortfall,
        "smaller_scale_quadratic_above": sellers.variance_deficit * shortfall,
        "unpiloted_quadratic_margin": sellers.unseen_share * quadratic.margin,
        "pooled_nonlinear_gain": max(-gaps["linear"], 0) * log_seller_count,
        "transport_gain": measurements.transport_gain,
    }


def _build_training_terms(
    measurements: ErrorMeasurements, exposure: float, spread: float
) -> dict[str, float]:
    """Return what real training does, and no surrogate imitates."""
    score, covariates, task = measurements.score, measurements.covariates, measurements.task
    impurity = measurements.sellers.loss_share * max(1 - measurements.purity, 0)
    width_per_row = math.exp(covariates.log_feature_count - covariates.log_row_count)
    imbalance = math.log10(max(task.scale_imbalance / _ORDINARY_IMBALANCE, 1))
    return {
        "boundary_rows": exposure * measurements.row_variance,
        "logit_noise": spread * math.sqrt(covariates.logit_noise),
        "wide_overfitting": math.sqrt(spread)
        * covariates.dropped_column_share
        * covariates.capacity,
        "label_errors": score * covariates.fitted_label_errors,
        "wide_label_errors": score * covariates.root_random_error_rate * math.sqrt(width_per_row),
        "impure_labels": score * covariates.capacity * impurity,
        "class_weighting": spread * covariates.class_weighting,
        "memorized_class_weights": spread * covariates.class_weighting * covariates.capacity,
        "seller_count": spread * covariates.log_seller_count,
        "duplicates": spread * max(1 - measurements.distinct_share, 0),
        "scale_imbalance": max(score, task.baseline_score) * imbalance,
    }


def _build_evidence_terms(
    measurements: ErrorMeasurements, exposure: float, spread: float
) -> dict[str, float]:
    """Return what the sellers' releases lack, or show only with noise."""
    score, scores, covariates = measurements.score, measurements.scores, measurements.covariates
    task, sellers = measurements.task, measurements.sellers
    max_score = max(score, task.baseline_score)
    unseen_signal = math.sqrt(covariates.unseen_column_share) * covariates.dropped_signal**2
    pilot_deficit = max(_compute_pilot_deficit(measurements), 0)
    outdated_share = 1 / (1 + measurements.seller_row_count / _HALF_CORRECTION_ROW_COUNT)
    return {
        "privacy_noise": spread * math.sqrt(scores.privacy_noise),
        "unpiloted_rows": spread * covariates.unpiloted_share,
        "dropped_signal": exposure * unseen_signal,
        "dropped_column_noise": spread * covariates.dropped_column_share * math.sqrt(pilot_deficit),
        "ignored_signal": sellers.loss_share * task.ignored_signal,
        "unlisted_classes": (1 - score) * scores.unlisted_share,
        "class_presence": math.sqrt(max(scores.presence_variance, 0)),
        "rare_classes": spread * measurements.noisy_rarity,
        "impure_rare_classes": measurements.impure_rarity,
        "absent_classes": spread * measurements.absence,
        "smaller_scale": spread * sellers.variance_deficit,
        "larger_scale": spread * max(sellers.log_variance_ratio + sellers.variance_deficit, 0),
        "saturated_rows": max_score * sellers.saturated_share * task.unclipped_share,
        "erased_rows": max_score * sellers.erased_share**2 * outdated_share,
        "unpiloted_erased_rows": max_score * sellers.erased_share**2 * covariates.unpiloted_share,
        "appended_rows": spread * sellers.linear_untrained_share,
        "appended_classes": (1 - score) * math.sqrt(sellers.mlp_untrained_share),
        "appended_random_labels": max_score * sellers.appended_error_share,
        "appended_confused_labels": max_score * sellers.confused_share,
    }


def _compute_pilot_deficit(measurements: ErrorMeasurements) -> float:
    """Return the log ratio of the mix's rows to those that its best pilot is worth."""
    pilot_row_count = measurements.pilot_row_count + _MIN_PILOT_ROW_COUNT
    return math.log(measurements.seller_row_count / pilot_row_count)


def _build_covariates(measurements: ErrorMeasurements) -> dict[str, float]:
    stage, metric, sellers = measurements.stage, measurements.metric, measurements.sellers
    covariates, is_mlp = measurements.covariates, stage in ("mlp", "mlp_screening")
    validation_row_count = min(measurements.scores.effective_row_count, _MAX_VALIDATION_ROW_COUNT)
    return {
        **covariates._asdict(),
        "log_hidden_units": covariates.log_hidden_units if is_mlp else math.log(SOLO_WIDTH),
        "log_rows_per_pilot_row": _compute_pilot_deficit(measurements),
        "log_validation_row_count": math.log(validation_row_count),
        "log_distance": math.log(sellers.distance / sellers.loss_share + _MIN_DISTANCE),
        "log_variance_ratio": sellers.log_variance_ratio / sellers.loss_share,
        "score_log_odds": compute_log_odds(measurements.score),
        "label_purity": measurements.purity,
        "privacy_noise": measurements.scores.privacy_noise,
        "is_mlp": is_mlp,
        "is_final": stage in FINAL_STAGES.values(),
        "has_mlp_surrogate": stage == "mlp",
        "is_balanced_accuracy": metric == "balanced_accuracy",
        "is_auroc": metric == "auroc",
        "is_sensitivity": metric == "sensitivity",
    }
