"""Keeps a student's hidden units away from the directions of private ones."""

import math

import numpy as np

from lattice_exchange.models.mlp import train_on_batches
from lattice_exchange.models.network import (
    Architecture,
    apply_layers,
    compute_softmax,
    split_layers,
)
from lattice_exchange.protocol.arrays import FloatArray, IntArray

# A student's nearest unit of a pilot that it never saw has a cosine of about 0.85.
_MAX_COSINE, _ROTATED_COSINE = 0.75, 0.7
_MAX_ROTATION_COUNT = 8
_RECOVERY_STEP_COUNT, _RECOVERY_RATE_FACTORS = 200, (0.2, 0.1, 0.05)
_LOSS_BATCH_COUNT = 64
# In nats of cross-entropy.
_MAX_LOSS_INCREASE = 0.002
_EPSILON = 1e-12


def separate_units(
    parameters: FloatArray,
    architecture: Architecture,
    inputs: FloatArray,
    targets: FloatArray,
    *,
    private_units: FloatArray,
    batches: IntArray,
    learning_rate: float,
    is_precise: bool = False,
) -> FloatArray:
    """Rotate the units that are close to a column of `private_units`, and retrain the network.

    Returns `parameters` if that would worsen the model, as when `private_units` are close to
    every direction of a few features. The other arguments are those of `train_on_batches`.
    """
    directions, separated = _normalize_columns(private_units), parameters.copy()
    for index, rate_factor in enumerate(_RECOVERY_RATE_FACTORS):
        if not _rotate_units(split_layers(separated, architecture)[0][0], directions):
            break
        separated = train_on_batches(
            separated,
            architecture,
            inputs,
            targets,
            batches=batches[index * _RECOVERY_STEP_COUNT :][:_RECOVERY_STEP_COUNT],
            learning_rate=rate_factor * learning_rate,
            weight_decay=0.0,
            is_precise=is_precise,
        )
    _rotate_units(split_layers(separated, architecture)[0][0], directions)
    row_indices = batches[-_LOSS_BATCH_COUNT:].ravel()

    def compute_loss(candidate: FloatArray) -> float:
        logits = apply_layers(split_layers(candidate, architecture), inputs[row_indices])
        log_probabilities = np.log(compute_softmax(logits) + _EPSILON)
        return -float((targets[:, row_indices] * log_probabilities).sum(axis=0).mean())

    loss_increase = compute_loss(separated) - compute_loss(parameters)
    return separated if loss_increase <= _MAX_LOSS_INCREASE else parameters


def _rotate_units(weights: FloatArray, directions: FloatArray) -> bool:
    """Rotate columns of `weights` away from `directions` in place. Return whether any changed."""
    for rotation_count in range(_MAX_ROTATION_COUNT):
        cosines = abs(directions.T @ _normalize_columns(weights))
        indices = np.flatnonzero(cosines.max(axis=0) > _MAX_COSINE)
        if not len(indices):
            return rotation_count > 0
        units, nearest = weights[:, indices], directions[:, cosines[:, indices].argmax(axis=0)]
        projections = (nearest * units).sum(axis=0)
        weights[:, indices] = np.linalg.norm(units, axis=0) * (
            _ROTATED_COSINE * np.sign(projections) * nearest
            + math.sqrt(1 - _ROTATED_COSINE**2) * _normalize_columns(units - projections * nearest)
        )
    return True


def _normalize_columns(matrix: FloatArray) -> FloatArray:
    return np.asarray(matrix / (np.linalg.norm(matrix, axis=0) + _EPSILON))
