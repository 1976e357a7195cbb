"""The one-sided extensions of an MLP quote's interval, and the quotes that they leave unchanged."""

from dataclasses import replace
from functools import cache

import numpy as np
import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.estimation import estimator
from lattice_exchange.valuation.estimation.interval_extensions import IntervalExtensions
from lattice_exchange.valuation.types import Tariff, TaskData
from testing.in_process_market import (
    BimodalClasses,
    InProcessMarket,
    measure_interval_miss,
    measure_task_gain,
)

draw_records = BimodalClasses(12, 64).draw_records
TASK = TaskData(*draw_records(240, 2), *draw_records(4_000, 3), ModelSpec("mlp", 64))


@cache
def build_market(feature_scale, shuffled_row_count):
    """Return a market of one seller with 5,000 rows and both pilots, and that seller's records."""
    records = draw_records(5_000, 10)
    records.features[:] *= feature_scale
    np.random.default_rng(0).shuffle(records.labels[:shuffled_row_count])
    return InProcessMarket(draw_records(400, 1)).add_sellers(clinic=records), records


def estimate_extensions(market):
    session = market.create_valuator(TASK).session
    profiles = market.snapshot.profiles.values()
    return session.estimate_mix(profiles, is_final=True).estimate.extensions


def test_interval_holds_for_a_piloted_seller_with_a_smaller_feature_scale():
    market, records = build_market(feature_scale=0.6, shuffled_row_count=0)

    quote = market.quote_task(TASK)

    assert measure_interval_miss(quote.gain_interval, measure_task_gain(TASK, [records])) == 0


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="only the interval allows for scale")
def test_mlp_gain_is_accurate_for_a_seller_with_a_smaller_feature_scale():
    market, records = build_market(feature_scale=0.6, shuffled_row_count=0)

    quote = market.quote_task(TASK)

    assert quote.predicted_gain == pytest.approx(measure_task_gain(TASK, [records]), abs=7)


def measure_ranking_interval_miss(market, task, records):
    (entry,) = market.create_valuator(task).rank_sellers(market.snapshot, ["clinic"], Tariff())
    return measure_interval_miss(entry.gain_interval, measure_task_gain(task, [records]))


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="screening omits the extensions")
def test_ranking_interval_holds_for_a_smaller_feature_scale():
    market, records = build_market(feature_scale=0.6, shuffled_row_count=0)

    assert measure_ranking_interval_miss(market, TASK, records) == 0


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="screening omits the extensions")
def test_ranking_interval_holds_for_a_small_binary_table_with_noisy_labels():
    draw_binary_records = BimodalClasses(2, 32).draw_records
    task = TaskData(*draw_binary_records(240, 2), *draw_binary_records(4_000, 3), TASK.model)
    records = draw_binary_records(3_000, 10)
    np.random.default_rng(0).shuffle(records.labels[:1_500])
    market = InProcessMarket(draw_binary_records(400, 1)).add_sellers(clinic=records)

    assert measure_ranking_interval_miss(market, task, records) == 0


def test_interval_is_not_extended_for_correct_labels_at_the_scale_of_the_buyer():
    market, _ = build_market(feature_scale=1, shuffled_row_count=0)

    extensions = estimate_extensions(market)

    assert extensions.upper == 0
    assert extensions.lower < 0.1


def test_smaller_feature_scale_is_not_counted_as_label_errors():
    market, _ = build_market(feature_scale=0.6, shuffled_row_count=0)

    assert estimate_extensions(market).lower < 0.1


def test_smaller_feature_scale_does_not_amplify_label_errors():
    scaled, unscaled = (
        estimate_extensions(build_market(feature_scale=scale, shuffled_row_count=1_500)[0])
        for scale in (0.6, 1)
    )

    assert 0 < scaled.lower < 1.3 * unscaled.lower


def test_scaling_random_labels_barely_extends_the_upper_end():
    market, _ = build_market(feature_scale=0.6, shuffled_row_count=5_000)

    assert estimate_extensions(market).upper < 3


@pytest.mark.parametrize("limits", [{}, {"budget_cents": 1_000_000}])
def test_extensions_change_only_the_intervals_of_a_quote(monkeypatch, limits):
    market, _ = build_market(feature_scale=0.6, shuffled_row_count=1_500)
    extended = market.quote_task(TASK, **limits)
    monkeypatch.setattr(
        estimator, "estimate_interval_extensions", lambda *_, **__: IntervalExtensions()
    )

    original = market.quote_task(TASK, **limits)

    assert extended.price_cents > 0
    assert extended.gain_interval[0] < original.gain_interval[0]
    assert extended.gain_interval[1] > original.gain_interval[1]
    assert original == replace(
        extended, gain_interval=original.gain_interval, offered_interval=original.offered_interval
    )
