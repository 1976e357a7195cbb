"""The terms and covariates of the score model and the error model, which fit the terms' weights."""

import math
from typing import NamedTuple

from lattice_exchange.protocol.specs import DETECTION_METRICS, RANKING_METRICS
from lattice_exchange.valuation.estimation.classifiers import FINAL_STAGES
from lattice_exchange.valuation.estimation.covariates import compute_log_odds
from lattice_exchange.valuation.estimation.effects.gaussian_classifiers import Advantage
from lattice_exchange.valuation.estimation.error_model import ErrorInputs
from lattice_exchange.valuation.estimation.measurements import Measurements
from lattice_exchange.valuation.estimation.overfitting_terms import (
    build_overfitting_defects,
    build_overfitting_terms,
)
from lattice_exchange.valuation.pilots.planning import SOLO_WIDTH

# An ordinary task has at most this `scale_imbalance`.
_ORDINARY_IMBALANCE = 3.0
# A pilot starts from the sketch. On this many rows, it corrects about half of an outdated one.
_HALF_CORRECTION_ROW_COUNT = 10_000
# A larger validation set than the corpus has adds no error, so it must not count as extrapolation.
_MAX_VALIDATION_ROW_COUNT = 5_000
# With this leverage, training already tells the sites apart.
_MAX_LEVERAGE = 1_000
# These keep a logarithm finite.
_MIN_PILOT_ROW_COUNT, _MIN_DISTANCE, _MIN_RELATIVE_TERM = 100, 1e-3, 0.1
# Beyond this, a gap to another predictor grows only logarithmically, which limits its influence.
_LINEAR_GAP = 0.1
# The baseline's score gets the buyer's share of the rows to this power as its weight.
_BASELINE_SHARE_EXPONENT = 4
# Every term is measured on the validation rows. On this many, that doubles its error's variance.
_NOISY_VALIDATION_ROW_COUNT = 150
# The share of the score that rows of a far larger scale, or only wrong positives, can cost.
_UNBOUNDED_LOSS_SHARE = 0.5
# The magnitudes that bias a surrogate. The others only make it uncertain.
_BIAS_NAMES = (
    *("spread", "transport_gain", "logit_noise", "wide_overfitting", "scale_imbalance"),
    *("label_errors", "wide_label_errors", "impure_labels", "impure_rankings", "duplicates"),
    *("privacy_noise", "dropped_signal", "dropped_column_noise", "ignored_signal"),
    *("pooled_nonlinear_gain", "baseline_nonlinear_gain", "overfitted_nonlinear_gain"),
    *("unpiloted_quadratic_margin", "class_presence", "saturated_rows", "larger_scale"),
    *("erased_rows", "appended_random_labels", "appended_confused_labels", "isotropic_noise"),
    *("appended_rows", "appended_classes", "smaller_scale_quadratic_above"),
)

# The terms that are small for an ordinary table and task, and independent sources of error.
_DEFECT_NAMES = (
    *("sampling", "uncertain_rows", "baseline_seeds", "threshold_range"),
    *("quadratic_above", "smaller_scale_quadratic_above", "label_conflict", "transport_gain"),
    *("saturated_rows", "scale_imbalance", "ignored_signal", "isotropic_noise", "outlier_loss"),
    *("class_presence", "rare_classes", "impure_rare_classes", "impure_rankings"),
    *("erased_rows", "unpiloted_erased_rows"),
    *("appended_rows", "appended_random_labels", "appended_confused_labels"),
)


class ScoreInputs(NamedTuple):
    """A first prediction, and the signed `terms` that may be added to it, in units of the score."""

    initial_score: float
    terms: dict[str, float]
    covariates: dict[str, float]


