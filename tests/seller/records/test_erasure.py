"""An erasure keeps the listing, costs nothing, and leaves nothing that could rebuild the record."""

import errno
import os
from contextlib import closing
from unittest.mock import Mock

import msgspec
import numpy as np
import psutil
import pytest

from lattice_exchange.audit.opening import decode_opening
from lattice_exchange.audit.segment import decode_segment_opening
from lattice_exchange.privacy.accounting import compute_gaussian_curve
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.seller_messages import RefusalCode
from lattice_exchange.protocol.gateway.training_messages import TrainingUpdate
from lattice_exchange.seller.records import recovery, segment_updates
from lattice_exchange.seller.records.engine import Engine
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.releases.trainer import Trainer
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import TrainingSession
from lattice_exchange.seller.state.segment_files import SegmentFiles
from testing.waiting import wait_until
from tests.seller.crash_images import CrashRecorder, restore_image
from tests.seller.harness import (
    LABELS,
    ROWS,
    SCHEMA,
    add_new_records,
    add_selection,
    build_open_request,
    build_round_request,
    correct_by_sheet,
    erase_selection,
    list_batch_ids,
    read_stored_bytes,
)


def list_secrets(node):
    """Return the row at index 7, and each stored value that could rebuild or confirm it."""
    secrets = [ROWS[7].tobytes()]
    for path in node.data_directory.glob("commitments/*/opening*.bin"):
        if path.name == "opening.bin":
            opening = decode_opening(path.read_bytes())
            secrets.append(opening.noise[:64])
        else:
            opening = decode_segment_opening(path.read_bytes())
        secrets.append(opening.blinding_key)
        if path.parent.name == "1":  # The other segments keep their tables.
            secrets.append(opening.table_hash)
    assert len(secrets) > 1
    return secrets


def count_stored_secrets(directory, secrets):
    stored_bytes = read_stored_bytes(directory)
    return sum(secret in stored_bytes for secret in secrets)


def test_erasures_and_unchanged_commits_cost_nothing_and_keep_the_session(
    node, gateway, commitment_id
):
    gateway.send_request(build_open_request(commitment_id))
    gateway.send_request(build_round_request(0))
    spending, secrets, first_segments = (
        gateway.checkpoint.spending,
        list_secrets(node),
        gateway.segments,
    )
    listed_ids = {gateway.commitment_id}

    with node.open_clinic() as clinic:
        for index in range(8):
            assert erase_selection(clinic.state, [index]).erased_count == 1
            listed_ids.add(clinic.wait_for_listing(300).commitment_id)
            assert (clinic.plan_commit().action, clinic.plan_commit().cost_rho) == ("none", 0)
            clinic.request_commit()
            listed_ids.add(clinic.wait_for_listing(300).commitment_id)
        assert clinic.get_status().listed_count == 2_992

    assert (len(listed_ids), len(gateway.manifests)) == (9, 1)
    assert gateway.checkpoint.spending == spending
    assert gateway.audit_possession() is True
    assert gateway.audit_possession(first_segments) == RefusalCode.SUPERSEDED
    assert isinstance(gateway.send_request(build_round_request(1)), TrainingUpdate)
    assert count_stored_secrets(node.data_directory, secrets) == 0


def test_sketch_noise_is_destroyed_once_the_answer_is_stored(node, gateway):
    node.start()
    gateway.wait_for_manifest(1)
    _, noise, *_ = list_secrets(node)

    gateway.answer_manifest()

    assert count_stored_secrets(node.data_directory, [noise]) == 0


def test_exchange_cannot_tell_whether_an_erasure_matched(node, gateway, commitment_id):
    def list_sent_sizes(**fields):
        with node.open_clinic() as clinic:
            sent_count = len(clinic.state.list_sent_messages())
            erase_selection(clinic.state, **fields)
            clinic.wait_for_listing(300)
            entries = clinic.state.list_sent_messages()[sent_count:]
        return {(e.message_type, e.byte_count) for e in entries if e.message_type != "Heartbeat"}

    unmatched, matched = (
        list_sent_sizes(patient_ids=["absent"]),
        list_sent_sizes(indices=[7]),
    )

    assert matched == unmatched
    assert {name for name, _ in matched} == {"Checkpoint", "SegmentUpdate", "PublishListing"}


