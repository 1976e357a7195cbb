"""A table whose rows were all clipped has an unknown scale, which widens its interval."""

import numpy as np
import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.evidence import simulate_sketch
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.market.profile import build_seller_profile
from lattice_exchange.valuation.statistics.segments import add_sketches
from lattice_exchange.valuation.statistics.sketch import measure_saturation
from lattice_exchange.valuation.types import TaskData
from testing.cheating.fabrication import Records
from testing.in_process_market import GaussianClasses, InProcessMarket

draw_records = GaussianClasses().draw_records
MARKET = InProcessMarket(draw_records(600, 1))


def sketch_scaled_table(row_count, scale, seed):
    features, labels = draw_records(row_count, seed)
    table = build_table(MARKET.context.transform, scale * features, labels)
    return simulate_sketch(table, MARKET.context.class_count, np.random.default_rng(seed))


@pytest.mark.parametrize("row_count", [1_000, 1_500, 5_000, 20_000])
@pytest.mark.parametrize("scale", [0.1, 1, 1.1])
def test_ordinary_table_is_not_saturated(row_count, scale):
    assert not any(measure_saturation(sketch_scaled_table(row_count, scale, x)) for x in range(20))


def test_scaled_segment_counts_with_its_share_of_the_rows():
    context = MARKET.context
    segments = [sketch_scaled_table(24_000, 1, seed=2), sketch_scaled_table(8_000, 10, seed=3)]

    profile = build_seller_profile(
        context,
        context.reference_moments,
        seller_id="s",
        commitment_id="s",
        listing_sequence=0,
        sketch=add_sketches(segments),
        pilots=[],
        segments=list(enumerate(segments)),
    )

    assert profile.saturated_share == pytest.approx(0.25, abs=0.03)


def test_saturation_widens_the_interval_but_keeps_the_price():
    task = TaskData(*draw_records(200, 2), *draw_records(3_000, 3), ModelSpec())
    features, labels = draw_records(10_000, 10)

    ordinary, scaled = (
        MARKET.add_sellers(clinic=Records(scale * features, labels)).quote_task(task)
        for scale in (1, 10)
    )

    assert np.ptp(ordinary.gain_interval) < 4
    assert np.ptp(scaled.gain_interval) > 30
    assert scaled.price_cents == pytest.approx(ordinary.price_cents, rel=0.1)


def test_table_that_an_offset_saturates_keeps_its_interval():
    def draw_site_records(row_count, seed, offset):
        features, labels = draw_records(row_count, seed)
        return Records(features + offset, labels)

    market = InProcessMarket(draw_site_records(600, 1, offset=3))
    records = draw_site_records(10_000, 10, offset=1.5)

    market.add_sellers(shifted=records, scaled=Records(10 * records.features, records.labels))

    assert measure_saturation(market.evidence["shifted"][0]) == 1
    assert market.snapshot.profiles["shifted"].saturated_share == 0
    assert market.snapshot.profiles["scaled"].saturated_share == 1


def test_table_on_the_scale_of_the_buyers_rows_keeps_its_interval():
    train, validation, records = (
        Records(2 * features, labels)
        for features, labels in map(draw_records, (200, 3_000, 10_000), (2, 3, 10))
    )

    quote = MARKET.add_sellers(clinic=records).quote_task(
        TaskData(*train, *validation, ModelSpec())
    )

    assert MARKET.snapshot.profiles["clinic"].saturated_share > 0.9
    assert np.ptp(quote.gain_interval) < 4


def measure_interval_width(seller_scale):
    task = TaskData(*draw_records(200, 2), *draw_records(3_000, 3), ModelSpec())
    features, labels = draw_records(10_000, 10)
    market = InProcessMarket(draw_records(600, 1))
    quote = market.add_sellers(clinic=Records(seller_scale * features, labels)).quote_task(task)
    return np.ptp(quote.gain_interval)


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="easy tables resemble hard ones")
def test_ordinary_table_has_an_interval_of_under_three_points():
    assert measure_interval_width(seller_scale=1) < 3


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="clipped rows have no scale")
def test_moderately_larger_scale_keeps_a_narrow_interval():
    assert measure_interval_width(seller_scale=1.8) < 12
