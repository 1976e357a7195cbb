"""Logistic regression trained on class Gaussians instead of rows.

Under a Gaussian, the logits are Gaussian too, so the expected loss is an integral over class space
whatever the dimension. Stein's lemma turns the same quadrature into the gradient. Its cost is cubic
in the class count, so for hundreds of classes a sample of rows replaces it. A class without rows
has a logit, but no integral.
"""

import functools
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from scipy.linalg import eigh
from scipy.special import ndtri

from lattice_exchange.models.compilation import (
    Matrix,
    MutableMatrix,
    Vector,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.kernels import compute_probabilities, normalize_logits
from lattice_exchange.models.logistic import append_bias_column, compute_summed_loss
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
# In nats a row. The quadrature's own error grows with the classes.
_MIN_LOSS_TOLERANCE, _LOSS_TOLERANCE_PER_CLASS = 2e-5, 2e-6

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


def _build_gaussian_loss(moments: ClassMoments) -> Callable[[FloatArray], LossTerms]:
    """Return the mean expected cross-entropy of the weights, its gradient and its logits' Hessian.

    The function raises `numerical_failure` if the weights are not finite.
    """
    labels, class_count = np.flatnonzero(moments.counts), len(moments.counts)
    shares, input_covariances = moments.shares[labels], moments.covariances[labels]
    means, points = append_bias_column(moments.means[labels]), _get_quadrature_points(class_count)
    identity, half_count = np.eye(class_count, dtype=np.float32), points.shape[1]
    point_weights = np.full(2 * half_count, 1 / (2 * half_count), np.float32)
    # One class at a time keeps these in the processor's cache.
    logits, probabilities = np.empty((2, class_count, 2 * half_count), np.float32)

    def compute_loss(weights: FloatArray) -> LossTerms:
        slopes = np.ascontiguousarray(weights[:, :-1])
        cross_covariances = slopes @ input_covariances
        covariances = (cross_covariances @ slopes.T).astype(np.float64)
        if not np.isfinite(scale := np.einsum("cii->ci", covariances).max()):
            raise LatticeError(ErrorCode.NUMERICAL_FAILURE, "surrogate training diverged")
        np.einsum("cii->ci", covariances)[:] += 1e-5 * (1 + scale)
        factors = np.linalg.cholesky(covariances).astype(np.float32)
        centers = pack_floats(means @ weights.T)
        losses, expected, hessians = np.empty_like(shares), centers.copy(), np.empty_like(factors)
        for index, label in enumerate(labels):
            _fill_antithetic_logits(centers[index], factors[index] @ points, logits)
            normalize_logits(logits, probabilities)
            losses[index] = -logits[label] @ point_weights
            np.matmul(probabilities, point_weights, out=expected[index])
            np.matmul(probabilities, probabilities.T, out=hessians[index])
        hessians *= -point_weights[0] * shares[:, None, None]
        np.einsum("cii->ci", hessians)[:] += shares[:, None] * expected
        gradient = ((expected - identity[labels]).T * shares) @ means
        stacked = cross_covariances.reshape(-1, slopes.shape[1])
        gradient[:, :-1] += hessians.reshape(-1, class_count).T @ stacked
        return float(shares @ losses), gradient, hessians.sum(axis=0)

    return compute_loss


@compile_kernel
def _fill_antithetic_logits(centers: Vector, deviations: Matrix, logits: MutableMatrix) -> None:
    half_count = deviations.shape[1]
    for label, center in enumerate(centers):
        sums, differences = logits[label], logits[label][half_count:]
        for point in range(half_count):
            sums[point] = center + deviations[label, point]
        for point in range(half_count):
            differences[point] = center - deviations[label, point]


def _build_sampled_loss(moments: ClassMoments) -> Callable[[FloatArray], LossTerms]:
    """Like `_build_gaussian_loss`, on antithetic rows."""
    listed_labels, dimension = np.flatnonzero(moments.counts), moments.means.shape[1]
    shape = (len(listed_labels), _SAMPLED_ROWS_PER_CLASS // 2, dimension)
    normals = np.random.default_rng(0).standard_normal(shape, np.float32)
    labels = np.repeat(listed_labels, _SAMPLED_ROWS_PER_CLASS)
    normals = np.concatenate([normals, -normals], axis=1).reshape(-1, dimension)
    inputs = append_bias_column(draw_gaussian_rows(moments, labels, normals))
    row_weights = pack_floats(moments.shares[labels] / _SAMPLED_ROWS_PER_CLASS)
    targets = labels, np.arange(len(labels))

    def compute_loss(weights: FloatArray) -> LossTerms:
        probabilities, log_probabilities = compute_probabilities(weights @ inputs.T)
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
    has_quadrature = len(initial_weights) <= _MAX_QUADRATURE_CLASS_COUNT
    compute_loss = (_build_gaussian_loss if has_quadrature else _build_sampled_loss)(moments)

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
        max(_MIN_LOSS_TOLERANCE, _LOSS_TOLERANCE_PER_CLASS * len(initial_weights)),
    )[0]
    return weights


def _compute_second_moment(moments: ClassMoments) -> FloatArray:
    means = append_bias_column(moments.means)
    second_moment: FloatArray = (means.T * moments.shares) @ means
    second_moment[:-1, :-1] += moments.compute_within_covariance()
    return second_moment


@functools.cache
def _get_quadrature_points(class_count: int) -> FloatArray:
    """Return stratified standard normal points of shape (class_count, count), one of each pair."""
    rng = np.random.default_rng(0)
    half_count = min(max(_MIN_POINT_COUNT, _POINTS_PER_CLASS * class_count), _MAX_POINT_COUNT) // 2
    quantiles = ndtri((np.arange(half_count) + 0.5) / half_count)
    points = rng.permuted(np.tile(quantiles, (class_count, 1)), axis=1)
    points = np.linalg.solve(np.linalg.cholesky(points @ points.T / half_count), points)
    return pack_floats(points)
