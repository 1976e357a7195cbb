"""Unusual features and changed IDs neither merge records nor return erased ones."""

from contextlib import closing

import numpy as np
import pytest

from lattice_exchange.datasets.schema import build_schema
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.seller.records.changes.batch_removal import discard_batch
from lattice_exchange.seller.records.changes.id_links import link_ids
from lattice_exchange.seller.records.changes.ingestion import IngestionOptions, ingest_file
from lattice_exchange.seller.records.tokens import round_to_bfloat16
from tests.seller.harness import (
    FEATURES,
    LABELS,
    add_new_records,
    add_selection,
    correct_by_sheet,
    create_state,
    declare_distinct,
    erase_selection,
    list_stored_indices,
    read_stored_bytes,
    release_counts,
    sample_records,
    write_selection,
    write_sheet,
)
from tests.seller.write_format_2_directories import (
    UNSCALED_FEATURES,
    UNSCALED_SCHEMA,
    add_unscaled_records,
)

ALL_ROWS = np.arange(3_000)
INDICES = np.arange(200)


@pytest.mark.parametrize("first_row_count", [1, 5, 20])
@pytest.mark.parametrize("is_discarded", [False, True])
def test_small_first_file_merges_no_later_records(tmp_path, first_row_count, is_discarded):
    with closing(create_state(tmp_path / "data", UNSCALED_SCHEMA)) as state:
        batch_id = add_unscaled_records(state, ALL_ROWS[:first_row_count]).batch_id
        if is_discarded:
            discard_batch(state, batch_id)
        else:
            erase_selection(state, patient_ids=["0"])

        report = add_unscaled_records(state, ALL_ROWS[first_row_count:2_000])

        assert report.record_count == 2_000 - first_row_count
        assert erase_selection(state, patient_ids=["500"]).erased_count == 1
        indices = ALL_ROWS[first_row_count:]
        rounded = UNSCALED_FEATURES[indices].round(4)
        report = add_selection(state, indices, features=rounded, patients=indices)
        assert report.record_count == 1_000


@pytest.mark.parametrize("is_discarded", [False, True])
def test_first_file_in_another_unit_drops_no_later_records(state, is_discarded):
    features = 1_000 * (FEATURES[INDICES] + 3)
    batch_id = add_selection(state, INDICES, features=features, record_id=-1 - INDICES).batch_id
    if is_discarded:
        discard_batch(state, batch_id)

    report = add_selection(state, ALL_ROWS, {"clips_extreme_rows": not is_discarded})

    assert report.record_count == 3_000


def test_records_with_a_rare_large_feature_are_distinct_and_recognized(tmp_path):
    features = np.column_stack([FEATURES[:, 1:], 5_000 * (ALL_ROWS % 20 == 0)]).astype(np.float32)
    with closing(create_state(tmp_path / "data", build_schema(features, LABELS))) as state:
        assert add_selection(state, ALL_ROWS, features=features).record_count == 3_000

        source = write_selection(state, ALL_ROWS[::2], features=features[::2].round(5))

        assert erase_selection(state, sources=[source]).erased_count == 1_500


def test_rare_missing_value_code_merges_no_records(state):
    features = FEATURES.copy()
    features[:2, 3] = -9_999
    add_selection(state, ALL_ROWS, features=features, patients=ALL_ROWS)

    report = erase_selection(state, patient_ids=["0"])

    assert (report.erased_count, report.similar_count) == (1, 0)


UNRESOLVED_ROWS = pytest.mark.xfail(
    raises=LatticeError, strict=True, reason="the quantized rows of all records are nearly equal"
)


@pytest.mark.parametrize(
    ("scale", "decimal_count"), [(1, 1), (0.1, 2), pytest.param(0.01, 3, marks=UNRESOLVED_ROWS)]
)
def test_precise_export_of_coarsely_rounded_records_stores_nothing_again(
    state, scale, decimal_count
):
    precise = FEATURES[:1_100] * np.float32(scale)
    rounded = precise.astype(float).round(decimal_count)
    add_selection(state, ALL_ROWS[:1_000], features=rounded[:1_000])
    source = write_selection(state, ALL_ROWS[:500], features=precise[:500])
    assert erase_selection(state, sources=[source]).erased_count == 500

    for indices in np.split(ALL_ROWS[:1_000], 2):
        with pytest.raises(LatticeError, match=r"have the features of|may be a rounded export"):
            add_selection(state, indices, features=precise[indices], record_id=-1 - indices)
    report = add_selection(state, ALL_ROWS[:1_100], features=precise)

    assert (report.erased_count, report.known_count, report.record_count) == (500, 500, 100)


