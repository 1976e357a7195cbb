"""A ranking or a large mix runs as several worker jobs. A ranking is exact for its leaders."""

import asyncio
from dataclasses import fields, replace
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import numpy as np
import pytest

from lattice_exchange.exchange.quotes import quote_jobs
from lattice_exchange.exchange.quotes.market_reader import MarketView
from lattice_exchange.exchange.quotes.mix_preparation import prepare_mix
from lattice_exchange.exchange.quotes.quote_service import QuoteService
from lattice_exchange.exchange.quotes.seller_selection import SellerSelection
from lattice_exchange.protocol.api_quotes import DEFAULT_EXACT_COUNT, QuoteRequest, RankingRequest
from lattice_exchange.protocol.gateway.seller_messages import StoredCounts
from lattice_exchange.protocol.specs import ModelSpec, OperatingPoint
from lattice_exchange.valuation.estimation import classifiers
from lattice_exchange.valuation.estimation.pilot_logits import evaluate_teacher
from lattice_exchange.valuation.market.market import build_market
from lattice_exchange.valuation.market.profile import build_seller_profile
from lattice_exchange.valuation.market.stored_counts import build_profile_with_counts
from lattice_exchange.valuation.pricing import screening
from lattice_exchange.valuation.pricing.screening import screen_market
from lattice_exchange.valuation.types import Tariff, TaskData, ValuationRequest
from lattice_exchange.valuation.valuator import Valuator
from testing.cheating.fabrication import Records
from testing.in_process_market import GaussianClasses, InProcessMarket

CLASS_COUNT = 6
COMPLEMENTARY_IDS = ["part0", "part1"]

draw_records = GaussianClasses(CLASS_COUNT, width=24).draw_records
TASK = TaskData(*draw_records(120, 2), *draw_records(1_500, 3), ModelSpec())
GROUPS = np.arange(CLASS_COUNT) % 2
TASKS = {
    "accuracy": TASK,
    "mlp": replace(TASK, model=ModelSpec("mlp", 16), weighting="optimized"),
    "auroc": replace(TASK, metric="auroc"),
    "weighted": replace(TASK, metric="balanced_accuracy", model=ModelSpec(class_weight="balanced")),
    "groups": replace(
        TASK,
        train_labels=GROUPS[TASK.train_labels],
        validation_labels=GROUPS[TASK.validation_labels],
        class_groups=GROUPS,
        metric="sensitivity",
        operating_point=OperatingPoint(1, 0.9),
    ),
}


