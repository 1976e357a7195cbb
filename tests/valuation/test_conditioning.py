"""Only a feature that dominates the standardized rows counts as a source of error."""

import numpy as np
import pytest

from lattice_exchange.valuation.tasks.conditioning import (
    measure_scale_imbalance,
)

ROWS = np.random.default_rng(0).normal(size=(2_000, 64))


def scale_first_feature(factors):
    return np.column_stack([factors * ROWS[:, 0], ROWS[:, 1:]])


@pytest.mark.parametrize(
    "rows",
    [ROWS, 100 * ROWS + 1_000, scale_first_feature(1e4 * (ROWS[:, 1] > 2)), 0 * ROWS],
    ids=["ordinary", "common_scale", "rare_values", "constant"],
)
def test_balanced_features_have_no_imbalance(rows):
    assert measure_scale_imbalance(rows) < 1.5


def test_dominant_feature_determines_the_imbalance():
    assert measure_scale_imbalance(scale_first_feature(1e4)) > 1_000
