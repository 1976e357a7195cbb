"""The interface of a synthetic market family."""

from collections.abc import Callable
from typing import Protocol

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray

FeatureSampler = Callable[[IntArray, np.random.Generator], FloatArray]
"""Draws float32 features of shape (row_count, width) for the given true labels."""


class Family(Protocol):
    """A population of class-conditional feature distributions, one for each site.

    A family is constructed from a random generator. It defines features only: class balance,
    label noise and duplicates are applied by `simulation.sites` for all families.

    Attributes:
        width: Number of features.
        class_prior: Shape (class_count,). The market-wide class probabilities.
    """

    width: int
    class_prior: FloatArray

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site. A `shift_scale` of 1 is a typical deviation from the population."""
        ...


def draw_normal(random: np.random.Generator, *shape: int, scale: float = 1.0) -> FloatArray:
    """Draw float32 normal values with mean 0 and deviation `scale`."""
    values = random.standard_normal(shape, dtype=np.float32)
    values *= np.float32(scale)
    return values


def draw_tail_scales(
    random: np.random.Generator, row_count: int, degrees_of_freedom: float
) -> FloatArray:
    """Draw a column of factors that turn normal rows into multivariate Student t rows."""
    shape = degrees_of_freedom / 2
    gamma = random.standard_gamma(shape, (row_count, 1), dtype=np.float32)
    return np.sqrt(np.float32(shape) / np.maximum(gamma, np.float32(1e-3)))


def draw_categories(
    random: np.random.Generator, probabilities: FloatArray, conditions: IntArray
) -> IntArray:
    """Draw one column index from the row `probabilities[condition]`, for each condition."""
    row_count, column_count = probabilities.shape
    cumulative = np.cumsum(probabilities, axis=1) / probabilities.sum(axis=1, keepdims=True)
    edges = (cumulative + np.arange(row_count)[:, None]).ravel()
    flat_indices = np.searchsorted(edges, conditions + random.random(len(conditions)), "right")
    return np.asarray(np.clip(flat_indices - conditions * column_count, 0, column_count - 1))
