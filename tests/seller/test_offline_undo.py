"""`erase --batch` on a restored node, before it has learned that the batch was committed."""

import numpy as np
import pytest

from lattice_exchange.privacy.accounting import compute_gaussian_curve
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.seller_messages import Checkpoint, Spending
from lattice_exchange.seller.records.commit_plan import plan_commit, request_commit
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.documents import UndoneBatch
from lattice_exchange.seller.state.sketch_accountant import SketchAccountant
from tests.seller.harness import FEATURES, SCHEMA, add_new_records, add_selection, erase_selection

AMBIGUITY_PATTERN = r"has undone batch 2 \(selection.npz\).* erase --committed"


def add_export(state, row_count, **arrays):
    """Add the first `row_count` records, each with its own patient."""
    indices = np.arange(row_count)
    return add_selection(state, indices, **{"patient_ids": indices} | arrays)


def merge_lost_commits(state, batch_ids=(2,)):
    accountant, curve = Accountant(state), compute_gaussian_curve(0.5)
    spending = tuple(Spending(batch_id, "pilot", curve, 1) for batch_id in batch_ids)
    accountant.merge_remote_checkpoint(Checkpoint(7, 1, spending))
    accountant.report_checkpoint()


@pytest.fixture
def state(state):
    """A node that has committed and reported batch 1, of 100 records."""
    add_export(state, 100)
    SketchAccountant(state).commit_batches([1])
    Accountant(state).report_checkpoint()
    return state


def test_batch_erased_before_the_first_connection_is_not_added_again(node, gateway, commitment_id):
    with node.open_clinic() as clinic:
        add_new_records(clinic.state, 7_000, seed=2)
    node.back_up_disk()
    with node.open_clinic() as clinic:
        clinic.request_commit()
        gateway.enroll_node(2)
    node.restore_disk(keeps_checkpoint_file=False)
    with node.open_clinic() as clinic:
        erase_selection(clinic.state, batch_ids=[2])
        clinic.update_policy(paused=True)

    node.start()

    gateway.wait_for_heartbeat(lambda heartbeat: heartbeat.policy.paused)
    with node.open_clinic() as clinic:
        with pytest.raises(LatticeError, match=AMBIGUITY_PATTERN):
            add_new_records(clinic.state, 7_000, seed=2)
        erase_selection(clinic.state, was_committed=True)
        with pytest.raises(LatticeError, match="7000 were erased"):
            add_new_records(clinic.state, 7_000, seed=2)


def test_merging_the_checkpoint_file_marks_an_undo_as_ambiguous(state):
    add_export(state, 200)
    erase_selection(state, batch_ids=[2])
    lost_spending = Spending(2, "pilot", compute_gaussian_curve(0.5), 1)

    Accountant(state).merge_checkpoint(Checkpoint(7, 1, (lost_spending,)))  # As `CheckpointFile`.
    merge_lost_commits(state)

    with pytest.raises(LatticeError, match=AMBIGUITY_PATTERN):
        add_export(state, 300)
    erase_selection(state, was_committed=True)
    assert add_export(state, 300).erased_count == 100


def test_ambiguity_error_describes_the_effect_of_each_option(state):
    add_export(state, 200)
    erase_selection(state, batch_ids=[2])
    add_export(state, 200)
    merge_lost_commits(state)
    expected_pattern = (
        r"--uncommitted`, which erases nothing.* --committed`, which permanently .* destroys the "
        r"matching records of files that were added later.* --dry-run"
    )

    with pytest.raises(LatticeError, match=expected_pattern):
        request_commit(RecordStore(state, SCHEMA))

    assert erase_selection(state, was_committed=True, is_dry_run=True).erased_count == 100
    assert erase_selection(state, was_committed=False).remaining_count == 200


