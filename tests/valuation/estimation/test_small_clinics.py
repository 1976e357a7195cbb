"""Intervals for clinics of about 2,400 records, the tutorial's size, with 512 or 64 features."""

from dataclasses import replace

import numpy as np
import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.evidence import simulate_mixture
from lattice_exchange.simulation.ground_truth import measure_true_gain
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.estimation import measurements
from lattice_exchange.valuation.pricing.screening import get_ranked_gain
from lattice_exchange.valuation.simulated_valuation import SimulatedValuator
from lattice_exchange.valuation.simulation.evidence import SellerReleases
from lattice_exchange.valuation.simulation.runs import TaskRows
from lattice_exchange.valuation.types import Tariff, TaskData
from testing.cheating.fabrication import Records
from testing.in_process_market import InProcessMarket, measure_interval_miss, measure_task_gain

WIDTH, MIXTURE_RHO = 512, 0.16
# The variance of the class means, and the relative class sizes of the buyer and of the clinics.
# No sketch lists the smallest classes.
POPULATIONS = {
    "7": (0.16, [327, 514, 1_099, 115, 1_113, 6_705, 142], [108, 182, 330, 35, 364, 1_350, 40]),
    "14": (0.1, np.arange(1, 15) ** -1.7, np.arange(1, 15) ** -1.3),
}


def draw_records(row_count, mean_variance, class_counts, seed):
    """Draw Gaussian classes with the spectrum of ResNet-18 features."""
    shared, ranks = np.random.default_rng(0), np.arange(1, WIDTH + 1)
    rotation = np.linalg.qr(shared.normal(size=(WIDTH, WIDTH)))[0]
    means = shared.normal(size=(len(class_counts), WIDTH)) * np.sqrt(mean_variance * ranks**-0.3)
    random = np.random.default_rng(seed)
    labels = random.choice(len(class_counts), row_count, p=class_counts / np.sum(class_counts))
    rows = random.normal(means[labels]) * np.sqrt(37 * ranks**-0.8)
    return Records((rows @ rotation).astype(np.float32), labels)


def create_simulator(market, task, tables, valuator):
    context = market.context

    def load_releases(profile):
        table = build_table(context.transform, *tables[profile.seller_id])
        mixture = simulate_mixture(context, table, MIXTURE_RHO, market.rng)
        return SellerReleases(market.evidence[profile.seller_id][0], (mixture,) if mixture else ())

    return SimulatedValuator(valuator, TaskRows.from_task(context, task), task.model, load_releases)


@pytest.fixture(scope="module", params=POPULATIONS, ids="{}_classes".format)
def misses(request):
    """Return each clinic's result of `measure_interval_miss`, by the kind of estimate."""
    variance, buyer_counts, clinic_counts = POPULATIONS[request.param]
    reference, train, validation = (
        draw_records(row_count, variance, buyer_counts, seed)
        for seed, row_count in enumerate((1_050, 500, 1_200), 1)
    )
    tables = {f"clinic{x}": draw_records(2_400, variance, clinic_counts, 10 + x) for x in range(3)}
    task = TaskData(*train, *validation, ModelSpec(), "balanced_accuracy")
    market = InProcessMarket(reference).add_sellers(**tables)
    valuator = market.create_valuator(task)
    simulator = create_simulator(market, task, tables, valuator)
    result = {"ranking": [], "fast": [], "simulated": []}
    for seller_id, profile in market.snapshot.profiles.items():
        true_gain = measure_task_gain(task, [tables[seller_id]])
        estimates = {
            "ranking": valuator.rank_sellers(market.snapshot, [seller_id], Tariff())[0],
            "fast": market.request_quote(valuator, [seller_id]),
            "simulated": simulator.simulate_mix([profile], lambda _: None),
        }
        for kind, estimate in estimates.items():
            result[kind].append(measure_interval_miss(estimate.gain_interval, true_gain))
    return result


@pytest.mark.parametrize("kind", ["ranking", "fast", "simulated"])
def test_intervals_hold_for_small_clinics_with_wide_features(misses, kind):
    assert misses[kind] == [0, 0, 0]


def build_narrow_market(held_class_count, seed=1, row_count=2_500, seller_count=3):
    """Return a market, a task and clinics with the `held_class_count` largest classes."""
    random, shares = np.random.default_rng(seed), 0.65 ** np.arange(10)
    means = 0.5 * random.normal(size=(10, 64))

    def draw_rows(row_count, class_count=10):
        labels = random.choice(10, row_count, p=shares / shares.sum())
        features, is_held = random.normal(means[labels]).astype(np.float32), labels < class_count
        return Records(features[is_held], labels[is_held])

    market = InProcessMarket(draw_rows(2_000))
    task = TaskData(*draw_rows(500), *draw_rows(2_000), ModelSpec(), "balanced_accuracy")
    tables = {f"clinic{x}": draw_rows(row_count, held_class_count) for x in range(seller_count)}
    return market.add_sellers(**tables), task, tables


