"""A batch that a restore has lost keeps its spending, and no other batch takes its ID."""

import shutil
from contextlib import closing

import numpy as np
import pytest

from lattice_exchange.privacy.accounting import compute_gaussian_curve, get_rho
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway.seller_messages import Checkpoint, Spending
from lattice_exchange.seller.records.changes.batch_removal import discard_batch
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.sketch_accountant import SketchAccountant
from tests.seller.harness import (
    FEATURES,
    add_new_records,
    add_selection,
    erase_selection,
    list_batch_ids,
)


def get_pilot_rho(state, batch_id):
    return get_rho(Accountant(state).get_budget().get_spending(batch_id, "pilot").divergences, 4)


def test_commit_before_the_first_connection_regains_no_budget(node, gateway, commitment_id):
    node.back_up_disk()
    with node.open_clinic() as clinic:
        add_new_records(clinic.state, 7_000, seed=2)
        clinic.request_commit()
        gateway.enroll_node(2)
        expected = clinic.list_budgets()[1]
    node.restore_disk(keeps_checkpoint_file=False)
    with node.open_clinic() as clinic:
        add_new_records(clinic.state, 7_000, seed=3)
        clinic.request_commit()

    node.start()

    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        assert add_new_records(clinic.state, 7_000, seed=2).inherits_spending
        assert clinic.list_budgets()[2].sketch_rho == expected.sketch_rho
        assert "--never-released" in clinic.wait_for_listing(300).enrollment_problem
    assert len(set(gateway.manifests)) == 2


def test_offline_commit_without_a_restore_inherits_nothing(node, gateway, commitment_id):
    node.kill()
    with node.open_clinic() as clinic:
        add_new_records(clinic.state, 7_000, seed=2)
        clinic.request_commit()

    node.start()
    gateway.enroll_node(2)
    node.restart()

    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        assert not add_new_records(clinic.state, 10, seed=3).inherits_spending


def test_backup_of_the_other_history_recovers_the_spending_of_an_offline_commit(state, tmp_path):
    shutil.copytree(state.directory, tmp_path / "restored")
    accountant = Accountant(state)
    accountant.charge_batches(
        {add_selection(state, [0]).batch_id: compute_gaussian_curve(0.1)}, "pilot"
    )
    with closing(SellerState(tmp_path / "restored")) as restored:
        batch_id = add_selection(restored, [1]).batch_id
        SketchAccountant(restored).commit_batches([batch_id])
        Accountant(restored).merge_remote_checkpoint(accountant.report_checkpoint())
        Accountant(restored).charge_batches({batch_id: compute_gaussian_curve(0.5)}, "pilot")

        accountant.merge_remote_checkpoint(Accountant(restored).report_checkpoint())

    assert batch_id not in list_batch_ids(state)
    assert get_pilot_rho(state, add_selection(state, [1]).batch_id) == pytest.approx(0.6)


def test_records_keep_one_budget_while_two_backups_take_turns(state, tmp_path):
    shutil.copytree(state.directory, tmp_path / "older")
    newer, newer_id = Accountant(state), add_selection(state, [0]).batch_id
    newer.charge_batches({newer_id: compute_gaussian_curve(0.1)}, "pilot")
    with closing(SellerState(tmp_path / "older")) as older_state:
        older = Accountant(older_state)
        older.merge_remote_checkpoint(newer.report_checkpoint())
        older_id = add_selection(older_state, [0]).batch_id
        older.charge_batches({older_id: compute_gaussian_curve(0.2)}, "pilot")

        newer.merge_remote_checkpoint(older.report_checkpoint())
        assert get_pilot_rho(state, newer_id) == pytest.approx(0.3)

        newer.charge_batches({newer_id: compute_gaussian_curve(0.15)}, "pilot")
        older.merge_remote_checkpoint(newer.report_checkpoint())
        assert get_pilot_rho(older_state, older_id) == pytest.approx(0.45)


def test_batch_that_only_inherited_spending_can_be_discarded_and_added_again(state):
    lost_spending = Spending(1, "pilot", compute_gaussian_curve(0.5), 1)
    Accountant(state).merge_checkpoint(Checkpoint(7, 1, (lost_spending,)))

    for is_never_released, expected_rho in ((False, 0.5), (False, 0.5), (True, 0)):
        report = add_selection(state, np.arange(100), {"is_never_released": is_never_released})

        assert (report.record_count, get_pilot_rho(state, report.batch_id)) == (100, expected_rho)
        discard_batch(state, report.batch_id)


def test_uncommitted_batch_of_a_backup_hides_no_spending_of_a_lost_one(state, tmp_path):
    add_selection(state, [0])
    shutil.copytree(state.directory, tmp_path / "older")
    add_selection(state, [1])
    newer = Accountant(state)
    newer.charge_batches(dict.fromkeys(list_batch_ids(state), compute_gaussian_curve(0.1)), "pilot")
    with closing(SellerState(tmp_path / "older")) as older_state:
        older = Accountant(older_state)
        older.merge_remote_checkpoint(newer.report_checkpoint())
        older_id = add_selection(older_state, [1]).batch_id
        older.charge_batches(
            dict.fromkeys(list_batch_ids(older_state), compute_gaussian_curve(0.2)), "pilot"
        )
        newer.merge_remote_checkpoint(older.report_checkpoint())
        newer.charge_batches(
            dict.fromkeys(list_batch_ids(state), compute_gaussian_curve(0.15)), "pilot"
        )

        older.merge_remote_checkpoint(newer.report_checkpoint())

        assert get_pilot_rho(older_state, older_id) == pytest.approx(0.45)


def merge_lost_commit(state, batch_id):
    """Merge the checkpoint of a lost history that has committed `batch_id`."""
    spending = Spending(batch_id, "pilot", compute_gaussian_curve(0.5), 1)
    Accountant(state).merge_remote_checkpoint(Checkpoint(7, 1, (spending,)))


def test_batch_whose_commit_was_lost_cannot_be_discarded(state):
    batch_id = add_selection(state, np.arange(100)).batch_id
    merge_lost_commit(state, batch_id)

    with pytest.raises(LatticeError, match="was committed"):
        discard_batch(state, batch_id)
    assert not add_selection(state, np.arange(200)).inherits_spending


def test_batch_that_is_discarded_before_the_first_connection_keeps_its_spending(state):
    batch_id = add_selection(state, np.arange(100)).batch_id
    discard_batch(state, batch_id)
    new_id = add_selection(state, np.arange(100)).batch_id

    merge_lost_commit(state, batch_id)

    assert get_pilot_rho(state, new_id) == 0.5


def test_batch_that_is_erased_before_the_first_connection_stays_out(state):
    batch_id = add_selection(state, np.arange(100)).batch_id
    erase_selection(state, batch_ids=[batch_id])

    report = add_selection(state, np.arange(150), features=FEATURES[:150].round(1))
    merge_lost_commit(state, batch_id)

    assert (report.erased_count, report.record_count) == (100, 50)
    assert get_pilot_rho(state, report.batch_id) == 0.5
