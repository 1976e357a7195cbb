"""The affine map from table rows to the inputs of a privately trained network.

Clipping and noise are isotropic, so the coordinates in which they apply decide what a given privacy
cost can learn. A pilot's plan chooses them from public values.
"""

import math
from dataclasses import dataclass, replace
from typing import Self

import numpy as np

from lattice_exchange.models.network import (
    Architecture,
    InputRows,
    get_residual_weights,
    split_layers,
)
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

TABLE_RMS_NORM = 96.0
_UNIT = 1024
# With rows of norm 127 or less and 256 columns, every partial sum is an integer below 2**24. The
# float32 product is then exact, so no row's rounding depends on the other rows of its batch.
_MAX_COEFFICIENT = 8 * _UNIT
_DTYPE = np.dtype("<i2")
# A float16's bits, sign-extended, shifted and masked, are a float32 of 2**-112 times its value.
_FLOAT16_SHIFT, _FLOAT16_MASK, _FLOAT16_FACTOR = 13, ~0x7000_0000, 2.0**112


def get_input_scale(dimension: int) -> float:
    """Return the factor from table units to model inputs of unit within-class variance."""
    return math.sqrt(dimension) / TABLE_RMS_NORM


@dataclass(frozen=True)
class InputMap:
    """`inputs = rows @ matrix / 1024 + offsets`, in table units. Both arrays hold integers.

    Attributes:
        residual_scale: The factor of the stored residuals. It is not part of the encoding.
    """

    matrix: FloatArray
    offsets: FloatArray
    residual_scale: float = 0.0

    @classmethod
    def from_center(cls, center: FloatArray, matrix: FloatArray) -> Self:
        """Round the map `(inputs - center) @ matrix` on model inputs."""
        offsets = -center @ matrix / get_input_scale(len(matrix))
        return cls._from_coefficients(np.rint(np.vstack([matrix * _UNIT, offsets])))

    @classmethod
    def decode(cls, encoded: bytes, dimension: int, residual_scale: float = 0.0) -> Self:
        """Read the result of `encode`. No bytes are the identity.

        Raises:
            LatticeError: `invalid_request` if `encoded` has another length.
        """
        encoded = encoded or cls.from_center(np.zeros(dimension), np.eye(dimension)).encode()
        if len(encoded) != (byte_count := (dimension + 1) * dimension * _DTYPE.itemsize):
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"input_map must have {byte_count} bytes, got {len(encoded)}",
            )
        coefficients = np.frombuffer(encoded, _DTYPE).reshape(-1, dimension)
        return replace(cls._from_coefficients(coefficients), residual_scale=residual_scale)

    @classmethod
    def _from_coefficients(cls, coefficients: FloatArray | IntArray) -> Self:
        bounded = np.clip(coefficients, -_MAX_COEFFICIENT, _MAX_COEFFICIENT).astype(np.float32)
        return cls(bounded[:-1], bounded[-1])

    def encode(self) -> bytes:
        """Return the matrix and then the offsets, as little-endian 16-bit integers."""
        return np.vstack([self.matrix, self.offsets]).astype(_DTYPE).tobytes()

    def map_rows(self, rows: IntArray | FloatArray, residuals: FloatArray) -> InputRows:
        """Return the network's inputs for `rows` in table units and their stored `residuals`."""
        inputs: FloatArray = rows.astype(np.float32) @ self.matrix
        inputs += _UNIT * self.offsets
        inputs *= np.float32(get_input_scale(len(self.matrix)) / _UNIT)
        return InputRows(inputs, _scale_residuals(residuals, self.residual_scale))

    def fold_parameters(self, parameters: FloatArray, architecture: Architecture) -> FloatArray:
        """Return the parameters of the same network on unmapped model inputs."""
        folded = parameters.copy()
        weights, biases = split_layers(folded, architecture)[0]
        biases += get_input_scale(len(self.matrix)) * self.offsets @ weights
        weights[:] = self.matrix @ weights / _UNIT
        get_residual_weights(folded, architecture)[:] *= self.residual_scale
        return folded

    def unfold_parameters(self, folded: FloatArray, architecture: Architecture) -> FloatArray:
        """Invert `fold_parameters`."""
        parameters = folded.astype(np.float64)
        weights, biases = split_layers(parameters, architecture)[0]
        weights[:] = np.linalg.lstsq(self.matrix / _UNIT, weights)[0]
        biases -= get_input_scale(len(self.matrix)) * self.offsets @ weights
        get_residual_weights(parameters, architecture)[:] /= self.residual_scale
        return parameters


def _scale_residuals(residuals: FloatArray, scale: float) -> FloatArray:
    """Return the float32 product. NumPy's float16 cast branches, and would be 40% of a step."""
    if residuals.dtype != np.float16:
        return np.asarray(np.multiply(residuals, scale, dtype=np.float32))
    bits = residuals.view(np.int16).astype(np.int32)
    bits <<= _FLOAT16_SHIFT
    bits &= _FLOAT16_MASK
    values = bits.view(np.float32)
    values *= np.float32(_FLOAT16_FACTOR * scale)
    return values
