"""A source's log density of features, up to a constant that depends on the dimension."""

from dataclasses import dataclass
from typing import Self

import numpy as np
from scipy.linalg import cholesky
from scipy.linalg.lapack import strtri

from lattice_exchange.models.column_blocks import (
    BLOCK_ROW_COUNT,
    BlockedRows,
    apply_layer,
    apply_triangular_layer,
    pad_layer,
)
from lattice_exchange.models.compilation import (
    Matrices,
    Matrix,
    allocate_buffer,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.kernels import find_maxima
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.statistics.moments import ClassMoments
from lattice_exchange.valuation.statistics.quantized_arrays import QuantizedTriangles
from lattice_exchange.valuation.statistics.sketch import MIN_VARIANCE


@dataclass(frozen=True)
class SiteDensity:
    """One Gaussian per class, with a shared covariance.

    Attributes:
        whitening: The inverse lower Cholesky factor of that covariance.
        class_layer: From whitened rows to each class's log density, less their quadratic term.
    """

    whitening: QuantizedTriangles
    class_layer: FloatArray

    @classmethod
    def from_moments(cls, moments: ClassMoments) -> Self:
        """Build the density of the classes present in `moments`."""
        triangle = QuantizedTriangles.from_matrices(compute_whitening(moments).T, np.int16)
        whitening, is_present = triangle.restore_matrices().T, moments.counts > 0
        means = moments.means[is_present] @ whitening
        offsets = np.log(moments.shares[is_present]) - np.vecdot(means, means) / 2
        offsets += np.log(np.diag(whitening)).sum()
        return cls(triangle, pack_floats(np.vstack([means.T, offsets])))

    def compute_log_density(self, rows: BlockedRows) -> FloatArray:
        """Return the log density of each row under its most likely class."""
        layer = np.zeros((rows.dimension + 1, rows.dimension), np.float32)
        layer[:-1] = self.whitening.restore_matrices().T
        densities = _compute_log_densities(rows.blocks, layer, self.class_layer)
        return densities.ravel()[: rows.row_count]


def compute_whitening(moments: ClassMoments) -> FloatArray:
    """Return the inverse upper Cholesky factor of the classes' shared covariance."""
    covariance = moments.compute_within_covariance()
    floor = MIN_VARIANCE + 1e-6 * float(np.trace(covariance))
    factor = cholesky(covariance + floor * np.eye(len(covariance), dtype=np.float32))
    return pack_floats(strtri(factor)[0])


@compile_kernel
def _compute_log_densities(
    blocks: Matrices, whitening_layer: Matrix, class_layer: Matrix
) -> FloatArray:
    first, second = pad_layer(whitening_layer, 1.0), pad_layer(class_layer, 1.0)
    whitened = allocate_buffer(first.shape[1], BLOCK_ROW_COUNT)
    joint = allocate_buffer(second.shape[1], BLOCK_ROW_COUNT)
    densities = np.full((len(blocks), BLOCK_ROW_COUNT), -np.inf, np.float32)
    for index in range(len(blocks)):
        apply_triangular_layer(first, blocks[index], whitened)
        apply_layer(second, whitened, joint)
        find_maxima(joint[: class_layer.shape[1]], densities[index])
        for column in range(len(whitened)):
            for row in range(BLOCK_ROW_COUNT):
                densities[index, row] -= np.float32(0.5) * whitened[column, row] ** 2
    return densities
