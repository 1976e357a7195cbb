"""The tables whose own privacy noise keeps `are_copies` from deciding.

A seller chooses its sketch's noise, so the absence of a match is no evidence of independence. A
table that is noisier than an earlier one must instead show that it differs. The earlier table's
noise never counts against it, so nobody can exclude others by listing a noisy table.
"""

import numpy as np

from lattice_exchange.protocol.arrays import BoolArray, FloatArray
from lattice_exchange.valuation.statistics.clones import compute_max_mean_ratios, have_similar_means
from lattice_exchange.valuation.statistics.fingerprints import (
    MIN_VARIANCE,
    MomentDifferences,
    MomentEstimates,
    compute_class_precisions,
)

# A copy's ratio exceeds its expectation by this many deviations in 1 of 160 sketches.
_MIN_CLEARING_DEVIATION_COUNT = 2.5
# Consecutive values of a sketch's rho differ by a factor of 2.
_MIN_NOISE_FACTOR = 1.5


def screen_means(first: MomentEstimates, second: MomentEstimates) -> BoolArray:
    """Return for each pair whether its class means allow a match, or a possible copy."""
    is_similar = have_similar_means(MomentDifferences.from_estimates(first, second))
    return is_similar | find_possible_copies(first, second) | find_possible_copies(second, first)


def find_possible_copies(
    tables: MomentEstimates, originals: MomentEstimates, anisotropy: float = 1.0
) -> BoolArray:
    """Return whether each of `tables` may hide in its noise that it copies that of `originals`.

    Both hold class means. They must fit a copy, perhaps a shifted or scaled one, that would have
    matched at the original's rho. A larger `anisotropy` gives a subset of the pairs.
    """
    sampling, original_sampling = (
        np.maximum(x.sampling_variances, MIN_VARIANCE) for x in (tables, originals)
    )
    # A sampling variance falls with the rows, and a noise variance with their square.
    equal_rho_noise = originals.noise_variances * (sampling / original_sampling) ** 2
    # The expected ratios, if the smaller table of each pair is a part of the other.
    copy_ratios = abs(sampling - original_sampling) / (sampling + original_sampling)
    entry_counts = tables.values.shape[2] * ((tables.counts > 0) & (originals.counts > 0))
    precisions = compute_class_precisions(
        entry_counts, originals.noise_variances + equal_rho_noise, sampling + original_sampling
    )
    max_ratios = compute_max_mean_ratios(precisions, tables.values.shape[2], anisotropy)
    noise_factors = tables.noise_variances / np.maximum(equal_rho_noise, MIN_VARIANCE)
    is_possible: BoolArray = _average_classes(copy_ratios, precisions) < max_ratios
    is_possible &= _average_classes(noise_factors, precisions) > _MIN_NOISE_FACTOR
    if is_possible.any():
        differences = MomentDifferences.from_estimates(tables, originals)
        shifted = differences.remove_shift_and_scale()
        is_possible &= _fit_ratios(differences, copy_ratios) | _fit_ratios(shifted, copy_ratios)
    return is_possible


def _fit_ratios(differences: MomentDifferences, expected_ratios: FloatArray) -> BoolArray:
    """Return whether each pair's ratio is within chance of its classes' `expected_ratios`."""
    (ratios, _), precisions = differences.compute_ratios(), differences.compute_class_precisions()
    weights = precisions / np.maximum(precisions.sum(axis=0), MIN_VARIANCE)
    sampling = np.maximum(differences.sampling_variances, MIN_VARIANCE)
    errors = weights * (differences.noise_variances / sampling + expected_ratios)
    deviations = np.sqrt(2 / differences.values.shape[2] * (errors**2).sum(axis=0))
    excesses = ratios - (weights * expected_ratios).sum(axis=0)
    return np.asarray(excesses < _MIN_CLEARING_DEVIATION_COUNT * deviations)


def _average_classes(values: FloatArray, weights: FloatArray) -> FloatArray:
    totals = np.maximum(weights.sum(axis=0), MIN_VARIANCE)
    return np.asarray((weights * values).sum(axis=0) / totals)
