"""Targets, minimum gains and price curves, against the quotes of every named mix."""

from dataclasses import replace
from itertools import combinations, pairwise, product

import numpy as np
import pytest

from lattice_exchange.exchange.settlement import model_selection
from lattice_exchange.models.network import apply_layers
from lattice_exchange.protocol.api_quotes import add_gain
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.estimation.fusion.delivery import build_delivered_model
from lattice_exchange.valuation.pricing.requirements import ReleasedFigures, Requirements
from lattice_exchange.valuation.target_search import TargetSearch
from lattice_exchange.valuation.types import CurrentModel, Tariff, TaskData, ValuationRequest
from testing.in_process_market import GaussianClasses, InProcessMarket

draw_records = GaussianClasses(class_count=6, separation=0.25).draw_records
SELLER_CLASSES = [None, [0, 1, 2], [3, 4, 5], [0, 2, 4, 5], [1, 3], [2, 5], [0, 1, 4], [1, 2, 3]]
SELLER_IDS = tuple(f"s{index}" for index in range(len(SELLER_CLASSES)))
FEW_IDS = SELLER_IDS[:5]
TASK = TaskData(
    *draw_records(120, 2),
    *draw_records(1_500, 3),
    ModelSpec(),
    validation_groups=np.arange(1_500) % 3,
)


@pytest.fixture(scope="module")
def market():
    sellers = {
        seller_id: draw_records(4_000 - 200 * index, 10 + index, SELLER_CLASSES[index])
        for index, seller_id in enumerate(SELLER_IDS)
    }
    return InProcessMarket(draw_records(120, 1)).add_sellers(**sellers)


@pytest.fixture(scope="module")
def valuator(market):
    return market.create_valuator(TASK)


def create_search(market, valuator, seller_ids=FEW_IDS, credits=None, min_prices=None, **limits):
    request = ValuationRequest(seller_ids, **limits)
    return TargetSearch(
        valuator, market.snapshot, request, Tariff(), credits or {}, min_prices or {}
    )


def enumerate_quotes(market, valuator, seller_ids=FEW_IDS, credits=None):
    quotes = (
        valuator.value_request(market.snapshot, ValuationRequest(mix), Tariff(), credits)
        for size in range(len(seller_ids))
        for mix in combinations(seller_ids, size + 1)
    )
    return [quote for quote in quotes if quote.lines]


def get_score(quote):
    return add_gain(quote.baseline_score, quote.deliverable_gain)


def get_lowest_gain(quote, kind):
    return min(figure.gain for figure in getattr(quote, f"delivered_{kind}_gains").values())


@pytest.mark.parametrize("credits", [{}, {"s0": 60_000, "s2": 500_000}])
@pytest.mark.parametrize("max_seller_count", [1, 2, 5])
def test_target_and_curve_have_the_cheapest_named_quote(
    market, valuator, credits, max_seller_count
):
    quotes = enumerate_quotes(market, valuator, credits=credits)
    offers = {(x.price_cents, get_score(x)) for x in quotes if len(x.lines) <= max_seller_count}
    search = create_search(market, valuator, credits=credits, max_seller_count=max_seller_count)
    expected_points = set()

    for _, target in offers:
        quote = search.value_requirements(Requirements(target))
        expected = min((x for x in offers if x[1] >= target), key=lambda x: (x[0], -x[1]))
        assert (quote.price_cents, get_score(quote)) == expected
        expected_points.add(expected)

    points = [(x.price_cents, x.delivered_score) for x in search.list_price_points()]
    assert points == sorted(expected_points) != []


@pytest.mark.parametrize("kind", ["class", "group"])
def test_minimum_gain_selects_the_best_named_quote_within_the_budget(market, valuator, kind):
    quotes, reasons = enumerate_quotes(market, valuator), set()
    gains = {get_lowest_gain(quote, kind) for quote in quotes}
    budgets = sorted(quote.price_cents for quote in quotes)[::6]

    for min_gain, budget_cents in product([*gains, max(gains) + 0.01], budgets):
        search = create_search(market, valuator, budget_cents=budget_cents)
        quote = search.value_requirements(Requirements(**{f"min_{kind}_gain": min_gain}))

        valid = [x for x in quotes if get_lowest_gain(x, kind) >= min_gain]
        reasons.add(quote.no_sale_reason)
        if scores := [get_score(x) for x in valid if x.price_cents <= budget_cents]:
            assert get_score(quote) == max(scores)
            assert get_lowest_gain(quote, kind) >= min_gain
        elif valid:
            assert quote.cheapest_price_cents == min(x.price_cents for x in valid)
        else:
            affordable = (x for x in quotes if x.price_cents <= budget_cents)
            assert quote.best_score == max(map(get_score, affordable))
    assert reasons == {None, "over_budget", "min_gain_unreachable"}


