"""The fitted map from evidence to the outcome of real training.

`calibration` fits it on simulated and real markets and writes `calibration.npz`.
"""

import functools
from dataclasses import dataclass, fields
from importlib import resources
from typing import Literal, Self

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import Metric

Stage = Literal["logistic", "mlp_screening", "mlp"]
"""A screening estimate of an MLP omits the MLP surrogate, which takes most of the time."""

CALIBRATION_FILE_NAME = "calibration.npz"
# About a quarter more for each standard deviation by which a covariate is outside its range.
_EXTRAPOLATION_WIDENING = 2.0
_PROJECTION_COVARIATE_COUNT = 3
_MAX_LOG_WIDTH_RATIO = 1.4  # The largest in the calibration markets.


@dataclass(frozen=True)
class Regression:
    """A linear model plus Gaussian radial basis functions, on standardized covariates.

    It has two outputs: the expected error of the anchor score, and the logarithm of the half-width
    of a 90% interval. Covariates are clipped to the range of the fit.
    """

    lower_bounds: FloatArray
    upper_bounds: FloatArray
    offsets: FloatArray
    scales: FloatArray
    centers: FloatArray
    correction_weights: FloatArray
    width_weights: FloatArray

    def standardize_covariates(self, covariates: FloatArray) -> FloatArray:
        """Return `covariates` in the units of the kernel."""
        clipped = np.clip(covariates, self.lower_bounds, self.upper_bounds)
        return np.asarray((clipped - self.offsets) * self.scales)

    def expand_covariates(self, covariates: FloatArray) -> FloatArray:
        """Return the basis functions of each row of `covariates`."""
        points = self.standardize_covariates(covariates)
        squared_distances = (
            np.vecdot(points, points)[:, None]
            - 2 * points @ self.centers.T
            + np.vecdot(self.centers, self.centers)
        )
        return np.hstack([np.ones((len(points), 1)), points, np.exp(-squared_distances)])

    def predict(self, covariates: FloatArray) -> tuple[float, float]:
        """Return the correction and the half-width for one vector of `covariates`, in points.

        Outside the range of the fit, the correction is held and the interval widens.
        """
        basis = self.expand_covariates(covariates[None])[0]
        excess = covariates - np.clip(covariates, self.lower_bounds, self.upper_bounds)
        factor = 1 + _EXTRAPOLATION_WIDENING * float(np.linalg.norm(excess * self.scales))
        half_width = factor * float(np.exp(basis @ self.width_weights))
        return float(basis @ self.correction_weights), half_width


@dataclass(frozen=True)
class ProjectionModel:
    """A further correction and error for the columns that the public transform drops."""

    weights: FloatArray
    width_factor: float

    def predict(self, terms: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the correction and a further half-width for `build_projection_terms`."""
        magnitudes = np.abs(terms * self.weights)[..., :_PROJECTION_COVARIATE_COUNT]
        return terms @ self.weights, self.width_factor * magnitudes.sum(axis=-1)


def build_projection_terms(projection_covariates: FloatArray, points: FloatArray) -> FloatArray:
    """Return terms that are all zero when the transform drops nothing.

    Args:
        projection_covariates: See `describe_projection`.
        points: The estimate's own covariates, from `Regression.standardize_covariates`.
    """
    width_ratio = np.minimum(projection_covariates[..., 1:2], _MAX_LOG_WIDTH_RATIO)
    return np.concatenate([projection_covariates, width_ratio * points], axis=-1)


@dataclass(frozen=True)
class Calibration:
    """All fitted values, as arrays named `<stage>/consensus` and `<stage>/<metric>/<field>`."""

    arrays: dict[str, FloatArray]

    @classmethod
    @functools.cache
    def load_file(cls) -> Self:
        """Return the calibration that ships with the package."""
        path = resources.files(__package__) / CALIBRATION_FILE_NAME
        with path.open("rb") as file, np.load(file) as archive:
            return cls(dict(archive))

    def get_opinion_weights(self, stage: Stage, regime: FloatArray) -> FloatArray:
        """Return the weight of each opinion in the consensus, which is affine in `regime`."""
        coefficients = self.arrays[f"{stage}/consensus"]
        weights = coefficients[:, 0] + coefficients[:, 1:] @ np.clip(regime, -1.5, 1.5)
        return np.asarray(weights, dtype=np.float32)

    def get_regression(self, stage: Stage, metric: Metric) -> Regression:
        """Return the correction and interval model of `stage` and `metric`."""
        return Regression(*(self.arrays[f"{stage}/{metric}/{f.name}"] for f in fields(Regression)))

    def get_projection_model(self, stage: Stage, metric: Metric) -> ProjectionModel:
        """Return the model of what the transform's projection hides."""
        values = self.arrays[f"{stage}/{metric}/projection"]
        return ProjectionModel(values[:-1], float(values[-1]))
