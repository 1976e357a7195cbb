"""The error model recovers known quantiles, for the terms and covariates of any estimator."""

import numpy as np
import pytest

from calibration.error_fit import (
    COVERED_MARKET_SHARE,
    MIN_COVERAGE,
    ErrorSample,
    compute_coverage_factors,
    fit_margins,
)
from lattice_exchange.valuation.estimation.error_model import ErrorInputs

SAMPLE_COUNT, MARKET_COUNT, STAGE, SPREAD = 12_000, 40, "mlp", 0.2


def draw_samples(seed, market_deviation=0.0):
    """A tenth of the samples have a defect, which only lowers the true score."""
    rng = np.random.default_rng(seed)
    noises, sizes = rng.lognormal(-4, 0.5, SAMPLE_COUNT), rng.uniform(0, 1, SAMPLE_COUNT)
    defects = rng.uniform(0.1, 0.3, SAMPLE_COUNT) * (rng.random(SAMPLE_COUNT) < 0.1)
    is_noisy, markets = rng.integers(2, size=SAMPLE_COUNT), np.arange(SAMPLE_COUNT) % MARKET_COUNT
    above = noises * (1 + is_noisy) * np.exp(market_deviation * (2 * markets / MARKET_COUNT - 1))
    below = np.hypot(above, defects / 2)
    scales = np.where(rng.random(SAMPLE_COUNT) * (above + below) < above, above, -below)
    errors = scales * np.abs(rng.normal(size=SAMPLE_COUNT))
    return [
        ErrorSample(build_inputs(*values), error, 1.0, "source", str(market))
        for *values, error, market in zip(
            noises, defects, sizes, is_noisy, errors, markets, strict=True
        )
    ]


def build_inputs(noise=0.02, defect=0.0, size=0.5, is_noisy=0):
    terms, covariates = {"noise": noise, "defect": defect}, {"size": size, "is_noisy": is_noisy}
    return ErrorInputs.from_terms(STAGE, SPREAD, terms, covariates, ["defect"])


def find_misses(samples, margins):
    """Return whether each sample is below its interval, and whether it is above it."""
    errors, (below, above) = np.array([sample.error for sample in samples]), np.transpose(margins)
    return np.array([errors < -below, errors > above])


@pytest.fixture(scope="module")
def model():
    return fit_margins(draw_samples(0))


@pytest.mark.parametrize("name", ["log_relative_noise", "log_relative_defect", "is_noisy"])
def test_intervals_hold_on_new_errors_for_small_and_large_inputs(model, name):
    samples = sorted(draw_samples(1), key=lambda sample: sample.inputs.covariates[name])

    margins = [model.predict_margins(sample.inputs) for sample in samples]

    miss_shares = find_misses(samples, margins).reshape(2, 3, -1).mean(axis=2)
    assert miss_shares == pytest.approx(np.full((2, 3), 0.05), abs=0.035)


def test_defect_widens_only_the_end_that_it_affects(model):
    ordinary, defective = (model.predict_margins(build_inputs(defect=x)) for x in (0, 0.2))

    assert defective.below == pytest.approx(0.17, rel=0.15)
    assert defective.above == pytest.approx(ordinary.above, rel=0.3)


def test_interval_doubles_for_each_quarter_of_a_range_beyond_it(model):
    widths = [sum(model.predict_margins(build_inputs(size=x))) for x in (1, 1.25, 2)]

    assert np.divide(widths, widths[0]) == pytest.approx([1, 2, 16], rel=0.01)


def test_coverage_factor_covers_all_but_the_markets_with_the_largest_errors(model):
    samples = draw_samples(1, market_deviation=0.7)
    margins = np.array([model.predict_margins(sample.inputs) for sample in samples])

    factor = compute_coverage_factors(samples, margins)[STAGE]

    is_covered = ~find_misses(samples, factor * margins).any(axis=0).reshape(-1, MARKET_COUNT)
    covered_share = np.mean(is_covered.mean(axis=0) >= MIN_COVERAGE)
    assert covered_share == pytest.approx(COVERED_MARKET_SHARE, abs=0.03)
    assert factor > 1.2


def test_extension_fits_a_new_defect_and_keeps_every_other_weight(model):
    def add_defect(inputs, size):
        return inputs._replace(defects={**inputs.defects, "new": size})

    samples = [x._replace(inputs=add_defect(x.inputs, 0.0)) for x in draw_samples(2)]
    samples[::4] = [
        x._replace(inputs=add_defect(x.inputs, 0.2), error=x.error + 0.15) for x in samples[::4]
    ]

    extended = fit_margins(samples, model)

    ordinary, defective = (
        extended.predict_margins(add_defect(build_inputs(), x)) for x in (0, 0.2)
    )
    assert ordinary == pytest.approx(model.predict_margins(build_inputs()))
    assert defective.above > 0.15 > defective.below
