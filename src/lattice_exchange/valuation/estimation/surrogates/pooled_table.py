"""The training set of a logistic surrogate, and the cross-entropy on it."""

from itertools import accumulate
from typing import Annotated, NamedTuple, Self, TypeAlias

import numpy as np
from numpy import float32
from numpy.typing import NDArray

from lattice_exchange.models.column_blocks import (
    BLOCK_ROW_COUNT,
    add_block_products,
    apply_layer,
    pad_layer,
)
from lattice_exchange.models.compilation import (
    Index,
    Indices,
    Matrices,
    Matrix,
    Scalar,
    Vector,
    allocate_buffer,
    build_array_type,
    compile_kernel,
)
from lattice_exchange.models.kernels import (
    add_combinations,
    add_multiple,
    compute_sum,
    normalize_logits,
)
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.market.synthetic_table import QuantizedTable

# Small sellers are oversampled, and weighted down.
_SELLER_SAMPLING_EXPONENT = 0.7

InputBlocks: TypeAlias = Annotated[NDArray[np.int8], build_array_type(np.int8, 3)]
_MassBlocks: TypeAlias = Annotated[NDArray[np.uint16], build_array_type(np.uint16, 3)]
_MutableInputBlocks: TypeAlias = Annotated[
    NDArray[np.int8], build_array_type(np.int8, 3, is_mutable=True)
]
MutableBlocks: TypeAlias = Annotated[FloatArray, build_array_type(float32, 3, is_mutable=True)]


class PooledTable(NamedTuple):
    """A range of each seller's synthetic rows, and then the buyer's rows.

    Attributes:
        masses: Each (class, row)'s share of the loss, in the task's classes.
    """

    inputs: NDArray[np.int8]
    masses: FloatArray

    @classmethod
    def from_mix(
        cls, mix: Mix, buyer: QuantizedTable, class_groups: IntArray, row_shares: FloatArray
    ) -> Self:
        """Pool the rows. A real row of unit weight has its class's entry of `row_shares`."""
        bounds = _divide_rows(mix)
        table = _allocate_table(bounds[-1], buyer.inputs, buyer.masses, mix.buyer_mass, row_shares)
        for index, profile in enumerate(mix.profiles):
            source, (start, stop) = profile.synthetic_table, bounds[index : index + 2]
            mass = sum(profile.class_row_counts.tolist()) * mix.row_weights[index]
            _copy_inputs(source.inputs, start, stop, table[0])
            _add_masses(source.masses, start, stop, class_groups, mass, row_shares, table[1])
        return cls(*table)

    @classmethod
    def from_source(cls, source: QuantizedTable, class_count: int) -> Self:
        """Return the rows of `source` alone, with masses that sum to 1."""
        ones = np.ones(class_count, float32)
        return cls(*_allocate_table(0, source.inputs, source.masses, 1, ones))


def _divide_rows(mix: Mix) -> list[int]:
    """Return the bounds of the sellers' ranges, which hold whole antithetic pairs."""
    pair_count, seller_count = mix.profiles[0].synthetic_table.row_count // 2, len(mix.profiles)
    if seller_count == 1:
        # Sampling error comes mostly from teachers that disagree, so half of the rows suffice.
        return [0, pair_count]
    totals = [*accumulate(x**_SELLER_SAMPLING_EXPONENT for x in mix.seller_masses.tolist())]
    scale = (pair_count - seller_count) / totals[-1]
    return [0, *(2 * (round(scale * total) + index + 1) for index, total in enumerate(totals))]


