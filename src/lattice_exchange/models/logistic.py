"""Multinomial logistic regression. Weights have shape (class_count, dimension + 1), bias last."""

from collections import deque
from collections.abc import Callable, Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np
from scipy.optimize import minimize

from lattice_exchange.models.compilation import (
    Indices,
    Matrix,
    MutableMatrix,
    Vector,
    allocate_zeros,
    compile_kernel,
    copy_aligned,
    pack_floats,
)
from lattice_exchange.models.half_precision import iterate_blocks
from lattice_exchange.models.integer_loss import IntegerLoss
from lattice_exchange.models.kernels import (
    add_combinations,
    add_inner_products,
    compute_probabilities,
    normalize_logits,
)
from lattice_exchange.models.principal_axes import PrincipalAxes
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

_MAX_ITERATION_COUNT, _MAX_BACKTRACK_COUNT, _HISTORY_LENGTH = 500, 30, 15
_SUFFICIENT_DECREASE = 1e-4
# In nats for each row.
_LOSS_TOLERANCE = 2e-6
# The curvature of separated classes vanishes, and their biases have no penalty.
_MIN_CLASS_CURVATURE = 1e-2
# A block of rows stays in the second-level cache between its logits and its gradient.
_BLOCK_VALUE_COUNT, _MIN_BLOCK_ROW_COUNT = 2**16, 16
# scikit-learn's default `tol`, on the largest gradient of the mean loss.
_GRADIENT_TOLERANCE = 1e-4
_MAX_ACCEPTED_GRADIENT = 10 * _GRADIENT_TOLERANCE
# With less loss for each parameter the rows are nearly separable, and only the penalty selects the
# weights. With less penalty for each row, the tolerance is met before it does.
_MIN_LOSS_PER_PARAMETER, _MIN_PENALTY_PER_ROW = 2.0, 5 * _GRADIENT_TOLERANCE
# If both are lower, this product of their ratios to those limits suffices (journal/task-cost.md).
_MIN_RATIO_PRODUCT = 0.025
# Following scikit-learn's path may take this many iterations, and about 3 minutes of products.
_MAX_UNWHITENED_ITERATION_COUNT, _MAX_UNWHITENED_PRODUCT_COUNT = 2_000, 2 * 10**12
# For a table at that time limit. Here the minimum's accuracy is still within 0.4 points.
_LARGE_TABLE_LOSS_PER_PARAMETER = 0.25
# Weights that move the logits by less would vanish beside the float32 biases.
_MIN_LOGIT_DEVIATION = 1e-3
# With logits of under 100 times that and classes of equal mass, the biases decide many predictions,
# and scikit-learn can meet its tolerance before it has fitted them.
_MIN_EARLY_STOP_EXCESS = 0.01
# From here on it stops after one iteration, whose direction does not depend on the penalty.
_MAX_FOLLOWED_EXCESS = 100.0
# From these sizes on, `IntegerLoss` is faster. Its noise may be this share of an axis's variance.
_MIN_INTEGER_CLASS_COUNT, _MIN_INTEGER_PRODUCT_COUNT, _MAX_NOISE_SHARE = 6, 2**24, 0.05
# An exact fit continues in float32 from here.
_INTEGER_LOSS_TOLERANCE = 1e-4
# Wide rows have far more curvature along the gradient than the Kronecker factors predict.
_FIRST_ROUGH_STEP_SIZE = 0.4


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
    return _evaluate_weights(weights, features, labels, row_weights)[:2]


def _evaluate_weights(
    weights: FloatArray, features: FloatArray, labels: IntArray, row_weights: FloatArray | None
) -> tuple[float, FloatArray, FloatArray]:
    """Return `compute_summed_loss`, and probabilities of shape (class_count, row_count)."""
    row_weights = np.ones(len(labels)) if row_weights is None else row_weights
    if not features.shape == (len(labels), weights.shape[1] - 1) or len(row_weights) != len(labels):
        raise ValueError(f"shape mismatch: {features.shape=}, {labels.shape=}, {weights.shape=}")
    if not 0 <= labels.min() <= labels.max() < len(weights):
        raise ValueError(f"labels must be in [0, {len(weights)})")
    labels, row_weights = labels.astype(np.int64), pack_floats(row_weights)
    layer = copy_aligned(weights[:, :-1]), pack_floats(weights[:, -1])
    gradient = allocate_zeros(np.float32, *layer[0].shape)
    is_half = features.dtype == np.float16
    blocks = iterate_blocks(features) if is_half else [(slice(None), pack_floats(features))]
    losses, bias_gradients, probabilities = zip(
        *(_sum_losses(labels[x], *layer, block, row_weights[x], gradient) for x, block in blocks),
        strict=True,
    )
    gradient = np.column_stack([gradient, sum(bias_gradients)])
    return sum(losses), gradient, np.hstack(probabilities) if is_half else probabilities[0]


