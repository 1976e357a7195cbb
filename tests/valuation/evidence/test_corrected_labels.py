"""A relabelled record leaves the sketch's counts, but pooled training reads its new label."""

from dataclasses import replace

import numpy as np

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.evidence import simulate_pilot, simulate_sketch
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.pilots import planning
from lattice_exchange.valuation.pilots.start import initialize_plan
from lattice_exchange.valuation.types import Tariff, TaskData
from testing.cheating.fabrication import Records
from testing.in_process_market import GaussianClasses, InProcessMarket, measure_task_gain

ROW_COUNT, RARE_CLASS, CORRECTED_COUNT = 12_800, 3, 400
SECOND_GENERATION_RHO = 0.37


def test_interval_holds_after_half_of_a_rare_class_is_relabelled():
    draw_records = GaussianClasses(class_count=4, separation=0.55).draw_records
    task = TaskData(*draw_records(45, 2, [0, 1, 2]), *draw_records(2_000, 3), ModelSpec())
    features, labels = draw_records(ROW_COUNT, 10, [0, 1, 2] * 5 + [RARE_CLASS])
    market = InProcessMarket(draw_records(600, 1))
    sketch = simulate_sketch(build_table(market.context.transform, features, labels), 4, market.rng)
    erased_counts = CORRECTED_COUNT * (np.arange(4) == RARE_CLASS)
    sketch = replace(
        sketch,
        counts=sketch.counts - erased_counts,
        erased_share=CORRECTED_COUNT / ROW_COUNT,
        erased_counts=erased_counts,
    )
    labels[np.flatnonzero(labels == RARE_CLASS)[:CORRECTED_COUNT]] = 0
    tables = {"s": build_table(market.context.transform, features, labels)}
    plans = planning.plan_solo_pilots(
        planning.PilotCandidate("s", "s", ROW_COUNT, SECOND_GENERATION_RHO),
        planning.build_architecture(market.context.transform, 4),
    )
    plans = [initialize_plan(market.context, plan, sketch) for plan in plans]
    pilots = [simulate_pilot(plan, tables, market.rng) for plan in plans]

    quote = market.add_evidence(s=(sketch, pilots)).quote_task(task)

    true_gain = measure_task_gain(task, [Records(features, labels)])
    (entry,) = market.create_valuator(task).rank_sellers(market.snapshot, ["s"], Tariff())
    for lower, upper in (quote.gain_interval, entry.gain_interval):
        assert true_gain - 8 < lower <= true_gain <= upper
