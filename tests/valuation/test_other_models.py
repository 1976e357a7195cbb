"""The correction and the row limit of the models that have no fast estimate."""

import numpy as np
import pytest

from lattice_exchange import BoostingSpec, ModelSpec
from lattice_exchange.valuation.estimation.estimator import Estimate
from lattice_exchange.valuation.simulation.other_models import INTERVAL_FACTORS, correct_estimate
from lattice_exchange.valuation.simulation.training import get_row_limit

TREES = ModelSpec("gradient_boosting")


def build_estimate(gain):
    values = np.full(2, 0.5 + gain / 100)
    return Estimate(gain, (gain - 3, gain + 3), 0.0, values, values, (), ((1_000, gain),))


def test_correction_moves_every_figure_and_disagreement_widens_the_interval():
    estimate = correct_estimate(TREES, *map(build_estimate, (5.0, 8.0, 10.0)))

    margin = 5 * INTERVAL_FACTORS["gradient_boosting"]
    assert (estimate.predicted_gain, estimate.learning_curve) == (6, ((1_000, 6),))
    assert estimate.gain_interval == pytest.approx((6 - margin, 6 + margin))
    assert [*estimate.row_values, *estimate.row_accuracies] == pytest.approx([0.56] * 4)


def test_row_limit_falls_with_the_number_of_trees():
    larger = ModelSpec("gradient_boosting", boosting=BoostingSpec(max_iter=200))

    assert get_row_limit(larger, 512, 7) == get_row_limit(TREES, 512, 7) // 2
