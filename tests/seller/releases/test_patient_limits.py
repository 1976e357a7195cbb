"""A node stores all of a patient's records, and each release bounds their joint contribution."""

import os
from contextlib import closing

import numpy as np
import pytest

from lattice_exchange.models.clipping import TrainingRows, sum_clipped_gradients
from lattice_exchange.models.network import Architecture, InputRows
from lattice_exchange.privacy.accounting import compute_gaussian_curve
from lattice_exchange.protocol.gateway.seller_messages import Checkpoint, Spending
from lattice_exchange.seller.records.changes.feature_replacement import replace_features
from lattice_exchange.seller.records.commit_plan import plan_commit, request_commit
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.releases.trainer import Trainer
from lattice_exchange.seller.records.similarity import SimilarityOptions
from lattice_exchange.seller.records.sketch_selection import find_sketch_rows
from lattice_exchange.seller.records.unit_sampler import (
    UnitSampler,
    draw_size_histogram,
    select_rows_per_unit,
)
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.documents import Batch, TrainingSession
from lattice_exchange.seller.state.segments import cancel_commit
from tests.audit.harness import estimate_row_count
from tests.seller.harness import (
    FEATURES,
    SCHEMA,
    add_new_records,
    add_selection,
    build_open_request,
    build_round_request,
    correct_by_sheet,
    create_state,
    erase_selection,
    list_batch_ids,
    release_counts,
    write_selection,
)


def add_patients(state, indices, labels, patients):
    with state.edit_settings() as settings:
        settings.reference_class_counts = settings.reference_class_counts or (990, 10)
    return add_selection(state, indices, labels=labels, patients=patients)


def commit_selection(state):
    store = RecordStore(state, SCHEMA)
    request_commit(store)
    return find_sketch_rows(store)


