"""Knowledge distillation (Hinton, Vinyals and Dean, 2015) into a freshly initialized MLP."""

import math
from collections.abc import Sequence

import numpy as np

from lattice_exchange.models.mlp import BATCH_SIZE, train_on_batches
from lattice_exchange.models.network import (
    Architecture,
    Layer,
    apply_layers,
    compute_softmax,
    initialize_parameters,
    split_layers,
)
from lattice_exchange.models.unit_separation import separate_units
from lattice_exchange.protocol.arrays import FloatArray, IntArray

_STEP_COUNT = 3_000
_LEARNING_RATE_AT_UNIT_WIDTH = 0.16
# Adam moves every output weight by the learning rate, so a wider student needs a lower one.
_MAX_FULL_RATE_HIDDEN_UNITS, _MIN_RATE_FACTOR = 128, 0.25
_MAX_REAL_ROW_COUNT = 16_384
_BLOCK_ROW_COUNT, _MAX_BLOCK_COUNT = 4_096, 24
_MAX_SYNTHETIC_VALUE_COUNT = 2**26
# A synthetic row is a multiple of one real row, plus one of the difference of two others.
_ROW_FACTOR, _DIFFERENCE_FACTOR = 0.8, 0.45
# The rows of each batch that are drawn from `scored_features` alone, by `oversamples_scored_rows`.
_SCORED_BATCH_SIZES = {False: 24, True: 128}
# Added to each class's row count, as a share of the mean count, so that no few rows dominate.
_CLASS_COUNT_SMOOTHING = 0.02


def distill_network(
    teacher: Sequence[Layer],
    hidden_units: int,
    scored_features: FloatArray,
    other_features: Sequence[FloatArray],
    rng: np.random.Generator,
    *,
    is_balanced: bool = False,
    oversamples_scored_rows: bool = False,
    private_units: FloatArray | None = None,
) -> tuple[Layer, Layer]:
    """Train an MLP on the probabilities of `teacher`. It gets none of the teacher's weights.

    Args:
        scored_features: The rows on which the two should agree most closely.
        other_features: Tables of further real rows.
        is_balanced: Sample each class that `teacher` predicts equally often.
        oversamples_scored_rows: Draw half of each batch from `scored_features`.
        private_units: Columns of input weights whose directions the student should not relearn.
    """
    tables = [
        features[:: -(-len(features) // _MAX_REAL_ROW_COUNT)]
        for features in (scored_features, *other_features)
    ]
    features = np.vstack(tables, dtype=np.float32)
    center, deviations = features.mean(axis=0, dtype=float), features.std(axis=0, dtype=float)
    # A constant feature gets no weight.
    scales = np.divide(1, deviations, out=np.zeros_like(center), where=np.ptp(features, axis=0) > 0)
    logits = apply_layers(teacher, features) if is_balanced else None
    inputs = _add_synthetic_rows(((features - center) * scales).astype(np.float32), logits, rng)
    weights, biases = teacher[0]
    standardized_teacher = [
        (weights.astype(np.float32), biases.astype(np.float32))
        for weights, biases in [
            (weights * deviations[:, None], biases + center @ weights),
            *teacher[1:],
        ]
    ]
    blocks = np.array_split(inputs, len(inputs) // _BLOCK_ROW_COUNT)
    targets = np.hstack([compute_softmax(apply_layers(standardized_teacher, x)) for x in blocks])
    batches = rng.integers(len(inputs), size=(_STEP_COUNT, BATCH_SIZE))
    scored_batch_size = _SCORED_BATCH_SIZES[oversamples_scored_rows]
    batches[:, :scored_batch_size] %= len(tables[0])
    if is_balanced:
        other_batches = batches[:, scored_batch_size:]
        other_batches[:] = _draw_balanced_indices(targets, other_batches.shape, rng)
    architecture = Architecture(len(center), hidden_units, len(targets))
    rate_factor = min(max(_MAX_FULL_RATE_HIDDEN_UNITS / hidden_units, _MIN_RATE_FACTOR), 1)
    learning_rate = rate_factor * _LEARNING_RATE_AT_UNIT_WIDTH / math.sqrt(len(center))
    parameters = train_on_batches(
        initialize_parameters(architecture, rng),
        architecture,
        inputs,
        targets,
        batches=batches,
        learning_rate=learning_rate,
        weight_decay=0.0,  # Decay would align the student's units with the teacher's.
    )
    if private_units is not None:
        parameters = separate_units(
            parameters,
            architecture,
            inputs,
            targets,
            private_units=private_units * deviations[:, None],
            batches=batches,
            learning_rate=learning_rate,
        )
    (weights, biases), output_layer = split_layers(parameters, architecture)
    weights = weights * scales[:, None]
    return (weights, biases - center @ weights), output_layer


def _draw_balanced_indices(
    scores: FloatArray, shape: tuple[int, ...], rng: np.random.Generator
) -> IntArray:
    """Draw columns of `scores`, about equally many for each class that has their largest score."""
    labels = scores.argmax(axis=0)
    weights = 1 / (np.bincount(labels)[labels] + _CLASS_COUNT_SMOOTHING * len(labels) / len(scores))
    return rng.choice(len(labels), shape, p=weights / weights.sum())


def _add_synthetic_rows(
    rows: FloatArray, logits: FloatArray | None, rng: np.random.Generator
) -> FloatArray:
    """Append noisy copies of the centered `rows`, balanced by the classes of any `logits`.

    The noise has the rows' own covariance.
    """
    block_count = _MAX_SYNTHETIC_VALUE_COUNT // (_BLOCK_ROW_COUNT * rows.shape[1])
    shape = (min(max(block_count, 1), _MAX_BLOCK_COUNT), 3, _BLOCK_ROW_COUNT)
    indices = rng.integers(len(rows), size=shape)
    if logits is not None:
        indices[:, 0] = _draw_balanced_indices(logits, indices[:, 0].shape, rng)
    blocks = [
        _ROW_FACTOR * rows[first] + _DIFFERENCE_FACTOR * (rows[second] - rows[third])
        for first, second, third in indices
    ]
    return np.vstack([rows, *blocks])
