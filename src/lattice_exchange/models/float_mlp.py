"""The float32 trainer of MLPs, whose whole loop is compiled.

Rows pass through in chunks of `PANEL_WIDTH`, and hidden units in groups of `PANEL_WIDTH`, so every
operand is a panel (see `panels`). The packed parameters have one panel for each group. Its rows are
the input weights, the biases and the transposed output weights. The output biases come last.
A chunk of inputs has one panel for every `PANEL_WIDTH` columns.
"""

from typing import NamedTuple

import numpy as np
from numpy import float32, uint64

from lattice_exchange.models.adam import update_parameters
from lattice_exchange.models.compilation import (
    Indices,
    Matrix,
    MutableVector,
    Scalar,
    Vector,
    allocate_aligned,
    allocate_buffer,
    compile_helper,
    compile_kernel,
)
from lattice_exchange.models.half_precision import expand_floats
from lattice_exchange.models.kernels import compute_exp, find_maxima
from lattice_exchange.models.mlp_steps import PADDING_BIAS, AdamSteps, Targets, round_up
from lattice_exchange.models.network import MIN_SHIFTED_LOGIT, Architecture, split_layers
from lattice_exchange.models.panels import (
    PANEL_SIZE,
    PANEL_WIDTH,
    add_panel_inner_products,
    add_panel_product,
)
from lattice_exchange.models.tiles import NO_FLOOR, TILE_SIZE, load_tile
from lattice_exchange.protocol.arrays import FloatArray, IntArray


def take_steps(
    parameters: FloatArray,
    architecture: Architecture,
    inputs: FloatArray,
    targets: Targets,
    steps: AdamSteps,
) -> FloatArray:
    """Return the parameters after `steps`. The caller has checked all shapes and indices."""
    layout, penalties = _Layout(architecture), np.full(len(parameters), steps.bias_penalty, float32)
    for weights, _ in split_layers(penalties, architecture):
        weights[:] = steps.weight_penalty
    values = layout.pack_parameters(parameters, PADDING_BIAS)
    _run_adam(
        values,
        layout.pack_parameters(penalties, 0),
        expand_floats(inputs),
        *targets,
        steps.row_indices,
        steps.batch_sizes,
        steps.step_sizes,
        steps.moment_rates,
        layout.get_sizes(),
    )
    return layout.unpack_parameters(values)


class _Layout:
    """Converts an MLP's parameters to and from the kernels' layout."""

    def __init__(self, architecture: Architecture) -> None:
        self._architecture = architecture
        self._input_width = round_up(architecture.dimension, TILE_SIZE)
        self._output_width = round_up(architecture.class_count, TILE_SIZE)
        self._group_count = round_up(architecture.hidden_units, PANEL_WIDTH) // PANEL_WIDTH

    def unpack_parameters(self, values: FloatArray) -> FloatArray:
        """Return the flat parameter vector, which `split_layers` reads."""
        architecture, width = self._architecture, self._input_width
        units = np.hstack(list(self._get_panels(values)))[:, : architecture.hidden_units]
        output_weights = units[width + 1 :][: architecture.class_count].T
        output_biases = values[-self._output_width :][: architecture.class_count]
        parts = units[: architecture.dimension], units[width], output_weights, output_biases
        return np.concatenate(parts, axis=None)

    def get_sizes(self) -> IntArray:
        """Return the padded input width, the group count, and the padded and real class counts."""
        return np.array(
            [
                self._input_width,
                self._group_count,
                self._output_width,
                self._architecture.class_count,
            ]
        )

    def _get_panels(self, values: FloatArray) -> FloatArray:
        return values[: -self._output_width].reshape(self._group_count, -1, PANEL_WIDTH)

    def pack_parameters(self, parameters: FloatArray, padding_bias: float) -> FloatArray:
        """Invert `unpack_parameters`."""
        (weights, biases), (output_weights, output_biases) = split_layers(
            parameters, self._architecture
        )
        width, unit_count, class_count = self._input_width, len(biases), len(output_biases)
        units = np.zeros((width + 1 + self._output_width, self._group_count * PANEL_WIDTH), float32)
        units[: len(weights), :unit_count] = weights
        units[width, :unit_count], units[width, unit_count:] = biases, padding_bias
        units[width + 1 :][:class_count, :unit_count] = output_weights.T
        values = allocate_aligned(units.size + self._output_width)
        values[units.size :] = 0
        self._get_panels(values)[:] = units.reshape(len(units), -1, PANEL_WIDTH).swapaxes(0, 1)
        values[units.size :][:class_count] = output_biases
        return values


