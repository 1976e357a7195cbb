"""MLP training by the procedure that quotes predict."""

import math
from collections.abc import Iterator

import numpy as np

from lattice_exchange.models.compilation import (
    MutableMatrix,
    MutableVector,
    Scalar,
    Vector,
    compile_exact_kernel,
    pack_floats,
)
from lattice_exchange.models.network import (
    Architecture,
    compute_gradient_sum,
    initialize_parameters,
    split_layers,
)
from lattice_exchange.protocol.arrays import FloatArray, IntArray

BATCH_SIZE = 256
MIN_EPOCH_COUNT = 12
MIN_STEP_COUNT = 1500
LEARNING_RATES = (3e-3, 3e-4)


def count_epochs(row_count: int) -> int:
    """Return the least epoch count that meets `MIN_EPOCH_COUNT` and `MIN_STEP_COUNT`."""
    return max(MIN_EPOCH_COUNT, math.ceil(MIN_STEP_COUNT / math.ceil(row_count / BATCH_SIZE)))


def _iterate_batches(row_count: int, rng: np.random.Generator) -> Iterator[tuple[IntArray, float]]:
    """Yield the row indices and the learning rate of each step."""
    epoch_count = count_epochs(row_count)
    for epoch in range(epoch_count):
        learning_rate = LEARNING_RATES[epoch >= epoch_count - epoch_count // 4]
        order = rng.permutation(row_count)
        for start in range(0, row_count, BATCH_SIZE):
            yield order[start : start + BATCH_SIZE], learning_rate


class Adam:
    """The optimizer of Kingma and Ba (2015), which updates the float32 `parameters` in place.

    It adds `penalties * parameters` to each gradient.
    """

    def __init__(
        self, parameters: FloatArray, penalties: FloatArray, *, second_moment_decay: float = 0.999
    ) -> None:
        self._state = parameters, np.zeros((2, len(parameters)), np.float32), penalties
        self._decay = second_moment_decay
        self._step_count = 0

    def apply_gradient(
        self, gradient: FloatArray, learning_rate: float, divisor: float = 1.0
    ) -> None:
        """Take one step on the penalized `gradient` over `divisor`."""
        self._step_count += 1
        correction = math.sqrt(1 - self._decay**self._step_count) / (1 - 0.9**self._step_count)
        step_size = learning_rate * correction
        _update_parameters(*self._state, pack_floats(gradient), divisor, 1 - self._decay, step_size)


# Training amplifies any change of rounding into tenths of a point (journal/valuation-cost.md).
@compile_exact_kernel
def _update_parameters(
    parameters: MutableVector,
    moments: MutableMatrix,
    penalties: Vector,
    gradient: Vector,
    divisor: Scalar,
    second_moment_rate: Scalar,
    step_size: Scalar,
) -> None:
    for index in range(len(parameters)):
        slope = (gradient[index] + penalties[index] * parameters[index]) / divisor
        # The moments of inactive units would decay to subnormal values, which are slow.
        slope += np.float32(1e-15)
        first, second = moments[0, index], moments[1, index]
        moments[0, index] = first = first + np.float32(0.1) * (slope - first)
        moments[1, index] = second = second + second_moment_rate * (slope * slope - second)
        parameters[index] -= step_size * first / (np.sqrt(second) + np.float32(1e-8))


def train_mlp(
    architecture: Architecture,
    features: FloatArray,
    labels: IntArray,
    *,
    l2_penalty: float,
    rng: np.random.Generator,
    row_weights: FloatArray | None = None,
) -> FloatArray:
    """Minimize the summed cross-entropy plus `l2_penalty / 2` times the squared weights.

    Args:
        features: Shape (row_count, dimension), float32.
        row_weights: Sample weights. As in scikit-learn, each batch is divided by its own weight.
    """
    row_count = len(features)
    parameters = initialize_parameters(architecture, rng)
    penalties = np.zeros_like(parameters)
    for weights, _ in split_layers(penalties, architecture):
        weights[:] = l2_penalty * min(BATCH_SIZE, row_count) / row_count
    optimizer = Adam(parameters, penalties)
    for indices, learning_rate in _iterate_batches(row_count, rng):
        batch_weights = None if row_weights is None else row_weights[indices]
        gradient = compute_gradient_sum(
            parameters, architecture, features[indices], labels[indices], row_weights=batch_weights
        )
        total_weight = len(indices) if batch_weights is None else batch_weights.sum()
        optimizer.apply_gradient(gradient, learning_rate, divisor=total_weight)
    return parameters


def train_on_batches(
    initial_parameters: FloatArray,
    architecture: Architecture,
    inputs: FloatArray,
    targets: FloatArray,
    *,
    batches: IntArray,
    learning_rate: float,
    weight_decay: float,
    row_weights: FloatArray | None = None,
) -> FloatArray:
    """Run a short Adam schedule, whose learning rate falls linearly in the second half.

    Args:
        targets: Class probabilities of shape (class_count, row_count).
        batches: Row indices of shape (step_count, batch_size).
        row_weights: The weight of each position of a batch. By default, the loss is the mean.
    """
    if row_weights is None:
        row_weights = np.full(batches.shape[1], 1 / batches.shape[1], dtype=np.float32)
    # One row's targets are contiguous here, so a batch reads one cache line a row.
    row_targets = np.ascontiguousarray(targets.T)
    parameters = initial_parameters.astype(np.float32)
    optimizer = Adam(parameters, np.full_like(parameters, weight_decay), second_moment_decay=0.99)
    for step, indices in enumerate(batches):
        gradient = compute_gradient_sum(
            parameters,
            architecture,
            inputs.take(indices, axis=0),
            row_targets.take(indices, axis=0).T,
            row_weights=row_weights,
        )
        optimizer.apply_gradient(gradient, learning_rate * min(1, 2.05 - 2 * step / len(batches)))
    return parameters
