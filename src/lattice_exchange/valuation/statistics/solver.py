"""L-BFGS for logistic regression from a Kronecker-factored Hessian, in 10 to 20 gradients."""

from collections.abc import Callable

import numpy as np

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
    weights: FloatArray = (initial_weights - initial_weights.mean(axis=0)).astype(np.float32)
    damping = np.diag(_DAMPING * class_shares).astype(np.float32)
    loss, gradient, hessian = compute_objective(weights)
    history: list[tuple[FloatArray, FloatArray]] = []
    for _ in range(_MAX_ITERATION_COUNT):
        step = -_apply_inverse_hessian(
            gradient, history, np.linalg.eigh(hessian + damping), feature_basis
        )
        step -= step.mean(axis=0)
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
        if np.vdot(step, new_gradient - gradient) > 0:
            history = [*history[1 - _HISTORY_LENGTH :], (step, new_gradient - gradient)]
        weights, loss, gradient = weights + step, new_loss, new_gradient
    return weights


def _apply_inverse_hessian(
    gradient: FloatArray,
    history: list[tuple[FloatArray, FloatArray]],
    class_basis: Eigenbasis,
    feature_basis: Eigenbasis,
) -> FloatArray:
    """Run the two-loop recursion (Nocedal, 1980) on (step, gradient change) pairs.

    The initial Hessian is (class Hessian) x (second moment) + (identity) x (penalty). It is
    diagonal in the class Hessian's eigenvectors and the generalized eigenvectors of the others.
    """
    direction: FloatArray = gradient.copy()
    coefficients = []
    for step, change in reversed(history):
        curvature = np.vdot(step, change)
        coefficients.append((np.vdot(step, direction) / curvature, curvature))
        direction -= coefficients[-1][0] * change
    (class_values, class_vectors), (feature_values, feature_vectors) = class_basis, feature_basis
    curvatures = np.maximum(class_values, 1e-9)[:, None] + np.maximum(feature_values, 0)
    if history:
        step, change = history[-1]
        rotated_change = class_vectors.T @ change @ feature_vectors
        curvatures *= max(1, np.sum(rotated_change**2 / curvatures) / np.vdot(step, change))
    direction = class_vectors.T @ direction @ feature_vectors / curvatures
    direction = class_vectors @ direction @ feature_vectors.T
    for (step, change), (coefficient, curvature) in zip(history, coefficients[::-1], strict=True):
        direction += (coefficient - np.vdot(change, direction) / curvature) * step
    return np.asarray(direction)
