"""The gain of one mix on one task. docs/estimates.md describes the method."""

import math
from dataclasses import dataclass
from typing import NamedTuple, Self

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import ModelKind
from lattice_exchange.valuation.estimation.class_shift import estimate_class_shift
from lattice_exchange.valuation.estimation.classifiers import (
    FINAL_STAGES,
    SURROGATE,
    Classifiers,
    Stage,
)
from lattice_exchange.valuation.estimation.constants import StageConstants
from lattice_exchange.valuation.estimation.correction import Correction
from lattice_exchange.valuation.estimation.covariates import describe_mix
from lattice_exchange.valuation.estimation.error_sources import TaskNoise
from lattice_exchange.valuation.estimation.heavy_tails import correct_absent_recalls
from lattice_exchange.valuation.estimation.ignored_features import estimate_ignored_signal
from lattice_exchange.valuation.estimation.interval_extensions import (
    IntervalExtensions,
    estimate_interval_extensions,
)
from lattice_exchange.valuation.estimation.label_purity import estimate_weak_signal
from lattice_exchange.valuation.estimation.many_classes import estimate_many_class_width
from lattice_exchange.valuation.estimation.narrow_network import estimate_capacity_loss
from lattice_exchange.valuation.estimation.nonlinear_gain import estimate_nonlinear_gain
from lattice_exchange.valuation.estimation.prediction import predict_score
from lattice_exchange.valuation.estimation.rare_classes import estimate_rare_classes, measure_rarity
from lattice_exchange.valuation.estimation.row_model import (
    measure_baseline_accuracies,
    predict_rows,
)
from lattice_exchange.valuation.estimation.scaling_law import interpolate_learning_curve
from lattice_exchange.valuation.estimation.scores import RANKING_METRICS, score_classifiers
from lattice_exchange.valuation.estimation.strict_threshold import estimate_threshold_noise
from lattice_exchange.valuation.estimation.untested_rows import (
    add_unlisted_classes,
    estimate_untested_rows,
)
from lattice_exchange.valuation.estimation.wide_features import estimate_wide_overfitting
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.result_cache import ResultCache
from lattice_exchange.valuation.statistics.sketch import compute_clipping_scales
from lattice_exchange.valuation.tasks.conditioning import estimate_conditioning_loss
from lattice_exchange.valuation.tasks.task import PreparedTask
from lattice_exchange.valuation.types import MAX_ERASED_SHARE

# A pilot starts from the sketch. On this many rows, it corrects about half of an outdated one.
_HALF_CORRECTION_ROW_COUNT = 2_500
# The share of the score that training loses on rows of 10 times the scale is at most about this.
_UNKNOWN_SCALE_LOSS = 0.5
# Between these median clipping factors of the validation rows, a saturated table becomes ordinary.
_VALIDATION_CLIPPING_FACTORS = (0.7, 0.9)
# An MLP avoids up to about this share of the errors predicted from a sketch without its pilot.
_UNTRAINED_ERROR_SHARE = 0.55
# Multiply the score's spread, and the squared share of appended rows with random labels.
_APPENDED_ERROR_LOSSES: dict[ModelKind, float] = {"logistic_regression": 0.12, "mlp": 0.4}
# Multiply that spread, and the further share of appended rows with another class's label.
_CONFUSION_FACTORS: dict[ModelKind, Correction] = {
    "logistic_regression": Correction(0.0, 1.0),
    "mlp": Correction(-1.8, 1.8),
}
_MAX_CONFUSED_SHARE = 0.3
# Multiply the calibrated half-width, and the share of rows that no linear pilot has trained on.
_OUTGROWN_SHIFT, _OUTGROWN_WIDTH = 0.5, 2.0


@dataclass(frozen=True)
class Estimate:
    """The gain over the baseline, in points.

    Attributes:
        half_width: Of the 90% interval around `predicted_gain`, before `extensions`.
        cap_half_width: The same without a shift by class, which an honest site can also show,
            and without the error on many classes, for which the gain is too low.
        row_values: Each validation row's expected value of the metric, in [0, 1].
        row_accuracies: The probability that each validation row is classified correctly.
        learning_curve: (row_count, gain) at parts of the sellers' rows.
    """

    predicted_gain: float
    half_width: float
    cap_half_width: float
    extensions: IntervalExtensions
    row_values: FloatArray
    row_accuracies: FloatArray
    pilot_ids: tuple[str, ...]
    learning_curve: tuple[tuple[int, float], ...]


