"""Exports share the open batch. Each can still be undone, erased or withdrawn alone."""

import shutil
import sqlite3
from contextlib import closing

import msgspec
import numpy as np
import pytest

from lattice_exchange.migrations.seller.batch_merging import MAX_UNMERGED_BATCH_COUNT
from lattice_exchange.migrations.seller.directory import migrate_data_directory
from lattice_exchange.privacy.accounting import compute_gaussian_curve, get_rho
from lattice_exchange.privacy.budget import PURPOSES
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway.seller_messages import Spending
from lattice_exchange.protocol.gateway.training_messages import TrainingUpdate
from lattice_exchange.seller.records.changes.batch_removal import discard_batch
from lattice_exchange.seller.records.enrollment_plan import measure_outdated_sizes
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Batch, Export, TrainingSession
from lattice_exchange.seller.state.sketch_accountant import SketchAccountant
from lattice_exchange.seller.state.sketch_costs import compute_size_cost
from testing.clinic_years import Workload, replay_workload
from tests.seller.harness import (
    SCHEMA,
    add_new_records,
    add_selection,
    build_open_request,
    build_round_request,
    erase_selection,
    list_batch_ids,
    list_budget_numbers,
    list_stored_indices,
)
from tests.seller.records.test_appends import clinic  # noqa: F401 (a fixture)
from tests.seller.records.test_batch_identity import get_pilot_rho


def buffer_exports(state):
    SketchAccountant(state).commit_batches([], list_batch_ids(state)[-1])


def get_export_pilot_rho(state, export_id):
    return get_pilot_rho(state, state.get_document(Export, export_id).batch_id)


def run_pilot(gateway, table_id, pilot_id):
    gateway.send_request(build_open_request(table_id, pilot_id, noise_multiplier=8.0))
    assert isinstance(gateway.send_request(build_round_request(0, pilot_id)), TrainingUpdate)


def test_first_patients_spend_as_much_with_many_exports_as_with_few(tmp_path):
    options = {"initial_row_count": 4_000, "daily_row_count": 160, "erasure_interval_days": 25}
    few, many = (
        replay_workload(Workload(100, interval_days, **options), tmp_path / str(interval_days))
        for interval_days in (50, 1)
    )

    assert few.segment_count == many.segment_count == 3
    assert many.batch_count <= 6
    assert many.checkpoint_byte_count < 2 * few.checkpoint_byte_count
    assert many.spent_rhos[::50] == pytest.approx(few.spent_rhos, rel=0.1)


def test_no_number_of_exports_reaches_the_limit_on_batches(state, monkeypatch):
    monkeypatch.setattr("lattice_exchange.seller.records.changes.ingestion.MAX_BATCH_COUNT", 1)

    for index in range(20):
        add_selection(state, [index])
        buffer_exports(state)

    assert len(Accountant(state).get_checkpoint().spending) == 1


def test_other_patient_limit_starts_a_batch_and_a_file_without_patients_does_not(state):
    add_selection(state, [0], patients=["A"])
    add_selection(state, [1])
    add_selection(state, [2, 3], {"max_records_per_patient": 3}, patients=["A", "B"])

    assert list_budget_numbers(state) == [1, 1, 1, 2]


@pytest.mark.parametrize("index", range(3))
def test_any_uncommitted_export_is_discarded_alone(state, index):
    export_ids = [add_selection(state, [i], patients=["A"]).batch_id for i in range(3)]

    assert discard_batch(state, export_ids.pop(index)).remaining_count == 2

    assert list_stored_indices(state, 3) == [i for i in range(3) if i != index]
    assert add_selection(state, [index], patients=["A"]).record_count == 1
    assert [x for x in list_budget_numbers(state) if x] == [1, 1, 1]
    assert erase_selection(state, batch_ids=export_ids).remaining_count == 1


def test_buffered_export_stays_but_a_later_one_can_be_discarded(state):
    buffered_id = add_selection(state, [0]).batch_id
    buffer_exports(state)
    later_id = add_selection(state, [1]).batch_id

    with pytest.raises(LatticeError, match="was committed"):
        discard_batch(state, buffered_id)
    assert discard_batch(state, later_id).remaining_count == 1


