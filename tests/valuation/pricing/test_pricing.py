"""The Shapley split, integer cents, the reserve and the correction for selection."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from lattice_exchange.models.metrics import Scorer
from lattice_exchange.valuation.pricing.prices import (
    compute_line_amounts,
    compute_shapley_values,
    split_cents,
)
from lattice_exchange.valuation.pricing.selection_bias import estimate_selection_bias, score_halves
from lattice_exchange.valuation.types import Tariff


def test_shapley_values_of_the_glove_game():
    gloves = [np.array([1.0, 0.0]), np.array([0.0, 1.0]), np.array([0.0, 1.0])]

    values = compute_shapley_values(np.zeros(2), gloves, np.min)

    np.testing.assert_allclose(values, [2 / 3, 1 / 6, 1 / 6])


def test_sampled_shapley_values_are_efficient_and_give_a_null_player_nothing():
    contributions = [np.array([float(size)]) for size in range(12)]

    values = compute_shapley_values(np.ones(1), contributions, lambda total: np.log(total[0]))

    assert values.sum() == pytest.approx(np.log(67))
    assert values[0] == 0


@settings(derandomize=True)
@given(st.integers(0, 10**12), st.lists(st.floats(0.01, 100), min_size=1, max_size=64))
def test_cents_sum_exactly_and_stay_within_one_of_the_quota(total_cents, shares):
    amounts = split_cents(total_cents, shares)

    assert sum(amounts) == total_cents
    np.testing.assert_allclose(amounts, np.multiply(total_cents, shares) / sum(shares), atol=1.001)


@settings(derandomize=True)
@given(st.floats(0, 50), st.floats(0, 50), st.lists(st.floats(0.01, 100), min_size=1, max_size=64))
def test_the_price_is_the_larger_of_tariff_and_reserve_for_any_line_count(
    priced_gain, reserve_gain, shares
):
    lines = compute_line_amounts(priced_gain, reserve_gain, shares, Tariff(cents_per_point=1000))

    reserve_cents = max(round(1000 * reserve_gain), len(shares))
    assert sum(line.reserve_cents for line in lines) == reserve_cents
    assert sum(line.amount_cents for line in lines) == max(round(1000 * priced_gain), reserve_cents)
    assert all(line.amount_cents >= line.reserve_cents >= 1 for line in lines)


def test_selection_bias_is_the_luck_among_equal_models_and_zero_for_a_clear_winner():
    rng = np.random.default_rng(0)
    draws = [(rng.random((4, 2000)) < 0.7).astype(float) for _ in range(60)]
    expected = 100 * np.mean([draw.mean(axis=1).max() - 0.7 for draw in draws])

    scorer = Scorer.from_sorted_labels(np.zeros(2000, int), "accuracy")

    def estimate_bias(outcomes):
        return estimate_selection_bias(
            [score_halves(scorer, np.array([x, 1 - x])) for x in outcomes]
        )

    estimates = list(map(estimate_bias, draws))
    draws[0][0] = 1

    assert np.mean(estimates) == pytest.approx(expected, rel=0.2)
    assert estimate_bias(draws[0]) == pytest.approx(0, abs=1e-6)


def test_the_largest_mix_needs_few_evaluations():
    totals = []

    def score_total(total):
        totals.append(total)
        return total[0]

    values = compute_shapley_values(np.zeros(1), list(np.arange(64.0)[:, None]), score_total)

    np.testing.assert_allclose(values, np.arange(64))
    assert len(totals) <= 4 * 64 + 1
