"""The public transform from encoder features to the integer rows that sellers commit."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

MAX_DIMENSION = 256
# Further columns of a wide encoder add more privacy noise than signal (journal/wide-features.md).
PROJECTED_DIMENSION = 128
MAX_ROW_NORM = 127
WITHIN_CLASS_RMS_NORM = 96.0
# Well-separated classes would put every row outside MAX_ROW_NORM at the nominal scale.
MAX_TOTAL_RMS_NORM = 112.0

_MAX_FLOAT16 = float(np.finfo(np.float16).max)
_RESIDUAL_BLOCK_ROW_COUNT = 256
# A row of 2**14 such operands has a norm of 2**32 or less, which bounds every partial sum of its
# product with a unit vector. With 18 fractional bits, that fits the 53 bits of float64.
_ROW_UNIT, _MAX_ROW_OPERAND, _BASIS_UNIT = 2.0**13, 2.0**25, 2.0**18
_MIN_SHRINKAGE = 0.005
_RANK_TOLERANCE = 1e-3
_MIN_RELATIVE_DEVIATION = 1e-3


@dataclass(frozen=True)
class PublicTransform:
    """An affine map into table units, in which the reference set's classes are isotropic.

    Attributes:
        mean: Shape (input_width,), float32.
        projection: Shape (input_width, dimension), float32. The leading columns span the
            differences between class means, in order of decreasing separation.
        column_scales: Shape (input_width,). The factors that standardize the features, or None for
            a schema of release 0.1.0.
    """

    mean: FloatArray
    projection: FloatArray
    column_scales: FloatArray | None = None

    @property
    def input_width(self) -> int:
        """The number of encoder features."""
        return int(self.projection.shape[0])

    @property
    def dimension(self) -> int:
        """The number of table columns."""
        return int(self.projection.shape[1])

    @property
    def has_dropped_columns(self) -> bool:
        """Whether a table row holds less than its record, so that sellers store both."""
        return self.dimension < self.input_width

    @property
    def residual_width(self) -> int:
        """The number of columns of `compute_residuals`."""
        return self.input_width if self.has_dropped_columns else 0

    def compute_residuals(self, features: FloatArray) -> FloatArray:
        """Return the float32 part of finite `features` that `project_rows` drops.

        Both products have fixed-point operands and are exact in float64, so each row of the result
        depends on its own record alone, whatever the transform.
        """
        if not self.has_dropped_columns:
            return np.empty((len(features), 0), np.float32)
        scales, basis = self._residual_coordinates
        residuals = np.empty(features.shape, np.float32)
        for start in range(0, len(features), _RESIDUAL_BLOCK_ROW_COUNT):
            block = slice(start, start + _RESIDUAL_BLOCK_ROW_COUNT)
            rows = np.subtract(features[block], self.mean, dtype=np.float64)
            rows *= scales * _ROW_UNIT
            np.rint(rows.clip(-_MAX_ROW_OPERAND, _MAX_ROW_OPERAND, out=rows), out=rows)
            rows -= np.rint(rows @ basis) @ basis.T
            np.divide(rows, _ROW_UNIT, out=residuals[block], casting="same_kind")
        return residuals

    def approximate_residuals(self, features: FloatArray) -> FloatArray:
        """Return `compute_residuals` with the rounding errors of float32, several times faster."""
        if not self.has_dropped_columns:
            return self.compute_residuals(features)
        scales, basis = (array.astype(np.float32) for array in self._residual_coordinates)
        limit = _MAX_ROW_OPERAND / _ROW_UNIT
        rows: FloatArray = np.subtract(features, self.mean, dtype=np.float32)
        rows *= scales
        rows.clip(-limit, limit, out=rows)
        rows -= rows @ basis @ basis.T
        return rows

    def encode_full_width_rows(self, features: FloatArray) -> NDArray[np.float16]:
        """Return `compute_residuals` as a seller stores it beside each table row."""
        residuals = self.compute_residuals(features)
        return residuals.clip(-_MAX_FLOAT16, _MAX_FLOAT16, out=residuals).astype(np.float16)

    def fold_residual_weights(self, weights: FloatArray) -> FloatArray:
        """Return the weights on centered features that equal `weights` on their residuals."""
        if not len(weights):
            return np.zeros((self.input_width, weights.shape[1]))
        scales, basis = self._residual_coordinates
        return np.asarray(scales[:, None] * (weights - basis @ (basis.T @ weights)))

    def get_feature_scales(self) -> FloatArray:
        """Return the factors that standardize the features. A constant feature's is zero."""
        return self._residual_coordinates[0]

    @cached_property
    def _residual_coordinates(self) -> tuple[FloatArray, FloatArray]:
        """Factors that bring features of any unit near 1, and the table's orthonormal basis."""
        projection = self.projection.astype(np.float64)
        if self.column_scales is None:
            # Roughly a multiple of the true scales (journal/full-width-pilots.md).
            scales = np.linalg.norm(projection, axis=1)
        else:
            scales = np.nan_to_num(self.column_scales).astype(np.float64)
        basis = np.linalg.qr(projection / np.where(scales > 0, scales, 1)[:, None])[0]
        return scales, np.rint(basis * _BASIS_UNIT) / _BASIS_UNIT

    def project_rows(self, features: FloatArray) -> FloatArray:
        """Map `features` of shape (row_count, input_width) to unclipped table units."""
        if features.ndim != 2 or features.shape[1] != self.input_width:
            raise LatticeError(
                ErrorCode.WRONG_WIDTH,
                f"features must have shape (row_count, {self.input_width}), got {features.shape}",
            )
        with np.errstate(over="ignore", invalid="ignore"):
            rows: FloatArray = (features - self.mean) @ self.projection
        return rows


