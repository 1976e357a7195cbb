"""Arrays as integer codes with one step for each row, so that a node can hold every profile."""

import math
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.models.compilation import Matrix, compile_kernel
from lattice_exchange.protocol.arrays import FloatArray

_MIN_ROW_RANGE = 1e-20

CodeType = type[np.signedinteger]


class QuantizedRows(NamedTuple):
    """The last axis is one row. `steps` has the value of one unit of each row's codes."""

    codes: NDArray[np.signedinteger]
    steps: FloatArray

    @classmethod
    def from_values(cls, values: FloatArray, code_type: CodeType) -> Self:
        """Round `values`. Each row's largest magnitude gets the largest code."""
        steps = np.abs(values).max(axis=-1, initial=_MIN_ROW_RANGE) / np.iinfo(code_type).max
        codes = np.rint(values / steps[..., None]).astype(code_type, order="C")
        return cls(codes, steps.astype(np.float32))

    def restore_values(self) -> FloatArray:
        """Return the rounded values as float32."""
        values = self.codes.astype(np.float32)
        values *= self.steps[..., None]
        return values


class QuantizedTriangles(NamedTuple):
    """Like `QuantizedRows`, for the lower triangles of square matrices, stored row after row."""

    codes: NDArray[np.signedinteger]
    steps: FloatArray

    @classmethod
    def from_matrices(cls, matrices: FloatArray, code_type: CodeType) -> Self:
        """Round the lower triangles of the last two axes of `matrices`."""
        codes, steps = QuantizedRows.from_values(np.tril(matrices), code_type)
        return cls(np.ascontiguousarray(codes[..., *np.tril_indices(codes.shape[-1])]), steps)

    def restore_matrices(self) -> FloatArray:
        """Return the rounded matrices as float32, with zeros above the diagonal."""
        *shape, size = self.steps.shape
        codes = self.codes.astype(np.float32).reshape(math.prod(shape), -1)
        return _fill_triangles(codes, self.steps.reshape(-1, size)).reshape(*shape, size, size)


@compile_kernel
def _fill_triangles(codes: Matrix, steps: Matrix) -> FloatArray:
    count, size = steps.shape
    matrices = np.zeros((count, size, size), np.float32)
    for index in range(count):
        for row in range(size):
            source, target = codes[index][row * (row + 1) // 2 :], matrices[index, row]
            step = steps[index, row]
            for column in range(row + 1):
                target[column] = step * source[column]
    return matrices
