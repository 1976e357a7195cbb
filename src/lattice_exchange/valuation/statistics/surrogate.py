"""Logistic regression trained on class Gaussians instead of rows.

Under a Gaussian, the logits are Gaussian too, so the expected loss is an integral over class space
whatever the dimension. Stein's lemma turns the same quadrature into the gradient.
"""

import functools
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from scipy.linalg import eigh
from scipy.special import ndtri

from lattice_exchange.models.logistic import append_bias_column, compute_summed_loss
from lattice_exchange.models.network import compute_softmax_pair
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.valuation.statistics.moments import ClassMoments

Eigenbasis = tuple[FloatArray, FloatArray]

_POINTS_PER_CLASS = 16
_MIN_POINT_COUNT = 192
_MAX_BACKTRACK_COUNT = 6
_MAX_ITERATION_COUNT = 40
_HISTORY_LENGTH = 10
_DAMPING = 0.2
_MAX_LOSS_RISE = 2e-3
# Stop when the quadratic model promises less than this many nats a row.
_LOSS_TOLERANCE = 2e-5


@dataclass(frozen=True)
class ObservedRows:
    """Rows held in the clear and the L2 penalty, in model-input units.

    Attributes:
        inputs: Shape (row_count, dimension + 1), with a bias column.
        penalty: Shape (dimension + 1, dimension + 1). Half the quadratic form of each class's
            weights is added to the summed loss.
    """

    inputs: FloatArray
    labels: IntArray
    penalty: FloatArray


def compute_gaussian_loss(
    weights: FloatArray, moments: ClassMoments
) -> tuple[float, FloatArray, FloatArray]:
    """Return the mean expected cross-entropy, its gradient, and its Hessian in the logits.

    Raises:
        LatticeError: `numerical_failure` if `weights` are not finite.
    """
    identity, shares = np.eye(len(weights), dtype=np.float32), moments.shares
    slopes, means = np.ascontiguousarray(weights[:, :-1]), append_bias_column(moments.means)
    cross_covariances = slopes @ moments.covariances
    covariances = (cross_covariances @ slopes.T).astype(np.float64)
    if not np.isfinite(covariances).all():
        raise LatticeError(ErrorCode.NUMERICAL_FAILURE, "surrogate training diverged")
    factors = np.linalg.cholesky(covariances + 1e-5 * (1 + covariances.max()) * identity)
    points = _get_quadrature_points(len(weights))
    logits = factors.astype(np.float32) @ points + (means @ weights.T)[:, :, None]
    probabilities, log_probabilities = compute_softmax_pair(logits, axis=1)
    loss = -float(shares @ np.einsum("ccq->cq", log_probabilities).mean(axis=1))

    expected = probabilities.mean(axis=2)
    hessians = expected[:, :, None] * identity
    hessians -= probabilities @ probabilities.transpose(0, 2, 1) / points.shape[1]
    hessians *= shares[:, None, None]
    gradient = ((expected - identity).T * shares) @ means
    gradient[:, :-1] += (hessians @ cross_covariances).sum(axis=0)
    return loss, gradient, hessians.sum(axis=0)


def train_surrogate(
    moments: ClassMoments,
    rows: ObservedRows,
    initial_weights: FloatArray,
    *,
    row_weight: float = 1.0,
    offsets: FloatArray | float = 0.0,
) -> FloatArray:
    """Minimize the penalized loss on `rows` plus the rows that `moments` stand for.

    The solver is L-BFGS from a Kronecker-factored Hessian, and typically needs 10 to 20 gradients.

    Args:
        row_weight: The weight of one of `rows`, relative to one count of `moments`.
        offsets: How far the optimum on the real rows is from the optimum on their Gaussians.

    Raises:
        LatticeError: `numerical_failure` if the weights are not finite.
    """
    total_count = float(moments.counts.sum()) + row_weight * len(rows.labels)
    gaussian_share, row_share = float(moments.counts.sum()) / total_count, row_weight / total_count
    penalty = rows.penalty / total_count

    def compute_objective(weights: FloatArray) -> tuple[float, FloatArray, FloatArray]:
        loss, gradient, hessian = compute_gaussian_loss(weights - offsets, moments)
        row_loss, row_gradient = compute_summed_loss(weights, rows.inputs, rows.labels)
        penalty_gradient = weights @ penalty
        return (
            gaussian_share * loss + row_share * row_loss + np.vdot(penalty_gradient, weights) / 2,
            gaussian_share * gradient + row_share * row_gradient + penalty_gradient,
            hessian,
        )

    row_counts = np.bincount(rows.labels, minlength=len(initial_weights))
    class_counts = moments.counts + row_weight * row_counts
    return _minimize_objective(
        compute_objective,
        (initial_weights - initial_weights.mean(axis=0)).astype(np.float32),
        feature_basis=eigh(penalty, _compute_second_moment(moments), check_finite=False),
        damping=np.diag(_DAMPING * (class_counts + 1) / total_count).astype(np.float32),
    )


def _minimize_objective(
    compute_objective: Callable[[FloatArray], tuple[float, FloatArray, FloatArray]],
    weights: FloatArray,
    *,
    feature_basis: Eigenbasis,
    damping: FloatArray,
) -> FloatArray:
    """Run L-BFGS from `weights`, keeping their mean over the classes at zero.

    Args:
        compute_objective: Returns the loss, its gradient, and its Hessian in the logits.
        damping: Added to that Hessian, which is singular.
    """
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


def _compute_second_moment(moments: ClassMoments) -> FloatArray:
    means = append_bias_column(moments.means)
    second_moment: FloatArray = (means.T * moments.shares) @ means
    second_moment[:-1, :-1] += moments.compute_within_covariance()
    return second_moment


@functools.cache
def _get_quadrature_points(class_count: int) -> FloatArray:
    """Return fixed antithetic, stratified standard normal points of shape (class_count, count)."""
    rng = np.random.default_rng(0)
    half_count = max(_MIN_POINT_COUNT, _POINTS_PER_CLASS * class_count) // 2
    quantiles = ndtri((np.arange(half_count) + 0.5) / half_count)
    points = rng.permuted(np.tile(quantiles, (class_count, 1)), axis=1)
    points = np.linalg.solve(np.linalg.cholesky(points @ points.T / half_count), points)
    return np.hstack([points, -points]).astype(np.float32)
