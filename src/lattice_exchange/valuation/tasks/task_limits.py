"""The ranges within which a task's arithmetic is sound in float32."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from lattice_exchange.models.half_precision import iterate_blocks
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.specs import ModelKind, ModelSpec
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.types import TaskData

# Far beyond 1e-12 and 1e12 the penalty's quadratic form underflows or overflows float32. A larger
# penalty collapses a fully trained MLP towards a constant, which pilots and surrogates do not show.
L2_PENALTY_RANGES: dict[ModelKind, tuple[float, float]] = {
    "logistic_regression": (1e-12, 1e12),
    "mlp": (1e-12, 1e3),
}

# Model inputs have unit variance in the reference set. Far larger values overflow float32 losses.
_MAX_INPUT_MAGNITUDE = 1e4
# Larger features overflow a float32 sum of squares.
_MAX_FEATURE_MAGNITUDE = 1e15
# The BLAS copies the projection again for each block.
_BLOCK_VALUE_COUNT = 2**19


class ValidatedTask(NamedTuple):
    """A task whose validation rows are sorted by label, and both of its sets as model inputs."""

    task: TaskData
    train_inputs: FloatArray
    validation_inputs: FloatArray


def validate_task(context: MarketContext, task: TaskData) -> ValidatedTask:
    """Check, sort and project `task`.

    Raises:
        LatticeError: `invalid_request` if either set has a single class, or `l2_penalty` is outside
            `L2_PENALTY_RANGES`; `numerical_failure` if a feature's scale is extreme.
    """
    _validate_penalty(task.model)
    task = _sort_validation_rows(task)
    return ValidatedTask(
        task,
        _project_set(context, "train", task.train_features, task.train_labels),
        _project_set(context, "validation", task.validation_features, task.validation_labels),
    )


def _validate_penalty(model: ModelSpec) -> None:
    minimum, maximum = L2_PENALTY_RANGES[model.kind]
    if not minimum <= model.l2_penalty <= maximum:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"l2_penalty must be in [{minimum:g}, {maximum:g}] for {model.kind}, "
            f"got {model.l2_penalty:g}",
        )


def _sort_validation_rows(task: TaskData) -> TaskData:
    order = np.argsort(task.validation_labels, kind="stable")
    return replace(
        task,
        validation_features=task.validation_features[order],
        validation_labels=task.validation_labels[order],
        validation_groups=None if task.validation_groups is None else task.validation_groups[order],
        current_model=task.current_model and task.current_model.select_rows(order),
    )


def _project_set(
    context: MarketContext, name: str, features: FloatArray, labels: IntArray
) -> FloatArray:
    if len(np.unique(labels)) < 2:
        raise LatticeError(ErrorCode.INVALID_REQUEST, f"{name} must have at least 2 classes")
    inputs = np.empty((len(features), context.dimension), np.float32)
    for rows, block in iterate_blocks(features, _BLOCK_VALUE_COUNT):
        if max(block.max(), -block.min()) > _MAX_FEATURE_MAGNITUDE:
            index = np.argmax(np.abs(block).max(axis=0) > _MAX_FEATURE_MAGNITUDE)
            raise LatticeError(
                ErrorCode.NUMERICAL_FAILURE,
                f"{name} has a magnitude over {_MAX_FEATURE_MAGNITUDE:g} in feature {index + 1}",
            )
        inputs[rows] = context.project_features(block)
    if not np.maximum(inputs.max(), -inputs.min()) <= _MAX_INPUT_MAGNITUDE:
        raise LatticeError(
            ErrorCode.NUMERICAL_FAILURE,
            f"{name} has features over {_MAX_INPUT_MAGNITUDE:.0f} deviations from the reference "
            "set; check that they come from the schema's encoder",
        )
    return inputs
