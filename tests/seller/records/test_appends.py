"""New records are buffered and sketched once, and no patient passes the ceiling."""

import os
from collections import Counter

import numpy as np
import pytest

from lattice_exchange.audit.enrollment_proof.verdict import compute_verdict_curve
from lattice_exchange.privacy import accounting
from lattice_exchange.privacy.allocation import DEFAULT_ALLOCATION
from lattice_exchange.privacy.sketch_budget import SIZE_TEST_RHO
from lattice_exchange.protocol.gateway.training_messages import TrainingUpdate
from lattice_exchange.seller.records.enrollment_plan import plan_enrollment
from lattice_exchange.seller.records.projection import ExactProjection
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.releases.trainer import Trainer
from lattice_exchange.seller.records.segment_store import SegmentStore
from lattice_exchange.seller.records.sketch_selection import find_sketch_rows
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.documents import TrainingSession
from lattice_exchange.seller.state.sketch_accountant import SketchAccountant
from tests.audit.harness import estimate_row_count
from tests.seller.harness import (
    SCHEMA,
    add_new_records,
    add_selection,
    build_open_request,
    build_round_request,
    erase_selection,
    list_batch_ids,
    sample_records,
)


@pytest.fixture
def clinic(node, gateway):
    """The clinic of a connected node without records."""
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        yield clinic


def test_weekly_batches_are_buffered_and_the_listed_table_pays_nothing(clinic, gateway):
    add_new_records(clinic.state, 30_000, seed=1)
    clinic.request_commit()
    first_id = gateway.enroll_node(1)
    first_budget = clinic.list_budgets()[0]

    for week in range(1, 30):
        add_new_records(clinic.state, 500, seed=1 + week)
        plan = clinic.plan_commit()
        clinic.request_commit()
        if plan.action == "append":
            break
        status = clinic.wait_for_listing(300)
        assert (plan.action, plan.cost_rho) == (
            "buffer",
            pytest.approx(SIZE_TEST_RHO * (week == 1)),
        )
        assert (status.listed_count, status.buffered_count) == (30_000, 500 * week)
    gateway.enroll_node(2)

    assert 500 * week == pytest.approx(30_000 / 4, abs=2_000)
    assert estimate_row_count(gateway.sketch.header) == pytest.approx(500 * week, abs=90)
    assert (gateway.list_segment_ids()[0], gateway.audit_possession()) == (first_id, True)
    assert clinic.get_status().classes == plan.classes
    assert (plan.listed_count, plan.sketch_rho) == (30_000 + 500 * week, gateway.sketch.header.rho)
    budgets = clinic.list_budgets()
    assert (budgets[0], len(list_batch_ids(clinic.state))) == (first_budget, 2)
    assert budgets[-1].spent_epsilon == pytest.approx(plan.spent_epsilon)


def test_small_class_stays_buffered_until_a_later_segment_has_enough(clinic, gateway):
    add_new_records(clinic.state, 3_000, seed=1, labels=(np.arange(3_000) < 25).astype(int))
    assert "class '1' has 25 new records" in clinic.plan_commit().warnings[0]
    clinic.request_commit()
    gateway.enroll_node(1)
    status, first_budget = clinic.get_status(), clinic.list_budgets()[0]
    assert (status.listed_classes, status.unlisted_classes) == (["0"], ["1"])
    assert (status.buffered_count, status.left_out_count) == (25, 0)

    add_new_records(clinic.state, 7_000, seed=2, labels=(np.arange(7_000) < 100).astype(int))
    clinic.request_commit()
    gateway.enroll_node(2)

    assert [entry.listed_count for entry in clinic.get_status().classes] == [9_875, 125]
    assert first_budget.sketch_rho - clinic.list_budgets()[0].sketch_rho == pytest.approx(0.01)


def test_batch_that_is_added_after_a_commit_is_not_enrolled_by_it(clinic, gateway):
    clinic.update_policy(paused=True)
    add_new_records(clinic.state, 3_000, seed=1)
    clinic.request_commit()
    add_new_records(clinic.state, 3_000, seed=2)

    clinic.update_policy(paused=False)
    gateway.enroll_node(1)

    assert [budget.spent_epsilon > 0 for budget in clinic.list_budgets()] == [True, False]
    assert clinic.get_status().listed_count == 3_000


