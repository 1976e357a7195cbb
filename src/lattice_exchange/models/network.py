"""Forward and backward passes of a softmax classifier with zero or one hidden layer."""

from collections.abc import Callable
from itertools import pairwise

import msgspec
import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray

Layer = tuple[FloatArray, FloatArray]
MatrixProduct = Callable[[FloatArray, FloatArray], FloatArray]

# Keeps probabilities out of the subnormal float32 range, where arithmetic is many times slower.
_MIN_LOG_PROBABILITY = -35.0


class Architecture(msgspec.Struct, frozen=True):
    """Layer sizes. `hidden_units == 0` is multinomial logistic regression."""

    dimension: int
    hidden_units: int
    class_count: int

    @property
    def layer_shapes(self) -> list[tuple[int, int]]:
        """(input size, output size) of each layer."""
        sizes = [self.dimension, self.hidden_units, self.class_count]
        return list(pairwise(size for size in sizes if size))

    @property
    def parameter_count(self) -> int:
        """Length of the flat parameter vector."""
        return sum((inputs + 1) * outputs for inputs, outputs in self.layer_shapes)


def split_layers(parameters: FloatArray, architecture: Architecture) -> list[Layer]:
    """Return (weights, biases) views of the flat vector `parameters`, one pair per layer."""
    layers = []
    offset = 0
    for inputs, outputs in architecture.layer_shapes:
        block = parameters[offset : offset + (inputs + 1) * outputs].reshape(inputs + 1, outputs)
        layers.append((block[:-1], block[-1]))
        offset += block.size
    return layers


def initialize_parameters(architecture: Architecture, rng: np.random.Generator) -> FloatArray:
    """Draw float32 parameters from the uniform distribution of Glorot and Bengio (2010)."""
    blocks = [
        rng.uniform(-1, 1, (inputs + 1) * outputs) * np.sqrt(6 / (inputs + outputs))
        for inputs, outputs in architecture.layer_shapes
    ]
    return np.concatenate(blocks).astype(np.float32)


def _raise_to_floor(values: FloatArray, floor: float) -> FloatArray:
    """Replace `values` below `floor` in place. `np.maximum` with a scalar is 3 times slower."""
    return values.clip(floor, np.inf, out=values)


def compute_activations(
    layers: list[Layer], features: FloatArray, multiply: MatrixProduct = np.matmul
) -> list[FloatArray]:
    """Return the input of each layer, each of shape (row_count, layer input size)."""
    activations = [features]
    for weights, biases in layers[:-1]:
        hidden = multiply(activations[-1], weights)
        hidden += biases
        activations.append(_raise_to_floor(hidden, 0))
    return activations


def _apply_output_layer(layer: Layer, inputs: FloatArray) -> FloatArray:
    logits: FloatArray = np.ascontiguousarray((inputs @ layer[0]).T)
    logits += layer[1][:, None]
    return logits


def compute_logits(
    parameters: FloatArray, architecture: Architecture, features: FloatArray
) -> FloatArray:
    """Return logits of shape (class_count, row_count).

    Classes come first throughout the package: NumPy reduces a short leading axis about ten times
    faster than a short trailing one.
    """
    layers = split_layers(parameters, architecture)
    return _apply_output_layer(layers[-1], compute_activations(layers, features)[-1])


def compute_softmax(logits: FloatArray, axis: int = 0) -> FloatArray:
    """Return the softmax of `logits` over the class axis."""
    shifted = _raise_to_floor(logits - logits.max(axis=axis, keepdims=True), _MIN_LOG_PROBABILITY)
    probabilities: FloatArray = np.exp(shifted, out=shifted)
    probabilities /= probabilities.sum(axis=axis, keepdims=True)
    return probabilities


def compute_log_softmax(logits: FloatArray, axis: int = 0) -> FloatArray:
    """Return the logarithm of the softmax of `logits` over the class axis."""
    return compute_softmax_pair(logits, axis)[1]


