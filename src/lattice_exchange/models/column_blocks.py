"""Dense layers on blocks of rows that are stored by column.

The inner loops run along a block's rows, at near the processor's peak, and without the copies that
the BLAS makes.
"""

from collections.abc import Callable, Sequence
from typing import Annotated, Any, NamedTuple, Self, TypeAlias

import numpy as np
from numpy import float32, uint64
from numpy.typing import NDArray

from lattice_exchange.models.compilation import (
    CACHE_LINE_BYTES,
    Matrices,
    Matrix,
    MutableMatrix,
    Vector,
    allocate_aligned,
    allocate_buffer,
    build_array_type,
    compile_helper,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.half_precision import expand_floats
from lattice_exchange.models.kernels import add_multiple
from lattice_exchange.models.network import Architecture
from lattice_exchange.models.tiles import (
    NO_FLOOR,
    TILE_SIZE,
    add_matrix_product,
    add_scaled_tile,
    load_tile,
)
from lattice_exchange.protocol.arrays import FloatArray, IntArray

BLOCK_ROW_COUNT = 256
# These inputs stay in the cache while a layer's outputs pass by.
_INPUT_GROUP_SIZE = 64
_TRIANGLE_GROUP_SIZE = 2 * TILE_SIZE
_MIN_ROW_RANGE = 1e-20
_FixedPointBlocks: TypeAlias = Annotated[NDArray[np.int16], build_array_type(np.int16, 3)]


class BlockedRows(NamedTuple):
    """Float32 rows on which many models are evaluated. See `pack_blocks`."""

    blocks: FloatArray
    row_count: int
    dimension: int

    @classmethod
    def from_rows(cls, rows: FloatArray) -> Self:
        """Pack `rows` of shape (row_count, dimension)."""
        return cls(pack_blocks(rows.astype(float32, copy=False)), len(rows), rows.shape[1])

    def compute_logits(self, parameters: FloatArray, architecture: Architecture) -> FloatArray:
        """Return a network's logits of shape (class_count, row_count), without a residual path."""
        if architecture.dimension != self.dimension:
            raise ValueError(f"shape mismatch: {architecture.dimension=}, {self.dimension=}")
        parameters, layers = pack_floats(parameters), []
        for input_count, output_count in architecture.layer_shapes:
            size = (input_count + 1) * output_count
            layers.append(parameters[:size].reshape(input_count + 1, output_count))
            parameters = parameters[size:]
        logits = np.empty((architecture.class_count, self.row_count), float32)
        if architecture.hidden_units:
            _evaluate_mlp(self.blocks, layers[0], layers[1], logits)
        else:
            _evaluate_linear_model(self.blocks, layers[0], logits)
        return logits

    def compute_linear_logits(self, parameters: Sequence[FloatArray]) -> FloatArray:
        """Stack `compute_logits` of equally shaped linear models, from one pass over the rows."""
        layer = np.concatenate([x.reshape(self.dimension + 1, -1) for x in parameters], axis=1)
        logits = np.empty((layer.shape[1], self.row_count), float32)
        _evaluate_linear_model(self.blocks, pack_floats(layer), logits)
        return logits.reshape(len(parameters), -1, self.row_count)


class FixedPointRows(NamedTuple):
    """Wide rows in 16 bits, because memory bandwidth limits a linear model on them.

    Attributes:
        steps: For each row, the value of one unit of `blocks`.
    """

    blocks: NDArray[np.int16]
    steps: FloatArray
    width: int

    @classmethod
    def from_rows(
        cls, rows: FloatArray, convert_rows: Callable[[FloatArray], FloatArray] = np.asarray
    ) -> Self:
        """Quantize the finite result of `convert_rows`, which gets `rows` in float32 blocks."""
        width = convert_rows(expand_floats(rows[:0])).shape[1]
        blocks = _allocate_blocks(len(rows), width, np.dtype(np.int16))
        steps = np.empty(len(rows), float32)
        for block, start in zip(blocks, range(0, len(rows), BLOCK_ROW_COUNT), strict=True):
            part = slice(start, start + BLOCK_ROW_COUNT)
            values = convert_rows(expand_floats(rows[part]))
            steps[part] = (
                np.abs(values).max(axis=1, initial=_MIN_ROW_RANGE) / np.iinfo(np.int16).max
            )
            block[:width, : len(values)] = np.rint(values / steps[part, None]).astype(np.int16).T
        return cls(blocks, steps, width)

    def restore_rows(self, indices: IntArray | slice = slice(None)) -> FloatArray:
        """Return the float32 rows at `indices`."""
        block_indices, offsets = np.divmod(np.arange(len(self.steps))[indices], BLOCK_ROW_COUNT)
        codes = self.blocks[block_indices, : self.width, offsets]
        return np.asarray(codes * self.steps[indices, None])

    def apply_weights(self, weights: FloatArray) -> FloatArray:
        """Return `(rows @ weights).T`."""
        if len(weights) != self.width:
            raise ValueError(f"shape mismatch: {weights.shape=}, {self.width=}")
        return _apply_to_fixed_point(pack_floats(weights), self.blocks, self.steps)


def pack_blocks(rows: NDArray[Any]) -> NDArray[Any]:
    """Return `rows` with shape (block_count, padded width, BLOCK_ROW_COUNT). Padding is zero."""
    starts, width = range(0, len(rows), BLOCK_ROW_COUNT), rows.shape[1]
    blocks = _allocate_blocks(len(rows), width, rows.dtype)
    for block, start in zip(blocks, starts, strict=True):
        part = rows[start : start + BLOCK_ROW_COUNT]
        block[:width, : len(part)] = part.T
    return blocks


def _allocate_blocks(row_count: int, width: int, dtype: np.dtype[Any]) -> NDArray[Any]:
    shape = -(-row_count // BLOCK_ROW_COUNT), width + -width % TILE_SIZE, BLOCK_ROW_COUNT
    blocks = allocate_aligned(*shape, dtype=dtype.type)
    blocks[:, width:], blocks[-1:] = 0, 0
    return blocks


@compile_helper
def pad_layer(layer: FloatArray, input_scale: float) -> FloatArray:
    """Pad a layer to whole tiles, and scale its weights. Its last row has the biases."""
    input_count, output_count = layer.shape[0] - 1, layer.shape[1]
    shape = input_count + -input_count % TILE_SIZE + 1, output_count + -output_count % TILE_SIZE
    padded = np.zeros(shape, float32)
    for j in range(input_count):
        for i in range(output_count):
            padded[j, i] = float32(input_scale) * layer[j, i]
    for i in range(output_count):
        padded[-1, i] = layer[-1, i]
    return padded


@compile_helper
def _fill_biases(layer: FloatArray, outputs: FloatArray) -> None:
    for index in range(len(outputs)):
        bias = layer[-1, index]
        for row in range(BLOCK_ROW_COUNT):
            outputs[index, row] = bias


@compile_helper
def apply_layer(
    layer: FloatArray, block: NDArray[Any], outputs: FloatArray, floor: Any = NO_FLOOR
) -> None:
    """Write the `outputs` of a padded `layer`, and raise them to `floor`."""
    _fill_biases(layer, outputs)
    for start in range(0, len(block), _INPUT_GROUP_SIZE):
        stop = start + _INPUT_GROUP_SIZE
        add_matrix_product(
            layer[start:].ravel(),
            1,
            layer.shape[1],
            block[start:stop].ravel(),
            outputs.ravel(),
            BLOCK_ROW_COUNT,
            floor if stop >= len(block) else NO_FLOOR,
        )


@compile_helper
def apply_triangular_layer(layer: FloatArray, block: FloatArray, outputs: FloatArray) -> None:
    """Like `apply_layer`, for upper triangular weights."""
    _fill_biases(layer, outputs)
    for start in range(0, len(outputs), _TRIANGLE_GROUP_SIZE):
        stop = start + _TRIANGLE_GROUP_SIZE
        add_matrix_product(
            layer.ravel()[start:],
            1,
            layer.shape[1],
            block[:stop].ravel(),
            outputs[start:stop].ravel(),
            BLOCK_ROW_COUNT,
            NO_FLOOR,
        )


@compile_helper
def add_block_products(left: FloatArray, right: NDArray[Any], sums: FloatArray) -> None:
    """Add `left @ right.T` to `sums`, for two padded blocks. AVX2 has no room for larger tiles."""
    flat_left, flat_right = left.reshape(-1), right.reshape(-1)
    for j in range(0, len(right), 2):
        for i in range(0, len(left), TILE_SIZE):
            a = b = float32(0), float32(0), float32(0), float32(0)
            for row in range(left.shape[1]):
                y = load_tile(flat_left, i * BLOCK_ROW_COUNT + row, BLOCK_ROW_COUNT)
                start = j * BLOCK_ROW_COUNT + row
                a = add_scaled_tile(a, float32(flat_right[uint64(start)]), y)
                b = add_scaled_tile(b, float32(flat_right[uint64(start + BLOCK_ROW_COUNT)]), y)
            for offset in range(TILE_SIZE):
                sums[i + offset, j] += a[offset]
                sums[i + offset, j + 1] += b[offset]


@compile_helper
def _store_block(outputs: FloatArray, block_index: int, matrix: FloatArray) -> None:
    for index in range(len(matrix)):
        target = matrix[index][block_index * BLOCK_ROW_COUNT :][:BLOCK_ROW_COUNT]
        for row in range(len(target)):
            target[row] = outputs[index, row]


@compile_helper
def _prefetch_block(block: NDArray[Any]) -> Any:
    """Read each cache line in order. A tile's interleaved reads get half of the bandwidth."""
    values, maximum = block.reshape(-1), float32(0)
    for index in range(0, len(values), CACHE_LINE_BYTES // values.itemsize):
        maximum = max(maximum, float32(values[index]))
    return maximum


@compile_helper
def _apply_to_blocks(blocks: NDArray[Any], layer: FloatArray, logits: FloatArray) -> None:
    padded = pad_layer(layer, 1.0)
    outputs = allocate_buffer(padded.shape[1], BLOCK_ROW_COUNT)
    for index in range(len(blocks)):
        # The store only keeps the compiler from removing the reads.
        logits[0, index * BLOCK_ROW_COUNT] = _prefetch_block(blocks[index])
        apply_layer(padded, blocks[index], outputs)
        _store_block(outputs, index, logits)


@compile_helper
def apply_to_scaled_rows(
    weights: FloatArray, blocks: NDArray[Any], scales: FloatArray
) -> FloatArray:
    """Return `(rows @ weights).T * scales`, for the rows in `blocks`."""
    layer = np.zeros((len(weights) + 1, weights.shape[1]), float32)
    add_multiple(1, weights.ravel(), layer[:-1].ravel())
    logits = np.empty((weights.shape[1], len(scales)), float32)
    _apply_to_blocks(blocks, layer, logits)
    for label in range(len(logits)):
        for row in range(len(scales)):
            logits[label, row] *= scales[row]
    return logits


@compile_kernel
def _apply_to_fixed_point(weights: Matrix, blocks: _FixedPointBlocks, steps: Vector) -> FloatArray:
    return apply_to_scaled_rows(weights, blocks, steps)


@compile_kernel
def _evaluate_linear_model(blocks: Matrices, layer: Matrix, logits: MutableMatrix) -> None:
    _apply_to_blocks(blocks, layer, logits)


@compile_kernel
def _evaluate_mlp(
    blocks: Matrices, hidden_layer: Matrix, output_layer: Matrix, logits: MutableMatrix
) -> None:
    first, second = pad_layer(hidden_layer, 1.0), pad_layer(output_layer, 1.0)
    hidden = allocate_buffer(first.shape[1], BLOCK_ROW_COUNT)
    outputs = allocate_buffer(second.shape[1], BLOCK_ROW_COUNT)
    for index in range(len(blocks)):
        apply_layer(first, blocks[index], hidden, float32(0))
        apply_layer(second, hidden, outputs)
        _store_block(outputs, index, logits)