def test_node_sketches_the_rare_class_of_patients_with_many_records(node, gateway):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    indices = np.arange(60_000)
    labels = (indices % 120 == 119).astype(int)  # The last record of every second patient.

    with node.open_clinic() as clinic:
        report = add_new_records(clinic.state, 60_000, 1, labels=labels, patients=indices // 60)
        clinic.request_commit()
        gateway.enroll_node(1)
        classes = clinic.get_status().classes

    assert report.class_counts == {"0": 59_500, "1": 500}
    assert [(x.listed_count, x.training_only_count) for x in classes] == [(1_500, 58_000), (500, 0)]
    assert estimate_row_count(gateway.sketch.header) == pytest.approx(2_000, abs=200)


def test_order_of_rows_and_files_does_not_change_the_selection(tmp_path):
    indices = np.arange(600)
    labels, patients = (indices % 7 == 0).astype(int), indices // 12
    selections = []
    for name, files in (("one", [indices]), ("two", [indices[::-2], indices[::2]])):
        with closing(create_state(tmp_path / name)) as state:
            for rows in files:
                add_patients(state, rows, labels[rows], patients[rows])
                plan_commit(RecordStore(state, SCHEMA))
            selections.append(np.sort(np.concatenate(files)[commit_selection(state)]))

    np.testing.assert_array_equal(*selections)
    assert set(np.bincount(patients[selections[0]])) == {2}
    assert labels[selections[0]].sum() == labels.sum()


@pytest.mark.parametrize(
    ("reference_counts", "expected_labels"),
    [((990, 10), [1, 1]), ((10, 990), [0, 0]), ((490, 510), [0, 1])],
)
def test_reference_shares_order_the_classes(state, reference_counts, expected_labels):
    with state.edit_settings() as settings:
        settings.reference_class_counts = reference_counts
    labels = np.repeat([0, 1], 3)
    add_patients(state, np.arange(6), labels, ["A"] * 6)

    assert labels[commit_selection(state)].tolist() == expected_labels


def test_committed_records_keep_their_slots_after_an_erasure(state):
    add_patients(state, [0, 1, 2], [0, 0, 0], ["A", "A", "B"])
    commit_selection(state)
    erase_selection(state, [0])
    add_patients(state, [3, 4, 5], [1, 0, 1], ["A", "B", "B"])

    assert commit_selection(state).tolist() == [True, True, True, False, False, True]


@pytest.mark.parametrize("change", ["none", "erasure", "features", "labels"])
def test_selection_stays_final_after_its_segment_ends(state, change):
    indices = np.arange(80)
    labels, patients = indices // 40, indices % 10
    for rows in np.split(indices, 2):
        add_patients(state, rows, labels[rows], patients[rows])
    selected = np.flatnonzero(commit_selection(state))
    release_counts(state)

    if change == "erasure":
        erase_selection(state, selected)
    elif change == "features":
        source = write_selection(state, indices, features=FEATURES[100:180], labels=labels)
        replace_features(state, source, SimilarityOptions())
    elif change == "labels":
        correct_by_sheet(state, record_id=selected, label=0 * selected)
    cancel_commit(state, list_batch_ids(state), None)

    assert labels[selected].tolist() == [1] * 20
    np.testing.assert_array_equal(np.flatnonzero(commit_selection(state)), selected)


@pytest.mark.usefixtures("separate_batches")
def test_offline_commit_after_a_restore_cannot_reuse_the_slots_of_a_lost_sketch(state):
    indices = np.arange(40)
    labels, patients = indices // 20, indices % 10
    batch_id = add_patients(state, indices[:20], labels[:20], patients[:20]).batch_id
    lost_spending = Spending(batch_id, "sketch", compute_gaussian_curve(0.28), 1)
    add_patients(state, indices[20:], labels[20:], patients[20:])
    assert labels[commit_selection(state)].all()

    Accountant(state).merge_remote_checkpoint(Checkpoint(7, 1, (lost_spending,)))

    assert "commit` again" in state.get_settings().enrollment_problem
    assert np.flatnonzero(commit_selection(state)).tolist() == list(range(20))


@pytest.mark.parametrize("spent_purposes", [(), ("pilot",), ("pilot", "training")])
def test_erased_batch_pays_for_each_count_of_its_returning_patients(state, spent_purposes):
    patients, accountant = np.arange(3_000) // 2, Accountant(state)
    erased_id = add_new_records(state, 3_000, seed=1, patients=patients).batch_id
    commit_selection(state)
    later_id = add_new_records(state, 3_000, seed=2, patients=patients).batch_id
    erase_selection(state, batch_ids=[erased_id])
    plan_commit(RecordStore(state, SCHEMA))

    def get_remaining_rho(*purposes):
        return sum(accountant.get_budget().compute_remaining_rho(erased_id, x) for x in purposes)

    for purpose in spent_purposes:
        cost = compute_gaussian_curve(get_remaining_rho(purpose) - 1e-5)
        accountant.charge_batches({erased_id: cost}, purpose)
    earlier_rho = get_remaining_rho("pilot", "training")

    commit_selection(state)

    is_counted = len(spent_purposes) < 2
    assert earlier_rho - get_remaining_rho("pilot", "training") == pytest.approx(1e-4 * is_counted)
    unit_count = state.get_batch(later_id).noisy_size.unit_count
    assert unit_count == pytest.approx(1_500 * is_counted, abs=450)


def test_withheld_patient_has_no_training_only_records(state):
    add_patients(state, np.arange(9), [0] * 9, list("AAABBBCCC"))
    commit_selection(state)
    release_counts(state)

    correct_by_sheet(state, record_id=[3, 4, 5], patient_id=list("AAA"))

    plan = plan_commit(RecordStore(state, SCHEMA))
    assert (plan.left_out_count, plan.training_only_count) == (6, 1)


@pytest.mark.parametrize("rows_per_unit", [1, 2, 4, 64])
def test_sample_represents_every_record_without_bias(rows_per_unit):
    patients = np.array([0, 0, 9, 9, *[5] * 30], np.uint64)
    labels = (np.arange(len(patients)) >= 33).astype(int)
    sampler = UnitSampler(np.arange(len(patients)), patients, labels, rows_per_unit)
    random_bytes = np.random.default_rng(0).bytes

    samples = [sampler.sample_units(0.5, random_bytes) for _ in range(20_000)]

    rows, counts = map(np.concatenate, zip(*samples, strict=True))
    assert (sampler.unit_count, rows.shape[1]) == (4, rows_per_unit)
    assert ((patients[rows] == patients[rows[:, :1]]) | (counts == 0)).all()
    totals = np.bincount(rows.ravel(), counts.ravel()) / len(samples)
    np.testing.assert_allclose(totals, 0.5, atol=0.13)
    assert set(counts[rows == 33]) - {0} == {2 if rows_per_unit == 1 else 1}


@pytest.mark.parametrize(("record_count", "expected_count"), [(1, 1), (2, 2), (400, 512)])
def test_rows_per_unit_follow_the_patients_record_counts(record_count, expected_count):
    patients = np.repeat(np.arange(1, 1_501, dtype=np.uint64), record_count)

    assert select_rows_per_unit([draw_size_histogram(patients), ()]) == expected_count


@pytest.mark.parametrize("hidden_units", [0, 8])
@pytest.mark.parametrize("scale", [0.0, 1.0, 1e6])
def test_unit_moves_the_gradient_by_at_most_the_clip_norm(hidden_units, scale):
    rng, architecture = np.random.default_rng(0), Architecture(16, hidden_units, 2)
    parameters = (scale * rng.uniform(-1, 1, architecture.parameter_count)).astype(np.float32)
    inputs = InputRows(np.repeat(FEATURES[:1], 50, axis=0), np.empty((50, 0), np.float32))
    counts = rng.uniform(1, 30, (1, 50)).astype(np.float32)

    units = [TrainingRows(inputs, np.full(50, label), np.ones(50), counts) for label in (0, 1)]
    gradients = [sum_clipped_gradients(parameters, architecture, unit, 0.5) for unit in units]

    assert np.linalg.norm(gradients, axis=1).max() == pytest.approx(0.5, rel=1e-5)


def test_training_reads_all_records_and_counts_each_patient_once(state):
    add_new_records(state, 24_000, seed=1, patients=np.arange(24_000) // 12)
    commit_selection(state)
    request = build_open_request("c", sampling_rate=1.0, noise_multiplier=1e-6, label_step_count=1)
    batch_ids = tuple(batch.batch_id for batch in state.get_all(Batch))
    session = TrainingSession(request, batch_ids, unit_count=2_000, rho=0.0)
    trainer = Trainer(session, SCHEMA, RecordStore(state, SCHEMA), os.urandom)

    counts = np.concatenate([rows.record_counts for rows in trainer.sample_batch()])
    update = trainer.run_round(build_round_request(request.round_count, learning_rates=()))

    assert (counts.shape, counts.sum()) == ((2_425, 16), 24_000)
    assert np.frombuffer(update, "<f4").sum() == pytest.approx(2_000, rel=1e-5)
