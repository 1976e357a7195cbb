"""The sellers of a large market that a search considers. The market's index alone selects them."""

from collections.abc import Sequence
from itertools import islice
from typing import NamedTuple

import numpy as np

from lattice_exchange.valuation.estimation.seller_features import (
    FUSED_SCORE,
    FeatureBuilder,
    SellerFeatures,
)
from lattice_exchange.valuation.pricing.offers import OfferBuilder
from lattice_exchange.valuation.pricing.screening import MAX_EXHAUSTIVE_COUNT, Screening

# Leaders by the fused score, and by the proxy of the pooled gain, which a sale needs too.
_FUSED_LEADER_COUNT, _POOLED_LEADER_COUNT = 24, 4
_CREDITED_COUNT, _WEAKER_COUNT = 8, 12
_RUNNER_UP_COUNT, _FURTHER_COUNT = 16, 96


class Candidates(NamedTuple):
    """The sellers of one search.

    Attributes:
        credited_ids: Those with the most credit, which a budget may buy for little.
        weaker_ids: Sellers of every lower quality, for the cheap mixes of a price curve.
        runner_up_ids: They are tried alone before a search concludes that no seller gains.
        further_ids: They are tried alone if a budget buys no other mix.
    """

    leader_ids: Sequence[str]
    credited_ids: Sequence[str] = ()
    weaker_ids: Sequence[str] = ()
    runner_up_ids: Sequence[str] = ()
    further_ids: Sequence[str] = ()


def select_candidates(
    builder: OfferBuilder, seller_ids: Sequence[str], max_seller_count: int | None
) -> Candidates:
    """Divide the sorted `seller_ids`. All sellers of a small market are leaders."""
    credited_ids = sorted(
        filter(builder.credits.get, seller_ids), key=lambda x: -builder.credits[x]
    )
    if len(seller_ids) <= MAX_EXHAUSTIVE_COUNT:
        return Candidates(seller_ids, credited_ids[:_CREDITED_COUNT])
    parts = FeatureBuilder(builder.session).list_features(builder.market)
    screening = Screening(SellerFeatures.select_sellers(parts, seller_ids))
    fused_ids, pooled_ids = (
        [seller_ids[index] for index in np.argsort(-scores, kind="stable").tolist()]
        for scores in (screening.features.values[:, FUSED_SCORE], screening.proxy_gains)
    )
    count = max(screening.scale_count(_FUSED_LEADER_COUNT), 4 * (max_seller_count or 0) // 3)
    leaders = dict.fromkeys(fused_ids[:count] + pooled_ids[:_POOLED_LEADER_COUNT])
    leaders |= dict.fromkeys(screening.select_holders(leaders))
    other_ids = [key for key in fused_ids if key not in leaders]
    runner_up_ids = list(islice((x for x in pooled_ids if x not in leaders), _RUNNER_UP_COUNT))
    return Candidates(
        list(leaders),
        credited_ids[:_CREDITED_COUNT],
        _spread_evenly(other_ids[: 3 * len(other_ids) // 4], _WEAKER_COUNT),
        runner_up_ids,
        credited_ids[:_FURTHER_COUNT] + runner_up_ids + _spread_evenly(other_ids, _FURTHER_COUNT),
    )


def _spread_evenly(seller_ids: list[str], count: int) -> list[str]:
    if len(seller_ids) <= count:
        return seller_ids
    return [seller_ids[index * len(seller_ids) // count] for index in range(count)]
