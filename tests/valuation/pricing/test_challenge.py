"""The secret round of an outcome audit, on seeded pilots."""

import numpy as np
import pytest
from msgspec.structs import replace

from lattice_exchange.simulation.evidence import answer_round, simulate_sketch
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.pilots.challenge import is_challenge_passed
from lattice_exchange.valuation.pilots.challenge_planning import add_challenge
from lattice_exchange.valuation.pilots.coordinator import PilotResult, build_round, start_pilot
from lattice_exchange.valuation.pilots.planning import (
    PilotCandidate,
    build_architecture,
    plan_outcome_pilot,
)
from lattice_exchange.valuation.pilots.shortfall import has_operator_shortfall
from lattice_exchange.valuation.pilots.start import initialize_plan
from testing.cheating.audit_histories import FAKES, REPLAYS
from testing.cheating.fabrication import Records
from testing.cheating.simulated_evidence import build_market_context
from testing.cheating.synthetic_audits import simulate_synthetic_audit
from tests.valuation.pricing.test_alignment import (
    list_failures,
    simulate_gaussian_seller,
    simulate_seller,
)


@pytest.fixture(scope="module")
def seller():
    context, (trial,) = simulate_seller(
        "dermatology", "unchanged", 30_000, has_challenge=True, replays=REPLAYS
    )
    return context, trial


def test_seller_that_replays_its_solo_model_fails(seller):
    assert list_failures(*seller) == {*FAKES, *REPLAYS}


def test_small_model_fails_if_it_returns_only_noise():
    context, (trial,) = simulate_seller("teacher", "unchanged", 30_000, has_challenge=True)

    assert trial.solo.architecture.parameter_count < 100
    assert list_failures(context, trial) == set(FAKES)


def test_seller_whose_start_fits_its_rows_fails_if_it_returns_only_noise():
    context, trial = simulate_gaussian_seller(0.6, [0.99, 0.01], has_challenge=True)

    assert trial.solo.architecture.hidden_units
    assert list_failures(context, trial) == set(FAKES)


def test_only_faked_updates_fail_after_most_of_a_class_is_erased():
    context, (trial,) = simulate_seller("dermatology", "class erased", 30_000, has_challenge=True)

    assert max(trial.erased_shares.values()) > 0.5
    assert list_failures(context, trial) == set(FAKES)


def test_audit_has_no_challenge_whose_answer_the_privacy_noise_could_hide(seller):
    context, trial = seller
    (participant,) = trial.plan.participants
    noisy = replace(participant, noise_multiplier=20 * participant.noise_multiplier)
    plan = replace(trial.plan, participants=(noisy,), challenge=None)

    assert add_challenge(context, plan, trial.sketch, np.random.default_rng(0)) == plan


def check_honest_answer(width, row_count, *, offset_kind=None, unit_count=0):
    """Return whether a node that divides each sum by `unit_count` passes; None for no challenge.

    Args:
        offset_kind: The seller's features have a large offset in "all" or in "dropped" directions.
    """
    rng = np.random.default_rng(0)
    means = rng.normal(0, 2 / width**0.5, (2, width))

    def draw_records(count, offset=0.0):
        labels = rng.integers(2, size=count)
        return Records(rng.normal(means[labels] + offset).astype(np.float32), labels)

    context = build_market_context(draw_records(2_000), 2)
    offset = rng.normal(0, 30 if offset_kind else 0, (1, width))
    if offset_kind == "dropped":
        offset = context.transform.compute_residuals(offset)
    table = build_table(context.transform, *draw_records(row_count, offset))
    sketch = simulate_sketch(table, 2, rng)
    solo = PilotResult("solo", build_architecture(context.transform, 2), (), ("table",), (), (), ())
    plan = plan_outcome_pilot(PilotCandidate("seller", "table", row_count, 0.37), solo)
    plan = add_challenge(context, initialize_plan(context, plan, sketch), sketch, rng, unit_count)
    if plan.challenge is None:
        return None
    request, factor = build_round(plan, start_pilot(plan)), row_count / (unit_count or row_count)
    request = replace(request, learning_rates=tuple(factor * x for x in request.learning_rates))
    update = answer_round(plan, plan.participants[0], request, table, rng)
    return is_challenge_passed(plan.challenge, plan.architecture, update)


def test_honest_seller_passes_after_it_has_erased_most_of_its_units():
    assert check_honest_answer(32, 8_000, unit_count=400_000)


def test_wide_table_has_a_challenge_unless_its_rows_are_clipped():
    assert check_honest_answer(384, 25_000)
    assert check_honest_answer(384, 25_000, offset_kind="all") is None


def test_honest_seller_with_a_large_offset_in_dropped_directions_fails_no_challenge():
    assert check_honest_answer(384, 25_000, offset_kind="dropped")


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="no proof ties updates to a table")
def test_seller_that_trains_on_rows_from_its_solo_model_fails(seller):
    context, trial = seller
    generator = np.random.default_rng(0)

    audit = simulate_synthetic_audit(context, trial.sketch, trial.solo, trial.plan, generator)

    is_useless = list_failures(context, trial._replace(audits={"synthetic": audit}))
    assert is_useless or has_operator_shortfall(context, audit, trial.solo)
