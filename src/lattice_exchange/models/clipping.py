"""Sums of gradients whose sensitivity to one privacy unit is bounded for any parameters."""

from typing import NamedTuple

import numpy as np

from lattice_exchange.models.network import (
    Architecture,
    InputRows,
    MatrixProduct,
    compute_activations,
    compute_softmax,
    get_residual_weights,
    propagate_errors,
    split_layers,
    sum_layer_gradients,
)
from lattice_exchange.protocol.arrays import FloatArray, IntArray


class TrainingRows(NamedTuple):
    """A network's inputs, their class indices, and each row's weight in [0, 1].

    Attributes:
        record_counts: Shape (unit_count, rows_per_unit). Groups consecutive rows into privacy
            units, and gives the records that each row represents. None if each row is a unit.
    """

    inputs: InputRows
    labels: IntArray
    weights: FloatArray
    record_counts: FloatArray | None = None

    def compute_scales(self, norms: FloatArray, clip_norm: float) -> FloatArray:
        """Return factors for terms with finite `norms`, which bound a unit's sum by `clip_norm`.

        The sum of a unit's norms bounds the norm of its sum, so no unit's sum is ever formed.
        """
        if (counts := self.record_counts) is None:
            return np.asarray(self.weights * clip_norm / np.maximum(norms, clip_norm))
        unit_norms = (counts * norms.reshape(counts.shape)).sum(axis=1, keepdims=True)
        scales = counts * (clip_norm / np.maximum(unit_norms, clip_norm))
        return np.asarray(self.weights * scales.ravel())


def multiply_each_row(rows: FloatArray, weights: FloatArray) -> FloatArray:
    """Return `rows @ weights`, with each row's rounding independent of the other rows.

    A BLAS matrix product chooses its summation order by a row's index and by the row count. With
    ill-conditioned `weights`, adding one row would then change the gradients of the others, and
    move the clipped sum by several times `clip_norm`.
    """
    products: FloatArray = (rows[:, None] @ np.ascontiguousarray(weights))[:, 0]
    return products


def run_forward_pass(
    parameters: FloatArray, architecture: Architecture, inputs: InputRows, multiply: MatrixProduct
) -> tuple[list[FloatArray], FloatArray]:
    """Return each layer's input, and logits of shape (row_count, class_count)."""
    layers = split_layers(parameters, architecture)
    activations = compute_activations(layers, inputs.projected, multiply)
    logits = multiply(activations[-1], layers[-1][0]) + layers[-1][1]
    if architecture.residual_width:
        logits += multiply(inputs.residual, get_residual_weights(parameters, architecture))
    return activations, logits


def sum_clipped_gradients(
    parameters: FloatArray,
    architecture: Architecture,
    rows: TrainingRows,
    clip_norm: float,
    multiply: MatrixProduct = multiply_each_row,
    *,
    max_residual_norm: float | None = None,
) -> FloatArray:
    """Sum the units' cross-entropy gradients, each clipped to `clip_norm` and then weighted.

    A row whose gradient is not finite contributes zero, so the bound holds for any `parameters`.

    Args:
        max_residual_norm: Clips each residual in the gradient of the residual weights. The logits
            read the whole residual, as those of a delivered model do.
    """
    activations, logits = run_forward_pass(parameters, architecture, rows.inputs, multiply)
    # The summation order along the trailing axis does not depend on the row count.
    errors = compute_softmax(logits, axis=1)
    errors[np.arange(len(errors)), rows.labels] -= 1
    deltas = propagate_errors(split_layers(parameters, architecture), activations, errors, multiply)
    residual = rows.inputs.residual[:, : architecture.residual_width]
    if max_residual_norm is not None:
        max_norm = np.float32(max_residual_norm)
        factors = max_norm / np.maximum(np.sqrt(_sum_squares(residual)), max_norm)
        residual = residual * factors[:, None]
    norms = _compute_gradient_norms(activations, residual, deltas)
    is_finite = np.isfinite(norms)[:, None]
    scales = rows.compute_scales(np.where(is_finite[:, 0], norms, 0), clip_norm)[:, None]
    for delta in deltas:
        delta *= scales
    if not is_finite.all():
        deltas = [np.where(is_finite, delta, 0) for delta in deltas]
        residual, *activations = (np.where(is_finite, x, 0) for x in (residual, *activations))
    gradient = sum_layer_gradients(architecture, activations, deltas)
    get_residual_weights(gradient, architecture)[:] = (deltas[-1].T @ residual).T
    return gradient


def _compute_gradient_norms(
    activations: list[FloatArray], residual: FloatArray, deltas: list[FloatArray]
) -> FloatArray:
    """Return the norm of each row's gradient.

    A layer's gradient for one row is an outer product, so its norm is a product of two norms
    (Goodfellow, 2015) and no per-row gradient is ever formed.
    """
    squared_input_norms = [_sum_squares(inputs) + 1 for inputs in activations]
    squared_input_norms[-1] += _sum_squares(residual)
    # The constant bounds what float32 underflow can hide from a sum of squares.
    squared_norms = sum(
        input_norms * (_sum_squares(delta) + 1e-30)
        for input_norms, delta in zip(squared_input_norms, deltas, strict=True)
    )
    return np.asarray(np.sqrt(squared_norms))


def _sum_squares(rows: FloatArray) -> FloatArray:
    return np.asarray(np.einsum("ij,ij->i", rows, rows))
