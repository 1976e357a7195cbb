"""The division of a ceiling, and that only the clinic releases its reserve."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import astuple

from lattice_exchange.exchange.training.pilot_credit import plan_mixture_rho
from lattice_exchange.models.network import Architecture
from lattice_exchange.privacy.accounting import compute_gaussian_curve, get_rho
from lattice_exchange.privacy.allocation import DEFAULT_ALLOCATION, Allocation
from lattice_exchange.privacy.budget import PURPOSES, PrivacyBudget
from lattice_exchange.seller.state.sketch_costs import compute_size_cost, compute_sketch_costs
from lattice_exchange.simulation.evidence import PILOT_RHO
from lattice_exchange.valuation.pilots import planning


def compute_spent_rho(budget):
    return sum(get_rho(entry.divergences, budget.order) for entry in budget.spending)


def test_first_listing_costs_at_most_its_allocation():
    budget, costs = PrivacyBudget(10), compute_sketch_costs(0.25, 1)
    candidate = planning.PilotCandidate("s", "c", 20_000, budget.compute_remaining_rho(1, "pilot"))
    plans = planning.plan_solo_pilots(candidate, Architecture(64, 0, 8))
    curves = compute_size_cost(1, has_patients=True), costs.counts, costs.answer
    rhos = [sum(plan.participants[0].rho for plan in plans), plan_mixture_rho(candidate)]

    assert rhos == pytest.approx([0.40, 0.158], abs=0.001)
    assert sum(rhos) + sum(get_rho(curve, budget.order) for curve in curves) <= 0.84
    assert budget.compute_reserve_rho(1) == pytest.approx(0.44, abs=0.001)
    assert candidate.remaining_rho == pytest.approx(PILOT_RHO, rel=0.002)


@pytest.mark.parametrize("remaining_rho", [0.002, 0.05, 0.106, 0.2, 0.37, 0.9])
def test_earlier_budget_inverts_the_cost_of_audits(remaining_rho):
    rho = remaining_rho
    for _ in range(3):
        assert planning.compute_outcome_share(rho) >= 0.12
        rho *= 1 - planning.compute_outcome_share(rho)

    assert planning.compute_earlier_rho(rho, 3) == pytest.approx(remaining_rho)


@settings(derandomize=True, max_examples=200, deadline=None)
@given(
    ceiling_epsilon=st.floats(1, 50),
    steps=st.lists(
        st.tuples(st.sampled_from(PURPOSES), st.floats(0, 0.999))
        | st.sampled_from([Allocation.spend_reserve, Allocation.give_up_reserve])
        | st.floats(1, 50),
        max_size=20,
    ),
)
def test_no_charge_reaches_the_reserve_or_passes_the_ceiling(ceiling_epsilon, steps):
    """A step is a charge of a share of the remainder, a release of the reserve, or a ceiling."""
    allocation, spending = DEFAULT_ALLOCATION, ()
    for step in steps:
        budget = PrivacyBudget(ceiling_epsilon, spending, {1: allocation})
        if callable(step):
            allocation = step(allocation)
            assert sum(astuple(allocation)) == pytest.approx(1)
        elif isinstance(step, float):
            ceiling_epsilon = step
        elif rho := step[1] * budget.compute_remaining_rho(1, step[0]):
            budget = budget.charge_batches({1: compute_gaussian_curve(rho)}, step[0])
            spending = budget.spending
            assert compute_spent_rho(budget) <= (1 - allocation.reserve) * budget.total_rho
            assert budget.compute_spent_epsilon(1) <= ceiling_epsilon
