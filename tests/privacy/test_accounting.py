import dp_accounting
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from lattice_exchange.audit.parameters import ENROLLMENT_DELTA
from lattice_exchange.privacy import accounting, sketch_budget
from lattice_exchange.privacy.accounting import DEFAULT_DELTA, ORDERS
from lattice_exchange.privacy.budget import PURPOSES, PrivacyBudget
from lattice_exchange.protocol.errors import LatticeError

USABLE_DELTA = DEFAULT_DELTA * (1 - accounting.RESERVED_DELTA_SHARE)


def build_training_event(sampling_rate, noise_multiplier, step_count):
    step = dp_accounting.PoissonSampledDpEvent(
        sampling_rate, dp_accounting.GaussianDpEvent(noise_multiplier)
    )
    return dp_accounting.SelfComposedDpEvent(step, step_count)


@pytest.mark.parametrize("sampling_rate", [1e-4, 0.003, 0.1, 0.9, 1.0])
@pytest.mark.parametrize("noise_multiplier", [0.3, 0.8, 2.0, 25.0])
def test_epsilon_agrees_with_dp_accounting(sampling_rate, noise_multiplier):
    reference = dp_accounting.rdp.RdpAccountant(list(ORDERS))
    reference.compose(build_training_event(sampling_rate, noise_multiplier, 3_000))
    training_curve = accounting.compute_training_curve(sampling_rate, noise_multiplier, 3_000)
    assert training_curve == pytest.approx(tuple(reference.rdp), rel=1e-4)

    reference.compose(dp_accounting.GaussianDpEvent(2.0))
    curve = accounting.add_curves(training_curve, accounting.compute_gaussian_curve(0.125))

    expected_epsilon = reference.get_epsilon(USABLE_DELTA)
    assert accounting.compute_epsilon(curve, DEFAULT_DELTA) == pytest.approx(expected_epsilon)


def test_tiny_cost_is_not_rounded_to_zero():
    assert accounting.compute_training_rho(1e-7, 1e3, 1) / 0.5e-20 == pytest.approx(1, rel=1e-5)


@pytest.mark.parametrize("order", [4, 16])
@pytest.mark.parametrize("sampling_rate", [0.001, 0.05, 1.0])
def test_calibrated_noise_spends_nearly_all_of_rho(sampling_rate, order):
    multiplier = accounting.calibrate_noise_multiplier(sampling_rate, 1_000, 0.1, order)

    assert 0.098 < accounting.compute_training_rho(sampling_rate, multiplier, 1_000, order) <= 0.1


def test_constants_are_consistent():
    assert PrivacyBudget(accounting.DEFAULT_EPSILON).order == accounting.DEFAULT_ORDER
    assert pytest.approx(ENROLLMENT_DELTA) == sketch_budget.COUNT_DELTA + sketch_budget.ANSWER_DELTA


@settings(derandomize=True, max_examples=60, deadline=None)
@given(
    ceiling_epsilon=st.floats(1, 50),
    requests=st.lists(
        st.tuples(st.sampled_from(PURPOSES), st.floats(1e-4, 1), st.floats(0.3, 30)), max_size=30
    ),
)
def test_no_sequence_of_charges_passes_the_ceiling(ceiling_epsilon, requests):
    budget = PrivacyBudget(ceiling_epsilon)
    for purpose, sampling_rate, noise_multiplier in requests:
        cost = accounting.compute_training_curve(sampling_rate, noise_multiplier, 20)
        if budget.can_afford(1, purpose, cost):
            budget = budget.charge_batches({1: cost}, purpose)
        else:
            with pytest.raises(LatticeError, match="privacy_budget_exceeded"):
                budget.charge_batches({1: cost}, purpose)
    for purpose in PURPOSES:
        remaining_rho = budget.compute_remaining_rho(1, purpose) * (1 - 1e-12)
        budget = budget.charge_batches(
            {1: accounting.compute_gaussian_curve(remaining_rho)}, purpose
        )

    assert 0.75 * ceiling_epsilon < budget.compute_spent_epsilon(1) <= ceiling_epsilon
    assert budget.compute_spent_epsilon(2) == 0


def test_lowered_ceiling_counts_what_other_purposes_spent():
    spent = PrivacyBudget(10).charge_batches({1: accounting.compute_gaussian_curve(0.6)}, "pilot")

    assert PrivacyBudget(5, spent.spending).compute_remaining_rho(1, "training") == 0


@pytest.mark.parametrize(
    ("noisy_row_count", "expected_rho"),
    [(20_000, 0.25), (50_000, 0.125), (799_999, 0.06), (2_000_000, 0.03)],
)
def test_sketch_rho_follows_the_size(noisy_row_count, expected_rho):
    assert sketch_budget.get_published_rho(noisy_row_count) == expected_rho
