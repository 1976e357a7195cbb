"""A request's number of estimates depends on neither its sellers nor its candidate mixes."""

import math
from unittest.mock import MagicMock

import numpy as np
import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.estimation import mix_estimator
from lattice_exchange.valuation.pricing.offers import OfferBuilder
from lattice_exchange.valuation.pricing.screening import screen_market
from lattice_exchange.valuation.target_search import TargetSearch
from lattice_exchange.valuation.types import Tariff, TaskData, ValuationRequest
from lattice_exchange.valuation.valuator import Valuator
from testing.cheating.fabrication import Records
from testing.in_process_market import GaussianClasses, InProcessMarket

draw_records = GaussianClasses(class_count=6, width=24, separation=0.3).draw_records


@pytest.fixture(scope="module")
def market():
    """Sellers with up to 30% wrong labels, and every fourth one with 92% shuffled labels."""
    sellers, random = {}, np.random.default_rng(0)
    for index in range(48):
        features, labels = draw_records(int(random.integers(1_000, 4_000)), 10 + index)
        name, rate = ("valid", random.uniform(0, 0.3)) if index % 4 else ("wrong", 0.92)
        labels = np.where(random.random(len(labels)) < rate, random.permutation(labels), labels)
        sellers[f"{name}{index}"] = Records(features, labels)
    return InProcessMarket(draw_records(60, 1)).add_sellers(**sellers)


@pytest.fixture(scope="module")
def task(market):
    data = TaskData(*draw_records(120, 2), *draw_records(10_000, 3), ModelSpec())
    return market.create_valuator(data).session.task


@pytest.fixture(scope="module")
def best_price_cents(market, task):
    return market.request_quote(Valuator(task), max_seller_count=6).price_cents


@pytest.fixture
def predict_gain(monkeypatch):
    monkeypatch.setattr(mix_estimator, "predict_gain", MagicMock(wraps=mix_estimator.predict_gain))
    return mix_estimator.predict_gain


@pytest.mark.parametrize(("limit", "max_estimate_count"), [(None, 4), (6, 3)])
def test_named_mix_and_search_take_few_estimates(
    market, task, predict_gain, limit, max_estimate_count
):
    quote = market.request_quote(Valuator(task), max_seller_count=limit)

    assert len(quote.lines) > 1
    assert predict_gain.call_count <= max_estimate_count


def test_screening_takes_a_fixed_number_of_estimates(market, task, predict_gain):
    screen_market(Valuator(task).session, market.snapshot, sorted(market.evidence))

    assert predict_gain.call_count <= 18


@pytest.mark.parametrize(("share", "max_estimate_count"), [(0.5, 45), (0.8, 24), (2, 10)])
def test_budget_prices_few_mixes(
    market, task, best_price_cents, predict_gain, share, max_estimate_count
):
    budget_cents = round(share * best_price_cents)

    quote = market.request_quote(Valuator(task), max_seller_count=6, budget_cents=budget_cents)

    assert 0 < quote.price_cents <= budget_cents
    assert predict_gain.call_count <= max_estimate_count


def test_repeated_curve_takes_no_estimate(market, task, predict_gain):
    valuator, request = Valuator(task), ValuationRequest(tuple(market.evidence), 6)
    searches = [TargetSearch(valuator, market.snapshot, request, Tariff(), {}, {}) for _ in (0, 1)]
    expected_points = searches[0].list_price_points()
    predict_gain.reset_mock()

    assert searches[1].list_price_points() == expected_points != []
    assert predict_gain.call_count == 0


@pytest.mark.parametrize("credits", [{}, {"valid1": 30_000, "valid2": 200_000}])
def test_bounds_select_what_pricing_every_candidate_does(market, task, credits):
    valuator, request = Valuator(task), ValuationRequest(tuple(market.evidence), 6)

    def list_candidates():
        builder = OfferBuilder(valuator.session, market.snapshot, Tariff(), credits)
        candidates = valuator.build_candidate_mixes(builder, request)
        return candidates, candidates.list_mixes(request.seller_ids, 6)

    candidates, mixes = list_candidates()
    offers = sorted(filter(None, map(candidates.price_mix, mixes)), key=lambda x: x.get_sort_key())

    assert len(offers) > 20
    for budget_cents in {x.price_cents for x in offers} | {math.inf}:
        candidates, mixes = list_candidates()
        affordable = [x for x in offers if x.price_cents <= budget_cents]
        expected = [x.lines for x in sorted(affordable, key=lambda x: x.price_cents)]
        assert candidates.select_best(mixes, budget_cents).lines == affordable[0].lines
        assert [x.lines for x in candidates.iterate_cheapest(mixes, budget_cents)] == expected


def test_no_search_or_mix_buys_a_seller_with_mostly_wrong_labels(market, task):
    valuator, request = Valuator(task), ValuationRequest(tuple(market.evidence))
    points = TargetSearch(valuator, market.snapshot, request, Tariff(), {}, {}).list_price_points()
    quotes = [market.request_quote(valuator, max_seller_count=x) for x in (None, 64)]

    sold_ids = {key for point in points for key in point.seller_ids}
    sold_ids |= {line.seller_id for quote in quotes for line in quote.lines}

    assert sold_ids
    assert all(seller_id.startswith("valid") for seller_id in sold_ids)


def test_price_limit_is_that_of_the_screening_estimate(market, task):
    profiles = [market.snapshot.profiles[key] for key in ("valid1", "valid2", "wrong0")]

    estimate = Valuator(task).session.estimate_mix(profiles).estimate

    expected = estimate.predicted_gain, estimate.cap_gain
    assert Valuator(task).session.get_price_limit(profiles) == expected
