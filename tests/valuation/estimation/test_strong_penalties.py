"""MLP baselines at the ends of the accepted ranges, and quotes under a very strong penalty."""

import pytest

from lattice_exchange.protocol.specs import MAX_HIDDEN_UNITS, MIN_HIDDEN_UNITS, ModelSpec
from lattice_exchange.simulation.ground_truth import measure_scores
from lattice_exchange.valuation.tasks.free_alternative import TaskFit, run_task_fit
from lattice_exchange.valuation.tasks.task_limits import L2_PENALTY_RANGES
from lattice_exchange.valuation.types import TaskData
from testing.in_process_market import (
    GaussianClasses,
    InProcessMarket,
    measure_interval_miss,
    measure_task_gain,
)

SEED = 0

draw_records = GaussianClasses(6, width=16, separation=0.6).draw_records
MARKET = InProcessMarket(draw_records(600, SEED + 1), SEED)
TRAIN, VALIDATION = draw_records(120, SEED + 2), draw_records(3_000, SEED + 3)


@pytest.mark.parametrize("l2_penalty", L2_PENALTY_RANGES["mlp"])
@pytest.mark.parametrize("hidden_units", [MIN_HIDDEN_UNITS, MAX_HIDDEN_UNITS])
def test_mlp_baseline_matches_scikit_learn_at_the_limits(hidden_units, l2_penalty):
    model = ModelSpec("mlp", hidden_units, l2_penalty)

    baseline = run_task_fit(MARKET.context, TaskData(*TRAIN, *VALIDATION, model), TaskFit(False))

    expected = measure_scores(TRAIN, VALIDATION, (), model, seeds=[0])
    assert baseline.score == pytest.approx(expected.accuracy, abs=8)


@pytest.fixture(scope="module")
def quote_and_true_gain():
    records = draw_records(6_000, SEED + 10, [0, 0, 1, 2, 3, 4, 5])
    task = TaskData(*TRAIN, *VALIDATION, ModelSpec(l2_penalty=1e6))
    return MARKET.add_sellers(clinic=records).quote_task(task), measure_task_gain(task, [records])


def test_interval_holds_if_the_penalty_leaves_a_constant_model(quote_and_true_gain):
    quote, true_gain = quote_and_true_gain

    assert measure_interval_miss(quote.gain_interval, true_gain) < 0.1


def test_predicted_gain_is_that_of_the_constant_model(quote_and_true_gain):
    quote, true_gain = quote_and_true_gain

    assert quote.predicted_gain == pytest.approx(true_gain, abs=5)