def build_score_inputs(measurements: Measurements) -> ScoreInputs:
    """Return the inputs of `ScoreModel.predict_score`.

    A screening score sets ranks and caps prices. So it reads no unproven release, no signal that
    only the validation rows show, and no anomaly of the task.
    """
    if not (is_final := measurements.stage in FINAL_STAGES.values()):
        task = measurements.remove_task_anomalies().task
        measurements = measurements._replace(
            task=task._replace(quadratic_advantage=Advantage(0.0, 0.0)),
            sellers=measurements.sellers._replace(appended_error_share=0.0),
        )
    ignored_signal = measurements.sellers.loss_share * measurements.task.ignored_signal
    ignored_signal *= measurements.purity  # Wrong labels are wrong for every feature.
    score = measurements.scores.scores["surrogate"]
    exposure, spread = measurements.compute_error_scales(score)
    gaps = _compute_gaps(measurements, score)
    magnitudes = _build_magnitudes(measurements, score, exposure, spread)
    terms = _build_gap_terms(measurements, gaps) | {x: magnitudes[x] for x in _BIAS_NAMES}
    # The MLP surrogate trains on validation rows that are already transported to the sellers.
    terms["transport_gain"] *= measurements.stage != "mlp"
    # The free model stands for unlisted classes, and was really trained.
    listed_share = 1 - measurements.scores.unlisted_share
    noise_names = "law_gap", "noisy_gap", "very_noisy_gap", "memorizing_gap"
    for name in (*_BIAS_NAMES, *noise_names, "free_gap"):
        terms[name] *= listed_share
    overfitting_terms = build_overfitting_terms(measurements)
    terms |= {name: is_final * value for name, value in overfitting_terms.items()}
    relative_gaps = {
        f"relative_{name}_gap": math.asinh(exposure * gap / spread / _MIN_RELATIVE_TERM)
        for name, gap in gaps.items()
    }
    baseline_weight = compute_baseline_weight(measurements)
    unseen_change = measurements.nonlinear_gain + ignored_signal - measurements.outlier_loss
    gain = score + unseen_change - measurements.task.baseline_score
    return ScoreInputs(
        measurements.task.baseline_score + (1 - baseline_weight) * gain,
        {name: (1 - baseline_weight) * value for name, value in terms.items()},
        _build_covariates(measurements, score) | relative_gaps,
    )


def compute_baseline_weight(measurements: Measurements) -> float:
    """Return the weight of the baseline's outcome. It tends to 1 as the sellers' rows vanish."""
    return measurements.covariates.buyer_row_share**_BASELINE_SHARE_EXPONENT


def build_error_inputs(
    measurements: Measurements, score: float, *, is_for_cap: bool = False
) -> ErrorInputs:
    """Return the inputs of `ErrorModel.predict_margins` for the predicted `score`.

    Args:
        is_for_cap: Whether they bound a price. The overfitting defects are then 0.
    """
    exposure, spread = measurements.compute_error_scales(score)
    gaps = _compute_gaps(measurements, score)
    del gaps["very_noisy"], gaps["no_gain"]  # They repeat `memorizing` and `baseline`.
    terms = {
        **{f"{name}_above": exposure * max(gap, 0) for name, gap in gaps.items()},
        **{f"{name}_below": exposure * max(-gaps[name], 0) for name in gaps if name != "baseline"},
        **_build_validation_terms(measurements, spread),
        **_build_magnitudes(measurements, score, exposure, spread),
    }
    covariates = _build_covariates(measurements, score)
    inputs = ErrorInputs.from_terms(measurements.stage, spread, terms, covariates, _DEFECT_NAMES)
    row_count = measurements.validation_row_count / measurements.task.design_effect
    factor = math.sqrt(1 + _NOISY_VALIDATION_ROW_COUNT / row_count)
    loss = _UNBOUNDED_LOSS_SHARE * max(terms["saturated_rows"], score * terms["impure_rankings"])
    overfitting = build_overfitting_defects(measurements, score)
    defects = {**inputs.defects, **(dict.fromkeys(overfitting, 0.0) if is_for_cap else overfitting)}
    return inputs._replace(scale=factor * inputs.scale, defects=defects, unbounded_loss=loss)


