"""Corrects for features that are constant in the reference set, but not in the buyer's rows.

The public transform drops them, so no evidence shows whether a seller's records have their signal.
The factors are fitted: see journal/bugs/constant-reference-features.md.
"""

import numpy as np

from lattice_exchange.valuation.estimation.effects.gaussian_classifiers import (
    Advantage,
    cross_validate_logits,
)
from lattice_exchange.valuation.result_cache import ResultCache
from lattice_exchange.valuation.tasks.task import PreparedTask

# The expected share of that signal that the sellers' records have.
_SIGNAL_SHARE = 0.7


def estimate_ignored_signal(
    task: PreparedTask, cache: ResultCache, predicted_score: float
) -> float:
    """Return the part of those features' signal that is expected if all rows are the sellers'."""
    if not task.validation_ignored_features.size:
        return 0.0

    def measure_advantage() -> Advantage:
        inputs = task.validation_inputs[:, :-1]
        tables = inputs, np.hstack([inputs, task.validation_ignored_features])
        logits = [cross_validate_logits(task, table, ranks=[0])[0] for table in tables]
        return Advantage.from_logits(task, logits)

    advantage = cache.get_or_compute(("ignored_feature_advantage",), measure_advantage)
    return _SIGNAL_SHARE * advantage.compute_shortfall(predicted_score)
