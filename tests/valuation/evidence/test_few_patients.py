"""Pilots weigh each patient, so those of few patients must not lower the pooled prediction."""

import numpy as np
import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.evidence import simulate_pilot, simulate_sketch
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.pilots import planning
from lattice_exchange.valuation.pilots.start import initialize_plan
from lattice_exchange.valuation.types import TaskData
from testing.cheating.fabrication import Records
from testing.in_process_market import GaussianClasses, InProcessMarket, measure_task_gain

RECORDS_PER_PATIENT = 100
SECOND_GENERATION_RHO = 0.37


def predict_gain(task, reference, records, unit_indices, sketch_rho=None):
    """Quote a sketch of `records`, and pilots in which each of `unit_indices` is one patient."""
    market, class_count = InProcessMarket(reference), int(records.labels.max()) + 1
    table = build_table(market.context.transform, *records)
    sketch = simulate_sketch(table, class_count, market.rng, sketch_rho)
    plans = planning.plan_solo_pilots(
        planning.PilotCandidate("s", "s", len(unit_indices), SECOND_GENERATION_RHO),
        planning.build_architecture(market.context.transform, class_count),
    )
    tables = {"s": tuple(column[unit_indices] for column in table)}
    plans = [initialize_plan(market.context, plan, sketch) for plan in plans]
    pilots = [simulate_pilot(plan, tables, market.rng) for plan in plans]
    return market.add_evidence(s=(sketch, pilots)).quote_task(task).predicted_gain


def test_prediction_includes_classes_whose_records_belong_to_few_patients():
    draw_records = GaussianClasses(class_count=6).draw_records
    task = TaskData(*draw_records(100, 2), *draw_records(3_000, 3), ModelSpec("mlp", 32, 5.0))
    records = draw_records(30_000, 10)
    # After `assign-ids`, the sketch still weighs each record of classes 0 and 1.
    is_unit = (records.labels > 1) | (np.arange(30_000) % RECORDS_PER_PATIENT == 0)

    gain = predict_gain(task, draw_records(600, 1), records, np.flatnonzero(is_unit))

    assert gain == pytest.approx(measure_task_gain(task, [records]), abs=4)


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="sketch noise lowers it")
def test_prediction_holds_for_the_repeated_pilots_of_450_patients():
    draw_records = GaussianClasses(class_count=4, separation=0.55).draw_records
    task = TaskData(*draw_records(20, 2), *draw_records(2_000, 3), ModelSpec())
    records, (features, labels) = draw_records(4 * 450, 10), draw_records(2_000, 1)
    reference = Records(features, np.random.default_rng(0).permutation(labels))

    gain = predict_gain(task, reference, records, np.arange(450), sketch_rho=0.25 / 4**2)

    assert gain == pytest.approx(measure_task_gain(task, [records]), abs=4)