@pytest.mark.parametrize("is_discarded", [False, True])
def test_export_that_a_restore_has_lost_from_the_open_batch_keeps_its_spending(
    state, tmp_path, is_discarded
):
    add_selection(state, [0])
    buffer_exports(state)
    Accountant(state).report_checkpoint()
    if not is_discarded:
        shutil.copytree(state.directory, tmp_path / "backup")
    export_id = add_selection(state, [1]).batch_id
    add_selection(state, [2])
    if is_discarded:
        shutil.copytree(state.directory, tmp_path / "backup")
    SketchAccountant(state).commit_batches(batch_ids := list_batch_ids(state))
    Accountant(state).charge_batches({batch_ids[0]: compute_gaussian_curve(0.5)}, "pilot")

    with closing(SellerState(tmp_path / "backup")) as restored:
        if is_discarded:
            discard_batch(restored, export_id)
        Accountant(restored).merge_remote_checkpoint(Accountant(state).report_checkpoint())

        assert get_export_pilot_rho(restored, add_selection(restored, [1]).batch_id) == 0.5
        assert get_pilot_rho(restored, batch_ids[0]) == 0.5
        with pytest.raises(LatticeError, match="was committed"):
            discard_batch(restored, batch_ids[0])


def test_false_checkpoint_that_omits_a_listed_batch_keeps_it_committed(clinic, gateway):  # noqa: F811
    export_id = add_new_records(clinic.state, 3_000, seed=1, patients=np.arange(3_000)).batch_id
    clinic.request_commit()
    gateway.enroll_node(1)
    accountant = Accountant(clinic.state)
    unknown_entry = Spending(export_id + 1, "sketch", compute_gaussian_curve(1e-4))

    accountant.merge_remote_checkpoint(
        msgspec.structs.replace(accountant.report_checkpoint(), spending=(unknown_entry,))
    )

    with pytest.raises(LatticeError, match="was committed"):
        discard_batch(clinic.state, export_id)
    assert clinic.state.get_batch(export_id).is_committed


def test_earlier_checkpoint_of_the_open_batch_is_no_restore(state):
    accountant, checkpoints = Accountant(state), []
    for index in range(3):
        add_selection(state, [index])
        buffer_exports(state)
        checkpoints.append(accountant.report_checkpoint())

    accountant.merge_remote_checkpoint(checkpoints[0])

    assert accountant.get_checkpoint() == checkpoints[-1]
    assert not add_selection(state, [3]).inherits_spending


def test_withdrawal_outdates_only_the_pilots_that_were_opened_after_the_commit(clinic, gateway):  # noqa: F811
    add_new_records(clinic.state, 3_000, seed=1, patients=np.arange(3_000))
    clinic.request_commit()
    table_id, export_ids = gateway.enroll_node(1), []
    for seed in (2, 3):
        report = add_new_records(clinic.state, 10, seed, patients=np.arange(10))
        export_ids.append(report.batch_id)
        run_pilot(gateway, table_id, f"before-{seed}")
        clinic.request_commit()
        clinic.wait_for_listing(300)
    run_pilot(gateway, table_id, "after")
    sessions = clinic.state.get_all(TrainingSession)
    assert [session.stop_index for session in sessions] == [3_020, 3_000, 3_010]

    report = erase_selection(clinic.state, batch_ids=export_ids[1:], withdraws_evidence=True)

    assert (report.erased_count, report.ended_segments) == (10, ())
    clinic.wait_for_listing(300)
    assert sorted(gateway.revision.retained_pilot_ids) == ["before-2", "before-3"]


def test_withdrawal_spares_a_segment_that_was_sketched_after_the_erasure(clinic, gateway):  # noqa: F811
    add_new_records(clinic.state, 3_000, seed=1)
    clinic.request_commit()
    gateway.enroll_node(1)
    export_ids = []
    for seed, row_count in ((2, 100), (3, 100), (4, 7_000)):
        if row_count > 100:
            erase_selection(clinic.state, batch_ids=export_ids[:1])
        export_ids.append(add_new_records(clinic.state, row_count, seed).batch_id)
        clinic.request_commit()
    gateway.enroll_node(2)

    reports = [
        erase_selection(clinic.state, batch_ids=[key], withdraws_evidence=True)
        for key in export_ids[:2]
    ]

    assert [report.ended_segments for report in reports] == [(), (2,)]
    assert reports[1].relistable_count == 7_000


