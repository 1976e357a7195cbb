"""Fitting of the further correction for markets whose transform drops columns."""

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.calibration import ProjectionModel

_PENALTY = 1.5
_REWEIGHTING_COUNT = 20


def fit_projection(
    covariates: FloatArray, errors: FloatArray, half_widths: FloatArray, coverage: float
) -> ProjectionModel:
    """Fit the remaining `errors` through the origin, then widen `half_widths` to `coverage`."""
    row_weights = np.ones(len(errors))
    for _ in range(_REWEIGHTING_COUNT):
        weighted = covariates.T * row_weights
        penalty = _PENALTY * np.eye(covariates.shape[1])
        weights = np.linalg.solve(weighted @ covariates + penalty, weighted @ errors)
        row_weights = 1 / np.maximum(np.abs(errors - covariates @ weights), 0.3)
    _, unit_widths = ProjectionModel(weights, 1.0).predict(covariates)
    excess = np.maximum((errors - covariates @ weights) ** 2 - half_widths**2, 0)
    factors = np.sqrt(excess) / np.maximum(unit_widths, 1e-9)
    return ProjectionModel(weights, float(np.quantile(factors, coverage)))
