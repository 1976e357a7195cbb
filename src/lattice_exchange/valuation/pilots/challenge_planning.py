"""Draws an outcome audit's `Challenge`, and predicts from the sketch how its rows answer it."""

import math
from collections.abc import Iterator
from dataclasses import replace

import msgspec
import numpy as np

from lattice_exchange.models.network import compute_activations, split_layers
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.gateway.training_messages import MAX_MAGNITUDE
from lattice_exchange.valuation.pilots.challenge import Challenge, get_output_weights
from lattice_exchange.valuation.pilots.coordinator import (
    PilotPlan,
    decode_parameters,
    encode_parameters,
)
from lattice_exchange.valuation.pilots.start import draw_mapped_rows, estimate_moments
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.statistics.sketch import measure_saturation
from lattice_exchange.valuation.types import ReleasedSketch

# The deviation of each secret weight, and the longest path of the round's clipped steps. The steps
# then change few predictions, and an update of an ordinary round's length is far too short.
_WEIGHT_DEVIATION = 1_000.0
# The norm of the shared part over that of the class-specific one. It is also `drift / descent` for
# an update that moves towards a stored model.
_SHARED_NORM_RATIO = 4.0
# With a hidden layer this much larger, the output layer gets nearly all of the clipping norm.
_HIDDEN_LAYER_FACTOR = 200 * _WEIGHT_DEVIATION
# In deviations of the privacy noise: the least descent that passes, and the least that the sketch
# must predict for each class. Their ratio allows for erasures, residuals and unsketched rows.
_MIN_DESCENT, _MIN_PREDICTED_DESCENT = 4.0, 24.0
# Above this `measure_saturation`, residuals may take all of the clipping norm on a node of 0.4.0.
_MAX_SATURATION = 0.5
_DRAW_COUNT = 16
_ROW_COUNT = 8_192


def add_challenge(
    context: MarketContext,
    plan: PilotPlan,
    sketch: ReleasedSketch,
    rng: np.random.Generator,
    unit_count: int = 0,
) -> PilotPlan:
    """Return the initialized outcome `plan` with a challenge, unless noise could hide its answer.

    Args:
        rng: The seller must not be able to predict it.
        unit_count: The seller's reported divisor of a gradient sum, which includes erased units.
            It raises the learning rate, and never lowers `Challenge.min_descent`.
    """
    architecture, (participant,) = plan.architecture, plan.participants
    if architecture.residual_width and measure_saturation(sketch) > _MAX_SATURATION:
        return plan
    moments = estimate_moments(context, sketch)
    moments = replace(moments, counts=np.sign(moments.counts))
    inputs, labels = draw_mapped_rows(moments, plan.decode_input_map(), _ROW_COUNT, rng)
    parameters = decode_parameters(plan.initial_parameters).copy()
    features = compute_activations(split_layers(parameters, architecture), inputs)[-1]
    parameters *= min(_HIDDEN_LAYER_FACTOR, MAX_MAGNITUDE / (2 * np.abs(parameters).max() + 1))
    draws = _draw_weights(features, architecture.class_count, rng)
    weights = max(draws, key=lambda x: _predict_loss(x, features, labels))
    output = get_output_weights(parameters, architecture)
    output[:] = 0  # Only `shared` reaches the residual weights, so the node omits the residuals.
    output[: len(weights)] = weights - weights.mean(axis=1, keepdims=True)
    norm = float(np.linalg.norm(output))
    descent = _WEIGHT_DEVIATION * _predict_loss(weights, features, labels) / norm
    shared = rng.standard_normal((len(output), 1))
    output += shared * (_SHARED_NORM_RATIO * norm / np.linalg.norm(shared) / output.shape[1] ** 0.5)
    batch_size = participant.sampling_rate * participant.row_count
    noise = _WEIGHT_DEVIATION * participant.noise_multiplier / batch_size
    noise /= math.sqrt(plan.steps_per_round)
    if descent < _MIN_PREDICTED_DESCENT * noise:
        return plan
    learning_rate = _WEIGHT_DEVIATION / (plan.steps_per_round * plan.clip_norm)
    learning_rate = min(learning_rate * max(unit_count / participant.weight, 1), MAX_MAGNITUDE)
    challenge = Challenge(encode_parameters(parameters), learning_rate, _MIN_DESCENT * noise)
    return msgspec.structs.replace(plan, challenge=challenge)


def _draw_weights(
    features: FloatArray, class_count: int, rng: np.random.Generator
) -> Iterator[FloatArray]:
    """Yield random output weights, each also with equal logits for the mean of `features`."""
    mean = features.mean(axis=0)
    for _ in range(_DRAW_COUNT):
        yield (weights := rng.normal(0, _WEIGHT_DEVIATION, (len(mean), class_count)))
        yield weights - np.outer(mean, mean @ weights) / (mean @ mean + 1e-9)


def _predict_loss(weights: FloatArray, features: FloatArray, labels: IntArray) -> float:
    """Return the mean saturated loss per unit of gradient norm, in the class with the least.

    That bounds the descent for any class shares, which patients and erasures change.
    """
    logits = features @ weights.astype(np.float32)
    losses = logits.max(axis=1) - logits[np.arange(len(labels)), labels]
    losses /= np.sqrt(2 * (np.square(features).sum(axis=1) + 1))
    counts = np.bincount(labels)
    return float((np.bincount(labels, losses)[counts > 0] / counts[counts > 0]).min())
