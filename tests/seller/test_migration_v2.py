"""In a directory of format 2, no erasure follows a wrong merge, and the clinic can repair it."""

from contextlib import closing

import numpy as np
import pytest

from lattice_exchange.migrations.seller.directory import migrate_data_directory
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.seller.state.database import SellerState
from tests.seller.crash_images import restore_image
from tests.seller.harness import (
    FEATURES,
    add_selection,
    assign_selection,
    correct_by_sheet,
    declare_distinct,
    erase_selection,
    list_budget_numbers,
    list_stored_indices,
)
from tests.seller.test_migration import record_migration_images
from tests.seller.write_format_2_directories import (
    BASE_62_IDS,
    INCOMPLETE_FEATURES,
    INDICES,
    MISREAD_IDS,
    OUTLIER_FEATURES,
    UNSCALED_FEATURES,
    add_unscaled_records,
)


def test_erasure_does_not_follow_a_rounded_id(open_directory):
    state = open_directory("rounded_ids")
    assert erase_selection(state, patient_ids=["1003", "1052"]).erased_count == 2

    assign_selection(state, INDICES[:120], patients=1_000 + INDICES[:120] // 2)
    report = add_selection(state, INDICES[:120], patients=1_000 + INDICES[:120] // 2)

    assert report.record_count == 18
    erasure = erase_selection(state, patient_ids=["1045", "1051"])
    assert (erasure.erased_count, erasure.remaining_count, erasure.warnings) == (4, 112, ())


@pytest.mark.parametrize("patient_id", ["first", "second", "THIRD"])
def test_successive_corrections_remain_one_patient(open_directory, patient_id):
    state = open_directory("corrected_ids")

    assert erase_selection(state, patient_ids=[patient_id]).erased_count == 4


def test_clinic_separates_ids_that_differ_only_in_case(open_directory):
    state = open_directory("cased_ids")
    assign_selection(state, INDICES[:62], patients=BASE_62_IDS)
    with pytest.raises(LatticeError, match="25 patient IDs differ"):
        add_selection(state, INDICES[62:124], patients=BASE_62_IDS)

    options = declare_distinct(state, patient_id=BASE_62_IDS)
    correct_by_sheet(state, **options, record_id=INDICES[:62], patient_id=BASE_62_IDS)

    for patient_id in ("0015eQxA", "0015eQxb"):
        assert erase_selection(state, patient_ids=[patient_id]).erased_count == 1
    report = add_selection(state, INDICES[62:124], patients=BASE_62_IDS)
    assert (report.erased_count, report.record_count) == (4, 58)
    assert set(list_budget_numbers(state)) == {1}


def test_records_that_shared_tokens_are_separate(open_directory):
    state = open_directory("trial_file")
    arrays = {"features": UNSCALED_FEATURES[:200], "patients": INDICES}

    assert assign_selection(state, INDICES, **arrays).remaining_count == 0
    assert erase_selection(state, patient_ids=["50"]).erased_count == 1
    assert add_unscaled_records(state, np.arange(3_000)).record_count == 2_800


def test_erased_patient_whose_id_was_misread_stops_a_cumulative_export(open_directory):
    state = open_directory("misread_ids")
    assign_selection(state, [0, 1, 2], patients=list(MISREAD_IDS))
    correct_by_sheet(state, record_id=[0, 1, 2], patient_id=list(MISREAD_IDS))

    with pytest.raises(LatticeError, match="1 patient IDs have a record of an erased patient"):
        add_selection(state, INDICES[:6], patients=2 * list(MISREAD_IDS))
    assert erase_selection(state, patient_ids=list(MISREAD_IDS)).erased_count == 2


def test_ids_that_one_id_replaced_are_separate_patients(open_directory):
    state = open_directory("merged_charts")

    erase_selection(state, patient_ids=["A1"])

    assert list_stored_indices(state) == [1]


@pytest.mark.parametrize(
    ("name", "features"),
    [("missing_values", INCOMPLETE_FEATURES), ("moderate_outliers", OUTLIER_FEATURES)],
)
def test_records_with_common_tokens_get_their_own_ids(open_directory, name, features):
    state = open_directory(name)

    report = assign_selection(state, INDICES, features=features[:200], patients=INDICES)

    assert (report.record_id_count, report.remaining_count) == (200, 0)
    assert erase_selection(state, record_ids=["0", "20"]).erased_count == 2


def test_erased_record_with_a_common_token_stays_blocked(open_directory):
    state, options = open_directory("erased_missing_value"), {"has_only_new_records": True}

    with pytest.raises(LatticeError, match="resembles an erased record"):
        add_selection(state, [0], options, features=INCOMPLETE_FEATURES[:1].round(4))


def test_index_that_a_full_disk_truncated_opens(open_directory, tmp_path):
    (path,) = tmp_path.glob("corrected_ids/data/records/index-*/token_scaling.npy")
    path.write_bytes(path.read_bytes()[:-8])
    state = open_directory("corrected_ids")

    assign_selection(state, INDICES[:4], patients=["third"] * 4)
    report = add_selection(
        state, [0, 4], features=FEATURES[[0, 4]].round(5), patients=["third", "B"]
    )

    assert (report.known_count, report.record_count) == (1, 1)


def test_migration_survives_a_crash_at_any_step(open_directory, tmp_path):
    for image in record_migration_images(tmp_path / "rounded_ids" / "data"):
        restore_image(tmp_path / "crashed", image)
        migrate_data_directory(tmp_path / "crashed")
        with closing(SellerState(tmp_path / "crashed")) as crashed:
            assert erase_selection(crashed, patient_ids=["1003"]).erased_count == 2
