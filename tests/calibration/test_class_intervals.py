"""The classes' intervals on a held-out market, against real training."""

from itertools import islice

import numpy as np
import pandas as pd
import pytest

from calibration.class_intervals import compute_ends, fit_weights, iterate_classes
from calibration.simulate import MarketSimulation
from lattice_exchange.valuation.estimation.class_intervals import TERM_WEIGHTS


def test_fit_recovers_margins_that_hold_nine_gains_in_ten():
    random = np.random.default_rng(0)
    table = pd.DataFrame({"row_count": random.integers(20, 500, 2_000)})
    table = table.assign(market="m", baseline=50.0, gain=0.0, unlisted_share=0.0)
    table["true_gain"] = random.normal(0, 50 / np.sqrt(table.row_count))

    assert table.true_gain.between(
        *compute_ends(table, fit_weights(table))
    ).mean() == pytest.approx(0.9, abs=0.02)


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="their gains are underestimated")
def test_class_intervals_hold_for_rare_classes_of_small_wide_clinics(tmp_path):
    simulation = MarketSimulation(tmp_path, tmp_path, "isotropic-small_clinics_variant100")
    table = pd.DataFrame(islice(iterate_classes(simulation), 20))

    assert table.true_gain.between(*compute_ends(table, TERM_WEIGHTS)).mean() >= 0.85
