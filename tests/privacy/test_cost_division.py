"""Batches with unequal budgets in one training session."""

import pytest

from lattice_exchange.privacy.accounting import compute_gaussian_curve, compute_training_curve
from lattice_exchange.privacy.budget import PrivacyBudget
from lattice_exchange.privacy.cost_division import CostDivision
from lattice_exchange.protocol.gateway.seller_messages import Spending


@pytest.mark.parametrize("sampling_rate", [1e-4, 0.1, 1.0])
@pytest.mark.parametrize("noise_multiplier", [0.3, 1.0, 20.0])
@pytest.mark.parametrize("cost_share", [1e-4, 0.4, 0.99])
def test_a_weighted_row_costs_at_most_its_share(sampling_rate, noise_multiplier, cost_share):
    full_curve = compute_training_curve(sampling_rate, noise_multiplier, 100)

    curve = compute_training_curve(sampling_rate, noise_multiplier / cost_share**0.5, 100)

    for divergence, full_divergence in zip(curve, full_curve, strict=True):
        assert divergence <= cost_share * full_divergence * (1 + 1e-12)


def test_batches_pay_in_proportion_to_their_remainders_and_exhausted_ones_are_left_out():
    lifetime_rho = PrivacyBudget(10.0).compute_remaining_rho(1, "pilot")
    spending = tuple(
        Spending(batch_id, "pilot", compute_gaussian_curve(spent_share * lifetime_rho))
        for batch_id, spent_share in [(1, 1.0), (2, 0.75)]
    )

    division = CostDivision.from_budget(PrivacyBudget(10.0, spending), "pilot", {1: 1, 2: 2, 3: 5})

    assert division.max_rho == lifetime_rho
    assert division.cost_shares == pytest.approx({2: 0.25, 3: 1.0})
    assert division.mean_row_weight == pytest.approx((2 * 0.5 + 5) / 8)
