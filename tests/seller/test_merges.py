"""Two patients or records are merged only on evidence, and an undo separates them again."""

from contextlib import closing

import numpy as np
import pytest

from lattice_exchange.datasets.schema import build_schema
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.seller.records import tokens
from lattice_exchange.seller.records.record_index import NO_BUDGET
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.documents import Batch
from tests.seller.harness import (
    FEATURES,
    LABELS,
    SCHEMA,
    add_selection,
    create_state,
    erase_selection,
    read_stored_bytes,
    sample_records,
    write_selection,
)
from tests.seller.test_identity import list_budget_ids, list_stored_indices, release_counts
from tests.seller.write_format_2_directories import (
    BASE_62_IDS,
    INDICES,
    UNSCALED_FEATURES,
    UNSCALED_SCHEMA,
    add_unscaled_records,
)


@pytest.mark.parametrize(
    "rounded_ids", [1_000 + INDICES // 50, 1_000 + INDICES // 2, INDICES // 2 * 2]
)
def test_export_whose_ids_lost_digits_is_refused(state, rounded_ids):
    add_selection(state, INDICES, patients=INDICES)
    stored_bytes = read_stored_bytes(state.directory / "records")

    with pytest.raises(LatticeError, match="stored records of several patients"):
        add_selection(state, INDICES, patients=rounded_ids)

    assert read_stored_bytes(state.directory / "records") == stored_bytes
    assert erase_selection(state, patient_ids=["8"]).erased_count == 1


@pytest.mark.parametrize(("merges_patients", "expected_indices"), [(True, []), (False, [0, 1])])
def test_clinic_decides_whether_several_patients_are_one(state, merges_patients, expected_indices):
    add_selection(state, [0, 1], patients=["A", "B"])

    add_selection(state, [0, 1, 2], {"merges_patients": merges_patients}, patients=["C"] * 3)
    erase_selection(state, patient_ids=["C"])

    assert list_stored_indices(state) == expected_indices


def test_base_62_ids_are_different_patients(state):
    assert add_selection(state, INDICES[:60], patients=BASE_62_IDS[:60]).record_count == 60

    add_selection(state, [60, 61], {"has_exact_ids": True}, patients=BASE_62_IDS[60:])

    assert list_budget_ids(state)[60:] == [2, 2]
    assert erase_selection(state, patient_ids=["0015eQxa", "0015eQxZ"]).erased_count == 2


@pytest.mark.parametrize(
    "spellings", [("ab", "AB"), ("007", "7"), ("1.000", "1"), ("PatId1", "PatID1")]
)
@pytest.mark.parametrize("is_exact", [False, True])
@pytest.mark.parametrize("file_count", [1, 2])
def test_colliding_spellings_need_the_clinics_choice(state, spellings, is_exact, file_count):
    if file_count == 2:
        add_selection(state, [0], patients=spellings[:1])
    indices, patients = [0, 1][file_count - 1 :], spellings[file_count - 1 :]
    with pytest.raises(LatticeError, match=r"--exact-ids .* --normalized-ids"):
        add_selection(state, indices, patients=patients)

    add_selection(state, indices, {"has_exact_ids": is_exact}, patients=patients)

    assert (
        add_selection(state, [2, 3, 99], patients=[*spellings, "X"]).record_count
        == 1 + 2 * is_exact
    )
    erase_selection(state, patient_ids=spellings[1:])
    assert list_stored_indices(state) == ([0, 2] if is_exact else [])


def test_respelled_export_keeps_its_patients(state):
    add_selection(state, [0, 1, 2], patients=["007", "AB", "9"], record_id=["01", "02", "03"])

    add_selection(
        state, [0, 1, 3, 4, 5], patients=["7", "ab", "7", "ab", "9.0"], record_id=[1, 2, 4, 5, 6]
    )

    assert list_budget_ids(state) == [1] * 6
    assert erase_selection(state, patient_ids=["007", "ab"]).erased_count == 4


@pytest.mark.parametrize("field", ["patient_ids", "record_ids"])
def test_erasure_of_another_spelling_needs_the_clinics_choice(state, field):
    add_selection(state, [0], patients=["AB"], record_id=["AB"])

    for _ in range(2):
        report = erase_selection(state, **{field: ["ab"]})
        assert (report.erased_count, report.unmatched_count) == (0, 1)

    assert erase_selection(state, normalizes_ids=True, **{field: ["ab"]}).erased_count == 1


@pytest.mark.parametrize("trial_count", [1, 5, 20])
@pytest.mark.parametrize("fields", [{"batch_ids": [1]}, {"patient_ids": ["0"]}])
def test_small_first_file_merges_no_later_records(tmp_path, trial_count, fields):
    with closing(create_state(tmp_path / "data", UNSCALED_SCHEMA)) as state:
        assert add_unscaled_records(state, np.arange(trial_count)).record_count == trial_count
        erase_selection(state, **fields)

        report = add_unscaled_records(state, np.arange(trial_count, 2_000))

        assert report.record_count == 2_000 - trial_count
        assert erase_selection(state, patient_ids=["500"]).erased_count == 1
        indices = np.arange(trial_count if "batch_ids" in fields else 0, 3_000)
        rounded = UNSCALED_FEATURES[indices].round(4)
        assert (
            add_selection(state, indices, features=rounded, patients=indices).record_count == 1_000
        )


@pytest.mark.parametrize("is_undone", [False, True])
def test_first_file_in_another_unit_drops_no_later_records(state, is_undone):
    add_selection(state, INDICES, features=1_000 * (FEATURES[INDICES] + 3))
    if is_undone:
        erase_selection(state, batch_ids=[1])
    options = {"clips_extreme_rows": not is_undone}

    assert add_selection(state, np.arange(3_000), options).record_count == 3_000


@pytest.mark.parametrize("compresses_outliers", [False, True])
def test_records_with_a_rare_large_feature_are_distinct_and_recognized(
    tmp_path, monkeypatch, compresses_outliers
):
    indices = np.arange(3_000)
    features = np.column_stack([FEATURES[:, 1:], 5_000 * (indices % 20 == 0)]).astype(np.float32)
    if not compresses_outliers:  # As in format 2.
        monkeypatch.setattr(tokens, "_compress_outliers", lambda values, _: values)
    with closing(create_state(tmp_path / "data", build_schema(features, LABELS))) as state:
        assert add_selection(state, indices, features=features).record_count == 3_000

        source = write_selection(state, indices[::2], features=features[::2].round(5))
        assert erase_selection(state, sources=[source]).erased_count == 1_500


def test_restarted_record_ids_are_refused_at_a_site_with_an_offset(state):
    add_selection(state, INDICES, features=FEATURES[:200] + 2, record_id=INDICES)
    source = write_selection(
        state, INDICES[150:], features=FEATURES[150:200] + 2, record_id=INDICES[:50]
    )

    with pytest.raises(LatticeError, match="unrelated features"):
        erase_selection(state, sources=[source])


def test_patient_column_is_still_required_after_the_only_batch_is_erased(state):
    add_selection(state, [0], patients=["A"])
    release_counts(state, 1)
    erase_selection(state, batch_ids=[1])

    with pytest.raises(LatticeError, match="--without-patients"):
        add_selection(state, [1])


def test_rare_missing_value_code_merges_no_records(state):
    features, indices = FEATURES.copy(), np.arange(3_000)
    features[:2, 3] = -9_999
    add_selection(state, indices, features=features, patients=indices)

    assert erase_selection(state, patient_ids=["0"]).erased_count == 1


@pytest.mark.parametrize("patient_ids", ["AABC", "AABCDEFGH"])
def test_reexport_with_one_image_of_an_erased_patient_is_refused(state, patient_ids):
    add_selection(state, np.arange(len(patient_ids)), patients=list(patient_ids))
    erase_selection(state, patient_ids=["A"])

    with pytest.raises(LatticeError, match="two patients share the image"):
        add_selection(state, [2, 3, 0], patients=list("BCB"))


def test_correct_export_undoes_the_link_of_a_mistyped_id(state):
    add_selection(state, [0, 1], patients=["P-12", "P-21"])
    release_counts(state, 1)
    add_selection(state, [0, 1], patients=["P-21", "P-21"])

    report = add_selection(state, [0, 1], patients=["P-12", "P-21"])

    assert ("separate patients" in report.warnings[0], list_budget_ids(state)) == (True, [1, 1])
    for patient_id in ("P-12", "P-21"):
        assert erase_selection(state, patient_ids=[patient_id], is_dry_run=True).erased_count == 1


def test_concatenated_exports_keep_a_correction(state):
    add_selection(state, [0, 1], {"max_records_per_patient": 4}, patients=list("AA"))
    add_selection(state, [1, 2], patients=list("BB"))

    add_selection(state, [0, 1, 1, 2, 3], patients=list("AABBC"))

    assert erase_selection(state, patient_ids=["B"]).erased_count == 3


def test_choice_of_exact_ids_applies_to_one_file(state):
    add_selection(state, [0, 1, 2], {"has_exact_ids": True}, patients=["ab", "AB", "007"])

    with pytest.raises(LatticeError, match="--normalized-ids"):
        add_selection(state, [3], patients=["7"])


def test_corrected_id_is_a_decision_that_a_restore_can_lose(state):
    add_selection(state, [0], patients=["A"])

    add_selection(state, [0], patients=["B"])

    assert state.get_settings().decision_count == 1


def test_renumbering_links_two_patients_who_share_an_image(state):
    add_selection(state, [0, 1, 0, 2], patients=list("AABB"))

    add_selection(state, [0, 1, 0, 2], patients=list("XXYY"))
    erase_selection(state, patient_ids=["B"])

    assert list_stored_indices(state) == [1]
    assert add_selection(state, [3, 4], patients=list("YZ")).erased_count == 1


def test_moved_record_is_not_erased_with_its_former_patient(state):
    add_selection(state, [0, 1], patients=["P", "P"])
    add_selection(state, [0, 1], patients=["P", "Q"])

    erase_selection(state, patient_ids=["P"])

    assert list_stored_indices(state) == [1]


def test_erased_patient_stays_erased_after_a_second_correction(state):
    add_selection(state, [0, 1], patients=["P", "P"])
    add_selection(state, [0, 1], patients=["P", "Q"])
    erase_selection(state, patient_ids=["Q"])

    add_selection(state, [0, 1, 2, 3], patients=["P", "NEW", "NEW", "S"])

    assert list_stored_indices(state) == [0, 3]


def test_patient_is_erased_without_a_batch_and_beside_an_unknown_one(state):
    assert erase_selection(state, patient_ids=["A"]).unmatched_count == 1
    add_selection(state, [0, 1, 2], patients=list("ABC"))

    report = erase_selection(state, patient_ids=["B"], batch_ids=[9])

    assert (report.unmatched_count, list_stored_indices(state)) == (1, [2])


def read_index(state):
    arrays = vars(RecordStore(state, SCHEMA).map_index())
    limits = [batch.max_records_per_patient for batch in state.get_all(Batch)]
    return limits, [
        arrays[name].tobytes() for name in ("metadata", "identities", "patients", "spellings")
    ]


@pytest.mark.parametrize("first_columns", [{}, {"patients": INDICES[:100] // 2}])
@pytest.mark.parametrize(
    "wrong_ids", [1_000 + INDICES, 1_000 + INDICES // 2, INDICES // 50, INDICES]
)
def test_undo_leaves_the_index_as_if_the_file_had_never_been_added(state, first_columns, wrong_ids):
    add_selection(state, INDICES[:100], **first_columns)
    expected = read_index(state)
    options = {"merges_patients": True, "corrects_labels": True}
    add_selection(
        state, INDICES, options, patients=wrong_ids, record_id=INDICES, labels=1 - LABELS[INDICES]
    )

    erase_selection(state, batch_ids=[2])

    assert read_index(state) == expected


def test_undo_keeps_a_link_until_no_later_file_relies_on_it(state):
    add_selection(state, [0], patients=["typo"])
    expected = read_index(state)
    add_selection(state, [0, 1], patients=["A", "B"])
    add_selection(state, [2], patients=["A"])

    assert "a later file relies on it" in erase_selection(state, batch_ids=[2]).warnings[0]
    assert erase_selection(state, patient_ids=["A"], is_dry_run=True).erased_count == 2

    erase_selection(state, batch_ids=[3])
    assert read_index(state) == expected


@pytest.mark.parametrize("is_erased_by_name", [False, True])
def test_undo_admits_a_patient_whom_only_a_wrong_link_had_blocked(state, is_erased_by_name):
    add_selection(state, [0], patients=["erased"])
    erase_selection(state, patient_ids=["erased"])
    add_selection(state, [0, 1, 2], patients=list("AAB"))

    erase_selection(state, batch_ids=[2], patient_ids=["A"] * is_erased_by_name)
    add_selection(state, [0, 1, 2, 3], patients=["erased", "A", "B", "A"])

    assert list_stored_indices(state) == ([2] if is_erased_by_name else [1, 2, 3])


def test_undo_withholds_a_patient_who_was_trained_on_as_two(state):
    add_selection(state, [0, 1, 2], patients=list("AAB"))
    release_counts(state, 1)
    add_selection(state, [0, 1, 2, 3], patients=list("WXBZ"))
    Accountant(state).record_answered_round()

    report = erase_selection(state, batch_ids=[2])

    assert list_budget_ids(state) == [NO_BUDGET, NO_BUDGET, 1]
    assert "each of 1 patients" in report.warnings[0]


def test_image_of_another_patient_in_a_new_file_links_neither(state):
    add_selection(state, [0, 1], patients=["A", "A"])
    indices = np.array([0, *range(3, 40)])
    patients = ["B", "B", *map(str, indices[2:])]
    with pytest.raises(LatticeError, match="two patients share the image"):
        add_selection(state, indices, patients=patients)

    add_selection(state, indices, {"merges_patients": False}, patients=patients)

    assert erase_selection(state, patient_ids=["A"]).erased_count == 2


def test_no_bfloat16_copy_escapes_an_erasure(state):
    features, labels = sample_records(20_000, seed=2)
    features = features + 3
    add_selection(state, [], features=features, labels=labels)
    mantissas, exponents = np.frexp(features)
    rounded = np.ldexp(np.rint(mantissas * 256) / 256, exponents)

    report = erase_selection(
        state, sources=[write_selection(state, [], features=rounded, labels=labels)]
    )

    assert (report.unmatched_count, report.remaining_count) == (0, 0)


@pytest.mark.parametrize("erased_id", [0, 50, 98])
@pytest.mark.parametrize("keeps_erased_rows", [False, True])
def test_renumbered_export_erases_no_other_patient(state, erased_id, keeps_erased_rows):
    patients = np.arange(200) // 2
    add_selection(state, np.arange(200), patients=patients)
    erase_selection(state, patient_ids=[str(erased_id)])
    indices = np.flatnonzero((patients != erased_id) | keeps_erased_rows)
    renumbered_ids = np.arange(len(indices)) // 2 - keeps_erased_rows

    with pytest.raises(LatticeError, match="erased patient"):
        add_selection(state, indices, patients=renumbered_ids)

    assert len(list_stored_indices(state, 200)) == 198


@pytest.mark.parametrize(("merges_patients", "expected_indices"), [(True, [2]), (False, [1, 2])])
def test_clinic_decides_whether_a_stored_patient_is_an_erased_one(
    state, merges_patients, expected_indices
):
    add_selection(state, [0, 1], patients=["P-12", "P-21"])
    erase_selection(state, patient_ids=["P-12"])
    with pytest.raises(LatticeError, match=r"erased patient.*data row 1"):
        add_selection(state, [1, 2], patients=["P-12", "C"])

    add_selection(state, [1, 2], {"merges_patients": merges_patients}, patients=["P-12", "C"])

    assert list_stored_indices(state) == expected_indices


def test_corrected_id_completes_an_erasure_that_matched_nothing(state):
    add_selection(state, [0, 1], patients=["typo", "B"])
    erase_selection(state, patient_ids=["A"])

    add_selection(state, [0, 1], patients=["A", "B"])

    assert list_stored_indices(state) == [1]


def test_renumbered_record_ids_erase_no_other_record(state):
    add_selection(state, [0, 1, 2], record_id=[1, 2, 3])
    erase_selection(state, record_ids=["2"])

    with pytest.raises(LatticeError, match=r"data row 2 .* ID of an erased record"):
        add_selection(state, [0, 2], record_id=[1, 2])

    assert list_stored_indices(state) == [0, 2]


def test_first_record_id_of_a_stored_record_may_not_be_an_erased_one(state):
    add_selection(state, [0, 1], record_id=[1, 2])
    add_selection(state, [2])
    erase_selection(state, record_ids=["2"])

    with pytest.raises(LatticeError, match=r"data row 2 .* ID of an erased record"):
        add_selection(state, [0, 2], record_id=[1, 2])
    add_selection(state, [0, 1, 2], record_id=[1, 2, 3])

    assert list_stored_indices(state) == [0, 2]


def test_id_is_corrected_by_an_export_that_omits_an_erased_record(state):
    add_selection(state, [0, 1, 2], patients=["typo", "typo", "B"])
    erase_selection(state, [0])

    assert add_selection(state, [1, 2], patients=["A", "B"]).linked_count == 1
