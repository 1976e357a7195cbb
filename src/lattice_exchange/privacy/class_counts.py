"""Private counts of records by class, where one unit may have any number of records.

docs/internals/privacy-mechanisms.md derives the sensitivities. Each unit's terms are
rounded to fixed point before they are summed, so no unit affects another's rounding.
"""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from lattice_exchange.privacy.budget import PrivacyBudget
from lattice_exchange.privacy.noise import (
    sample_discrete_gaussian,
    sample_discrete_laplace,
    select_noisy_maximum,
)
from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.protocol.gateway.message_types import TrainingPurpose

# A release costs at most this share of the remaining training budget, and at most this rho over
# the number of units, since a larger table needs less for the same relative error.
_MAX_BUDGET_SHARE, _UNIT_RHO = 0.3, 20.0
# A smaller table affords neither jobs nor audits, so its counts may use more of their budgets.
_MAX_SMALL_UNIT_COUNT, _SMALL_TRAINING_SHARE = 1_500, 0.95
# A batch with less left is not counted, because it would set the noise for all others.
_MIN_REMAINING_RHO = 1e-4
# The shares of a release's rho. They sum to 1.
_CLASS_BOUND_SHARE, _NORM_BOUND_SHARE, _COUNT_SHARE, _CHANGE_TEST_SHARE = 0.35, 0.05, 0.4, 0.2
_FIXED_POINT_ONE = 2**16
_EXPONENTS = np.arange(17)
# The negative log prior of each power of 2 as a bound. A bound that is too large multiplies the
# noise, so a doubling must cover several more units.
_EXPONENT_PENALTIES = 1.5 * _EXPONENTS + 0.1 * _EXPONENTS**2
# The test passes once units have changed this share of their records, plus this many noise scales.
_MAX_IGNORED_SHARE, _THRESHOLD_SCALE_COUNT = 0.1, 4


class NoisyClassCounts(NamedTuple):
    """Arrays of shape (class_count,).

    Attributes:
        counts: Any of them may be negative.
        deviations: The standard deviation of each count's noise.
        bound_exponents: A unit counts with at most 2 to this power of its records of the class.
    """

    counts: FloatArray
    deviations: FloatArray
    bound_exponents: IntArray


class CountCost(NamedTuple):
    """The batches that pay `rho` for a release, from their budget for `purpose`."""

    paying_ids: tuple[int, ...]
    rho: float
    purpose: TrainingPurpose


def plan_count_cost(budget: PrivacyBudget, unit_counts: Mapping[int, int]) -> CountCost:
    """Plan a release for the batches that have these noisy `unit_counts`."""
    unit_count = max(sum(unit_counts.values()), 1)

    def plan_purpose(purpose: TrainingPurpose, budget_share: float) -> CountCost:
        rhos = {key: budget.compute_remaining_rho(key, purpose) for key in unit_counts}
        rhos = {key: rho for key, rho in rhos.items() if rho >= _MIN_REMAINING_RHO}
        max_rho = budget_share * min(rhos.values(), default=0.0)
        return CountCost(tuple(rhos), min(max_rho, _UNIT_RHO / unit_count), purpose)

    if unit_count > _MAX_SMALL_UNIT_COUNT:
        return plan_purpose("training", _MAX_BUDGET_SHARE)
    costs = [plan_purpose("training", _SMALL_TRAINING_SHARE)]
    # The first pilots keep their whole budget.
    if any(budget.get_spending(key, "pilot").release_count for key in unit_counts):
        costs.append(plan_purpose("pilot", _MAX_BUDGET_SHARE))
    return max(costs, key=lambda cost: (len(cost.paying_ids), cost.rho))


