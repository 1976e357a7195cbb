"""The coordinates in which the components of tables are described."""

from dataclasses import dataclass
from typing import Self

import numpy as np

from lattice_exchange.mixtures.geometry import MixtureSpace
from lattice_exchange.models.full_width import FullWidthModel
from lattice_exchange.models.input_map import get_input_scale
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.statistics.context import MarketContext

# Matching a mix's covariance costs the cube of this.
MAX_WIDTH = 1_024


@dataclass(frozen=True)
class Coordinates:
    """The points of a `MixtureSpace`, with their residuals on the reference set's principal axes.

    Attributes:
        residual_axes: Orthonormal columns, in order of decreasing variance.
        encoding: Maps features minus `mean` to rows.
        input_decoding: Maps model inputs to features minus `mean`.
        residual_decoding: The factors that map a point's residuals to the rest of those features.
    """

    space: MixtureSpace
    residual_axes: FloatArray
    mean: FloatArray
    encoding: FloatArray
    input_decoding: FloatArray
    residual_decoding: FloatArray

    @classmethod
    def from_context(cls, context: MarketContext) -> Self:
        """Derive the coordinates from the public transform and the reference set."""
        transform, space = context.transform, MixtureSpace.from_transform(context.transform)
        scales = transform.get_feature_scales()[:, None]
        deviations = np.divide(1, scales, out=np.zeros_like(scales), where=scales > 0)
        projection = transform.projection * get_input_scale(transform.dimension)
        axes = _find_residual_axes(context)
        encoding = np.hstack([projection, scales * axes * space.residual_scale], dtype=np.float32)
        return cls(
            space,
            axes[: space.residual_width],
            transform.mean,
            encoding,
            np.linalg.pinv(projection * deviations) * deviations.T,
            deviations[: space.residual_width, 0] / space.residual_scale,
        )

    @property
    def dimension(self) -> int:
        """The number of leading coordinates that are model inputs."""
        return self.space.dimension

    def encode_features(self, features: FloatArray) -> FloatArray:
        """Return the rows of the encoder's original `features`."""
        return np.asarray(np.subtract(features, self.mean, dtype=np.float32) @ self.encoding)

    def encode_points(self, points: FloatArray) -> FloatArray:
        """Return the rows of `points` in `space`."""
        inputs, residuals = np.split(points, [self.dimension], axis=1)
        return np.hstack([inputs, residuals @ self.residual_axes])

    def decode_rows(self, rows: FloatArray) -> FloatArray:
        """Return the points of `rows`."""
        inputs, residuals = np.split(rows, [self.dimension], axis=1)
        return np.hstack([inputs, residuals @ self.residual_axes.T], dtype=np.float32)

    def convert_residual_weights(self, model: FullWidthModel) -> FloatArray:
        """Return the weights of the residual path of `model` on all coordinates of a point."""
        weights = np.zeros((self.space.width, model.architecture.class_count), np.float32)
        weights[self.dimension :][: len(model.residual_weights)] = model.residual_weights
        return np.asarray(weights / self.space.residual_scale)


def _find_residual_axes(context: MarketContext) -> FloatArray:
    transform, rng = context.transform, np.random.default_rng(0)
    scales = transform.get_feature_scales()
    axis_count = min(int(np.count_nonzero(scales)), MAX_WIDTH) - transform.dimension
    if axis_count <= 0:
        return np.zeros((transform.input_width, 0), np.float32)
    # These give every direction some variance, even if the reference set has few rows.
    probes = rng.standard_normal((axis_count + 32, len(scales))) / np.where(scales > 0, scales, 1)
    residuals = transform.compute_residuals(context.reference_features)
    residuals = np.vstack([residuals, 0.02 * transform.compute_residuals(transform.mean + probes)])
    if transform.input_width <= MAX_WIDTH:
        return np.linalg.eigh(residuals.T @ residuals)[1][:, : -axis_count - 1 : -1].copy()
    # A randomized range finder (Halko et al., 2011).
    basis = rng.standard_normal((transform.input_width, axis_count), np.float32)
    basis = np.linalg.qr(residuals.T @ np.linalg.qr(residuals @ basis)[0])[0]
    scores = residuals @ basis
    return np.asarray(basis @ np.linalg.eigh(scores.T @ scores)[1][:, ::-1])
