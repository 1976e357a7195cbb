"""Fitting of the consensus weights, and of the correction and interval regressions."""

import dataclasses
from collections.abc import Sequence

import numpy as np
from scipy.optimize import minimize

from lattice_exchange.models.network import compute_log_softmax
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.estimation.calibration import Regression

ConsensusRows = tuple[FloatArray, FloatArray, IntArray]
"""Opinions on some rows, the regime, and the classes that the trained model chose there."""

COVERAGE = 0.9
_CENTER_COUNT = 1_000
_KERNEL_PRECISION = 0.014
_LINEAR_PENALTY = 2.0
_KERNEL_PENALTY = 0.2
_REWEIGHTING_COUNT = 8


def fit_consensus(samples: Sequence[ConsensusRows]) -> FloatArray:
    """Fit opinion weights that are affine in the regime, by maximum likelihood."""
    shape = (len(samples[0][0]), 1 + len(samples[0][1]))
    penalties = np.r_[0, np.full(shape[1] - 1, 0.5)]

    def compute_objective(flat: FloatArray) -> tuple[float, FloatArray]:
        coefficients = flat.reshape(shape)
        loss, gradient = float((penalties * coefficients**2).sum()) / 2, penalties * coefficients
        for opinions, regime, choices in samples:
            terms = np.r_[1, np.clip(regime, -1.5, 1.5)]
            flat_opinions = opinions.reshape(len(opinions), -1)
            logits = (coefficients @ terms).astype(np.float32) @ flat_opinions
            log_probabilities = compute_log_softmax(logits.reshape(opinions.shape[1:]))
            chosen = (choices, np.arange(len(choices)))
            loss -= float(log_probabilities[chosen].mean())
            residuals = np.exp(log_probabilities)
            residuals[chosen] -= 1
            gradient += np.outer(flat_opinions @ residuals.ravel(), terms) / len(choices)
        return loss, gradient.ravel()

    options = {"maxiter": 80, "maxcor": 40}
    initial = np.zeros(shape).ravel()
    result = minimize(compute_objective, initial, jac=True, method="L-BFGS-B", options=options)
    return result.x.reshape(shape)


def fit_correction(covariates: FloatArray, errors: FloatArray) -> Regression:
    """Fit the anchor's `errors` by penalized least absolute deviations. The width is left at 1."""
    lower_bounds, upper_bounds = np.quantile(covariates, [0.001, 0.999], axis=0)
    clipped = np.clip(covariates, lower_bounds, upper_bounds)
    offsets, deviations = clipped.mean(axis=0), clipped.std(axis=0)
    scales = np.sqrt(_KERNEL_PRECISION) / np.where(deviations > 1e-9, deviations, np.inf)
    indices = np.random.default_rng(0).permutation(len(clipped))[:_CENTER_COUNT]
    centers = np.round((clipped[indices] - offsets) * scales * 64) / 64  # Compresses well.
    zeros = np.zeros(1 + len(offsets) + len(centers))
    regression = Regression(lower_bounds, upper_bounds, offsets, scales, centers, zeros, zeros)
    basis, penalty = regression.expand_covariates(covariates), _build_penalty(regression)
    scale = float(np.mean(np.abs(errors - np.median(errors))))
    row_weights = np.full(len(errors), 1 / scale)
    for _ in range(_REWEIGHTING_COUNT):
        weighted = basis.T * row_weights
        weights = np.linalg.solve(weighted @ basis + 2 * penalty / scale, weighted @ errors)
        row_weights = 1 / np.maximum(np.abs(errors - basis @ weights), 0.2 * scale)
    return dataclasses.replace(regression, correction_weights=weights)


def fit_width(regression: Regression, covariates: FloatArray, residuals: FloatArray) -> Regression:
    """Fit the half-width to `residuals`, which must come from markets that the fit left out.

    The scale is a gamma regression of the absolute residual. A conformal factor then gives it the
    nominal coverage.
    """
    basis, penalty = regression.expand_covariates(covariates), 10 * _build_penalty(regression)
    magnitudes = np.abs(residuals) + 0.01
    weights = np.zeros(basis.shape[1])
    weights[0] = np.log(magnitudes.mean())
    curvature = basis.T @ basis + penalty
    for _ in range(6 * _REWEIGHTING_COUNT):
        gradient = basis.T @ (1 - magnitudes * np.exp(-basis @ weights)) + penalty @ weights
        weights -= 0.5 * np.linalg.solve(curvature, gradient)
    weights[0] += np.log(np.quantile(magnitudes * np.exp(-basis @ weights), COVERAGE))
    return dataclasses.replace(regression, width_weights=weights)


def _build_penalty(regression: Regression) -> FloatArray:
    """Return the squared norm of the kernel's function space, as a matrix on the weights."""
    centers = regression.centers
    linear_count = 1 + centers.shape[1]
    kernel = np.exp(-np.sum((centers[:, None] - centers) ** 2, axis=2))
    penalty = np.zeros((linear_count + len(centers),) * 2)
    penalty[1:linear_count, 1:linear_count] = _LINEAR_PENALTY * np.eye(linear_count - 1)
    penalty[linear_count:, linear_count:] = _KERNEL_PENALTY * (kernel + 1e-5 * np.eye(len(centers)))
    return penalty
