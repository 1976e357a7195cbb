"""What the rows of unlisted classes add, beyond the free model that stands for them.

That model is tuned for the task's metric, which ignores the scale of its logits. Under a strong
penalty the class priors override them, so it predicts no rare class. The free ensemble's logits are
calibrated. See journal/bugs/narrow-small-clinic-interval-misses.md.
"""

from dataclasses import replace

import numpy as np

from lattice_exchange.protocol.specs import RANKING_METRICS
from lattice_exchange.valuation.estimation.classifiers import (
    Classifiers,
    add_class_offsets,
    bound_log_probabilities,
)
from lattice_exchange.valuation.estimation.effects.site_adaptation import adapt_classifiers
from lattice_exchange.valuation.estimation.effects.untested_rows import (
    UntestedRows,
    add_unlisted_classes,
    has_unlisted_classes,
)
from lattice_exchange.valuation.estimation.fusion.free_ensemble import get_free_ensemble
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.result_cache import ResultCache
from lattice_exchange.valuation.tasks.task import PreparedTask


def measure_unlisted_gain(
    task: PreparedTask,
    mix: Mix,
    classifiers: Classifiers,
    untested: UntestedRows,
    cache: ResultCache,
    *,
    surrogate_score: float,
) -> float:
    """Return how far `surrogate_score` rises if the free ensemble stands for the unlisted rows.

    Args:
        classifiers: Before `add_unlisted_classes`.
    """
    scorer, counts = task.scorer, classifiers.counts
    if scorer.metric in RANKING_METRICS or not has_unlisted_classes(counts, untested):
        return 0.0
    log_priors = np.log((counts.pooled + 1) * counts.loss_weights, dtype=np.float32)
    free = add_class_offsets(get_free_ensemble(task, cache).logits, log_priors)
    models = classifiers.log_probabilities | {"free": bound_log_probabilities(free)}
    calibrated = replace(classifiers, log_probabilities=models)
    calibrated = adapt_classifiers(task, mix, add_unlisted_classes(calibrated, untested))
    presence = np.where(counts.pooled > 0, 1, untested.compute_unlisted_shares(counts.pooled))
    values = presence[scorer.labels] * scorer.score_rows(calibrated.log_probabilities["surrogate"])
    return max(float(values @ scorer.row_weights) - surrogate_score, 0.0)
