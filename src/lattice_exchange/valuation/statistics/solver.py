"""L-BFGS for logistic regression from a Kronecker-factored Hessian, in 10 to 20 gradients."""

from collections.abc import Callable

import numpy as np

from lattice_exchange.models.compilation import (
    Matrices,
    Matrix,
    Vector,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.kernels import add_combinations, add_inner_products
from lattice_exchange.protocol.arrays import FloatArray

Eigenbasis = tuple[FloatArray, FloatArray]

_MAX_BACKTRACK_COUNT = 6
_MAX_ITERATION_COUNT = 40
_HISTORY_LENGTH = 10
_DAMPING = 0.2
_MAX_LOSS_RISE = 2e-3
# Stop when the quadratic model promises less than this many nats a row.
_LOSS_TOLERANCE = 2e-5


def minimize_objective(
    compute_objective: Callable[[FloatArray], tuple[float, FloatArray, FloatArray]],
    initial_weights: FloatArray,
    *,
    feature_basis: Eigenbasis,
    class_shares: FloatArray,
) -> FloatArray:
    """Run L-BFGS from `initial_weights`, keeping the mean over the classes at zero.

    Args:
        compute_objective: Returns the loss, its gradient, and its Hessian in the logits.
        feature_basis: The eigenvalues and vectors of the penalty, relative to the second moment.
        class_shares: Each class's share of the loss. They damp that Hessian, which is singular.
    """
    weights = pack_floats(initial_weights - initial_weights.mean(axis=0))
    damping = np.diag(_DAMPING * class_shares).astype(np.float32)
    loss, gradient, hessian = compute_objective(weights)
    feature_values, feature_vectors = map(pack_floats, feature_basis)
    history, pair_count = np.empty((_MAX_ITERATION_COUNT, 2, weights.size), np.float32), 0
    for _ in range(_MAX_ITERATION_COUNT):
        pairs = history[:pair_count][-_HISTORY_LENGTH:]
        step = _compute_step(
            pack_floats(gradient),
            pairs,
            pack_floats(hessian + damping),
            feature_values,
            feature_vectors,
        )
        decrement = -float(np.vdot(step, gradient))
        if not decrement > 2 * _LOSS_TOLERANCE:
            break
        # The Stein gradient is closer to the truth than the quadrature loss, and not exactly its
        # derivative. So the search accepts a small rise in loss, and tests the slope instead.
        for _ in range(_MAX_BACKTRACK_COUNT):
            new_loss, new_gradient, hessian = compute_objective(weights + step)
            if new_loss < loss + _MAX_LOSS_RISE and np.vdot(step, new_gradient + gradient) < 0:
                break
            step *= 0.3
        else:
            break
        if np.vdot(step, change := new_gradient - gradient) > 0:
            history[pair_count] = step.ravel(), change.ravel()
            pair_count += 1
        weights, loss, gradient = weights + step, new_loss, new_gradient
    return weights


@compile_kernel
def _rotate_weights(weights: Vector, class_vectors: Matrix, feature_vectors: Matrix) -> FloatArray:
    shape = len(class_vectors), len(feature_vectors)
    combined, rotated = np.zeros(shape, np.float32), np.zeros(shape, np.float32)
    add_combinations(class_vectors.T.copy(), weights.reshape(shape), combined)
    add_combinations(combined, feature_vectors, rotated)
    return rotated


@compile_kernel
def _compute_step(
    gradient: Matrix,
    history: Matrices,
    class_hessian: Matrix,
    feature_values: Vector,
    feature_vectors: Matrix,
) -> FloatArray:
    """Run the two-loop recursion (Nocedal, 1980) on the (step, gradient change) pairs of `history`.

    The initial Hessian is (class Hessian) x (second moment) + (identity) x (penalty). It is
    diagonal in the class Hessian's eigenvectors and the generalized eigenvectors of the others.
    """
    direction, coefficients = gradient.flatten(), np.empty(len(history), np.float32)
    for index in range(len(history) - 1, -1, -1):
        step, change = history[index, 0], history[index, 1]
        coefficients[index] = (step @ direction) / (step @ change)
        direction = direction - coefficients[index] * change
    class_values, eigenvectors = np.linalg.eigh(class_hessian)
    class_vectors = np.ascontiguousarray(eigenvectors)
    curvatures, ratio = np.empty_like(gradient), 0.0
    for label, feature in np.ndindex(gradient.shape):
        class_value = max(float(class_values[label]), 1e-9)
        curvatures[label, feature] = class_value + max(float(feature_values[feature]), 0.0)
    if len(history):
        step, change = history[-1, 0], history[-1, 1]
        rotated = _rotate_weights(change, class_vectors, feature_vectors)
        ratio = np.sum(rotated * rotated / curvatures) / (step @ change)
    rotated = _rotate_weights(direction, class_vectors, feature_vectors)
    combined, restored = np.zeros_like(gradient), np.zeros_like(gradient)
    add_combinations(class_vectors, rotated / (np.float32(max(ratio, 1)) * curvatures), combined)
    add_inner_products(combined, feature_vectors, restored)
    direction = restored.ravel()
    for index in range(len(history)):
        step, change = history[index, 0], history[index, 1]
        direction = (
            direction + (coefficients[index] - (change @ direction) / (step @ change)) * step
        )
    restored = direction.reshape(gradient.shape)
    centered: FloatArray = restored.sum(axis=0) / np.float32(len(gradient)) - restored
    return centered
