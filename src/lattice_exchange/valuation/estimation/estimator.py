"""The gain of one mix on one task. docs/internals/estimator.md describes the method."""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.classifiers import FINAL_STAGES, Classifiers
from lattice_exchange.valuation.estimation.constants import Constants
from lattice_exchange.valuation.estimation.effects.untested_rows import (
    UntestedRows,
    estimate_untested_rows,
    has_unlisted_classes,
)
from lattice_exchange.valuation.estimation.error_model import ErrorMargins, ErrorModel
from lattice_exchange.valuation.estimation.measurements import Measurements, measure_mix
from lattice_exchange.valuation.estimation.model_inputs import (
    build_error_inputs,
    build_score_inputs,
    compute_baseline_weight,
)
from lattice_exchange.valuation.estimation.scaling_law import interpolate_learning_curve
from lattice_exchange.valuation.estimation.scores import RANKING_METRICS, RowPredictions
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.result_cache import ResultCache
from lattice_exchange.valuation.tasks.task import PreparedTask

# The intervals are scaled to cover the worst sources, so their lower end would underpay a typical
# seller. With this share of its distance, honest sellers' caps have about their sum of 0.3.0.
_CAP_DISTANCE_SHARE = 0.6


@dataclass(frozen=True)
class Estimate:
    """The gain over the baseline, in points.

    Attributes:
        gain_interval: The 90% interval. It contains `predicted_gain`, and can be asymmetric.
        cap_gain: The lower bound that caps a price. It is 0 for a final estimate, which may read
            unproven releases.
        row_values: Each validation row's expected value of the metric, in [0, 1].
        row_accuracies: The probability that each validation row is classified correctly.
        learning_curve: (row_count, gain) at parts of the sellers' rows.
    """

    predicted_gain: float
    gain_interval: tuple[float, float]
    cap_gain: float
    row_values: FloatArray
    row_accuracies: FloatArray
    pilot_ids: tuple[str, ...]
    learning_curve: tuple[tuple[int, float], ...]


class PriceLimit(NamedTuple):
    """The fields of a screening `Estimate` that veto a sale and cap its price."""

    predicted_gain: float
    cap_gain: float


class Prediction(NamedTuple):
    """A gain without its interval.

    Attributes:
        score: In [0, 1]. `gain` is its distance from the baseline's, in points.
    """

    gain: float
    score: float
    measurements: Measurements
    rows: RowPredictions


def predict_gain(
    task: PreparedTask,
    mix: Mix,
    classifiers: Classifiers,
    constants: Constants,
    cache: ResultCache,
    *,
    has_interval: bool = True,
) -> Prediction:
    """Predict the gain of training with the full tables of `mix`. See `measure_mix`."""
    measurements, rows = measure_mix(task, mix, classifiers, cache, has_interval=has_interval)
    score = constants.score_models[task.model.kind].predict_score(build_score_inputs(measurements))
    return Prediction(100 * score - task.baseline_score, score, measurements, rows)


def build_estimate(
    task: PreparedTask, mix: Mix, prediction: Prediction, constants: Constants, cache: ResultCache
) -> Estimate:
    """Add the interval, the cap and the rows' values to the `prediction` for `mix`."""
    gain, score, measurements, rows = prediction
    scorer, is_final = task.scorer, measurements.stage in FINAL_STAGES.values()
    margins = predict_interval_margins(constants.error_model, measurements, score)
    lower, upper = margins.compute_interval(score)
    baseline = cache.get_or_compute(("baseline_accuracies",), lambda: score_baseline_rows(task))
    baseline_weight = compute_baseline_weight(measurements)
    row_accuracies: FloatArray = rows.accuracies + baseline_weight * (baseline - rows.accuracies)
    if scorer.metric in RANKING_METRICS:
        row_values = adjust_row_values(rows.values, scorer.row_weights, score)
    else:
        row_values = row_accuracies = adjust_row_values(row_accuracies, scorer.row_weights, score)
    pilots = (pilot for profile in mix.profiles for pilot in profile.pilots.get_models().values())
    return Estimate(
        predicted_gain=gain,
        gain_interval=(100 * lower - task.baseline_score, 100 * upper - task.baseline_score),
        cap_gain=0.0 if is_final else build_price_limit(prediction, constants).cap_gain,
        row_values=row_values,
        row_accuracies=row_accuracies,
        pilot_ids=tuple(pilot.pilot_id for pilot in pilots),
        learning_curve=interpolate_learning_curve(mix.buyer_row_count, mix.seller_row_count, gain),
    )


