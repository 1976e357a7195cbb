"""After most of a segment is erased, new pilots decide whether its sketch's labels still hold."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from lattice_exchange.models.label_counts import LABEL_COUNT_SHAPE
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.evidence import simulate_pilot, simulate_sketch
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.pilots import planning
from lattice_exchange.valuation.pilots.coordinator import LabelCounts
from lattice_exchange.valuation.pilots.start import initialize_plan
from lattice_exchange.valuation.types import TaskData
from testing.cheating.fabrication import Records
from testing.in_process_market import GaussianClasses, InProcessMarket, measure_task_gain

CLASS_COUNT, ROW_COUNT, REMAINING_ROW_COUNT = 6, 20_000, 2_000
SECOND_GENERATION_RHO = 0.37

draw_records = GaussianClasses(CLASS_COUNT).draw_records


def simulate_erasure(market, records, remaining_count):
    """Return the sketch of `records`, and new pilots on the first `remaining_count`."""
    table = build_table(market.context.transform, *records)
    sketch = simulate_sketch(table, CLASS_COUNT, market.rng)
    counts = np.bincount(records.labels[:remaining_count]).astype(float)
    erased_share = 1 - remaining_count / ROW_COUNT
    sketch = replace(
        sketch, counts=counts, credited_row_count=remaining_count, erased_share=erased_share
    )
    plans = planning.plan_solo_pilots(
        planning.PilotCandidate("s", "s", remaining_count, SECOND_GENERATION_RHO),
        planning.build_architecture(market.context.transform, CLASS_COUNT),
    )
    tables = {"s": tuple(column[:remaining_count] for column in table)}
    plans = [initialize_plan(market.context, plan, sketch) for plan in plans]
    return sketch, [simulate_pilot(plan, tables, market.rng) for plan in plans]


def quote_after_erasure(records, task, reference):
    market = InProcessMarket(reference)
    evidence = simulate_erasure(market, records, REMAINING_ROW_COUNT)
    return market.add_evidence(s=evidence).quote_task(task)


@pytest.mark.parametrize("model", [ModelSpec(), ModelSpec("mlp", 32, 5.0)], ids=lambda x: x.kind)
@pytest.mark.parametrize("labelling", ["unchanged", "shifted"])
def test_quote_follows_the_remaining_rows(labelling, model):
    task = TaskData(*draw_records(100, 2), *draw_records(3_000, 3), model)
    features, labels = records = draw_records(ROW_COUNT, 10)
    remaining = Records(features[:REMAINING_ROW_COUNT], labels[:REMAINING_ROW_COUNT])
    if labelling == "shifted":
        remaining.labels[:] = (remaining.labels + 1) % CLASS_COUNT

    quote = quote_after_erasure(records, task, reference=draw_records(600, 1))

    assert quote.predicted_gain == pytest.approx(measure_task_gain(task, [remaining]), abs=10)
    assert bool(quote.lines) == (labelling == "unchanged")


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="2,000 rows teach a pilot too little")
def test_quote_recovers_after_most_wide_rows_are_erased_as_mislabelled():
    draw_wide_records = GaussianClasses(CLASS_COUNT, width=256, separation=0.12).draw_records
    task = TaskData(*draw_wide_records(100, 2), *draw_wide_records(3_000, 3), ModelSpec())
    features, labels = records = draw_wide_records(ROW_COUNT, 10)
    labels[REMAINING_ROW_COUNT:] = (labels[REMAINING_ROW_COUNT:] + 1) % CLASS_COUNT
    remaining = Records(features[:REMAINING_ROW_COUNT], labels[:REMAINING_ROW_COUNT])

    quote = quote_after_erasure(records, task, reference=draw_wide_records(2_000, 1))

    assert quote.predicted_gain == pytest.approx(measure_task_gain(task, [remaining]), abs=3)


def test_interval_holds_after_most_rows_are_erased_as_mislabelled():
    draw_wide_records = GaussianClasses(CLASS_COUNT, width=128, separation=0.17).draw_records
    task = TaskData(*draw_wide_records(100, 2), *draw_wide_records(3_000, 3), ModelSpec())
    features, labels = records = draw_wide_records(ROW_COUNT, 10)
    labels[REMAINING_ROW_COUNT:] = (labels[REMAINING_ROW_COUNT:] + 1) % CLASS_COUNT
    remaining = Records(features[:REMAINING_ROW_COUNT], labels[:REMAINING_ROW_COUNT])

    lower, upper = quote_after_erasure(records, task, draw_wide_records(2_000, 1)).gain_interval

    assert lower <= measure_task_gain(task, [remaining]) <= upper


def forge_label_counts(pilot):
    """Report that the linear pilot errs on every row, and the MLP pilot on none."""
    counts = np.zeros(LABEL_COUNT_SHAPE, np.float32)
    counts[-1, 0 if pilot.architecture.hidden_units else -1] = 10_000
    return msgspec.structs.replace(pilot, label_counts=LabelCounts(counts.tobytes(), 1.0))


def test_forged_label_counts_do_not_refute_a_sketch_that_the_pilots_confirm():
    task = TaskData(*draw_records(100, 2), *draw_records(3_000, 3), ModelSpec("mlp", 32, 5.0))
    features, labels = draw_records(ROW_COUNT, 10)
    rng = np.random.default_rng(0)
    labels[ROW_COUNT // 2 :] = rng.permutation(labels[ROW_COUNT // 2 :])
    market = InProcessMarket(draw_records(600, 1))
    sketch, pilots = simulate_erasure(market, Records(features, labels), ROW_COUNT // 2)

    def screen_seller(results):
        profile = market.add_evidence(s=(sketch, results)).snapshot.profiles["s"]
        estimate = market.create_valuator(task).session.screen_seller(profile)
        return estimate.predicted_gain, estimate.gain_interval, estimate.cap_gain

    forged = screen_seller(list(map(forge_label_counts, pilots)))

    assert forged == screen_seller([msgspec.structs.replace(x, label_counts=None) for x in pilots])
