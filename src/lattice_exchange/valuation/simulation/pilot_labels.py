"""Compares a drawn table with the seller's pilots, which have read the real one."""

import math

import numpy as np

from lattice_exchange.models.kernels import apply_linear_model
from lattice_exchange.models.network import compute_logits, compute_softmax
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.pilots.coordinator import LabelCounts
from lattice_exchange.valuation.pilots.models import PilotModel
from lattice_exchange.valuation.simulation.coordinates import Coordinates
from lattice_exchange.valuation.simulation.public_components import estimate_error_rate
from lattice_exchange.valuation.statistics.sketch import clip_inputs

_CALIBRATION_ROW_COUNT = 2_000
_MAX_LOG_SCALE, _BISECTION_COUNT, _INTERCEPT_UPDATE_COUNT = 3.0, 10, 4


def compute_pilot_logits(
    coordinates: Coordinates, pilot: PilotModel, rows: FloatArray
) -> FloatArray:
    """Return logits of shape (class_count, row_count), with `rows` clipped as a seller's are."""
    inputs = clip_inputs(rows[:, : coordinates.dimension])
    logits = compute_logits(pilot.parameters, pilot.architecture, inputs)
    if len(pilot.residual_weights):
        logits += apply_linear_model(coordinates.convert_residual_weights(pilot), rows)
    return logits


def read_accuracy(histogram: LabelCounts) -> float:
    """Return a pilot's accuracy on the seller's real table."""
    counts = histogram.decode_counts()
    return float(np.clip(counts[:, 0].sum() / max(counts.sum(), 1), 0, 1))


def draw_pilot_labels(
    logits: FloatArray, histogram: LabelCounts, labels: IntArray, rng: np.random.Generator
) -> IntArray:
    """Draw labels with the shares of `labels`, and the accuracy and errors of `histogram`."""
    classes, counts = np.unique(labels, return_counts=True)
    logits, shares = logits[classes], (counts / len(labels))[:, None]
    random_share = min(estimate_error_rate(histogram) / (1 + 1e-9 - np.sum(shares**2)), 0.9)
    accuracy, sample = (
        read_accuracy(histogram),
        logits[:, rng.permutation(len(labels))[:_CALIBRATION_ROW_COUNT]],
    )
    predictions, intercepts = sample.argmax(axis=0, keepdims=True), np.zeros_like(shares)
    lower, upper = -_MAX_LOG_SCALE, _MAX_LOG_SCALE
    for _ in range(_BISECTION_COUNT):
        middle = (lower + upper) / 2
        for _ in range(_INTERCEPT_UPDATE_COUNT):
            probabilities = compute_softmax(math.exp(middle) * sample + intercepts)
            intercepts += np.log(shares / (probabilities.mean(axis=1, keepdims=True) + 1e-9))
        probabilities += random_share * (shares - probabilities)
        is_sharp = np.take_along_axis(probabilities, predictions, 0).mean() > accuracy
        lower, upper = (lower, middle) if is_sharp else (middle, upper)
    probabilities = compute_softmax(math.exp(middle) * logits + intercepts)
    probabilities += random_share * (shares - probabilities)
    indices = np.sum(np.cumsum(probabilities[:-1], axis=0) < rng.random(len(labels)), axis=0)
    return np.asarray(classes[indices])
