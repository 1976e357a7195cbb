"""Multinomial logistic regression. Weights have shape (class_count, dimension + 1), bias last."""

import numpy as np
from scipy.linalg import eigh, qr
from scipy.optimize import OptimizeResult, minimize

from lattice_exchange.models.compilation import Indices, Matrix, Vector, compile_kernel, pack_floats
from lattice_exchange.models.kernels import add_combinations, add_inner_products, normalize_logits
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

# Exact whitening costs the cube of the width: a minute at 6,144 (journal/interfaces.md).
_MAX_EXACTLY_WHITENED_WIDTH = 1_024
_WHITENED_DIRECTION_COUNT = 256
_MAX_WHITENED_ITERATION_COUNT = 500
# A block of rows stays in the second-level cache between its logits and its gradient.
_BLOCK_VALUE_COUNT, _MIN_BLOCK_ROW_COUNT = 2**16, 16
# scikit-learn's default `tol`, on the largest gradient of the mean loss.
_GRADIENT_TOLERANCE = 1e-4
_MAX_ACCEPTED_GRADIENT = 10 * _GRADIENT_TOLERANCE
# With less loss for each parameter the rows are nearly separable, and only the penalty selects the
# weights. With less penalty for each row, the tolerance is met before it does.
_MIN_LOSS_PER_PARAMETER, _MIN_PENALTY_PER_ROW = 3.0, 5 * _GRADIENT_TOLERANCE
# Weights that move the logits by less would vanish beside the float32 biases.
_MIN_LOGIT_DEVIATION = 1e-3


def append_bias_column(features: FloatArray) -> FloatArray:
    """Return `features` with a last column of ones."""
    return np.hstack([features, np.ones((len(features), 1), dtype=features.dtype)])


def compute_summed_loss(
    weights: FloatArray,
    features: FloatArray,
    labels: IntArray,
    row_weights: FloatArray | None = None,
) -> tuple[float, FloatArray]:
    """Return the summed cross-entropy of `features` and its float32 gradient."""
    row_weights = np.ones(len(labels)) if row_weights is None else row_weights
    if not features.shape == (len(labels), weights.shape[1] - 1) or len(row_weights) != len(labels):
        raise ValueError(f"shape mismatch: {features.shape=}, {labels.shape=}, {weights.shape=}")
    if not 0 <= labels.min() <= labels.max() < len(weights):
        raise ValueError(f"labels must be in [0, {len(weights)})")
    arrays = map(pack_floats, (weights[:, :-1], weights[:, -1], features, row_weights))
    loss, gradient, bias_gradient = _sum_losses(labels.astype(np.int64), *arrays)
    return loss, np.column_stack([gradient, bias_gradient])


@compile_kernel
def _sum_losses(
    labels: Indices, weights: Matrix, biases: Vector, features: Matrix, row_weights: Vector
) -> tuple[float, FloatArray, FloatArray]:
    loss, gradient = 0.0, np.zeros(weights.shape, np.float32)
    bias_gradient = np.zeros(len(biases), np.float32)
    block_row_count = _MIN_BLOCK_ROW_COUNT * (
        1 + _BLOCK_VALUE_COUNT // (_MIN_BLOCK_ROW_COUNT * features.shape[1])
    )
    for start in range(0, len(features), block_row_count):
        block = features[start : start + block_row_count]
        logits = np.empty((len(biases), len(block)), np.float32)
        for label in range(len(biases)):
            logits[label].fill(biases[label])
        add_inner_products(weights, block, logits)
        errors, block_weights = np.empty_like(logits), row_weights[start:]
        normalize_logits(logits, errors)
        for row in range(len(block)):
            errors[labels[start + row], row] -= 1
            loss -= block_weights[row] * logits[labels[start + row], row]
        for label in range(len(biases)):
            total = np.float32(0)
            for row in range(len(block)):
                errors[label, row] *= block_weights[row]
                total += errors[label, row]
            bias_gradient[label] += total
        add_combinations(errors, block, gradient)
    return loss, gradient, bias_gradient


