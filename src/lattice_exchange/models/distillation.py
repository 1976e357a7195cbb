"""Knowledge distillation (Hinton, Vinyals and Dean, 2015) into a freshly initialized MLP."""

import math
from collections.abc import Sequence

import numpy as np

from lattice_exchange.models.compilation import (
    Indices,
    Matrix,
    MutableMatrix,
    allocate_aligned,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.evaluation import evaluate_network
from lattice_exchange.models.mlp import BATCH_SIZE, train_on_batches
from lattice_exchange.models.mlp_training import MAX_FLOAT_WIDTH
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
_CONTINUATION_STEP_COUNT, _CONTINUATION_RATE_FACTOR = 750, 0.5
# A student that disagrees on a smaller share of the rows is limited by its 8-bit products.
_MAX_PRECISE_SHARE, _REFINEMENT_STEP_COUNT, _REFINEMENT_RATE_FACTOR = 0.025, 400, 0.2
_LEARNING_RATE_AT_UNIT_WIDTH = 0.16
# Adam moves every output weight by the learning rate, so a wider student needs a lower one.
_MAX_FULL_RATE_HIDDEN_UNITS, _MIN_RATE_FACTOR = 128, 0.25
_MAX_REAL_ROW_COUNT = 16_384
_BLOCK_ROW_COUNT, _MAX_BLOCK_COUNT = 4_096, 24
_MAX_SYNTHETIC_VALUE_COUNT = 2**26
_LOSS_ROW_COUNT = 8_192
# A synthetic row is a multiple of one real row, plus one of the difference of two others.
_ROW_FACTOR, _DIFFERENCE_FACTOR = np.float32(0.8), np.float32(0.45)
# The rows of each batch that are drawn from `scored_features` alone, by `oversamples_scored_rows`.
_SCORED_BATCH_SIZES = {False: 24, True: 128}
# Added to each class's row count, as a share of the mean count, so that no few rows dominate.
_CLASS_COUNT_SMOOTHING = 0.02


class Distiller:
    """Trains MLPs on the probabilities of one teacher. They get none of the teacher's weights."""

    def __init__(
        self,
        teacher: Sequence[Layer],
        scored_features: FloatArray,
        other_features: Sequence[FloatArray],
        rng: np.random.Generator,
        *,
        is_balanced: bool = False,
        private_units: FloatArray | None = None,
    ) -> None:
        """Build the training set that all students share.

        Args:
            scored_features: The rows on which a student should agree most closely.
            other_features: Tables of further real rows.
            is_balanced: Sample each class that `teacher` predicts equally often.
            private_units: Columns of input weights whose directions no student should relearn.
        """
        tables = [
            features[:: -(-len(features) // _MAX_REAL_ROW_COUNT)]
            for features in (scored_features, *other_features)
        ]
        rows = np.vstack(tables, dtype=np.float32)
        center, deviations = rows.mean(axis=0, dtype=float), rows.std(axis=0, dtype=float)
        # A constant feature gets no weight.
        scales = np.divide(1, deviations, out=np.zeros_like(center), where=np.ptp(rows, axis=0) > 0)
        rows = ((rows - center) * scales).astype(np.float32)
        weights, biases = teacher[0]
        layers = [
            (pack_floats(weights), pack_floats(biases))
            for weights, biases in [
                (weights * deviations[:, None], biases + center @ weights),
                *teacher[1:],
            ]
        ]
        real_logits = _evaluate_teacher(layers, rows)
        self._inputs = _add_synthetic_rows(rows, real_logits if is_balanced else None, rng)
        synthetic_logits = _evaluate_teacher(layers, self._inputs[len(rows) :])
        self._targets = compute_softmax(np.hstack([real_logits, synthetic_logits]))
        self._private_units = None if private_units is None else private_units * deviations[:, None]
        self._center, self._scales, self._scored_row_count = center, scales, len(tables[0])
        self._rng, self._is_balanced = rng, is_balanced
        self._students: dict[int, FloatArray] = {}

    def train_student(
        self, hidden_units: int, *, oversamples_scored_rows: bool = False
    ) -> tuple[Layer, Layer]:
        """Train a new student, or briefly continue the earlier one with `hidden_units`.

        Args:
            oversamples_scored_rows: Draw half of each batch from `scored_features`.
        """
        inputs, targets, rng = self._inputs, self._targets, self._rng
        batches = rng.integers(len(inputs), size=(_STEP_COUNT, BATCH_SIZE))
        scored_batch_size = _SCORED_BATCH_SIZES[oversamples_scored_rows]
        batches[:, :scored_batch_size] %= self._scored_row_count
        if self._is_balanced:
            other_batches = batches[:, scored_batch_size:]
            other_batches[:] = _draw_balanced_indices(targets, other_batches.shape, rng)
        architecture = Architecture(inputs.shape[1], hidden_units, len(targets))
        rate_factor = min(max(_MAX_FULL_RATE_HIDDEN_UNITS / hidden_units, _MIN_RATE_FACTOR), 1)
        learning_rate = rate_factor * _LEARNING_RATE_AT_UNIT_WIDTH / math.sqrt(inputs.shape[1])
        earlier = self._students.get(hidden_units)
        parameters = train_on_batches(
            initialize_parameters(architecture, rng) if earlier is None else earlier,
            architecture,
            inputs,
            targets,
            batches=batches if earlier is None else batches[:_CONTINUATION_STEP_COUNT],
            learning_rate=learning_rate * (1 if earlier is None else _CONTINUATION_RATE_FACTOR),
            weight_decay=0.0,  # Decay would align the student's units with the teacher's.
        )
        if is_precise := self._needs_refinement(parameters, architecture):
            parameters = train_on_batches(
                parameters,
                architecture,
                inputs,
                targets,
                batches=batches[-_REFINEMENT_STEP_COUNT:],
                learning_rate=_REFINEMENT_RATE_FACTOR * learning_rate,
                weight_decay=0.0,
                is_precise=True,
            )
        if self._private_units is not None:
            parameters = separate_units(
                parameters,
                architecture,
                inputs,
                targets,
                private_units=self._private_units,
                batches=batches,
                learning_rate=learning_rate,
                is_precise=is_precise,
            )
        self._students[hidden_units] = parameters
        (weights, biases), output_layer = split_layers(parameters, architecture)
        weights = weights * self._scales[:, None]
        return (weights, biases - self._center @ weights), output_layer

    def estimate_accuracy_loss(self, hidden_units: int) -> float:
        """Return the points that the latest student with `hidden_units` loses against the teacher.

        The labels follow the teacher's probabilities. The rows are synthetic, because a student
        agrees more closely on the real ones. Under `is_balanced`, it is balanced accuracy.
        """
        architecture = Architecture(self._inputs.shape[1], hidden_units, len(self._targets))
        predictions, targets = self._predict_synthetic_rows(
            self._students[hidden_units], architecture
        )
        labels = targets.argmax(axis=0)
        losses = targets.max(axis=0) - targets[predictions, np.arange(len(labels))]
        weights = _compute_balancing_weights(labels, len(targets)) if self._is_balanced else None
        return 100 * float(np.average(losses, weights=weights))

    def _needs_refinement(self, parameters: FloatArray, architecture: Architecture) -> bool:
        if architecture.dimension <= MAX_FLOAT_WIDTH:
            return False
        predictions, targets = self._predict_synthetic_rows(parameters, architecture)
        return bool(np.mean(predictions != targets.argmax(axis=0)) < _MAX_PRECISE_SHARE)

    def _predict_synthetic_rows(
        self, parameters: FloatArray, architecture: Architecture
    ) -> tuple[IntArray, FloatArray]:
        """Return a student's classes and the teacher's probabilities, for a sample of the rows."""
        logits = evaluate_network(architecture, parameters, self._inputs[-_LOSS_ROW_COUNT:])
        return logits.argmax(axis=0), self._targets[:, -_LOSS_ROW_COUNT:]


def _evaluate_teacher(layers: Sequence[Layer], rows: FloatArray) -> FloatArray:
    starts = range(0, len(rows), _BLOCK_ROW_COUNT)
    return np.hstack([apply_layers(layers, rows[x : x + _BLOCK_ROW_COUNT]) for x in starts])


def _draw_balanced_indices(
    scores: FloatArray, shape: tuple[int, ...], rng: np.random.Generator
) -> IntArray:
    """Draw columns of `scores`, about equally many for each class that has their largest score."""
    weights = _compute_balancing_weights(scores.argmax(axis=0), len(scores))
    return rng.choice(len(weights), shape, p=weights / weights.sum())


def _compute_balancing_weights(labels: IntArray, class_count: int) -> FloatArray:
    counts = np.bincount(labels)[labels] + _CLASS_COUNT_SMOOTHING * len(labels) / class_count
    return np.asarray(1 / counts)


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
    inputs = allocate_aligned(len(rows) + indices[:, 0].size, rows.shape[1])
    inputs[: len(rows)] = rows
    first, second, third = (indices[:, index].flatten() for index in range(3))
    _combine_rows(rows, first, second, third, inputs[len(rows) :])
    return inputs


@compile_kernel
def _combine_rows(
    rows: Matrix, first: Indices, second: Indices, third: Indices, combinations: MutableMatrix
) -> None:
    for index in range(len(combinations)):
        row, added, subtracted = rows[first[index]], rows[second[index]], rows[third[index]]
        for column in range(len(row)):
            difference = _DIFFERENCE_FACTOR * (added[column] - subtracted[column])
            combinations[index, column] = _ROW_FACTOR * row[column] + difference