class RecordingPool:
    """Runs jobs in this process. Of those that run together, the later one finishes first."""

    worker_count = 8
    running_count = max_running_count = 0

    async def run_for_buyer(self, _buyer_id, _affinity_key, function, *arguments, **_):
        self.running_count += 1
        self.max_running_count = max(self.max_running_count, self.running_count)
        for _ in range(20 // self.running_count):
            await asyncio.sleep(0)
        self.running_count -= 1
        return function(*arguments)


@pytest.fixture(scope="module")
def market():
    """Sellers with few label errors, with shuffled labels, and with half of the classes."""
    sellers, random = {}, np.random.default_rng(0)
    for index in range(60):
        features, labels = draw_records(int(random.integers(1_500, 4_000)), 10 + index)
        error_rate = random.uniform(0.0, 0.3) if index < 16 else 1.0
        labels = np.where(random.random(len(labels)) < error_rate, np.roll(labels, 1), labels)
        sellers[f"{'valid' if index < 16 else 'noisy'}{index}"] = Records(features, labels)
    for index, seller_id in enumerate(COMPLEMENTARY_IDS):
        sellers[seller_id] = draw_records(4_000, 90 + index, range(3 * index, 3 * index + 3))
    return InProcessMarket(draw_records(120, 1)).add_sellers(**sellers)


@pytest.fixture(scope="module")
def valuator(market):
    return market.create_valuator(TASK)


@pytest.fixture
def rank_sellers(market, monkeypatch):
    def request_ranking(valuator, exact_count, pool=None):
        monkeypatch.setattr(quote_jobs, "load_valuator", lambda _: valuator)
        monkeypatch.setattr(quote_jobs, "load_market", lambda _: market.snapshot)
        listings = {key: SimpleNamespace(commitment_id=key) for key in market.evidence}
        snapshot = MagicMock(blocks=market.snapshot.blocks, listings=listings)
        snapshot.run_with_profiles = lambda _seller_ids, run_job: run_job()
        selection = SellerSelection(snapshot, tuple(sorted(market.evidence)), [])
        view = MarketView(selection, {}, Tariff(), {})

        async def run_valuation(_task, value_market, _seller_ids):
            return view, await value_market(view)

        service = QuoteService(
            **{field.name: MagicMock() for field in fields(QuoteService)}
            | {
                "tasks": SimpleNamespace(load_task=AsyncMock(return_value=MagicMock(file="task"))),
                "market": SimpleNamespace(run_valuation=run_valuation),
                "workers": pool or RecordingPool(),
            }
        )
        request = RankingRequest("task", exact_count=exact_count)
        return asyncio.run(service.rank_sellers("buyer", request)).sellers

    return request_ranking


@pytest.mark.parametrize(
    ("changes", "expected_is_bulk"),
    [
        ({}, True),
        ({"seller_count": 40}, False),
        ({"age_seconds": 60.0}, False),
        ({"has_results": True}, False),
        ({"is_search": False}, False),
    ],
)
def test_only_the_first_search_of_a_new_task_yields_to_quotes(changes, expected_is_bulk):
    defaults = {"seller_count": 41, "age_seconds": 1.0, "has_results": False, "is_search": True}
    case, pool = SimpleNamespace(**defaults | changes), MagicMock(run_for_buyer=AsyncMock())
    pool.has_valued_task.return_value, pool.count_idle_workers.return_value = case.has_results, 0
    services = {field.name: MagicMock() for field in fields(QuoteService)}
    service = QuoteService(**services | {"workers": pool, "clock": lambda: case.age_seconds})
    service.schemas.get_schema.return_value.input_width = 64
    seller_ids = tuple(map(str, range(case.seller_count)))
    snapshot = MagicMock(run_with_profiles=lambda _seller_ids, run_job: run_job())
    cached = MagicMock(file="task", task=MagicMock(created_at=0.0))
    request = QuoteRequest("task", list(seller_ids), max_seller_count=3 if case.is_search else None)

    selection = SellerSelection(snapshot, seller_ids, [])
    asyncio.run(service._value_selection(cached, request, selection, {}, Tariff()))

    assert pool.run_for_buyer.call_args.kwargs["is_bulk"] is expected_is_bulk


@pytest.mark.parametrize(
    ("seller_count", "idle_count", "feature_count", "expected_job_count"),
    [(16, 8, 768, 4), (16, 3, 768, 2), (16, 2, 768, 0), (11, 8, 768, 0), (16, 8, 64, 0)],
)
def test_idle_workers_prepare_a_large_wide_mix_without_changing_its_quote(
    market, valuator, monkeypatch, seller_count, idle_count, feature_count, expected_job_count
):
    seller_ids = tuple(sorted(list(market.evidence)[8:][:seller_count]))
    prepared, pool, cached = Valuator(valuator.session.task), RecordingPool(), MagicMock(file="x")
    pool.count_idle_workers = lambda _row_count: idle_count
    monkeypatch.setattr(quote_jobs, "load_valuator", lambda _: prepared)
    monkeypatch.setattr(quote_jobs, "load_market", lambda _: market.snapshot)
    snapshot = MagicMock(run_with_profiles=lambda _seller_ids, run_job: run_job())
    expected = market.request_quote(valuator, seller_ids)

    asyncio.run(prepare_mix(pool, cached, SellerSelection(snapshot, seller_ids, []), feature_count))

    monkeypatch.setattr(classifiers, "evaluate_teacher", spy := MagicMock(wraps=evaluate_teacher))
    assert market.request_quote(prepared, seller_ids) == expected
    assert pool.max_running_count == expected_job_count
    assert spy.call_count == (0 if expected_job_count else seller_count)


def test_each_seller_keeps_its_result_and_most_workers_stay_free(market, valuator, rank_sellers):
    sellers = rank_sellers(valuator, None, pool := RecordingPool())

    seller_ids = [seller.seller_id for seller in sellers]
    expected = valuator.rank_sellers(market.snapshot, seller_ids, Tariff())
    gains = [seller.predicted_gain for seller in sellers]
    assert sorted(seller_ids) == sorted(market.evidence)
    assert gains == [x.predicted_gain for x in expected] == sorted(gains, reverse=True)
    assert [seller.price_cents for seller in sellers] == [x.price_cents for x in expected]
    assert pool.max_running_count == 2


@pytest.mark.parametrize("task", TASKS.values(), ids=TASKS)
def test_leaders_are_exact_and_the_other_entries_have_no_price(market, rank_sellers, task):
    valuator = market.create_valuator(task)

    sellers, expected = (rank_sellers(valuator, x) for x in (DEFAULT_EXACT_COUNT, None))

    leaders, others = sellers[:DEFAULT_EXACT_COUNT], sellers[DEFAULT_EXACT_COUNT:]
    exact, gains = {x.seller_id: x for x in expected}, [x.predicted_gain for x in sellers]
    assert sorted(x.seller_id for x in sellers) == sorted(exact)
    assert gains == sorted(gains, reverse=True)
    assert leaders == [exact[x.seller_id] for x in leaders]
    assert gains[:3] == pytest.approx([x.predicted_gain for x in expected[:3]], abs=0.3)
    assert all(x.is_approximate and x.price_cents is x.priced_gain is None for x in others)
    assert all(x.distance == exact[x.seller_id].distance for x in others)
    lower, upper = np.transpose([x.gain_interval for x in others])
    assert np.all((lower <= gains[len(leaders) :]) & (gains[len(leaders) :] <= upper))
    exact_gains = [exact[x.seller_id].predicted_gain for x in others]
    assert np.mean((lower <= exact_gains) & (exact_gains <= upper)) >= 0.9


@pytest.fixture
def rank_with_stored_counts(market, rank_sellers, monkeypatch):
    def request_ranking(seller_id, task=TASK):
        """Return the entries by ID, after `seller_id` has stored 30,000 rows of one class."""
        profiles, (sketch, pilots) = dict(market.snapshot.profiles), market.evidence[seller_id]
        build_profile = partial(
            build_seller_profile,
            market.context,
            market.context.reference_moments,
            seller_id=seller_id,
            commitment_id=seller_id,
            listing_sequence=0,
            sketch=sketch,
            pilots=pilots,
        )
        counts = StoredCounts((30_000,) + (0,) * (CLASS_COUNT - 1), (100,) * CLASS_COUNT)
        stored = build_profile_with_counts(build_profile, counts).stored_profile
        profiles[seller_id] = replace(profiles[seller_id], stored_profile=stored)
        monkeypatch.setattr(market, "snapshot", build_market(list(profiles.values())))
        entries = rank_sellers(market.create_valuator(task), DEFAULT_EXACT_COUNT)
        return {entry.seller_id: entry for entry in entries}

    return request_ranking


def test_stored_counts_move_no_gain_rank_or_price(valuator, rank_sellers, rank_with_stored_counts):
    expected = rank_sellers(valuator, DEFAULT_EXACT_COUNT)

    entries = rank_with_stored_counts(expected[0].seller_id)

    assert [(x.seller_id, x.predicted_gain, x.price_cents) for x in entries.values()] == [
        (x.seller_id, x.predicted_gain, x.price_cents) for x in expected
    ]


def test_stored_counts_do_not_widen_the_intervals_of_other_sellers(
    valuator, rank_sellers, rank_with_stored_counts
):
    leader, *others = rank_sellers(valuator, DEFAULT_EXACT_COUNT)

    entries = rank_with_stored_counts(leader.seller_id)

    assert [entries[x.seller_id].gain_interval for x in others] == [x.gain_interval for x in others]


@pytest.mark.parametrize("sample_count", [40, 1], ids=["sampled", "beyond the sample"])
def test_unscreened_interval_covers_stored_counts(
    market, rank_with_stored_counts, monkeypatch, sample_count
):
    monkeypatch.setattr(screening, "_STORED_SAMPLE_COUNT", sample_count)
    validation = draw_records(1_500, 3, [0] * 45 + [1, 2, 3, 4, 5])
    task = TaskData(*draw_records(120, 2), *validation, ModelSpec())
    session = market.create_valuator(task).session
    screened = screen_market(session, market.snapshot, sorted(market.evidence)).gains
    seller_ids = sorted(market.evidence.keys() - screened.keys())[:2]
    rank_with_stored_counts(seller_ids[0], task)

    entries = rank_with_stored_counts(seller_ids[1], task)

    for seller_id in seller_ids:
        lower, upper = entries[seller_id].gain_interval
        assert lower <= market.quote_task(task, [seller_id]).predicted_gain <= upper


def test_exact_count_sets_the_number_of_exact_entries(valuator, rank_sellers):
    sellers = rank_sellers(valuator, 35)

    assert [x.is_approximate for x in sellers] == [False] * 35 + [True] * (len(sellers) - 35)


def test_search_reuses_the_screening_of_a_ranking(market, rank_sellers, monkeypatch):
    valuator = market.create_valuator(TASK)
    sellers = rank_sellers(valuator, DEFAULT_EXACT_COUNT)
    monkeypatch.setattr(valuator.session, "estimate_mix", MagicMock(side_effect=AssertionError))

    screening = screen_market(valuator.session, market.snapshot, sorted(market.evidence))

    assert screening.select_leaders(1) == [sellers[0].seller_id]
    assert len(screening.gains) < 2 / 3 * len(sellers)


def test_search_finds_complementary_sellers_that_harm_alone(market, valuator):
    seller_ids = [key for key in market.evidence if not key.startswith("valid")]

    quote = market.request_quote(valuator, seller_ids, max_seller_count=2)

    assert [line.seller_id for line in quote.lines] == COMPLEMENTARY_IDS


def test_search_finds_the_cheapest_seller_and_one_with_credit(market, valuator, rank_sellers):
    sold = [seller for seller in rank_sellers(valuator, None) if seller.price_cents]
    min_price_cents, last = min(seller.price_cents for seller in sold), sold[-1]
    request = ValuationRequest(tuple(market.evidence), budget_cents=0)

    cheap_quote = market.request_quote(valuator, budget_cents=min_price_cents)
    credits = {last.seller_id: last.price_cents}
    free_quote = valuator.value_request(market.snapshot, request, Tariff(), credits)

    assert 0 < cheap_quote.price_cents <= min_price_cents
    assert last.seller_id in [line.seller_id for line in free_quote.lines]
