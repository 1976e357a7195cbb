"""The node tells the exchange which pilots and jobs a withdrawal or a large change has outdated."""

import numpy as np
import pytest
from msgspec.structs import replace

from lattice_exchange.privacy import table_changes
from lattice_exchange.privacy.accounting import compute_gaussian_curve
from lattice_exchange.privacy.table_changes import (
    MAX_NOISE_SCALE,
    MAX_PILOT_TEST_COUNT,
    compute_test_rho,
)
from lattice_exchange.protocol.gateway.training_messages import (
    TrainingUpdate,
    derive_pilot_id,
    name_outcome_pilot,
)
from lattice_exchange.seller.records.changes.batch_removal import discard_batch
from lattice_exchange.seller.records.record_store import RecordStore, load_schema
from lattice_exchange.seller.records.releases.baselines import outdate_changed_sessions
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.documents import TrainingBaseline, TrainingSession
from lattice_exchange.seller.state.segments import find_quotable_id
from tests.seller.harness import (
    add_new_records,
    build_open_request,
    build_round_request,
    correct_by_sheet,
    erase_selection,
    list_batch_ids,
    list_budget_numbers,
    list_record_ids,
    sample_records,
)

PATIENTS = np.arange(3_000)
LATER_IDS, LATER_LABELS = list_record_ids(6_000, seed=2), sample_records(6_000, seed=2)[1]


@pytest.fixture
def clinic(node, gateway):
    """The pilot "solo-first" has read a listed batch, and another a training-only one too."""
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        add_new_records(clinic.state, 3_000, 1, {"max_records_per_patient": 1}, patients=PATIENTS)
        clinic.request_commit()
        gateway.enroll_node()
        run_pilot(gateway, "solo-first")
        add_new_records(clinic.state, 6_000, seed=2, patients=np.tile(PATIENTS, 2))
        clinic.request_commit()
        clinic.wait_for_listing(300)
        run_pilot(gateway, "solo-both.1")
        yield clinic


def run_pilot(gateway, pilot_id, **changes):
    table_id = gateway.list_segment_ids()[0]
    gateway.send_request(build_open_request(table_id, pilot_id, noise_multiplier=8.0, **changes))
    assert isinstance(gateway.send_request(build_round_request(0, pilot_id)), TrainingUpdate)


def list_retained_ids(clinic, gateway):
    """Return the pilots that the listing's revision retains, or None if it has none."""
    clinic.wait_for_listing(300)
    return gateway.revision and sorted(gateway.revision.retained_pilot_ids)


def test_withdrawal_outdates_what_read_the_batch_once_the_node_runs(clinic, node, gateway):
    run_pilot(gateway, "job", purpose="training", buyer_id="buyer")
    node.kill()

    report = erase_selection(clinic.state, batch_numbers=[2], withdraws_evidence=True)

    assert report.warnings[0].startswith("2 pilots and training jobs")
    assert clinic.get_status().is_erasure_pending
    node.start()
    gateway.wait_for_heartbeat(lambda heartbeat: gateway.revision)
    assert list_retained_ids(clinic, gateway) == ["solo-first"]
    assert clinic.wait_for_erasure(300)


def test_audit_reads_the_batches_of_its_solo_pilot(clinic, gateway):
    (table_id,), later_ids = gateway.list_segment_ids(), tuple(list_batch_ids(clinic.state)[1:])

    for solo_id, expected_ids in (("solo-first", ()), ("solo-both.1", later_ids)):
        audit_id = derive_pilot_id(name_outcome_pilot(solo_id, table_id), 0) + ".1"
        run_pilot(gateway, audit_id)

        assert clinic.state.get_document(TrainingSession, audit_id).later_batch_ids == expected_ids


