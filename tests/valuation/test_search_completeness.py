"""A search must not report `no_gain` for candidates that are sold when a request names them."""

import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.types import TaskData
from testing.in_process_market import GaussianClasses, InProcessMarket

BUDGET_CENTS = 1_000_000


@pytest.fixture(scope="module")
def quotes():
    """The named quote and the search's quote for three complementary and eight small sellers."""
    draw_records = GaussianClasses().draw_records
    sellers = {
        f"p{index}": draw_records(8_000, 10 + index, range(4 * index, 4 * index + 4))
        for index in range(3)
    }
    sellers |= {f"s{index}": draw_records(600, 30 + index, [0, 1]) for index in range(8)}
    market = InProcessMarket(draw_records(600, 1)).add_sellers(**sellers)
    task = TaskData(*draw_records(500, 2), *draw_records(3_000, 3), ModelSpec())
    return market.quote_task(task), market.quote_task(task, budget_cents=BUDGET_CENTS)


def test_named_complementary_sellers_are_sold(quotes):
    named_quote, _ = quotes

    assert 0 < named_quote.price_cents < BUDGET_CENTS


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="an empty search falls back to single sellers only"
)
def test_search_finds_an_offer_if_its_named_candidates_have_one(quotes):
    _, search_quote = quotes

    assert search_quote.lines