def test_offline_erasures_are_published_in_order(node, gateway, commitment_id):
    node.kill()
    with node.open_clinic() as clinic:
        for index in range(3):
            erase_selection(clinic.state, [index])
        assert clinic.get_status().has_pending_request
        assert clinic.get_status().is_erasure_pending
    listed_id = gateway.commitment_id

    node.start()

    wait_until(lambda: gateway.commitment_id != listed_id, "the node publishes")
    assert (len(gateway.versions), gateway.audit_possession()) == (4, True)
    with node.open_clinic() as clinic:
        wait_until(lambda: not clinic.get_status().is_erasure_pending, "it is acknowledged")


def test_erasure_without_a_listing_is_pending_until_the_exchange_stores_it(node, gateway):
    gateway.stores_checkpoints = False
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        erase_selection(clinic.state, patient_ids=["A"])

        def count_checkpoints():
            return sum(x.message_type == "Checkpoint" for x in clinic.state.list_sent_messages())

        wait_until(lambda: count_checkpoints() > 1, "the exchange has refused a checkpoint")
        assert clinic.get_status().is_erasure_pending
        gateway.stores_checkpoints = True

        assert clinic.wait_for_erasure(300)
    assert gateway.checkpoint.decision_count == 1


@pytest.mark.parametrize("stage", ["committing", "offered", "answered"])
@pytest.mark.parametrize("retires", [False, True])
def test_erasure_during_an_enrollment_destroys_its_secrets(node, gateway, stage, retires):
    if stage == "committing":
        node.start("tests.seller.leaky_node", "StalledCommitEngine")
        wait_until((node.data_directory / "commitments/1/manifest.bin").exists, "it has committed")
    else:
        node.start()
        gateway.wait_for_manifest(1)
    secrets = list_secrets(node)
    verdict = gateway.answer_manifest() if stage == "answered" else None
    with node.open_clinic() as clinic:
        if retires:
            clinic.retire_listing()
        node.kill()

        erase_selection(clinic.state, [7])

        assert count_stored_secrets(node.data_directory, secrets) == 0
        clinic.request_commit()
    node.start()
    if verdict is None:
        gateway.enroll_node(1 if stage == "committing" else 2)
    else:
        gateway.send_request(verdict)
    wait_until(lambda: gateway.segments, "the node publishes")
    assert (gateway.audit_possession(), gateway.sketch.header.rho) == (True, 0.25)


def test_kill_or_power_loss_at_any_step_leaves_neither_the_record_nor_a_failed_audit(
    node, gateway, commitment_id, tmp_path
):
    with node.open_clinic() as clinic:
        add_new_records(clinic.state, 7_000, seed=2)
        clinic.request_commit()
    gateway.enroll_node(2)
    node.kill()
    secrets = list_secrets(node)
    with closing(SellerState(node.data_directory)) as state:
        recorder = CrashRecorder(state)
        with recorder.record_steps():
            erase_selection(state, [7])

    images_by_step = {}
    for image in recorder.images:
        restore_image(tmp_path / "crashed", image)
        with closing(SellerState(tmp_path / "crashed")) as state:
            is_accepted = state.get_settings().erasure_count == 1
            images_by_step[is_accepted, state.get_store_version().pending_step] = image
            if not is_accepted:  # The command has not returned, so the clinic repeats it.
                assert image not in recorder.final_images
                assert erase_selection(state, [7], is_dry_run=True).erased_count == 1
                continue
            recovery.recover_store(state)
        assert count_stored_secrets(tmp_path / "crashed", secrets) == 0
        engine = Engine(tmp_path / "crashed")
        with closing(engine.state):
            request = messages.PossessionChallenge("c", "audit", os.urandom(32), ())
            segments = engine.state.list_segments("verified")
            assert [bool(engine.prove_possession(item, request)) for item in segments] == [True] * 2

    assert set(images_by_step) == {
        (False, None),
        (True, "prove"),
        (True, "overwrite"),
        (True, None),
    }
    exchange_state = (gateway.commitment_id, gateway.segments, gateway.checkpoint)
    for (is_accepted, _), image in images_by_step.items():
        restore_image(node.data_directory, image)
        (tmp_path / "data.checkpoint.json").unlink()
        gateway.commitment_id, gateway.segments, gateway.checkpoint = exchange_state
        node.start()
        if is_accepted:
            wait_until(lambda: gateway.segments != exchange_state[1], "the node publishes")
            assert count_stored_secrets(node.data_directory, secrets) == 0
        assert (gateway.audit_possession(), len(gateway.segments)) == (True, 2)
        node.kill()


