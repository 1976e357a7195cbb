"""A buyer whose site differs from the sellers' in columns that no sketch has."""

from dataclasses import replace

import numpy as np
import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.statistics.site_leverage import Leverage, ReferenceGeometry
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import TaskData
from testing.cheating.fabrication import Records
from testing.in_process_market import InProcessMarket, measure_interval_miss, measure_task_gain

WIDTH, LATENT_WIDTH, CLASS_COUNT = 288, 140, 4


@pytest.mark.parametrize("squared_offset", [0, 50])
def test_leverage_is_unbiased_with_few_rows_for_each_column(squared_offset):
    random, labels = np.random.default_rng(0), np.arange(600) % CLASS_COUNT
    means, scales = random.normal(size=(CLASS_COUNT, WIDTH)), random.lognormal(size=WIDTH)
    reference, rows = means[labels] + random.normal(size=(2, len(labels), WIDTH))
    rows += np.sqrt(squared_offset / WIDTH)
    geometry = ReferenceGeometry.from_rows(reference * scales, labels, CLASS_COUNT)

    leverage = geometry.measure_leverage(rows * scales, labels, logits=means @ rows.T)

    assert leverage.intercepts == pytest.approx(squared_offset, rel=0.2, abs=1)
    assert leverage.slopes == pytest.approx(1, abs=0.2)


def draw_records(row_count, seed, class_shares, offset=0.0):
    """Only the first `LATENT_WIDTH` features vary much. `offset` moves the others."""
    family, random = np.random.default_rng(0), np.random.default_rng(seed)
    means = family.normal(0, 0.08, (CLASS_COUNT, LATENT_WIDTH))
    labels = random.choice(CLASS_COUNT, row_count, p=class_shares)
    features = random.normal(size=(row_count, WIDTH))
    features[:, :LATENT_WIDTH] += means[labels]
    features[:, LATENT_WIDTH:] = 0.05 * (features[:, LATENT_WIDTH:] + offset)
    rotation = np.linalg.qr(family.normal(size=(WIDTH, WIDTH)))[0]
    return Records((features @ rotation).astype(np.float32), labels)


@pytest.fixture(scope="module")
def market_task_and_records():
    records = draw_records(30_000, 4, [0.05, 0.15, 0.3, 0.5])
    train, validation = (draw_records(2_500, x, [0.5, 0.3, 0.15, 0.05], 2.0) for x in (2, 3))
    market = InProcessMarket(draw_records(2_000, 1, None)).add_sellers(clinic=records)
    return market, TaskData(*train, *validation, ModelSpec()), records


def test_quote_allows_for_training_that_tells_the_buyers_site_apart(market_task_and_records):
    market, task, records = market_task_and_records

    quote = market.quote_task(task)

    true_gain = measure_task_gain(task, [records])
    assert measure_interval_miss(quote.gain_interval, true_gain) == 0
    assert quote.predicted_gain == pytest.approx(true_gain, abs=4)


def test_leverage_that_a_buyer_adds_does_not_lower_the_price_cap(market_task_and_records):
    market, _, _ = market_task_and_records
    task = TaskData(
        *draw_records(200, 2, None),
        *draw_records(2_500, 3, None),
        ModelSpec(class_weight="balanced"),
    )
    prepared, profile = prepare_task(market.context, task), market.snapshot.profiles["clinic"]

    caps = {
        TaskSession(replace(prepared, dropped_leverage=leverage)).screen_seller(profile).cap_gain
        for leverage in (Leverage(), Leverage(1e4, 1e4))
    }

    assert len(caps) == 1
    assert min(caps) > 3
