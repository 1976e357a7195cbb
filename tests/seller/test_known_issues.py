"""Open bugs in a clinic's records. Each test asserts the right behavior."""

import os

import numpy as np
import pytest

from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.trainer import Trainer
from lattice_exchange.seller.state.documents import TrainingSession
from tests.seller.harness import (
    SCHEMA,
    add_new_records,
    add_selection,
    build_open_request,
    erase_selection,
)


@pytest.mark.xfail(
    raises=AssertionError,
    strict=False,
    reason="under 129 erased rows rarely cross the noisy threshold",
)
def test_small_class_loses_its_weight_when_it_is_erased(node, gateway):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        add_selection(clinic.state, np.arange(3_000), labels=(np.arange(3_000) < 110).astype(int))
        clinic.request_commit()
        gateway.enroll_node()
        credited_counts = gateway.list_credited_counts()

        erase_selection(clinic.state, np.arange(110))
        clinic.wait_for_listing(300)

    assert gateway.list_credited_counts() < credited_counts


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="training reads only the batches of listed segments"
)
def test_purchase_trains_on_later_records_of_listed_patients(node, gateway):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        state, patients = clinic.state, np.arange(3_000) // 2
        add_new_records(state, 3_000, seed=1, patients=patients)
        clinic.request_commit()
        table_id = gateway.enroll_node()
        add_new_records(state, 12_000, seed=2, patients=np.tile(patients, 4))
        clinic.request_commit()

        gateway.send_request(
            build_open_request(
                table_id, purpose="training", sampling_rate=1.0, noise_multiplier=30.0
            )
        )
        (session,) = state.get_all(TrainingSession)
        trainer = Trainer(session, SCHEMA, RecordStore(state, SCHEMA), os.urandom)

    assert sum(rows.record_counts.sum() for rows in trainer.sample_batch()) > 10_000