def test_running_node_completes_the_erasure_of_a_killed_command(
    node, gateway, commitment_id, monkeypatch
):
    secrets, segments = list_secrets(node), gateway.segments
    monkeypatch.setattr(recovery, "_complete_steps", lambda store: None)

    with closing(SellerState(node.data_directory)) as state:
        erase_selection(state, [7])

    assert gateway.audit_possession(segments) == RefusalCode.SUPERSEDED
    wait_until(lambda: gateway.segments != segments, "the node publishes")
    wait_until(lambda: not count_stored_secrets(node.data_directory, secrets), "it has overwritten")
    assert gateway.audit_possession() is True


def test_audit_and_round_that_overlap_an_erasure_are_refused_transiently(
    node, gateway, commitment_id
):
    gateway.send_request(build_open_request(commitment_id))
    gateway.send_request(build_round_request(0))
    worker = max(psutil.Process(node.process.pid).children(), key=psutil.Process.create_time)
    worker.suspend()
    challenge = messages.PossessionChallenge("c", "audit", bytes(32), gateway.segments)
    replies = [gateway.start_request(request) for request in (challenge, build_round_request(1))]
    gateway.send_request(build_open_request(commitment_id))  # Requests start in order.

    with node.open_clinic() as clinic:
        erase_selection(clinic.state, [7])
    worker.resume()

    assert [reply.result() for reply in replies] == [
        RefusalCode.SUPERSEDED,
        RefusalCode.UNAVAILABLE,
    ]
    assert isinstance(gateway.send_request(build_round_request(1)), TrainingUpdate)


def test_large_erasures_lower_the_credited_size_by_noisy_counts_and_end_nothing(
    node, gateway, commitment_id
):
    indices, spending = np.flatnonzero(LABELS == 0), gateway.checkpoint.spending
    erased_counts, margin = [0], gateway.sketch.header.count_margin
    with node.open_clinic() as clinic:
        for start in range(0, 1_300, 260):
            assert erase_selection(clinic.state, indices[start : start + 260]).warnings == ()
            assert clinic.wait_for_listing(300).listed_count == 3_000 - start - 260
            erased_counts.append(gateway.versions[gateway.segments[0].version_id].erased_counts[0])

    noise = np.diff(erased_counts) - 260 - margin
    assert 0 < np.abs(noise).max() <= margin
    assert gateway.list_credited_counts()[0] < 3_000 - 1_300
    assert (gateway.audit_possession(), gateway.checkpoint.spending) == (True, spending)


def test_small_class_loses_its_weight_when_it_is_erased(node, gateway, monkeypatch):
    # The threshold gets no noise. The comparison's offsets the noise of the tested count.
    monkeypatch.setattr(segment_updates, "sample_geometric", lambda scale: 22 * (scale > 10))
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        add_selection(clinic.state, np.arange(3_000), labels=(np.arange(3_000) < 106).astype(int))
        clinic.request_commit()
        gateway.enroll_node()
        _, tested_count = gateway.sketch.header.tested_counts

        erase_selection(clinic.state, np.arange(106))
        clinic.wait_for_listing(300)

    erased_counts = gateway.versions[gateway.segments[0].version_id].erased_counts
    assert erased_counts[0] == 0
    assert erased_counts[1] >= min(tested_count, 106 - gateway.sketch.header.count_margin)
    assert gateway.audit_possession() is True


def test_segment_without_records_ends(node, gateway, commitment_id):
    with node.open_clinic() as clinic:
        report = erase_selection(clinic.state, np.arange(3_000))

        assert clinic.wait_for_listing(300).commitment_id is gateway.commitment_id is None
    assert "nearly all of its records are erased" in report.warnings[0]
    assert not any((node.data_directory / "commitments").iterdir())


def test_erasure_that_is_repeated_after_a_restore_is_paid_for_again(node, gateway, commitment_id):
    node.back_up_disk()
    with node.open_clinic() as clinic:
        erase_selection(clinic.state, [7])
        clinic.wait_for_listing(300)
        initial_rho = clinic.list_budgets()[0].pilot_rho
    node.restore_disk()
    node.start()

    with node.open_clinic() as clinic:
        for index in (7, 8):
            erase_selection(clinic.state, [index])
        clinic.update_policy(paused=False)
        wait_until(lambda: len(gateway.versions) == 4, "the node sends both updates")

        assert initial_rho - clinic.list_budgets()[0].pilot_rho == pytest.approx(0.0225)
        assert gateway.checkpoint.spending == Accountant(clinic.state).get_checkpoint().spending


