"""An offer depends on its sold sellers, and not on the request that selected them."""

from dataclasses import replace
from itertools import combinations

import numpy as np
import pytest

from lattice_exchange.protocol.api_quotes import add_gain
from lattice_exchange.protocol.specs import DETECTION_METRICS, ModelSpec, OperatingPoint
from lattice_exchange.valuation.pricing import candidate_mixes
from lattice_exchange.valuation.pricing.requirements import Requirements
from lattice_exchange.valuation.target_search import TargetSearch
from lattice_exchange.valuation.types import Tariff, TaskData, ValuationRequest
from testing.in_process_market import GaussianClasses, InProcessMarket

draw_records = GaussianClasses(class_count=4, separation=0.2).draw_records
METRICS = ["accuracy", "balanced_accuracy", "auroc", *sorted(DETECTION_METRICS)]
SELLER_CLASSES = [None, None, None, [0, 1], [2, 3], [0, 1, 2], None]
SELLER_IDS = tuple(f"s{index}" for index in range(len(SELLER_CLASSES)))


@pytest.fixture(scope="module")
def market():
    sellers = {
        seller_id: draw_records(5_000 - 650 * index, 10 + index, SELLER_CLASSES[index])
        for index, seller_id in enumerate(SELLER_IDS)
    }
    sellers["s6"].labels[:] = (sellers["s6"].labels + 1) % 4  # It is omitted from every mix.
    return InProcessMarket(draw_records(120, 1)).add_sellers(**sellers)


@pytest.fixture(scope="module", params=METRICS)
def valuator(market, request):
    point = OperatingPoint(1, 0.9) if request.param in DETECTION_METRICS else None
    rows = *draw_records(80, 2), *draw_records(600, 3)
    return market.create_valuator(
        TaskData(*rows, ModelSpec(), request.param, operating_point=point)
    )


def request_quote(market, valuator, seller_ids, credits=None, **limits):
    request = ValuationRequest(tuple(seller_ids), **limits)
    return valuator.value_request(market.snapshot, request, Tariff(), credits)


def get_amounts(quote):
    return {line.seller_id: line.amount_cents for line in quote.lines}


def assert_offer_is_stable(market, valuator, quote, credits=None):
    """Name the sold sellers, as a simulation does, before and after their purchase."""
    amounts, credits = get_amounts(quote), credits or {}
    named = request_quote(market, valuator, amounts, credits)
    assert (named.lines, named.deliverable_gain) == (quote.lines, quote.deliverable_gain)
    later_credits = {key: cents + credits.get(key, 0) for key, cents in amounts.items()}
    assert request_quote(market, valuator, amounts, later_credits).price_cents == 0


def test_sold_part_of_a_named_mix_has_the_same_offer_alone(market, valuator):
    mixes = [*combinations(SELLER_IDS, 3), *combinations(SELLER_IDS, 5)]
    quotes = [request_quote(market, valuator, mix) for mix in mixes]

    partial_quotes = [quote for quote in quotes if len(quote.lines) > 1 and quote.omitted]

    assert partial_quotes
    for quote in partial_quotes:
        assert_offer_is_stable(market, valuator, quote)


@pytest.mark.parametrize("seed", [0, 1])
def test_search_sells_the_named_offer_of_its_sellers_within_its_budget(market, valuator, seed):
    rng, best = np.random.default_rng(seed), request_quote(market, valuator, SELLER_IDS)
    credits = {"s0": int(rng.integers(best.price_cents))} if seed else None
    budgets = [*rng.integers(best.price_cents, size=3).tolist(), 2 * best.price_cents]

    quotes = [request_quote(market, valuator, SELLER_IDS, credits, budget_cents=x) for x in budgets]

    assert quotes[-1].lines
    for budget_cents, quote in zip(budgets, quotes, strict=True):
        assert quote.price_cents <= budget_cents
        if quote.lines:
            assert_offer_is_stable(market, valuator, quote, credits)


def test_curve_and_target_sell_the_named_offer_of_their_sellers(market, valuator):
    request = ValuationRequest(SELLER_IDS)
    search = TargetSearch(valuator, market.snapshot, request, Tariff(), {}, {})

    points = search.list_price_points()

    assert points
    for point in points:
        quote = search.value_requirements(Requirements(point.delivered_score))
        assert ([*get_amounts(quote)], quote.price_cents) == (point.seller_ids, point.price_cents)
        assert_offer_is_stable(market, valuator, quote)


def test_exact_mix_keeps_its_offer_although_a_subset_meets_the_target(market, valuator):
    quote = request_quote(market, valuator, SELLER_IDS)
    request = ValuationRequest(tuple(get_amounts(quote)))
    target = Requirements(add_gain(quote.baseline_score, quote.free_alternative.gain + 0.1))

    searched, exact = (
        TargetSearch(valuator, market.snapshot, x, Tariff(), {}, {}).value_requirements(target)
        for x in (request, replace(request, is_exact_mix=True))
    )

    assert searched.lines != exact.lines == quote.lines


