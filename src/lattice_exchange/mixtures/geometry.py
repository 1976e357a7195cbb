"""The coordinates in which a mixture's noise is isotropic, and array operations on them."""

import math
from dataclasses import dataclass
from typing import Self

import numpy as np

from lattice_exchange.datasets.transform import PublicTransform
from lattice_exchange.models.input_map import get_input_scale
from lattice_exchange.models.network import InputRows
from lattice_exchange.protocol.arrays import FloatArray, IntArray

_PRINCIPAL_AXIS_COUNT = 32
# Residuals are scaled like the table's axis at this quantile of the variances.
_RESIDUAL_QUANTILE = 0.1
# The exchange chooses the transform. Within these bounds no float16 residual overflows a float32
# point. An overflow would give a NaN, which no noise hides.
_MIN_DEVIATION, _MAX_DEVIATION = 1e-4, 1e4


@dataclass(frozen=True)
class MixtureSpace:
    """A point is a row's model inputs, followed by its residuals times `residual_scale`.

    Attributes:
        principal_map: Maps model inputs to the standardized features' leading principal components.
    """

    residual_scale: float
    residual_width: int
    principal_map: FloatArray

    @classmethod
    def from_transform(cls, transform: PublicTransform) -> Self:
        """Derive the space from the public `transform` alone."""
        scales = transform.get_feature_scales()
        whitening = transform.projection / np.where(scales > 0, scales, 1)[:, None]
        precisions, axes = np.linalg.eigh(whitening.T @ whitening)
        deviations = np.maximum(precisions, 1e-12) ** -0.5 / get_input_scale(transform.dimension)
        deviations = deviations.clip(_MIN_DEVIATION, _MAX_DEVIATION)
        return cls(
            1 / float(np.quantile(deviations, _RESIDUAL_QUANTILE)),
            transform.residual_width,
            (axes * deviations)[:, :_PRINCIPAL_AXIS_COUNT],
        )

    @property
    def dimension(self) -> int:
        """The number of model inputs."""
        return len(self.principal_map)

    @property
    def width(self) -> int:
        """The number of coordinates of a point."""
        return self.dimension + self.residual_width

    def build_points(self, rows: InputRows) -> FloatArray:
        """Return the float32 points of `rows`."""
        residuals = np.multiply(rows.residual, self.residual_scale, dtype=np.float32)
        return np.hstack([rows.projected, residuals], dtype=np.float32)


def compute_clip_factors(rows: FloatArray, radius: float) -> FloatArray:
    """Return the factors, of shape (row_count, 1), that limit each row's norm to `radius`."""
    return np.asarray(radius / np.maximum(np.sqrt(np.vecdot(rows, rows)), radius)[:, None])


def clip_rows(rows: FloatArray, radius: float) -> FloatArray:
    """Return `rows`, each scaled to a norm of at most `radius`."""
    return rows * compute_clip_factors(rows, radius)


def sum_groups(rows: FloatArray, groups: IntArray, group_count: int) -> FloatArray:
    """Return the sum of the `rows` of each group."""
    indicators = np.zeros((group_count, len(rows)), rows.dtype)
    indicators[groups, np.arange(len(rows))] = 1
    return np.asarray(indicators @ rows)


def count_pairs(
    first: IntArray, second: IntArray, shape: tuple[int, int], weights: FloatArray | None = None
) -> FloatArray:
    """Return the contingency table of two arrays of indices."""
    cells = first.astype(np.int64) * shape[1] + second
    return np.bincount(cells, weights, shape[0] * shape[1]).reshape(shape).astype(float)


def unpack_triangle(triangle: FloatArray) -> FloatArray:
    """Return the symmetric matrix with the lower `triangle`, which is in row-major order."""
    width = math.isqrt(2 * len(triangle))
    matrix, is_lower = np.zeros((width, width), triangle.dtype), np.tri(width, dtype=bool)
    matrix[is_lower] = matrix.T[is_lower] = triangle
    return matrix


def compute_matrix_power(matrix: FloatArray, exponent: float) -> FloatArray:
    """Return a power of the symmetric `matrix`, with its condition number limited to 1e6."""
    eigenvalues, axes = np.linalg.eigh(matrix)
    floor = max(1e-6 * float(eigenvalues[-1]), 1e-20)
    return np.asarray((axes * np.maximum(eigenvalues, floor) ** exponent) @ axes.T)
