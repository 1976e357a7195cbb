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


def _iterate_batches(
    row_count: int, epoch_count: int, rng: np.random.Generator
) -> Iterator[tuple[IntArray, float]]:
    """Yield the row indices and the learning rate of each step."""
    for epoch in range(epoch_count):
        learning_rate = LEARNING_RATES[epoch >= epoch_count - epoch_count // 4]
        order = rng.permutation(row_count)
        for start in range(0, row_count, BATCH_SIZE):
            yield order[start : start + BATCH_SIZE], learning_rate


def train_mlp(
    architecture: Architecture,
    features: FloatArray,
    targets: IntArray | FloatArray,
    *,
    l2_penalty: float,
    rng: np.random.Generator,
    epoch_count: int | None = None,
    initial_parameters: FloatArray | None = None,
) -> FloatArray:
    """Minimize the summed cross-entropy plus `l2_penalty / 2` times the squared weights with Adam.

    Args:
        features: Shape (row_count, dimension), float32.
        targets: Class indices, or probabilities of shape (class_count, row_count).
    """
    row_count = len(features)
    if initial_parameters is None:
        parameters = initialize_parameters(architecture, rng)
    else:
        parameters = initial_parameters.copy()
    penalties = np.zeros_like(parameters)
    for weights, _ in split_layers(penalties, architecture):
        weights[:] = l2_penalty * min(BATCH_SIZE, row_count) / row_count
    first_moment, second_moment = np.zeros_like(parameters), np.zeros_like(parameters)
    batches = _iterate_batches(row_count, epoch_count or count_epochs(row_count), rng)
    for step, (indices, learning_rate) in enumerate(batches, start=1):
        gradient = compute_gradient_sum(
            parameters, architecture, features[indices], targets[..., indices]
        )
        gradient += penalties * parameters
        gradient /= len(indices)
        # Decayed weights of inactive units would become subnormal, which slows arithmetic 10 times.
        gradient += 1e-15
        first_moment += 0.1 * (gradient - first_moment)
        second_moment += 0.001 * (gradient * gradient - second_moment)
        step_size = learning_rate * math.sqrt(1 - 0.999**step) / (1 - 0.9**step)
        parameters -= step_size * first_moment / (np.sqrt(second_moment) + 1e-8)
    return parameters