def _compute_gaps(measurements: Measurements, score: float) -> dict[str, float]:
    """Return each other predictor's score minus `score`."""
    scores = measurements.scores.scores | {"no_gain": measurements.task.baseline_score}
    del scores["recalibrated"]  # Only the overfitting terms read it.
    return {name: value - score for name, value in scores.items()}


def _build_gap_terms(measurements: Measurements, gaps: dict[str, float]) -> dict[str, float]:
    """Return the directions in which real training may differ from the surrogate."""
    gaps = {name: _LINEAR_GAP * math.asinh(gap / _LINEAR_GAP) for name, gap in gaps.items()}
    terms = {f"{name}_gap": gap for name, gap in gaps.items() if name != "unadapted"}
    memorized_share = 2 * measurements.rarity * math.sqrt(measurements.covariates.capacity)
    if measurements.kind == "mlp":
        # A narrow network reaches only a part of what the pilots' hidden units add.
        width_share = min(2 * math.exp(measurements.covariates.log_hidden_units) / SOLO_WIDTH, 1)
        terms["teachers_gap"] -= (1 - width_share) * max(gaps["teachers"], 0)
    # A weak baseline says nothing about the sellers, except in a class that they lack.
    return terms | {
        "baseline_gap": max(gaps["baseline"], 0),
        "no_gain_gap": max(gaps["no_gain"], 0),
        "absent_classes": measurements.absence * gaps["baseline"],
        "memorized_rare_classes": memorized_share * gaps["unweighted"],
    }


def _build_magnitudes(
    measurements: Measurements, score: float, exposure: float, spread: float
) -> dict[str, float]:
    return {
        "spread": spread,
        **_build_conflict_terms(measurements, score, exposure),
        **_build_training_terms(measurements, score, exposure, spread),
        **_build_evidence_terms(measurements, score, exposure, spread),
    }


def _build_validation_terms(measurements: Measurements, spread: float) -> dict[str, float]:
    """Return the noise of a score on a finite validation set."""
    task, scores = measurements.task, measurements.scores
    row_variance = scores.row_variance / scores.effective_row_count
    return {
        "uncertain_rows": math.sqrt(task.design_effect * row_variance),
        "sampling": math.sqrt(task.design_effect * scores.sampling_variance),
        "baseline_seeds": math.sqrt(task.design_effect * task.baseline_variance),
        "threshold_range": task.threshold_range,
        "threshold_leverage": spread * task.threshold_leverage,
    }


def _build_conflict_terms(
    measurements: Measurements, score: float, exposure: float
) -> dict[str, float]:
    """Return the ways in which the validation rows contradict the sellers' evidence."""
    others, sellers = measurements.scores.scores, measurements.sellers
    quadratic, teachers = measurements.task.quadratic_advantage, others["teachers"]
    conflict = max(others["baseline"] - teachers, 0) * max(score - teachers, 0)
    shortfall = quadratic.compute_shortfall(score)
    nonlinear_gain = exposure * max(score - others["linear"], 0)
    return {
        "overfitted_nonlinear_gain": measurements.nonlinear_gain * measurements.covariates.capacity,
        "baseline_nonlinear_gain": max(others["baseline"] - max(others["free"], score), 0),
        "label_conflict": exposure * math.sqrt(conflict),
        "quadratic_above": sellers.loss_share * shortfall,
        "smaller_scale_quadratic_above": sellers.variance_deficit * shortfall,
        "unpiloted_quadratic_margin": sellers.unseen_share * quadratic.margin,
        "pooled_nonlinear_gain": nonlinear_gain * measurements.covariates.log_seller_count,
        "transport_gain": measurements.transport_gain,
    }


