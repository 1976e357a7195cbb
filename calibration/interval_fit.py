"""Fits the factors of the error sources, on errors for sources that the estimate left out."""

from typing import NamedTuple

import numpy as np
from scipy.optimize import minimize
from scipy.special import expit

from calibration.design import INTERVAL_COVARIATES
from calibration.regression import name_coefficients
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.constants import INTERCEPT, IntervalConstants
from lattice_exchange.valuation.estimation.error_sources import ErrorSources

COVERAGE = 0.9
_MIN_VARIANCE = 1e-7
_QUANTILE_SMOOTHING, _QUANTILE_PENALTY = 0.1, 0.01


class IntervalData(NamedTuple):
    """Arrays with an entry for each sample. Errors are predicted minus true scores, in [0, 1]."""

    sources: FloatArray
    covariates: FloatArray
    score_errors: FloatArray
    baseline_variances: FloatArray
    baseline_errors: FloatArray
    weights: FloatArray


def fit_interval(data: IntervalData) -> IntervalConstants:
    """Fit the proportions by a Laplace likelihood, and then scale them to `COVERAGE`."""
    weights = data.weights / data.weights.sum()
    ratios = data.baseline_errors**2 / (data.baseline_variances + _MIN_VARIANCE)
    baseline_factor = np.quantile(ratios, COVERAGE, weights=weights, method="inverted_cdf")
    factors = _fit_laplace_scale(data.sources, np.abs(data.score_errors), weights)
    # The scale at which each sample's interval would just reach its true gain.
    excesses = (data.score_errors - data.baseline_errors) ** 2
    excesses -= baseline_factor * data.baseline_variances
    scales = excesses / (data.sources @ factors + _MIN_VARIANCE)
    log_scale = _fit_quantile(data.covariates, np.log(np.maximum(scales, 1e-3)), weights)
    return IntervalConstants(
        name_coefficients(ErrorSources._fields, factors.round(6)),
        name_coefficients((INTERCEPT, *INTERVAL_COVARIATES), log_scale),
        round(float(baseline_factor), 4),
    )


def _fit_quantile(covariates: FloatArray, values: FloatArray, weights: FloatArray) -> FloatArray:
    """Return the intercept and slopes of the `COVERAGE` quantile, by a smoothed pinball loss."""
    units = np.r_[1, covariates.std(axis=0) + 1e-3]
    design = np.column_stack([np.ones(len(values)), covariates]) / units
    penalties = np.r_[0, np.full(covariates.shape[1], _QUANTILE_PENALTY)]

    def compute_objective(coefficients: FloatArray) -> tuple[float, FloatArray]:
        excesses = (values - design @ coefficients) / _QUANTILE_SMOOTHING
        losses = _QUANTILE_SMOOTHING * (np.logaddexp(0, excesses) - (1 - COVERAGE) * excesses)
        slopes = weights * (1 - COVERAGE - expit(excesses))
        loss = float(weights @ losses + penalties @ coefficients**2 / 2)
        return loss, slopes @ design + penalties * coefficients

    return np.asarray(minimize(compute_objective, np.zeros(len(units)), jac=True).x / units)


def _fit_laplace_scale(sources: FloatArray, errors: FloatArray, weights: FloatArray) -> FloatArray:
    """Return the positive factors with which `sources` sum to the squared scale of `errors`."""
    units = (weights @ errors) ** 2 / (weights @ sources + _MIN_VARIANCE) / sources.shape[1]

    def compute_objective(log_factors: FloatArray) -> tuple[float, FloatArray]:
        factors = units * np.exp(log_factors)
        scales = np.sqrt(sources @ factors + _MIN_VARIANCE)
        slopes = weights * (1 - errors / scales) / (2 * scales**2)
        return float(weights @ (np.log(scales) + errors / scales)), slopes @ sources * factors

    bounds = [(-12, 6)] * len(units)
    result = minimize(compute_objective, np.zeros(len(units)), jac=True, bounds=bounds)
    return np.asarray(units * np.exp(result.x))
