"""What a node sends and lists after the exchange has lost its latest segment."""

import pytest
from msgspec.structs import replace

from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.seller_channel import RefusedError
from lattice_exchange.protocol.gateway.training_messages import (
    GetPilotCopy,
    ListPilotCopies,
    PilotCopy,
    PilotCopyList,
)
from lattice_exchange.seller.state.segments import list_offered_references
from tests.seller.harness import (
    add_new_records,
    build_open_request,
    build_round_request,
    erase_selection,
)


class RestoredVersions(dict):
    """Makes the gateway refuse an update whose previous version it lacks."""

    def __missing__(self, version_id):
        raise RefusedError(messages.RefusalCode.UNKNOWN_COMMITMENT)


def refuse_unknown_versions(gateway, monkeypatch):
    publish_listing = gateway._publish_listing

    def publish_known_segments(request):
        if any(reference.version_id not in gateway.versions for reference in request.segments):
            raise RefusedError(messages.RefusalCode.UNKNOWN_COMMITMENT)
        return publish_listing(request)

    monkeypatch.setattr(gateway, "_publish_listing", publish_known_segments)


@pytest.mark.parametrize("withdraws_evidence", [False, True])
def test_paused_node_replaces_a_restored_commitment(
    node, gateway, commitment_id, monkeypatch, withdraws_evidence
):
    restored_state = gateway.commitment_id, gateway.segments, dict(gateway.versions)

    with node.open_clinic() as clinic:
        add_new_records(clinic.state, 9_000, seed=2)
        clinic.request_commit()
        gateway.enroll_node(2)
        if withdraws_evidence:
            erase_selection(clinic.state, batch_numbers=[1], withdraws_evidence=True)
        clinic.update_policy(paused=True)
        clinic.wait_for_listing(300)
        node.kill()
        final_segments, final_versions = gateway.segments, gateway.versions
        gateway.commitment_id, gateway.segments, gateway.versions = restored_state
        gateway.rejects_updates = True  # It lacks the version that they follow.
        refuse_unknown_versions(gateway, monkeypatch)
        offered_count = len(gateway.manifests)

        node.start()

        gateway.wait_for_heartbeat(lambda _: gateway.commitment_id != restored_state[0])
        assert gateway.segments == (() if withdraws_evidence else restored_state[1])
        assert (len(gateway.manifests), gateway.heartbeat.is_enrolling) == (offered_count, False)

        node.kill()
        gateway.versions, gateway.rejects_updates = final_versions, False
        clinic.update_policy(paused=False)
        node.start()
        gateway.wait_for_heartbeat(
            lambda heartbeat: heartbeat.commitment_id and gateway.segments == final_segments
        )


def test_paused_node_lists_an_erasure_while_a_later_segment_is_lost(
    node, gateway, commitment_id, monkeypatch
):
    restored_state = gateway.commitment_id, gateway.segments, dict(gateway.versions)
    with node.open_clinic() as clinic:
        add_new_records(clinic.state, 9_000, seed=2)
        clinic.request_commit()
        gateway.enroll_node(2)
        clinic.update_policy(paused=True)
        clinic.wait_for_listing(300)
        node.kill()
        gateway.commitment_id, gateway.segments, gateway.versions = restored_state
        refuse_unknown_versions(gateway, monkeypatch)
        monkeypatch.setattr(gateway, "versions", RestoredVersions(gateway.versions))
        node.start()
        gateway.wait_for_heartbeat(lambda _: gateway.commitment_id != restored_state[0])

        erase_selection(clinic.state, patient_ids=["unknown"])
        status = clinic.wait_for_listing(120, includes_enrollment=False)

        assert gateway.segments == list_offered_references(clinic.state)[:1] != restored_state[1]
        assert (status.commitment_id, status.has_pending_request) == (gateway.commitment_id, True)


def test_node_offers_a_lost_segment_with_its_receipt(node, gateway, commitment_id, monkeypatch):
    assert gateway.offered_receipt == b""
    node.kill()
    gateway.commitment_id, gateway.segments, gateway.versions = None, (), RestoredVersions()
    gateway.delisted_id, offered_count = "", len(gateway.manifests)
    refuse_unknown_versions(gateway, monkeypatch)

    node.start()

    gateway.wait_for_heartbeat(lambda _: len(gateway.manifests) > offered_count)
    assert gateway.offered_receipt == b"receipt"


def test_node_keeps_only_its_own_pilots_and_drops_withdrawn_ones(node, gateway, commitment_id):
    request = build_open_request(commitment_id)
    copy = PilotCopy(request.pilot_id, commitment_id, b"result")
    gateway.send_request(request)
    assert gateway.send_request(copy) == messages.RefusalCode.UNKNOWN_PILOT
    gateway.send_request(build_round_request(0))
    gateway.send_request(copy)

    assert gateway.send_request(ListPilotCopies()) == PilotCopyList((copy.pilot_id,))
    assert gateway.send_request(GetPilotCopy(copy.pilot_id)) == copy
    later_copy = PilotCopy(copy.pilot_id, commitment_id, b"later", generation_count=3)
    for item in (later_copy, copy):
        gateway.send_request(item)
    assert gateway.send_request(ListPilotCopies()).generation_counts == {copy.pilot_id: 3}
    assert gateway.send_request(GetPilotCopy(copy.pilot_id)) == later_copy

    with node.open_clinic() as clinic:
        erase_selection(clinic.state, batch_numbers=[1], withdraws_evidence=True)

    assert gateway.send_request(ListPilotCopies()) == PilotCopyList(())
    assert gateway.send_request(GetPilotCopy(copy.pilot_id)) == messages.RefusalCode.UNKNOWN_PILOT


def test_clinic_that_retired_on_release_0_2_0_relists_after_a_restore(node, gateway, commitment_id):
    def restart_with_retired_listing():
        gateway.commitment_id, gateway.segments, gateway.delisted_id = None, (), commitment_id
        node.start()
        gateway.wait_for_heartbeat(lambda _: True)

    with node.open_clinic() as clinic:
        clinic.retire_listing()
        clinic.wait_for_listing(300)
        node.kill()
        clinic.state.put_document(replace(clinic.state.get_listing(), replaced_ids=set()))
        restart_with_retired_listing()
        clinic.request_commit()
        assert clinic.wait_for_listing(300).commitment_id not in (None, commitment_id)
        node.kill()

        restart_with_retired_listing()

        assert clinic.get_status().enrollment_problem is None
        gateway.wait_for_heartbeat(lambda _: gateway.commitment_id is not None)
