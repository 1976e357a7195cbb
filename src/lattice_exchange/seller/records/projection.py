"""Applies the public transform so that each stored row is a function of its own record alone.

A BLAS product orders its sums by a row's index and by the row count. The exchange chooses the
transform, and an ill-conditioned one magnifies that rounding, so one more record would change many
other rows and exceed the sketch's sensitivity. Here both operands are rounded to integers whose
sums of products are exact in float64, so the order of summation has no effect.
"""

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.datasets.transform import MAX_ROW_NORM, PublicTransform, quantize_rows
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

_SIGNIFICAND_BITS = 53


class ExactProjection:
    """A `PublicTransform` with operands of at least 20 bits. No finite record makes it fail.

    Raises:
        LatticeError: `transform` has a NaN or infinite value.
    """

    def __init__(self, transform: PublicTransform) -> None:
        if not (np.isfinite(transform.mean).all() and np.isfinite(transform.projection).all()):
            raise LatticeError(ErrorCode.NON_FINITE_VALUE, "the schema's transform is not finite")
        sum_bits = (transform.input_width - 1).bit_length()
        self._operand_limit = 2.0 ** ((_SIGNIFICAND_BITS - sum_bits) // 2)
        self._mean = transform.mean.astype(np.float64)
        self._weights = transform.projection.astype(np.float64)
        self._feature_scales = self._round_rows(self._weights).T

    def quantize_features(self, features: FloatArray) -> NDArray[np.int8]:
        """Return the table rows of float32 `features`, of shape (row_count, input_width)."""
        operands = features - self._mean
        operands *= self._feature_scales
        row_scales = self._round_rows(operands)
        rows = operands @ self._weights
        # A row with an entry above MAX_ROW_NORM is scaled down anyway, and must fit float32 first.
        largest_entries = np.maximum(np.abs(rows).max(axis=1, keepdims=True), 1)
        rows *= np.minimum(row_scales, MAX_ROW_NORM / largest_entries)
        return quantize_rows(rows)

    def _round_rows(self, matrix: FloatArray) -> FloatArray:
        """Replace each row of `matrix` with integers, and return the column of their scales."""
        scales: FloatArray = np.abs(matrix).max(axis=1, keepdims=True) / self._operand_limit
        matrix /= np.where(scales > 0, scales, 1)
        np.rint(matrix, out=matrix)
        return scales
