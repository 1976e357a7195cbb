"""Finds the classes that are a very small share of the pooled rows, such as 2% positives."""

import math
from typing import NamedTuple

import numpy as np

from lattice_exchange.models.compilation import Doubles, Vector, compile_kernel
from lattice_exchange.protocol.arrays import FloatArray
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


class RarityMeans(NamedTuple):
    """Those fields of `Measurements`."""

    rarity: float
    noisy_rarity: float
    impure_rarity: float
    absence: float


def measure_rarity(counts: ClassCounts, untested: UntestedRows) -> ClassRarity:
    """Compare each class's expected rows with those of the mean class."""
    fields = _compute_rarity(counts.pooled, counts.buyer, *untested)
    return ClassRarity(fields[0], fields[1], fields[2])


def average_rarity(
    rarity: ClassRarity, privacy_noise: FloatArray, purity: FloatArray, class_weights: FloatArray
) -> RarityMeans:
    """Average over the classes. Of two classes, the rarer one determines both boundaries."""
    return RarityMeans(*_average_rarity(*rarity, privacy_noise, purity, class_weights))


@compile_kernel
def _compute_rarity(
    pooled_counts: Doubles,
    buyer_counts: Doubles,
    margin_counts: Doubles,
    unlisted_counts: Doubles,
    unlisted_probabilities: Doubles,
) -> FloatArray:
    """Return the fields of `ClassRarity` as the rows of one matrix."""
    fields, (lower, upper) = np.empty((3, len(pooled_counts))), _LOG_RARE_SIZES
    for label, count in enumerate(pooled_counts):
        fields[0, label] = count + margin_counts[label] + unlisted_counts[label] + 1
    mean_size = fields[0].mean()
    for label, count in enumerate(pooled_counts):
        rarity = min(max((upper - math.log(fields[0, label] / mean_size)) / (upper - lower), 0), 1)
        is_buyers_only = count > 0 and count == buyer_counts[label]
        fields[1, label] = rarity
        fields[2, label] = rarity * is_buyers_only * (1 - unlisted_probabilities[label])
    return fields


@compile_kernel
def _average_rarity(
    sizes: Doubles,
    rarity: Doubles,
    absence: Doubles,
    privacy_noise: Vector,
    purity: Doubles,
    class_weights: Doubles,
) -> tuple[float, float, float, float]:
    mean_rarity = noisy_rarity = impure_rarity = mean_absence = 0.0
    for label, weight in enumerate(class_weights):
        index = int(sizes[1] < sizes[0]) if len(sizes) == 2 else label
        mean_rarity += weight * rarity[index]
        noisy_rarity += weight * rarity[index] * privacy_noise[index]
        impure_rarity += weight * rarity[index] * privacy_noise[index] * (1 - purity[index])
        mean_absence += weight * absence[index]
    return mean_rarity, noisy_rarity, impure_rarity, mean_absence