@pytest.mark.parametrize("kind", ["class", "group"])
def test_unrounded_gains_of_a_sold_model_reach_its_minimum_gain(market, valuator, kind):
    breakdown, profiles = valuator.breakdown, market.snapshot.profiles
    is_selected = [subset.is_group == (kind == "group") for subset in breakdown.scorer.subsets]

    for named in enumerate_quotes(market, valuator):
        seller_ids = tuple(line.seller_id for line in named.lines)
        search = create_search(market, valuator, seller_ids, is_exact_mix=True)
        fused = valuator.session.fusion.fuse_sellers(profiles[key] for key in seller_ids)
        lowest_gain = breakdown.measure_gains(fused.logits)[is_selected].min()

        stated, excessive = (
            search.value_requirements(Requirements(**{f"min_{kind}_gain": gain}))
            for gain in (get_lowest_gain(named, kind), lowest_gain + 0.01)
        )

        assert (stated.lines, excessive.lines) == (named.lines, ())


def test_unreachable_target_states_the_best_score(market, valuator):
    best_score = max(map(get_score, enumerate_quotes(market, valuator)))

    quote = create_search(market, valuator).value_requirements(Requirements(best_score + 0.001))

    assert (quote.lines, quote.no_sale_reason) == ((), "target_unreachable")
    assert quote.best_score == best_score


def test_free_model_suffices_only_if_it_also_has_the_minimum_gains(market, valuator):
    search = create_search(market, valuator)
    empty = search.describe_task()
    free_score = add_gain(empty.baseline_score, empty.free_alternative.gain)
    min_gain = max(get_lowest_gain(x, "group") for x in enumerate_quotes(market, valuator))

    quote = search.value_requirements(Requirements(free_score))

    assert (quote.lines, quote.no_sale_reason) == ((), "free_model_suffices")
    assert search.value_requirements(Requirements(free_score + 0.01)).lines
    assert search.value_requirements(Requirements(free_score, min_group_gain=min_gain)).lines


@pytest.mark.parametrize("seller_ids", [FEW_IDS, SELLER_IDS])
def test_requirements_between_released_figures_give_one_result(market, valuator, seller_ids):
    search = create_search(market, valuator, seller_ids)

    for quote in enumerate_quotes(market, valuator)[::3]:
        figures = get_score(quote), get_lowest_gain(quote, "class"), get_lowest_gain(quote, "group")
        first, *others = (
            search.value_requirements(Requirements(*(figures - share * np.array([0.1, 1, 1]))))
            for share in (0, 0.3, 0.6, 0.99)
        )
        assert others == [first] * 3


def test_withheld_gain_blocks_the_sale_or_is_listed_and_never_decides_it(market):
    labels = TASK.validation_labels
    rows = np.flatnonzero((labels != 5) | (np.cumsum(labels == 5) <= 10))
    labels = labels[rows]
    # The buyer's model is right only on the withheld rows, so every mix loses there.
    predictions = np.full(len(rows), 5)
    task = replace(
        TASK,
        validation_features=TASK.validation_features[rows],
        validation_labels=labels,
        validation_groups=(labels == 5).astype(int),
        current_model=CurrentModel(predictions, np.eye(6)[predictions]),
    )
    search = create_search(market, market.create_valuator(task), FEW_IDS[:2])

    refused, sold = (search.value_requirements(Requirements(None, 1, 1, x)) for x in (False, True))

    assert (refused.lines, refused.no_sale_reason, refused.best_score) == (
        (),
        "gain_withheld",
        None,
    )
    assert sold.lines == search.value_requirements(Requirements()).lines != ()
    for quote in (refused, sold):
        assert (quote.unchecked_classes, quote.unchecked_groups) == ((5,), (1,))


def test_search_of_more_sellers_is_close_to_their_enumeration(market, valuator):
    quotes = enumerate_quotes(market, valuator, SELLER_IDS)

    points = create_search(market, valuator, SELLER_IDS).list_price_points()

    offers = {(x.price_cents, get_score(x)) for x in quotes}
    assert {(x.price_cents, x.delivered_score) for x in points} <= offers
    assert points[-1].delivered_score >= max(map(get_score, quotes)) - 0.5
    plain = market.request_quote(valuator, budget_cents=10**9)
    assert points[-1].delivered_score >= get_score(plain)


