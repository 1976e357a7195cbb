"""Vectorized noise and subsampling for private training, on a cryptographic generator."""

import math
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.protocol.arrays import FloatArray

RandomBytes = Callable[[int], bytes]

# Rounding to this fraction of the noise deviation adds at most 0.13% to the noise variance.
_GRID_STEPS_PER_DEVIATION = 8


def sample_uniform(count: int, random_bytes: RandomBytes) -> NDArray[np.float64]:
    """Draw `count` multiples of 2^-53 uniformly from (0, 1]."""
    integers = np.frombuffer(random_bytes(8 * count), np.uint64) >> np.uint64(11)
    return (integers.view(np.int64) + 1).astype(np.float64) * 2.0**-53


def sample_normal(count: int, random_bytes: RandomBytes) -> NDArray[np.float32]:
    """Draw `count` standard normal values with the Box-Muller transform.

    The radius comes from 53 random bits, so the tails reach 8.5 deviations.
    """
    pair_count = (count + 1) // 2
    radii = np.sqrt(-2 * np.log(sample_uniform(pair_count, random_bytes)))
    angles = np.frombuffer(random_bytes(4 * pair_count), np.int32).astype(np.float32)
    angles *= np.float32(math.pi / 2**31)
    values = np.empty((2, pair_count), np.float32)
    np.multiply(radii, np.cos(angles), out=values[0], casting="same_kind")
    np.multiply(radii, np.sin(angles), out=values[1], casting="same_kind")
    return values.reshape(-1)[:count]


def sample_poisson_indices(
    population_size: int, sampling_rate: float, random_bytes: RandomBytes
) -> NDArray[np.int64]:
    """Return a sorted sample that holds each index independently with `sampling_rate`.

    The gaps between the indices are geometric, so the work is proportional to the sample's size.
    """
    if sampling_rate >= 1:
        return np.arange(population_size)
    expected_count = population_size * sampling_rate
    draw_count = int(expected_count + 4 * math.sqrt(expected_count)) + 8
    indices = np.array([-1])
    while indices[-1] < population_size:
        gaps = np.log(sample_uniform(draw_count, random_bytes)) / math.log1p(-sampling_rate)
        indices = np.concatenate([indices, indices[-1] + np.cumsum(gaps.astype(np.int64) + 1)])
    return indices[1 : np.searchsorted(indices, population_size)]


def snap_to_grid(values: FloatArray, noise_deviation: float) -> NDArray[np.float32]:
    """Round noisy `values` to a public grid that is fine compared with `noise_deviation`.

    The lowest bits of a floating-point sum of signal and noise depend on the signal (Mironov,
    2012). Rounding is post-processing, and removes those bits. Without noise there is no grid.
    """
    if noise_deviation == 0:
        return values.astype(np.float32)
    spacing = 2.0 ** (math.frexp(noise_deviation / _GRID_STEPS_PER_DEVIATION)[1] - 1)
    # Adding zero turns -0.0 into 0.0.
    return (np.rint(values.astype(np.float64) / spacing) * spacing + 0.0).astype(np.float32)
