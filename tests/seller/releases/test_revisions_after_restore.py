"""After a restore, a large change still outdates a pilot, and a repeated test is paid for."""

import shutil

import numpy as np
import pytest

from lattice_exchange.privacy.table_changes import MAX_NOISE_SCALE, compute_test_rho
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.revisions import count_pilot_tests
from tests.seller.harness import (
    add_new_records,
    correct_by_sheet,
    erase_selection,
    list_record_ids,
    sample_records,
)
from tests.seller.releases.test_revisions import PATIENTS, list_retained_ids, run_pilot


def test_large_erasure_outdates_a_pilot_that_ran_after_the_backup(node, gateway):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        add_new_records(clinic.state, 3_000, 1, {"max_records_per_patient": 1}, patients=PATIENTS)
        clinic.request_commit()
        gateway.enroll_node()
        add_new_records(clinic.state, 6_000, seed=2, patients=np.tile(PATIENTS, 2))
        clinic.request_commit()
        clinic.wait_for_listing(300)
    node.back_up_disk()
    gateway.wait_for_heartbeat(lambda heartbeat: heartbeat.commitment_id)
    run_pilot(gateway, "solo-lost")
    node.restore_disk()
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: heartbeat.commitment_id)

    with node.open_clinic() as clinic:
        erase_selection(clinic.state, batch_numbers=[2])

        assert list_retained_ids(clinic, gateway) == []


def test_passed_test_that_a_restore_repeats_is_paid_for_again(node, gateway):
    record_ids, labels = list_record_ids(9_000, seed=1), sample_records(9_000, seed=1)[1]
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        add_new_records(clinic.state, 9_000, seed=1)
        clinic.request_commit()
        gateway.enroll_node()
        clinic.wait_for_listing(300)
        run_pilot(gateway, "solo-first")
        correct_by_sheet(clinic.state, record_id=record_ids[:1], label=1 - labels[:1])
        assert list_retained_ids(clinic, gateway) is None
        node.kill()
        correct_by_sheet(clinic.state, record_id=record_ids[:1_500], label=1 - labels[:1_500])
        Accountant(clinic.state).record_decisions()  # As `erase` does on a stopped node.
        initial_rho = clinic.list_budgets()[0].pilot_rho
    shutil.copytree(node.data_directory, node.directory / "backup")
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: gateway.revision)
    first_revision = gateway.revision

    node.restore_disk(keeps_checkpoint_file=False)
    node.start(initial_data_file=None)

    gateway.wait_for_heartbeat(lambda heartbeat: gateway.revision != first_revision)
    with node.open_clinic() as clinic:
        spent_rho = initial_rho - clinic.list_budgets()[0].pilot_rho
        assert count_pilot_tests(clinic.state) == 3  # The lost release counts as one.
    assert spent_rho == pytest.approx(compute_test_rho(MAX_NOISE_SCALE))
