"""Finds the classes that are a very small share of the pooled rows, such as 2% positives."""

import math
from typing import NamedTuple

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.estimation.class_counts import ClassCounts
from lattice_exchange.valuation.estimation.effects.untested_rows import UntestedRows

# Rarity falls from 1 to 0 between these ratios of a class's rows to those of the mean class.
_LOG_RARE_SIZES = math.log(0.04), math.log(0.5)


class ClassRarity(NamedTuple):
    """Arrays with an entry for each class.

    Attributes:
        sizes: Its expected rows in training.
        rarity: From 0 to 1.
        absence: Its rarity, times the probability that only the buyer has rows of it.
    """

    sizes: FloatArray
    rarity: FloatArray
    absence: FloatArray

    @property
    def boundary_indices(self) -> IntArray:
        """For each class, the one that determines its boundary: itself, or the rarer of two."""
        class_count = len(self.sizes)
        return np.full(2, self.sizes.argmin()) if class_count == 2 else np.arange(class_count)


def measure_rarity(counts: ClassCounts, untested: UntestedRows) -> ClassRarity:
    """Compare each class's expected rows with those of the mean class."""
    sizes = counts.pooled + untested.margin_counts + untested.unlisted_counts + 1
    rarity = np.interp(np.log(sizes / sizes.mean()), _LOG_RARE_SIZES, (1, 0))
    is_buyers_only = (counts.buyer > 0) & ~counts.sellers.any(axis=0)
    absence = rarity * is_buyers_only * (1 - untested.unlisted_probabilities)
    return ClassRarity(sizes, rarity, absence)