def compute_softmax_pair(logits: FloatArray, axis: int = 0) -> tuple[FloatArray, FloatArray]:
    """Return the softmax of `logits` and its logarithm, from one pass of exponentials."""
    shifted = logits - logits.max(axis=axis, keepdims=True)
    exponentials = np.exp(shifted.clip(_MIN_LOG_PROBABILITY, np.inf))
    totals = exponentials.sum(axis=axis, keepdims=True)
    exponentials /= totals
    shifted -= np.log(totals)
    return exponentials, shifted


def compute_gradient_sum(
    parameters: FloatArray,
    architecture: Architecture,
    features: FloatArray,
    targets: IntArray | FloatArray,
    *,
    row_weights: FloatArray | None = None,
    clip_norm: float | None = None,
) -> FloatArray:
    """Sum the cross-entropy gradients of the rows of `features`.

    Args:
        targets: Class indices of shape (row_count,), or probabilities of shape
            (class_count, row_count).
        row_weights: Factors of the rows' losses, of shape (row_count,).
        clip_norm: If set, each row's gradient is first scaled to at most this L2 norm. A row whose
            gradient is not finite contributes zero, so the bound holds for any `parameters`.
    """
    layers = split_layers(parameters, architecture)
    multiply: MatrixProduct = np.matmul if clip_norm is None else _multiply_each_row
    activations = compute_activations(layers, features, multiply)
    if clip_norm is None:
        residuals = compute_softmax(_apply_output_layer(layers[-1], activations[-1]))
    else:
        # The summation order along the trailing axis does not depend on the row count.
        logits = multiply(activations[-1], layers[-1][0]) + layers[-1][1]
        residuals = compute_softmax(logits, axis=1).T
    if targets.ndim == 1:
        residuals[targets.astype(np.intp, copy=False), np.arange(len(targets))] -= 1
    else:
        residuals -= targets
    if row_weights is not None:
        residuals *= row_weights
    deltas = [np.ascontiguousarray(residuals.T)]
    if len(layers) == 2:
        hidden_deltas = multiply(deltas[0], layers[1][0].T)
        hidden_deltas *= activations[1] > 0
        deltas.insert(0, hidden_deltas)
    if clip_norm is not None:
        activations = _clip_rows(activations, deltas, clip_norm)
    gradient = np.empty_like(parameters)
    ones = np.ones(len(features), dtype=parameters.dtype)
    gradient_layers = split_layers(gradient, architecture)
    for (weights, biases), inputs, delta in zip(gradient_layers, activations, deltas, strict=True):
        np.matmul(inputs.T, delta, out=weights)
        np.matmul(ones, delta, out=biases)
    return gradient


def _multiply_each_row(rows: FloatArray, weights: FloatArray) -> FloatArray:
    """Return `rows @ weights`, with each row's rounding independent of the other rows.

    A BLAS matrix product chooses its summation order by a row's index and by the row count. With
    ill-conditioned `weights`, adding one row would then change the gradients of the others, and
    move the clipped sum by several times `clip_norm`.
    """
    products: FloatArray = (rows[:, None] @ np.ascontiguousarray(weights))[:, 0]
    return products


def _clip_rows(
    activations: list[FloatArray], deltas: list[FloatArray], clip_norm: float
) -> list[FloatArray]:
    """Scale `deltas` in place; return `activations` with the non-finite rows zeroed.

    A layer's gradient for one row is an outer product, so its norm is a product of two norms
    (Goodfellow, 2015) and no per-row gradient is ever formed.
    """
    # The constant bounds what float32 underflow can hide from a sum of squares.
    squared_norms = sum(
        (np.einsum("ij,ij->i", inputs, inputs) + 1) * (np.einsum("ij,ij->i", delta, delta) + 1e-30)
        for inputs, delta in zip(activations, deltas, strict=True)
    )
    norms = np.sqrt(np.asarray(squared_norms))
    scales = (clip_norm / np.maximum(norms, clip_norm))[:, None]
    for delta in deltas:
        delta *= scales
    is_finite = np.isfinite(norms)
    if is_finite.all():
        return activations
    for delta in deltas:
        delta[~is_finite] = 0
    return [np.where(is_finite[:, None], inputs, 0) for inputs in activations]
