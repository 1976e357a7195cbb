"""Training and the listing's counts cover every committed record of a listed patient."""

import os

import numpy as np
import pytest
from msgspec.structs import replace

from lattice_exchange.protocol.gateway.seller_messages import MAX_STORED_COUNT, StoredCounts
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.releases import stored_counts
from lattice_exchange.seller.records.releases.stored_counts import update_stored_counts
from lattice_exchange.seller.records.releases.trainer import Trainer
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.documents import CountedRows, TrainingSession
from lattice_exchange.seller.state.segments import get_offered_counts
from tests.seller.harness import (
    SCHEMA,
    add_new_records,
    build_open_request,
    build_round_request,
    correct_by_sheet,
    erase_selection,
    list_batch_ids,
    list_record_ids,
)

PATIENTS = np.arange(3_000) // 2


@pytest.fixture
def clinic(node, gateway):
    """A listed clinic with 20 records of class 1, too few for its sketch."""
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        labels = (np.arange(3_000) < 20).astype(int)
        add_new_records(clinic.state, 3_000, seed=1, patients=PATIENTS, labels=labels)
        clinic.request_commit()
        gateway.enroll_node()
        yield clinic


def count_trained_records(clinic, gateway, pilot_id):
    """Return the records of each class that one step on all patients represents."""
    settings = {"purpose": "training", "sampling_rate": 1.0, "noise_multiplier": 90.0}
    gateway.send_request(build_open_request(*gateway.list_segment_ids(), pilot_id, **settings))
    session = clinic.state.get_document(TrainingSession, pilot_id)
    trainer = Trainer(session, SCHEMA, RecordStore(clinic.state, SCHEMA), os.urandom)
    return sum(np.bincount(x.labels, x.record_counts.ravel(), 2) for x in trainer.sample_batch())


def test_purchase_trains_on_later_records_of_listed_patients(clinic, gateway):
    add_new_records(clinic.state, 12_000, seed=2, patients=np.tile(PATIENTS, 4))
    add_new_records(clinic.state, 2_000, seed=3, patients=10_000 + np.arange(2_000))
    assert gateway.sketch.header.class_ids == (0,)
    assert count_trained_records(clinic, gateway, "uncommitted").tolist() == [2_980, 20]
    assert sum(gateway.stored_counts.counts) == pytest.approx(3_000, rel=0.5)

    clinic.request_commit()
    clinic.wait_for_listing(300)

    # The new patients' batch has not paid, and waits for its segment.
    assert count_trained_records(clinic, gateway, "job").sum() == pytest.approx(15_000, rel=0.03)
    assert sum(gateway.stored_counts.counts) == pytest.approx(15_000, rel=0.5)


def test_label_counts_omit_unsketched_classes(state):
    add_new_records(state, 300, seed=1, labels=(np.arange(300) < 20).astype(int))
    settings = {"sampling_rate": 1.0, "noise_multiplier": 1e-9, "label_step_count": 1}
    request = build_open_request("table", **settings)
    session = TrainingSession(request, tuple(list_batch_ids(state)), 300, 0.0, class_ids=(0,))
    trainer = Trainer(session, SCHEMA, RecordStore(state, SCHEMA), os.urandom)

    update = trainer.run_round(build_round_request(request.round_count, learning_rates=()))

    assert np.frombuffer(update, "<f4").sum() == pytest.approx(280)


def test_only_a_large_change_pays_for_new_counts(clinic, gateway):
    counts, (budget,) = gateway.stored_counts, clinic.list_budgets()
    counted = clinic.state.get_document(CountedRows)
    counted.threshold_noise = 300 * 2**16  # The test then passes by chance once in 10^6 runs.
    clinic.state.put_document(counted)

    erase_selection(clinic.state, patient_ids=["700"])
    clinic.wait_for_listing(300)
    assert (gateway.stored_counts, clinic.list_budgets()[0].training_rho) == (
        counts,
        budget.training_rho,
    )

    erase_selection(clinic.state, patient_ids=list(map(str, range(1_200))))
    clinic.wait_for_listing(300)
    assert gateway.stored_counts.counts[0] < counts.counts[0] / 2
    assert clinic.list_budgets()[0].training_rho < budget.training_rho


def test_counts_that_the_exchange_returns_do_not_set_the_padding(clinic, node, monkeypatch):
    node.kill()
    state, request = clinic.state, build_open_request("table")
    with state.edit_listing() as listing:
        forged_counts = StoredCounts((MAX_STORED_COUNT,) * 2, (0, 0))
        listing.published = replace(listing.published, stored_counts=forged_counts)

    def get_rows_per_unit():
        session = TrainingSession(request, tuple(list_batch_ids(state))[:1], 1_500, 0.0)
        trainer = Trainer(session, SCHEMA, RecordStore(state, SCHEMA), os.urandom)
        return next(trainer.sample_batch()).record_counts.shape[1]

    assert get_rows_per_unit() < 100

    add_new_records(state, 3_000, seed=2, patients=PATIENTS)
    clinic.request_commit()
    monkeypatch.setattr(
        stored_counts, "plan_count_cost", lambda *_: stored_counts.CountCost((), 0.0, "training")
    )
    update_stored_counts(RecordStore(state, SCHEMA))

    assert get_rows_per_unit() < 100


def test_unsent_counts_are_withheld_after_an_erasure(clinic, node, gateway):
    node.kill()
    add_new_records(clinic.state, 12_000, seed=2, patients=np.tile(PATIENTS, 4))
    clinic.request_commit()
    update_stored_counts(RecordStore(clinic.state, SCHEMA))
    unsent_counts, (budget, _) = get_offered_counts(clinic.state), clinic.list_budgets()

    erase_selection(clinic.state, patient_ids=["700"])
    assert get_offered_counts(clinic.state) == gateway.stored_counts != unsent_counts

    update_stored_counts(RecordStore(clinic.state, SCHEMA))
    assert clinic.list_budgets()[0].training_rho < budget.training_rho


def test_relabelled_training_only_records_are_counted_again(clinic, gateway):
    labels, record_ids = np.zeros(6_000, int), list_record_ids(6_000, seed=2)
    add_new_records(clinic.state, 6_000, seed=2, patients=np.tile(PATIENTS, 2), labels=labels)
    clinic.request_commit()
    clinic.wait_for_listing(300)
    spending = Accountant(clinic.state).get_checkpoint().spending

    correct_by_sheet(clinic.state, record_id=record_ids, label=1 - labels)

    clinic.wait_for_listing(300)
    assert Accountant(clinic.state).get_checkpoint().spending != spending
    assert gateway.stored_counts.counts[1] > 1_000
