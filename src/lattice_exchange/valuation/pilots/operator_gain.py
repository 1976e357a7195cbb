"""A seller's gain on the operator's task, which no buyer can influence."""

from collections.abc import Sequence

from lattice_exchange.models.full_width import FullWidthModel
from lattice_exchange.models.stacking import compute_expected_gain
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.pilots import fusion
from lattice_exchange.valuation.statistics.context import MarketContext


def measure_operator_gain(
    context: MarketContext, models: Sequence[FullWidthModel], class_counts: FloatArray
) -> float:
    """Return the accuracy points that linear `models` of `class_counts` rows add to that task.

    Its rows are public, so a forged model can memorize them. The result is therefore limited to the
    gain from a quarter of its training rows to all of them. If the error falls with the square root
    of the rows, that is also the gain from all of them to unlimited rows.
    """
    task = context.reserve_task
    free, subset = (
        fusion.fit_free_models(
            [logits], task.class_counts[None] * 1.0, task.class_counts, task.labels
        )
        for logits in (task.logits, task.subset_logits)
    )
    free_logits, rows = free.combine_models([task.logits]), context.reserve_rows
    logits = [model.compute_logits(rows) for model in models]
    _, terms = fusion.fit_seller_models(free, free_logits, logits, class_counts, task.labels)
    decisions = free_logits + free.log_priors
    fused = fusion.combine_terms(free, decisions, terms)
    subset_decisions = subset.combine_models([task.subset_logits]) + free.log_priors
    return min(
        compute_expected_gain(fused, fused, decisions),
        compute_expected_gain(decisions, decisions, subset_decisions),
    )
