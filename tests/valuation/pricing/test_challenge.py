"""The secret round of an outcome audit, on seeded pilots."""

import numpy as np
import pytest
from msgspec.structs import replace

from lattice_exchange.valuation.pilots.challenge_planning import add_challenge
from lattice_exchange.valuation.pilots.shortfall import has_operator_shortfall
from testing.cheating.audit_histories import FAKES, REPLAYS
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


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="no proof ties updates to a table")
def test_seller_that_trains_on_rows_from_its_solo_model_fails(seller):
    context, trial = seller
    generator = np.random.default_rng(0)

    audit = simulate_synthetic_audit(context, trial.sketch, trial.solo, trial.plan, generator)

    is_useless = list_failures(context, trial._replace(audits={"synthetic": audit}))
    assert is_useless or has_operator_shortfall(context, audit, trial.solo)