def _build_training_terms(
    measurements: Measurements, score: float, exposure: float, spread: float
) -> dict[str, float]:
    """Return what real training does, and no surrogate imitates."""
    covariates, task = measurements.covariates, measurements.task
    impurity = measurements.sellers.loss_share * max(1 - measurements.purity, 0)
    width_per_row = math.exp(covariates.log_feature_count - covariates.log_row_count)
    flatness = math.exp(covariates.log_effective_width - covariates.log_feature_count)
    others = measurements.scores.scores
    imbalance = math.log10(max(task.scale_imbalance / _ORDINARY_IMBALANCE, 1))
    return {
        "boundary_rows": exposure * measurements.scores.row_variance,
        "logit_noise": spread * math.sqrt(covariates.logit_noise),
        "isotropic_noise": flatness * max(others["surrogate"] - others["law"], 0),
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
    measurements: Measurements, score: float, exposure: float, spread: float
) -> dict[str, float]:
    """Return what the sellers' releases lack, or show only with noise."""
    scores, covariates = measurements.scores, measurements.covariates
    task, sellers = measurements.task, measurements.sellers
    max_score = max(score, task.baseline_score)
    unseen_signal = math.sqrt(covariates.unseen_column_share) * covariates.dropped_signal**2
    is_ranking = measurements.metric in RANKING_METRICS
    rare_impurity = measurements.impure_rarity / max(measurements.noisy_rarity, 1e-9)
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
        "impure_rankings": is_ranking * measurements.impure_rarity * rare_impurity,
        "outlier_loss": measurements.outlier_loss,
        "absent_classes": spread * measurements.absence,
        "smaller_scale": spread * sellers.variance_deficit,
        "larger_scale": spread * max(sellers.log_variance_ratio + sellers.variance_deficit, 0),
        "saturated_rows": max_score * sellers.saturated_share * task.unclipped_share,
        "erased_rows": max_score * sellers.erased_share**2 * outdated_share,
        "unpiloted_erased_rows": max_score * sellers.erased_share**2 * covariates.unpiloted_share,
        "appended_rows": spread * sellers.linear_untrained_share,
        "appended_classes": (1 - score) * math.sqrt(sellers.mlp_untrained_share),
        "appended_random_labels": max_score * sellers.appended_error_share,
        "appended_confused_labels": 2 * max_score * sellers.confused_share,
    }


def _compute_pilot_deficit(measurements: Measurements) -> float:
    """Return the log ratio of the mix's rows to those that its best pilot is worth."""
    pilot_row_count = measurements.pilot_row_count + _MIN_PILOT_ROW_COUNT
    return math.log(measurements.seller_row_count / pilot_row_count)


def _build_covariates(measurements: Measurements, score: float) -> dict[str, float]:
    stage, metric, sellers = measurements.stage, measurements.metric, measurements.sellers
    covariates, is_mlp = measurements.covariates, measurements.kind == "mlp"
    leverage = min(measurements.task.dropped_leverage.intercepts, _MAX_LEVERAGE)
    validation_row_count = min(measurements.scores.effective_row_count, _MAX_VALIDATION_ROW_COUNT)
    return {
        **covariates._asdict(),
        "log_hidden_units": covariates.log_hidden_units if is_mlp else math.log(SOLO_WIDTH),
        "log_rows_per_pilot_row": _compute_pilot_deficit(measurements),
        "log_validation_row_count": math.log(validation_row_count),
        "log_distance": math.log(sellers.distance / sellers.loss_share + _MIN_DISTANCE),
        "log_variance_ratio": sellers.log_variance_ratio / sellers.loss_share,
        "score_log_odds": compute_log_odds(score),
        "label_purity": measurements.purity,
        "privacy_noise": measurements.scores.privacy_noise,
        "rarity": measurements.rarity,
        "noisy_rarity": measurements.noisy_rarity,
        "log_dropped_leverage": math.log1p(leverage),
        "is_mlp": is_mlp,
        "is_final": stage in FINAL_STAGES.values(),
        "has_mlp_surrogate": stage == "mlp",
        "is_balanced_accuracy": metric == "balanced_accuracy",
        "is_auroc": metric == "auroc",
        "is_detection": metric in DETECTION_METRICS,
        "is_partial_auroc": metric == "partial_auroc",
        "is_average_precision": metric == "average_precision",
    }