def draw_class_counts(
    units: IntArray, labels: IntArray, rho: float, previous_exponents: Sequence[int]
) -> NoisyClassCounts:
    """Count the records of each class. `rho` also pays for one run of `ChangeTest`.

    Args:
        units: Each record's unit, numbered from 0.
        previous_exponents: The `bound_exponents` of an earlier release, or 0 for each class.
    """
    class_count = len(previous_exponents)
    groups, sizes = np.unique(units * class_count + labels, return_counts=True)
    units, labels = np.divmod(groups, class_count)
    weights = np.bincount(units)[units] ** -0.5
    exponents = np.array(
        [
            _select_exponent(
                sizes[labels == label], weights[labels == label], _CLASS_BOUND_SHARE * rho, previous
            )
            for label, previous in enumerate(previous_exponents)
        ]
    )
    terms = np.minimum(sizes / 2.0 ** exponents[labels], 1)
    squared_norms = np.bincount(units, terms**2)
    squared_bound = 2 ** _select_exponent(
        squared_norms, np.ones(len(squared_norms)), _NORM_BOUND_SHARE * rho, 0
    )
    terms *= np.sqrt(squared_bound / np.maximum(squared_norms, squared_bound))[units]
    variance = math.ceil(squared_bound * _FIXED_POINT_ONE**2 / (2 * _COUNT_SHARE * rho))
    sums = np.bincount(labels, _round_down(terms), class_count).astype(np.int64)
    noisy_sums = sums + sample_discrete_gaussian(variance, class_count)
    factors = 2.0**exponents / _FIXED_POINT_ONE
    return NoisyClassCounts(noisy_sums * factors, math.sqrt(variance) * factors, exponents)


class ChangeTest:
    """A sparse vector test of whether counts that were drawn with `rho` are outdated.

    It may be repeated with one secret threshold noise until it first passes.
    """

    def __init__(self, rho: float) -> None:
        epsilon = math.sqrt(2 * _CHANGE_TEST_SHARE * rho)
        self._scale = 2 * _FIXED_POINT_ONE / epsilon

    def draw_threshold_noise(self) -> int:
        """Return the secret of one run."""
        return sample_discrete_laplace(self._scale)

    def has_changed(self, change: int, threshold_noise: int, test_number: int = 1) -> bool:
        """Compare `change`, a result of `measure_change`, with the noisy threshold.

        The threshold rises with the run's `test_number`, so that the probability of a false pass
        grows only with the logarithm of the number of tests.
        """
        noisy_change = change + sample_discrete_laplace(self._scale) - threshold_noise
        return noisy_change >= (_THRESHOLD_SCALE_COUNT + math.log(test_number)) * self._scale


def measure_change(
    units: IntArray, labels: IntArray, was_counted: BoolArray, is_counted: BoolArray
) -> int:
    """Return the changed units beyond `_MAX_IGNORED_SHARE`, overall or in one class.

    A unit counts with the share of its records that were added or removed. So adding a unit moves
    the fixed-point result by between `-_MAX_IGNORED_SHARE` and `1 - _MAX_IGNORED_SHARE`.
    """
    largest_change, is_changed = 0, was_counted != is_counted
    for mask, classes in ((was_counted | is_counted, 0 * labels), (is_counted, labels)):
        class_count = int(classes.max(initial=0)) + 1
        groups, indices = np.unique(units[mask] * class_count + classes[mask], return_inverse=True)
        shares = np.bincount(indices, is_changed[mask]) / np.bincount(indices)
        terms = _round_down(shares) - round(_MAX_IGNORED_SHARE * _FIXED_POINT_ONE)
        largest_change = int(np.bincount(groups % class_count, terms).max(initial=largest_change))
    return largest_change


def _select_exponent(
    values: FloatArray | IntArray, weights: FloatArray, rho: float, previous_exponent: int
) -> int:
    """Choose a power of 2 that few `values` exceed. A unit of weight w pays `rho` times w**2."""
    scale = _FIXED_POINT_ONE / math.sqrt(8 * rho)
    exponents = (2 ** _EXPONENTS[:-1]).searchsorted(values)
    covered_weights = np.bincount(exponents, _round_down(weights), len(_EXPONENTS)).cumsum()
    discounts = _EXPONENT_PENALTIES[np.minimum(_EXPONENTS, previous_exponent)] / 2
    scores = covered_weights - np.rint(scale * (_EXPONENT_PENALTIES - discounts))
    return select_noisy_maximum(scores.astype(np.int64).tolist(), scale)


def _round_down(values: FloatArray) -> FloatArray:
    """Convert to fixed point. The margin exceeds the floating-point error of `values`."""
    return np.asarray(np.floor(values * (_FIXED_POINT_ONE * (1 - 1e-9))))
