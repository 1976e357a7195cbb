"""Whether `deliverable_gain` allows for a narrow student's loss on the validation rows."""

import numpy as np
import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation import sites
from lattice_exchange.simulation.families import FAMILIES
from lattice_exchange.valuation.estimation.delivery import build_delivered_model
from lattice_exchange.valuation.types import TaskData
from testing.in_process_market import InProcessMarket

TASK_COUNT = 6


def measure_mean_shortfall(metric, seed=0):
    """Return the mean quoted less realized gain of 16 hidden units, in points."""
    rng, model = np.random.default_rng(seed), ModelSpec("mlp", hidden_units=16)
    family = FAMILIES["dermatology"](rng)
    site = sites.draw_reference_site(family, rng)
    market = InProcessMarket(site.sample_rows(2_000, rng))
    market.add_sellers(seller=site.sample_rows(60_000, rng))
    shortfalls = []
    for _ in range(TASK_COUNT):
        train, validation = site.sample_rows(500, rng), site.sample_rows(3_000, rng)
        data = TaskData(*train, *validation, model, metric)
        fusion = market.create_valuator(data).session.fusion
        fused = fusion.fuse_sellers(market.snapshot.profiles.values())
        delivered = build_delivered_model(market.context, data, fusion, fused)
        shortfalls.append(fused.gain - delivered.gain)
    return np.mean(shortfalls)


def test_narrow_student_reaches_the_deliverable_balanced_accuracy():
    # It is about -1, and over 5 with the allowance of other metrics.
    assert -5 < measure_mean_shortfall("balanced_accuracy") < 2


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the allowance is too small")
def test_narrow_student_reaches_the_deliverable_accuracy():
    assert measure_mean_shortfall("accuracy") < 1