def test_small_changes_cost_one_test_and_large_ones_outdate_their_pilots(clinic, node, gateway):
    initial_rho = clinic.list_budgets()[0].pilot_rho
    erase_selection(clinic.state, record_ids=[str(LATER_IDS[0])])
    assert list_retained_ids(clinic, gateway) is None
    node.kill()
    for labels in (1 - LATER_LABELS, LATER_LABELS):
        correct_by_sheet(clinic.state, record_id=LATER_IDS[1:], label=labels[1:])
    node.start()
    gateway.wait_for_heartbeat(lambda heartbeat: heartbeat.commitment_id)
    assert list_retained_ids(clinic, gateway) is None
    spent_rho = initial_rho - clinic.list_budgets()[0].pilot_rho
    assert spent_rho == pytest.approx(2 * compute_test_rho(MAX_NOISE_SCALE))

    correct_by_sheet(clinic.state, record_id=LATER_IDS[1:], label=1 - LATER_LABELS[1:])
    assert list_retained_ids(clinic, gateway) == ["solo-first"]

    run_pilot(gateway, "solo-relabelled")
    erase_selection(clinic.state, batch_numbers=[2])
    assert list_retained_ids(clinic, gateway) == ["solo-first"]


def test_discarded_batch_neither_interrupts_quotes_nor_costs_privacy(clinic, node, gateway):
    node.kill()
    accountant = Accountant(clinic.state)
    spending = accountant.get_checkpoint().spending
    report = add_new_records(clinic.state, 3_000, seed=3, patients=PATIENTS + 1_000)

    discard_batch(clinic.state, report.batch_id)

    assert find_quotable_id(clinic.state) == gateway.commitment_id
    node.start()
    gateway.wait_for_heartbeat(lambda heartbeat: heartbeat.commitment_id)
    assert list_retained_ids(clinic, gateway) is None
    assert accountant.get_checkpoint().spending == spending


def test_table_tests_leave_the_pilot_budget_of_an_audit(clinic, gateway):
    accountant, (batch_id, _) = Accountant(clinic.state), list_batch_ids(clinic.state)
    test_rho, initial_rho = compute_test_rho(MAX_NOISE_SCALE), clinic.list_budgets()[0].pilot_rho
    job_ids = [f"job-{index}" for index in range(MAX_PILOT_TEST_COUNT + 1)]

    def erase_record(index):
        erase_selection(clinic.state, record_ids=[str(LATER_IDS[index])])
        return list_retained_ids(clinic, gateway)

    for index, job_id in enumerate(job_ids[:-1]):
        run_pilot(gateway, job_id, purpose="training", buyer_id="buyer")
        assert erase_record(index) is None
    run_pilot(gateway, job_ids[-1], purpose="training", buyer_id="buyer")
    rho = accountant.get_unreserved_budget().compute_remaining_rho(batch_id, "training")
    accountant.charge_batches({batch_id: compute_gaussian_curve(rho - test_rho / 2)}, "training")

    assert erase_record(len(job_ids)) == [*job_ids[:-1], "solo-both.1", "solo-first"]
    spent_rho = initial_rho - clinic.list_budgets()[0].pilot_rho
    assert spent_rho == pytest.approx(MAX_PILOT_TEST_COUNT * test_rho)

    run_pilot(gateway, "solo-next")
    assert "solo-next" in erase_record(len(job_ids) + 1)


def test_merged_patients_outdate_the_pilots(clinic, gateway):
    record_ids = np.append(PATIENTS, LATER_IDS)[np.tile(PATIENTS, 3) < 1_800]

    correct_by_sheet(clinic.state, record_id=record_ids, patient_id=0 * record_ids)

    assert list_retained_ids(clinic, gateway) == []


def test_training_only_records_keep_their_budget_under_new_patients(clinic):
    correct_by_sheet(clinic.state, record_id=LATER_IDS[:9], patient_id=10_000 + np.arange(9))

    assert set(list_budget_numbers(clinic.state)) == {1}


def test_large_change_outdates_the_sessions_that_a_restore_has_lost(clinic, node, gateway):
    node.kill()
    with clinic.state.open_transaction():
        for session in clinic.state.get_all(TrainingSession):
            clinic.state.delete_document(TrainingSession, session.request.pilot_id)
        clinic.state.put_document(replace(gateway.checkpoint, answered_round_count=0))
    node.start()
    gateway.wait_for_heartbeat(lambda heartbeat: heartbeat.commitment_id)

    erase_selection(clinic.state, batch_numbers=[2])

    assert list_retained_ids(clinic, gateway) == []


