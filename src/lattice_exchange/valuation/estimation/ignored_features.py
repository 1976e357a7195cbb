"""Corrects for features that are constant in the reference set, but not in the buyer's rows.

The public transform drops them, so no evidence shows whether a seller's records have their signal.
The factors are fitted: see journal/bugs/constant-reference-features.md.
"""

import numpy as np

from lattice_exchange.valuation.estimation.correction import Correction
from lattice_exchange.valuation.estimation.gaussian_classifiers import (
    Advantage,
    cross_validate_logits,
)
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.result_cache import ResultCache
from lattice_exchange.valuation.tasks.task import PreparedTask

# Multiply that signal. The interval spans sellers without it, and sellers with all of it.
_SHIFT, _HALF_WIDTH = 0.7, 0.8


def estimate_ignored_signal(
    task: PreparedTask, mix: Mix, cache: ResultCache, predicted_score: float
) -> Correction:
    """Measure what those features add to a linear classifier of the validation rows."""
    if not task.validation_ignored_features.size:
        return Correction()

    def measure_advantage() -> Advantage:
        inputs = task.validation_inputs[:, :-1]
        tables = inputs, np.hstack([inputs, task.validation_ignored_features])
        logits = [cross_validate_logits(task, table, ranks=[0])[0] for table in tables]
        return Advantage.from_logits(task, logits)

    advantage = cache.get_or_compute(("ignored_feature_advantage",), measure_advantage)
    gain = float(mix.loss_shares.sum()) * advantage.compute_shortfall(predicted_score)
    return Correction(_SHIFT * gain, _HALF_WIDTH * gain)
