"""From a priced gain to integer cents a seller."""

import functools
import itertools
import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.valuation.types import Tariff

_MAX_EXACT_PLAYER_COUNT = 5
_EVALUATION_BUDGET = 96
_MIN_ORDER_PAIR_COUNT = 2
# Quoted gains are rounded to a tenth of a point.
GAIN_TOLERANCE_POINTS = 0.1
# It exceeds the float32 error of a score, so one halfway between two tenths is rounded down.
_TIE_OFFSET_POINTS = 2e-4


class LineAmount(NamedTuple):
    """What one line costs, and the part of that which is its reserve."""

    amount_cents: int
    reserve_cents: int


def compute_shapley_values(
    base: FloatArray, contributions: Sequence[FloatArray], score: Callable[[FloatArray], float]
) -> FloatArray:
    """Return the Shapley values of the game `score(base + sum of members' contributions)`.

    The values are exact for up to five players. Beyond that they average a fixed set of orders and
    their reverses (Mitchell et al., 2022), so equal inputs always give equal values.
    """
    # Coalitions are bit masks. An order adds its members' arrays only up to its last new one.
    scores, values, total = {0: score(base)}, [0.0] * len(contributions), np.empty_like(base)
    orders = _list_orders(len(contributions))
    for order in orders:
        members, summed_count = 0, 0
        for count, player in enumerate(order, 1):
            previous, members = members, members | 1 << player
            if members not in scores:
                for index in range(summed_count, count):
                    np.add(total if index else base, contributions[order[index]], out=total)
                scores[members], summed_count = score(total), count
            values[player] += scores[members] - scores[previous]
    return np.asarray(np.divide(values, len(orders)))


@functools.cache
def _list_orders(player_count: int) -> list[tuple[int, ...]]:
    if player_count <= _MAX_EXACT_PLAYER_COUNT:
        return list(itertools.permutations(range(player_count)))
    rng = np.random.default_rng(0)
    pair_count = max(_MIN_ORDER_PAIR_COUNT, _EVALUATION_BUDGET // (2 * player_count))
    orders = [tuple(rng.permutation(player_count).tolist()) for _ in range(pair_count)]
    return orders + [order[::-1] for order in orders]


def split_cents(total_cents: int, shares: Sequence[float]) -> list[int]:
    """Split `total_cents` in proportion to `shares`, by largest remainder."""
    if total_cents == 0:
        return [0] * len(shares)
    quotas = [total_cents * share / math.fsum(shares) for share in shares]
    amounts = [math.floor(quota) for quota in quotas]
    by_remainder = sorted(range(len(quotas)), key=lambda index: amounts[index] - quotas[index])
    for index in by_remainder[: total_cents - sum(amounts)]:
        amounts[index] += 1
    return amounts


def compute_line_amounts(
    priced_gain: float, reserve_gain: float, shares: Sequence[float], tariff: Tariff
) -> list[LineAmount]:
    """Split the tariff times the larger gain by `shares`. Each line costs at least a cent."""
    line_count = len(shares)
    reserve_cents = max(round(tariff.cents_per_point * reserve_gain), line_count)
    excess_cents = max(round(tariff.cents_per_point * priced_gain) - reserve_cents, 0)
    reserves = [1 + cents for cents in split_cents(reserve_cents - line_count, shares)]
    return [
        LineAmount(reserve + excess, reserve)
        for reserve, excess in zip(reserves, split_cents(excess_cents, shares), strict=True)
    ]


def round_figure(value: float) -> float:
    """Round a released figure to a tenth. Finer figures would help to rebuild a sketch.

    Raises:
        LatticeError: `numerical_failure` if `value` is not finite.
    """
    if not math.isfinite(value):
        raise LatticeError(ErrorCode.NUMERICAL_FAILURE, "the estimate is not finite")
    return round(float(value), 1) + 0.0


def round_baseline_score(baseline_score: float) -> float:
    """Return the nearest hundredth whose own rounding is the nearest tenth of `baseline_score`."""
    tenths, hundredths = round_figure(baseline_score - _TIE_OFFSET_POINTS), round(baseline_score, 2)
    if round(hundredths, 1) == tenths:
        return hundredths
    return round(hundredths + math.copysign(0.01, tenths - hundredths), 2)


def rebase_gain(baseline_score: float, gain: float) -> float:
    """Return the measured `gain` as one over the rounded `baseline_score`.

    `add_gain` of its `round_figure` is then the model's own score, rounded once.
    """
    score, baseline_score = (baseline_score + x - _TIE_OFFSET_POINTS for x in (gain, 0))
    return score - round_figure(baseline_score)


def round_deliverable_gain(baseline_score: float, gain: float) -> float:
    """Return the measured `gain` as one over the rounded `baseline_score`, rounded down.

    `add_gain` of it never exceeds the model's own score, so a target can be compared with that sum.
    """
    return round_figure(rebase_gain(baseline_score, gain) + 2 * _TIE_OFFSET_POINTS - 0.05)


def round_figures(values: FloatArray) -> FloatArray:
    """Apply `round_figure` to thousands of `values`, once for each distinct result."""
    tenths, indices = np.unique(np.rint(10 * values), return_inverse=True)
    return np.array([round_figure(x / 10) for x in tenths.tolist()])[indices]