class BaselineTerms(NamedTuple):
    """What all estimates of one task and stage share. See `measure_baseline_accuracies`."""

    row_accuracies: FloatArray
    noise: TaskNoise

    @classmethod
    def from_task(cls, task: PreparedTask, stage: Stage) -> Self:
        """Measure the baseline of `task`."""
        return cls(measure_baseline_accuracies(task), TaskNoise.from_task(task, task.scorer, stage))


def estimate_gain(
    task: PreparedTask,
    mix: Mix,
    classifiers: Classifiers,
    constants: StageConstants,
    baseline: BaselineTerms,
    *,
    cache: ResultCache,
) -> Estimate:
    """Predict the gain of training with the full tables of `mix`."""
    untested = estimate_untested_rows(task, mix)
    class_shift = estimate_class_shift(task, mix, classifiers)
    classifiers = add_unlisted_classes(classifiers, untested)
    description, scorer = describe_mix(task, mix, classifiers, untested), task.scorer
    scores, voter_values = score_classifiers(scorer, classifiers, description)
    standard_scores = constants.standardize_covariates(description.covariates)
    settings = constants.settings.compute_settings(standard_scores)
    row_accuracies, row_means = predict_rows(
        scorer.labels, classifiers, description, baseline.row_accuracies, settings
    )
    prediction = predict_score(
        constants,
        scorer.metric,
        row_means,
        scores=scores,
        covariates=description.covariates,
        noise=baseline.noise,
    )
    rare_classes = estimate_rare_classes(
        task,
        mix,
        classifiers,
        description=description,
        untested=untested,
        voter_values=voter_values,
        predicted_score=prediction.score,
    )
    half_width = prediction.compute_half_width(constants.intervals[scorer.metric])
    corrections = [
        rare_classes,
        estimate_weak_signal(task, mix, classifiers, scores),
        estimate_wide_overfitting(scorer.metric, description.covariates, prediction.score),
        _correct_confused_labels(task, mix, prediction.score),
    ]
    if classifiers.stage in FINAL_STAGES.values():
        corrections.append(_correct_appended_errors(task, mix, prediction.score))
        corrections.append(estimate_threshold_noise(scorer, classifiers))
        corrections.append(estimate_ignored_signal(task, mix, cache, prediction.score))
    if classifiers.stage == "logistic":
        corrections.append(_correct_outgrown_pilots(task, mix, prediction.score, half_width))
    if classifiers.stage == "mlp":
        class_count = len(np.unique(scorer.labels))
        corrections.append(estimate_capacity_loss(task.model.hidden_units, class_count, scores))
        corrections.append(estimate_nonlinear_gain(task, mix, cache, prediction.score))
    absence = measure_rarity(classifiers.counts, untested).absence
    row_accuracies, absent_recalls = correct_absent_recalls(task, absence, row_accuracies)
    corrections.append(absent_recalls)
    shift = sum(x.shift for x in (class_shift, *corrections))
    score = min(max(prediction.score + shift, 0.0), 1.0)
    if scorer.metric in RANKING_METRICS:
        row_values = _adjust_row_values(voter_values[SURROGATE], scorer.row_weights, score)
    else:
        row_values = row_accuracies = _adjust_row_values(row_accuracies, scorer.row_weights, score)
    gain = 100 * score - task.baseline_score
    pilots = (pilot for profile in mix.profiles for pilot in profile.pilots.get_models().values())
    half_width = math.hypot(half_width, *(x.half_width for x in corrections))
    max_score = max(score, task.baseline_score / 100)
    if classifiers.stage in FINAL_STAGES.values():  # A price is for the clipped rows.
        scale_loss = _UNKNOWN_SCALE_LOSS * _compute_unknown_scale_share(task, mix)
        feature_loss = estimate_conditioning_loss(task.scale_imbalance, task.model.kind)
        half_width = math.hypot(half_width, scale_loss * max_score, feature_loss * max_score)
        half_width = math.hypot(half_width, _compute_avoidable_error_share(task, mix) * (1 - score))
    half_width = math.hypot(half_width, _compute_outdated_share(mix) * max_score)
    many_class_width = estimate_many_class_width(
        scorer.metric, task.class_count, description.covariates, score
    )
    total_half_width = math.hypot(half_width, class_shift.half_width, many_class_width)
    return Estimate(
        predicted_gain=gain,
        half_width=100 * total_half_width,
        cap_half_width=100 * half_width,
        extensions=estimate_interval_extensions(
            task,
            mix,
            classifiers,
            description.covariates,
            score=score,
            half_width=total_half_width,
            cache=cache,
        ),
        row_values=row_values,
        row_accuracies=row_accuracies,
        pilot_ids=tuple(pilot.pilot_id for pilot in pilots),
        learning_curve=interpolate_learning_curve(mix.buyer_row_count, mix.seller_row_count, gain),
    )


