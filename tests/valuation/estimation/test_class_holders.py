"""No shortlist drops the only seller of a class that the buyer lacks."""

import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.pricing.screening import MAX_EXHAUSTIVE_COUNT, screen_market
from lattice_exchange.valuation.types import TaskData
from testing.in_process_market import GaussianClasses, InProcessMarket

COMMON_CLASSES = range(5)

draw_records = GaussianClasses(6, 16, 0.45).draw_records


@pytest.fixture(scope="module")
def market():
    seeds = range(10, 15 + MAX_EXHAUSTIVE_COUNT)
    sellers = {f"s{seed}": draw_records(2_000, seed, COMMON_CLASSES) for seed in seeds}
    holder = draw_records(1_500, 9, [5])
    return InProcessMarket(draw_records(60, 1)).add_sellers(**sellers, holder=holder)


@pytest.mark.parametrize("metric", ["accuracy", "auroc"])
def test_search_and_ranking_reach_the_only_holder_of_a_missing_class(market, metric):
    rows = *draw_records(150, 2, COMMON_CLASSES), *draw_records(2_000, 3)
    valuator, seller_ids = (
        market.create_valuator(TaskData(*rows, ModelSpec(), metric)),
        [*market.evidence],
    )

    # A search of 21 sellers screens none of them, but it too has a shortlist.
    quotes = [
        market.request_quote(valuator, x, max_seller_count=4) for x in (None, seller_ids[-21:])
    ]

    without_holder = market.request_quote(valuator, seller_ids[:-1], max_seller_count=4)
    for quote in quotes:
        assert "holder" in [line.seller_id for line in quote.lines]
        assert quote.deliverable_gain > without_holder.deliverable_gain + 0.5
    assert "holder" in screen_market(valuator.session, market.snapshot, seller_ids).gains
