"""The gain and the score to expect from a delivered model on new rows."""

import math
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from lattice_exchange.models.kernels import compute_probabilities
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import OperatingPoint
from lattice_exchange.valuation.estimation.breakdown import (
    NEW_ROW_COUNT,
    THRESHOLD_FACTOR,
    compute_wilson_margins,
)
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.estimation.task_fusion import Fusion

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
    probabilities = compute_probabilities(fusion.logits)[0]
    values = scorer.score_rows(probabilities)
    standard_error = _estimate_standard_error(scorer, values - baseline, len(probabilities))
    standard_error *= math.sqrt(task.design_effect)
    if scorer.metric == "sensitivity":
        standard_error *= THRESHOLD_FACTOR
    variance_factor = 1 + len(values) / NEW_ROW_COUNT
    half_width = _STANDARD_ERROR_COUNT * standard_error * math.sqrt(variance_factor)
    expected_gain = fusion.gain - fusion.optimism - selection_bias
    center = expected_gain - _TUNING_BIAS * standard_error

    score = min(max(task.baseline_score + expected_gain, 0), 100)
    down, up = _compute_score_margins(
        scorer, probabilities, values, score, variance_factor * task.design_effect
    )
    # A student can lose nothing, or about twice `distillation_loss`.
    lower = max(score - math.hypot(down, fusion.distillation_loss), 0)
    upper = min(score + up + fusion.distillation_loss, 100)
    return DeliveredIntervals(
        (center - half_width, center + half_width),
        (math.floor(10 * lower) / 10, math.ceil(10 * upper) / 10),
    )


def _compute_score_margins(
    scorer: Scorer,
    probabilities: FloatArray,
    row_values: FloatArray,
    score: float,
    variance_factor: float,
) -> tuple[float, float]:
    """Return the distances from `score` to the ends of its Wilson interval.

    Its row count is that of a proportion with the metric's variance.
    """
    mean = float(row_values @ scorer.row_weights)
    variance = (_estimate_standard_error(scorer, row_values - mean, len(probabilities)) / 100) ** 2
    # The variance of one further wrong row keeps the count finite at a score of 100.
    row_weight = float(scorer.row_weights @ scorer.row_weights)
    row_count = (mean * (1 - mean) + row_weight) / (variance + row_weight**2)
    margins = compute_wilson_margins(np.array(score), np.array(row_count / variance_factor))
    down, up = np.hypot(margins, _compute_threshold_margins(scorer, probabilities, variance_factor))
    return float(down), float(up)


def _compute_threshold_margins(
    scorer: Scorer, probabilities: FloatArray, variance_factor: float
) -> tuple[float, float]:
    """Return the points that sensitivity falls and rises within its threshold's interval."""
    if (point := scorer.operating_point) is None:
        return 0.0, 0.0
    negative_count = np.count_nonzero(scorer.labels != point.positive_class)
    down, up = compute_wilson_margins(
        np.array(100 * point.specificity), np.array(negative_count / variance_factor)
    )
    points = (
        OperatingPoint(point.positive_class, point.specificity + shift / 100)
        for shift in (float(up), 0.0, -float(down))
    )
    lower, center, upper = (
        replace(scorer, operating_point=x).compute_score(probabilities) for x in points
    )
    return center - lower, upper - center


def _estimate_standard_error(scorer: Scorer, differences: FloatArray, class_count: int) -> float:
    """Return the sampling error, in points, of the metric's mean of the rows' `differences`."""
    if scorer.metric == "accuracy":
        return 100 * float(differences.std()) / math.sqrt(len(differences))
    groups = [differences[x] for x in scorer.class_slices.values() if scorer.row_weights[x].any()]
    prior_variance = float(np.mean([np.mean(values**2) for values in groups]))
    variance = sum(
        (len(values) * float(values.var()) + _PRIOR_ROW_COUNT * prior_variance)
        / ((len(values) - 1 + _PRIOR_ROW_COUNT) * len(values))
        for values in groups
    )
    if scorer.metric == "sensitivity":
        return 100 * math.sqrt(variance)
    variance += (
        class_count - len(groups)
    ) * prior_variance  # New rows may have the absent classes.
    # Under AUROC a row also moves the values of the other classes' rows.
    return 100 * math.sqrt(variance) / (len(groups) - (scorer.metric == "auroc"))
