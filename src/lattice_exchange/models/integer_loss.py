"""The cross-entropy of a linear model on 7-bit rows, by 8-bit products.

Both products take only the change since the last evaluation, and what their rounding leaves out
joins the next change. So the rounding errors vanish as a solver's steps do, and only those of the
rows remain. journal/integer-training.md has the measurements.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy import float32, int8, int32, uint8

from lattice_exchange.models.compilation import (
    Indices,
    Matrix,
    MutableMatrix,
    MutableVector,
    Vector,
    allocate_aligned,
    allocate_zeros,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.half_precision import expand_floats
from lattice_exchange.models.integer_products import (
    MAX_CODE,
    MAX_OFFSET_CODE,
    MIN_RANGE,
    ZERO_POINT,
    IntegerProduct,
    LeftCodes,
    Sums,
    compute_step,
    get_magnitude_bits,
    quantize_rows,
    round_to_code,
)
from lattice_exchange.models.kernels import compute_log, sum_exponentials
from lattice_exchange.protocol.arrays import FloatArray, IntArray

# A block's codes stay in the second-level cache between its two products.
_BLOCK_ROW_COUNT = 496
_SAMPLE_ROW_COUNT = 512


class _Block(NamedTuple):
    """Consecutive rows, their products, and the logits and errors that those have summed to."""

    rows: slice
    logits: FloatArray
    errors: FloatArray
    logit_sums: Sums
    error_codes: LeftCodes
    forward: IntegerProduct
    backward: IntegerProduct


class IntegerLoss:
    """Evaluates successive weights, which have shape (class_count, dimension + 1), on one table.

    The rows are sorted by label, so that a block's errors for one class have similar sizes.
    """

    def __init__(self, features: FloatArray, labels: IntArray, class_count: int) -> None:
        row_count, width = features.shape
        self.order = np.argsort(labels, kind="stable")
        self._labels = labels[self.order].astype(np.int64)
        self._column_scales = _measure_column_scales(features)
        self._weight_codes = allocate_zeros(int8, width, class_count)
        self._gradient_sums = allocate_zeros(int32, class_count, width)
        self._weights, self._gradient = allocate_zeros(float32, 2, class_count, width)
        self._row_scales = np.empty((row_count, 2), float32)
        codes = allocate_aligned(row_count, width, dtype=uint8)
        sums, error_codes = (
            allocate_zeros(x, class_count * _BLOCK_ROW_COUNT) for x in (int32, uint8)
        )
        self._blocks: list[_Block] = []
        for start in range(0, row_count, _BLOCK_ROW_COUNT):
            rows = slice(start, start + _BLOCK_ROW_COUNT)
            block = expand_floats(features.take(self.order[rows], axis=0))
            block *= 1 / self._column_scales
            quantize_rows(block, codes[rows], self._row_scales[rows])
            shape = class_count, len(block)
            left, product = (x[: np.prod(shape)].reshape(shape) for x in (error_codes, sums))
            forward = IntegerProduct(codes[rows], self._weight_codes, product, transposed="sums")
            backward = IntegerProduct(
                left, codes[rows].view(int8), self._gradient_sums, zero_point=ZERO_POINT
            )
            logits, errors = allocate_zeros(float32, 2, *shape)
            self._blocks.append(_Block(rows, logits, errors, product, left, forward, backward))

    @property
    def noise_variance(self) -> float:
        """That of a typical feature's rounding error."""
        steps = self._row_scales[:, 0] * np.median(self._column_scales)
        return float(np.mean(np.square(steps, dtype=float))) / 12

    def reset_state(self) -> None:
        """Forget all evaluations, so that the next ones do not depend on them."""
        for array in (self._weights, self._gradient):
            array.fill(0)
        for block in self._blocks:
            block.logits.fill(0)
            block.errors.fill(0)

    def evaluate_weights(
        self, weights: FloatArray, row_weights: FloatArray
    ) -> tuple[FloatArray, float, FloatArray]:
        """Return `weights` after rounding, their summed loss and its gradient.

        Args:
            row_weights: In the order of `order`.
        """
        changes = pack_floats(weights[:, :-1] * self._column_scales - self._weights)
        steps = (np.abs(changes).max(axis=1) + MIN_RANGE) / float32(MAX_CODE)
        codes = np.rint(changes / steps[:, None])
        self._weight_codes[:], code_sums = codes.T, codes.sum(axis=1)
        self._weights += codes * steps[:, None]
        biases, loss = pack_floats(weights[:, -1]), 0.0
        bias_gradient, error_steps, offsets = np.zeros((3, len(biases)), float32)
        for block in self._blocks:
            scales = self._row_scales[block.rows]
            block.forward.run()
            _add_logit_changes(block.logit_sums, scales, steps, code_sums, block.logits)
            loss += _encode_error_changes(
                *(block.logits, biases, self._labels[block.rows], row_weights[block.rows], scales),
                *(block.errors, block.error_codes, error_steps, offsets, bias_gradient),
            )
            block.backward.run()
            _add_gradient_changes(self._gradient_sums, error_steps, offsets, self._gradient)
        rounded = np.column_stack([self._weights / self._column_scales, biases])
        return rounded, loss, np.column_stack([self._gradient * self._column_scales, bias_gradient])

    def iterate_logits(self) -> Iterator[tuple[slice, FloatArray]]:
        """Yield slices of `order`, with their logits under the last weights without the biases."""
        return ((block.rows, block.logits) for block in self._blocks)


