"""The model that a buyer receives for a fusion."""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from lattice_exchange.models.distillation import Distiller
from lattice_exchange.models.half_precision import expand_floats
from lattice_exchange.models.network import Layer, apply_layers
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import MAX_HIDDEN_UNITS, RANKING_METRICS
from lattice_exchange.valuation.estimation.fusion.free_ensemble import compute_gain
from lattice_exchange.valuation.estimation.fusion.fused_layers import (
    build_fused_layers,
    collect_pilot_units,
)
from lattice_exchange.valuation.estimation.fusion.task_fusion import Fusion, TaskFusion
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.types import TaskData

# In points. It is the rounding of a quote's figures.
_MAX_SHORTFALL = 0.05
# Small steps, because the sellers are not paid for any gain beyond the quoted one.
_WIDTH_FACTORS = (1, 1.25, 1.5, 2, 4, 8)
_MIN_AMPLE_UNITS_PER_CLASS = 8
# Continuations of one student while none meets the requirements, which a few rows can decide.
_MAX_RETRY_COUNT = 16
# A student's loss on new rows is up to this multiple of `Distiller.estimate_accuracy_loss`. Even
# then it may miss the quoted gain by at most these points (journal/bugs/student-hides-its-loss.md).
_MAX_LOSS_FACTOR, _MAX_NEW_ROW_SHORTFALL = 1.5, 1.5


class DeliveredModel(NamedTuple):
    """Layers on the encoder's original features, and their gain on the validation rows."""

    gain: float
    layers: tuple[Layer, ...]


def build_delivered_model(
    context: MarketContext,
    data: TaskData,
    task_fusion: TaskFusion,
    fusion: Fusion,
    quoted_gain: float | None = None,
    *,
    keeps_gains: Callable[[FloatArray], bool] = lambda logits: True,
    meets_requirements: Callable[[float, FloatArray], bool] = lambda gain, logits: True,
) -> DeliveredModel:
    """Return a model that contains no seller's pilot. The result is deterministic.

    A fused MLP has each pilot's hidden layer, so the buyer gets a student. It has the task's width,
    unless only a wider one has the quoted gains, on the validation rows and by an estimate on new
    rows. A fused linear model is one sum, with weights that the buyer does not know.

    Args:
        data: The rows from which `task_fusion.task` was prepared.
        quoted_gain: By default `fusion.gain`.
        keeps_gains: See `Breakdown.build_gain_check`.
        meets_requirements: Tests a student's gain and validation logits. One that fails is
            returned only if all do.
    """
    layers = build_fused_layers(context.transform, task_fusion, fusion)
    validation = sort_validation_rows(data)
    if data.model.kind != "mlp" or not fusion.sources:
        logits = apply_layers(layers, validation)
        return DeliveredModel(compute_gain(task_fusion.task, logits), layers)
    quoted_gain = fusion.gain if quoted_gain is None else quoted_gain
    min_gain, max_loss = quoted_gain - _MAX_SHORTFALL, _limit_loss(task_fusion, fusion, quoted_gain)
    distiller = Distiller(
        layers,
        validation,
        [data.train_features, context.reference_features],
        np.random.default_rng(0),
        is_balanced=data.metric == "balanced_accuracy",
        private_units=collect_pilot_units(context.transform, task_fusion, fusion),
    )
    models: list[tuple[bool, bool, DeliveredModel]] = []
    attempts = _list_attempts(data.model.hidden_units, len(fusion.logits))
    retries = [attempt for attempt in attempts if attempt[1]] or attempts[-1:]
    for hidden_units, is_oversampled in [*attempts, *retries[:1] * _MAX_RETRY_COUNT]:
        if len(models) >= len(attempts) and any(is_acceptable for is_acceptable, _, _ in models):
            break
        student = distiller.train_student(hidden_units, oversamples_scored_rows=is_oversampled)
        logits = apply_layers(student, validation).astype(np.float32)
        model = DeliveredModel(compute_gain(task_fusion.task, logits), student)
        is_acceptable = meets_requirements(model.gain, logits)
        has_gains = is_acceptable and model.gain >= min_gain and keeps_gains(logits)
        if has_gains and distiller.estimate_accuracy_loss(hidden_units) <= max_loss:
            return model
        models.append((is_acceptable, has_gains, model))
    return max(models, key=lambda item: (*item[:2], item[2].gain))[2]


def _limit_loss(task_fusion: TaskFusion, fusion: Fusion, quoted_gain: float) -> float:
    """Return the `estimate_accuracy_loss` up to which a student beats the free model on new rows.

    A student trains on the validation rows, so its score there hides a part of its loss.
    """
    if task_fusion.task.scorer.metric in RANKING_METRICS:
        return math.inf
    free_gain = max(task_fusion.task.free_gain, task_fusion.ensemble.gain)
    min_gain = min(max(quoted_gain - _MAX_NEW_ROW_SHORTFALL, free_gain), quoted_gain)
    return (fusion.gain + fusion.distillation_loss - min_gain) / _MAX_LOSS_FACTOR


def sort_validation_rows(data: TaskData) -> FloatArray:
    """Return the validation features in the order of a `PreparedTask`."""
    return expand_floats(
        data.validation_features[np.argsort(data.validation_labels, kind="stable")]
    )


def _list_attempts(hidden_units: int, class_count: int) -> list[tuple[int, bool]]:
    """Return each student's width, and whether it oversamples the validation rows.

    Oversampling removes a chance shortfall. For a student that lacks capacity, it would only hide
    one that new rows still show.
    """
    widths = sorted({min(round(x * hidden_units), MAX_HIDDEN_UNITS) for x in _WIDTH_FACTORS})
    retries = [(width, width >= _MIN_AMPLE_UNITS_PER_CLASS * class_count) for width in widths]
    return list(dict.fromkeys([(hidden_units, False), *retries]))
