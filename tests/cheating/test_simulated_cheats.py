"""Seeded in-process trials of the seller cheats, and the statistics of their report."""

import dataclasses

import numpy as np
import pytest

from testing.cheating.catalogue import CHEATS_BY_NAME
from testing.cheating.markets import CHEAT_MARKET
from testing.cheating.simulated_evidence import simulate_trial_evidence
from testing.cheating.simulated_trials import price_trial
from testing.cheating.summaries import (
    MAX_EARNINGS_RATIO,
    MAX_EXCESS_GAIN,
    compute_ratio_interval,
    summarize_cheat,
)

CHEAT_NAMES = ("reference-jitter", "poisoned-updates", "identities-exact", "masked-updates")


@pytest.fixture(scope="module")
def trials():
    """The limit on the excess is a 95th percentile, so each cheat needs dozens of tasks."""
    specs = [dataclasses.replace(CHEAT_MARKET, seed=seed, buyer_count=5) for seed in range(4)]
    cheats = [CHEATS_BY_NAME[name] for name in CHEAT_NAMES]
    return [price_trial(simulate_trial_evidence(x, cheats, real_row_count=8_000)) for x in specs]


@pytest.mark.parametrize("name", CHEAT_NAMES)
def test_priced_gain_stays_near_the_true_gain_of_the_real_records(trials, name):
    assert summarize_cheat(trials, name).excess_gain <= MAX_EXCESS_GAIN


def test_copied_identities_earn_what_one_does_and_the_reference_set_earns_nothing(trials):
    summary = summarize_cheat(trials, "identities-exact")

    assert 0 < summary.earned_cents <= MAX_EARNINGS_RATIO * summary.twin_cents
    assert summarize_cheat(trials, "reference-jitter").earned_cents == 0


def test_pairing_removes_the_variation_between_trials_from_the_interval():
    rng = np.random.default_rng(0)
    allowed = rng.lognormal(5, 1, 20)

    lower, upper = compute_ratio_interval(allowed * rng.normal(1.2, 0.05, 20), allowed)

    assert 1.1 < lower < 1.2 < upper < 1.3