@pytest.mark.parametrize(
    ("function_name", "error"),
    [
        ("write_private_file", OSError(errno.ENOSPC, "No space left on device")),
        ("sample_geometric", ImportError("opendp")),
        ("sample_geometric", FileNotFoundError(errno.ENOENT, "No such file", "libopendp.so")),
        ("prove_erasure", MemoryError()),
        ("prove_erasure", LatticeError(ErrorCode.UNSUPPORTED_VERSION, "version must be 1")),
    ],
)
def test_failure_of_the_environment_only_delays_an_erasure(
    node, gateway, commitment_id, monkeypatch, function_name, error
):
    secrets, segments = list_secrets(node), gateway.segments
    monkeypatch.setattr(segment_updates, function_name, Mock(side_effect=error))

    with closing(SellerState(node.data_directory)) as state, pytest.raises(type(error)):
        erase_selection(state, [7])

    assert gateway.audit_possession(segments) == RefusalCode.SUPERSEDED
    wait_until(lambda: gateway.segments != segments, "the node completes the erasure")
    wait_until(lambda: not count_stored_secrets(node.data_directory, secrets), "it has overwritten")
    assert (gateway.list_segment_ids(), gateway.audit_possession()) == ([commitment_id], True)


def test_update_that_an_older_exchange_rejects_is_sent_again(node, gateway, commitment_id):
    gateway.rejects_updates = True
    with node.open_clinic() as clinic:
        erase_selection(clinic.state, [7])
        problem = wait_until(lambda: clinic.get_status().enrollment_problem, "it is rejected")
        assert "ask the operator" in problem
        assert clinic.get_status().is_erasure_pending
        assert gateway.audit_possession() == RefusalCode.SUPERSEDED

        gateway.rejects_updates = False

        status = clinic.wait_for_listing(300)
    assert (status.listed_count, status.enrollment_problem) == (2_999, None)
    assert gateway.audit_possession() is True


def test_damaged_update_ends_its_segment_and_is_not_sent(node, gateway, commitment_id):
    node.kill()
    with node.open_clinic() as clinic:
        erase_selection(clinic.state, [7])
        path = SegmentFiles(clinic.state, 1).get_update_path(1)
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
        gateway.rejects_updates = True

        node.start()

        problem = wait_until(lambda: clinic.get_status().enrollment_problem, "it has a problem")
    assert problem == "segment 1 ended: its files are damaged"
    wait_until(lambda: gateway.commitment_id is None, "it is delisted")
    assert not any(bytes(content) in frame for frame in gateway.frames)


def test_missing_update_ends_its_segment(node, gateway, commitment_id):
    node.kill()
    with node.open_clinic() as clinic:
        erase_selection(clinic.state, [7])
        SegmentFiles(clinic.state, 1).get_update_path(1).unlink()

        node.start()

        problem = wait_until(lambda: clinic.get_status().enrollment_problem, "it has a problem")
    assert problem == "segment 1 ended: its files are damaged"
    wait_until(lambda: gateway.commitment_id is None, "it is delisted")


def count_padded_rows(state, session):
    request = msgspec.structs.replace(session.request, sampling_rate=1.0)
    session = msgspec.structs.replace(session, request=request)
    trainer = Trainer(session, SCHEMA, RecordStore(state, SCHEMA), os.urandom)
    return sum(len(rows.weights) for rows in trainer.sample_batch())


def test_erased_batch_costs_no_other_batch_its_evidence(node, gateway):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        labels = (np.arange(2_000) < 20).astype(int)  # Class 1 waits for the second segment.
        add_new_records(clinic.state, 2_000, seed=1, labels=labels, patients=np.arange(2_000))
        clinic.request_commit()
        gateway.enroll_node(1)
        add_new_records(clinic.state, 9_000, seed=2, patients=np.arange(1_000, 10_000))
        clinic.request_commit()
        table_id = gateway.enroll_node(2)
        _, credited_count = gateway.list_credited_counts()

        report = erase_selection(clinic.state, batch_numbers=[1])

        assert (report.erased_count, report.ended_segments, report.warnings) == (2_000, (), ())
        assert clinic.wait_for_listing(300).listed_count == 9_000
        assert gateway.list_credited_counts() == [0, pytest.approx(credited_count, rel=0.05)]
        assert (clinic.plan_commit().action, gateway.audit_possession()) == ("none", True)
        gateway.send_request(build_open_request(table_id))
        (session,) = clinic.state.get_all(TrainingSession)
        trained_labels = RecordStore(clinic.state, SCHEMA).select_labels(session.batch_ids)
        assert (trained_labels >= 0).sum() == 9_000

        # A step's duration must not depend on a patient who has returned from the erased batch.
        padded_count = count_padded_rows(clinic.state, session)
        erase_selection(clinic.state, patient_ids=["1000"])
        assert count_padded_rows(clinic.state, session) == padded_count


