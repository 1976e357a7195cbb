"""Forward and backward passes of a softmax classifier with zero or one hidden layer.

A network may also have a residual path: a linear map from further columns to the logits. It lets a
pilot read every feature of a wide encoder without a weight for each feature and hidden unit.
"""

from collections.abc import Callable, Sequence
from itertools import pairwise
from typing import NamedTuple

import msgspec
import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray

Layer = tuple[FloatArray, FloatArray]
MatrixProduct = Callable[[FloatArray, FloatArray], FloatArray]

# Keeps probabilities out of the subnormal float32 range, where arithmetic is many times slower.
MIN_SHIFTED_LOGIT = -35.0
# The same bound for float64.
_MIN_PRECISE_SHIFTED_LOGIT = -680.0


class InputRows(NamedTuple):
    """Rows in the two parts that a network reads.

    Attributes:
        projected: Shape (row_count, dimension). The input of the layers.
        residual: Shape (row_count, residual_width). The input of the residual path.
    """

    projected: FloatArray
    residual: FloatArray

    def select_rows(self, indices: IntArray) -> "InputRows":
        """Return a copy of the rows at `indices`."""
        return InputRows(self.projected.take(indices, axis=0), self.residual.take(indices, axis=0))


class Architecture(msgspec.Struct, frozen=True):
    """Layer sizes. `hidden_units == 0` is multinomial logistic regression."""

    dimension: int
    hidden_units: int
    class_count: int
    residual_width: int = 0

    @property
    def layer_shapes(self) -> list[tuple[int, int]]:
        """(input size, output size) of each layer."""
        sizes = [self.dimension, self.hidden_units, self.class_count]
        return list(pairwise(size for size in sizes if size))

    @property
    def parameter_count(self) -> int:
        """Length of the flat parameter vector: the layers, and then the residual path."""
        layer_size = sum((inputs + 1) * outputs for inputs, outputs in self.layer_shapes)
        return layer_size + self.residual_width * self.class_count


def split_layers(parameters: FloatArray, architecture: Architecture) -> list[Layer]:
    """Return (weights, biases) views of the flat vector `parameters`, one pair per layer."""
    layers = []
    offset = 0
    for inputs, outputs in architecture.layer_shapes:
        block = parameters[offset : offset + (inputs + 1) * outputs].reshape(inputs + 1, outputs)
        layers.append((block[:-1], block[-1]))
        offset += block.size
    return layers


def get_residual_weights(parameters: FloatArray, architecture: Architecture) -> FloatArray:
    """Return a view of `parameters` of shape (residual_width, class_count)."""
    shape = (architecture.residual_width, architecture.class_count)
    return parameters[len(parameters) - shape[0] * shape[1] :].reshape(shape)


def initialize_parameters(architecture: Architecture, rng: np.random.Generator) -> FloatArray:
    """Draw float32 parameters from the uniform distribution of Glorot and Bengio (2010)."""
    blocks = [
        rng.uniform(-1, 1, (inputs + 1) * outputs) * np.sqrt(6 / (inputs + outputs))
        for inputs, outputs in architecture.layer_shapes
    ]
    blocks.append(np.zeros(architecture.residual_width * architecture.class_count))
    return np.concatenate(blocks).astype(np.float32)


def _raise_to_floor(values: FloatArray, floor: float) -> FloatArray:
    """Replace `values` below `floor` in place. `np.maximum` with a scalar is 3 times slower."""
    return values.clip(floor, np.inf, out=values)


def compute_activations(
    layers: Sequence[Layer], features: FloatArray, multiply: MatrixProduct = np.matmul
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
    """Return the layers' logits, of shape (class_count, row_count), without the residual path.

    Classes come first throughout the package: NumPy reduces a short leading axis about ten times
    faster than a short trailing one.
    """
    return apply_layers(split_layers(parameters, architecture), features)


def apply_layers(layers: Sequence[Layer], features: FloatArray) -> FloatArray:
    """Return the logits of `layers`, of shape (class_count, row_count)."""
    return _apply_output_layer(layers[-1], compute_activations(layers, features)[-1])


def compute_softmax(
    logits: FloatArray, axis: int = 0, min_shifted_logit: float = MIN_SHIFTED_LOGIT
) -> FloatArray:
    """Return the softmax of `logits` over the class axis."""
    shifted = _raise_to_floor(logits - logits.max(axis=axis, keepdims=True), min_shifted_logit)
    probabilities: FloatArray = np.exp(shifted, out=shifted)
    probabilities /= probabilities.sum(axis=axis, keepdims=True)
    return probabilities


def compute_precise_softmax(logits: FloatArray) -> FloatArray:
    """Return the softmax of each column in float64, which keeps the order of confident rows."""
    return compute_softmax(logits.astype(np.float64), 0, _MIN_PRECISE_SHIFTED_LOGIT)


def compute_log_softmax(logits: FloatArray, axis: int = 0) -> FloatArray:
    """Return the logarithm of the softmax of `logits` over the class axis."""
    return compute_softmax_pair(logits, axis)[1]


def compute_softmax_pair(logits: FloatArray, axis: int = 0) -> tuple[FloatArray, FloatArray]:
    """Return the softmax of `logits` and its logarithm, from one pass of exponentials."""
    shifted = logits - logits.max(axis=axis, keepdims=True)
    exponentials = np.exp(shifted.clip(MIN_SHIFTED_LOGIT, np.inf))
    totals = exponentials.sum(axis=axis, keepdims=True)
    exponentials /= totals
    shifted -= np.log(totals)
    return exponentials, shifted


def propagate_errors(
    layers: list[Layer],
    activations: list[FloatArray],
    errors: FloatArray,
    multiply: MatrixProduct = np.matmul,
) -> list[FloatArray]:
    """Return the loss's derivative by each layer's output, given the last layer's `errors`."""
    if len(layers) == 1:
        return [errors]
    hidden_deltas = multiply(errors, layers[1][0].T)
    hidden_deltas *= activations[1] > 0
    return [hidden_deltas, errors]


def sum_layer_gradients(
    architecture: Architecture, activations: list[FloatArray], deltas: list[FloatArray]
) -> FloatArray:
    """Return the flat gradient, summed over the rows. The residual path's part is zero."""
    gradient: FloatArray = np.zeros(architecture.parameter_count, deltas[0].dtype)
    ones = np.ones(len(deltas[0]), gradient.dtype)
    gradient_layers = split_layers(gradient, architecture)
    for (weights, biases), inputs, delta in zip(gradient_layers, activations, deltas, strict=True):
        np.matmul(inputs.T, delta, out=weights)
        np.matmul(ones, delta, out=biases)
    return gradient
