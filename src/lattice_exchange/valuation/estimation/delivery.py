"""The model that a buyer receives for a fusion."""

from typing import NamedTuple

import numpy as np

from lattice_exchange.models.distillation import distill_network
from lattice_exchange.models.network import Layer, apply_layers
from lattice_exchange.valuation.estimation.free_ensemble import compute_gain
from lattice_exchange.valuation.estimation.fused_layers import build_fused_layers
from lattice_exchange.valuation.estimation.task_fusion import Fusion, TaskFusion
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.types import TaskData


class DeliveredModel(NamedTuple):
    """Layers on the encoder's original features, and their gain on the validation rows."""

    gain: float
    layers: tuple[Layer, ...]


def build_delivered_model(
    context: MarketContext, data: TaskData, task_fusion: TaskFusion, fusion: Fusion
) -> DeliveredModel:
    """Return a model that contains no seller's pilot. The result is deterministic.

    A fused MLP has each pilot's hidden layer, so the buyer gets a student of the task's width. A
    fused linear model is one sum, with weights that the buyer does not know.

    Args:
        data: The rows from which `task_fusion.task` was prepared.
    """
    layers = build_fused_layers(context.transform, task_fusion, fusion)
    if data.model.kind != "mlp" or not fusion.sources:
        return DeliveredModel(fusion.gain, layers)
    validation = data.validation_features[np.argsort(data.validation_labels, kind="stable")]
    student = distill_network(
        layers,
        data.model.hidden_units,
        validation,
        [data.train_features, context.reference_features],
        np.random.default_rng(0),
        is_balanced=data.metric == "balanced_accuracy",
    )
    logits = apply_layers(student, validation).astype(np.float32)
    return DeliveredModel(compute_gain(task_fusion.task, logits), student)