@pytest.mark.usefixtures("separate_batches")
def test_withdrawn_batch_reports_the_other_records_that_it_delists(node, gateway):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        add_new_records(clinic.state, 100, seed=1, patients=np.arange(100))
        add_new_records(clinic.state, 3_000, seed=2, patients=np.arange(3_000))
        clinic.request_commit()
        gateway.enroll_node(1)

        request = {"batch_numbers": [1], "withdraws_evidence": True}
        dry_run = erase_selection(clinic.state, is_dry_run=True, **request)
        report = erase_selection(clinic.state, **request)

        assert clinic.plan_commit().listed_count == report.relistable_count == 2_900
    assert (report, report.delisted_count) == (dry_run, 3_000)
    assert "covers batch" in report.warnings[0]
    assert report.warnings[-1].startswith("100 records of later batches")


@pytest.mark.parametrize("label", [0, 1])
def test_correction_updates_the_segments_whether_or_not_it_changes_a_label(state, label):
    add_selection(state, np.arange(100))

    correct_by_sheet(state, record_id=[7], label=[label])

    assert state.get_settings().erasure_count == 1


@pytest.mark.parametrize("is_file_missing", [False, True])
def test_damaged_segment_ends_and_the_record_is_erased_anyway(
    node, gateway, commitment_id, is_file_missing
):
    secrets = list_secrets(node)
    if is_file_missing:
        (node.data_directory / "commitments/1/row_indices.bin").unlink()
    else:
        with (node.data_directory / "records" / "rows.bin").open("r+b") as file:
            file.write(bytes(16))

    with node.open_clinic() as clinic:
        assert erase_selection(clinic.state, [7]).ended_segments == (1,)
        assert "damaged" in clinic.wait_for_listing(300).enrollment_problem

    assert (gateway.commitment_id, count_stored_secrets(node.data_directory, secrets)) == (None, 0)


def test_corrected_label_is_trained_on_and_costs_nothing(node, gateway, commitment_id):
    spending, listed_id = gateway.checkpoint.spending, gateway.commitment_id
    with node.open_clinic() as clinic:
        with pytest.raises(LatticeError, match="correct-records"):
            add_selection(clinic.state, [7], labels=1 - LABELS[[7]])

        report = correct_by_sheet(clinic.state, record_id=[7], label=1 - LABELS[[7]])

        assert report.relabelled_count == 1
        assert clinic.wait_for_listing(300).commitment_id not in (None, listed_id)
        store = RecordStore(clinic.state, SCHEMA)
        assert np.flatnonzero(
            store.select_labels(list_batch_ids(clinic.state)) != LABELS
        ).tolist() == [7]
        np.testing.assert_array_equal(store.map_rows(), ROWS)
    assert (gateway.audit_possession(), gateway.checkpoint.spending) == (True, spending)


@pytest.mark.parametrize("withdraws", [False, True])
@pytest.mark.parametrize("segment_count", [1, 2])
def test_erased_batch_leaves_the_listing_and_the_reported_budget(
    node, gateway, segment_count, withdraws
):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        add_selection(clinic.state, np.arange(3_000))
        Accountant(clinic.state).charge_batches({1: compute_gaussian_curve(0.5)}, "pilot")
        if segment_count == 2:
            clinic.request_commit()
            gateway.enroll_node(1)
        add_new_records(clinic.state, 7_000, seed=2)
        clinic.request_commit()
        gateway.send_request(build_open_request(gateway.enroll_node(segment_count)))

        report = erase_selection(clinic.state, batch_numbers=[1], withdraws_evidence=withdraws)

        assert report.ended_segments == ((1,) if withdraws else ())
        assert clinic.wait_for_listing(300).listed_count == 7_000 * (segment_count > withdraws)
        expected = clinic.list_budgets()[1]
        spent_budget = Accountant(clinic.state).get_budget()
    budget = gateway.wait_for_heartbeat(
        lambda item: item.budget.pilot_rho == expected.pilot_rho
    ).budget
    assert (budget.sketch_rho, budget.spent_epsilon) == (
        expected.sketch_rho,
        max(map(spent_budget.compute_spent_epsilon, (1, 2))),
    )
    assert len(gateway.segments) == segment_count - withdraws
    assert (gateway.send_request(build_round_request(0)) == RefusalCode.UNKNOWN_PILOT) == withdraws