@compile_kernel
def _sum_losses(
    labels: Indices,
    weights: Matrix,
    biases: Vector,
    features: Matrix,
    row_weights: Vector,
    gradient: MutableMatrix,
) -> tuple[float, FloatArray, FloatArray]:
    loss, probabilities = 0.0, np.empty((len(biases), len(features)), np.float32)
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
        for label in range(len(biases)):
            for row in range(len(block)):
                probabilities[label, np.uint64(start + row)] = errors[label, row]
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
    return loss, bias_gradient, probabilities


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


_History = deque[tuple[FloatArray, FloatArray]]


class _Fit(NamedTuple):
    weights: FloatArray
    has_converged: bool
    loss: float


class _Objective:
    """The penalized loss, in float32 or by `integer_loss`. It remembers its last evaluation."""

    def __init__(
        self,
        table: tuple[FloatArray, IntArray],
        penalty: float,
        row_weights: FloatArray | None,
        integer_loss: IntegerLoss | None = None,
    ) -> None:
        self._table, self.penalty, self._integer_loss = table, penalty, integer_loss
        self._row_weights = pack_floats(
            np.ones(len(table[1])) if row_weights is None else row_weights
        )
        if integer_loss is not None:
            integer_loss.reset_state()
            self._row_weights = self._row_weights[integer_loss.order]

    def evaluate_weights(self, weights: FloatArray) -> tuple[FloatArray, float, FloatArray]:
        """Return `weights` after any rounding, their objective and its gradient."""
        if self._integer_loss is None:
            loss, gradient, self._probabilities = _evaluate_weights(
                weights, *self._table, self._row_weights
            )
        else:
            weights, loss, gradient = self._integer_loss.evaluate_weights(
                weights, self._row_weights
            )
        self._biases = weights[:, -1:]
        gradient[:, :-1] += self.penalty * weights[:, :-1]
        loss += self.penalty / 2 * float(np.sum(weights[:, :-1] ** 2, dtype=float))
        return weights, loss, gradient

    def sum_probability_products(self) -> FloatArray:
        """Return the weighted sum of the outer products of the last probabilities."""
        if self._integer_loss is None:
            return np.asarray((self._probabilities * self._row_weights) @ self._probabilities.T)
        products = np.zeros((len(self._biases),) * 2, np.float32)
        for rows, logits in self._integer_loss.iterate_logits():
            probabilities = compute_probabilities(logits + self._biases)[0]
            add_inner_products(probabilities * self._row_weights[rows], probabilities, products)
        return products