def test_no_bfloat16_copy_escapes_an_erasure(state):
    features, labels = sample_records(20_000, seed=2)
    add_new_records(state, 20_000, seed=2, features=features + 3, record_id=range(20_000))
    arrays = {"features": round_to_bfloat16(features + 3), "labels": labels}

    source = write_selection(state, [], **arrays, record_id=range(20_000))
    report = erase_selection(state, sources=[source])

    assert (report.unmatched_count, report.remaining_count) == (0, 0)


def test_restarted_record_ids_erase_nothing_at_a_site_with_an_offset(state):
    add_selection(state, INDICES, features=FEATURES[:200] + 2)
    arrays = {"features": FEATURES[150:200] + 2, "record_id": INDICES[:50]}

    with pytest.raises(LatticeError, match="renumbering"):
        erase_selection(state, sources=[write_selection(state, INDICES[150:], **arrays)])


@pytest.mark.parametrize("patients", [1_000 + INDICES // 50, INDICES // 2 * 2, INDICES + 1])
def test_export_with_rounded_or_renumbered_patient_ids_changes_nothing(state, patients):
    add_selection(state, INDICES, patients=INDICES)
    erase_selection(state, patient_ids=["50"])
    stored_bytes = read_stored_bytes(state.directory / "records")

    with pytest.raises(LatticeError, match="another patient"):
        add_selection(state, INDICES, patients=patients)

    assert read_stored_bytes(state.directory / "records") == stored_bytes


def test_renumbered_record_ids_erase_no_other_record(state):
    add_selection(state, [0, 1, 2], record_id=[1, 2, 3])
    erase_selection(state, record_ids=["2"])

    with pytest.raises(LatticeError, match="the file adds nothing"):
        add_selection(state, [0, 2], record_id=[1, 2])

    assert list_stored_indices(state) == [0, 2]


def test_erased_patient_stays_erased_after_a_second_correction(state):
    add_selection(state, [0, 1], patients=["P", "P"])
    correct_by_sheet(state, record_id=[1], patient_id=["Q"])
    erase_selection(state, patient_ids=["Q"])

    with pytest.raises(LatticeError, match="a record of an erased patient"):
        add_selection(state, [0, 1, 2, 3], patients=["P", "NEW", "NEW", "S"])

    assert list_stored_indices(state) == [0]


def test_patient_column_is_still_required_after_the_only_batch_is_erased(state):
    add_selection(state, [0], patients=["A"])
    release_counts(state)
    erase_selection(state, batch_numbers=[1])

    with pytest.raises(LatticeError, match="--without-patients"):
        ingest_file(state, write_selection(state, [1]), IngestionOptions())


def test_patient_is_erased_beside_an_unknown_batch(state):
    add_selection(state, [0, 1, 2], patients=list("ABC"))

    report = erase_selection(state, patient_ids=["B"], batch_ids=[9])

    assert (report.unmatched_count, list_stored_indices(state)) == (1, [0, 2])


@pytest.mark.parametrize("command", ["correct-records", "link-ids"])
def test_changed_patient_is_a_decision_that_a_restore_can_lose(state, command):
    add_selection(state, [0, 1], patients=["A", "B"])
    decision_count = state.get_settings().decision_count

    if command == "link-ids":
        link_ids(state, write_sheet(state, patient_id=["A"], same_as=["B"]))
    else:
        correct_by_sheet(state, record_id=[0], patient_id=["B"])

    assert state.get_settings().decision_count == decision_count + 1


def test_distinct_spellings_apply_only_to_the_declared_ids(state):
    options = declare_distinct(state, patient_id=["ab", "AB"])
    add_selection(state, [0, 1, 2], options, patients=["ab", "AB", "007"])

    with pytest.raises(LatticeError, match="1 patient IDs differ"):
        add_selection(state, [3], patients=["7"])


@pytest.mark.parametrize("spellings", [("1.000", "1"), ("PatId1", "PatID1")])
@pytest.mark.parametrize("file_count", [1, 2])
def test_colliding_spellings_are_refused(state, spellings, file_count):
    if file_count == 2:
        add_selection(state, [0], patients=spellings[:1])

    with pytest.raises(LatticeError, match="patient IDs differ"):
        add_selection(state, [0, 1][file_count - 1 :], patients=spellings[file_count - 1 :])


def test_standardized_integers_are_no_rounded_export(state):
    integers = np.rint(FEATURES[:, :8] * [15, 10, 3, 2, 15, 10, 3, 2])
    features = np.c_[integers, FEATURES[:, 8:] > 1.3]
    features = (features - features.mean(axis=0)) / features.std(axis=0)

    for indices in np.split(ALL_ROWS, 3):
        report = add_selection(state, indices, features=features[indices], patients=indices)
        assert report.record_count == 1_000
