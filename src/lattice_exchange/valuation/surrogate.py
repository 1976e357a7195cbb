"""Logistic regression trained on class Gaussians instead of rows.

Under a Gaussian, the logits are Gaussian too, so the expected loss is an integral over class space
whatever the dimension. Stein's lemma turns the same quadrature into the gradient.
"""

import functools
from dataclasses import dataclass

import numpy as np
from scipy.special import ndtri

from lattice_exchange.models.logistic import append_bias_column, compute_summed_loss
from lattice_exchange.models.network import compute_log_softmax
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.valuation.moments import ClassMoments

_POINT_COUNT = 192
_MAX_ITERATION_COUNT = 60
_HISTORY_LENGTH = 8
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
    """Return the mean expected cross-entropy, its gradient, and its Hessian in the logits."""
    class_count = len(weights)
    identity = np.eye(class_count, dtype=np.float32)
    shares, slopes = moments.shares, np.ascontiguousarray(weights[:, :-1])
    means = append_bias_column(moments.means)
    cross_covariances = slopes @ moments.covariances
    logit_covariances = (cross_covariances @ slopes.T).astype(np.float64)
    jitter = 1e-5 * (1 + logit_covariances.max())
    factors = np.linalg.cholesky(logit_covariances + jitter * identity).astype(np.float32)
    logits = factors @ _get_quadrature_points(class_count)
    logits += (means @ weights.T)[:, :, None]
    log_probabilities = compute_log_softmax(logits, axis=1)
    probabilities = np.exp(np.maximum(log_probabilities, -30))
    expected = probabilities.mean(axis=2)
    hessians = expected[:, :, None] * identity
    hessians -= probabilities @ probabilities.transpose(0, 2, 1) / _POINT_COUNT
    hessians *= shares[:, None, None]
    gradient = ((expected - identity).T * shares) @ means
    gradient[:, :-1] += (hessians @ cross_covariances).sum(axis=0)
    loss = -float(shares @ np.einsum("ccq->c", log_probabilities)) / _POINT_COUNT
    return loss, gradient, hessians.sum(axis=0)


def train_surrogate(
    moments: ClassMoments,
    rows: ObservedRows,
    initial_weights: FloatArray,
    *,
    row_weight: float = 1.0,
) -> FloatArray:
    """Minimize the penalized loss on `rows` plus the rows that `moments` stand for.

    The solver is L-BFGS from a Kronecker-factored Hessian, and typically needs 10 to 20 gradients.

    Args:
        row_weight: The weight of one of `rows`, relative to one count of `moments`.

    Raises:
        LatticeError: `numerical_failure` if the weights are not finite.
    """
    total_count = float(moments.counts.sum()) + row_weight * len(rows.labels)
    gaussian_share, row_share = float(moments.counts.sum()) / total_count, row_weight / total_count
    penalty = rows.penalty / total_count

    def evaluate(weights: FloatArray) -> tuple[float, FloatArray, FloatArray]:
        loss, gradient, hessian = compute_gaussian_loss(weights, moments)
        row_loss, row_gradient = compute_summed_loss(weights, rows.inputs, rows.labels)
        penalty_gradient = weights @ penalty
        return (
            gaussian_share * loss + row_share * row_loss + np.vdot(penalty_gradient, weights) / 2,
            gaussian_share * gradient + row_share * row_gradient + penalty_gradient,
            hessian,
        )

    weights = initial_weights.astype(np.float32)
    loss, gradient, hessian = evaluate(weights)
    feature_inverse = _invert_second_moment(moments, penalty)
    class_counts = moments.counts + row_weight * np.bincount(rows.labels, minlength=len(weights))
    damping = np.diag(0.1 * (class_counts + 1) / total_count).astype(np.float32)
    history: list[tuple[FloatArray, FloatArray]] = []
    for _ in range(_MAX_ITERATION_COUNT):
        class_inverse = np.linalg.inv(hessian + damping)
        step = -_apply_inverse_hessian(gradient, history, class_inverse, feature_inverse)
        decrement = -float(np.vdot(step, gradient))
        if not decrement > 2 * _LOSS_TOLERANCE:
            break
        # The quadrature loss and the Stein gradient agree only approximately, so the line search
        # only rejects steps that clearly overshoot.
        for _ in range(8):
            new_loss, new_gradient, hessian = evaluate(weights + step)
            if new_loss <= loss + 2e-3:
                break
            step *= 0.3
        if np.vdot(step, new_gradient - gradient) > 0:
            history = [*history[1 - _HISTORY_LENGTH :], (step, new_gradient - gradient)]
        weights, loss, gradient = weights + step, new_loss, new_gradient
    if not np.isfinite(weights).all():
        raise LatticeError(ErrorCode.NUMERICAL_FAILURE, "surrogate training diverged")
    return weights


def _apply_inverse_hessian(
    gradient: FloatArray,
    history: list[tuple[FloatArray, FloatArray]],
    class_inverse: FloatArray,
    feature_inverse: FloatArray,
) -> FloatArray:
    """Run the two-loop recursion (Nocedal, 1980) on (step, gradient change) pairs."""
    direction = gradient.copy()
    coefficients = []
    for step, change in reversed(history):
        curvature = np.vdot(step, change)
        coefficients.append((np.vdot(step, direction) / curvature, curvature))
        direction -= coefficients[-1][0] * change
    direction = class_inverse @ direction @ feature_inverse
    for (step, change), (coefficient, curvature) in zip(history, coefficients[::-1], strict=True):
        direction += (coefficient - np.vdot(change, direction) / curvature) * step
    return direction


def _invert_second_moment(moments: ClassMoments, penalty: FloatArray) -> FloatArray:
    means = append_bias_column(moments.means)
    second_moment = (means.T * moments.shares) @ means + len(means) * penalty
    second_moment[:-1, :-1] += moments.compute_within_covariance()
    return np.linalg.inv(second_moment).astype(np.float32)


@functools.cache
def _get_quadrature_points(class_count: int) -> FloatArray:
    """Return fixed antithetic, stratified standard normal points of shape (class_count, count)."""
    rng = np.random.default_rng(0)
    half_count = _POINT_COUNT // 2
    quantiles = ndtri((np.arange(half_count) + 0.5) / half_count)
    points = rng.permuted(np.tile(quantiles, (class_count, 1)), axis=1)
    if class_count < half_count:
        points = np.linalg.solve(np.linalg.cholesky(points @ points.T / half_count), points)
    return np.hstack([points, -points]).astype(np.float32)
