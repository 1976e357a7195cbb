"""Logistic regression on a `PooledTable`."""

import numpy as np
from scipy.linalg import eigh
from scipy.linalg.lapack import spotrf, strtri

from lattice_exchange.models.compilation import (
    Matrices,
    Matrix,
    MutableMatrix,
    Scalar,
    Vector,
    compile_kernel,
)
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.valuation.estimation.surrogates.pooled_table import (
    InputBlocks,
    PooledTable,
    compute_penalized_loss,
)
from lattice_exchange.valuation.market.synthetic_table import get_quantization_step
from lattice_exchange.valuation.statistics.solver import Preconditioner, minimize_objective

# In nats a row. The solver's error is then below the sampling error of the synthetic rows.
_LOSS_TOLERANCE = 1e-4
_DAMPING = np.float32(0.02)
# Below this, relative to the second moment, the penalty's diagonal suffices as a preconditioner.
_MAX_WEAK_PENALTY = 1e-2
# A stronger one only scales the weights, until they vanish beside the float32 biases.
_MAX_STRONG_PENALTY = 100.0


def fit_table(
    table: PooledTable,
    weights: FloatArray,
    class_shares: FloatArray,
    linear_term: FloatArray,
    penalty: FloatArray,
    second_moment: FloatArray,
) -> FloatArray:
    """Minimize `compute_penalized_loss`. This overwrites `weights`, `penalty` and `second_moment`.

    Args:
        weights: The initial ones, for classes of equal frequency.
        class_shares: Each class's share of the loss.
        second_moment: That of the table. See `QuantizedTable`.
    """
    strength = (penalty.diagonal() / second_moment.diagonal())[:-1].min()
    penalty /= max(strength / _MAX_STRONG_PENALTY, 1)
    eigenbasis = _diagonalize_penalty(penalty, second_moment)
    step = get_quantization_step(len(penalty) - 1)
    return _minimize_loss(weights, class_shares, *eigenbasis, linear_term, penalty, *table, step)


def _diagonalize_penalty(
    penalty: FloatArray, second_moment: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return a basis that whitens `second_moment`, after the diagonal of `penalty` in it."""
    factor, status = spotrf(second_moment.T, lower=True, overwrite_a=True)
    if status:
        raise LatticeError(ErrorCode.NUMERICAL_FAILURE, "a second moment is not positive definite")
    basis = strtri(factor, lower=True, overwrite_c=True)[0].T
    if (diagonal := _find_weak_diagonal(penalty, basis)) is not None:
        return diagonal, basis
    eigenvalues, rotation = eigh(basis.T @ penalty @ basis, driver="evd", check_finite=False)
    return eigenvalues, basis @ rotation


@compile_kernel
def _find_weak_diagonal(penalty: Matrix, basis: Matrix) -> FloatArray | None:
    """Transform only the diagonal of `penalty`. Return None if it is too strong for that."""
    diagonal = np.zeros(len(basis), np.float32)
    for row in range(len(basis)):
        for column in range(len(basis)):
            diagonal[column] += penalty[row, row] * basis[row, column] ** 2
    return diagonal if diagonal.max() < _MAX_WEAK_PENALTY else None


@compile_kernel
def _minimize_loss(
    weights: MutableMatrix,
    class_shares: Vector,
    feature_values: Vector,
    feature_vectors: Matrix,
    linear_term: Matrix,
    penalty: Matrix,
    inputs: InputBlocks,
    masses: Matrices,
    step: Scalar,
) -> FloatArray:
    for label, share in enumerate(class_shares):
        weights[label, -1] += np.log(share)
    preconditioner = Preconditioner(feature_values, feature_vectors, _DAMPING * class_shares)
    arguments = linear_term, penalty, inputs, masses, step
    solution, next_step = minimize_objective(
        compute_penalized_loss, arguments, weights, preconditioner, _LOSS_TOLERANCE
    )
    return solution + next_step
