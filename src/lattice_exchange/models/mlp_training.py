"""Adam on an MLP with one hidden layer. Its large products have 8-bit operands.

The parameters, their moments and the output layer's backward pass are float32. The result is equal
on all processors with fused multiply-add. journal/integer-training.md has the alternatives.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple, Self

import numpy as np
from numpy import float32, int8, int32, uint8
from numpy.typing import NDArray

from lattice_exchange.models import mlp_kernels as kernels
from lattice_exchange.models.adam import MomentDecays, compute_bias_corrections, update_parameters
from lattice_exchange.models.compilation import allocate_zeros, pack_floats
from lattice_exchange.models.half_precision import iterate_blocks
from lattice_exchange.models.integer_products import ZERO_POINT, IntegerProduct, quantize_rows
from lattice_exchange.models.network import Architecture, split_layers
from lattice_exchange.models.tiles import TILE_SIZE
from lattice_exchange.protocol.arrays import FloatArray, IntArray

_UNIT_MULTIPLE = 64
# With a stride of a power of two, a row's errors would all compete for a few sets of the cache.
_ROW_PADDING = 16
# A unit that only pads the layer is never active, so it gets no gradient.
_PADDING_BIAS = -1e9


class Targets(NamedTuple):
    """The loss weights of each row's consecutive classes, from its index in `first_classes` on."""

    masses: FloatArray
    first_classes: IntArray

    @classmethod
    def from_labels(cls, labels: IntArray, row_weights: FloatArray | None = None) -> Self:
        """Give each row one class."""
        masses = np.ones(len(labels)) if row_weights is None else row_weights
        return cls(pack_floats(masses[:, None]), labels.astype(np.int64))

    @classmethod
    def from_masses(cls, masses: FloatArray) -> Self:
        """Take the loss weight of each (class, row)."""
        return cls(pack_floats(masses.T), np.zeros(masses.shape[1], np.int64))


def run_adam(
    parameters: FloatArray,
    architecture: Architecture,
    inputs: FloatArray,
    targets: Targets,
    *,
    batches: Sequence[IntArray],
    learning_rates: FloatArray,
    weight_penalty: float,
    bias_penalty: float = 0.0,
    moment_decays: MomentDecays,
    samples_rows: bool = False,
) -> FloatArray:
    """Return the parameters after one step for each of `batches`, which are row indices.

    A step's gradient is that of the batch's summed cross-entropy, plus the penalties times the
    parameters, over the batch's total mass.

    Args:
        samples_rows: Whether the backward pass applies `draw_row_weights`.
    """
    (masses, classes), expected_shape = targets, (len(targets.masses), architecture.dimension)
    if inputs.shape != expected_shape or len(classes) != len(masses):
        raise ValueError(f"{architecture} needs {expected_shape=}, got {inputs.shape}")
    if not 0 <= classes.min() <= classes.max() <= architecture.class_count - masses.shape[1]:
        raise ValueError(f"targets must have classes in [0, {architecture.class_count})")
    row_indices = np.concatenate(batches)
    if not 0 <= row_indices.min() <= row_indices.max() < len(inputs):
        raise ValueError(f"batches must have indices in [0, {len(inputs)})")
    network = _Network(parameters, architecture, weight_penalty, bias_penalty, moment_decays)
    step = _Step(network, inputs, targets, max(map(len, batches)))
    corrections = compute_bias_corrections(1 + np.arange(len(batches)), moment_decays)
    for batch, step_size in zip(batches, pack_floats(learning_rates * corrections), strict=True):
        network.update_parameters(step.compute_gradient(batch, samples_rows), step_size)
    return network.unpack_parameters()