@pytest.mark.parametrize("batch_ids", [[], [2]])
@pytest.mark.parametrize("has_later_batch", [False, True])
@pytest.mark.parametrize(("was_committed", "expected_erased_count"), [(True, 100), (False, 0)])
def test_ambiguous_undo_needs_a_decision(
    state, batch_ids, has_later_batch, was_committed, expected_erased_count
):
    add_export(state, 200)
    if has_later_batch:
        add_selection(state, [500], patient_ids=[500])
    erase_selection(state, batch_ids=[2])
    merge_lost_commits(state)

    erase_selection(state, batch_ids=batch_ids, was_committed=was_committed, is_dry_run=True)
    with pytest.raises(LatticeError, match=AMBIGUITY_PATTERN):
        erase_selection(state, batch_ids=[2])
    report = erase_selection(state, batch_ids=batch_ids, was_committed=was_committed)

    assert (report.erased_count, report.unmatched_count) == (0, 0)
    assert add_export(state, 300).erased_count == expected_erased_count
    assert not list(state.directory.glob("records/undone-*"))


@pytest.mark.parametrize("features", [FEATURES[:300], FEATURES[:300].round(4)])
def test_decision_erases_the_copies_that_were_added_before_the_connection(state, features):
    add_export(state, 200)
    erase_selection(state, batch_ids=[2])
    add_export(state, 300, features=features)
    SketchAccountant(state).commit_batches([2])
    merge_lost_commits(state)

    assert not state.get_batch(2).is_committed
    for run_command in (plan_commit, request_commit):
        with pytest.raises(LatticeError, match=AMBIGUITY_PATTERN):
            run_command(RecordStore(state, SCHEMA))
    with pytest.raises(LatticeError, match=AMBIGUITY_PATTERN):  # Two batches have had this ID.
        erase_selection(state, batch_ids=[2], was_committed=True)
    report = erase_selection(state, was_committed=True)

    assert (report.erased_count, report.remaining_count) == (100, 200)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="only equal tokens match")
def test_decision_erases_coarsely_rounded_copies_without_record_ids(state):
    add_export(state, 1_100)
    erase_selection(state, batch_ids=[2])
    add_export(state, 1_100, features=(FEATURES[:1_100] * 40).round() / 40)  # They differ by 0.7%.
    merge_lost_commits(state)

    report = erase_selection(state, was_committed=True)

    assert (report.erased_count, report.remaining_count) == (1_000, 100)


def test_erasure_covers_the_surplus_records_of_the_batch(state):
    patient_ids = np.append(np.arange(100), 100 + np.arange(180) // 3)
    assert add_export(state, 190, patient_ids=patient_ids[:190]).surplus_count == 30

    with pytest.raises(LatticeError, match="--committed does not apply"):
        erase_selection(state, batch_ids=[2], was_committed=True)
    erase_selection(state, batch_ids=[2])
    merge_lost_commits(state)
    erase_selection(state, was_committed=True)

    report = add_export(state, 280, patient_ids=patient_ids)
    assert (report.erased_count, report.record_count) == (90, 60)


def test_each_undo_under_one_id_is_decided_separately(state):
    for indices in (np.arange(100, 110), np.arange(110, 130)):
        add_selection(state, indices, patient_ids=indices)
        erase_selection(state, batch_ids=[2])
    merge_lost_commits(state)

    for was_committed in (False, True):
        erase_selection(state, was_committed=was_committed)

    assert add_export(state, 200).erased_count == 20
    with pytest.raises(LatticeError, match="no undone batch awaits a decision"):
        erase_selection(state, was_committed=True)


@pytest.mark.parametrize("lost_ids", [[], [3]])
def test_undo_of_an_uncommitted_batch_leaves_no_tombstone_after_a_connection(state, lost_ids):
    add_export(state, 200)
    erase_selection(state, batch_ids=[2])

    merge_lost_commits(state, lost_ids)

    assert not state.get_all(UndoneBatch)
    assert not list(state.directory.glob("records/undone-*"))
    assert add_export(state, 200).record_count == 100