@compile_kernel
def _copy_inputs(
    source: InputBlocks, start: Index, stop: Index, target: _MutableInputBlocks
) -> None:
    """Copy a range of rows to `target`, where it must be zero. AVX2 cannot mask a byte's store."""
    mask = np.empty(BLOCK_ROW_COUNT, np.int8)
    for index in range(start // BLOCK_ROW_COUNT, -(-stop // BLOCK_ROW_COUNT)):
        mask.fill(0)
        mask[max(start - index * BLOCK_ROW_COUNT, 0) : stop - index * BLOCK_ROW_COUNT].fill(-1)
        source_block, target_block = source[index], target[index]
        for column in range(len(source_block)):
            for row in range(BLOCK_ROW_COUNT):
                target_block[column, row] |= source_block[column, row] & mask[row]


@compile_kernel
def _add_masses(
    source: _MassBlocks,
    start: Index,
    stop: Index,
    class_groups: Indices,
    mass: Scalar,
    row_shares: Vector,
    target: MutableBlocks,
) -> None:
    """Scale a range of masses to the sum `mass`, merge their classes, and apply `row_shares`."""
    indices, total = range(start // BLOCK_ROW_COUNT, -(-stop // BLOCK_ROW_COUNT)), float32(0)
    for index in indices:
        rows = slice(max(start - index * BLOCK_ROW_COUNT, 0), stop - index * BLOCK_ROW_COUNT)
        for label in range(len(class_groups)):
            codes = source[index, label][rows]
            for row in range(len(codes)):
                total += float32(codes[row])
    for index in indices:
        rows = slice(max(start - index * BLOCK_ROW_COUNT, 0), stop - index * BLOCK_ROW_COUNT)
        for label, group in enumerate(class_groups):
            codes, masses = source[index, label][rows], target[index, group][rows]
            factor = row_shares[group] * mass / max(total, float32(1))
            for row in range(len(codes)):
                masses[row] += factor * float32(codes[row])


@compile_kernel
def _allocate_table(
    seller_row_count: Index,
    buyer_inputs: InputBlocks,
    buyer_masses: _MassBlocks,
    buyer_mass: Scalar,
    row_shares: Vector,
) -> tuple[NDArray[np.int8], FloatArray]:
    """Return the fields of a table in which only the buyer's rows are set."""
    start, (buyer_block_count, width, _) = seller_row_count // BLOCK_ROW_COUNT, buyer_inputs.shape
    block_count, stop = start + buyer_block_count, buyer_block_count * BLOCK_ROW_COUNT
    shape = block_count, -1, BLOCK_ROW_COUNT
    inputs = allocate_buffer(block_count * width, BLOCK_ROW_COUNT // 4).view(np.int8).reshape(shape)
    masses = allocate_buffer(block_count * buyer_masses.shape[1], BLOCK_ROW_COUNT).reshape(shape)
    classes = np.arange(len(row_shares))
    _copy_inputs(buyer_inputs, 0, stop, inputs[start:])
    _add_masses(buyer_masses, 0, stop, classes, buyer_mass, row_shares, masses[start:])
    return inputs, masses


@compile_kernel
def compute_penalized_loss(
    weights: Matrix,
    linear_term: Matrix,
    penalty: Matrix,
    inputs: InputBlocks,
    masses: Matrices,
    step: Scalar,
) -> tuple[float, FloatArray, FloatArray]:
    """Return the loss on a table, its gradient, and the diagonal of its Hessian in the logits.

    Args:
        linear_term: Its inner product with `weights` is added to the loss.
        step: The result of `get_quantization_step`.
    """
    class_count, padded_count, layer = len(weights), masses.shape[1], pad_layer(weights.T, step)
    # `values` holds a block's logits, and then its errors.
    values = allocate_buffer(padded_count, BLOCK_ROW_COUNT)
    probabilities = allocate_buffer(padded_count, BLOCK_ROW_COUNT)
    row_masses = allocate_buffer(1, BLOCK_ROW_COUNT)[0]
    products = np.zeros((padded_count, inputs.shape[1]), float32)
    curvatures, gradient = np.zeros(class_count, float32), np.zeros_like(weights)
    add_combinations(weights, penalty, gradient)
    loss = float(np.sum(gradient * weights)) / 2 + float(np.sum(linear_term * weights))
    add_multiple(1, linear_term.ravel(), gradient.ravel())
    for index in range(len(inputs)):
        targets = masses[index]
        apply_layer(layer, inputs[index], values)
        normalize_logits(values[:class_count], probabilities[:class_count])
        row_masses.fill(0)
        for label in range(class_count):
            class_loss = float32(0)
            for row in range(BLOCK_ROW_COUNT):
                class_loss -= targets[label, row] * values[label, row]
                row_masses[row] += targets[label, row]
            loss += float(class_loss)
        for label in range(class_count):
            error = curvature = float32(0)
            for row in range(BLOCK_ROW_COUNT):
                predicted = probabilities[label, row] * row_masses[row]
                curvature += predicted * (float32(1) - probabilities[label, row])
                values[label, row] = predicted - targets[label, row]
                error += values[label, row]
            gradient[label, -1] += error
            curvatures[label] += curvature
        add_block_products(values, inputs[index], products)
    for label in range(class_count):
        for column in range(weights.shape[1] - 1):
            gradient[label, column] += step * products[label, column]
    return loss, gradient, curvatures


@compile_kernel
def compute_class_means(inputs: InputBlocks, masses: Matrices, step: Scalar) -> FloatArray:
    """Return the mean input under each padded class's masses, or zeros if it has none."""
    means = np.zeros((masses.shape[1], inputs.shape[1]), float32)
    totals = np.full(len(means), float32(1e-20))
    for index in range(len(inputs)):
        add_block_products(masses[index], inputs[index], means)
        for label in range(len(means)):
            totals[label] += compute_sum(masses[index, label])
    for label in range(len(means)):
        means[label] *= step / totals[label]
    return means
