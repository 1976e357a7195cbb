"""MLP training by the procedure that quotes predict."""

import math
from collections.abc import Iterator

import numpy as np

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
    """The optimizer of Kingma and Ba (2015), which updates `parameters` in place."""

    def __init__(self, parameters: FloatArray, *, second_moment_decay: float = 0.999) -> None:
        self._parameters = parameters
        self._decay = second_moment_decay
        self._first_moment, self._second_moment = np.zeros((2, len(parameters)), parameters.dtype)
        self._step_count = 0

    def apply_gradient(self, gradient: FloatArray, learning_rate: float) -> None:
        """Take one step. `gradient` is overwritten."""
        self._step_count += 1
        # The moments of inactive units would decay to subnormal values, which are slow.
        gradient += 1e-15
        self._first_moment += 0.1 * (gradient - self._first_moment)
        gradient *= gradient
        self._second_moment += (1 - self._decay) * (gradient - self._second_moment)
        correction = math.sqrt(1 - self._decay**self._step_count) / (1 - 0.9**self._step_count)
        denominator = np.sqrt(self._second_moment, out=gradient)
        denominator += 1e-8
        self._parameters -= learning_rate * correction * self._first_moment / denominator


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
    optimizer = Adam(parameters)
    for indices, learning_rate in _iterate_batches(row_count, rng):
        batch_weights = None if row_weights is None else row_weights[indices]
        gradient = compute_gradient_sum(
            parameters, architecture, features[indices], labels[indices], row_weights=batch_weights
        )
        gradient += penalties * parameters
        gradient /= len(indices) if batch_weights is None else batch_weights.sum()
        optimizer.apply_gradient(gradient, learning_rate)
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
    parameters = initial_parameters.copy()
    optimizer = Adam(parameters, second_moment_decay=0.99)
    for step, indices in enumerate(batches):
        gradient = compute_gradient_sum(
            parameters,
            architecture,
            inputs.take(indices, axis=0),
            row_targets.take(indices, axis=0).T,
            row_weights=row_weights,
        )
        gradient += weight_decay * parameters
        optimizer.apply_gradient(gradient, learning_rate * min(1, 2.05 - 2 * step / len(batches)))
    return parameters
