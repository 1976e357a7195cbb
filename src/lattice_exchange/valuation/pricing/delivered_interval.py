"""The gain and the score to expect from a delivered model on new rows."""

import math
from typing import NamedTuple

import numpy as np

from lattice_exchange.models.metrics import PARTIAL_AUROC_TAIL_SHARE, Scorer
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.breakdown import (
    compute_threshold_margins,
    compute_variance_factor,
    compute_wilson_margins,
)
from lattice_exchange.valuation.estimation.fusion.task_fusion import Fusion
from lattice_exchange.valuation.estimation.session import TaskSession

# A fixed model would need 1.645, but this one and the baseline both vary between trainings.
_STANDARD_ERROR_COUNT = 1.9
# Choosing the free models on the validation rows inflates a gain by this many standard errors.
_TUNING_BIAS = 0.3
# A class's variance is shrunk towards that of all classes, as if it had this many further rows.
_PRIOR_ROW_COUNT = 3


class DeliveredIntervals(NamedTuple):
    """90% intervals on 3,000 new rows like the validation rows.

    Attributes:
        gain: Over the baseline's score on those new rows.
        score: Between 0 and 100, and rounded outwards to tenths.
    """

    gain: tuple[float, float]
    score: tuple[float, float]


def predict_delivered_intervals(
    session: TaskSession, fusion: Fusion, selection_bias: float
) -> DeliveredIntervals:
    """Return the intervals of the model that is delivered for `fusion`."""
    task, scorer = session.task, session.task.scorer
    baseline = session.cache.get_or_compute(
        ("baseline_row_values",),
        lambda: np.mean([*map(scorer.score_rows, task.baseline_probabilities)], axis=0),
    )
    baseline_influences = session.cache.get_or_compute(
        ("baseline_negative_influences",),
        lambda: np.mean([*map(scorer.compute_negative_influences, task.baseline_probabilities)], 0),
    )
    likelihoods = scorer.compute_likelihoods(fusion.logits)
    values = scorer.score_rows(likelihoods)
    influences = scorer.compute_negative_influences(likelihoods)
    standard_error = _estimate_standard_error(
        scorer, values - baseline, influences - baseline_influences, len(likelihoods)
    )
    variance_factor = compute_variance_factor(task)
    half_width = _STANDARD_ERROR_COUNT * standard_error * math.sqrt(variance_factor)
    expected_gain = fusion.gain - fusion.optimism - selection_bias
    center = expected_gain - _TUNING_BIAS * standard_error * math.sqrt(task.design_effect)
    score = min(max(task.baseline_score + expected_gain, 0), 100)
    margins, baseline_margins = (
        compute_threshold_margins(scorer, x, variance_factor) for x in (score, task.baseline_score)
    )
    gain_down, gain_up = np.hypot(half_width, np.hypot(margins, baseline_margins[::-1])).tolist()
    score_margins = compute_score_margins(
        scorer, len(likelihoods), values, influences, score, variance_factor
    )
    down, up = np.hypot(score_margins, margins)
    # A student can lose nothing, or about twice `distillation_loss`.
    lower = max(score - math.hypot(down, fusion.distillation_loss), 0)
    upper = min(score + up + fusion.distillation_loss, 100)
    return DeliveredIntervals(
        (center - gain_down, center + gain_up),
        (math.floor(10 * lower) / 10, math.ceil(10 * upper) / 10),
    )


def compute_score_margins(
    scorer: Scorer,
    class_count: int,
    row_values: FloatArray,
    negative_influences: FloatArray,
    score: float,
    variance_factor: float,
) -> tuple[FloatArray, FloatArray]:
    """Return the distances from `score` to the ends of its Wilson interval.

    Its row count is that of a proportion with the metric's variance.
    """
    mean = float(row_values @ scorer.row_weights)
    error = _estimate_standard_error(scorer, row_values - mean, negative_influences, class_count)
    # The variance of one further wrong row keeps the count finite at a score of 100.
    row_weight = float(scorer.row_weights @ scorer.row_weights)
    if scorer.metric == "partial_auroc":
        row_weight /= PARTIAL_AUROC_TAIL_SHARE
    row_count = (mean * (1 - mean) + row_weight) / ((error / 100) ** 2 + row_weight**2)
    return compute_wilson_margins(np.array(score), np.array(row_count / variance_factor))


def _estimate_standard_error(
    scorer: Scorer, differences: FloatArray, negative_influences: FloatArray, class_count: int
) -> float:
    """Return the sampling error, in points, of the metric's mean of the rows' `differences`."""
    if scorer.metric == "accuracy":
        return 100 * float(differences.std()) / math.sqrt(len(differences))
    starts = [rows.start for rows in scorer.class_slices.values()]
    values, is_weighted = differences.astype(float), scorer.row_weights[starts] > 0
    counts, sums, squares = np.add.reduceat(
        [np.ones(len(values)), values, values * values], starts, axis=1
    )[:, is_weighted]
    prior_variance = float(np.mean(squares / counts))
    deviations = np.maximum(squares - sums**2 / counts, 0) + _PRIOR_ROW_COUNT * prior_variance
    variance = float(np.sum(deviations / ((counts - 1 + _PRIOR_ROW_COUNT) * counts)))
    if scorer.positive_class is not None:
        negative_count = len(negative_influences)
        variance += negative_count * negative_influences.var()
        if scorer.metric == "average_precision":  # It also varies with the share of positive rows.
            variance += negative_influences.sum() ** 2 * (1 / negative_count + 1 / counts[0])
        return 100 * math.sqrt(variance)
    # New rows may have the absent classes.
    variance += (class_count - len(counts)) * prior_variance
    # Under AUROC a row also moves the values of the other classes' rows.
    return 100 * math.sqrt(variance) / (len(counts) - (scorer.metric == "auroc"))