def test_erasure_of_a_batch_by_the_previous_release_outdates_its_pilots(clinic, node, gateway):
    node.kill()
    erase_selection(clinic.state, batch_numbers=[2])
    for baseline in clinic.state.get_all(TrainingBaseline):
        clinic.state.delete_document(TrainingBaseline, baseline.key)

    node.start()

    gateway.wait_for_heartbeat(lambda heartbeat: heartbeat.commitment_id)
    assert list_retained_ids(clinic, gateway) == ["solo-first"]


def test_small_clinic_that_erases_most_training_rows_outdates_its_pilots(node, gateway):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        options, patients = {"max_records_per_patient": 3}, np.arange(6_000) % 500
        add_new_records(
            clinic.state, 1_500, 1, options, patients=patients[:1_500], labels=np.zeros(1_500, int)
        )
        clinic.request_commit()
        gateway.enroll_node()
        add_new_records(clinic.state, 6_000, seed=2, patients=patients)
        clinic.request_commit()
        clinic.wait_for_listing(300)
        run_pilot(gateway, "solo-first")

        erase_selection(clinic.state, record_ids=list(map(str, LATER_IDS)))

        assert list_retained_ids(clinic, gateway) == []


def test_correction_of_a_sixth_of_the_labels_outdates_the_pilots(node, gateway):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        add_new_records(clinic.state, 9_000, seed=1)
        clinic.request_commit()
        gateway.enroll_node()
        clinic.wait_for_listing(300)
        run_pilot(gateway, "solo-first")
        record_ids, labels = list_record_ids(9_000, seed=1), sample_records(9_000, seed=1)[1]

        correct_by_sheet(clinic.state, record_id=record_ids[:1_500], label=1 - labels[:1_500])

        assert list_retained_ids(clinic, gateway) == []


def test_small_clinic_with_little_budget_can_pay_for_the_tests_of_all_its_pilots(node, gateway):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        options, patients = {"max_records_per_patient": 3}, np.arange(1_500) % 500
        add_new_records(clinic.state, 1_500, 1, options, patients=patients, labels=0 * patients)
        clinic.request_commit()
        gateway.enroll_node()
        run_pilot(gateway, "solo-first")
        add_new_records(clinic.state, 1_500, seed=2, patients=patients)
        clinic.request_commit()
        clinic.wait_for_listing(300)
        run_pilot(gateway, "solo-both.1")
        accountant, batch_id = Accountant(clinic.state), list_batch_ids(clinic.state)[0]
        for purpose, remaining_rho in (("pilot", 0.06), ("training", 0.0001)):
            rho = accountant.get_unreserved_budget().compute_remaining_rho(batch_id, purpose)
            cost = compute_gaussian_curve(rho - remaining_rho)
            accountant.charge_batches({batch_id: cost}, purpose)

        erase_selection(clinic.state, record_ids=[str(list_record_ids(1_500, seed=2)[0])])

        assert list_retained_ids(clinic, gateway) is None
        rho = accountant.get_unreserved_budget().compute_remaining_rho(batch_id, "pilot")
        assert rho >= 0.02
        if rho < 0.03:
            pytest.xfail(f"the erasure spent over half of the remaining budget: {rho=}")


def test_large_erasure_outdates_the_pilots_of_fewer_patients_than_the_threshold(
    node, gateway, monkeypatch
):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        options, patients = {"max_records_per_patient": 3}, np.arange(6_000) % 500
        labels = np.zeros(1_500, int)
        add_new_records(clinic.state, 1_500, 1, options, patients=patients[:1_500], labels=labels)
        clinic.request_commit()
        gateway.enroll_node()
        add_new_records(clinic.state, 6_000, seed=2, patients=patients)
        clinic.request_commit()
        clinic.wait_for_listing(300)
        run_pilot(gateway, "solo-first")
        node.kill()
        monkeypatch.setattr(table_changes, "select_noise_scale", lambda _: MAX_NOISE_SCALE)
        monkeypatch.setattr(table_changes, "sample_discrete_gaussian", lambda _, size: [0] * size)
        monkeypatch.setattr(table_changes, "sample_discrete_laplace", lambda _: 0)

        erase_selection(clinic.state, record_ids=list(map(str, LATER_IDS)))
        outdate_changed_sessions(RecordStore(clinic.state, load_schema(clinic.state)))

        assert clinic.state.get_document(TrainingSession, "solo-first").is_outdated
