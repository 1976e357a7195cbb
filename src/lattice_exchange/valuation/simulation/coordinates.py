"""The coordinates in which tables are drawn."""

from dataclasses import dataclass
from typing import Self

import numpy as np

from lattice_exchange.mixtures.geometry import MixtureSpace
from lattice_exchange.models.full_width import FullWidthModel
from lattice_exchange.models.input_map import get_input_scale
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.statistics.context import MarketContext

# Drawing a row costs the square of this, and conditioning a table its cube.
MAX_WIDTH = 1_024


@dataclass(frozen=True)
class Coordinates:
    """The points of a `MixtureSpace`, with their residuals on the reference set's principal axes.

    Attributes:
        residual_axes: Orthonormal columns, in order of decreasing variance.
        encoding: Maps features minus `mean` to rows.
        decoding: Its inverse, as far as rows describe the features.
    """

    space: MixtureSpace
    residual_axes: FloatArray
    mean: FloatArray
    encoding: FloatArray
    decoding: FloatArray

    @classmethod
    def from_context(cls, context: MarketContext) -> Self:
        """Derive the coordinates from the public transform and the reference set."""
        transform, space = context.transform, MixtureSpace.from_transform(context.transform)
        scales = transform.get_feature_scales()[:, None]
        deviations = np.divide(1, scales, out=np.zeros_like(scales), where=scales > 0)
        projection = transform.projection * get_input_scale(transform.dimension)
        axes = _find_residual_axes(context)
        encoding = np.hstack([projection, scales * axes * space.residual_scale], dtype=np.float32)
        decoding = np.vstack(
            [np.linalg.pinv(projection * deviations), axes.T / space.residual_scale]
        )
        decoding = (decoding * deviations.T).astype(np.float32)
        return cls(space, axes[: space.residual_width], transform.mean, encoding, decoding)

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

    def convert_residual_weights(self, model: FullWidthModel) -> FloatArray:
        """Return the weights of the residual path of `model` on a row's trailing coordinates."""
        axes = self.residual_axes[: len(model.residual_weights)]
        return np.asarray(axes.T @ model.residual_weights / self.space.residual_scale)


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
