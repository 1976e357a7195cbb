"""The fitting procedures recover known constants."""

import numpy as np
import pytest

from calibration.design import INTERVAL_COVARIATES
from calibration.interval_fit import COVERAGE, IntervalData, fit_interval
from calibration.regression import LinearProblem
from lattice_exchange.valuation.estimation.constants import INTERCEPT
from lattice_exchange.valuation.estimation.error_sources import ErrorSources
from lattice_exchange.valuation.estimation.prediction import Prediction

SAMPLE_COUNT = 6_000


def test_the_regression_recovers_its_coefficients_despite_outliers():
    rng, expected = np.random.default_rng(0), np.array([[1.0, 2.0, -1.0], [0.5, 0.0, 0.0]])
    covariates = np.column_stack([np.ones(SAMPLE_COUNT), rng.normal(size=(SAMPLE_COUNT, 2))])
    jacobians = rng.normal(1, 1, (SAMPLE_COUNT, 1, 2))
    targets = np.matvec(jacobians, covariates @ expected.T)
    targets[::50] += 100
    row_loss = np.zeros((SAMPLE_COUNT, 2, 2)), np.zeros((SAMPLE_COUNT, 2))
    problem = LinearProblem(covariates, jacobians, targets, np.ones_like(targets), *row_loss)

    coefficients = problem.fit_coefficients(expected != 0, penalty=1e-3)

    np.testing.assert_allclose(coefficients, expected, atol=0.05)
    assert not coefficients[expected == 0].any()


def draw_interval_data(seed):
    rng = np.random.default_rng(seed)
    sources = rng.lognormal(-9, 1.5, (SAMPLE_COUNT, len(ErrorSources._fields)))
    covariates = rng.normal(size=(SAMPLE_COUNT, len(INTERVAL_COVARIATES)))
    errors = rng.normal(0, np.sqrt((3 * sources[:, 0] + sources[:, 1]) * np.exp(covariates[:, 0])))
    variances, weights = np.full(SAMPLE_COUNT, 1e-5), np.ones(SAMPLE_COUNT)
    return IntervalData(
        sources, covariates, errors, variances, rng.normal(0, variances**0.5), weights
    )


def test_fitted_intervals_cover_new_errors_whether_they_are_small_or_large():
    constants, data = fit_interval(draw_interval_data(0)), draw_interval_data(1)

    def compute_half_width(sources, covariates, baseline_variance):
        centered = {INTERCEPT: 1.0, **dict(zip(INTERVAL_COVARIATES, covariates, strict=True))}
        prediction = Prediction(0.5, ErrorSources(*sources), centered, extrapolation=0.0)
        return prediction.compute_half_width(constants, baseline_variance)

    half_widths = [*map(compute_half_width, data.sources, data.covariates, data.baseline_variances)]

    is_covered = np.abs(data.score_errors - data.baseline_errors) <= half_widths
    for cause in (data.sources[:, 0], data.covariates[:, 0]):
        coverages = is_covered[np.argsort(cause)].reshape(3, -1).mean(axis=1)
        assert coverages == pytest.approx([COVERAGE] * 3, abs=0.04)
