"""The eigendecomposition of a table's covariance, which preconditions its logistic fits."""

from dataclasses import dataclass
from typing import Self

import numpy as np
from scipy.linalg import eigh, qr

from lattice_exchange.models.compilation import copy_aligned, pack_floats
from lattice_exchange.models.half_precision import expand_floats
from lattice_exchange.models.kernels import add_combinations, add_inner_products
from lattice_exchange.protocol.arrays import FloatArray

# An exact decomposition costs the cube of the width: a minute at 6,144 (journal/interfaces.md).
_MAX_EXACT_WIDTH = 1_024
_LEADING_AXIS_COUNT = 256
_MAX_ROW_COUNT = 16_384
# These precondition an embedding about as well as all axes (journal/integer-training.md).
_ROUGH_AXIS_COUNT, _ROUGH_ROW_COUNT = 128, 2_048
# With a smaller share of the mean variance left for each other axis, the spectrum is too steep.
_MIN_REMAINDER_SHARE = 0.04


@dataclass(frozen=True)
class PrincipalAxes:
    """Coordinates for the weights of a linear model, in which its inputs are uncorrelated.

    There is one for each axis, then one for each feature if the axes do not span them, and last the
    bias at `center`.

    Attributes:
        axes: Orthonormal rows, in ascending order of variance.
        variances: The second moment of each coordinate's input.
        is_rough: Whether they are the result of `estimate_roughly`.
    """

    center: FloatArray
    axes: FloatArray
    variances: FloatArray
    is_rough: bool = False

    @classmethod
    def from_rows(cls, features: FloatArray) -> Self:
        """Decompose a sample of `features`. A wide table gets only its leading axes."""
        (center, rows), width = _sample_rows(features, _MAX_ROW_COUNT), features.shape[1]
        # On a tall table, all axes save more passes than they cost.
        if width <= _MAX_EXACT_WIDTH or width**2 <= _LEADING_AXIS_COUNT * len(rows):
            variances, axes = _find_all_axes(rows)
        else:
            variances, axes = _find_leading_axes(rows, _LEADING_AXIS_COUNT)
            variances = np.append(variances, np.full(width, variances[0]))
        return cls(center, copy_aligned(axes), pack_floats(np.append(variances, 1)))

    @classmethod
    def estimate_roughly(cls, features: FloatArray) -> Self:
        """Return a few leading axes if the other directions are alike, or else `from_rows`."""
        if (width := features.shape[1]) > 2 * _ROUGH_AXIS_COUNT and len(features) > width:
            center, rows = _sample_rows(features, _ROUGH_ROW_COUNT)
            variances, axes = _find_leading_axes(rows, _ROUGH_AXIS_COUNT)
            total = float(np.vecdot(rows, rows).mean())
            remainder = (total - variances.sum()) / (width - len(axes))
            if remainder > _MIN_REMAINDER_SHARE * total / width:
                variances = np.concatenate([variances, np.full(width, remainder), [1]])
                return cls(center, copy_aligned(axes), pack_floats(variances), is_rough=True)
        return cls.from_rows(features)

    def convert_gradient(self, gradient: FloatArray) -> FloatArray:
        """Map a gradient by the weights to the gradient by the coordinates."""
        centered = copy_aligned(gradient[:, :-1] - gradient[:, -1:] * self.center)
        parts = [self._project_rows(centered)]
        if len(self.axes) < len(self.center):
            add_combinations(-parts[0], self.axes, centered)
            parts.append(centered)
        return np.hstack([*parts, gradient[:, -1:]])

    def build_weights(self, coordinates: FloatArray) -> FloatArray:
        """Map `coordinates` to weights. Those of the features must be orthogonal to the axes."""
        along_axes, remainder = (
            coordinates[:, : len(self.axes)],
            coordinates[:, len(self.axes) : -1],
        )
        shape = len(coordinates), len(self.center)
        weights = copy_aligned(remainder if remainder.size else np.zeros(shape, np.float32))
        add_combinations(pack_floats(along_axes), self.axes, weights)
        return np.column_stack([weights, coordinates[:, -1] - weights @ self.center])

    def _project_rows(self, rows: FloatArray) -> FloatArray:
        coordinates = np.zeros((len(rows), len(self.axes)), np.float32)
        add_inner_products(rows, self.axes, coordinates)
        return coordinates


def _sample_rows(features: FloatArray, max_row_count: int) -> tuple[FloatArray, FloatArray]:
    """Return the mean of a sample, and its centered rows."""
    indices = np.sort(np.random.default_rng(0).permutation(len(features))[:max_row_count])
    rows = expand_floats(features.take(indices, axis=0))
    center = np.full(len(rows), 1 / len(rows), np.float32) @ rows
    rows -= center
    return center, rows


def _find_all_axes(rows: FloatArray) -> tuple[FloatArray, FloatArray]:
    covariance = rows.T @ rows / len(rows)
    # In float32, one feature of a far larger scale would hide the variances of all others.
    if covariance.diagonal().max() > len(covariance) * np.median(covariance.diagonal()):
        covariance = covariance.astype(np.float64)
    variances, axes = eigh(covariance, driver="evd", check_finite=False)
    rounding_error = 8 * np.finfo(covariance.dtype).eps * max(variances[-1], 1)
    return np.maximum(variances, rounding_error), axes.T


def _find_leading_axes(rows: FloatArray, axis_count: int) -> tuple[FloatArray, FloatArray]:
    """Run subspace iteration (Halko et al., 2011)."""
    basis = np.random.default_rng(0).standard_normal((rows.shape[1], axis_count), np.float32)
    for _ in range(2):
        basis = qr(rows.T @ (rows @ basis), mode="economic", check_finite=False)[0]
    variances, axes = _find_all_axes(rows @ basis)
    return variances, axes @ basis.T
