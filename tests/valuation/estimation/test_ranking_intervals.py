"""Quotes and rankings get their intervals from one error model."""

from functools import cache

import numpy as np
import pytest

from lattice_exchange.protocol.specs import ModelSpec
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


def test_ranking_interval_holds_for_a_smaller_feature_scale():
    market, records = build_market(feature_scale=0.6, shuffled_row_count=0)

    assert measure_ranking_interval_miss(market, TASK, records) == 0


def test_ranking_interval_holds_for_a_small_binary_table_with_noisy_labels():
    draw_binary_records = BimodalClasses(2, 32).draw_records
    task = TaskData(*draw_binary_records(240, 2), *draw_binary_records(4_000, 3), TASK.model)
    records = draw_binary_records(3_000, 10)
    np.random.default_rng(0).shuffle(records.labels[:1_500])
    market = InProcessMarket(draw_binary_records(400, 1)).add_sellers(clinic=records)

    assert measure_ranking_interval_miss(market, task, records) == 0
