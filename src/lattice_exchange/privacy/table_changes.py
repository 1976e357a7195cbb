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
# A record with another label or other features contradicts the model, unlike an erased one.
_MAX_CORRECTED_SHARE = 1 / 20
# In units. An unchanged table passes one query with a probability of about 1e-5.
_MIN_NOISE_SCALE, MAX_NOISE_SCALE = 10, 30
# Of the tests at `MAX_NOISE_SCALE`, a node pays this many from the pilot budget in each generation
# of pilots. The exchange expects the rest of that budget to remain for an outcome audit.
MAX_PILOT_TEST_COUNT = 4
_THRESHOLD_PER_NOISE_SCALE = 40 / 3
_UNITS_PER_NOISE_SCALE = 50
# At every size, a change of this share of the table exceeds the threshold by this many scales.
_DETECTED_SHARE, _DETECTION_MARGIN = 2 / 3, 5
# The rho of `draw_unit_weights` at a noise scale of 1.
_WEIGHT_RHO = 0.72


def select_noise_scale(unit_count: int) -> int:
    """Return the scale whose threshold is about a quarter of the noisy `unit_count`, or less."""
    return min(max(unit_count // _UNITS_PER_NOISE_SCALE, _MIN_NOISE_SCALE), MAX_NOISE_SCALE)


def compute_test_rho(noise_scale: int) -> float:
    """Return the cost of one `draw_unit_weights`, and of the queries until the first passes.

    A unit moves a query by at most 1 in either direction, so the queries with one threshold noise
    have epsilon 3 / `noise_scale`.
    """
    return _WEIGHT_RHO / noise_scale**2 + (3 / noise_scale) ** 2 / 2


def draw_unit_weights(
    units: IntArray, labels: IntArray, class_count: int, noise_scale: int = MAX_NOISE_SCALE
) -> tuple[int, ...]:
    """Return the noisy weight of each class, and then their total, in fixed point.

    Args:
        units: Each record's unit, numbered from 0. A unit's weight is divided among its records.
    """
    weights = np.floor(_UNIT_WEIGHT * _sum_unit_weights(units, labels, class_count))
    # The squared sensitivity is 2.
    variance = math.ceil((noise_scale * _FIXED_POINT_ONE) ** 2 / _WEIGHT_RHO)
    return tuple(
        (weights.astype(np.int64) + sample_discrete_gaussian(variance, len(weights))).tolist()
    )


def compute_table_offset(
    earlier_weights: Sequence[int], noise_scale: int, unread_unit_count: int = 0
) -> float:
    """Return the units to add to a small table's excess, so that a large change is detected.

    It reads only noisy counts, so it costs nothing. Small changes pass the test more often.

    Args:
        earlier_weights: The result of `draw_unit_weights`.
        unread_unit_count: The noisy number of the table's units that the test does not read.
    """
    unit_count = max(earlier_weights[-1], 0) / _UNIT_WEIGHT + unread_unit_count
    required_excess = (_THRESHOLD_PER_NOISE_SCALE + _DETECTION_MARGIN) * noise_scale
    return max(required_excess - (_DETECTED_SHARE - _MAX_CHANGED_SHARE) * unit_count, 0.0)


def measure_table_change(
    units: IntArray,
    labels: IntArray,
    is_changed: BoolArray,
    earlier_weights: Sequence[int],
    ignored_class_ids: Collection[int] = (),
    table_offset: float = 0.0,
) -> float:
    """Return the units that have changed beyond the permitted share, overall or in one class.

    Args:
        units: The current unit of each record that was trained on.
        labels: Its current label, which is negative if it is erased.
        is_changed: Whether it is erased, or has another label or other features.
        earlier_weights: The result of `draw_unit_weights` for the earlier records and units.
        ignored_class_ids: The classes whose weight may have changed by any amount.
        table_offset: The result of `compute_table_offset`.
    """
    class_count, is_stored = len(earlier_weights) - 1, labels >= 0
    record_counts = np.bincount(units)
    changed_shares = np.bincount(units, is_changed) / np.maximum(record_counts, 1)
    total_excess = (changed_shares[record_counts > 0] - _MAX_CHANGED_SHARE).sum() + table_offset
    corrected_shares = np.bincount(units, is_changed & is_stored) / np.maximum(record_counts, 1)
    corrected_excess = (corrected_shares[record_counts > 0] - _MAX_CORRECTED_SHARE).sum()
    units, labels = units[is_stored], labels[is_stored]
    excesses = (changed_shares[units] - _MAX_CHANGED_CLASS_SHARE) / np.bincount(units)[units]
    # Merged, divided and withheld units change no record, but change the weights.
    weights = _sum_unit_weights(units, labels, class_count)
    earlier = np.maximum(earlier_weights, 0) / _UNIT_WEIGHT
    max_shares = np.append(np.full(class_count, _MAX_CHANGED_CLASS_SHARE), _MAX_CHANGED_SHARE)
    weight_excesses = np.abs(weights - earlier) - max_shares * np.maximum(weights, earlier)
    weight_excesses[list(ignored_class_ids)] = 0
    class_excess = np.bincount(labels, excesses, class_count).max()
    return float(max(total_excess, corrected_excess, class_excess, weight_excesses.max()))


def draw_threshold_noise(noise_scale: int) -> int:
    """Return the secret of one run of `is_change_large`."""
    return sample_discrete_laplace(noise_scale * _FIXED_POINT_ONE)


def is_change_large(change: float, threshold_noise: int, noise_scale: int) -> bool:
    """Compare a result of `measure_table_change` with the noisy threshold."""
    noise = sample_discrete_laplace(noise_scale * _FIXED_POINT_ONE) - threshold_noise
    threshold = round(_THRESHOLD_PER_NOISE_SCALE * noise_scale)
    return math.floor(_UNIT_WEIGHT * change) + noise >= threshold * _UNIT_WEIGHT


def _sum_unit_weights(units: IntArray, labels: IntArray, class_count: int) -> FloatArray:
    weights = np.bincount(labels, 1 / np.bincount(units)[units], class_count)
    return np.append(weights, len(np.unique(units))).astype(float)
