"""After `assign-ids`, a sketch weighs each record, and the new pilots weigh each patient."""

import numpy as np
import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.evidence import simulate_pilot, simulate_sketch
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.pilots import planning
from lattice_exchange.valuation.pilots.start import initialize_plan
from lattice_exchange.valuation.types import TaskData
from testing.in_process_market import GaussianClasses, InProcessMarket, measure_task_gain

CLASS_COUNT, ROW_COUNT, RECORDS_PER_PATIENT = 6, 30_000, 100
SECOND_GENERATION_RHO = 0.37

draw_records = GaussianClasses(CLASS_COUNT).draw_records


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the pilots miss two classes")
def test_prediction_includes_classes_whose_records_belong_to_few_patients():
    task = TaskData(*draw_records(100, 2), *draw_records(3_000, 3), ModelSpec("mlp", 32, 5.0))
    records, market = draw_records(ROW_COUNT, 10), InProcessMarket(draw_records(600, 1))
    table = build_table(market.context.transform, *records)
    sketch = simulate_sketch(table, CLASS_COUNT, market.rng)
    # One row stands for each patient of classes 0 and 1.
    is_unit = (records.labels > 1) | (np.arange(ROW_COUNT) % RECORDS_PER_PATIENT == 0)
    plans = planning.plan_solo_pilots(
        planning.PilotCandidate("s", "s", int(is_unit.sum()), SECOND_GENERATION_RHO),
        planning.build_architecture(market.context.transform, CLASS_COUNT),
    )
    tables = {"s": tuple(column[is_unit] for column in table)}
    plans = [initialize_plan(market.context, plan, sketch) for plan in plans]
    pilots = [simulate_pilot(plan, tables, market.rng) for plan in plans]

    quote = market.add_evidence(s=(sketch, pilots)).quote_task(task)

    assert quote.predicted_gain == pytest.approx(measure_task_gain(task, [records]), abs=4)