@pytest.mark.parametrize("seller_ids", [FEW_IDS, SELLER_IDS])
def test_curve_under_minimum_prices_has_only_what_quotes_sell(market, valuator, seller_ids):
    min_prices = {"s0": 10**9, "s1": 25_000, "s3": 30_000}
    options = {"credits": {"s2": 20_000}, "min_prices": min_prices}
    search = create_search(market, valuator, seller_ids, **options)

    points = search.list_price_points()

    assert len(points) > 1
    assert all(x.delivered_score < y.delivered_score for x, y in pairwise(points))
    assert search.value_requirements(Requirements(100)).best_score == points[-1].delivered_score
    for point, has_budget in product(points, (False, True)):
        options["budget_cents"] = point.price_cents if has_budget else None
        search = create_search(market, valuator, seller_ids, **options)
        quote = search.value_requirements(Requirements(point.delivered_score))
        assert (quote.price_cents, get_score(quote)) == (point.price_cents, point.delivered_score)
        assert [line.seller_id for line in quote.lines] == point.seller_ids
        assert all(x.list_cents >= min_prices.get(x.seller_id, 0) for x in quote.lines)


def test_minimum_price_never_raises_its_sellers_amount(market, valuator):
    for point in create_search(market, valuator).list_price_points():
        target = Requirements(point.delivered_score)
        for line in create_search(market, valuator).value_requirements(target).lines:
            search = create_search(
                market, valuator, min_prices={line.seller_id: line.list_cents + 1}
            )

            quote = search.value_requirements(target)

            reasons = {seller.seller_id: seller.reason for seller in quote.omitted}
            assert reasons[line.seller_id] == "below_min_price"
            assert quote.lines or quote.no_sale_reason == "below_min_price"


def test_job_that_misses_a_requirement_is_not_delivered(market, valuator, monkeypatch):
    profiles, fusion = market.snapshot.profiles, valuator.session.fusion
    quoted, weaker = (fusion.fuse_sellers([profiles[key]]) for key in ("s0", "s4"))
    # Its logits pass the check of the quoted gains, and its layers are those of a weaker seller.
    job = replace(weaker, logits=quoted.logits, gain=quoted.gain + 1)
    monkeypatch.setattr(
        model_selection, "_iterate_fusions", lambda *_: [(None, quoted), ("j", job)]
    )
    min_gain = get_lowest_gain(market.request_quote(valuator, ["s0"]), "group")

    sources = [
        model_selection.select_task_model(
            market.context, TASK, valuator, profiles, [], Requirements(min_group_gain=gain)
        ).source
        for gain in (None, min_gain, min_gain + 1)
    ]

    assert sources == ["training_job", "surrogate", "free_alternative"]


def test_student_that_meets_the_requirements_is_preferred_to_a_better_one(market):
    data, checked_logits = replace(TASK, model=ModelSpec("mlp", 16, 5.0)), []
    fusion = market.create_valuator(data).session.fusion
    quoted = fusion.fuse_sellers([market.snapshot.profiles["s0"]])

    def accept_second_student(gain, logits):
        checked_logits.append(logits)
        return len(checked_logits) == 2

    model = build_delivered_model(
        market.context, data, fusion, quoted, 100, meets_requirements=accept_second_student
    )

    features = TASK.validation_features[np.argsort(TASK.validation_labels, kind="stable")]
    assert len(checked_logits) > 2
    np.testing.assert_allclose(apply_layers(model.layers, features), checked_logits[1], atol=1e-4)


def test_student_is_trained_further_until_it_meets_the_requirements(market):
    data, checked_gains = replace(TASK, model=ModelSpec("mlp", 16, 5.0)), []
    fusion = market.create_valuator(data).session.fusion
    quoted = fusion.fuse_sellers([market.snapshot.profiles["s0"]])

    def accept_tenth_student(gain, logits):
        checked_gains.append(gain)
        return len(checked_gains) == 10

    model = build_delivered_model(
        market.context, data, fusion, quoted, 100, meets_requirements=accept_tenth_student
    )

    assert checked_gains[9:] == [model.gain]


@pytest.mark.parametrize(
    ("target_score", "expected"),
    [(100 * 0.673, True), (float(np.float32(67.3)), True), (67.301, False)],
)
def test_target_ignores_its_floating_point_error(target_score, expected):
    assert Requirements(target_score).are_met_by(ReleasedFigures(67.3, {}, {})) is expected
