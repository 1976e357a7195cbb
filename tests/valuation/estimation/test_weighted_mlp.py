"""Quotes for an MLP with `class_weight="balanced"`, against scikit-learn's score."""

from functools import cache

import numpy as np
import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation import sites
from lattice_exchange.simulation.families import FAMILIES
from lattice_exchange.simulation.ground_truth import measure_scores
from lattice_exchange.valuation.estimation import scores as classifier_scores
from lattice_exchange.valuation.types import TaskData
from testing.in_process_market import GaussianClasses, InProcessMarket

SEED = 0


def draw_long_tailed_tables():
    rng = np.random.default_rng(SEED)
    family = FAMILIES["dermatology"](rng)
    reference = sites.draw_reference_site(family, rng).sample_rows(2_000, rng)
    seller, buyer = (sites.draw_buyer_site(family, rng) for _ in range(2))
    tables = buyer.sample_rows(500, rng), buyer.sample_rows(3_000, rng)
    return reference, *tables, seller.sample_rows(40_000, rng)


def draw_binary_tables(negatives_per_positive, seller_row_count, separation):
    draw_records = GaussianClasses(2, 32, separation).draw_records
    return draw_records(2_000, SEED + 1, [0, 0, 0, 1]), *(
        draw_records(row_count, SEED + index, [1] + [0] * negatives_per_positive)
        for index, row_count in enumerate((1_000, 10_000, seller_row_count), start=2)
    )


@pytest.mark.parametrize(
    ("draw_tables", "hidden_units", "metric"),
    [
        pytest.param(draw_long_tailed_tables, 256, "balanced_accuracy", id="long_tail"),
        pytest.param(
            lambda: draw_binary_tables(19, 100_000, 0.2), 64, "accuracy", id="large_seller"
        ),
    ],
)
def test_allowance_for_memorized_class_weights_does_not_increase_the_error(
    draw_tables, hidden_units, metric, monkeypatch
):
    reference, train, validation, records = draw_tables()
    model = ModelSpec("mlp", hidden_units, class_weight="balanced")
    task = TaskData(*train, *validation, model, metric)
    market = InProcessMarket(reference).add_sellers(clinic=records)

    quote = market.quote_task(task)
    monkeypatch.setattr(classifier_scores, "_CANCELLED_WEIGHT_EXPONENT", 0.0)
    uncorrected_quote = market.quote_task(task)

    true_score = measure_scores(train, validation, [records], model, seeds=(0,)).get_score(metric)
    error, uncorrected_error = (
        abs(x.baseline_score + x.predicted_gain - true_score) for x in (quote, uncorrected_quote)
    )
    assert error < uncorrected_error + 1.5


@cache
def quote_small_sellers(name):
    """Return the quote and the true gain of three sellers of 3,000 rows of the family `name`."""
    rng = np.random.default_rng(SEED)
    family = FAMILIES[name](rng)
    reference = sites.draw_reference_site(family, rng).sample_rows(2_000, rng)
    buyer, *sellers = (sites.draw_buyer_site(family, rng) for _ in range(4))
    train, validation = buyer.sample_rows(500, rng), buyer.sample_rows(3_000, rng)
    tables = {f"s{index}": x.sample_rows(3_000, rng) for index, x in enumerate(sellers)}
    model = ModelSpec("mlp", 128, class_weight="balanced")
    market = InProcessMarket(reference).add_sellers(**tables)

    quote = market.quote_task(TaskData(*train, *validation, model, "balanced_accuracy"))

    scores = measure_scores(train, validation, list(tables.values()), model, seeds=(0,))
    return quote, scores.balanced_accuracy - quote.baseline_score


@pytest.mark.parametrize("name", ["spherical", "histogram"])
def test_interval_holds_for_small_sellers_of_many_nonlinear_classes(name):
    quote, true_gain = quote_small_sellers(name)

    assert quote.gain_interval[0] <= true_gain <= quote.gain_interval[1]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="small sellers' pilots are noisy")
@pytest.mark.parametrize("name", ["spherical", "histogram"])
def test_gain_is_accurate_for_small_sellers_of_many_nonlinear_classes(name):
    quote, true_gain = quote_small_sellers(name)

    assert quote.predicted_gain == pytest.approx(true_gain, abs=6)