class LogisticTrainer:
    """Minimizes the summed cross-entropy plus `l2_penalty / 2` times the squared weights."""

    def __init__(
        self,
        features: FloatArray,
        labels: IntArray,
        class_count: int,
        axes: PrincipalAxes | None = None,
    ) -> None:
        self._features = features if features.dtype == np.float16 else pack_floats(features)
        self._labels, self._class_count = labels, class_count
        self._given_axes = axes

    @cached_property
    def axes(self) -> PrincipalAxes:
        """All fits share them. Those of a similar table also work, but more slowly."""
        return self._given_axes or PrincipalAxes.estimate_roughly(self._features)

    def fit_weights(
        self,
        l2_penalty: float,
        row_weights: FloatArray | None = None,
        *,
        must_converge: bool = False,
    ) -> FloatArray:
        """Return the model that scikit-learn fits, even where that stops far from the minimum.

        A penalty so strong that it only scales the weights is lowered, to keep them resolvable.

        Raises:
            LatticeError: `numerical_failure` if the fit `must_converge`, and does not.
        """
        penalty = get_effective_penalty(l2_penalty, self._class_count)
        if penalty > 1:
            excess = penalty / self._compute_max_penalty(row_weights)
            if excess > _MIN_EARLY_STOP_EXCESS and not self._has_class_prior(row_weights):
                followed_excess = min(excess, _MAX_FOLLOWED_EXCESS)
                followed_penalty = penalty * followed_excess / excess
                fit = self._fit_unwhitened(followed_penalty, row_weights, is_quadratic=True)
                # If rounding ends the path first, scikit-learn continues to the minimum.
                if fit.has_converged:
                    return fit.weights * np.float32(max(followed_excess, 1))
            penalty /= max(excess, 1)
        min_loss = self._compute_min_loss(penalty)
        fit = _Fit(self._fit_biases(row_weights), has_converged=False, loss=0.0)
        if not (min_loss and self._is_likely_separable()):
            fit = self._fit_exactly(penalty, row_weights, fit.weights, min_loss)
        if fit.has_converged and fit.loss >= min_loss:
            return fit.weights
        if (unwhitened := self._fit_unwhitened(penalty, row_weights)).has_converged:
            return unwhitened.weights
        if fit.loss < min_loss:
            fit = self._fit_exactly(penalty, row_weights, fit.weights)
        if must_converge and not fit.has_converged:
            raise LatticeError(
                ErrorCode.NUMERICAL_FAILURE,
                f"logistic regression does not converge on train with {l2_penalty=:g}",
            )
        return fit.weights

    def approach_minimum(
        self,
        l2_penalty: float,
        row_weights: FloatArray | None = None,
        *,
        initial_weights: FloatArray | None = None,
        loss_tolerance: float,
    ) -> FloatArray:
        """Return weights whose objective is within about `loss_tolerance` a row of its minimum."""
        penalty = get_effective_penalty(l2_penalty, self._class_count)
        objective = self._build_objective(penalty, row_weights, self._integer_loss)
        weights = self._fit_biases(row_weights) if initial_weights is None else initial_weights
        return self._fit_whitened(objective, self.axes, weights, loss_tolerance).weights

    @cached_property
    def _precise_axes(self) -> PrincipalAxes:
        return PrincipalAxes.from_rows(self._features) if self.axes.is_rough else self.axes

    @cached_property
    def _integer_loss(self) -> IntegerLoss | None:
        if (
            not self.axes.is_rough
            or self._class_count < _MIN_INTEGER_CLASS_COUNT
            or self._features.size * self._class_count < _MIN_INTEGER_PRODUCT_COUNT
        ):
            return None
        loss = IntegerLoss(self._features, self._labels, self._class_count)
        return loss if loss.noise_variance < _MAX_NOISE_SHARE * self.axes.variances[-2] else None

    def _build_objective(
        self,
        penalty: float,
        row_weights: FloatArray | None,
        integer_loss: IntegerLoss | None = None,
    ) -> _Objective:
        return _Objective((self._features, self._labels), penalty, row_weights, integer_loss)

    def _fit_exactly(
        self,
        penalty: float,
        row_weights: FloatArray | None,
        weights: FloatArray,
        min_loss: float = 0.0,
    ) -> _Fit:
        """Reach `_LOSS_TOLERANCE` on the float32 rows, or an objective below `min_loss`."""
        axes, history = self._precise_axes, _History(maxlen=_HISTORY_LENGTH)
        if self._integer_loss is not None:
            objective = self._build_objective(penalty, row_weights, self._integer_loss)
            fit = self._fit_whitened(
                objective, axes, weights, _INTEGER_LOSS_TOLERANCE, min_loss, history
            )
            if fit.loss < min_loss:
                return fit._replace(has_converged=False)
            weights = fit.weights
        objective = self._build_objective(penalty, row_weights)
        return self._fit_whitened(objective, axes, weights, _LOSS_TOLERANCE, min_loss, history)

    def _is_likely_separable(self) -> bool:
        """Return whether the rows outside the largest class are few for the free parameters."""
        row_count = len(self._labels) - np.bincount(self._labels).max()
        return bool(2 * row_count < (self._class_count - 1) * self._features.shape[1])

    def _has_class_prior(self, row_weights: FloatArray | None) -> bool:
        """Return whether the classes' masses differ enough to exceed scikit-learn's tolerance."""
        masses = np.bincount(self._labels, row_weights, self._class_count)
        return bool(np.abs(masses / masses.sum() - 1 / len(masses)).max() > _GRADIENT_TOLERANCE)

    def _compute_min_loss(self, penalty: float) -> float:
        """Return the objective below which scikit-learn may stop far from the minimum."""
        min_penalty = _MIN_PENALTY_PER_ROW * len(self._labels)
        if penalty >= min_penalty:
            return 0.0
        min_loss = _MIN_LOSS_PER_PARAMETER / max(penalty / min_penalty / _MIN_RATIO_PRODUCT, 1)
        if self._count_unwhitened_iterations() < _MAX_UNWHITENED_ITERATION_COUNT:
            min_loss = min(min_loss, _LARGE_TABLE_LOSS_PER_PARAMETER)
        return float(min_loss * self._class_count * (self._features.shape[1] + 1))

    def _count_unwhitened_iterations(self) -> int:
        affordable_count = _MAX_UNWHITENED_PRODUCT_COUNT // self._features.size // self._class_count
        return min(_MAX_UNWHITENED_ITERATION_COUNT, affordable_count)

    def _compute_max_penalty(self, row_weights: FloatArray | None) -> float:
        """Under a strong penalty, the weights are the gradient at zero divided by the penalty."""
        zeros = np.zeros((self._class_count, self._features.shape[1] + 1))
        gradient = compute_summed_loss(zeros, self._features, self._labels, row_weights)[1]
        coordinates = self.axes.convert_gradient(gradient)[:, :-1].astype(float)
        deviation = float(np.sqrt(np.mean(coordinates**2 @ self.axes.variances[:-1])))
        return max(deviation / _MIN_LOGIT_DEVIATION, 1.0)

    def _fit_unwhitened(
        self, penalty: float, row_weights: FloatArray | None, *, is_quadratic: bool = False
    ) -> _Fit:
        """Run L-BFGS in scikit-learn's coordinates, from its start and to its tolerance.

        Where many models meet the tolerance, the solver's path selects one. A whitened path gives
        directions of small variance large weights, and so a far worse model.

        Args:
            is_quadratic: Integrate the gradient, because tiny logits do not change a float32 loss.
        """
        row_count, width = self._features.shape
        # scikit-learn fits two classes by one logit.
        outputs = np.array([[-0.5], [0.5]]) if self._class_count == 2 else np.eye(self._class_count)

        initial_gradient: FloatArray | None = None
        # `IntegerLoss` would take another path, and change 3% of the predictions.
        objective = self._build_objective(penalty, row_weights)

        def build_weights(parameters: FloatArray) -> FloatArray:
            weights: FloatArray = outputs @ parameters.reshape(-1, width + 1)
            return weights

        def compute_objective(parameters: FloatArray) -> tuple[float, FloatArray]:
            nonlocal initial_gradient
            weights = build_weights(parameters)
            _, loss, gradient = objective.evaluate_weights(weights)
            if is_quadratic:
                initial_gradient = gradient if initial_gradient is None else initial_gradient
                loss = float(np.vdot(weights, initial_gradient + gradient)) / 2
            return loss / row_count, (outputs.T @ gradient).ravel() / row_count

        iteration_count = self._count_unwhitened_iterations()
        result = minimize(
            compute_objective,
            np.zeros(outputs.shape[1] * (width + 1)),
            jac=True,
            method="L-BFGS-B",
            options={
                "maxiter": iteration_count,
                "maxls": 50,
                "gtol": _GRADIENT_TOLERANCE,
                "ftol": 0,
            },
        )
        max_gradient = _GRADIENT_TOLERANCE if is_quadratic else _MAX_ACCEPTED_GRADIENT
        has_converged = bool(np.abs(result.jac).max() <= max_gradient)
        return _Fit(pack_floats(build_weights(result.x)), has_converged, result.fun * row_count)

    def _fit_whitened(
        self,
        objective: _Objective,
        axes: PrincipalAxes,
        weights: FloatArray,
        loss_tolerance: float,
        min_loss: float = 0.0,
        history: _History | None = None,
    ) -> _Fit:
        """Run L-BFGS from a Kronecker-factored Hessian, to the tolerance or below `min_loss`."""
        weights, loss, gradient = objective.evaluate_weights(weights)
        gradient, has_converged = axes.convert_gradient(gradient), False
        history = _History(maxlen=_HISTORY_LENGTH) if history is None else history
        for iteration in range(_MAX_ITERATION_COUNT):
            if iteration.bit_count() <= 1:
                products = objective.sum_probability_products().astype(float)
                hessian = _Hessian.from_products(products, axes, objective.penalty)
            step = _compute_step(gradient, history, hessian.solve_system)
            change, slope = axes.build_weights(step), float(np.vdot(step, gradient))
            has_converged = -slope / 2 <= loss_tolerance * len(self._labels)
            if has_converged and iteration:
                weights = weights + change
                break
            size = _FIRST_ROUGH_STEP_SIZE if axes.is_rough and not history else 1.0
            for _ in range(_MAX_BACKTRACK_COUNT):
                new_weights, new_loss, new_gradient = objective.evaluate_weights(
                    weights + size * change
                )
                if has_converged or new_loss <= loss + _SUFFICIENT_DECREASE * size * slope:
                    break
                # The minimum of the interpolating parabola.
                size *= min(0.5, max(0.1, size * slope / (2 * (loss + size * slope - new_loss))))
            else:
                break
            new_gradient = axes.convert_gradient(new_gradient)
            if np.vdot(step, new_gradient - gradient) > 0:
                history.append((size * step, new_gradient - gradient))
            weights, loss, gradient = new_weights, new_loss, new_gradient
            if loss < min_loss:
                break
        return _Fit(weights, has_converged, loss)

    def _fit_biases(self, row_weights: FloatArray | None) -> FloatArray:
        masses = np.bincount(self._labels, row_weights, self._class_count)
        biases = np.log(np.maximum(masses, _MIN_CLASS_CURVATURE))
        weights = np.zeros((self._class_count, self._features.shape[1] + 1), np.float32)
        weights[:, -1] = biases - biases.mean()
        return weights


