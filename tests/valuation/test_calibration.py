"""The shipped calibration outside the range that it was fitted on."""

import numpy as np
import pytest

from lattice_exchange.valuation.estimation.calibration import Calibration, build_projection_terms


@pytest.mark.parametrize("stage", ["logistic", "mlp_screening", "mlp"])
def test_the_interval_widens_beyond_the_fitted_range_and_the_correction_is_held(stage):
    regression = Calibration.load_file().get_regression(stage, "accuracy")
    inside, outside = regression.offsets.copy(), regression.offsets.copy()
    inside[1] = regression.upper_bounds[1]
    outside[1] = 3 * regression.upper_bounds[1] - 2 * regression.offsets[1]

    (correction, half_width), (held, widened) = map(regression.predict, (inside, outside))

    assert held == correction
    assert widened > 1.5 * half_width


def test_a_transform_that_drops_nothing_changes_no_estimate():
    calibration = Calibration.load_file()
    points = np.ones_like(calibration.get_regression("mlp", "accuracy").offsets)
    model = calibration.get_projection_model("mlp", "accuracy")

    assert model.predict(build_projection_terms(np.zeros(3), points)) == (0, 0)
    assert model.predict(build_projection_terms(np.ones(3), points))[1] > 0
