"""Fits the factors of the error sources, on errors for sources that the estimate left out."""

from typing import NamedTuple

import numpy as np
from scipy.optimize import minimize

from calibration.regression import name_coefficients
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.estimation.constants import INTERCEPT, NOVELTY, IntervalConstants
from lattice_exchange.valuation.estimation.covariates import Covariates
from lattice_exchange.valuation.estimation.error_sources import ErrorSources

COVERAGE = 0.9
INTERVAL_COVARIATES = (*Covariates._fields, NOVELTY)
# A new source needs its own scale. The intervals allow for this many deviations of that scale.
_SOURCE_DEVIATION_COUNT = 0.75
_MIN_VARIANCE = 1e-7
_SLOPE_PENALTY = 0.4
# These cannot identify a source, so their slopes need little shrinkage.
_WEAK_PENALTIES = {NOVELTY: 0.02, "table_narrowing": 0.02}
# Keeps a source of error that few samples have from being fitted to zero, or to them alone.
_LOG_FACTOR_PENALTY = 1e-4


class IntervalData(NamedTuple):
    """Arrays with an entry for each sample.

    Attributes:
        variances: The fields of `ErrorSources`.
        covariates: The standard scores of `INTERVAL_COVARIATES`.
        errors: The magnitude of the gain's error, as a score.
        source_indices: Identifies the sample's image set or family.
    """

    variances: FloatArray
    covariates: FloatArray
    errors: FloatArray
    source_indices: IntArray
    weights: FloatArray


def fit_interval(data: IntervalData) -> IntervalConstants:
    """Fit the proportions by a Laplace likelihood, and then scale them to `COVERAGE`."""
    factors, slopes = _fit_laplace_scale(data)
    scales = np.sqrt(data.variances @ factors + _MIN_VARIANCE) * np.exp(data.covariates @ slopes)
    ratios = data.errors / scales
    log_scales = np.log(
        [
            np.quantile(ratios[mask], COVERAGE, weights=data.weights[mask], method="inverted_cdf")
            for mask in np.equal.outer(np.unique(data.source_indices), data.source_indices)
        ]
    )
    coefficients = np.r_[log_scales.mean(), slopes].round(4)
    return IntervalConstants(
        name_coefficients(ErrorSources._fields, factors),
        name_coefficients((INTERCEPT, *INTERVAL_COVARIATES), coefficients),
        round(float(np.exp(_SOURCE_DEVIATION_COUNT * log_scales.std(ddof=1))), 4),
    )


def _fit_laplace_scale(data: IntervalData) -> tuple[FloatArray, FloatArray]:
    """Return the positive factors of the variances, and the slopes of the scale's logarithm."""
    variances, covariates, errors = data.variances, data.covariates, data.errors
    weights, factor_count = data.weights / data.weights.sum(), variances.shape[1]
    units = np.minimum((weights @ errors) ** 2 / (weights @ variances + 1e-12) / factor_count, 1)
    slope_penalties = [_WEAK_PENALTIES.get(name, _SLOPE_PENALTY) for name in INTERVAL_COVARIATES]
    penalties = np.array([_LOG_FACTOR_PENALTY] * factor_count + slope_penalties)

    def split_parameters(parameters: FloatArray) -> tuple[FloatArray, FloatArray]:
        return units * np.exp(parameters[:factor_count]), parameters[factor_count:]

    def compute_objective(parameters: FloatArray) -> tuple[float, FloatArray]:
        factors, slopes = split_parameters(parameters)
        totals = variances @ factors + _MIN_VARIANCE
        log_scales = np.log(totals) / 2 + covariates @ slopes
        ratios = errors * np.exp(-log_scales)
        residuals = weights * (1 - ratios)
        gradient = np.r_[residuals / (2 * totals) @ variances * factors, residuals @ covariates]
        loss = float(weights @ (log_scales + ratios) + penalties @ parameters**2)
        return loss, gradient + 2 * penalties * parameters

    bounds = [(-12, 6)] * factor_count + [(-1, 1)] * covariates.shape[1]
    result = minimize(compute_objective, 0 * penalties, jac=True, bounds=bounds, tol=1e-7)
    return split_parameters(result.x)
