"""The sellers nearest to a task, found without loading their profiles."""

from collections.abc import Iterable
from functools import partial
from itertools import islice

import numpy as np

from lattice_exchange.valuation.market.market import Market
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

    Copies of the reference set or of a listed table are left out.

    Raises:
        LatticeError: `numerical_failure` if a distance is not finite.
    """
    if not market.blocks:
        return []
    eligible_ids = set(market.seller_ids if seller_ids is None else seller_ids)
    eligible_ids -= market.summary.reference_copy_ids
    eligible_ids -= market.summary.original_ids.keys()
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