def get_effective_penalty(l2_penalty: float, class_count: int) -> float:
    """Return the softmax penalty that equals scikit-learn's, which fits 2 classes by 1 logit."""
    return 2 * l2_penalty if class_count == 2 else l2_penalty


def train_logistic(
    features: FloatArray,
    labels: IntArray,
    class_count: int,
    *,
    l2_penalty: float,
    row_weights: FloatArray | None = None,
) -> FloatArray:
    """Return the only fit of a `LogisticTrainer`."""
    return LogisticTrainer(features, labels, class_count).fit_weights(l2_penalty, row_weights)


class LogisticTrainer:
    """Fits of one table. They share its principal axes, along which L-BFGS whitens the features."""

    def __init__(self, features: FloatArray, labels: IntArray, class_count: int) -> None:
        self._center = pack_floats(features.mean(axis=0, dtype=float))
        self._features, self._labels = pack_floats(features - self._center), labels
        self._class_counts = np.bincount(labels, minlength=class_count)
        self._variances, self._axes = _find_principal_axes(self._features)

    def fit_weights(
        self,
        l2_penalty: float,
        row_weights: FloatArray | None = None,
        *,
        must_converge: bool = False,
    ) -> FloatArray:
        """Minimize the summed cross-entropy plus `l2_penalty / 2` times the squared weights.

        A penalty so strong that it only scales the weights is lowered, to keep them resolvable.

        Raises:
            LatticeError: `numerical_failure` if the fit `must_converge`, and does not.
        """
        row_count = len(self._labels)
        penalty = get_effective_penalty(l2_penalty, len(self._class_counts))
        penalty = min(penalty, self._compute_max_penalty(row_weights))
        weights, result = self._fit_whitened(penalty, row_weights)
        has_converged = result.nit < _MAX_WHITENED_ITERATION_COUNT and np.isfinite(result.fun)
        is_determined = (
            penalty >= _MIN_PENALTY_PER_ROW * row_count
            or result.fun * row_count >= _MIN_LOSS_PER_PARAMETER * weights.size
        )
        if not (has_converged and is_determined):
            unwhitened_weights, result = self._fit_unwhitened(penalty, row_weights)
            if np.abs(result.jac).max() <= _MAX_ACCEPTED_GRADIENT:
                weights = unwhitened_weights
            elif must_converge and not has_converged:
                raise LatticeError(
                    ErrorCode.NUMERICAL_FAILURE,
                    f"logistic regression does not converge on train with {l2_penalty=:g}",
                )
        weights[:, -1] -= weights[:, :-1] @ self._center
        return weights

    def _compute_max_penalty(self, row_weights: FloatArray | None) -> float:
        """Under a strong penalty, the weights are the gradient at zero divided by the penalty."""
        zeros = np.zeros((len(self._class_counts), self._features.shape[1] + 1))
        gradient = compute_summed_loss(zeros, self._features, self._labels, row_weights)[1]
        deviation = float(np.std(gradient[:, :-1] @ self._features.T, dtype=float))
        return max(deviation / _MIN_LOGIT_DEVIATION, 1.0)

    def _compute_penalized_loss(
        self, weights: FloatArray, penalty: float, row_weights: FloatArray | None
    ) -> tuple[float, FloatArray]:
        loss, gradient = compute_summed_loss(weights, self._features, self._labels, row_weights)
        gradient[:, :-1] += penalty * weights[:, :-1]
        return loss + penalty / 2 * float(np.sum(weights[:, :-1] ** 2, dtype=float)), gradient

    def _fit_unwhitened(
        self, penalty: float, row_weights: FloatArray | None
    ) -> tuple[FloatArray, OptimizeResult]:
        """Run L-BFGS in scikit-learn's coordinates, from its start and to its tolerance.

        Where many models meet the tolerance, the solver's path selects one. A whitened path gives
        directions of small variance large weights, and so a far worse model.
        """
        (row_count, width), class_count = self._features.shape, len(self._class_counts)
        # scikit-learn fits two classes by one logit.
        outputs = np.array([[-0.5], [0.5]]) if class_count == 2 else np.eye(class_count)

        def build_weights(parameters: FloatArray) -> FloatArray:
            weights: FloatArray = outputs @ parameters.reshape(-1, width + 1)
            weights[:, -1] += weights[:, :-1] @ self._center
            return weights

        def compute_objective(parameters: FloatArray) -> tuple[float, FloatArray]:
            weights = build_weights(parameters)
            loss, gradient = self._compute_penalized_loss(weights, penalty, row_weights)
            gradient[:, :-1] += gradient[:, -1:] * self._center
            return loss / row_count, (outputs.T @ gradient).ravel() / row_count

        result = minimize(
            compute_objective,
            np.zeros(outputs.shape[1] * (width + 1)),
            jac=True,
            method="L-BFGS-B",
            options={"maxiter": 2_000, "maxls": 50, "gtol": _GRADIENT_TOLERANCE, "ftol": 0},
        )
        return pack_floats(build_weights(result.x)), result

    def _fit_whitened(
        self, penalty: float, row_weights: FloatArray | None
    ) -> tuple[FloatArray, OptimizeResult]:
        (row_count, width), class_count = self._features.shape, len(self._class_counts)
        curvatures = np.maximum(self._variances, 1e-6 * max(self._variances[-1], 1))
        scales = pack_floats((curvatures + class_count * penalty / row_count) ** -0.5)
        # These even out the classes' curvature.
        class_scales = np.sqrt(row_count / (self._class_counts + 10))[:, None]

        def precondition(values: FloatArray) -> FloatArray:
            scaled = pack_floats(class_scales * values.reshape(class_count, -1))
            scaled[:, :-1] = _scale_axes(pack_floats(scaled[:, :-1]), self._axes, scales)
            return scaled

        def compute_objective(coordinates: FloatArray) -> tuple[float, FloatArray]:
            weights = precondition(coordinates)
            loss, gradient = self._compute_penalized_loss(weights, penalty, row_weights)
            return loss / row_count, precondition(gradient).ravel() / row_count

        is_whitened = len(self._axes) == width
        result = minimize(
            compute_objective,
            np.zeros(class_count * (width + 1)),
            jac=True,
            method="L-BFGS-B",
            # Where a direction is not whitened, a small gradient can still be far from the optimum.
            options={
                "maxiter": _MAX_WHITENED_ITERATION_COUNT,
                "gtol": 1e-4 if is_whitened else 1e-5,
                "ftol": 1e-7,
            },
        )
        return precondition(result.x), result


