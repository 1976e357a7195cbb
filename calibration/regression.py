"""What the fits share: a loss, a network's gradient, and the rounding of their results."""

from collections.abc import Iterable

import numpy as np
from scipy.special import expit

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.covariate_network import CovariateRange

# Below this error, in points, the loss is quadratic.
_QUADRATIC_ERROR = 0.5
_MIN_DEVIATION = 0.01


def compute_absolute_loss(errors: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the smoothed magnitudes of the score `errors` in points, and their derivatives."""
    losses = np.hypot(100 * errors, _QUADRATIC_ERROR)
    return losses, 100**2 * errors / losses


def compute_network_gradients(
    values: FloatArray, inputs: FloatArray, outputs: FloatArray, slopes: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the gradients in both matrices of `evaluate_network`, given its results' `slopes`."""
    sums = values @ inputs
    gates = expit(sums)
    return (
        values.T @ (slopes @ outputs[1:].T * gates * (1 + sums * (1 - gates))),
        np.vstack([slopes.sum(axis=0), (sums * gates).T @ slopes]),
    )


def measure_ranges(
    names: Iterable[str], covariates: FloatArray, tail_share: float
) -> dict[str, CovariateRange]:
    """Return the range of each column of `covariates`, without `tail_share` at each end."""
    lower, upper = np.quantile(covariates, [tail_share, 1 - tail_share], axis=0)
    deviations = np.maximum(covariates.clip(lower, upper).std(axis=0), _MIN_DEVIATION)
    rows = np.transpose([lower, covariates.mean(axis=0), upper, deviations]).round(4).tolist()
    return dict(zip(names, map(CovariateRange._make, rows), strict=True))


def name_coefficients(names: Iterable[str], values: Iterable[float]) -> dict[str, float]:
    """Pair `names` with `values`, rounded to four significant digits."""
    return {name: float(f"{value:.4g}") for name, value in zip(names, values, strict=True)}
