"""A seller's minimum price removes its line, and never raises its amount."""

from dataclasses import replace
from functools import partial
from itertools import product

import pytest

from lattice_exchange.protocol.api_quotes import OmittedSeller
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.pricing.min_prices import apply_min_prices
from lattice_exchange.valuation.types import (
    Tariff,
    TaskData,
    Valuation,
    ValuationLine,
    ValuationRequest,
)
from testing.in_process_market import GaussianClasses, InProcessMarket

SELLER_CLASSES = {"a": range(9), "b": [*range(3), *range(6, 12)], "c": range(3, 12)}
NAMED = ValuationRequest(tuple(SELLER_CLASSES))
SEARCH = ValuationRequest(tuple(SELLER_CLASSES), max_seller_count=1, is_whole_market=True)


@pytest.fixture(scope="module")
def value_request():
    draw_records = GaussianClasses().draw_records
    sellers = {key: draw_records(5_000, ord(key), list(x)) for key, x in SELLER_CLASSES.items()}
    market = InProcessMarket(draw_records(48, 1)).add_sellers(**sellers)
    valuator = market.create_valuator(
        TaskData(*draw_records(36, 2), *draw_records(2_000, 3), ModelSpec())
    )
    value = partial(valuator.value_request, market.snapshot, tariff=Tariff())
    return lambda request, **min_prices: apply_min_prices(
        value(request), request, min_prices, value
    )


@pytest.mark.parametrize("valuation_request", [NAMED, SEARCH], ids=["named", "search"])
def test_minimum_changes_nothing_or_removes_its_own_line(value_request, valuation_request):
    expected = value_request(valuation_request)
    line = expected.lines[0]

    met, declined = (
        value_request(valuation_request, **{line.seller_id: line.list_cents + x}) for x in (0, 1)
    )

    assert met == expected
    assert OmittedSeller(line.seller_id, "below_min_price") in declined.omitted
    sold_ids = tuple(line.seller_id for line in declined.lines)
    assert declined.lines == value_request(ValuationRequest(sold_ids)).lines != ()
    assert len(sold_ids) + sum(declined.omitted_counts.values()) == len(SELLER_CLASSES)


@pytest.mark.parametrize("valuation_request", [NAMED, SEARCH], ids=["named", "search"])
def test_quote_that_all_sellers_decline_says_so(value_request, valuation_request):
    valuation = value_request(valuation_request, **dict.fromkeys(SELLER_CLASSES, 10**9))

    assert (valuation.lines, valuation.price_cents) == ((), 0)
    assert valuation.no_sale_reason == "below_min_price"
    assert valuation.omitted_counts == {"below_min_price": len(SELLER_CLASSES)}


def test_budget_that_only_a_declining_seller_meets_gets_the_next_price(value_request):
    prices = {key: value_request(ValuationRequest((key,))).price_cents for key in SELLER_CLASSES}
    cheapest_id, next_id, _ = sorted(prices, key=prices.get)
    request = replace(SEARCH, budget_cents=prices[cheapest_id])

    valuation = value_request(request, **{cheapest_id: 10**9})

    assert valuation.no_sale_reason == "over_budget"
    assert valuation.cheapest_price_cents == prices[next_id]
    assert OmittedSeller(cheapest_id, "below_min_price") in valuation.omitted


@pytest.mark.parametrize("factors", list(product([1, 100], repeat=3)), ids=str)
def test_larger_seller_limit_gives_no_worse_model_under_minimum_prices(value_request, factors):
    prices = {
        key: factor * value_request(ValuationRequest((key,))).price_cents
        for key, factor in zip(SELLER_CLASSES, factors, strict=True)
    }

    quotes = [value_request(replace(SEARCH, max_seller_count=x), **prices) for x in (1, 2, 3)]

    gains = [quote.deliverable_gain for quote in quotes]
    assert gains == sorted(gains)


def test_partner_of_a_declining_seller_does_not_displace_a_better_seller():
    offers = {("a", "b"): 30.0, ("a",): 20.0, ("c",): 15.0, ("b",): 5.0}

    def search_offers(request):
        for seller_ids, gain in offers.items():
            if {*seller_ids} <= {*request.seller_ids} and (
                len(seller_ids) <= request.max_seller_count
            ):
                lines = tuple(ValuationLine(x, x, 1, 1, 100, 0, list_cents=100) for x in seller_ids)
                return Valuation(50, 0, None, deliverable_gain=gain, lines=lines)
        return Valuation(50, 0, None)

    for request in (SEARCH, replace(SEARCH, max_seller_count=2)):
        quote = apply_min_prices(search_offers(request), request, {"a": 101}, search_offers)
        assert quote.deliverable_gain == 15


@pytest.mark.parametrize("max_seller_count", [None, 2, 3])
@pytest.mark.parametrize("seller_id", SELLER_CLASSES)
def test_own_minimum_never_raises_an_amount(value_request, seller_id, max_seller_count):
    request = replace(NAMED, max_seller_count=max_seller_count)
    prices = {key: value_request(ValuationRequest((key,))).price_cents for key in SELLER_CLASSES}

    for factors in product([0, 0.5, 1, 100], repeat=3):
        minimums = {key: int(x * prices[key]) for key, x in zip(prices, factors, strict=True)}
        quote = value_request(request, **minimums)
        if any(line.seller_id == seller_id for line in quote.lines):
            assert quote == value_request(request, **minimums | {seller_id: 0})
        assert all(line.list_cents >= minimums[line.seller_id] for line in quote.lines)


@pytest.mark.parametrize("selling_id", SELLER_CLASSES)
def test_cheapest_price_is_not_that_of_a_declined_offer(value_request, selling_id):
    min_prices = dict.fromkeys(SELLER_CLASSES.keys() - {selling_id}, 10**9)

    valuation = value_request(replace(NAMED, budget_cents=1), **min_prices)

    solo = value_request(ValuationRequest((selling_id,)))
    repeated = value_request(replace(NAMED, budget_cents=solo.price_cents), **min_prices)
    assert valuation.no_sale_reason == "over_budget"
    assert valuation.cheapest_price_cents == solo.price_cents == repeated.price_cents


def test_no_budget_is_stated_if_all_sellers_decline(value_request):
    min_prices = dict.fromkeys(SELLER_CLASSES, 10**9)

    valuation = value_request(replace(NAMED, budget_cents=1), **min_prices)

    assert (valuation.no_sale_reason, valuation.cheapest_price_cents) == ("below_min_price", None)
