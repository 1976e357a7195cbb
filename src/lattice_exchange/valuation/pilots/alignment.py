"""Whether an outcome audit's updates came from training. See journal/audit-alignment.md.

The audit starts from the seller's sketch, which often scores nearly as well as its solo pilot. So a
score cannot tell an honest audit from one that has learned nothing, but the direction of the change
can: honest updates lead towards the solo pilot, and privacy noise leads nowhere.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from lattice_exchange.models.input_map import InputMap
from lattice_exchange.models.network import (
    Architecture,
    compute_activations,
    compute_softmax,
    propagate_errors,
    split_layers,
    sum_layer_gradients,
)
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.pilots.coordinator import PilotResult, decode_parameters
from lattice_exchange.valuation.pilots.shortfall import is_large_enough, list_depleted_class_ids
from lattice_exchange.valuation.pilots.start import (
    compute_start,
    draw_mapped_rows,
    estimate_moments,
)
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.types import ReleasedSketch

# In standard deviations of a random direction's alignment.
_MIN_ALIGNMENT = 2.5
# In a smaller model, the alignment of honest updates overlaps with that of noise.
_MIN_PARAMETER_COUNT = 500
# Relative to the start's norm. A smaller change is rounding, since privacy noise alone exceeds it.
_MIN_RELATIVE_CHANGE = 1e-3
# Under this mean probability of a wrong class, the start leaves honest gradients too little signal.
_MIN_START_ERROR = 0.07
_GRADIENT_ROW_COUNT = 8_192


class _Start(NamedTuple):
    """An audit's initial model, and Gaussian rows of its sketch as that model's inputs."""

    input_map: InputMap
    parameters: FloatArray
    inputs: FloatArray
    labels: IntArray


def has_useless_updates(
    context: MarketContext,
    sketch: ReleasedSketch,
    audit: PilotResult,
    solo: PilotResult,
    erased_shares: Mapping[int, float],
) -> bool:
    """Return whether `audit` failed its challenge, or has not left its start towards `solo`.

    Args:
        sketch: That of the table of `audit`.
        erased_shares: The share of each class that has been erased since `solo`.
    """
    if audit.has_failed_challenge:
        return True
    architecture = audit.architecture
    alignment = measure_alignment(context, sketch, audit, solo)
    return alignment is None or (
        alignment < _MIN_ALIGNMENT
        and architecture.parameter_count >= _MIN_PARAMETER_COUNT
        and audit.commitment_ids == solo.commitment_ids
        and not list_depleted_class_ids(erased_shares)
        and is_large_enough(audit.checkpoints[-1].effective_size, architecture)
        and _compute_error(_load_start(context, sketch, audit), architecture) >= _MIN_START_ERROR
    )


def measure_alignment(
    context: MarketContext, sketch: ReleasedSketch, audit: PilotResult, solo: PilotResult
) -> float | None:
    """Return how far `audit` has moved towards `solo`, or None if it has not moved.

    The result is the cosine of two directions times the root of the parameter count, which is about
    standard normal for isotropic updates. The direction towards `solo` has two equal parts. The
    difference of the parameters shows most if both pilots had the same start. The gradient towards
    the predictions of `solo` also holds for a continued pilot, or one of another release.
    """
    architecture = audit.architecture
    input_map, initial, inputs, _ = _load_start(context, sketch, audit)
    audited, target = (
        input_map.unfold_parameters(decode_parameters(x.checkpoints[-1].parameters), x.architecture)
        for x in (audit, solo)
    )
    change = _remove_decay(audited - initial, initial, architecture)
    if np.linalg.norm(change) < _MIN_RELATIVE_CHANGE * np.linalg.norm(initial):
        return None
    parts = (target - initial, _compute_descent(initial, target, architecture, inputs))
    direction = np.sum([_normalize(_remove_decay(x, initial, architecture)) for x in parts], axis=0)
    return float(_normalize(change) @ _normalize(direction)) * math.sqrt(len(initial))


def _load_start(context: MarketContext, sketch: ReleasedSketch, audit: PilotResult) -> _Start:
    architecture, moments = audit.architecture, estimate_moments(context, sketch)
    start = audit.start or compute_start(context, architecture, moments)
    input_map = InputMap.decode(start.input_map, architecture.dimension, start.residual_scale)
    rows = draw_mapped_rows(moments, input_map, _GRADIENT_ROW_COUNT, np.random.default_rng(0))
    return _Start(input_map, decode_parameters(start.initial_parameters), *rows)


def _compute_error(start: _Start, architecture: Architecture) -> float:
    """Return the mean probability that `start` gives to the wrong classes of its rows."""
    _, probabilities = _predict_rows(start.parameters, architecture, start.inputs)
    return 1 - float(probabilities[np.arange(len(start.labels)), start.labels].mean())


def _predict_rows(
    parameters: FloatArray, architecture: Architecture, inputs: FloatArray
) -> tuple[list[FloatArray], FloatArray]:
    """Return each layer's input, and probabilities of shape (row_count, class_count)."""
    layers = split_layers(parameters.astype(np.float32), architecture)
    activations = compute_activations(layers, inputs)
    return activations, compute_softmax(activations[-1] @ layers[-1][0] + layers[-1][1], axis=1)


def _compute_descent(
    parameters: FloatArray, target: FloatArray, architecture: Architecture, inputs: FloatArray
) -> FloatArray:
    """Return the negative gradient of the cross-entropy against the predictions of `target`."""
    activations, probabilities = _predict_rows(parameters, architecture, inputs)
    errors = _predict_rows(target, architecture, inputs)[1] - probabilities
    deltas = propagate_errors(split_layers(parameters, architecture), activations, errors)
    return sum_layer_gradients(architecture, activations, deltas)


def _remove_decay(
    change: FloatArray, initial: FloatArray, architecture: Architecture
) -> FloatArray:
    """Return `change` without its part along each layer's `initial`, which needs no record."""
    change, offset = change.astype(np.float64), 0
    for input_count, output_count in architecture.layer_shapes:
        layer = slice(offset, offset := offset + (input_count + 1) * output_count)
        direction = _normalize(initial[layer])
        change[layer] -= (change[layer] @ direction) * direction
    return change


def _normalize(vector: FloatArray) -> FloatArray:
    return vector / (float(np.linalg.norm(vector)) or 1.0)
