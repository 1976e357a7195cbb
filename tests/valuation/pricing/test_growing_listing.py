"""With seeded noise, a listing just before its sixth append is quoted like a fresh enrollment."""

from functools import partial

import numpy as np
import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation import evidence
from lattice_exchange.simulation.generation import MarketSpec
from lattice_exchange.simulation.ground_truth import measure_true_gain
from lattice_exchange.simulation.sites import draw_buyer_site
from lattice_exchange.valuation.pilots import planning
from lattice_exchange.valuation.pilots.start import continue_plan, initialize_plan
from lattice_exchange.valuation.statistics.segments import add_sketches
from lattice_exchange.valuation.types import TaskData
from testing.cheating.markets import draw_useful_records
from testing.cheating.offers import MODELS
from testing.cheating.populations import Population
from testing.cheating.simulated_evidence import quantize_records, simulate_trial_evidence
from testing.cheating.simulated_trials import SimulatedMarket
from testing.in_process_market import InProcessMarket

LISTED_ROW_COUNTS = (20_000, 27_000, 34_000, 42_500, 52_500, 65_000)
HELD_ROW_COUNT = 80_000
SKETCH_RHO = 0.06  # That of the default two records a patient.


def simulate_listing(context, table, row_counts, rng):
    """Return the evidence after the listing has grown to each of `row_counts`."""
    rows, labels = table[:2]
    architecture = planning.build_architecture(context.transform, context.class_count)
    row_weights, is_listed = np.ones(len(labels)), np.zeros(len(labels), bool)
    sketches, pilots = [], []
    for row_count in row_counts:
        indices, weights = np.flatnonzero(~is_listed[:row_count]), row_weights[:row_count]
        segment = rows[indices], labels[indices]
        sketches.append(evidence.simulate_sketch(segment, context.class_count, rng, SKETCH_RHO))
        is_listed[indices] = sketches[-1].counts[labels[indices]] > 0
        sketch = add_sketches(sketches)
        candidate = planning.PilotCandidate(
            "s", "s", sketch.credited_row_count, evidence.PILOT_RHO, mean_row_weight=weights.mean()
        )
        plans = planning.plan_solo_pilots(candidate, architecture)
        plans = [initialize_plan(context, plan, sketch) for plan in plans]
        plans = list(map(continue_plan, plans, pilots)) or plans
        indices = np.flatnonzero(sketch.counts[labels[:row_count]])
        handler = partial(evidence.answer_round, row_weights=weights[indices])
        tables = {"s": (rows[indices], labels[indices])}
        pilots = [evidence.simulate_pilot(plan, tables, rng, handler) for plan in plans]
        weights *= np.sqrt(1 - sum(plan.participants[0].rho for plan in plans) / evidence.PILOT_RHO)
    return sketch, pilots


def test_grown_listing_keeps_the_accuracy_and_the_price_of_a_fresh_one():
    spec = MarketSpec(seed=905, seller_count=2, max_seller_rows=20_000, buyer_count=4)
    trial, rng = simulate_trial_evidence(spec, [], real_row_count=1_000), np.random.default_rng(0)
    market, records = SimulatedMarket(trial), draw_useful_records(spec, HELD_ROW_COUNT, rng)
    table = quantize_records(market.context, records)
    true_gains = [
        measure_true_gain(*buyer, [records], model).get_gain("accuracy")
        for buyer in trial.buyers
        for model in MODELS
    ]

    def measure_error_and_price(row_counts):
        listing = simulate_listing(market.context, table, row_counts, rng)
        offers = market.quote_identities({"s": listing}).offers
        errors = np.subtract([offer.predicted_gain for offer in offers], true_gains)
        return np.array([np.abs(errors).mean(), sum(offer.alone_cents for offer in offers)])

    changed, fresh = map(measure_error_and_price, (LISTED_ROW_COUNTS, [HELD_ROW_COUNT]))

    error_ratio, price_ratio = changed / fresh
    assert error_ratio <= 1.5
    assert price_ratio >= 0.8


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="segments have more privacy noise")
def test_grown_listing_with_a_small_margin_keeps_the_price_of_a_fresh_one():
    population = Population("dermatology", seed=4)
    market, rng, tasks = InProcessMarket(population.reference), population.random, []
    table = quantize_records(market.context, population.draw_site()(HELD_ROW_COUNT // 4))
    for _ in range(8):
        site = draw_buyer_site(population.family, rng)
        train, validation = site.sample_rows(500, rng), site.sample_rows(3_000, rng)
        tasks.append(TaskData(*train, *validation, ModelSpec()))

    def measure_earnings(row_counts):
        market.add_evidence(s=simulate_listing(market.context, table, row_counts, rng))
        return sum(market.quote_task(task).price_cents for task in tasks)

    changed_cents = measure_earnings([row_count // 4 for row_count in LISTED_ROW_COUNTS])

    assert changed_cents >= 0.8 * measure_earnings([HELD_ROW_COUNT // 4])
