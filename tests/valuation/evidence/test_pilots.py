"""Pilot plans, and the coordinator's handling of untrusted updates."""

import numpy as np
import pytest

from lattice_exchange.models.network import Architecture
from lattice_exchange.privacy.accounting import compute_training_rho
from lattice_exchange.privacy.cost_division import divide_generation_budget
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway.training_messages import (
    MAX_EXPECTED_BATCH_SIZE,
    MAX_ROUND_WORK,
)
from lattice_exchange.simulation.evidence import PILOT_RHO
from lattice_exchange.valuation.pilots.coordinator import (
    apply_round,
    decode_parameters,
    encode_parameters,
    finish_pilot,
    start_pilot,
)
from lattice_exchange.valuation.pilots.planning import (
    PilotCandidate,
    plan_solo_pilots,
    plan_training_job,
)

LINEAR = Architecture(16, 0, 3)
WIDE_LINEAR = Architecture(128, 0, 24, 768)
CANDIDATES = [PilotCandidate(f"s{i}", f"c{i}", 100_000, 0.5) for i in range(3)]
PLAN = plan_training_job("job", CANDIDATES, Architecture(16, 16, 3))


@pytest.mark.parametrize(
    ("row_count", "pilot_count"), [(100, 1), (1_000, 2), (20_000, 2), (2_000_000, 2)]
)
def test_solo_pilots_leave_budget_and_state_their_true_cost(row_count, pilot_count):
    plans = plan_solo_pilots(PilotCandidate("s", "c", row_count, PILOT_RHO), LINEAR)

    costs = [
        compute_training_rho(
            p.sampling_rate,
            p.noise_multiplier,
            plan.round_count * plan.steps_per_round + plan.label_step_count,
        )
        for plan in plans
        for p in plan.participants
    ]
    assert costs == [plan.participants[0].rho for plan in plans]
    assert len(costs) == pilot_count
    assert sum(costs) <= 0.4


@pytest.mark.parametrize(("row_count", "max_rho"), [(20_000, 0.4), (1_000_000, 0.12)])
def test_solo_pilots_and_the_mixture_fit_one_generation(row_count, max_rho):
    plans = plan_solo_pilots(PilotCandidate("s", "c", row_count, PILOT_RHO), WIDE_LINEAR)

    pilot_rho = sum(plan.participants[0].rho for plan in plans)
    assert 0.95 * max_rho < pilot_rho <= max_rho
    assert pilot_rho + PILOT_RHO * divide_generation_budget(row_count).mixture <= 0.56


@pytest.mark.parametrize("row_count", [1, 3_000, 20_000, 700_000, 2_000_000])
@pytest.mark.parametrize("unit_ratio", [1, 20])
def test_solo_pilots_stay_within_the_limits_of_a_node(row_count, unit_ratio):
    unit_count = unit_ratio * row_count
    plans = plan_solo_pilots(
        PilotCandidate("s", "c", row_count, PILOT_RHO, unit_count=unit_count), WIDE_LINEAR
    )

    assert plans
    for plan in plans:
        sampling_rate = plan.participants[0].sampling_rate
        round_size = int(plan.steps_per_round * sampling_rate * row_count)
        assert sampling_rate <= min(1, MAX_EXPECTED_BATCH_SIZE / unit_count)
        assert round_size * plan.architecture.parameter_count <= MAX_ROUND_WORK


def test_no_pilot_is_planned_without_budget():
    assert plan_solo_pilots(PilotCandidate("s", "c", 50_000, 0.0), LINEAR) == []


def test_a_pilot_is_labelled_by_the_mix_that_ran():
    state = start_pilot(PLAN)
    while state.round_index < PLAN.round_count:
        state = apply_round(PLAN, state, dict.fromkeys(["s0", "s1"], state.parameters))

    result = finish_pilot(PLAN, state)

    assert (result.seller_ids, result.missing_seller_ids) == (("s0", "s1"), ("s2",))
    assert result.is_complete


def test_malformed_updates_do_not_count_towards_the_quorum():
    state = start_pilot(PLAN)
    not_finite = encode_parameters(decode_parameters(state.parameters) * np.nan)

    with pytest.raises(LatticeError, match="1 valid updates"):
        apply_round(PLAN, state, {"s0": state.parameters, "s1": not_finite, "s2": b"\0" * 4})


@pytest.mark.parametrize(
    "update",
    [b"short", *(encode_parameters(np.full(33, x)) for x in (np.nan, 1e20))],
    ids=["short", "nan", "huge"],
)
def test_invalid_label_counts_are_dropped_and_the_model_is_kept(update):
    plan, _ = plan_solo_pilots(CANDIDATES[0], LINEAR)
    state = start_pilot(plan)
    while state.round_index < plan.round_count:
        state = apply_round(plan, state, {"s0": state.parameters})

    result = finish_pilot(plan, apply_round(plan, state, {"s0": update}))

    assert (result.label_counts, result.is_complete, result.missing_seller_ids) == (None, True, ())


def test_an_oversized_update_is_scaled_to_what_training_can_produce():
    state = start_pilot(PLAN)
    previous = decode_parameters(state.parameters)
    updates = {"s0": state.parameters, "s1": encode_parameters(previous + 1e30)}

    step = decode_parameters(apply_round(PLAN, state, updates).parameters) - previous

    assert 0 < np.linalg.norm(step) < PLAN.steps_per_round * PLAN.learning_rate * PLAN.clip_norm
