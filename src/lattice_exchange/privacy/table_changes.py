"""A private test of whether a table still resembles the one on which a model was trained.

Training bounds each unit's contribution, so a unit weighs 1 however many records it has.
docs/internals/privacy-mechanisms.md derives the sensitivities.
"""

import math
from collections.abc import Collection, Sequence

import numpy as np

from lattice_exchange.privacy.noise import sample_discrete_gaussian, sample_discrete_laplace
from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray

_FIXED_POINT_ONE = 2**16
# The margin covers the floating-point error, and the rounding of a vector of 4,096 classes.
_UNIT_WEIGHT = _FIXED_POINT_ONE - 128
_MAX_CHANGED_SHARE, _MAX_CHANGED_CLASS_SHARE = 1 / 5, 1 / 3
# In units. An unchanged table passes one query with a probability of about 1e-5.
_NOISE_SCALE, _THRESHOLD = 30, 400
_WEIGHT_RHO = 8e-4
# One `draw_unit_weights`, and the queries with one threshold noise until the first passes. A unit
# moves a query by at most 1 in either direction, so those have epsilon 3 / `_NOISE_SCALE`.
TABLE_TEST_RHO = _WEIGHT_RHO + (3 / _NOISE_SCALE) ** 2 / 2


def draw_unit_weights(units: IntArray, labels: IntArray, class_count: int) -> tuple[int, ...]:
    """Return the noisy weight of each class, and then their total, in fixed point.

    Args:
        units: Each record's unit, numbered from 0. A unit's weight is divided among its records.
    """
    weights = np.floor(_UNIT_WEIGHT * _sum_unit_weights(units, labels, class_count))
    variance = math.ceil(_FIXED_POINT_ONE**2 / _WEIGHT_RHO)  # The squared sensitivity is 2.
    return tuple(
        (weights.astype(np.int64) + sample_discrete_gaussian(variance, len(weights))).tolist()
    )


def measure_table_change(
    units: IntArray,
    labels: IntArray,
    is_changed: BoolArray,
    earlier_weights: Sequence[int],
    ignored_class_ids: Collection[int] = (),
) -> float:
    """Return the units that have changed beyond the permitted share, overall or in one class.

    Args:
        units: The current unit of each record that was trained on.
        labels: Its current label, which is negative if it is erased.
        is_changed: Whether it is erased, or has another label or other features.
        earlier_weights: The result of `draw_unit_weights` for the earlier records and units.
        ignored_class_ids: The classes whose weight may have changed by any amount.
    """
    class_count, is_stored = len(earlier_weights) - 1, labels >= 0
    record_counts = np.bincount(units)
    changed_shares = np.bincount(units, is_changed) / np.maximum(record_counts, 1)
    total_excess = (changed_shares[record_counts > 0] - _MAX_CHANGED_SHARE).sum()
    units, labels = units[is_stored], labels[is_stored]
    excesses = (changed_shares[units] - _MAX_CHANGED_CLASS_SHARE) / np.bincount(units)[units]
    # Merged, divided and withheld units change no record, but change the weights.
    weights = _sum_unit_weights(units, labels, class_count)
    earlier = np.maximum(earlier_weights, 0) / _UNIT_WEIGHT
    max_shares = np.append(np.full(class_count, _MAX_CHANGED_CLASS_SHARE), _MAX_CHANGED_SHARE)
    weight_excesses = np.abs(weights - earlier) - max_shares * np.maximum(weights, earlier)
    weight_excesses[list(ignored_class_ids)] = 0
    class_excess = np.bincount(labels, excesses, class_count).max()
    return float(max(total_excess, class_excess, weight_excesses.max()))


def draw_threshold_noise() -> int:
    """Return the secret of one run of `is_change_large`."""
    return sample_discrete_laplace(_NOISE_SCALE * _FIXED_POINT_ONE)


def is_change_large(change: float, threshold_noise: int) -> bool:
    """Compare a result of `measure_table_change` with the noisy threshold."""
    noise = sample_discrete_laplace(_NOISE_SCALE * _FIXED_POINT_ONE) - threshold_noise
    return math.floor(_UNIT_WEIGHT * change) + noise >= _THRESHOLD * _UNIT_WEIGHT


def _sum_unit_weights(units: IntArray, labels: IntArray, class_count: int) -> FloatArray:
    weights = np.bincount(labels, 1 / np.bincount(units)[units], class_count)
    return np.append(weights, len(np.unique(units))).astype(float)