def _compute_outdated_share(mix: Mix) -> float:
    """Return the share of the predicted training that only erased rows are evidence for."""
    return sum(
        float(loss_share)
        * (profile.erased_share - MAX_ERASED_SHARE)
        / (1 - MAX_ERASED_SHARE)
        / (1 + profile.row_count / _HALF_CORRECTION_ROW_COUNT)
        for profile, loss_share in zip(mix.profiles, mix.loss_shares, strict=True)
        if profile.erased_share > MAX_ERASED_SHARE
    )


def _correct_appended_errors(task: PreparedTask, mix: Mix, score: float) -> Correction:
    """A pilot from before an append of random labels has better boundaries than training finds."""
    share = float(mix.loss_shares @ [profile.appended_error_share for profile in mix.profiles])
    loss = _APPENDED_ERROR_LOSSES[task.model.kind] * share**2 * score * (1 - score)
    return Correction(-loss, loss)


def _correct_outgrown_pilots(
    task: PreparedTask, mix: Mix, score: float, half_width: float
) -> Correction:
    """A linear pilot from before an append is noisier than one on the whole table would be."""
    shares = [
        x.linear_untrained_share
        - max(x.appended_error_share, x.teachers[task.model.kind].confused_share)
        for x in mix.profiles
    ]
    error = half_width * float(mix.loss_shares @ np.maximum(shares, 0))
    # Only a helpful seller gains from less noise.
    helpfulness = min(max((score - task.baseline_score / 100) / half_width, 0), 1)
    return Correction(_OUTGROWN_SHIFT * helpfulness * error, _OUTGROWN_WIDTH * error)


def _correct_confused_labels(task: PreparedTask, mix: Mix, score: float) -> Correction:
    """The row model takes the errors of a teacher's confusion matrix for privacy noise."""
    shares = [
        profile.teachers[task.model.kind].confused_share - profile.appended_error_share
        for profile in mix.profiles
    ]
    share = min(float(mix.loss_shares @ np.maximum(shares, 0)), _MAX_CONFUSED_SHARE)
    factors, scale = _CONFUSION_FACTORS[task.model.kind], share * score * (1 - score)
    return Correction(factors.shift * scale, factors.half_width * scale)


def _compute_avoidable_error_share(task: PreparedTask, mix: Mix) -> float:
    """Return the share of predicted errors that appended classes without an MLP pilot may avoid."""
    if task.model.kind != "mlp":
        return 0.0
    untrained_shares = [profile.mlp_untrained_share for profile in mix.profiles]
    return _UNTRAINED_ERROR_SHARE * float(mix.loss_shares @ np.sqrt(untrained_shares))


def _compute_unknown_scale_share(task: PreparedTask, mix: Mix) -> float:
    """Return the share of the predicted training whose rows may be far larger than the buyer's."""
    if not (share := mix.loss_shares @ [profile.saturated_share for profile in mix.profiles]):
        return 0.0
    factor = np.median(compute_clipping_scales(task.validation_inputs[:, :-1]))
    return float(share * np.interp(factor, _VALIDATION_CLIPPING_FACTORS, (0, 1)))


def _adjust_row_values(row_values: FloatArray, row_weights: FloatArray, score: float) -> FloatArray:
    """Move every row by one share of the way to 1, or to 0, so that their mean is `score`."""
    change = score - float(row_values @ row_weights)
    max_changes = 1 - row_values if change > 0 else row_values
    share = np.clip(change / max(float(max_changes @ row_weights), 1e-6), -1, 1)
    return np.asarray(row_values + share * max_changes)
