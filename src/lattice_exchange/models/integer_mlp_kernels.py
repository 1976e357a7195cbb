"""The compiled parts of an MLP's training step, between its 8-bit products (see `integer_mlp`).

Every sum is of integers or has a fixed order, so the results do not depend on the vector width.
Unit counts are multiples of 64, and class and row capacities are multiples of `TILE_SIZE`.
"""

from typing import Annotated, Any, TypeAlias

import numpy as np
from numpy import float32, int32, uint64
from numpy.typing import NDArray

from lattice_exchange.models.adam import compute_adam_step
from lattice_exchange.models.compilation import (
    Indices,
    Matrix,
    MutableMatrix,
    MutableVector,
    Scalar,
    Vector,
    build_array_type,
    compile_exact_kernel,
    compile_inline,
)
from lattice_exchange.models.integer_products import (
    MAX_CODE,
    MAX_OFFSET_CODE,
    MIN_RANGE,
    ZERO_POINT,
    LeftCodes,
    RightCodes,
    Sums,
    compute_step,
    get_magnitude_bits,
    round_to_code,
)
from lattice_exchange.models.kernels import approximate_exp
from lattice_exchange.models.network import MIN_SHIFTED_LOGIT
from lattice_exchange.models.tiles import NO_FLOOR, TILE_SIZE, add_matrix_product
from lattice_exchange.protocol.arrays import FloatArray

# The backward product is bound for these multiples of rows.
ROW_MULTIPLE = 16
# The rows of `unit_scales`: the value of a weight's code; the sum of a unit's codes; its largest
# weight; the value of a delta's code; and what the inputs' zero codes add to the backward product.
WEIGHT_STEP, CODE_SUM, MAX_WEIGHT, DELTA_STEP, DELTA_OFFSET, UNIT_SCALE_COUNT = range(6)

_Layer: TypeAlias = Annotated[FloatArray, build_array_type(float32, 3, is_mutable=True)]


@compile_exact_kernel
def activate_units(
    sums: Sums,
    batch: Indices,
    input_scales: Matrix,
    unit_scales: Matrix,
    biases: Vector,
    hidden: MutableMatrix,
    hidden_codes: RightCodes,
    hidden_steps: MutableVector,
) -> None:
    """Turn the first layer's product `sums` into the activations and their codes."""
    weight_steps, code_sums = unit_scales[WEIGHT_STEP], unit_scales[CODE_SUM]
    for row in range(len(batch)):
        step, zero_code = input_scales[batch[row], 0], input_scales[batch[row], 1]
        totals, values, codes, bits = sums[row], hidden[row], hidden_codes[row], int32(0)
        for unit in range(len(values)):
            total = float32(totals[unit]) - zero_code * code_sums[unit]
            value = total * (step * weight_steps[unit]) + biases[unit]
            values[unit] = value = float32(0) if value < float32(0) else value
            bits = int32(max(bits, get_magnitude_bits(value)))
        hidden_steps[row] = compute_step(bits, MAX_CODE)
        scale = float32(1) / hidden_steps[row]
        for unit in range(len(values)):
            codes[unit] = round_to_code(values[unit] * scale)


@compile_exact_kernel
def compute_errors(
    sums: Sums,
    batch: Indices,
    masses: Matrix,
    first_classes: Indices,
    row_masses: Vector,
    hidden_steps: Vector,
    class_steps: Vector,
    biases: Vector,
    errors: MutableMatrix,
) -> float:
    """Turn the output layer's `sums` into the loss's derivatives. Return the batch's mass."""
    row_count, total_mass = len(batch), 0.0
    maxima, totals = np.full(row_count, -np.inf, float32), np.zeros(row_count, float32)
    for label in range(len(sums)):
        values, step, bias = errors[label], class_steps[label], biases[label]
        for row in range(row_count):
            values[row] = value = float32(sums[label, row]) * (step * hidden_steps[row]) + bias
            maxima[row] = np.maximum(maxima[row], value)
    for label in range(len(sums)):
        values = errors[label]
        for row in range(row_count):
            values[row] = approximate_exp(
                max(values[row] - maxima[row], float32(MIN_SHIFTED_LOGIT))
            )
            totals[row] += values[row]
    for row in range(row_count):
        total_mass += row_masses[batch[row]]
        totals[row] = row_masses[batch[row]] / totals[row]
    for label in range(len(sums)):
        values = errors[label]
        for row in range(row_count):
            values[row] *= totals[row]
    for row in range(row_count):
        index = batch[row]
        for offset in range(masses.shape[1]):
            errors[uint64(first_classes[index] + offset), row] -= masses[index, offset]
    return total_mass


