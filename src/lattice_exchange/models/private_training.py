"""Differentially private SGD (Abadi et al., 2016) on rows of a committed table."""

from collections.abc import Callable, Sequence

import numpy as np

from lattice_exchange.models.input_map import InputMap
from lattice_exchange.models.network import Architecture, compute_gradient_sum
from lattice_exchange.privacy.sampling import snap_to_grid
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.seller_messages import MAX_MAGNITUDE

# Activations of this many rows fit a core's L2 cache.
_CHUNK_ROW_COUNT = 512
# Momentum restarts in each round, so it averages over this share of a round's steps.
_MOMENTUM_WINDOW_SHARE = 1 / 6


def run_private_steps(
    parameters: FloatArray,
    architecture: Architecture,
    *,
    input_map: InputMap,
    learning_rates: Sequence[float],
    weight_decay: float,
    clip_norm: float,
    noise_multiplier: float,
    expected_batch_size: float,
    sample_batch: Callable[[], tuple[IntArray, IntArray]],
    sample_noise: Callable[[int], FloatArray],
) -> FloatArray:
    """Run one step per learning rate and return the new float32 parameters.

    Each step is one Gaussian mechanism on a sum of sensitivity `clip_norm` under adding or removing
    a row. The noisy sum is rounded to a public grid, and everything after that is post-processing:
    the step follows a bias-corrected moving average of the noisy gradients.

    Args:
        expected_batch_size: Divisor of the noisy sum. It must not depend on private data.
        sample_batch: Returns the table rows and class indices of a fresh Poisson sample. A row
            with a negative class index is padding: it takes as long, and has no gradient.
        sample_noise: Returns that many fresh standard normal values.
    """
    parameters = parameters.astype(np.float32)
    momentum = max(0.0, 1 - 1 / (_MOMENTUM_WINDOW_SHARE * len(learning_rates)))
    noise_deviation = noise_multiplier * clip_norm
    # A floating-point warning would depend on the rows, so none may be raised or logged.
    with np.errstate(all="ignore"):
        velocity = np.zeros_like(parameters)
        for step, learning_rate in enumerate(learning_rates, start=1):
            # No gradient overflows within this range. An overflow takes a slower branch, which
            # would let a round's duration reveal the record that caused it.
            np.clip(parameters, -MAX_MAGNITUDE, MAX_MAGNITUDE, out=parameters)
            rows, labels = sample_batch()
            total = _sum_clipped_gradients(
                parameters, architecture, input_map, rows, labels, clip_norm
            )
            total += noise_deviation * sample_noise(len(parameters))
            gradient = snap_to_grid(total, noise_deviation)
            parameters *= np.float32(1 - learning_rate * weight_decay)
            velocity += np.float32((1 - momentum) / (1 - momentum**step)) * (gradient - velocity)
            parameters -= velocity * np.float32(learning_rate / expected_batch_size)
    return parameters


def _sum_clipped_gradients(
    parameters: FloatArray,
    architecture: Architecture,
    input_map: InputMap,
    rows: IntArray,
    labels: IntArray,
    clip_norm: float,
) -> FloatArray:
    """Add the chunks in float64, so that a large batch's rounding stays far below `clip_norm`."""
    total = np.zeros(len(parameters))
    row_weights = (labels >= 0).astype(np.float32)
    for start in range(0, len(rows), _CHUNK_ROW_COUNT):
        chunk = slice(start, start + _CHUNK_ROW_COUNT)
        total += compute_gradient_sum(
            parameters,
            architecture,
            input_map.map_rows(rows[chunk]),
            labels[chunk],
            row_weights=row_weights[chunk],
            clip_norm=clip_norm,
        )
    return total
