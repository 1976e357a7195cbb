"""The row limit and the interval of the models that have no fast estimate."""

from itertools import pairwise

from lattice_exchange.protocol.specs import ModelKind, ModelSpec
from lattice_exchange.valuation.estimation.estimator import Estimate

# The error model is fitted on MLPs of one layer.
INTERVAL_FACTORS: dict[ModelKind, float] = {"mlp": 1.5, "gradient_boosting": 2.0}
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


def widen_interval(estimate: Estimate, model: ModelSpec) -> tuple[float, float]:
    """Return the 90% interval of a simulated `estimate` for `model`."""
    gain, factor = estimate.predicted_gain, INTERVAL_FACTORS[model.kind]
    lower, upper = (gain + factor * (bound - gain) for bound in estimate.gain_interval)
    return lower, upper
