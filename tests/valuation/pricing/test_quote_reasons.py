"""The reason of an empty quote, and the defect of a validation set, must be true."""

from dataclasses import replace
from operator import attrgetter

import numpy as np
import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.types import Tariff, TaskData
from testing.cheating.fabrication import Records, jitter_copies
from testing.in_process_market import GaussianClasses, InProcessMarket

draw_records = GaussianClasses().draw_records
REFERENCE = draw_records(120, 1)


def list_solo_prices(market, valuator):
    valuations = valuator.rank_sellers(market.snapshot, list(market.evidence), Tariff())
    return [valuation.price_cents for valuation in valuations]


@pytest.mark.parametrize("deviation", [100, 1_000])
def test_three_extreme_validation_rows_hardly_change_the_price(deviation):
    market = InProcessMarket(draw_records(600, 1)).add_sellers(clinic=draw_records(10_000, 10))
    task = TaskData(*draw_records(200, 2), *draw_records(3_000, 3), ModelSpec())
    features = task.validation_features.copy()
    features[:3] = np.random.default_rng(0).normal(0, deviation, features[:3].shape)

    quote = market.quote_task(replace(task, validation_features=features))

    assert quote.price_cents == pytest.approx(market.quote_task(task).price_cents, rel=0.15)
    assert quote.lines


def test_named_mix_is_sold_if_one_of_its_sellers_has_an_offer():
    sellers = {f"c{index}": draw_records(3_000, 10 + index) for index in range(8)}
    market, unsold_prices = InProcessMarket(REFERENCE, seed=2).add_sellers(**sellers), []
    for index in range(50):
        train, validation = draw_records(2_000, 100 + index // 10), draw_records(300, 1_000 + index)
        valuator = market.create_valuator(TaskData(*train, *validation, ModelSpec()))
        if not market.request_quote(valuator).lines:
            unsold_prices += list_solo_prices(market, valuator)

    assert set(unsold_prices) == {0}


@pytest.mark.parametrize("model", [ModelSpec(), ModelSpec("mlp", hidden_units=64)])
def test_ranking_states_the_offer_of_each_sellers_quote(model):
    sellers = {f"c{index}": draw_records(4_000, 10 + index) for index in range(3)}
    market = InProcessMarket(REFERENCE).add_sellers(**sellers)
    task = TaskData(*draw_records(240, 3), *draw_records(1_000, 4), model)
    get_offer = attrgetter("offered_gain", "offered_interval", "priced_gain", "price_cents")

    ranking = market.create_valuator(task).rank_sellers(market.snapshot, list(sellers), Tariff())

    quotes = [market.quote_task(task, [seller_id]) for seller_id in sellers]
    assert all(quote.lines for quote in quotes)
    assert list(map(get_offer, ranking)) == list(map(get_offer, quotes))


def test_empty_search_has_priced_the_sellers_beyond_its_shortlist(monkeypatch):
    counts = {"MAX_EXHAUSTIVE": 2, "_FUSED_LEADER": 2, "_POOLED_LEADER": 0, "_WEAKER": 0}
    for name, count in counts.items():
        monkeypatch.setattr(f"lattice_exchange.valuation.pricing.candidates.{name}_COUNT", count)
    features, labels = draw_records(1_800, 12)
    features += np.random.default_rng(0).normal(0.2, 0.7, features.shape)
    market = InProcessMarket(REFERENCE).add_sellers(
        near0=draw_records(6_000, 10),
        near1=draw_records(6_000, 11),
        remote=Records(features, labels),
    )
    task = TaskData(*draw_records(120, 3), *draw_records(3_000, 4), ModelSpec())
    valuator = market.create_valuator(task)
    *near_prices, far_price = list_solo_prices(market, valuator)
    assert 0 < far_price < min(near_prices)

    empty_quote, quote = (market.request_quote(valuator, budget_cents=x) for x in (1, far_price))

    assert empty_quote.cheapest_price_cents == far_price
    assert empty_quote.omitted_counts == {"over_budget": 3}
    assert [line.seller_id for line in quote.lines] == ["remote"]


def test_budget_of_the_cheapest_price_buys_a_mix():
    sellers = {
        f"c{index}": draw_records(3_000, 10 + index, [(3 * index // 2 + x) % 12 for x in range(6)])
        for index in range(8)
    }
    market = InProcessMarket(REFERENCE).add_sellers(**sellers)
    for seed in (122, 134, 183):
        task = TaskData(*draw_records(240, seed), *draw_records(2_000, 4), ModelSpec())
        empty_quote = market.quote_task(task, budget_cents=1, max_seller_count=3)
        budget_cents = empty_quote.cheapest_price_cents

        quote = market.quote_task(task, budget_cents=budget_cents, max_seller_count=3)

        assert 0 < quote.price_cents <= budget_cents


def test_only_copies_count_as_repeated_rows_if_classes_are_well_separated():
    classes = GaussianClasses(8, width=64, separation=0.2)
    classes.means += np.repeat(np.random.default_rng(1).normal(0, 5, (4, 64)), 2, axis=0)
    # Under 100 training rows, the checks for the other defects do not run.
    reference, records, train, validation = map(
        classes.draw_records, (240, 6_000, 80, 3_000), range(2, 6)
    )
    market = InProcessMarket(reference).add_sellers(clinic=records)
    copies = jitter_copies(validation.select_rows(slice(200)), 3_000, 0.2, market.rng)

    independent_quote, copied_quote = (
        market.quote_task(TaskData(*train, *rows, ModelSpec())) for rows in (validation, copies)
    )

    assert copied_quote.validation_defect == "few_rows"
    assert independent_quote.validation_defect is None
    assert len(independent_quote.class_gains) == 8
