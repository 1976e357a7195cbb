"""An erasure or a lower ceiling ends exactly the releases that read the affected records."""

import os

import msgspec
import numpy as np
import pytest

from lattice_exchange.privacy.accounting import compute_gaussian_curve
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.seller_messages import RefusalCode
from lattice_exchange.protocol.gateway.training_messages import TrainingUpdate
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.segment_store import find_segment_rows
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.documents import TrainingSession
from lattice_exchange.seller.state.locks import get_writer_lock
from testing.waiting import wait_until
from tests.seller.harness import (
    LABELS,
    SCHEMA,
    add_new_records,
    add_selection,
    build_open_request,
    build_round_request,
    correct_by_sheet,
    erase_selection,
    list_batch_ids,
)


@pytest.fixture
def clinic(node, gateway):
    """The clinic of a connected node, which will have no record of the schema's third class."""
    gateway.schema = msgspec.structs.replace(SCHEMA, class_names=("0", "1", "2"))
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        yield clinic


def test_second_withdrawal_ends_no_unrelated_segment(clinic, gateway):
    for number, row_counts in enumerate([(2_000, 2_001), (7_000,)], 1):
        for row_count in row_counts:
            add_new_records(clinic.state, row_count, seed=row_count)
        clinic.request_commit()
        gateway.enroll_node(number)

    reports = [
        erase_selection(clinic.state, batch_numbers=[i], withdraws_evidence=True) for i in (1, 1, 2)
    ]

    assert [report.ended_segments for report in reports] == [(1,), (), ()]
    assert not any("no segment remains" in warning for warning in reports[0].warnings)
    assert clinic.wait_for_listing(300).listed_count == 7_000


def test_withdrawal_ends_the_segment_with_the_relabelled_records(clinic, gateway):
    add_selection(clinic.state, np.arange(3_000), labels=np.append([2] * 20, LABELS[20:]))
    clinic.request_commit()
    gateway.enroll_node(1)
    correct_by_sheet(clinic.state, record_id=np.arange(20), label=LABELS[:20])
    add_new_records(clinic.state, 7_000, seed=2)
    clinic.request_commit()
    gateway.enroll_node(2)

    report = erase_selection(clinic.state, batch_numbers=[1], withdraws_evidence=True)

    assert report.ended_segments == (1, 2)


def test_relabelled_records_are_not_counted_as_listed(node, commitment_id):
    with node.open_clinic() as clinic:
        correct_by_sheet(clinic.state, record_id=np.arange(500), label=1 - LABELS[:500])

        for counts in (clinic.get_status(), clinic.plan_commit()):
            assert (counts.listed_count, counts.buffered_count, counts.left_out_count) == (
                2_500,
                0,
                500,
            )


@pytest.mark.parametrize("answer_state", ["stored", "paid"])
def test_unsent_sketch_is_replaced_after_an_erasure(node, gateway, answer_state):
    node.start()
    manifest_hash = messages.hash_manifest(gateway.wait_for_manifest(1))
    challenge, counter = (
        messages.EnrollmentChallenge(manifest_hash, os.urandom(32)),
        gateway.checkpoint.counter,
    )
    with node.open_clinic() as clinic:
        with get_writer_lock(node.data_directory):  # The proof waits for it.
            reply = gateway.start_request(challenge)
            wait_until(lambda: gateway.checkpoint.counter > counter, "the verdict is paid for")
            if answer_state == "stored":
                clinic.update_policy(paused=True)
            else:
                gateway.stores_checkpoints = False
        assert isinstance(reply.result(), RefusalCode)

        erase_selection(clinic.state, np.arange(100))
        clinic.update_policy(paused=False)
        gateway.stores_checkpoints = True

        assert gateway.send_request(challenge) == RefusalCode.UNKNOWN_COMMITMENT
        gateway.enroll_node(2)
        assert not find_segment_rows(RecordStore(clinic.state, SCHEMA), "verified")[:100].any()
    assert gateway.sketch.header.rho == (0.25 if answer_state == "stored" else 0.03)


def test_unsent_training_update_is_computed_again_after_an_erasure(node, gateway, commitment_id):
    gateway.send_request(build_open_request(commitment_id))
    gateway.stores_checkpoints = False
    assert gateway.send_request(build_round_request(0)) == RefusalCode.UNAVAILABLE
    with node.open_clinic() as clinic:
        (session,) = clinic.state.get_all(TrainingSession)
        erase_selection(clinic.state, [7])
        gateway.stores_checkpoints = True

        update = gateway.send_request(build_round_request(0))

        assert isinstance(update, TrainingUpdate)
        assert update != TrainingUpdate(session.latest_update)
        erase_selection(clinic.state, [8])
        assert gateway.send_request(build_round_request(0)) == update


def test_patients_over_a_lowered_ceiling_are_not_sketched_again(clinic, gateway):
    add_new_records(clinic.state, 3_000, seed=1, patients=np.arange(3_000))
    clinic.request_commit()
    gateway.enroll_node(1)
    Accountant(clinic.state).charge_batches(
        {list_batch_ids(clinic.state)[0]: compute_gaussian_curve(0.6)}, "pilot"
    )
    clinic.set_ceiling(5)

    add_new_records(clinic.state, 11_000, seed=2, patients=np.arange(11_000))
    clinic.request_commit()
    gateway.enroll_node(2)

    status = clinic.get_status()
    assert (status.listed_count, status.left_out_count) == (11_000, 3_000)
