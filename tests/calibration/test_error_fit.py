"""The error model recovers known quantiles, for the terms and covariates of any estimator."""

import numpy as np
import pytest

from calibration.error_fit import ErrorSample, compute_coverage_factor, fit_quantiles
from lattice_exchange.valuation.estimation.error_model import (
    MIN_DISTANCE,
    ErrorInputs,
    ErrorQuantiles,
)

SAMPLE_COUNT, SOURCE_COUNT = 9_000, 15


def draw_samples(seed, source_deviation=0.0):
    """The median is half of `gap`. Errors above it are twice as large as those below."""
    rng = np.random.default_rng(seed)
    noises, gaps = rng.lognormal(-4, 0.7, (2, SAMPLE_COUNT))
    sizes, normals = rng.uniform(0, 1, SAMPLE_COUNT), rng.normal(size=SAMPLE_COUNT)
    is_noisy, sources = rng.integers(2, size=SAMPLE_COUNT), np.arange(SAMPLE_COUNT) % SOURCE_COUNT
    scales = noises * (1 + is_noisy) * np.exp(source_deviation * (sources / 7 - 1))
    errors = gaps / 2 + scales * normals * (1 + (normals > 0))
    return [
        ErrorSample(build_inputs(*values), error, 1.0, str(source), None)
        for *values, error, source in zip(
            noises, gaps, sizes, is_noisy, errors, sources, strict=True
        )
    ]


def build_inputs(noise=0.02, gap=0.02, size=0.5, is_noisy=0):
    return ErrorInputs({"noise": noise, "gap": gap}, {"size": size, "is_noisy": is_noisy})


@pytest.fixture(scope="module")
def model():
    return fit_quantiles(draw_samples(0))


@pytest.mark.parametrize("name", ["noise", "gap", "is_noisy"])
def test_quantiles_hold_on_new_errors_for_small_and_large_inputs(model, name):
    samples = sorted(draw_samples(1), key=lambda x: (x.inputs.terms | x.inputs.covariates)[name])

    is_below = [np.less(x.error, model.predict_quantiles(x.inputs)) for x in samples]

    for shares in np.reshape(is_below, (3, -1, 3)).mean(axis=1):
        assert shares == pytest.approx([0.04, 0.5, 0.96], abs=0.035)


def test_interval_is_asymmetric_for_skewed_errors(model):
    lower, median, upper = model.predict_quantiles(build_inputs())

    assert median == pytest.approx(0.01, abs=0.003)
    assert (upper - median) / (median - lower) == pytest.approx(2, abs=0.3)


def test_interval_doubles_for_each_quarter_of_a_range_beyond_it(model):
    widths = [np.ptp(model.predict_quantiles(build_inputs(size=x))) for x in (1, 1.25, 2)]

    assert np.divide(widths, widths[0]) == pytest.approx([1, 2, 16], rel=0.01)


def test_coverage_factor_covers_the_source_with_the_largest_errors(model):
    samples = draw_samples(1, source_deviation=0.7)
    quantiles = np.array([model.predict_quantiles(sample.inputs) for sample in samples])

    factor = compute_coverage_factor(samples, quantiles)

    residuals = [sample.error for sample in samples] - quantiles[:, 1]
    below, above = factor * (np.diff(quantiles).T - MIN_DISTANCE) + MIN_DISTANCE
    is_covered = (-below <= residuals) & (residuals <= above)
    assert is_covered.reshape(-1, SOURCE_COUNT).mean(axis=0).min() == pytest.approx(0.85, abs=0.02)


@pytest.mark.parametrize(
    ("quantiles", "score", "expected"),
    [((0.1, 0.2, 0.3), 0.5, (0.5, 0.8)), ((0.1, 0.2, 0.3), 0.95, (0.9, 1.1))],
)
def test_interval_contains_the_reported_score_and_has_a_valid_center(quantiles, score, expected):
    assert ErrorQuantiles(*quantiles).compute_interval(score) == pytest.approx(expected)
