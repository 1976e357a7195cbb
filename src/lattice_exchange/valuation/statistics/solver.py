"""L-BFGS for logistic regression, and a step from a Kronecker-factored initial Hessian."""

import inspect
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from lattice_exchange.models.compilation import (
    Matrices,
    Matrix,
    Vector,
    compile_helper,
    compile_inline,
    compile_kernel,
)
from lattice_exchange.models.kernels import (
    add_combinations,
    add_inner_products,
    add_multiple,
    center_classes,
    compute_inner_product,
)
from lattice_exchange.protocol.arrays import FloatArray

_MAX_BACKTRACK_COUNT = 6
_MAX_ITERATION_COUNT = 40
_HISTORY_LENGTH = 10
_MAX_LOSS_RISE = 2e-3
_BACKTRACK_FACTOR = np.float32(0.3)


class Preconditioner(NamedTuple):
    """The constant parts of the initial Hessian.

    Attributes:
        feature_values: With `feature_vectors`, the eigendecomposition of the penalty relative to
            the inputs' second moment.
        damping: Added to the diagonal of the Hessian in the logits, which is singular.
    """

    feature_values: FloatArray
    feature_vectors: FloatArray
    damping: FloatArray


@compile_inline
def minimize_objective(
    compute_objective: Callable[..., tuple[float, FloatArray, FloatArray]],
    arguments: tuple[object, ...],
    initial_weights: FloatArray,
    compute_step: Callable[..., FloatArray],
    preconditioner: tuple[FloatArray, ...],
    loss_tolerance: float,
) -> tuple[FloatArray, FloatArray]:
    """Run L-BFGS from `initial_weights`, keeping the mean over the classes at zero.

    Args:
        compute_objective: From the weights and `arguments` to the loss, its gradient, and its
            curvature in the logits. Arrays are contiguous float32.
        compute_step: Takes the gradient, the history, that curvature and `preconditioner`.
        loss_tolerance: Stop when the next step promises a smaller decrease.

    Returns:
        The last weights that were evaluated, and that next step, or zeros.
    """
    weights = initial_weights.copy()
    center_classes(weights)
    loss, gradient, hessian = compute_objective(weights, *arguments)
    history, pair_count = np.empty((_MAX_ITERATION_COUNT, 2, weights.size), np.float32), 0
    for _ in range(_MAX_ITERATION_COUNT):
        pairs = history[max(pair_count - _HISTORY_LENGTH, 0) : pair_count]
        step = compute_step(gradient, pairs, hessian, *preconditioner)
        slope = compute_inner_product(step.ravel(), gradient.ravel())
        if not slope < -2 * loss_tolerance:
            return weights, step if slope < 0 else np.zeros_like(step)
        # The Stein gradient is closer to the truth than the quadrature loss, and not exactly its
        # derivative. So the search accepts a small rise in loss, and tests the slope instead.
        for _ in range(_MAX_BACKTRACK_COUNT):
            new_loss, new_gradient, hessian = compute_objective(weights + step, *arguments)
            new_slope = compute_inner_product(step.ravel(), new_gradient.ravel())
            if new_loss < loss + _MAX_LOSS_RISE and slope + new_slope < 0:
                break
            step, slope = _BACKTRACK_FACTOR * step, _BACKTRACK_FACTOR * slope
        else:
            break
        if new_slope > slope:
            history[pair_count].fill(0)
            add_multiple(1, step.ravel(), history[pair_count, 0])
            add_multiple(1, (new_gradient - gradient).ravel(), history[pair_count, 1])
            pair_count += 1
        weights, loss, gradient = weights + step, new_loss, new_gradient
    return weights, np.zeros_like(weights)


minimize_python_objective = inspect.unwrap(minimize_objective)
"""The same function in the interpreter, for an objective that is not compiled."""


@compile_helper
def start_recursion(gradient: FloatArray, history: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Run the first of two loops (Nocedal, 1980) on the (step, gradient change) pairs of `history`.

    Returns:
        The flat direction to precondition, and each pair's coefficient and curvature.
    """
    direction, factors = -gradient.ravel(), np.empty((len(history), 2), np.float32)
    for index in range(len(history) - 1, -1, -1):
        curvature = compute_inner_product(history[index, 0], history[index, 1])
        coefficient = compute_inner_product(history[index, 0], direction) / curvature
        add_multiple(-coefficient, history[index, 1], direction)
        factors[index, 0], factors[index, 1] = coefficient, curvature
    return direction, factors


@compile_helper
def finish_recursion(step: FloatArray, history: FloatArray, factors: FloatArray) -> FloatArray:
    """Run the second loop on the preconditioned direction `step`, and return it."""
    for index in range(len(history)):
        overlap = compute_inner_product(history[index, 1], step.ravel()) / factors[index, 1]
        add_multiple(factors[index, 0] - overlap, history[index, 0], step.ravel())
    center_classes(step)
    return step


@compile_helper
def _rotate_weights(
    weights: FloatArray, class_rotation: FloatArray, feature_vectors: FloatArray
) -> FloatArray:
    shape = len(class_rotation), len(feature_vectors)
    combined, rotated = np.zeros(shape, np.float32), np.zeros(shape, np.float32)
    add_combinations(class_rotation, weights.reshape(shape), combined)
    add_combinations(combined, feature_vectors, rotated)
    return rotated


@compile_kernel
def compute_kronecker_step(
    gradient: Matrix,
    history: Matrices,
    class_hessian: Matrix,
    feature_values: Vector,
    feature_vectors: Matrix,
    damping: Vector,
) -> FloatArray:
    """Return the step of L-BFGS for a `Preconditioner`.

    The initial Hessian is (class Hessian) x (second moment) + (identity) x (penalty). It is
    diagonal in the class Hessian's eigenvectors and the generalized eigenvectors of the others.
    """
    direction, factors = start_recursion(gradient, history)
    class_values, eigenvectors = np.linalg.eigh(class_hessian + np.diag(damping))
    rotation, scales = np.ascontiguousarray(eigenvectors.T), np.empty_like(gradient)
    for label, class_value in enumerate(class_values):
        for feature in range(len(feature_values)):
            value = max(class_value, np.float32(1e-9)) + max(feature_values[feature], np.float32(0))
            scales[label, feature] = np.float32(1) / value
    if len(history):
        change = _rotate_weights(history[-1, 1], rotation, feature_vectors).ravel()
        ratio = compute_inner_product(change * change, scales.ravel()) / factors[-1, 1]
        direction = direction / max(ratio, np.float32(1))
    rotated = _rotate_weights(direction, rotation, feature_vectors).ravel() * scales.ravel()
    combined, step = np.zeros_like(gradient), np.zeros_like(gradient)
    add_combinations(rotation.T.copy(), rotated.reshape(step.shape), combined)
    add_inner_products(combined, feature_vectors, step)
    return finish_recursion(step, history, factors)
