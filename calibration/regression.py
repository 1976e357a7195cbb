"""Ridge-penalized least absolute deviations, for settings that are linear in the covariates."""

from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np

from lattice_exchange.protocol.arrays import BoolArray, FloatArray

# Below this error, in points, the loss is quadratic.
_QUADRATIC_ERROR = 0.7
_REWEIGHTING_COUNT = 3
_INTERCEPT_PENALTY = 1e-3


@dataclass(frozen=True)
class LinearProblem:
    """Each sample's errors as a linear function of its settings, plus a quadratic loss of them.

    Attributes:
        covariates: Shape (sample_count, covariate_count). Centered, after a first column of ones.
        jacobians: Shape (sample_count, metric_count, setting_count), in points.
        targets: Shape (sample_count, metric_count). An error is `jacobian @ settings - target`.
        weights: The shape of `targets`.
        hessians: Shape (sample_count, setting_count, setting_count).
        linear_terms: The loss is `settings @ hessian @ settings / 2 - linear_term @ settings`.
    """

    covariates: FloatArray
    jacobians: FloatArray
    targets: FloatArray
    weights: FloatArray
    hessians: FloatArray
    linear_terms: FloatArray

    def select_samples(self, is_selected: BoolArray) -> "LinearProblem":
        """Return the problem of some of the samples."""
        return LinearProblem(*(array[is_selected] for array in vars(self).values()))

    def compute_errors(self, coefficients: FloatArray) -> FloatArray:
        """Return the errors under `coefficients`, of shape (setting_count, covariate_count)."""
        settings = self.covariates @ coefficients.T
        return np.asarray(np.matvec(self.jacobians, settings) - self.targets)

    def fit_coefficients(self, is_free: BoolArray, penalty: float) -> FloatArray:
        """Fit the entries that are `is_free`. `penalty` is relative to each one's own curvature."""
        rows, columns = np.nonzero(is_free)
        design = self.covariates[:, columns].astype(np.float32)
        coefficients, errors = np.zeros(is_free.shape), np.ones_like(self.targets)
        for _ in range(_REWEIGHTING_COUNT):
            weights = self.weights / np.hypot(errors, _QUADRATIC_ERROR)
            weighted = self.jacobians.transpose(0, 2, 1) * weights[:, None]
            hessians = (self.hessians + weighted @ self.jacobians).astype(np.float32)
            linear_terms = self.linear_terms + np.matvec(weighted, self.targets)
            gram = np.vstack(
                [design[:, rows == i].T @ (hessians[:, i, rows] * design) for i in np.unique(rows)],
                dtype=float,
            )
            penalties = np.where(columns, penalty, _INTERCEPT_PENALTY) * gram.diagonal() + 1e-3
            coefficients[is_free] = np.linalg.solve(
                gram + np.diag(penalties), (linear_terms.T @ self.covariates)[is_free]
            )
            errors = self.compute_errors(coefficients)
        return coefficients


def name_coefficients(names: Iterable[str], values: Iterable[float]) -> dict[str, float]:
    """Pair `names` with `values`, rounded to four significant digits."""
    return {str(name): float(f"{value:.4g}") for name, value in zip(names, values, strict=True)}
