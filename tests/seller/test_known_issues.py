"""Open bugs of the clinic's node. Each test asserts the right behavior."""

import os

import numpy as np
import pytest

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.releases.trainer import Trainer
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.documents import TrainingSession
from lattice_exchange.seller.state.sketch_accountant import SketchAccountant
from tests.seller.harness import (
    FEATURES,
    SCHEMA,
    add_new_records,
    add_selection,
    correct_by_sheet,
    erase_selection,
    list_batch_ids,
    list_budget_numbers,
    release_counts,
)
from tests.seller.records.test_appends import clinic  # noqa: F401 (a fixture)
from tests.seller.records.test_exports import run_pilot
from tests.seller.test_migration import open_migrated_state


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="the copies share no token")
@pytest.mark.parametrize(
    "features",
    [np.rint(FEATURES[:100] / 0.73) * 0.73, FEATURES[:100, ::-1]],
    ids=["coarse export", "new embedding"],
)
def test_erased_images_under_new_ids_are_refused(state, features):
    add_selection(state, np.arange(1_000))
    erase_selection(state, np.arange(100))

    with pytest.raises(LatticeError):
        add_selection(state, np.arange(100), features=features, record_id=np.arange(100) + 5_000)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a count has read it as a unit")
def test_move_to_a_new_patient_that_only_counts_have_read_withholds_nobody(state):
    add_selection(state, np.arange(4), patients=list("AABB"))
    release_counts(state)
    correct_by_sheet(state, record_id=[0], patient_id=["mistyped"])
    Accountant(state).charge_unit_counts(list_batch_ids(state))

    correct_by_sheet(state, record_id=[0], patient_id=["A"])

    assert list_budget_numbers(state) == [1, 1, 1, 1]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="earlier formats kept no spelling")
def test_erasure_right_after_an_upgrade_spares_another_spelling(tmp_path):
    with open_migrated_state(tmp_path / "data", [[(0, "007", True), (1, "7", True)]]) as state:
        assert erase_selection(state, patient_ids=["7"]).erased_count == 1


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="format 1 marked no erased patient")
def test_upgrade_completes_an_erasure_of_format_1(tmp_path):
    first, second = [(0, "", True)], [(0, "erased", False), (1, "erased", False), (2, "B", True)]

    with open_migrated_state(tmp_path / "data", [first, second]) as state:
        assert erase_selection(state, patient_ids=["erased"], is_dry_run=True).erased_count == 0


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="no noisy size counts them")
def test_padding_covers_patients_who_return_from_an_erased_export(clinic, gateway):  # noqa: F811
    state, patients = clinic.state, np.arange(5_000)
    add_new_records(state, 3_000, seed=1, patients=patients[:3_000])
    export_id = add_new_records(state, 2_000, seed=2, patients=patients[3_000:]).batch_id
    SketchAccountant(state).commit_batches([], list_batch_ids(state)[0])
    erase_selection(state, batch_ids=[export_id])
    clinic.request_commit()
    table_id = gateway.enroll_node(1)
    add_new_records(state, 2_000, seed=3, patients=patients[3_000:])
    SketchAccountant(state).commit_batches(list_batch_ids(state))
    run_pilot(gateway, table_id, "pilot-1")

    (session,) = state.get_all(TrainingSession)
    sampler = Trainer(session, SCHEMA, RecordStore(state, SCHEMA), os.urandom)._sampler

    assert sampler.padded_unit_count >= len(patients)
