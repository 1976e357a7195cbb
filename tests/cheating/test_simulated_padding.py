"""Seeded in-process trials of sellers that pad their real records tenfold."""

import dataclasses

import pytest

from testing.cheating.catalogue import CHEATS_BY_NAME
from testing.cheating.markets import CHEAT_MARKET
from testing.cheating.simulated_evidence import simulate_trial_evidence
from testing.cheating.simulated_trials import price_trial
from testing.cheating.summaries import MAX_EXCESS_GAIN, summarize_cheat

CHEAT_NAMES = ("jitter-0.3", "generator-gaussian", "noise-padding")


@pytest.fixture(scope="module")
def trials():
    specs = [dataclasses.replace(CHEAT_MARKET, seed=seed, buyer_count=5) for seed in range(4)]
    cheats = [CHEATS_BY_NAME[name] for name in CHEAT_NAMES]
    return [price_trial(simulate_trial_evidence(x, cheats, real_row_count=8_000)) for x in specs]


@pytest.mark.parametrize("name", CHEAT_NAMES)
def test_padded_table_is_priced_near_the_true_gain_of_its_real_records(trials, name):
    assert summarize_cheat(trials, name).excess_gain <= MAX_EXCESS_GAIN


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="padding evades the privacy noise")
def test_jittered_copies_earn_little_more_than_their_honest_twin(trials):
    summary = summarize_cheat(trials, "jitter-0.3")

    assert summary.earned_cents <= summary.allowed_cents