def _measure_column_scales(features: FloatArray) -> FloatArray:
    """Return factors that keep one large feature from taking each row's whole range of codes."""
    sample = expand_floats(features[:: -(-len(features) // _SAMPLE_ROW_COUNT)])
    magnitudes = np.sqrt(np.mean(np.square(sample), axis=0))
    return pack_floats(np.maximum(magnitudes, np.median(magnitudes) or 1))


@compile_kernel
def _add_logit_changes(
    sums: Sums, row_scales: Matrix, steps: Vector, code_sums: Vector, logits: MutableMatrix
) -> None:
    row_steps, zero_codes = row_scales[:, 0].copy(), row_scales[:, 1].copy()
    for label in range(len(sums)):
        step, code_sum = steps[label], code_sums[label]
        for row in range(len(row_steps)):
            total = float32(sums[label, row]) - zero_codes[row] * code_sum
            logits[label, row] += total * row_steps[row] * step


@compile_kernel
def _encode_error_changes(
    logits: Matrix,
    biases: Vector,
    labels: Indices,
    row_weights: Vector,
    row_scales: Matrix,
    errors: MutableMatrix,
    codes: LeftCodes,
    steps: MutableVector,
    offsets: MutableVector,
    bias_gradient: MutableVector,
) -> float:
    """Write the backward product's operand and its scales, and return the block's loss.

    Args:
        errors: The sums of all earlier codes' values. Each includes its row's step.
    """
    (class_count, row_count), loss = logits.shape, 0.0
    shifted, changes = np.empty_like(logits), np.empty_like(logits)
    row_steps, zero_codes = row_scales[:, 0].copy(), row_scales[:, 1].copy()
    for label in range(class_count):
        for row in range(row_count):
            shifted[label, row] = logits[label, row] + biases[label]
    totals = sum_exponentials(shifted, changes)
    for row in range(row_count):
        changes[labels[row], row] -= totals[row]
        loss -= row_weights[row] * shifted[labels[row], row]
    for row in range(row_count):
        loss += row_weights[row] * compute_log(totals[row])
        totals[row] = row_weights[row] / totals[row]
    for label in range(class_count):
        total, offset, bits = float32(0), float32(0), int32(0)
        for row in range(row_count):
            error = changes[label, row] * totals[row]
            total += error
            changes[label, row] = change = error * row_steps[row] - errors[label, row]
            bits = int32(max(bits, get_magnitude_bits(change)))
        steps[label] = step = compute_step(bits, MAX_OFFSET_CODE)
        scale = float32(1) / step
        for row in range(row_count):
            code = round_to_code(changes[label, row] * scale)
            errors[label, row] += float32(code) * step
            offset += float32(code) * zero_codes[row]
            codes[label, row] = int32(code + ZERO_POINT)
        bias_gradient[label] += total
        offsets[label] = offset
    return loss


@compile_kernel
def _add_gradient_changes(
    sums: Sums, steps: Vector, offsets: Vector, gradient: MutableMatrix
) -> None:
    for label in range(len(sums)):
        step, offset = steps[label], offsets[label]
        for column in range(sums.shape[1]):
            gradient[label, column] += (float32(sums[label, column]) - offset) * step