def test_repeated_counts_stop_before_the_sketch_share_is_exceeded(state):
    add_new_records(state, 100, seed=1)
    SketchAccountant(state).commit_batches(list_batch_ids(state))

    count = 0
    while (
        scope := SketchAccountant(state).select_scope(list_batch_ids(state), 0.25)
    ).source_batch_ids:
        SketchAccountant(state).charge_counts(scope)
        SketchAccountant(state).charge_answer(scope)
        count += 1

    assert count == 5
    assert (
        0
        < Accountant(state).get_budget().compute_remaining_rho(list_batch_ids(state)[0], "sketch")
        < 0.01
    )


@pytest.mark.usefixtures("separate_batches")
def test_returning_patient_trains_with_the_weight_that_its_first_batch_pays_for(state):
    add_selection(state, [0], labels=[0], patients=["A"])
    add_selection(state, [1, 2], labels=[0, 1], patients=["A", "B"])
    request = build_open_request("c", sampling_rate=1.0)
    session = TrainingSession(
        request, tuple(list_batch_ids(state)), 2, rho=0.0, cost_shares=(0.25, 1.0)
    )
    trainer = Trainer(session, SCHEMA, RecordStore(state, SCHEMA), os.urandom)

    for _ in range(30):
        chunks = list(trainer.sample_batch())
        assert sum(np.bincount(c.labels, c.weights, 2) for c in chunks).tolist() == [0.5, 1.0]


def spend_remaining_budget(gateway, clinic, table_id, purpose):
    """Run the most expensive session that the newest batch can pay for."""
    rho = 0.999 * getattr(clinic.list_budgets()[-1], f"{purpose}_rho")
    noise_multiplier = accounting.calibrate_noise_multiplier(0.05, 40, rho)
    pilot_id, fields = f"{purpose}/{table_id}", {"purpose": purpose, "buyer_id": "b0"}
    gateway.send_request(
        build_open_request(table_id, pilot_id, noise_multiplier=noise_multiplier, **fields)
    )
    assert isinstance(gateway.send_request(build_round_request(0, pilot_id)), TrainingUpdate)


def test_no_returning_patient_passes_the_ceiling(clinic, gateway):
    """Each patient's loss is computed from the rows in each release, without the node's index."""
    random, store = np.random.default_rng(0), RecordStore(clinic.state, SCHEMA)
    projection = ExactProjection(SCHEMA.transform)
    patient_by_row, first_batch_ids, sketched_rows, losses = {}, {}, Counter(), Counter()

    def list_records(rows):
        return [row.tobytes() for row in rows if row.any()]

    for number in range(1, 5):
        patients = random.integers(7_000 * number, size=10_000)
        rows = projection.quantize_features(sample_records(10_000, seed=number)[0])
        patient_by_row |= zip(list_records(rows), patients.tolist(), strict=True)
        labels = (np.arange(10_000) < 45).astype(int)  # Class 1 needs about three batches.
        report = add_new_records(clinic.state, 10_000, number, labels=labels, patients=patients)
        first_batch_ids = dict.fromkeys(patients.tolist(), report.batch_id) | first_batch_ids
        erase_selection(clinic.state, patient_ids=[str(number)])
        clinic.request_commit()
        table_id = gateway.enroll_node(number)

        rho = gateway.sketch.header.rho
        counted_rows = set(list_records(store.map_rows()[find_sketch_rows(store)])) - set(
            sketched_rows
        )
        for patient, count in Counter(map(patient_by_row.get, counted_rows)).items():
            losses[patient] += 0.04 * rho * count**2
        table = list_records(SegmentStore(store, number).read_version(0)[2][:])
        sketched_rows.update(table)
        for patient, count in Counter(map(patient_by_row.get, table)).items():
            verdict_rho = accounting.get_rho(compute_verdict_curve(rho * count**2), 4)
            losses[patient] += 0.96 * rho * count**2 + verdict_rho
        for purpose in ("pilot", "training"):
            spend_remaining_budget(gateway, clinic, table_id, purpose)

    budget = Accountant(clinic.state).get_budget()
    charges = {
        key: accounting.get_rho(budget.get_spending(key, "sketch").divergences, 4)
        for key in list_batch_ids(clinic.state)
    }
    assert max(sketched_rows.values()) == 1
    assert all(loss <= charges[first_batch_ids[patient]] for patient, loss in losses.items())
    assert 0.24 < max(losses.values()) <= DEFAULT_ALLOCATION.sketch * budget.total_rho
    # Training samples one row of each unit, and charges the unit's budget batch.
    metadata = store.map_metadata()[store.map_rows().any(axis=1)]
    patients = [patient_by_row[row] for row in list_records(store.map_rows())]
    assert metadata["budget_batch_id"].tolist() == [first_batch_ids[key] for key in patients]
    assert len(set(zip(patients, metadata["patient"], strict=True))) == len(set(patients))
    assert (metadata["budget_batch_id"][-5_000:] == min(charges)).sum() > 100
    for entry in clinic.list_budgets():
        assert entry.pilot_rho + entry.training_rho < 0.01
    assert all(entry.spent_epsilon <= 10 for entry in clinic.list_budgets())


