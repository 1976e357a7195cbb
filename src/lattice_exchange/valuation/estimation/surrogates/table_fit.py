"""Logistic regression on a `PooledTable`.

A class's curvature lies at its own rows. So the initial Hessian of L-BFGS has a block for each
class, with the inputs' covariance about that class's mean (journal/many-classes.md).
"""

import numpy as np
from scipy.linalg import eigh
from scipy.linalg.lapack import spotrf, strtri

from lattice_exchange.models.compilation import (
    Matrices,
    Matrix,
    MutableMatrix,
    Scalar,
    Vector,
    compile_helper,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.kernels import (
    add_combinations,
    add_inner_products,
    add_multiple,
    compute_inner_product,
)
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.valuation.estimation.surrogates.pooled_table import (
    InputBlocks,
    PooledTable,
    compute_class_means,
    compute_penalized_loss,
)
from lattice_exchange.valuation.market.synthetic_table import get_quantization_step
from lattice_exchange.valuation.statistics.solver import (
    finish_recursion,
    minimize_objective,
    start_recursion,
)

# In nats a row. The solver's error is then below the sampling error of the synthetic rows.
# That error grows with the number of weights, so beyond this many the tolerance grows too.
_LOSS_TOLERANCE, _BASE_WEIGHT_COUNT, _TOLERANCE_EXPONENT = 1e-4, 2_000, 2
# The root mean square by which the first step may change any class's logit.
_MAX_FIRST_STEP = 3.0
_MAX_STEP_FACTOR = 9.0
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
    """Minimize `compute_penalized_loss`. This overwrites `weights` and `penalty`.

    Args:
        weights: The initial ones, for classes of equal frequency.
        class_shares: Each class's share of the loss.
        second_moment: That of the table. See `QuantizedTable`.
    """
    strength = (penalty.diagonal() / second_moment.diagonal())[:-1].min()
    penalty /= max(strength / _MAX_STRONG_PENALTY, 1)
    means = second_moment[-1, :-1]
    covariance = second_moment[:-1, :-1] - np.outer(means, means / second_moment[-1, -1])
    eigenbasis = _diagonalize_penalty(pack_floats(penalty[:-1, :-1]), covariance)
    step = get_quantization_step(len(penalty) - 1)
    return _minimize_loss(weights, class_shares, *eigenbasis, linear_term, penalty, *table, step)


def _diagonalize_penalty(
    penalty: FloatArray, covariance: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return a basis that whitens `covariance`, after the diagonal of `penalty` in it."""
    factor, status = spotrf(covariance.T, lower=True, overwrite_a=True)
    if status:
        raise LatticeError(ErrorCode.NUMERICAL_FAILURE, "a covariance is not positive definite")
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


@compile_helper
def _whiten_gradient(gradient: FloatArray, centers: FloatArray, basis: FloatArray) -> FloatArray:
    """Return the gradient in the slopes of whitened inputs, about each class's center."""
    slopes, whitened = np.empty_like(centers), np.zeros_like(centers)
    for label in range(len(centers)):
        for column in range(centers.shape[1]):
            offset = gradient[label, -1] * centers[label, column]
            slopes[label, column] = gradient[label, column] - offset
    add_combinations(slopes, basis, whitened)
    return whitened


@compile_kernel
def _compute_step(
    gradient: Matrix,
    history: Matrices,
    curvatures: Vector,
    feature_values: Vector,
    feature_vectors: Matrix,
    damping: Vector,
    centers: Matrix,
) -> FloatArray:
    flat_direction, factors = start_recursion(gradient, history)
    direction, bias_scales = flat_direction.reshape(gradient.shape), 1 / (curvatures + damping)
    scales = np.empty_like(centers)
    for label, curvature in enumerate(curvatures + damping):
        for column, value in enumerate(feature_values):
            scales[label, column] = np.float32(1) / (curvature + max(value, np.float32(0)))
    whitened = _whiten_gradient(direction, centers, feature_vectors) * scales
    biases = direction[:, -1] * bias_scales
    if len(history):
        change = history[-1, 1].reshape(gradient.shape)
        values = _whiten_gradient(change, centers, feature_vectors).ravel()
        norm = compute_inner_product(values * values, scales.ravel())
        norm += np.sum(change[:, -1] ** 2 * bias_scales)
        factor = min(factors[-1, 1] / norm, _MAX_STEP_FACTOR)
    else:
        # The diagonal ignores that one class's loss is another's gain.
        length = np.sqrt((np.sum(whitened * whitened, axis=1) + biases * biases).max())
        factor = min(1 - 1 / len(centers), _MAX_FIRST_STEP / (length + 1e-20))
    slopes, step = np.zeros_like(centers), np.zeros_like(gradient)
    add_inner_products(whitened, feature_vectors, slopes)
    for label in range(len(centers)):
        add_multiple(factor, slopes[label], step[label, :-1])
        offset = compute_inner_product(slopes[label], centers[label])
        step[label, -1] = factor * (biases[label] - offset)
    return finish_recursion(step, history, factors)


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
    centers = compute_class_means(inputs, masses, step)[: len(weights), : len(feature_values)]
    preconditioner = feature_values, feature_vectors, _DAMPING * class_shares, centers.copy()
    arguments = linear_term, penalty, inputs, masses, step
    tolerance = _LOSS_TOLERANCE * max(weights.size / _BASE_WEIGHT_COUNT, 1) ** _TOLERANCE_EXPONENT
    solution, next_step = minimize_objective(
        compute_penalized_loss, arguments, weights, _compute_step, preconditioner, tolerance
    )
    return solution + next_step