class _Network:
    """The padded parameters, their moments, their codes and their gradients.

    The parameters other than the input weights are the rows of one matrix: the transposed output
    weights, the hidden biases, and the output biases.
    """

    def __init__(
        self,
        parameters: FloatArray,
        architecture: Architecture,
        weight_penalty: float,
        bias_penalty: float,
        moment_decays: MomentDecays,
    ) -> None:
        width, class_count = architecture.dimension, architecture.class_count
        unit_count = _round_up(architecture.hidden_units, _UNIT_MULTIPLE)
        padded_count = _round_up(class_count, TILE_SIZE)
        shape = (padded_count + 1 + -(-padded_count // unit_count), unit_count)
        values, means, squares, penalties, self.gradient = allocate_zeros(float32, 5, *shape)
        self._state = [x.reshape(-1) for x in (values, means, squares, penalties, self.gradient)]
        self._architecture, self._weight_penalty = architecture, float32(weight_penalty)
        self._moment_rates = pack_floats(1 - np.array(moment_decays))
        self._input_layer = allocate_zeros(float32, 3, width, unit_count)
        self.output_weights, self.hidden_biases = values[:padded_count], values[padded_count]
        self.output_biases = values[padded_count + 1 :].reshape(-1)
        self.weight_codes = allocate_zeros(int8, width, unit_count)
        self.gradient_sums = allocate_zeros(int32, width, unit_count)
        self.unit_scales = allocate_zeros(float32, kernels.UNIT_SCALE_COUNT, unit_count)
        self.output_codes = allocate_zeros(uint8, class_count, unit_count)
        self.class_steps = allocate_zeros(float32, class_count)

        penalties[:padded_count], penalties[padded_count:] = weight_penalty, bias_penalty
        penalties[padded_count, architecture.hidden_units :] = 0
        self.hidden_biases.fill(_PADDING_BIAS)
        sources = [array for layer in split_layers(parameters, architecture) for array in layer]
        for view, source in zip(self._get_views(), sources, strict=True):
            view[...] = source
        self.unit_scales[kernels.MAX_WEIGHT] = np.abs(self._input_layer[0]).max(axis=0)
        # A step of size zero writes the codes. An infinite divisor keeps the moments at zero.
        self.update_parameters(np.inf, 0)

    def update_parameters(self, divisor: float, step_size: float) -> None:
        """Take a step on the penalized gradient over `divisor`."""
        values, means, squares, penalties, gradient = self._state
        arguments = float32(divisor), float32(step_size), self._moment_rates
        kernels.update_input_weights(
            self._input_layer,
            self.gradient_sums,
            self.unit_scales,
            self.weight_codes,
            self._weight_penalty,
            *arguments,
        )
        update_parameters(values, means, squares, penalties, gradient, *arguments)
        kernels.quantize_output_weights(self.output_weights, self.output_codes, self.class_steps)

    def unpack_parameters(self) -> FloatArray:
        """Return the flat parameter vector, which `split_layers` reads."""
        return np.concatenate(self._get_views(), axis=None)

    def _get_views(self) -> list[FloatArray]:
        units, classes = slice(self._architecture.hidden_units), slice(len(self.class_steps))
        return [
            self._input_layer[0, :, units],
            self.hidden_biases[units],
            self.output_weights[classes, units].T,
            self.output_biases[classes],
        ]


class _Step:
    """The quantized rows, and the buffers and products of one batch."""

    def __init__(
        self, network: _Network, inputs: FloatArray, targets: Targets, max_batch_size: int
    ) -> None:
        self._network, self._targets = network, targets
        self._row_masses = pack_floats(targets.masses.sum(axis=1, dtype=float))
        self._codes: NDArray[Any] = np.empty(inputs.shape, uint8)
        self._input_scales = np.empty((len(inputs), 2), float32)
        for rows, block in iterate_blocks(inputs):
            quantize_rows(block, self._codes[rows], self._input_scales[rows])
        row_count = _round_up(max_batch_size, kernels.ROW_MULTIPLE)
        shape = row_count, len(network.hidden_biases)
        self._batch_codes = allocate_zeros(uint8, row_count, inputs.shape[1])
        self._hidden_sums = allocate_zeros(int32, *shape)
        self._hidden, self._deltas = allocate_zeros(float32, 2, *shape)
        self._hidden_codes, self._delta_codes = allocate_zeros(int8, 2, *shape)
        self._hidden_steps = allocate_zeros(float32, row_count)
        self._row_weights = np.ones(row_count, float32)
        self._logit_sums = allocate_zeros(int32, len(network.class_steps), row_count)
        self._errors = allocate_zeros(
            float32, len(network.output_weights), row_count + _ROW_PADDING
        )
        self._forward = IntegerProduct(self._batch_codes, network.weight_codes, self._hidden_sums)
        self._output = IntegerProduct(
            network.output_codes,
            self._hidden_codes,
            self._logit_sums,
            zero_point=ZERO_POINT,
            transposed="right",
        )
        self._backward_products: dict[int, IntegerProduct] = {}

    def compute_gradient(self, batch: IntArray, samples_rows: bool) -> float:
        """Write the network's gradients, and return the mass of `batch`."""
        network, row_weights = self._network, self._row_weights[: len(batch)]
        self._codes.take(batch, axis=0, out=self._batch_codes[: len(batch)], mode="clip")
        self._forward.run()
        kernels.activate_units(
            self._hidden_sums,
            batch,
            self._input_scales,
            network.unit_scales,
            network.hidden_biases,
            self._hidden,
            self._hidden_codes,
            self._hidden_steps,
        )
        self._output.run()
        mass = kernels.compute_errors(
            self._logit_sums,
            batch,
            *self._targets,
            self._row_masses,
            self._hidden_steps,
            network.class_steps,
            network.output_biases,
            self._errors,
        )
        if samples_rows:
            kernels.draw_row_weights(self._errors, row_weights)
        row_count = kernels.propagate_errors(
            self._errors,
            row_weights,
            batch,
            self._input_scales,
            self._batch_codes,
            self._hidden,
            network.output_weights,
            network.gradient,
            network.unit_scales,
            self._deltas,
            self._delta_codes,
        )
        if row_count not in self._backward_products:
            operands = self._batch_codes[:row_count], self._delta_codes[:row_count]
            product = IntegerProduct(*operands, network.gradient_sums, transposed="left")
            self._backward_products[row_count] = product
        self._backward_products[row_count].run()
        return mass


def _round_up(count: int, multiple: int) -> int:
    return count + -count % multiple
