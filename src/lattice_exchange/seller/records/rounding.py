"""Infers from a file's values the step to which each of them was rounded."""

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray

_MAX_DECIMAL_COUNT = 6
_SIGNIFICANT_DIGIT_COUNTS = (2, 3)
_SAMPLE_ROW_COUNT = 256
# Of an 8-bit quantization. Fewer levels are taken for categories or normalized counts.
_MIN_LEVEL_COUNT, _MAX_STEP_COUNT = 8, 255
# The largest 8-bit value is about 127 steps from 0. Standardized integers are usually nearer.
_MIN_PEAK_STEP_COUNT = 64
_GRID_TOLERANCE = 0.02
# The smallest difference in a short row can be several steps, which hides its grid.
_MIN_QUANTIZED_SHARE = 0.25


def estimate_rounding_steps(features: FloatArray) -> FloatArray:
    """Return the step of each value in the first rows of `features`, or 0 if it seems exact."""
    sample = features[:_SAMPLE_ROW_COUNT].astype(np.float64)
    decimal_step = _find_decimal_step(features)
    if decimal_step == 1:  # Integers are taken for counts, which are exact.
        return np.zeros_like(sample)
    grid_steps = np.maximum(_find_grid_steps(sample), _find_grid_steps(sample.T).T)
    digit_steps = np.maximum(_find_significant_digit_steps(sample), decimal_step)
    return np.asarray(np.maximum(grid_steps, digit_steps))


def estimate_decimal_steps(features: FloatArray) -> FloatArray:
    """Return one row with the step of `features` if they have 1 to 6 decimals, or with 0."""
    step = _find_decimal_step(features)
    return np.full((1, features.shape[1]), step if step < 1 else 0.0)


def _find_decimal_step(features: FloatArray) -> float:
    for decimal_count in range(_MAX_DECIMAL_COUNT + 1):
        rounded = features.astype(np.float64).round(decimal_count).astype(features.dtype)
        if np.array_equal(rounded, features):
            return 10.0**-decimal_count
    return 0.0


def _find_significant_digit_steps(values: FloatArray) -> FloatArray:
    exponents = np.floor(np.log10(np.maximum(np.abs(values), np.finfo(np.float32).tiny)))
    for digit_count in _SIGNIFICANT_DIGIT_COUNTS:
        steps = 10.0 ** (exponents + 1 - digit_count)
        if np.allclose(values / steps, np.rint(values / steps), rtol=1e-6, atol=0):
            return np.asarray(steps)
    return np.zeros_like(values)


def _find_grid_steps(rows: FloatArray) -> FloatArray:
    """Return a column of each row's step, if enough rows have evenly spaced levels, or of zeros."""
    gaps = np.diff(np.sort(rows, axis=1), axis=1)
    steps = gaps.min(axis=1, keepdims=True, where=gaps > 0, initial=np.inf)
    multiples = gaps / steps
    is_quantized = (
        (np.abs(multiples - np.rint(multiples)) <= _GRID_TOLERANCE).all(axis=1)
        & (np.count_nonzero(gaps, axis=1) + 1 >= _MIN_LEVEL_COUNT)
        & (np.rint(multiples).sum(axis=1) <= _MAX_STEP_COUNT)
        & (np.abs(rows / steps).max(axis=1) >= _MIN_PEAK_STEP_COUNT)
        & (rows != np.rint(rows)).any(axis=1)
    )
    if is_quantized.mean() < _MIN_QUANTIZED_SHARE:
        return np.zeros((len(rows), 1))
    return np.asarray(np.where(is_quantized[:, None], steps, steps[is_quantized].min()))
