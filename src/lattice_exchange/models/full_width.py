"""A network that reads every feature, and the simpler models that approximate it on given rows."""

from dataclasses import dataclass

import msgspec
import numpy as np

from lattice_exchange.models.kernels import apply_linear_model
from lattice_exchange.models.logistic import append_bias_column
from lattice_exchange.models.network import (
    Architecture,
    InputRows,
    compute_activations,
    compute_logits,
    compute_softmax,
    split_layers,
)
from lattice_exchange.protocol.arrays import FloatArray, IntArray

_MAX_ROW_COUNT = 4_096
# A refitted output layer weights each row by the probability of an error, plus this.
_MIN_ROW_WEIGHT = 0.05


@dataclass(frozen=True)
class FullWidthModel:
    """A network on the projected columns, plus a linear model of what the projection drops.

    Attributes:
        architecture: That of the network alone, without a residual path.
        residual_weights: Shape (residual_width, class_count). It has no rows in a market without
            a projection, or for a model that saw only the projected columns.
    """

    architecture: Architecture
    parameters: FloatArray
    residual_weights: FloatArray

    def compute_logits(self, rows: InputRows) -> FloatArray:
        """Return logits of shape (class_count, row_count)."""
        logits = compute_logits(self.parameters, self.architecture, rows.projected)
        if len(self.residual_weights):
            logits += self.compute_residual_logits(rows)
        return logits

    def compute_residual_logits(self, rows: InputRows) -> FloatArray:
        """Return the part of `compute_logits` that the dropped columns contribute."""
        return apply_linear_model(
            self.residual_weights, rows.residual[:, : len(self.residual_weights)]
        )


def linearize_model(model: FullWidthModel, rows: InputRows) -> FullWidthModel:
    """Return the linear model with the mean logits and the mean Jacobian of `model` on `rows`."""
    if not model.architecture.hidden_units:
        return model
    inputs = rows.projected[:: -(-len(rows.projected) // (_MAX_ROW_COUNT // 8))]
    layers = split_layers(model.parameters, model.architecture)
    (hidden_weights, _), (output_weights, output_biases) = layers
    hidden = compute_activations(layers, inputs)[-1]
    weights = hidden_weights * (hidden > 0).mean(axis=0, dtype=np.float32) @ output_weights
    biases = hidden.mean(axis=0) @ output_weights + output_biases - inputs.mean(axis=0) @ weights
    return FullWidthModel(
        msgspec.structs.replace(model.architecture, hidden_units=0),
        np.concatenate([weights, biases], axis=None),
        model.residual_weights,
    )


def merge_model_classes(
    model: FullWidthModel, class_groups: IntArray, rows: InputRows
) -> FullWidthModel:
    """Refit the output layer to the summed probability of each group. No label is used.

    Args:
        class_groups: The group index of each class of `model`.
    """
    if np.array_equal(class_groups, np.arange(len(class_groups))):
        return model
    row_count, group_count = len(rows.projected), int(class_groups.max()) + 1
    rows = rows.select_rows(np.arange(0, row_count, -(-row_count // _MAX_ROW_COUNT)))
    logits = model.compute_logits(rows)
    targets = np.stack([np.logaddexp.reduce(logits[class_groups == i]) for i in range(group_count)])
    *hidden_layers, output_layer = layers = split_layers(model.parameters, model.architecture)
    # The logits are inputs too, so that the ridge penalty leaves a group of one class exact.
    inputs = np.hstack([logits.T, compute_activations(layers, rows.projected)[-1]])
    design = append_bias_column(inputs).astype(np.float64)
    weighted = design.T * (1 + _MIN_ROW_WEIGHT - compute_softmax(targets).max(axis=0))
    solution = np.linalg.solve(weighted @ design + np.eye(len(weighted)), weighted @ targets.T)
    mixing, output_correction = np.split(solution.astype(np.float32), [len(logits)])
    blocks = [*map(np.vstack, hidden_layers), np.vstack(output_layer) @ mixing + output_correction]
    return FullWidthModel(
        msgspec.structs.replace(model.architecture, class_count=group_count),
        np.concatenate(blocks, axis=None),
        model.residual_weights @ mixing,
    )