@pytest.mark.usefixtures("separate_batches")
def test_batch_that_is_left_out_pays_for_the_size_that_decided_it(clinic, gateway):
    add_selection(clinic.state, np.arange(2_000))
    add_selection(clinic.state, np.arange(2_000, 3_000))
    clinic.request_commit()
    gateway.enroll_node(1)
    erase_selection(clinic.state, batch_numbers=[2], withdraws_evidence=True)
    add_new_records(clinic.state, 7_000, seed=2)
    clinic.update_policy(paused=True)
    initial_rho = clinic.list_budgets()[0].sketch_rho
    assert clinic.plan_commit().left_out_count == 2_000

    for _ in range(2):
        clinic.request_commit()

    assert initial_rho - clinic.list_budgets()[0].sketch_rho == pytest.approx(1e-4)


def test_noisy_size_omits_the_records_whose_budget_was_withdrawn(state):
    add_new_records(state, 3_000, seed=1, patients=np.arange(3_000))
    SketchAccountant(state).commit_batches(list_batch_ids(state))
    add_new_records(state, 4_000, seed=2, patients=np.arange(4_000))
    erase_selection(state, batch_numbers=[1], withdraws_evidence=True)

    plan = plan_enrollment(RecordStore(state, SCHEMA), includes_uncommitted=True)

    assert plan.noisy_count == pytest.approx(1_000, abs=500)


@pytest.mark.parametrize("is_erased_first", [False, True])
def test_unit_count_includes_the_patients_of_an_erased_batch_who_returned(
    clinic, gateway, is_erased_first
):
    add_new_records(clinic.state, 2_000, seed=1, patients=np.arange(2_000))
    add_new_records(clinic.state, 1_000, seed=2, patients=np.arange(20_000, 21_000))
    clinic.request_commit()
    gateway.enroll_node(1)
    if is_erased_first:
        erase_selection(clinic.state, batch_numbers=[1])
    add_new_records(clinic.state, 9_000, seed=3, patients=np.arange(9_000))
    clinic.request_commit()
    table_id = gateway.enroll_node(2)

    erase_selection(clinic.state, batch_numbers=[1])

    unit_count = gateway.send_request(build_open_request(table_id)).row_count
    assert unit_count == pytest.approx(10_000, abs=900)


def test_unit_count_includes_returned_patients_after_a_joint_commit(node, gateway):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        for row_count in (2_000, 3_000):
            add_new_records(clinic.state, row_count, seed=row_count, patients=np.arange(row_count))
        clinic.request_commit()
        table_id = gateway.enroll_node()
        erase_selection(clinic.state, batch_numbers=[1])

    unit_count = gateway.send_request(build_open_request(table_id)).row_count
    assert unit_count == pytest.approx(3_000, abs=900)
