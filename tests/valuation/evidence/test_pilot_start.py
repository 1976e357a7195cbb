"""The start of a pilot, and what it is worth."""

import msgspec
import numpy as np
import pytest

from lattice_exchange.datasets.transform import fit_transform, quantize_rows
from lattice_exchange.models.network import Architecture, compute_logits
from lattice_exchange.simulation.evidence import simulate_sketch
from lattice_exchange.valuation.pilots.coordinator import decode_parameters
from lattice_exchange.valuation.pilots.planning import PilotCandidate, plan_solo_pilots
from lattice_exchange.valuation.pilots.start import initialize_plan
from lattice_exchange.valuation.statistics.context import build_context


def draw_rows(row_count, seed):
    rng = np.random.default_rng(seed)
    labels = rng.integers(2, size=row_count)
    features = rng.normal(size=(row_count, 8)) @ (np.eye(8) + 0.3)
    features[:, 0] += 4 * labels
    return features.astype(np.float32), labels


REFERENCE = draw_rows(1000, 0)
CONTEXT = build_context(fit_transform(*REFERENCE), *REFERENCE, 2)
PLANS = plan_solo_pilots(PilotCandidate("s", "c", 20_000, 0.8), Architecture(8, 0, 2))


def measure_accuracy(plan, features, labels):
    rows = CONTEXT.transform.project_rows(features)
    inputs = plan.decode_input_map().map_rows(rows, rows[:, :0]).projected
    logits = compute_logits(decode_parameters(plan.initial_parameters), plan.architecture, inputs)
    return np.mean(logits.argmax(axis=0) == labels)


@pytest.mark.parametrize("plan", PLANS, ids=["logistic", "mlp"])
def test_a_solo_pilot_starts_from_its_own_sketch_and_a_joint_one_from_the_reference_set(plan):
    features, labels = draw_rows(20_000, 1)
    flipped_table = (quantize_rows(CONTEXT.transform.project_rows(features)), 1 - labels)
    sketch = simulate_sketch(flipped_table, 2, np.random.default_rng(0))

    solo, joint = (initialize_plan(CONTEXT, plan, source) for source in (sketch, None))

    assert measure_accuracy(solo, features, 1 - labels) > 0.9
    assert measure_accuracy(joint, features, labels) > 0.9
    assert solo == initialize_plan(CONTEXT, plan, sketch)
    assert msgspec.structs.replace(solo, input_map=b"", initial_parameters=b"") == plan


def test_a_small_sellers_batches_are_large_enough_for_subsampling_to_amplify_privacy():
    plan = PLANS[-1]
    (participant,) = plan.participants
    step_count = plan.round_count * plan.steps_per_round

    least_multiplier = participant.sampling_rate * np.sqrt(step_count / (2 * participant.rho))

    assert least_multiplier < participant.noise_multiplier < 1.15 * least_multiplier