def quantize_rows(rows: FloatArray) -> NDArray[np.int8]:
    """Round `rows` in table units to integers whose Euclidean norm is at most MAX_ROW_NORM.

    A row outside the bound is scaled towards the origin.

    Raises:
        LatticeError: `rows` has a NaN or infinite value.
    """
    norms = np.sqrt(np.einsum("ij,ij->i", rows, rows, dtype=np.float64))
    if not np.isfinite(norms).all():
        raise LatticeError(ErrorCode.NON_FINITE_VALUE, "features are not finite in table units")
    # Rounding adds dimension / 12 to the squared norm on average, with a deviation below
    # MAX_ROW_NORM. This radius leaves room for both, so few rows need the second pass.
    radius = np.sqrt(MAX_ROW_NORM**2 - rows.shape[1] / 12 - MAX_ROW_NORM)
    scaled = rows * (radius / np.maximum(norms, radius)).astype(np.float32)[:, None]
    rounded = np.rint(scaled)
    is_outside = np.einsum("ij,ij->i", rounded, rounded) > MAX_ROW_NORM**2
    # Truncation never increases a norm.
    rounded[is_outside] = np.trunc(scaled[is_outside])
    quantized: NDArray[np.int8] = rounded.astype(np.int8)
    return quantized


def fit_transform(
    features: FloatArray, labels: IntArray, *, max_dimension: int | None = None
) -> PublicTransform:
    """Fit the public transform on a reference set.

    Columns are standardized and projected on the class-mean directions plus the leading
    within-class principal components. The pooled within-class covariance is then whitened, with
    shrinkage towards the identity. Directions without variance are dropped.

    Args:
        features: Shape (row_count, input_width). `input_width` may exceed `row_count`.
        labels: Shape (row_count,), class indices.
        max_dimension: Upper bound on the number of table columns. By default, features
            that fit a table are kept whole, and wider ones get `PROJECTED_DIMENSION` columns.

    Raises:
        LatticeError: The reference set is not finite or has no within-class variance.
    """
    if max_dimension is None:
        max_dimension = MAX_DIMENSION if features.shape[1] <= MAX_DIMENSION else PROJECTED_DIMENSION
    if not 1 <= max_dimension <= MAX_DIMENSION:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"max_dimension must be in [1, {MAX_DIMENSION}], got {max_dimension}",
        )
    if len(features) == 0:
        raise LatticeError(ErrorCode.EMPTY_DATASET, "the reference set has no rows")
    if not np.isfinite(features).all():
        raise LatticeError(ErrorCode.NON_FINITE_VALUE, "the reference set has non-finite features")
    mean = features.mean(axis=0, dtype=np.float64)
    column_scales = _compute_column_scales(features)
    standardized = (features - mean) * column_scales
    classes, class_indices = np.unique(labels, return_inverse=True)
    class_means = np.stack([standardized[labels == label].mean(axis=0) for label in classes])
    residuals = standardized - class_means[class_indices]
    if np.sqrt(np.mean(residuals**2)) < 1e-9:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST, "the reference set has no variance within any class"
        )

    projection = _select_basis(residuals, class_means, max_dimension)
    projection = projection @ _compute_whitening(residuals @ projection)
    projection = projection @ np.linalg.svd(class_means @ projection)[2].T
    projection *= min(
        WITHIN_CLASS_RMS_NORM / _compute_rms_norm(residuals @ projection),
        MAX_TOTAL_RMS_NORM / _compute_rms_norm(standardized @ projection),
    )
    return PublicTransform(
        mean=mean.astype(np.float32),
        projection=(column_scales[:, None] * projection).astype(np.float32),
        column_scales=column_scales.astype(np.float32),
    )