def _find_principal_axes(rows: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return ascending variances, and their axes as rows. Wide `rows` get only leading ones."""
    if rows.shape[1] <= _MAX_EXACTLY_WHITENED_WIDTH:
        variances, axes = eigh(rows.T @ rows / len(rows), driver="evd", check_finite=False)
        return variances, pack_floats(axes.T)
    # Subspace iteration (Halko et al., 2011).
    shape = (rows.shape[1], _WHITENED_DIRECTION_COUNT)
    basis = np.random.default_rng(0).standard_normal(shape, np.float32)
    for _ in range(2):
        basis = qr(rows.T @ (rows @ basis), mode="economic", check_finite=False)[0]
    variances, axes = _find_principal_axes(rows @ basis)
    return variances, axes @ basis.T


def _scale_axes(rows: FloatArray, axes: FloatArray, scales: FloatArray) -> FloatArray:
    """Scale `rows` along each of `axes`. Every other direction gets the first of `scales`."""
    other_scale = scales[0] if len(axes) < rows.shape[1] else np.float32(0)
    coordinates, scaled = np.zeros((len(rows), len(axes)), np.float32), other_scale * rows
    add_inner_products(rows, axes, coordinates)
    add_combinations(coordinates * (scales - other_scale), axes, scaled)
    return np.asarray(scaled)