def predict_interval_margins(
    model: ErrorModel, measurements: Measurements, score: float
) -> ErrorMargins:
    """Return the margins of `score`, with `unlisted_gain` added to the upper one.

    No sketch shows whether a seller has any row of an unlisted class, so the interval spans the
    scores with and without that gain, and `score` excludes it.
    """
    below, above = model.predict_margins(build_error_inputs(measurements, score))
    gain = (1 - compute_baseline_weight(measurements)) * measurements.unlisted_gain
    return ErrorMargins(below, above + gain)


def include_class_absence(
    task: PreparedTask,
    mix: Mix,
    classifiers: Classifiers,
    estimate: Estimate,
    constants: Constants,
    cache: ResultCache,
) -> Estimate:
    """Extend the lower end of a final `estimate` to that of sellers without any unlisted row.

    With balanced class weights, a logistic model's recall of a rare class depends on those rows far
    more than the error model allows. See journal/bugs/weighted-interval-misses-absent-classes.md.
    """
    model, untested = task.model, estimate_untested_rows(task, mix)
    is_weighted = model.kind == "logistic_regression" and model.class_weight == "balanced"
    is_affected = is_weighted and task.scorer.metric == "balanced_accuracy"
    if not is_affected or not has_unlisted_classes(classifiers.counts, untested):
        return estimate
    absent = UntestedRows(untested.margin_counts, *np.zeros((2, task.class_count)))
    measurements, _ = measure_mix(task, mix, classifiers, cache, absent)
    score = constants.score_models[model.kind].predict_score(build_score_inputs(measurements))
    margins = predict_interval_margins(constants.error_model, measurements, score)
    absent_lower = 100 * (score - margins.below) - task.baseline_score
    lower, upper = estimate.gain_interval
    return replace(estimate, gain_interval=(min(lower, absent_lower), upper))


def build_price_limit(prediction: Prediction, constants: Constants) -> PriceLimit:
    """Return the gain of a screening `prediction`, and the lower bound that caps a price.

    The bound ignores the sources of error that a buyer could add to its task to lower a price, and
    a shift by class, which an honest site can also show.
    """
    ordinary = prediction.measurements.remove_task_anomalies()._replace(transport_gain=0.0)
    inputs = build_error_inputs(ordinary, prediction.score, is_for_cap=True)
    distance = 100 * constants.error_model.predict_margins(inputs).below
    return PriceLimit(prediction.gain, prediction.gain - _CAP_DISTANCE_SHARE * distance)


def score_baseline_rows(task: PreparedTask) -> FloatArray:
    """Return the share of the baseline's seeds that classify each validation row correctly."""
    outcomes = [task.scorer.find_correct_rows(x) for x in task.baseline_probabilities]
    return np.asarray(np.mean(outcomes, axis=0, dtype=np.float32))


def adjust_row_values(row_values: FloatArray, row_weights: FloatArray, score: float) -> FloatArray:
    """Move every row by one share of the way to 1, or to 0, so that their mean is `score`."""
    change = score - float(row_values @ row_weights)
    max_changes = 1 - row_values if change > 0 else row_values
    share = np.clip(change / max(float(max_changes @ row_weights), 1e-6), -1, 1)
    return np.asarray(row_values + share * max_changes, np.float32)
