"""The order in which a search considers the sellers of a large market."""

import math
from collections.abc import Iterator, Sequence
from itertools import islice
from typing import NamedTuple

import numpy as np

from lattice_exchange.valuation.estimation.seller_features import FUSED_SCORE
from lattice_exchange.valuation.pricing.offers import OfferBuilder
from lattice_exchange.valuation.pricing.screening import MAX_EXHAUSTIVE_COUNT, screen_market

# Every mix of this many sellers is priced for a curve, a requirement or a budget.
MAX_ENUMERATED_SELLER_COUNT = 6
PAGE_SIZE = 96
# After the first page. A search that can afford none prices each candidate from its profile.
_MAX_FURTHER_SELLER_COUNT = 4 * PAGE_SIZE
# Leaders by the screening gain, and by the fused score. That does not grow with a seller's size,
# and does not fall if the seller lacks classes that others can supply.
_LEADER_COUNT = 12
# An offer needs both gains, so these have the best sum of both ranks (journal/quote-cost.md).
_RUNNER_UP_COUNT = 48


class Candidates(NamedTuple):
    """The sellers of one search.

    Attributes:
        leader_count: Without a binding budget, only the first ones are shortlisted.
        screened_ids: Those with the highest screening gains, if the market was screened.
        runner_up_ids: The sellers that are priced too before a search concludes that none gains.
    """

    seller_ids: Sequence[str]
    leader_count: int
    screened_ids: Sequence[str] = ()
    runner_up_ids: Sequence[str] = ()


def iterate_candidates(
    builder: OfferBuilder, seller_ids: Sequence[str], max_seller_count: int | None
) -> Iterator[Candidates]:
    """Yield the best of `seller_ids` in pages. A search goes on only if it can afford none."""
    if len(seller_ids) > MAX_EXHAUSTIVE_COUNT:
        first_page, seller_ids = _select_first_page(builder, seller_ids, max_seller_count or 0)
        yield first_page
    for start in range(0, min(len(seller_ids), _MAX_FURTHER_SELLER_COUNT), PAGE_SIZE):
        yield Candidates(seller_ids[start : start + PAGE_SIZE], PAGE_SIZE)


def _select_first_page(
    builder: OfferBuilder, seller_ids: Sequence[str], max_seller_count: int
) -> tuple[Candidates, list[str]]:
    """Return the leaders, the sellers with credit and some of every price; and the other IDs."""
    screening = screen_market(builder.session, builder.market, seller_ids)
    order = np.argsort(-screening.features.values[:, FUSED_SCORE], kind="stable")
    ranked_ids = [seller_ids[index] for index in order.tolist()]
    screened_ids = screening.select_leaders(max(_LEADER_COUNT, max_seller_count))
    fused_count = max(screening.scale_count(_LEADER_COUNT), 4 * max_seller_count // 3)
    page = dict.fromkeys(screened_ids + ranked_ids[:fused_count])
    page |= dict.fromkeys(screening.select_holders(page))
    leader_count = len(page)
    ranks = np.argsort(order) + np.argsort(screening.order_sellers())
    others = (seller_ids[index] for index in np.argsort(ranks, kind="stable").tolist())
    runner_up_ids = list(islice((key for key in others if key not in page), _RUNNER_UP_COUNT))
    credited_ids = sorted(filter(builder.credits.get, ranked_ids), key=builder.credits.__getitem__)
    page |= dict.fromkeys(credited_ids[-PAGE_SIZE:])
    step = math.ceil(len(ranked_ids) / max(PAGE_SIZE - leader_count, 1))
    page |= dict.fromkeys(ranked_ids[::step] if len(ranked_ids) > PAGE_SIZE else ranked_ids)
    other_ids = [seller_id for seller_id in ranked_ids if seller_id not in page]
    return Candidates(list(page), leader_count, screened_ids, runner_up_ids), other_ids
