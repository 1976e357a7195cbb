"""Seeded trials of the cheats that segments permit."""

import dataclasses

import numpy as np
import pytest

from testing.changing_tables.cheats import run_trial
from testing.cheating.markets import CHEAT_MARKET

MAX_EARNINGS_RATIO = 1.1
NAMES = (
    "small-segments",
    "repeated-segments",
    "overlapping-segments",
    "selected-noise",
    "erased-real-rows",
)
PADDING_NAMES = ("resampled-segments", "jittered-table-control")


@pytest.fixture(scope="module")
def ratios():
    specs = [dataclasses.replace(CHEAT_MARKET, seed=seed, buyer_count=4) for seed in (911, 912)]
    names = NAMES + PADDING_NAMES
    twin_cents, *cents = np.sum([run_trial(spec, 20_000, names) for spec in specs], axis=0)
    return dict(zip(names, np.divide(cents, twin_cents), strict=True))


def test_cheats_earn_little_more_than_their_honest_twins(ratios):
    assert max(map(ratios.get, NAMES)) <= MAX_EARNINGS_RATIO, ratios


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="padding evades the privacy noise")
def test_jittered_copies_in_segments_earn_little_more_than_their_honest_twins(ratios):
    assert max(map(ratios.get, PADDING_NAMES)) <= MAX_EARNINGS_RATIO, ratios
