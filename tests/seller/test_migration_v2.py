"""In a directory of format 2, no erasure follows a wrong merge, and an export repairs it."""

import tarfile
from contextlib import ExitStack, closing
from pathlib import Path

import numpy as np
import pytest

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.seller.records.recovery import recover_store
from lattice_exchange.seller.state.database import SellerState
from tests.seller.crash_images import CrashRecorder, restore_image
from tests.seller.harness import FEATURES, add_selection, erase_selection
from tests.seller.test_identity import list_budget_ids, list_stored_indices
from tests.seller.write_format_2_directories import (
    BASE_62_IDS,
    INCOMPLETE_FEATURES,
    INDICES,
    MISREAD_IDS,
    OUTLIER_FEATURES,
    UNSCALED_FEATURES,
    add_unscaled_records,
)


@pytest.fixture
def open_directory(tmp_path):
    with tarfile.open(Path(__file__).with_name("format_2_directories.tar.xz")) as archive:
        image = {item.name: archive.extractfile(item).read() for item in archive if item.isfile()}
    restore_image(tmp_path, image)
    with ExitStack() as stack:
        yield lambda name: stack.enter_context(closing(SellerState(tmp_path / name / "data")))


def test_erasure_does_not_follow_a_rounded_id(open_directory):
    state = open_directory("rounded_ids")

    report = erase_selection(state, patient_ids=["1003"])

    assert report.erased_count == 2
    assert report.warnings[0].startswith("38 records stay stored")
    assert add_selection(state, [150, 151], patients=["1004", "new"]).erased_count == 0


def test_exact_export_separates_the_patients_of_a_rounded_id(open_directory):
    state = open_directory("rounded_ids")
    erase_selection(state, patient_ids=["1003", "1052"])

    report = add_selection(state, INDICES[:120], patients=1_000 + INDICES[:120] // 2)

    assert (report.record_count, list_budget_ids(state)[8:100]) == (18, [1] * 92)
    erasure = erase_selection(state, patient_ids=["1045", "1051"])
    assert (erasure.erased_count, erasure.remaining_count, erasure.warnings) == (4, 112, ())


@pytest.mark.parametrize("patient_id", ["first", "second", "THIRD"])
def test_successive_corrections_remain_one_patient(open_directory, patient_id):
    state = open_directory("corrected_ids")

    assert erase_selection(state, patient_ids=[patient_id]).erased_count == 4


def test_ids_that_differ_in_case_are_separated_before_an_erasure(open_directory):
    state = open_directory("cased_ids")
    with pytest.raises(LatticeError, match="2 matching records may be another patient's"):
        erase_selection(state, patient_ids=["0015eQxA"])
    with pytest.raises(LatticeError, match="first add the earlier files"):
        add_selection(state, INDICES[62:124], patients=BASE_62_IDS)

    add_selection(state, INDICES[:62], patients=BASE_62_IDS)

    for patient_id in ("0015eQxA", "0015eQxb"):
        assert erase_selection(state, patient_ids=[patient_id]).erased_count == 1
    report = add_selection(state, INDICES[62:124], patients=BASE_62_IDS)
    assert (report.erased_count, report.record_count, set(list_budget_ids(state))) == (4, 58, {1})


def test_records_that_shared_tokens_are_separated(open_directory):
    state = open_directory("trial_file")

    assert erase_selection(state, patient_ids=["50"]).erased_count == 1
    assert add_unscaled_records(state, np.arange(200, 3_000)).record_count == 2_800
    report = add_selection(
        state, INDICES, features=UNSCALED_FEATURES[:200].round(4), patients=INDICES
    )
    assert (report.record_count, report.known_count, report.erased_count) == (0, 199, 1)


def test_id_that_was_misread_keeps_its_budget_and_its_erasure(open_directory):
    state = open_directory("misread_ids")
    patient_ids = list(MISREAD_IDS)
    assert erase_selection(state, patient_ids=patient_ids, is_dry_run=True).erased_count == 2

    report = add_selection(state, [3, 4, 5], patients=patient_ids)

    assert (report.erased_count, list_budget_ids(state)) == (1, [1] * 5)
    erasure = erase_selection(state, patient_ids=patient_ids)
    assert (erasure.erased_count, erasure.unmatched_count) == (4, 0)


def test_clinic_can_confirm_that_two_ids_were_rightly_merged(open_directory):
    state = open_directory("merged_charts")
    assert "--merge-patients" in erase_selection(state, patient_ids=["A1"]).warnings[0]
    assert add_selection(state, [2, 3], patients=["M", "B"]).erased_count == 1

    add_selection(state, [0, 1], {"merges_patients": True}, patients=["M", "M"])

    assert list_stored_indices(state) == [3]


def test_export_separates_records_that_share_a_missing_value_code(open_directory):
    state = open_directory("missing_values")

    report = add_selection(
        state, np.arange(400), features=INCOMPLETE_FEATURES[:400], patients=np.arange(400)
    )

    assert (report.known_count, report.record_count, report.linked_count) == (200, 200, 0)
    assert erase_selection(state, patient_ids=["0", "20"]).erased_count == 2
    assert (
        add_selection(
            state, [400], features=INCOMPLETE_FEATURES[[400]], patients=[400]
        ).record_count
        == 1
    )


def test_records_that_share_some_tokens_are_not_stored_twice(open_directory):
    state = open_directory("moderate_outliers")

    report = add_selection(state, INDICES, features=OUTLIER_FEATURES, patients=INDICES)

    assert (report.known_count, report.linked_count) == (200, 0)


def test_erased_record_with_a_common_token_stays_blocked(open_directory):
    state = open_directory("erased_missing_value")

    report = add_selection(state, INDICES, features=INCOMPLETE_FEATURES[:200].round(4))

    assert report.record_count == 0


def test_index_that_a_full_disk_truncated_opens(open_directory):
    state = open_directory("corrected_ids")
    (path,) = state.directory.glob("records/index-*/token_scaling.npy")
    path.write_bytes(path.read_bytes()[:-8])

    report = add_selection(
        state, [0, 4], features=FEATURES[[0, 4]].round(5), patients=["third", "B"]
    )

    assert (report.known_count, report.record_count) == (1, 1)


def test_migration_survives_a_crash_at_any_step(open_directory, tmp_path):
    state = open_directory("rounded_ids")
    recorder = CrashRecorder(state)
    with recorder.record_steps():
        recover_store(state)

    for image in recorder.images:
        restore_image(tmp_path / "crashed", image)
        with closing(SellerState(tmp_path / "crashed")) as crashed:
            assert erase_selection(crashed, patient_ids=["1003"]).erased_count == 2
