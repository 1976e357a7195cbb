"""Only a feature that dominates the standardized rows counts as a source of error."""

import numpy as np
import pytest

from lattice_exchange.valuation.tasks.conditioning import (
    estimate_conditioning_loss,
    measure_scale_imbalance,
)

ROWS = np.random.default_rng(0).normal(size=(2_000, 64))


def scale_first_feature(factors):
    return np.column_stack([factors * ROWS[:, 0], ROWS[:, 1:]])


@pytest.mark.parametrize("kind", ["logistic_regression", "mlp"])
@pytest.mark.parametrize(
    "rows",
    [ROWS, 100 * ROWS + 1_000, scale_first_feature(1e4 * (ROWS[:, 1] > 2)), 0 * ROWS],
    ids=["ordinary", "common_scale", "rare_values", "constant"],
)
def test_balanced_features_add_no_error(rows, kind):
    assert estimate_conditioning_loss(measure_scale_imbalance(rows), kind) == 0


def test_logistic_regression_may_fail_with_a_dominant_feature():
    imbalance = measure_scale_imbalance(scale_first_feature(1e4))

    assert estimate_conditioning_loss(imbalance, "logistic_regression") == 1