class _Hessian(NamedTuple):
    """The penalty plus the Kronecker product of the Hessian by the logits and the covariance.

    Attributes:
        class_axes: Orthonormal rows. They omit a shift of all logits, which has no effect.
        eigenvalues: One for each of those and each coordinate of the `PrincipalAxes`.
    """

    class_axes: FloatArray
    eigenvalues: FloatArray

    @classmethod
    def from_products(cls, products: FloatArray, axes: PrincipalAxes, penalty: float) -> "_Hessian":
        # Subtracting a constant makes the shift's eigenvalue the only negative one.
        values, vectors = np.linalg.eigh(np.diag(products.sum(axis=1)) - products - 1)
        curvatures = pack_floats(np.maximum(values[1:], _MIN_CLASS_CURVATURE))
        eigenvalues = np.outer(curvatures, axes.variances)
        eigenvalues[:, :-1] += penalty
        return cls(pack_floats(vectors.T[1:]), eigenvalues)

    def solve_system(self, gradient: FloatArray) -> FloatArray:
        return np.asarray(self.class_axes.T @ (self.class_axes @ gradient / self.eigenvalues))


def _compute_step(
    gradient: FloatArray,
    history: Sequence[tuple[FloatArray, FloatArray]],
    precondition: Callable[[FloatArray], FloatArray],
) -> FloatArray:
    """Run the two-loop recursion (Nocedal, 1980) on pairs of a step and its gradient's change."""
    direction, factors = -gradient, []
    for step, change in reversed(history):
        curvature = np.vdot(step, change)
        factors.append((np.vdot(step, direction) / curvature, curvature))
        direction -= factors[-1][0] * change
    direction = precondition(direction)
    if history:
        direction *= factors[0][1] / np.vdot(history[-1][1], precondition(history[-1][1]))
    for (step, change), (factor, curvature) in zip(history, reversed(factors), strict=True):
        direction += (factor - np.vdot(change, direction) / curvature) * step
    return direction
