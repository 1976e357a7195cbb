"""The sellers nearest to a task, found without loading their profiles."""

from collections.abc import Collection, Iterable
from functools import partial
from itertools import islice

import numpy as np

from lattice_exchange.valuation.market.market import Market, MarketSummary
from lattice_exchange.valuation.result_cache import ResultCache
from lattice_exchange.valuation.statistics.distance import compute_distances
from lattice_exchange.valuation.tasks.task import PreparedTask


def select_nearest_ids(
    task: PreparedTask,
    cache: ResultCache,
    market: Market,
    seller_ids: Iterable[str] | None,
    count: int,
) -> list[str]:
    """Return up to `count` of `seller_ids`, or of all sellers if None, nearest to `task` first.

    Copies of the reference set are left out, and so is all of a clone group but its first listed
    member in `seller_ids`.

    Raises:
        LatticeError: `numerical_failure` if a distance is not finite.
    """
    if not market.blocks:
        return []
    eligible_ids = set(market.seller_ids if seller_ids is None else seller_ids)
    eligible_ids -= market.summary.reference_copy_ids
    eligible_ids -= find_later_copies(market.summary, eligible_ids)
    target = task.validation_embedding, task.validation_moments.shares
    distances = np.concatenate(
        [
            cache.get_or_compute(
                ("distances", block.block_id), partial(compute_distances, block.embeddings, *target)
            )
            for block in market.blocks
        ]
    )
    ranked_ids = map(market.seller_ids.__getitem__, np.lexsort((market.seller_ranks, distances)))
    return list(islice(filter(eligible_ids.__contains__, ranked_ids), count))


def find_later_copies(summary: MarketSummary, seller_ids: Collection[str]) -> set[str]:
    """Return those of `seller_ids` whose clone group has an earlier member among them."""
    first_ids: dict[str, str] = {}
    return {
        copy_id
        for copy_id, original_id in summary.original_ids.items()
        if copy_id in seller_ids
        and (original_id in seller_ids or first_ids.setdefault(original_id, copy_id) != copy_id)
    }