class _Chunk(NamedTuple):
    """The buffers for `PANEL_WIDTH` rows. `outputs` has a row for each class."""

    input_width: int
    inputs: FloatArray
    activations: FloatArray
    outputs: FloatArray
    deltas: FloatArray


@compile_helper
def _allocate_chunk(sizes: IntArray) -> _Chunk:
    input_width, group_count, output_width = sizes[0], sizes[1], sizes[2]
    return _Chunk(
        input_width,
        allocate_buffer(-(-input_width // PANEL_WIDTH), PANEL_SIZE),
        allocate_buffer(group_count, PANEL_SIZE),
        allocate_buffer(1, output_width * PANEL_WIDTH)[0],
        allocate_buffer(1, PANEL_SIZE)[0],
    )


@compile_helper
def _split_group(
    parameters: FloatArray, group: int, chunk: _Chunk
) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return the input weights, the biases and the output weights of one group of units."""
    input_size, output_size = chunk.input_width * PANEL_WIDTH, len(chunk.outputs)
    start = group * (input_size + PANEL_WIDTH + output_size) + input_size
    stop = start + PANEL_WIDTH
    return (
        parameters[start - input_size : start],
        parameters[start:stop],
        parameters[stop : stop + output_size],
    )


@compile_helper
def _gather_rows(inputs: FloatArray, row_indices: IntArray, panels: FloatArray) -> None:
    for row in range(len(row_indices)):
        index, offset = uint64(row_indices[row]), row * PANEL_WIDTH
        for panel in range(len(panels)):
            start = panel * PANEL_WIDTH
            for column in range(min(PANEL_WIDTH, inputs.shape[1] - start)):
                panels[panel, uint64(offset + column)] = inputs[index, uint64(start + column)]


@compile_helper
def _propagate_forward(parameters: FloatArray, chunk: _Chunk) -> None:
    """Write the activations and the logits of the chunk's inputs."""
    outputs, output_width = chunk.outputs, len(chunk.outputs) // PANEL_WIDTH
    for label in range(output_width):
        bias = parameters[label - output_width]
        for row in range(PANEL_WIDTH):
            outputs[uint64(label * PANEL_WIDTH + row)] = bias
    for group in range(len(chunk.activations)):
        weights, biases, output_weights = _split_group(parameters, group, chunk)
        hidden = chunk.activations[group]
        for row in range(PANEL_WIDTH):
            for unit in range(len(biases)):
                hidden[uint64(row * PANEL_WIDTH + unit)] = biases[unit]
        for panel in range(len(chunk.inputs)):
            panel_weights = weights[panel * PANEL_SIZE : (panel + 1) * PANEL_SIZE]
            floor = float32(0) if panel == len(chunk.inputs) - 1 else NO_FLOOR
            add_panel_product(chunk.inputs[panel], PANEL_WIDTH, 1, panel_weights, hidden, floor)
        add_panel_inner_products(output_weights, hidden, outputs)


@compile_helper
def _compute_errors(
    outputs: FloatArray,
    class_count: int,
    masses: FloatArray,
    first_classes: IntArray,
    row_indices: IntArray,
) -> Scalar:
    """Replace the logits `outputs` by the loss's derivatives, and return the rows' total mass."""
    values = outputs.reshape(-1, PANEL_WIDTH)
    scratch = np.zeros((3, PANEL_WIDTH), float32)
    maxima, totals, row_masses = scratch[0], scratch[1], scratch[2]
    maxima.fill(-np.inf)
    find_maxima(values[:class_count], maxima)
    for label in range(class_count):
        for row in range(PANEL_WIDTH):
            value = compute_exp(max(values[label, row] - maxima[row], float32(MIN_SHIFTED_LOGIT)))
            values[label, row] = value
            totals[row] += value
    for row in range(len(row_indices)):
        index, row_mass = uint64(row_indices[row]), float32(0)
        for offset in range(masses.shape[1]):
            row_mass += masses[index, offset]
        row_masses[row] = row_mass
    for label in range(class_count):
        for row in range(PANEL_WIDTH):
            values[label, row] *= row_masses[row] / totals[row]
    for row in range(len(row_indices)):
        index = uint64(row_indices[row])
        for offset in range(masses.shape[1]):
            values[uint64(first_classes[index] + offset), row] -= masses[index, offset]
    outputs[class_count * PANEL_WIDTH :].fill(0)
    return row_masses.sum()


@compile_helper
def _propagate_backward(
    parameters: FloatArray, chunk: _Chunk, row_count: int, gradient: FloatArray
) -> None:
    """Add the chunk's gradient to `gradient`. Its outputs are the errors of `row_count` rows."""
    errors, deltas, output_width = chunk.outputs, chunk.deltas, len(chunk.outputs) // PANEL_WIDTH
    for label in range(output_width):
        total = float32(0)
        for row in range(PANEL_WIDTH):
            total += errors[uint64(label * PANEL_WIDTH + row)]
        gradient[label - output_width] += total
    for group in range(len(chunk.activations)):
        weight_sums, bias_sums, output_sums = _split_group(gradient, group, chunk)
        hidden = chunk.activations[group]
        add_panel_product(errors, PANEL_WIDTH, 1, hidden, output_sums)
        deltas.fill(0)
        add_panel_product(errors, 1, PANEL_WIDTH, _split_group(parameters, group, chunk)[2], deltas)
        for offset in range(len(deltas)):
            # A conditional store would be masked, which is slow on AMD processors.
            deltas[offset] *= float32(hidden[offset] > float32(0))
        for row in range(0, PANEL_WIDTH, TILE_SIZE):
            for unit in range(PANEL_WIDTH):
                a, b, c, d = load_tile(deltas, row * PANEL_WIDTH + unit, PANEL_WIDTH)
                bias_sums[unit] += a + b + c + d
        nonzero_deltas = deltas[: (row_count + -row_count % TILE_SIZE) * PANEL_WIDTH]
        for panel in range(len(chunk.inputs)):
            panel_sums = weight_sums[panel * PANEL_SIZE : (panel + 1) * PANEL_SIZE]
            add_panel_product(chunk.inputs[panel], 1, PANEL_WIDTH, nonzero_deltas, panel_sums)


@compile_kernel
def _run_adam(
    parameters: MutableVector,
    penalties: Vector,
    inputs: Matrix,
    masses: Matrix,
    first_classes: Indices,
    row_indices: Indices,
    batch_sizes: Indices,
    step_sizes: Vector,
    rates: Vector,
    sizes: Indices,
) -> None:
    chunk, stop = _allocate_chunk(sizes), 0
    gradient = allocate_buffer(1, len(parameters))[0]
    means, squares = allocate_buffer(1, len(parameters))[0], allocate_buffer(1, len(parameters))[0]
    for step in range(len(batch_sizes)):
        start, stop, total_mass = stop, stop + batch_sizes[step], float32(0)
        for first in range(start, stop, PANEL_WIDTH):
            indices = row_indices[first : min(first + PANEL_WIDTH, stop)]
            _gather_rows(inputs, indices, chunk.inputs)
            _propagate_forward(parameters, chunk)
            total_mass += _compute_errors(chunk.outputs, sizes[3], masses, first_classes, indices)
            _propagate_backward(parameters, chunk, len(indices), gradient)
        update_parameters(
            parameters, means, squares, penalties, gradient, total_mass, step_sizes[step], rates
        )