def _compute_column_scales(features: FloatArray) -> FloatArray:
    """Return each column's inverse deviation: bounded, and zero for a constant column."""
    deviations = features.std(axis=0, dtype=np.float64)
    is_varying = features.max(axis=0) > features.min(axis=0)
    scales = np.zeros_like(deviations)
    if is_varying.any():
        floor = _MIN_RELATIVE_DEVIATION * np.median(deviations[is_varying])
        scales[is_varying] = 1 / np.maximum(deviations[is_varying], floor)
    return np.asarray(scales)


def _select_basis(residuals: FloatArray, class_means: FloatArray, dimension: int) -> FloatArray:
    """Return at most `dimension` orthonormal columns, class-mean directions first."""
    mean_directions = _find_principal_directions(class_means)[:, :dimension]
    remainder = residuals - (residuals @ mean_directions) @ mean_directions.T
    min_singular_value = _RANK_TOLERANCE * np.linalg.norm(residuals) / np.sqrt(min(residuals.shape))
    other_directions = _find_principal_directions(remainder, float(min_singular_value))
    return np.hstack([mean_directions, other_directions])[:, :dimension]


def _find_principal_directions(rows: FloatArray, min_singular_value: float = 1e-6) -> FloatArray:
    """Return the right singular vectors of `rows` as columns, through the smaller Gram matrix."""
    is_wide = rows.shape[1] > rows.shape[0]
    eigenvalues, eigenvectors = np.linalg.eigh(rows @ rows.T if is_wide else rows.T @ rows)
    threshold = max(min_singular_value**2, 1e-12 * eigenvalues[-1])
    kept_indices = np.flatnonzero(eigenvalues > threshold)[::-1][:MAX_DIMENSION]
    directions: FloatArray = eigenvectors[:, kept_indices]
    if is_wide:
        directions = rows.T @ directions / np.sqrt(eigenvalues[kept_indices])
    return directions


def _compute_whitening(residuals: FloatArray) -> FloatArray:
    """Return the inverse root of the covariance of `residuals`, after shrinkage."""
    row_count, dimension = residuals.shape
    eigenvalues, eigenvectors = np.linalg.eigh(residuals.T @ residuals / row_count)
    # The smallest sample eigenvalues are biased downwards as dimension / row_count grows.
    shrinkage = max(_MIN_SHRINKAGE, (dimension / row_count) ** 2)
    whitening: FloatArray = eigenvectors / np.sqrt(eigenvalues + shrinkage * eigenvalues.mean())
    return whitening


def _compute_rms_norm(rows: FloatArray) -> float:
    return float(np.linalg.norm(rows) / np.sqrt(len(rows)))