def test_binding_budget_selects_the_best_affordable_mix_of_six_sellers(market, valuator):
    seller_ids = SELLER_IDS[:6]
    mixes = (mix for size in range(6) for mix in combinations(seller_ids, size + 1))
    quotes = list(filter(get_amounts, (request_quote(market, valuator, mix) for mix in mixes)))

    def get_sort_key(quote):
        return -quote.deliverable_gain, quote.price_cents

    for budget_cents in {quote.price_cents for quote in quotes}:
        quote = request_quote(market, valuator, seller_ids, budget_cents=budget_cents)
        affordable = (x for x in quotes if x.price_cents <= budget_cents)
        assert get_sort_key(quote) == min(map(get_sort_key, affordable))


def test_stated_scores_are_those_of_their_models_rounded_once(market, valuator):
    task, fusion = valuator.session.task, valuator.session.fusion
    free_score = task.baseline_score + max(task.free_gain, fusion.ensemble.gain)
    quotes = [request_quote(market, valuator, mix) for mix in combinations(SELLER_IDS, 2)]

    for quote in filter(get_amounts, quotes):
        fused = fusion.fuse_sellers(market.snapshot.profiles[key] for key in get_amounts(quote))
        gains = 0, quote.free_alternative.gain, quote.deliverable_gain
        expected_scores = task.baseline_score, free_score, task.scorer.score_logits(fused.logits)
        scores = [add_gain(quote.baseline_score, gain) for gain in gains]
        scores[-1] += 0.05  # The delivered score is rounded down.
        assert scores == pytest.approx(expected_scores, abs=0.0505)
        assert min(quote.overfitting_deduction, quote.cap_deduction) >= 0


def test_unrounded_score_of_a_sold_model_reaches_its_target(market, valuator):
    task, fusion = valuator.session.task, valuator.session.fusion
    search = TargetSearch(valuator, market.snapshot, ValuationRequest(SELLER_IDS), Tariff(), {}, {})

    for point in search.list_price_points():
        quote = search.value_requirements(Requirements(point.delivered_score))
        fused = fusion.fuse_sellers(market.snapshot.profiles[key] for key in get_amounts(quote))
        assert task.scorer.score_logits(fused.logits) >= point.delivered_score - 1e-3


@pytest.mark.parametrize("seller_count", [6, 7])
def test_budget_search_delivers_the_score_of_the_price_curve(market, valuator, seller_count):
    request = ValuationRequest(SELLER_IDS[:seller_count])
    search = TargetSearch(valuator, market.snapshot, request, Tariff(), {}, {})

    for point in search.list_price_points():
        quote = request_quote(market, valuator, request.seller_ids, budget_cents=point.price_cents)
        assert add_gain(quote.baseline_score, quote.deliverable_gain) >= point.delivered_score


@pytest.fixture(scope="module")
def curve_deficits(market):
    """The points by which the curve of nine sellers is below each point of their enumeration."""
    larger = InProcessMarket(draw_records(120, 1), seed=1).add_evidence(**market.evidence)
    larger.add_sellers(s7=draw_records(3_000, 17, [1, 2, 3]), s8=draw_records(3_000, 18, [0, 3]))
    request, deficits = ValuationRequest(tuple(larger.evidence)), []

    def list_price_points(valuator, enumerated_count):
        with pytest.MonkeyPatch.context() as monkeypatch:
            monkeypatch.setattr(candidate_mixes, "MAX_ENUMERATED_SELLER_COUNT", enumerated_count)
            search = TargetSearch(valuator, larger.snapshot, request, Tariff(), {}, {})
            return {(x.price_cents, x.delivered_score) for x in search.list_price_points()}

    for metric in METRICS:
        rows, point = (*draw_records(80, 2), *draw_records(600, 3)), OperatingPoint(1, 0.9)
        valuator = larger.create_valuator(
            TaskData(*rows, ModelSpec(), metric, operating_point=point)
        )
        points = list_price_points(valuator, 6)
        for price_cents, score in list_price_points(valuator, 9):
            scores = [y for x, y in points if x <= price_cents]
            deficits += [score - max(scores)] if scores else []
    return np.array(deficits)


def test_curve_of_nine_sellers_is_near_their_enumeration(curve_deficits):
    # The mean is 0.45. The enumeration also selects among 511 mixes by the noise of 600 rows.
    assert np.mean(curve_deficits) <= 0.8
    assert np.quantile(curve_deficits, 0.95) <= 2.0


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="only some mixes of 9 are priced")
def test_curve_of_nine_sellers_has_every_point_of_their_enumeration(curve_deficits):
    assert max(curve_deficits) == 0


def test_seventh_candidate_does_not_worsen_the_price_curve(market, valuator):
    few_points, points = (
        TargetSearch(valuator, market.snapshot, request, Tariff(), {}, {}).list_price_points()
        for request in map(ValuationRequest, (SELLER_IDS[:6], SELLER_IDS))
    )

    for point in few_points:
        scores = [x.delivered_score for x in points if x.price_cents <= point.price_cents]
        assert max(scores, default=0) >= point.delivered_score
