"""A search must not report `no_gain` for candidates that are sold when a request names them."""

import functools
import itertools

import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.estimation import class_holders
from lattice_exchange.valuation.pricing import candidates, offers
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import TaskData
from lattice_exchange.valuation.valuator import Valuator
from testing.in_process_market import GaussianClasses, InProcessMarket

BUDGET_CENTS = 1_000_000
COMPLEMENTARY_IDS = ["p0", "p1", "p2"]

draw_records = GaussianClasses().draw_records


@pytest.fixture(scope="module")
def market():
    """Three complementary and eight small sellers."""
    sellers = {
        seller_id: draw_records(8_000, 10 + index, range(4 * index, 4 * index + 4))
        for index, seller_id in enumerate(COMPLEMENTARY_IDS)
    }
    sellers |= {f"s{index}": draw_records(600, 30 + index, [0, 1]) for index in range(8)}
    return InProcessMarket(draw_records(600, 1)).add_sellers(**sellers)


@pytest.fixture(scope="module")
def task(market):
    data = TaskData(*draw_records(500, 2), *draw_records(3_000, 3), ModelSpec())
    return prepare_task(market.context, data)


@pytest.fixture(scope="module")
def request_quote(market, task):
    return functools.partial(market.request_quote, Valuator(task))


@pytest.mark.parametrize("runner_up_count", [2, 5])
def test_search_of_a_large_market_without_gain_prices_the_runners_up_only(
    market, task, monkeypatch, runner_up_count
):
    monkeypatch.setattr(candidates, "MAX_EXHAUSTIVE_COUNT", 4)
    monkeypatch.setattr(candidates, "_FUSED_LEADER_COUNT", 1)
    monkeypatch.setattr(candidates, "_POOLED_LEADER_COUNT", 1)
    monkeypatch.setattr(candidates, "_RUNNER_UP_COUNT", runner_up_count)
    monkeypatch.setattr(class_holders, "_MIN_ROW_RATIO", 1e9)  # Holders would be leaders too.
    monkeypatch.setattr(offers, "_MIN_PRICED_GAIN", 100)

    quote = market.request_quote(Valuator(task), max_seller_count=1)

    assert quote.no_sale_reason == "no_gain"
    assert quote.omitted_counts["no_gain"] - runner_up_count in (1, 2)
    assert sum(quote.omitted_counts.values()) == len(market.evidence)


def test_named_complementary_sellers_are_sold(request_quote):
    assert 0 < request_quote().price_cents < BUDGET_CENTS


def test_search_finds_an_offer_if_its_named_candidates_have_one(request_quote):
    assert request_quote(budget_cents=BUDGET_CENTS).lines


def test_search_finds_the_complementary_sellers_within_a_seller_limit(request_quote):
    quote = request_quote(max_seller_count=3)

    assert [line.seller_id for line in quote.lines] == COMPLEMENTARY_IDS
    assert len(request_quote(max_seller_count=2).lines) <= 2


def test_complementary_sellers_beyond_the_budget_are_over_budget(request_quote):
    quote = request_quote(budget_cents=1)
    reasons = {seller.seller_id: seller.reason for seller in quote.omitted}

    assert quote.no_sale_reason == "over_budget"
    assert {reasons[seller_id] for seller_id in COMPLEMENTARY_IDS} == {"over_budget"}
    assert request_quote(budget_cents=quote.cheapest_price_cents).lines


def test_budget_search_is_as_good_as_an_affordable_named_mix():
    tables = [
        (20_000, range(12)),
        (20_000, [0, 3, 4, 6, 7, 8, 10, 11]),
        (20_000, [0, 1, 4, 5, 6, 8, 10, 11]),
        (3_000, [1, 5, 6, 7]),
        (8_000, [0, 2, 9, 10]),
        (3_000, [1, 2, 5, 6, 7, 8, 9, 10]),
    ]
    sellers = {
        f"s{index}": draw_records(row_count, 410 + index, classes)
        for index, (row_count, classes) in enumerate(tables)
    }
    market = InProcessMarket(draw_records(120, 1)).add_sellers(**sellers)
    task = TaskData(*draw_records(120, 2), *draw_records(3_000, 3), ModelSpec())
    request_quote = functools.partial(market.request_quote, market.create_valuator(task))
    named = [request_quote(seller_ids) for seller_ids in itertools.combinations(sellers, 3)]

    losses = [
        quote.deliverable_gain - request_quote(budget_cents=quote.price_cents).deliverable_gain
        for quote in named
        if quote.lines
    ]

    assert max(losses) <= 0


@pytest.mark.parametrize("metric", ["auroc", "accuracy"])
def test_search_buys_the_seller_that_has_only_the_class_that_all_others_lack(metric):
    draw_records, common_classes = GaussianClasses(6, 16, 0.45).draw_records, range(5)
    sellers = {f"s{seed}": draw_records(2_000, seed, common_classes) for seed in range(10, 13)}
    market = InProcessMarket(draw_records(60, 1))
    market.add_sellers(**sellers, single_class=draw_records(1_500, 9, [5]))
    train, validation = draw_records(150, 2, common_classes), draw_records(2_000, 3)
    valuator = market.create_valuator(TaskData(*train, *validation, ModelSpec(), metric))

    quote = market.request_quote(valuator, max_seller_count=4)

    assert "single_class" in [line.seller_id for line in quote.lines]
    other_quote = market.request_quote(valuator, list(sellers))
    assert quote.deliverable_gain > other_quote.deliverable_gain + 0.5
