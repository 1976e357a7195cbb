"""A seeded trial of the cheats that segments permit."""

import dataclasses

from benchmarks.changing_tables.cheats import STRATEGIES, run_trial
from testing.cheating.markets import CHEAT_MARKET

MAX_EARNINGS_RATIO = 1.1
# Fabricated rows can exceed that ratio in one table too (docs/changing-tables.md). A strategy that
# uses them is therefore compared with the same rows as one segment without erasures.
BASELINES = {
    "small-segments": "twin",
    "repeated-segments": "twin",
    "selected-noise": "twin",
    "overlapping-segments": "jittered-table-control",
    "erased-real-rows": "generated-table-control",
}


def test_segments_and_erasures_add_little_to_the_earnings_of_the_same_rows():
    earnings = run_trial(dataclasses.replace(CHEAT_MARKET, buyer_count=3), 10_000)

    cents = dict(zip(["twin", *STRATEGIES], earnings, strict=True))
    ratios = {name: cents[name] / cents[baseline] for name, baseline in BASELINES.items()}
    assert max(ratios.values()) <= MAX_EARNINGS_RATIO, ratios
