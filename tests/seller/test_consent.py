"""What a clinic's node reports about its policy and size, and which audits it answers."""

import numpy as np
import pytest

from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.seller_channel import decode_frame
from lattice_exchange.protocol.gateway.seller_messages import RefusalCode
from lattice_exchange.protocol.gateway.training_messages import TrainingUpdate
from lattice_exchange.seller.state.documents import Batch
from testing.cli import run_lattice_json
from testing.waiting import wait_until
from tests.seller.harness import (
    LABELS,
    assign_selection,
    build_open_request,
    build_round_request,
    erase_selection,
)

AUDIT_ID = "outcome-1"


def list_heartbeats(frames):
    received = [messages.decode_message(decode_frame(frame).body) for frame in frames]
    return [message for message in received if isinstance(message, messages.Heartbeat)]


def test_policy_reaches_the_exchange_although_a_charge_is_unconfirmed(node, gateway, commitment_id):
    gateway.send_request(build_open_request(commitment_id))
    gateway.stores_checkpoints = False
    assert gateway.send_request(build_round_request(0)) == RefusalCode.UNAVAILABLE

    with node.open_clinic() as clinic:
        clinic.update_policy(approved_buyer_ids=["b1"])
        assert gateway.audit_possession() is True
        assert gateway.heartbeat.policy.approved_buyer_ids == ("b1",)

        clinic.update_policy(approved_buyer_ids=["b2"])
        gateway.wait_for_heartbeat(lambda heartbeat: heartbeat.policy.approved_buyer_ids == ("b2",))


def test_sequence_number_rises_with_each_change_across_restarts(node, gateway):
    node.start()
    for buyer_id in ("b1", "b2"):
        with node.open_clinic() as clinic:
            clinic.update_policy(approved_buyer_ids=[buyer_id])
        gateway.wait_for_heartbeat(lambda x, key=buyer_id: x.policy.approved_buyer_ids == (key,))
        node.restart()

    numbers = [item.sequence_number for item in dict.fromkeys(list_heartbeats(gateway.frames))]
    assert numbers == sorted(set(numbers))


def test_paused_clinic_answers_only_audits_and_a_restored_one_nothing(node, gateway, commitment_id):
    node.back_up_disk()
    with node.open_clinic() as clinic:
        clinic.update_policy(paused=True)

    assert gateway.send_request(build_open_request(commitment_id)) == RefusalCode.PAUSED
    gateway.send_request(build_open_request(commitment_id, AUDIT_ID))
    assert isinstance(gateway.send_request(build_round_request(0, AUDIT_ID)), TrainingUpdate)

    node.restore_disk(keeps_checkpoint_file=True)
    wait_until(lambda: gateway.channel is None, "the connection has closed")
    node.start()
    request = build_open_request(commitment_id, "outcome-2")
    assert gateway.send_request(request) == RefusalCode.PAUSED


def test_audit_round_waits_until_the_exchange_lists_an_erasure(node, gateway, commitment_id):
    gateway.send_request(build_open_request(commitment_id, AUDIT_ID))
    gateway.rejects_updates = True
    with node.open_clinic() as clinic:
        erase_selection(clinic.state, [0])

        assert gateway.send_request(build_round_request(0, AUDIT_ID)) == RefusalCode.UNAVAILABLE

        gateway.rejects_updates = False
        clinic.wait_for_listing(300)

    assert isinstance(gateway.send_request(build_round_request(0, AUDIT_ID)), TrainingUpdate)


def test_retirement_before_the_initial_file_outlasts_a_restart(node, gateway):
    initial_data_file = node.config.initial_data_file
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    node.kill()
    with node.open_clinic() as clinic:
        clinic.retire_listing()
    gateway.heartbeat = None

    node.start(initial_data_file=initial_data_file)

    assert not gateway.wait_for_heartbeat(lambda heartbeat: True).is_enrolling
    with node.open_clinic() as clinic:
        assert not clinic.state.get_listing().is_offered


def test_commit_undoes_a_retirement_before_the_initial_file(node, gateway):
    with node.open_clinic() as clinic:
        clinic.retire_listing()
    node.start()
    gateway.wait_for_heartbeat(lambda heartbeat: True)

    status = run_lattice_json("seller", "commit", "--no-wait", "--config", node.config_file)

    assert status["is_enrolling"]
    gateway.enroll_node()
    assert len(gateway.list_segment_ids()) == 1


@pytest.mark.parametrize("is_retired", [False, True])
def test_commit_can_be_repeated_until_the_initial_file_is_added(node, gateway, is_retired):
    renamed_file = node.data_file.rename(node.directory / "renamed.npz")
    if is_retired:
        with node.open_clinic() as clinic:
            clinic.retire_listing()
    node.start()
    gateway.wait_for_heartbeat(lambda heartbeat: not heartbeat.is_enrolling)
    arguments = ("seller", "commit", "--no-wait", "--config", node.config_file)
    run_lattice_json(*arguments)
    with node.open_clinic() as clinic:
        assert "invalid_file" in clinic.wait_for_listing(300).enrollment_problem
    renamed_file.rename(node.data_file)

    assert run_lattice_json(*arguments)["is_enrolling"]

    gateway.enroll_node()
    assert len(gateway.list_segment_ids()) == 1


def test_request_for_the_initial_file_commits_no_other_file(node, gateway):
    other_file = node.data_file.rename(node.directory / "other.npz")
    node.start()
    gateway.wait_for_heartbeat(lambda heartbeat: not heartbeat.is_enrolling)
    node.kill()
    run_lattice_json("seller", "commit", "--no-wait", "--config", node.config_file)
    run_lattice_json("seller", "add", other_file, "--config", node.config_file)

    node.start()

    with node.open_clinic() as clinic:
        wait_until(
            lambda: not clinic.state.get_settings().is_enrollment_requested, "the request ends"
        )
        assert [batch.is_committed for batch in clinic.state.get_all(Batch)] == [False]
    run_lattice_json("seller", "commit", "--no-wait", "--config", node.config_file)
    gateway.enroll_node()
    assert len(gateway.list_segment_ids()) == 1


def test_linking_patients_lowers_the_reported_unit_count(node, gateway, commitment_id):
    indices = np.arange(len(LABELS))

    with node.open_clinic() as clinic:
        assign_selection(clinic.state, indices, patient_id=indices // 2)

    opened = gateway.send_request(build_open_request(commitment_id, AUDIT_ID))
    assert opened.row_count == pytest.approx(len(LABELS) / 2, abs=500)  # 7 deviations of the noise.
    gateway.wait_for_heartbeat(lambda heartbeat: heartbeat.budget.unit_count == opened.row_count)