@compile_exact_kernel
def draw_row_weights(errors: Matrix, weights: MutableVector) -> None:
    """Write the weights of an importance sample of the rows, which omits many fitted ones.

    A row's probability is the norm of its `errors` over the mean norm, and its weight the inverse.
    The gradient stays unbiased, and no row's grows beyond the mean (journal/task-cost.md). The
    sample is systematic, which needs no generator because the rows are in random order.
    """
    norms, total_norm, cumulative_probability = np.zeros_like(weights), 1e-20, 0.5
    for label in range(len(errors)):
        for row in range(len(norms)):
            norms[row] += errors[label, row] * errors[label, row]
    for row in range(len(norms)):
        norms[row] = np.sqrt(norms[row])
    for row in range(len(norms)):
        total_norm += norms[row]
    factor = len(norms) / total_norm
    for row in range(len(norms)):
        probability = min(norms[row] * factor, 1.0)
        cumulative_probability += probability
        is_drawn = cumulative_probability >= 1
        cumulative_probability -= is_drawn
        weights[row] = is_drawn / max(probability, 1e-20)


@compile_inline
def _copy_row(values: NDArray[Any], source: int, target: int) -> None:
    source_row, target_row = values[source], values[target]
    for column in range(len(source_row)):
        target_row[column] = source_row[column]


@compile_exact_kernel
def propagate_errors(
    errors: MutableMatrix,
    row_weights: Vector,
    batch: Indices,
    input_scales: Matrix,
    batch_codes: LeftCodes,
    hidden: MutableMatrix,
    output_weights: Matrix,
    gradient: MutableMatrix,
    unit_scales: MutableMatrix,
    deltas: MutableMatrix,
    delta_codes: RightCodes,
) -> int:
    """Move the rows with a weight to the front, and write the operands of the backward product.

    Args:
        gradient: Gets that of the output weights, the hidden biases, and the output biases.

    Returns:
        The product's row count.
    """
    (class_count, unit_count), row_capacity = output_weights.shape, errors.shape[1]
    rows, count = np.empty(len(batch), np.int64), 0
    for row in range(len(batch)):
        rows[count] = row
        count += row_weights[row] != 0
    for index in range(count):
        if rows[index] != index:
            _copy_row(batch_codes, rows[index], index)
            _copy_row(hidden, rows[index], index)
    tiled_count, flat_errors = count + -count % TILE_SIZE, errors.reshape(-1)
    output_bias_sums = gradient[class_count + 1 :].reshape(-1)
    for label in range(class_count):
        values, total = errors[label], float32(0)
        for index in range(count):
            source = uint64(rows[index])
            values[index] = values[source] * row_weights[source]
            total += values[index]
        values[count:tiled_count] = 0
        output_bias_sums[label] = total
    flat_hidden, flat_deltas = hidden[:count].reshape(-1), deltas[:tiled_count].reshape(-1)
    output_sums, flat_weights = gradient[:class_count].reshape(-1), output_weights.reshape(-1)
    flat_deltas.fill(0)
    add_matrix_product(flat_errors, row_capacity, 1, flat_hidden, output_sums, unit_count, NO_FLOOR)
    add_matrix_product(
        flat_errors, 1, row_capacity, flat_weights, flat_deltas, unit_count, NO_FLOOR
    )

    bias_sums, bits = gradient[class_count], np.zeros(unit_count, int32)
    for index in range(count):
        values, activations, step = (
            deltas[index],
            hidden[index],
            input_scales[batch[rows[index]], 0],
        )
        for unit in range(unit_count):
            # A conditional store would be masked, which is slow on AMD processors.
            value = values[unit] * float32(activations[unit] > float32(0))
            bias_sums[unit] += value
            values[unit] = value * step
            bits[unit] = max(bits[unit], get_magnitude_bits(value * step))
    scales, offsets = np.empty(unit_count, float32), unit_scales[DELTA_OFFSET]
    for unit in range(unit_count):
        unit_scales[DELTA_STEP, unit] = step = compute_step(bits[unit], MAX_CODE)
        scales[unit], offsets[unit] = float32(1) / step, 0
    for index in range(count):
        values, codes = deltas[index], delta_codes[index]
        zero_code = input_scales[batch[rows[index]], 1]
        for unit in range(unit_count):
            code = np.rint(values[unit] * scales[unit])
            offsets[unit] += zero_code * code
            codes[unit] = int32(code)
    padded_count = max(count + -count % ROW_MULTIPLE, ROW_MULTIPLE)
    delta_codes[count:padded_count] = 0
    return padded_count


