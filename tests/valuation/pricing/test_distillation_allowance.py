"""Whether a narrow MLP is delivered with its `deliverable_gain`."""

import numpy as np
import pytest

from lattice_exchange.models.network import apply_layers
from lattice_exchange.protocol.specs import ModelSpec, OperatingPoint
from lattice_exchange.simulation import sites
from lattice_exchange.simulation.families import FAMILIES
from lattice_exchange.valuation.estimation.fusion.delivery import build_delivered_model
from lattice_exchange.valuation.types import TaskData
from testing.in_process_market import InProcessMarket

HIDDEN_UNITS = 16


@pytest.fixture(scope="module")
def site_and_market():
    rng = np.random.default_rng(0)
    site = sites.draw_reference_site(FAMILIES["dermatology"](rng), rng)
    market = InProcessMarket(site.sample_rows(2_000, rng))
    return site, market.add_sellers(seller=site.sample_rows(60_000, rng))


def deliver_models(site, market, metric, *quoted_gains, seed=1):
    """Return the quote of a task, and the model for each of `quoted_gains`."""
    rng, model = np.random.default_rng(seed), ModelSpec("mlp", HIDDEN_UNITS)
    train, validation = site.sample_rows(500, rng), site.sample_rows(3_000, rng)
    point = OperatingPoint(0, 0.95) if metric == "sensitivity" else None
    data = TaskData(*train, *validation, model, metric, operating_point=point)
    valuator = market.create_valuator(data)
    fusion = valuator.session.fusion
    fused = fusion.fuse_sellers(market.snapshot.profiles.values())
    models = [build_delivered_model(market.context, data, fusion, fused, x) for x in quoted_gains]
    return market.request_quote(valuator), *models


@pytest.mark.parametrize("metric", ["accuracy", "balanced_accuracy", "auroc", "sensitivity"])
def test_narrow_student_reaches_the_deliverable_gain(site_and_market, metric):
    quote, model = deliver_models(*site_and_market, metric, None)

    assert quote.lines
    assert model.gain >= quote.deliverable_gain - 0.1
    assert len(model.layers[0][1]) <= 4 * HIDDEN_UNITS


def test_mean_gain_beyond_the_deliverable_gain_is_under_five_points(site_and_market):
    deliveries = [
        deliver_models(*site_and_market, "balanced_accuracy", None, seed=seed) for seed in range(18)
    ]

    excess_gains = [model.gain - quote.deliverable_gain for quote, model in deliveries]

    assert -0.1 <= np.mean(excess_gains) < 5


def test_student_is_widened_only_for_a_shortfall_and_is_then_better_on_new_rows(site_and_market):
    site, market = site_and_market
    features, labels = site.sample_rows(20_000, np.random.default_rng(2))

    _, first, widened = deliver_models(site, market, "balanced_accuracy", 0.0, None)

    first_accuracy, widened_accuracy = (
        np.mean(apply_layers(model.layers, features).argmax(axis=0) == labels)
        for model in (first, widened)
    )
    assert len(first.layers[0][1]) == HIDDEN_UNITS < len(widened.layers[0][1])
    assert widened_accuracy > first_accuracy + 0.01
