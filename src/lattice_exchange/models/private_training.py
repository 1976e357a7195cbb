"""The releases of a training session: private SGD (Abadi et al., 2016) and label counts."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from lattice_exchange.models.clipping import (
    TrainingRows,
    multiply_each_row,
    run_forward_pass,
    sum_clipped_gradients,
)
from lattice_exchange.models.label_counts import LABEL_COUNT_SHAPE, count_label_outcomes
from lattice_exchange.models.network import Architecture, MatrixProduct, get_residual_weights
from lattice_exchange.privacy.sampling import snap_to_grid
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.gateway.training_messages import MAX_MAGNITUDE

# The inputs and activations of a chunk fit a core's L2 cache.
_MAX_CHUNK_ROW_COUNT = 512
_MAX_CHUNK_RESIDUAL_SIZE = 2**17
# Momentum restarts in each round, so it averages over this share of a round's steps.
_MOMENTUM_WINDOW_SHARE = 1 / 6
# The reference set has about 1.1. A larger residual would leave too little of the clipping norm.
_MAX_RESIDUAL_DEVIATION = 8.0


def compute_momentum(step_count: int) -> float:
    """Return the decay of the gradients' moving average in a round of `step_count` steps."""
    return max(0.0, 1 - 1 / (_MOMENTUM_WINDOW_SHARE * step_count))


def list_chunks(unit_count: int, architecture: Architecture, rows_per_unit: int = 1) -> list[slice]:
    """Return the ranges of units in which to process a batch."""
    size = _MAX_CHUNK_RESIDUAL_SIZE // max(architecture.residual_width, 1)
    # Each chunk also writes a whole gradient, which has a column for each class.
    size = min(max(size, 4 * architecture.class_count), _MAX_CHUNK_ROW_COUNT)
    size = max(1, size // rows_per_unit)
    return [slice(start, start + size) for start in range(0, unit_count, size)]


@dataclass(frozen=True, kw_only=True)
class PrivateTrainer:
    """Runs steps of equal privacy cost.

    Each step is one Gaussian mechanism on a sum over a Poisson sample, to which a unit contributes
    at most its weight times the sensitivity. The noisy sum is rounded to a public grid, and
    everything after that is post-processing.

    Attributes:
        expected_batch_size: Divisor of a gradient sum. It must not depend on private data.
        label_step_count: The steps of a round of label counts.
        sample_batch: Returns the chunks of a fresh Poisson sample.
        sample_noise: Returns that many fresh standard normal values.
        multiply: Only the default bounds the sensitivity. Simulations pass a faster one.
    """

    architecture: Architecture
    clip_norm: float
    noise_multiplier: float
    expected_batch_size: float
    label_step_count: int
    sample_batch: Callable[[], Iterable[TrainingRows]]
    sample_noise: Callable[[int], FloatArray]
    multiply: MatrixProduct = multiply_each_row

    def run_round(
        self, parameters: FloatArray, learning_rates: Sequence[float], weight_decay: float
    ) -> FloatArray:
        """Return the parameters after one step per learning rate; without any, the label counts."""
        parameters = parameters.astype(np.float32)
        # A floating-point warning would depend on the rows, so none may be raised or logged.
        with np.errstate(all="ignore"):
            if not learning_rates:
                return self._count_labels(parameters)
            return self._descend_gradient(parameters, learning_rates, weight_decay)

    def _descend_gradient(
        self, parameters: FloatArray, learning_rates: Sequence[float], weight_decay: float
    ) -> FloatArray:
        """Follow a bias-corrected moving average of the noisy gradients, in place."""
        momentum = compute_momentum(len(learning_rates))
        velocity = np.zeros_like(parameters)
        is_challenge = _has_shared_residual_weights(parameters, self.architecture)
        max_residual_norm = _MAX_RESIDUAL_DEVIATION * self.architecture.dimension**0.5
        for step, learning_rate in enumerate(learning_rates, start=1):
            # No gradient overflows within this range. An overflow takes a slower branch, which
            # would let a round's duration reveal the record that caused it.
            np.clip(parameters, -MAX_MAGNITUDE, MAX_MAGNITUDE, out=parameters)
            gradients = (
                sum_clipped_gradients(
                    parameters,
                    self.architecture,
                    _omit_residuals(rows) if is_challenge else rows,
                    self.clip_norm,
                    self.multiply,
                    max_residual_norm=max_residual_norm,
                )
                for rows in self.sample_batch()
            )
            gradient = self._release_sum(gradients, parameters.shape, self.clip_norm)
            parameters *= np.float32(1 - learning_rate * weight_decay)
            velocity += np.float32((1 - momentum) / (1 - momentum**step)) * (gradient - velocity)
            parameters -= velocity * np.float32(learning_rate / self.expected_batch_size)
        return parameters

    def _count_labels(self, parameters: FloatArray) -> FloatArray:
        def count_chunk(rows: TrainingRows) -> FloatArray:
            _, logits = run_forward_pass(parameters, self.architecture, rows.inputs, self.multiply)
            weights = rows.compute_scales(np.ones_like(rows.weights), clip_norm=1.0)
            return count_label_outcomes(logits, rows.labels, weights)

        counts = np.zeros(LABEL_COUNT_SHAPE, np.float32)
        for _ in range(self.label_step_count):
            counts += self._release_sum(map(count_chunk, self.sample_batch()), counts.shape, 1.0)
        return counts.ravel()

    def _release_sum(
        self, terms: Iterable[FloatArray], shape: tuple[int, ...], sensitivity: float
    ) -> FloatArray:
        """Add `terms` in float64, so that a large batch's rounding is far below `sensitivity`."""
        total = np.zeros(shape)
        for term in terms:
            total += term
        noise_deviation = self.noise_multiplier * sensitivity
        total += noise_deviation * self.sample_noise(total.size).reshape(shape)
        return snap_to_grid(total, noise_deviation)


def _omit_residuals(rows: TrainingRows) -> TrainingRows:
    return rows._replace(inputs=rows.inputs._replace(residual=np.zeros_like(rows.inputs.residual)))


def _has_shared_residual_weights(parameters: FloatArray, architecture: Architecture) -> bool:
    """Return whether the residual weights are equal for all classes, and not zero.

    An audit's challenge sends such weights to request steps without residuals. Their norm is in no
    sketch, and could otherwise take most of the clipping norm.
    """
    weights = get_residual_weights(parameters, architecture)
    return bool(weights.any() and (weights == weights[:, :1]).all())
