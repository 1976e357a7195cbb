"""Seeded trials of the cheats that segments permit."""

import dataclasses

import numpy as np

from testing.changing_tables.cheats import run_trial
from testing.cheating.markets import CHEAT_MARKET

MAX_EARNINGS_RATIO = 1.1
# Jittered copies that the copy test cannot find miss this ratio (docs/changing-tables.md).
NAMES = (
    "small-segments",
    "repeated-segments",
    "overlapping-segments",
    "selected-noise",
    "erased-real-rows",
)


def test_cheats_earn_little_more_than_their_honest_twins():
    specs = [dataclasses.replace(CHEAT_MARKET, seed=seed, buyer_count=4) for seed in (911, 912)]

    twin_cents, *cents = np.sum([run_trial(spec, 20_000, NAMES) for spec in specs], axis=0)

    ratios = dict(zip(NAMES, np.divide(cents, twin_cents), strict=True))
    assert max(ratios.values()) <= MAX_EARNINGS_RATIO, ratios
