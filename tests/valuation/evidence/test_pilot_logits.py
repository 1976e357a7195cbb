"""An estimate and a fusion share one evaluation of each pilot, whichever of them runs first."""

import pickle

import numpy as np
import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.estimation.pilot_logits import evaluate_teacher
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.result_cache import LocalResultCache
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import TaskData
from testing.in_process_market import BimodalClasses, InProcessMarket

draw_records = BimodalClasses(class_count=3, width=260).draw_records


@pytest.fixture(scope="module")
def market():
    return InProcessMarket(draw_records(600, 1)).add_sellers(clinic=draw_records(12_000, 10))


@pytest.fixture(scope="module", params=[ModelSpec(), ModelSpec("mlp", hidden_units=16)])
def task(market, request):
    data = TaskData(*draw_records(200, 2), *draw_records(600, 3), request.param)
    return prepare_task(market.context, data)


def test_mixed_pilot_logits_are_the_teachers(market, task):
    profile = market.snapshot.profiles["clinic"]
    teacher, rows = profile.teachers[task.model.kind], task.restore_validation_rows()

    projected, residual = evaluate_teacher(task, LocalResultCache(), profile)

    assert len(teacher.models) == 1 + (task.model.kind == "mlp")
    expected = sum(model.compute_logits(rows) for model in teacher.models)
    np.testing.assert_allclose(projected + residual, expected, atol=1e-3)


def test_results_do_not_depend_on_which_user_evaluates_the_pilots(market, task):
    profile = market.snapshot.profiles["clinic"]
    first, second = TaskSession(task), TaskSession(task)

    gain, terms = first.screen_seller(profile).predicted_gain, first.fusion.get_terms(profile)

    np.testing.assert_array_equal(second.fusion.get_terms(profile), terms)
    assert second.screen_seller(profile).predicted_gain == gain


def test_a_nodes_profile_is_small_and_gives_the_same_estimate(market, task):
    profile = market.snapshot.profiles["clinic"]
    content = pickle.dumps(profile.remove_index_inputs())

    actual, expected = (
        TaskSession(task).estimate_mix([x], is_final=True).estimate
        for x in (pickle.loads(content), profile)
    )

    assert actual.predicted_gain == pytest.approx(expected.predicted_gain, abs=1e-4)
    assert len(content) < profile.synthetic_table.inputs.nbytes
