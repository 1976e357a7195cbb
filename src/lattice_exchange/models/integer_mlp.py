"""The trainer of MLPs on wide rows. Its large products have 8-bit operands.

The parameters, their moments and the output layer's backward pass are float32. The result is equal
on all processors with fused multiply-add.
"""

from typing import Any

import numpy as np
from numpy import float32, int8, int32, uint8
from numpy.typing import NDArray

from lattice_exchange.models import integer_mlp_kernels as kernels
from lattice_exchange.models.adam import update_parameters
from lattice_exchange.models.compilation import allocate_zeros, pack_floats
from lattice_exchange.models.half_precision import iterate_blocks
from lattice_exchange.models.integer_products import ZERO_POINT, IntegerProduct, quantize_rows
from lattice_exchange.models.mlp_steps import PADDING_BIAS, AdamSteps, Targets, round_up
from lattice_exchange.models.network import Architecture, split_layers
from lattice_exchange.models.tiles import TILE_SIZE
from lattice_exchange.protocol.arrays import FloatArray, IntArray

_UNIT_MULTIPLE = 64
# With a stride of a power of two, a row's errors would all compete for a few sets of the cache.
_ROW_PADDING = 16


def take_steps(
    parameters: FloatArray,
    architecture: Architecture,
    inputs: FloatArray,
    targets: Targets,
    steps: AdamSteps,
    samples_rows: bool,
) -> FloatArray:
    """Return the parameters after `steps`. The caller has checked all shapes and indices."""
    network = _Network(parameters, architecture, steps)
    step = _Step(network, inputs, targets, int(steps.batch_sizes.max()))
    batches = np.split(steps.row_indices, np.cumsum(steps.batch_sizes[:-1]))
    for batch, step_size in zip(batches, steps.step_sizes, strict=True):
        network.update_parameters(step.compute_gradient(batch, samples_rows), step_size)
    return network.unpack_parameters()


class _Network:
    """The padded parameters, their moments, their codes and their gradients.

    The parameters other than the input weights are the rows of one matrix: the transposed output
    weights, the hidden biases, and the output biases.
    """

    def __init__(
        self, parameters: FloatArray, architecture: Architecture, steps: AdamSteps
    ) -> None:
        width, class_count = architecture.dimension, architecture.class_count
        unit_count = round_up(architecture.hidden_units, _UNIT_MULTIPLE)
        padded_count = round_up(class_count, TILE_SIZE)
        shape = (padded_count + 1 + -(-padded_count // unit_count), unit_count)
        values, means, squares, penalties, self.gradient = allocate_zeros(float32, 5, *shape)
        self._state = [x.reshape(-1) for x in (values, means, squares, penalties, self.gradient)]
        self._architecture, self._weight_penalty = architecture, float32(steps.weight_penalty)
        self._moment_rates = steps.moment_rates
        self._input_layer = allocate_zeros(float32, 3, width, unit_count)
        self.output_weights, self.hidden_biases = values[:padded_count], values[padded_count]
        self.output_biases = values[padded_count + 1 :].reshape(-1)
        self.weight_codes = allocate_zeros(int8, width, unit_count)
        self.gradient_sums = allocate_zeros(int32, width, unit_count)
        self.unit_scales = allocate_zeros(float32, kernels.UNIT_SCALE_COUNT, unit_count)
        self.output_codes = allocate_zeros(uint8, class_count, unit_count)
        self.class_steps = allocate_zeros(float32, class_count)

        penalties[:padded_count], penalties[padded_count:] = (
            steps.weight_penalty,
            steps.bias_penalty,
        )
        penalties[padded_count, architecture.hidden_units :] = 0
        self.hidden_biases.fill(PADDING_BIAS)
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
        row_count = round_up(max_batch_size, kernels.ROW_MULTIPLE)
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
