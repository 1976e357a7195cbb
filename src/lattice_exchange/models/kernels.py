"""Compiled operations on matrices with a short first axis, such as classes, and many columns.

Every inner loop runs along the columns, which LLVM vectorizes (journal/valuation-cost.md).
"""

import numpy as np
from numpy import float32

from lattice_exchange.models.compilation import (
    Indices,
    Matrix,
    MutableMatrix,
    MutableVector,
    Scalar,
    Vector,
    compile_helper,
    compile_inline,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.network import MIN_SHIFTED_LOGIT
from lattice_exchange.protocol.arrays import FloatArray

_LOG_2, _INVERSE_LOG_2 = float32(np.log(2)), float32(1 / np.log(2))
_MANTISSA_BITS, _EXPONENT_BIAS = 23, 127
_ROOT_HALF_BITS = int(float32(np.sqrt(0.5)).view(np.int32))


@compile_inline
def approximate_exp(value: Scalar) -> Scalar:
    """Return `exp(value)` for `value` in [-87, 87]. A call to the C library would not vectorize."""
    exponent = np.floor(value * _INVERSE_LOG_2 + float32(0.5))
    remainder, series = value - exponent * _LOG_2, float32(1 / 720)
    for coefficient in (1 / 120, 1 / 24, 1 / 6, 1 / 2, 1.0, 1.0):
        series = series * remainder + float32(coefficient)
    bits = np.int32((np.int32(exponent) + _EXPONENT_BIAS) << _MANTISSA_BITS)
    return series * bits.view(float32)


@compile_kernel
def compute_exp(value: Scalar) -> Scalar:
    """Return `approximate_exp(value)`, with fused operations."""
    return approximate_exp(value)


@compile_kernel
def compute_log(value: Scalar) -> Scalar:
    """Return `log(value)` for a positive, normal `value`, and NaN for NaN or infinity."""
    bits = float32(value).view(np.int32)
    exponent = np.int32((bits - _ROOT_HALF_BITS) >> _MANTISSA_BITS)
    mantissa = np.int32(bits - (exponent << _MANTISSA_BITS)).view(float32)
    ratio, series = (mantissa - float32(1)) / (mantissa + float32(1)), float32(2 / 9)
    for coefficient in (2 / 7, 2 / 5, 2 / 3, 2.0):
        series = series * ratio * ratio + float32(coefficient)
    logarithm = series * ratio + float32(exponent) * _LOG_2
    return logarithm if value < float32(np.inf) else float32(np.nan)


@compile_helper
def find_maxima(values: FloatArray, maxima: FloatArray) -> None:
    """Raise `maxima` to each column's maximum.

    For one row at a time, LLVM would emit a masked store, which is slow on AMD processors.
    """
    for first in range(0, len(values), 2):
        second = np.uint64(min(first + 1, len(values) - 1))
        for row in range(len(maxima)):
            maxima[row] = max(max(maxima[row], values[first, row]), values[second, row])


@compile_helper
def sum_exponentials(logits: FloatArray, exponentials: FloatArray | None) -> FloatArray:
    """Shift each column of `logits` to a maximum of 0, and return the sums of its exponentials."""
    class_count, row_count = logits.shape
    maxima, totals = logits[0].copy(), np.zeros(row_count, float32)
    find_maxima(logits, maxima)
    for label in range(class_count):
        for row in range(row_count):
            logits[label, row] = shifted = logits[label, row] - maxima[row]
            exponential = compute_exp(max(shifted, float32(MIN_SHIFTED_LOGIT)))
            totals[row] += exponential
            if exponentials is not None:
                exponentials[label, row] = exponential
    return totals


@compile_kernel
def normalize_logits(logits: MutableMatrix, probabilities: MutableMatrix) -> None:
    """Write the softmax of each column to `probabilities`, and its logarithm to `logits`."""
    (class_count, row_count), totals = logits.shape, sum_exponentials(logits, probabilities)
    log_totals, scales = np.empty(row_count, float32), np.empty(row_count, float32)
    for row in range(row_count):
        log_totals[row], scales[row] = compute_log(totals[row]), float32(1) / totals[row]
    for label in range(class_count):
        for row in range(row_count):
            logits[label, row] -= log_totals[row]
            probabilities[label, row] *= scales[row]


@compile_helper
def find_top_values(values: FloatArray, maxima: FloatArray, choices: FloatArray) -> None:
    """Write each column's maximum, and its first index to the zeros `choices`, both in float32."""
    maxima.fill(-np.inf)
    for first in range(0, len(values), 2):  # See `find_maxima`.
        second = np.uint64(min(first + 1, len(values) - 1))
        for row in range(len(maxima)):
            a, b, maximum = values[first, row], values[second, row], maxima[row]
            choice = float32(first) if a > maximum else choices[row]
            maximum = a if a > maximum else maximum
            choices[row] = float32(second) if b > maximum else choice
            maxima[row] = b if b > maximum else maximum


@compile_kernel
def find_top_classes(values: Matrix) -> Indices:
    """Return `values.argmax(axis=0)`."""
    choices = np.zeros(values.shape[1], float32)
    find_top_values(values, np.empty_like(choices), choices)
    return choices.astype(np.int32).astype(np.int64)


@compile_helper
def mark_correct_rows(
    values: FloatArray, labels: Indices, maxima: FloatArray, outcomes: FloatArray
) -> None:
    """Like `find_top_values`, but `outcomes` gets 1 where the index is the row's label."""
    find_top_values(values, maxima, outcomes)
    for row in range(len(outcomes)):
        outcomes[row] = (
            float32(1) if outcomes[row] == float32(np.int32(labels[row])) else float32(0)
        )


@compile_kernel
def compute_sum(values: Vector) -> Scalar:
    """Return `values.sum()`, which Numba would not vectorize."""
    total = float32(0)
    for index in range(len(values)):
        total += values[index]
    return total


@compile_kernel
def compute_inner_product(left: Vector, right: Vector) -> Scalar:
    """Return `left @ right`, without a call to the BLAS."""
    product = float32(0)
    for index in range(len(left)):
        product += left[index] * right[index]
    return product


@compile_kernel
def add_multiple(factor: Scalar, values: Vector, sums: MutableVector) -> None:
    """Add `factor * values` to `sums`."""
    for index in range(len(sums)):
        sums[index] += factor * values[index]


@compile_kernel
def center_classes(weights: MutableMatrix) -> None:
    """Subtract the mean of the rows of `weights` from each."""
    total = np.zeros(weights.shape[1], np.float32)
    for label in range(len(weights)):
        add_multiple(1, weights[label], total)
    for label in range(len(weights)):
        add_multiple(-1 / len(weights), total, weights[label])


@compile_kernel
def add_combinations(weights: Matrix, sources: Matrix, sums: MutableMatrix) -> None:
    """Add `weights @ sources` to `sums`. The BLAS spends most of its time copying `sources`."""
    source_count, column_count = sources.shape
    tiled_count = source_count - source_count % 4
    for j in range(0, tiled_count, 4):
        for i in range(0, len(sums) - 1, 2):
            a0, a1, a2, a3 = weights[i, j], weights[i, j + 1], weights[i, j + 2], weights[i, j + 3]
            k = i + 1
            b0, b1, b2, b3 = weights[k, j], weights[k, j + 1], weights[k, j + 2], weights[k, j + 3]
            for column in range(column_count):
                x0, x1 = sources[j, column], sources[j + 1, column]
                x2, x3 = sources[j + 2, column], sources[j + 3, column]
                sums[i, column] += a0 * x0 + a1 * x1 + a2 * x2 + a3 * x3
                sums[k, column] += b0 * x0 + b1 * x1 + b2 * x2 + b3 * x3
    for i in range(len(sums)):
        is_paired = i < len(sums) - len(sums) % 2
        for j in range(tiled_count if is_paired else 0, source_count):
            weight = weights[i, j]
            for column in range(column_count):
                sums[i, column] += weight * sources[j, column]


@compile_kernel
def add_inner_products(left: Matrix, right: Matrix, sums: MutableMatrix) -> None:
    """Add `left @ right.T` to `sums`, in tiles of 2 by 4. A partial tile repeats its last row."""
    last_left, last_right = len(left) - 1, len(right) - 1
    for j in range(0, len(right), 4):
        j1, j2, j3 = min(j + 1, last_right), min(j + 2, last_right), min(j + 3, last_right)
        for i in range(0, len(left), 2):
            k = min(i + 1, last_left)
            a0 = a1 = a2 = a3 = b0 = b1 = b2 = b3 = float32(0)
            for column in range(left.shape[1]):
                a, b = left[i, column], left[k, column]
                x0, x1 = right[j, column], right[j1, column]
                x2, x3 = right[j2, column], right[j3, column]
                a0, a1, a2, a3 = a0 + a * x0, a1 + a * x1, a2 + a * x2, a3 + a * x3
                b0, b1, b2, b3 = b0 + b * x0, b1 + b * x1, b2 + b * x2, b3 + b * x3
            for offset in range(j3 - j + 1):
                sums[i, j + offset] += (a0, a1, a2, a3)[offset]
                if k > i:
                    sums[k, j + offset] += (b0, b1, b2, b3)[offset]


def compute_probabilities(logits: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the softmax of each column of `logits` and its logarithm, in float32."""
    log_probabilities = np.array(logits, np.float32, order="C")
    probabilities = np.empty_like(log_probabilities)
    normalize_logits(log_probabilities, probabilities)
    return probabilities, log_probabilities


def apply_linear_model(weights: FloatArray, rows: FloatArray) -> FloatArray:
    """Return `(rows @ weights).T` in float32, from one pass over `rows`."""
    if rows.shape[1] != len(weights):
        raise ValueError(f"shape mismatch: {rows.shape=}, {weights.shape=}")
    logits = np.zeros((weights.shape[1], len(rows)), np.float32)
    add_inner_products(pack_floats(weights.T), pack_floats(rows), logits)
    return logits
