"""The gain of one mix on one task. docs/estimates.md describes the method."""

from dataclasses import dataclass

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.classifiers import Classifiers
from lattice_exchange.valuation.estimation.constants import StageConstants
from lattice_exchange.valuation.estimation.covariates import describe_mix
from lattice_exchange.valuation.estimation.error_sources import TaskNoise
from lattice_exchange.valuation.estimation.prediction import predict_score
from lattice_exchange.valuation.estimation.row_model import (
    average_rows,
    build_row_terms,
    predict_row_accuracies,
)
from lattice_exchange.valuation.estimation.scaling_law import interpolate_learning_curve
from lattice_exchange.valuation.estimation.scores import RANKING_METRICS, score_classifiers
from lattice_exchange.valuation.estimation.untested_rows import (
    add_unlisted_classes,
    estimate_untested_rows,
)
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.tasks.task import PreparedTask


@dataclass(frozen=True)
class Estimate:
    """The gain over the baseline, in points.

    Attributes:
        half_width: Of the 90% interval around `predicted_gain`.
        row_values: Each validation row's expected value of the metric, in [0, 1].
        row_accuracies: The probability that each validation row is classified correctly.
        learning_curve: (row_count, gain) at parts of the sellers' rows.
    """

    predicted_gain: float
    half_width: float
    row_values: FloatArray
    row_accuracies: FloatArray
    pilot_ids: tuple[str, ...]
    learning_curve: tuple[tuple[int, float], ...]


def estimate_gain(
    task: PreparedTask, mix: Mix, classifiers: Classifiers, constants: StageConstants
) -> Estimate:
    """Predict the gain of training with the full tables of `mix`."""
    untested = estimate_untested_rows(task, mix)
    classifiers = add_unlisted_classes(classifiers, untested)
    description, scorer = describe_mix(task, mix, classifiers, untested), task.scorer
    terms = build_row_terms(task, classifiers, description)
    scores, surrogate_values = score_classifiers(scorer, classifiers, description)
    standard_scores = constants.standardize_covariates(description.covariates)
    settings = constants.settings.compute_settings(standard_scores)
    row_values = row_accuracies = predict_row_accuracies(terms, settings)
    prediction = predict_score(
        constants,
        scorer.metric,
        average_rows(terms, row_accuracies),
        scores=scores,
        covariates=description.covariates,
        noise=TaskNoise.from_task(task, scorer, classifiers.stage),
    )
    if scorer.metric in RANKING_METRICS:
        row_values = _adjust_row_values(surrogate_values, scorer.row_weights, prediction.score)
    gain = 100 * prediction.score - task.baseline_score
    pilots = (pilot for profile in mix.profiles for pilot in profile.pilots.get_models().values())
    return Estimate(
        predicted_gain=gain,
        half_width=100 * prediction.compute_half_width(constants.intervals[scorer.metric]),
        row_values=row_values.astype(np.float16),
        row_accuracies=row_accuracies.astype(np.float16),
        pilot_ids=tuple(pilot.pilot_id for pilot in pilots),
        learning_curve=interpolate_learning_curve(mix.buyer_row_count, mix.row_counts.sum(), gain),
    )


def _adjust_row_values(row_values: FloatArray, row_weights: FloatArray, score: float) -> FloatArray:
    """Move every row by one share of the way to 1, or to 0, so that their mean is `score`."""
    change = score - float(row_values @ row_weights)
    max_changes = 1 - row_values if change > 0 else row_values
    share = np.clip(change / max(float(max_changes @ row_weights), 1e-6), -1, 1)
    return np.asarray(row_values + share * max_changes)
