"""The row limit, the correction and the interval of the models that have no fast estimate."""

import math
from collections.abc import Callable
from dataclasses import replace
from itertools import pairwise
from typing import Any

from lattice_exchange.protocol.specs import ModelKind, ModelSpec
from lattice_exchange.valuation.estimation.estimator import Estimate

# `python -m calibration.other_models` measures these. journal/simulated-quotes.md has alternatives.
_CORRECTION_WEIGHT = 0.5
INTERVAL_FACTORS: dict[ModelKind, float] = {"mlp": 1.0, "gradient_boosting": 1.2}
# Each allows one training of about a minute.
_MAX_ROW_TREE_FEATURE_PRODUCT = 8e9
_MAX_ROW_WEIGHT_PRODUCT = 3e10
_MIN_ROW_LIMIT = 10_000


def get_row_limit(model: ModelSpec, feature_count: int, class_count: int) -> int:
    """Return the most rows on which scikit-learn trains `model` in a bounded time."""
    if model.boosting:
        tree_count = model.boosting.count_trees(class_count)
        row_limit = _MAX_ROW_TREE_FEATURE_PRODUCT / tree_count / feature_count
    else:
        widths = (feature_count, *(model.hidden_layer_sizes or ()), class_count)
        row_limit = _MAX_ROW_WEIGHT_PRODUCT / sum(a * b for a, b in pairwise(widths))
    return max(int(row_limit), _MIN_ROW_LIMIT)


def correct_estimate(
    model: ModelSpec, simulated: Estimate, nearest_simulated: Estimate, nearest_fast: Estimate
) -> Estimate:
    """Return the final estimate for `model`. Each gain is over its own model's baseline.

    An error of the drawn tables also moves the nearest model's simulation, where its fast estimate
    partly shows it. The interval has the half-width of that estimate, and widens with the distance
    from it.
    """

    def compute_correction(get_value: Callable[[Estimate], Any]) -> Any:
        return _CORRECTION_WEIGHT * (get_value(nearest_fast) - get_value(nearest_simulated))

    corrected = shift_gains(simulated, compute_correction(lambda x: x.predicted_gain))
    gain, (lower, upper) = corrected.predicted_gain, nearest_fast.gain_interval
    margin = INTERVAL_FACTORS[model.kind] * math.hypot(
        (upper - lower) / 2, gain - nearest_fast.predicted_gain
    )
    return replace(
        corrected,
        gain_interval=(gain - margin, gain + margin),
        row_values=simulated.row_values + compute_correction(lambda x: x.row_values),
        row_accuracies=simulated.row_accuracies + compute_correction(lambda x: x.row_accuracies),
    )


def shift_gains(estimate: Estimate, offset: float) -> Estimate:
    """Add `offset` to the gain and to the learning curve. The interval stays."""
    return replace(
        estimate,
        predicted_gain=estimate.predicted_gain + offset,
        learning_curve=tuple((count, gain + offset) for count, gain in estimate.learning_curve),
    )
