"""The gain and the score to expect from a delivered model on new rows."""

import math
from typing import NamedTuple

import numpy as np

from lattice_exchange.models.kernels import compute_probabilities
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.breakdown import NEW_ROW_COUNT, THRESHOLD_FACTOR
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
        score: Less the baseline's score on the validation rows.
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
    values = scorer.score_rows(compute_probabilities(fusion.logits)[0])

    def compute_interval(differences: FloatArray) -> tuple[float, float]:
        standard_error = _estimate_standard_error(scorer, differences, len(fusion.logits))
        standard_error *= math.sqrt(task.design_effect)
        half_width = (
            _STANDARD_ERROR_COUNT * standard_error * math.sqrt(1 + len(values) / NEW_ROW_COUNT)
        )
        center = fusion.gain - fusion.optimism - selection_bias - _TUNING_BIAS * standard_error
        return center - half_width, center + half_width

    # A score varies as the gain over a perfect model does.
    return DeliveredIntervals(compute_interval(values - baseline), compute_interval(values - 1))


def _estimate_standard_error(scorer: Scorer, differences: FloatArray, class_count: int) -> float:
    """Return the sampling error, in points, of the metric's mean of two models' `differences`."""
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
        return 100 * THRESHOLD_FACTOR * math.sqrt(variance)
    variance += (
        class_count - len(groups)
    ) * prior_variance  # New rows may have the absent classes.
    # Under AUROC a row also moves the values of the other classes' rows.
    return 100 * math.sqrt(variance) / (len(groups) - (scorer.metric == "auroc"))
