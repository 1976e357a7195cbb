"""Logistic regression trained on class Gaussians instead of rows.

Under a Gaussian, the logits are Gaussian too, so the expected loss is an integral over class space
whatever the dimension. Stein's lemma turns the same quadrature into the gradient. Its cost is cubic
in the class count, so for hundreds of classes a sample of rows replaces it.
"""

import functools
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from scipy.linalg import eigh
from scipy.special import ndtri

from lattice_exchange.models.compilation import pack_floats
from lattice_exchange.models.logistic import append_bias_column, compute_summed_loss
from lattice_exchange.models.network import compute_softmax_pair
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.valuation.statistics.gaussian import draw_gaussian_rows
from lattice_exchange.valuation.statistics.moments import ClassMoments
from lattice_exchange.valuation.statistics.solver import (
    Preconditioner,
    compute_kronecker_step,
    minimize_python_objective,
)

_POINTS_PER_CLASS = 16
_MIN_POINT_COUNT = 192
_MAX_POINT_COUNT = 512
_MAX_QUADRATURE_CLASS_COUNT, _SAMPLED_ROWS_PER_CLASS = 128, 128
_DAMPING = 0.2
# In nats a row.
_LOSS_TOLERANCE = 2e-5

LossTerms = tuple[float, FloatArray, FloatArray]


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


def compute_gaussian_loss(weights: FloatArray, moments: ClassMoments) -> LossTerms:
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


def _build_sampled_loss(moments: ClassMoments) -> Callable[[FloatArray], LossTerms]:
    """Return `compute_gaussian_loss` as a function of the weights, on antithetic rows."""
    class_count, dimension = moments.means.shape
    shape = (class_count, _SAMPLED_ROWS_PER_CLASS // 2, dimension)
    normals = np.random.default_rng(0).standard_normal(shape, np.float32)
    labels = np.repeat(np.arange(class_count), _SAMPLED_ROWS_PER_CLASS)
    normals = np.concatenate([normals, -normals], axis=1).reshape(-1, dimension)
    inputs = append_bias_column(draw_gaussian_rows(moments, labels, normals))
    row_weights = pack_floats(moments.shares[labels] / _SAMPLED_ROWS_PER_CLASS)
    targets = labels, np.arange(len(labels))

    def compute_loss(weights: FloatArray) -> LossTerms:
        probabilities, log_probabilities = compute_softmax_pair(weights @ inputs.T)
        errors = probabilities * row_weights
        hessian = np.diag(errors.sum(axis=1)) - errors @ probabilities.T
        errors[targets] -= row_weights
        return -float(log_probabilities[targets] @ row_weights), errors @ inputs, hessian

    return compute_loss


def train_surrogate(
    moments: ClassMoments, rows: ObservedRows, initial_weights: FloatArray
) -> FloatArray:
    """Minimize the penalized loss on `rows` plus the rows that `moments` stand for.

    Raises:
        LatticeError: `numerical_failure` if the weights are not finite.
    """
    total_count = float(moments.counts.sum()) + len(rows.labels)
    gaussian_share, row_share = float(moments.counts.sum()) / total_count, 1 / total_count
    penalty = rows.penalty / total_count
    compute_loss = (
        functools.partial(compute_gaussian_loss, moments=moments)
        if len(initial_weights) <= _MAX_QUADRATURE_CLASS_COUNT
        else _build_sampled_loss(moments)
    )

    def compute_objective(weights: FloatArray) -> LossTerms:
        loss, gradient, hessian = compute_loss(weights)
        row_loss, row_gradient = compute_summed_loss(weights, rows.inputs[:, :-1], rows.labels)
        penalty_gradient = weights @ penalty
        return (
            gaussian_share * loss + row_share * row_loss + np.vdot(penalty_gradient, weights) / 2,
            pack_floats(gaussian_share * gradient + row_share * row_gradient + penalty_gradient),
            pack_floats(hessian),
        )

    row_counts = np.bincount(rows.labels, minlength=len(initial_weights))
    eigenbasis = eigh(penalty, _compute_second_moment(moments), check_finite=False)
    damping = _DAMPING * (moments.counts + row_counts + 1) / total_count
    preconditioner = Preconditioner(*map(pack_floats, (*eigenbasis, damping)))
    weights: FloatArray = minimize_python_objective(
        compute_objective,
        (),
        pack_floats(initial_weights),
        compute_kronecker_step,
        preconditioner,
        _LOSS_TOLERANCE,
    )[0]
    return weights


def _compute_second_moment(moments: ClassMoments) -> FloatArray:
    means = append_bias_column(moments.means)
    second_moment: FloatArray = (means.T * moments.shares) @ means
    second_moment[:-1, :-1] += moments.compute_within_covariance()
    return second_moment


@functools.cache
def _get_quadrature_points(class_count: int) -> FloatArray:
    """Return fixed antithetic, stratified standard normal points of shape (class_count, count)."""
    rng = np.random.default_rng(0)
    half_count = min(max(_MIN_POINT_COUNT, _POINTS_PER_CLASS * class_count), _MAX_POINT_COUNT) // 2
    quantiles = ndtri((np.arange(half_count) + 0.5) / half_count)
    points = rng.permuted(np.tile(quantiles, (class_count, 1)), axis=1)
    points = np.linalg.solve(np.linalg.cholesky(points @ points.T / half_count), points)
    return np.hstack([points, -points]).astype(np.float32)