@pytest.mark.usefixtures("separate_batches")
def test_sizes_that_an_erasure_has_outdated_are_paid_for_once(state):
    for index in range(5):
        add_selection(state, [index], patients=[str(index)])
    SketchAccountant(state).commit_batches(list_batch_ids(state))
    erase_selection(state, [0])

    measure_outdated_sizes(RecordStore(state, SCHEMA))

    expected_rho = get_rho(compute_size_cost(2, has_patients=True), 4)
    assert [get_pilot_rho(state, key) for key in list_batch_ids(state)] == [expected_rho] * 5


def write_format_4(state):
    """Store each batch with the fields of its only export, as release 0.5.0 did."""
    documents = []
    for batch in state.get_all(Batch):
        fields = msgspec.structs.asdict(batch) | {"source": "a.npz"}
        for name in ("allocation", "checkpoint_id", "committed_stop_index", "size_test_noise"):
            del fields[name]
        documents.append((msgspec.msgpack.encode(fields), batch.batch_id))
    with closing(sqlite3.connect(state.directory / "state.sqlite")) as database, database:
        database.executemany(
            "UPDATE documents SET value = ? WHERE kind = 'Batch' AND key = ?", documents
        )
        database.execute("DELETE FROM documents WHERE kind = 'Export'")
        database.execute("PRAGMA user_version = 4")


@pytest.mark.usefixtures("separate_batches")
def test_upgrade_merges_many_batches_with_their_spending(clinic, node, gateway):  # noqa: F811
    state, file_count = clinic.state, MAX_UNMERGED_BATCH_COUNT + 2
    for index in range(file_count):
        rows = np.arange(50 * index, 50 * index + 50)
        add_selection(state, rows, patients=rows % 2_000)
        if index == file_count - 11:
            clinic.request_commit()
            table_id = gateway.enroll_node(1)
    SketchAccountant(state).commit_batches(batch_ids := list_batch_ids(state))
    Accountant(state).charge_batches({batch_ids[7]: compute_gaussian_curve(0.1)}, "pilot")
    run_pilot(gateway, table_id, "pilot-1")
    before, listed_count = Accountant(state).get_budget(), clinic.get_status().listed_count
    node.kill()
    write_format_4(state)

    migrate_data_directory(state.directory)
    node.start()

    assert (
        gateway.wait_for_heartbeat(lambda x: x.commitment_id).commitment_id == gateway.commitment_id
    )
    assert isinstance(gateway.send_request(build_round_request(1)), TrainingUpdate)
    assert (gateway.audit_possession(), clinic.get_status().listed_count) == (True, listed_count)
    assert len(list_batch_ids(state)) == len({x.batch_id for x in gateway.checkpoint.spending}) == 2
    after = Accountant(state).get_budget()
    for export in state.get_all(Export):
        for purpose in PURPOSES:
            old = before.get_spending(export.export_id, purpose).divergences
            assert (
                min(np.subtract(after.get_spending(export.batch_id, purpose).divergences, old)) >= 0
            )
    assert set(list_budget_numbers(state)) == {1}
    assert not add_selection(state, [2_999], patients=["new"]).inherits_spending
    assert erase_selection(state, batch_ids=[batch_ids[7]]).erased_count == 50


@pytest.mark.usefixtures("separate_batches")
def test_backup_with_unmerged_batches_keeps_them_committed(clinic, node, gateway, tmp_path):  # noqa: F811
    state, backup_directory = clinic.state, tmp_path / "backup"
    for index in range(MAX_UNMERGED_BATCH_COUNT + 1):
        add_selection(state, np.arange(50 * index, 50 * index + 50))
        if index == MAX_UNMERGED_BATCH_COUNT - 1:
            clinic.request_commit()
            gateway.enroll_node(1)
            clinic.wait_for_listing(300)
            node.kill()
            shutil.copytree(state.directory, backup_directory)
    write_format_4(state)
    migrate_data_directory(state.directory)

    with closing(SellerState(backup_directory)) as restored:
        write_format_4(restored)
        migrate_data_directory(backup_directory)
        Accountant(restored).merge_remote_checkpoint(Accountant(state).report_checkpoint())

        with pytest.raises(LatticeError, match="was committed"):
            discard_batch(restored, list_batch_ids(restored)[0])
        assert all(batch.is_committed for batch in restored.get_all(Batch))