@pytest.mark.parametrize("held_class_count", [10, 7])
def test_interval_holds_for_small_clinics_with_rare_classes_and_few_features(held_class_count):
    market, task, tables = build_narrow_market(held_class_count)
    valuator = market.create_valuator(task)

    for seller_id, records in tables.items():
        true_gain = measure_task_gain(task, [records])
        quote = market.request_quote(valuator, [seller_id])
        ranked = get_ranked_gain(valuator.session, market.snapshot.profiles[seller_id])

        assert measure_interval_miss(quote.gain_interval, true_gain) == 0
        assert ranked.lower <= true_gain <= ranked.upper


def test_simulated_interval_holds_for_a_small_clinic_with_rare_classes_and_few_features():
    market, task, tables = build_narrow_market(held_class_count=10, seed=9)
    simulator = create_simulator(market, task, tables, market.create_valuator(task))

    for seller_id, profile in market.snapshot.profiles.items():
        interval = simulator.simulate_mix([profile], lambda _: None).gain_interval
        assert measure_interval_miss(interval, measure_task_gain(task, [tables[seller_id]])) == 0


def test_unlisted_classes_raise_only_the_upper_end_of_the_interval(monkeypatch):
    market, task, _ = build_narrow_market(held_class_count=10)

    def estimate_clinic():
        valuator = market.create_valuator(task)
        screening = valuator.session.screen_seller(market.snapshot.profiles["clinic0"])
        quote = market.request_quote(valuator, ["clinic0"])
        price_inputs = screening.predicted_gain, screening.gain_interval[0], screening.cap_gain
        gains = quote.predicted_gain, quote.gain_interval[0], quote.class_gains
        return quote.gain_interval[1], (*price_inputs, quote.price_cents, *gains)

    upper, figures = estimate_clinic()
    monkeypatch.setattr(measurements, "measure_unlisted_gain", lambda *_, **__: 0.0)
    uncorrected_upper, uncorrected_figures = estimate_clinic()

    assert upper > uncorrected_upper + 6
    assert figures == uncorrected_figures


def quote_skewed_seller(row_count, held_class_count, model, seed=1):
    """Return the quote and the true gains of a seller of the `held_class_count` largest classes."""
    market, task, tables = build_narrow_market(held_class_count, seed, row_count, seller_count=1)
    train = task.train_features, task.train_labels
    validation = task.validation_features, task.validation_labels
    truth = measure_true_gain(train, validation, list(tables.values()), model)
    return market.quote_task(replace(task, model=model)), truth


def measure_max_class_error(quote, truth):
    pooled, baseline = truth.combined.class_recalls, truth.baseline.class_recalls
    return max(abs(gain - (pooled[x] - baseline[x])) for x, gain in quote.class_gains.items())


def test_gains_are_accurate_for_a_seller_that_lacks_the_rare_classes():
    quote, truth = quote_skewed_seller(8_000, held_class_count=6, model=ModelSpec())

    assert quote.predicted_gain == pytest.approx(truth.get_gain("balanced_accuracy"), abs=4)
    assert measure_max_class_error(quote, truth) < 20


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_class_gains_are_accurate_for_a_small_clinic_that_holds_unlisted_classes(seed):
    quote, truth = quote_skewed_seller(2_500, held_class_count=10, model=ModelSpec(), seed=seed)

    pooled, baseline = truth.combined.class_recalls, truth.baseline.class_recalls
    intervals = quote.class_gain_intervals
    misses = [measure_interval_miss(y, pooled[x] - baseline[x]) for x, y in intervals.items()]
    assert measure_max_class_error(quote, truth) < 20
    assert quote.class_gains.keys() < intervals.keys()
    assert np.count_nonzero(misses) <= 2  # Of about ten 90% intervals.
    assert max(misses) < 10


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="no sketch shows a class's few rows")
def test_gain_is_accurate_for_a_small_clinic_that_holds_unlisted_classes():
    quote, truth = quote_skewed_seller(2_500, held_class_count=10, model=ModelSpec())

    assert quote.predicted_gain == pytest.approx(truth.get_gain("balanced_accuracy"), abs=6)


@pytest.mark.parametrize("seed", [7, 8])
def test_weighted_interval_holds_for_a_seller_that_lacks_the_rare_classes(seed):
    quote, truth = quote_skewed_seller(12_000, 7, ModelSpec(class_weight="balanced"), seed)

    assert measure_interval_miss(quote.gain_interval, truth.get_gain("balanced_accuracy")) == 0


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="screening assumes unlisted rows")
def test_weighted_approximate_ranking_interval_holds_for_a_seller_without_rare_classes():
    market, task, tables = build_narrow_market(7, seed=8, row_count=12_000, seller_count=1)
    task = replace(task, model=ModelSpec(class_weight="balanced"))
    session = market.create_valuator(task).session

    ranked = get_ranked_gain(session, market.snapshot.profiles["clinic0"])

    assert ranked.lower <= measure_task_gain(task, [tables["clinic0"]]) <= ranked.upper
