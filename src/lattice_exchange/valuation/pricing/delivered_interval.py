"""The gain to expect from a delivered model on new rows."""

import math

import numpy as np

from lattice_exchange.models.network import compute_softmax
from lattice_exchange.valuation.estimation.task_fusion import Fusion
from lattice_exchange.valuation.tasks.task import PreparedTask

_NORMAL_QUANTILE = 1.645


def predict_delivered_interval(
    task: PreparedTask, fusion: Fusion, selection_bias: float
) -> tuple[float, float]:
    """Return the 90% interval of the model's gain on the population of the validation rows.

    The model and the baseline are scored on the same rows, so the error is that of a paired mean.
    """
    scorer, class_count = task.scorer, len(task.scorer.class_slices)
    baseline = np.mean([*map(scorer.score_rows, task.baseline_probabilities)], axis=0)
    differences = scorer.score_rows(compute_softmax(fusion.logits)) - baseline
    deviations = (differences - differences @ scorer.row_weights) * scorer.row_weights
    standard_error = 100 * math.sqrt(deviations @ deviations)
    if scorer.metric not in ("accuracy", "balanced_accuracy"):
        # Under a ranking metric each row also moves the values of the other classes' rows.
        standard_error *= class_count / (class_count - 1)
    center = fusion.gain - fusion.optimism - selection_bias
    return center - _NORMAL_QUANTILE * standard_error, center + _NORMAL_QUANTILE * standard_error
