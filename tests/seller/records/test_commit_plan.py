"""A plan states what `commit` omits and costs, and it publishes no size of erased records."""

import numpy as np
import pytest

from tests.seller.harness import add_new_records, erase_selection


def sum_remaining_rho(clinic):
    (budget,) = clinic.list_budgets()
    return budget.sketch_rho + budget.pilot_rho + budget.training_rho


def test_large_class_of_few_patients_is_an_omission(node, state):
    indices = np.arange(4_000)
    patients, labels = np.where(indices < 1_000, indices % 25, indices), indices < 1_000
    add_new_records(state, 4_000, seed=1, patients=patients, labels=labels.astype(int))

    with node.open_clinic() as clinic:
        (omission,) = clinic.plan_commit().omissions

    assert "class '1' has 50 new records that a sketch may read, of 1000" in omission


def test_commit_costs_what_its_plan_states(node, gateway, state):
    add_new_records(state, 3_000, seed=1, patients=np.arange(3_000) // 2)
    with node.open_clinic() as clinic:
        plan, initial_rho = clinic.plan_commit(), sum_remaining_rho(clinic)
        clinic.request_commit()
        node.start(initial_data_file=None)
        gateway.enroll_node()

        assert initial_rho - sum_remaining_rho(clinic) == pytest.approx(plan.cost_rho)
        assert clinic.list_budgets()[0].spent_epsilon == pytest.approx(plan.spent_epsilon)


def test_queued_size_is_measured_again_after_an_erasure(node, gateway, state):
    add_new_records(state, 3_000, seed=1)
    with node.open_clinic() as clinic:
        clinic.request_commit()
    erase_selection(state, np.arange(1_800))

    node.start(initial_data_file=None)
    gateway.enroll_node()

    assert gateway.heartbeat.budget.unit_count == pytest.approx(1_200, abs=500)


def test_ceiling_that_would_omit_a_class_cancels_a_queued_commit(node, state):
    add_new_records(state, 3_000, seed=1, labels=(np.arange(3_000) < 400).astype(int))
    with node.open_clinic() as clinic:
        clinic.request_commit()
        clinic.set_ceiling(9)
        assert clinic.get_status().is_enrolling

        clinic.set_ceiling(1)

        assert not state.get_settings().is_enrollment_requested
        assert "class '1'" in clinic.get_status().enrollment_problem
