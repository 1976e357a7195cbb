"""The budget that a node keeps for one change of encoder."""

import msgspec
import numpy as np
import pytest

from lattice_exchange.privacy.accounting import compute_gaussian_curve
from lattice_exchange.protocol.gateway.seller_messages import Welcome
from lattice_exchange.seller.records.changes.schema_change import change_schema
from lattice_exchange.seller.state.accountant import Accountant
from testing.cli import run_lattice_json
from tests.seller.harness import (
    add_new_records,
    add_selection,
    erase_selection,
    list_batch_ids,
    sample_records,
    write_selection,
)
from tests.seller.records.test_appends import spend_remaining_budget
from tests.seller.records.test_exports import write_format_4
from tests.seller.records.test_schema_change import ALL_ROWS, NEW_SCHEMA, move_selection
from tests.seller.releases.test_release_histories import SECOND_SCHEMA


def test_second_listing_has_the_reserve_whatever_the_exchange_has_spent(
    node, gateway, commitment_id
):
    with node.open_clinic() as clinic:
        for purpose in ("pilot", "training"):
            spend_remaining_budget(gateway, clinic, commitment_id, purpose)
        budget = gateway.wait_for_heartbeat(lambda x: x.budget.training_rho < 0.001).budget
        assert budget.pilot_rho < 0.001
        assert budget.reserve_rho == clinic.list_budgets()[0].reserve_rho > 0.44
        node.kill()

        dry_run = move_selection(clinic.state, ALL_ROWS, is_dry_run=True)
        assert clinic.list_budgets()[0].reserve_rho == budget.reserve_rho
        assert move_selection(clinic.state, ALL_ROWS) == dry_run

        clinic.request_commit()
        gateway.schema = NEW_SCHEMA
        node.start()
        gateway.enroll_node(2)
        assert gateway.sketch.header.rho == dry_run.sketch_rho == 0.125
        assert dry_run.pilot_rho == pytest.approx(0.296, abs=0.002)
        costs = {list_batch_ids(clinic.state)[0]: compute_gaussian_curve(0.294)}
        Accountant(clinic.state).charge_batches(costs, "pilot")
        (after,) = clinic.list_budgets()
    assert after.reserve_rho == 0
    assert 9 < after.spent_epsilon <= 10


def test_reserve_pays_for_a_batch_whose_rare_class_reached_a_later_segment(node, gateway):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        features, _ = sample_records(10_000, seed=1)
        rows, labels = np.arange(10_000), np.isin(np.arange(10_000), np.r_[:25, 9_900:10_000]) * 1
        arrays = {"labels": labels, "record_id": rows}
        for number, export in enumerate((rows[:3_000], rows[3_000:]), start=1):
            selected = {name: x[export] for name, x in arrays.items()}
            add_selection(clinic.state, [], features=features[export], **selected)
            clinic.request_commit()
            gateway.enroll_node(number)
        assert clinic.wait_for_listing(300).listed_count == 10_000
        node.kill()
        first_id, accountant = list_batch_ids(clinic.state)[0], Accountant(clinic.state)
        spent = accountant.get_budget().get_spending(first_id, "sketch").divergences
        source = write_selection(clinic.state, [], features=features[:, ::-1], **arrays)
        welcome = Welcome(
            SECOND_SCHEMA.hash, msgspec.msgpack.encode(SECOND_SCHEMA), schema_version=2
        )

        dry_run = change_schema(clinic.state, welcome, source, is_dry_run=True)

        assert change_schema(clinic.state, welcome, source) == dry_run
        assert (dry_run.relistable_count, dry_run.sketch_rho) == (10_000, 0.125)
        assert clinic.state.get_batch(first_id).buffered_cost == pytest.approx(spent)


def test_batch_without_a_sketch_keeps_its_reserve_in_a_change_of_schema(node, commitment_id):
    node.kill()
    with node.open_clinic() as clinic:
        erase_selection(clinic.state, [0])
        add_selection(clinic.state, [1], record_id=[5_000], features=-np.ones((1, 16)))
        erase_selection(clinic.state, record_ids=["5000"])

        move_selection(clinic.state, ALL_ROWS)

        assert [round(x.reserve_rho, 2) for x in clinic.list_budgets()] == [0, 0.44]


def test_reserve_that_was_given_up_returns_only_to_unused_batches(node, commitment_id):
    def run_command(*arguments):
        return run_lattice_json("seller", *arguments, "--config", node.config_file)

    assert not run_command("reserve", "--give-up")["keeps_reserve"]
    with node.open_clinic() as clinic:
        add_new_records(clinic.state, 10, seed=2)
    for budget in run_command("budget"):
        rhos = [budget[f"{name}_rho"] for name in ("pilot", "training", "reserve")]
        assert rhos == pytest.approx([0.931, 0.222, 0], abs=0.001)

    assert run_command("reserve", "--keep")["keeps_reserve"]

    assert [round(x["reserve_rho"], 2) for x in run_command("budget")] == [0, 0.44]


def test_exchange_is_shown_the_remaining_budget_after_all_records_are_erased(
    node, gateway, commitment_id
):
    with node.open_clinic() as clinic:
        erase_selection(clinic.state, batch_numbers=[1])
        clinic.wait_for_listing(300)
        (expected,) = clinic.list_budgets()

    budget = gateway.wait_for_heartbeat(lambda heartbeat: not heartbeat.commitment_id).budget
    assert budget.sketch_rho == expected.sketch_rho < 0.05


@pytest.mark.parametrize(
    ("spent_rhos", "expected_rhos"),
    [
        ({}, [0.665, 0.047, 0.440]),
        ({"pilot": 0.559}, [0.372, 0.047, 0.174]),
        ({"pilot": 0.559, "training": 0.2}, [0.372, 0, 0.022]),
    ],
)
def test_upgrade_keeps_the_audit_budget_and_reserves_what_is_free(node, spent_rhos, expected_rhos):
    node.start(initial_data_file=None)
    node.gateway.wait_for_heartbeat(lambda heartbeat: True)
    node.kill()
    with node.open_clinic() as clinic:
        add_new_records(clinic.state, 10, seed=1)
        clinic.set_reserve(is_kept=False)
        for purpose, rho in spent_rhos.items():
            costs = dict.fromkeys(list_batch_ids(clinic.state), compute_gaussian_curve(rho))
            Accountant(clinic.state).charge_batches(costs, purpose)
        write_format_4(clinic.state)

    (budget,) = run_lattice_json("seller", "budget", "--config", node.config_file)

    rhos = [budget[f"{name}_rho"] for name in ("pilot", "training", "reserve")]
    assert rhos == pytest.approx(expected_rhos, abs=0.001)