@compile_exact_kernel
def update_input_weights(
    layer: _Layer,
    sums: Sums,
    unit_scales: MutableMatrix,
    weight_codes: RightCodes,
    penalty: Scalar,
    divisor: Scalar,
    step_size: Scalar,
    moment_rates: Vector,
) -> None:
    """Take a step of Adam on the backward product `sums`, and quantize the new weights.

    Args:
        layer: The weights and their two moments.
    """
    unit_count, decay, limit = sums.shape[1], penalty / divisor, float32(MAX_CODE)
    mean_rate, square_rate = moment_rates[0], moment_rates[1]
    # A weight rarely moves by more than `step_size`, so the last magnitudes give the range.
    steps = (unit_scales[MAX_WEIGHT] + step_size + MIN_RANGE) / limit
    scales, delta_steps = float32(1) / steps, unit_scales[DELTA_STEP] / divisor
    offsets = unit_scales[DELTA_OFFSET]
    bits, code_sums = np.zeros(unit_count, int32), np.zeros(unit_count, float32)
    for row in range(len(sums)):
        values, means, squares = layer[0, row], layer[1, row], layer[2, row]
        totals, codes = sums[row], weight_codes[row]
        for unit in range(unit_count):
            slope = (float32(totals[unit]) - offsets[unit]) * delta_steps[unit] + decay * values[
                unit
            ]
            change, means[unit], squares[unit] = compute_adam_step(
                slope, means[unit], squares[unit], mean_rate, square_rate
            )
            values[unit] -= step_size * change
        for unit in range(unit_count):
            bits[unit] = max(bits[unit], get_magnitude_bits(values[unit]))
            code = np.rint(min(max(values[unit] * scales[unit], -limit), limit))
            code_sums[unit] += code
            codes[unit] = int32(code)
    for unit in range(unit_count):
        unit_scales[WEIGHT_STEP, unit], unit_scales[CODE_SUM, unit] = steps[unit], code_sums[unit]
        unit_scales[MAX_WEIGHT, unit] = int32(bits[unit]).view(float32)


@compile_exact_kernel
def quantize_output_weights(weights: Matrix, codes: LeftCodes, steps: MutableVector) -> None:
    """Write each class's `codes`, which have `ZERO_POINT`, and its step."""
    for label in range(len(codes)):
        values, class_codes, bits = weights[label], codes[label], int32(0)
        for unit in range(len(values)):
            bits = int32(max(bits, get_magnitude_bits(values[unit])))
        steps[label] = compute_step(bits, MAX_OFFSET_CODE)
        scale = float32(1) / steps[label]
        for unit in range(len(values)):
            class_codes[unit] = int32(round_to_code(values[unit] * scale) + ZERO_POINT)
