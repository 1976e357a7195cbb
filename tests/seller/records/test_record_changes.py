"""Each change to stored records has its own command, and keeps their spent budget."""

from contextlib import closing

import numpy as np
import pytest

from lattice_exchange.privacy.accounting import compute_gaussian_curve
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway.seller_messages import PossessionChallenge
from lattice_exchange.seller.records.changes.batch_removal import discard_batch
from lattice_exchange.seller.records.changes.corrections import correct_records
from lattice_exchange.seller.records.changes.feature_replacement import replace_features
from lattice_exchange.seller.records.changes.id_links import link_ids
from lattice_exchange.seller.records.engine import Engine
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.similarity import SimilarityOptions
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from tests.seller.crash_images import CrashRecorder, restore_image
from tests.seller.harness import (
    FEATURES,
    LABELS,
    PROJECTED_SCHEMA,
    ROWS,
    SCHEMA,
    add_new_records,
    add_selection,
    assign_selection,
    correct_by_sheet,
    create_state,
    declare_distinct,
    erase_selection,
    list_budget_numbers,
    list_stored_indices,
    read_stored_bytes,
    release_counts,
    write_selection,
    write_sheet,
)

ALL_ROWS = np.arange(3_000)
PLAIN_FILE = {"uses_feature_hashes": True}


def link_patients(state, patient_ids, other_ids):
    return link_ids(state, write_sheet(state, patient_id=patient_ids, same_as=other_ids))


def replace_selection(state, indices, features, **options):
    source = write_selection(state, indices, features=features)
    return replace_features(state, source, SimilarityOptions(), **options)


@pytest.mark.parametrize("erased_id", ["A", "typo", "new"])
@pytest.mark.usefixtures("separate_batches")
def test_linked_patients_have_one_budget_and_any_id_erases_them(state, erased_id):
    add_selection(state, [0, 1], patients=["A", "B"])
    release_counts(state)
    add_selection(state, [2, 3], patients=["typo", "C"])

    link_patients(state, ["new", "A", "new"], ["A", "typo", "typo"])
    add_selection(state, [0, 4], patients=["new", "new"])

    assert list_budget_numbers(state) == [1, 1, 1, 2, 1]
    assert erase_selection(state, patient_ids=[erased_id]).erased_count == 3
    assert list_stored_indices(state) == [1, 3]


@pytest.mark.usefixtures("separate_batches")
def test_patient_who_was_released_under_two_ids_is_withheld(state):
    add_selection(state, [0, 1], patients=["A", "B"])
    add_selection(state, [2, 3], patients=["typo", "C"])
    release_counts(state)

    report = link_patients(state, ["typo"], ["A"])
    add_selection(state, [4, 5], patients=["A", "D"])

    assert list_budget_numbers(state) == [0, 1, 0, 2, 0, 3]
    assert "each of 1 patients" in report.warnings[0]


@pytest.mark.usefixtures("separate_batches")
def test_record_never_moves_to_a_budget_that_has_spent_less(state):
    add_selection(state, [0])
    batch_id = add_selection(state, [1]).batch_id
    release_counts(state)
    Accountant(state).charge_batches({batch_id: compute_gaussian_curve(0.1)}, "pilot")

    correct_by_sheet(state, record_id=[0, 1], patient_id=["A", "A"])

    assert list_budget_numbers(state) == [0, 0]


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [
        (b"patient_id,same_as\nA,B", "link an erased ID"),
        (b"patient_id,same_as\nA,new\nnew,B", "link an erased ID"),
        (b"record_id,same_as\n0,1", "link an erased ID"),
        (b"\xef\xbb\xbfRecord ID;Same as\r\n;\r\n0; 2\r\n", "data row 1, link two stored"),
        (b"record_id,patient_id,same_as\n0,A,x", "exactly one of"),
        (b"patient_id\nA", "must have same_as"),
        (b"patient_id,same_as\nA,C,D", "more fields"),
        (b'patient_id,same_as\nA,"C\nD,E', "cannot read"),
        (b"patient_id,same_as\nA,4.10001E+11", "lost digits"),
        (b"A,C", "must name its columns"),
        (b"patient_id,same_as\n", "no data rows"),
        (b"PK\x03\x04\x14\x00", "save it as CSV"),
        (b"patient_id,same_as\nnew,b", "leading zeros"),
        (b"record_id,same_as\n002,new", "leading zeros"),
    ],
)
def test_invalid_link_changes_nothing(state, tmp_path, content, expected_message):
    add_selection(state, [0, 1, 2], patients=list("ABC"))
    erase_selection(state, patient_ids=["B"])
    (tmp_path / "links.csv").write_bytes(content)
    version = state.get_store_version()

    with pytest.raises(LatticeError, match=expected_message):
        link_ids(state, tmp_path / "links.csv")

    assert state.get_store_version() == version


@pytest.mark.parametrize("distinct_ids", [["A"], ["B"], ["A", "B"]])
def test_correction_undoes_a_wrong_link(state, distinct_ids):
    add_selection(state, [0, 1], patients=["A", "B"])
    link_patients(state, ["A"], ["B"])

    options = declare_distinct(state, patient_id=distinct_ids)
    correct_by_sheet(state, **options, record_id=[0, 1], patient_id=["A", "B"])

    erase_selection(state, patient_ids=["A"])
    assert list_stored_indices(state) == [1]


@pytest.mark.parametrize("distinct_ids", [["A"], ["B"], ["A", "B"]])
@pytest.mark.usefixtures("separate_batches")
def test_undoing_a_wrong_link_returns_released_patients_to_their_budgets(state, distinct_ids):
    add_selection(state, [0, 1], patients=["A", "C"])
    add_selection(state, [2, 3], patients=["A", "B"])
    release_counts(state)
    link_patients(state, ["A"], ["B"])
    add_selection(state, [4], patients=["B"])
    release_counts(state)
    assert list_budget_numbers(state) == [0, 1, 0, 0, 0]

    options = declare_distinct(state, patient_id=distinct_ids)
    correct_by_sheet(state, **options, record_id=range(5), patient_id=list("ACABB"))

    assert list_budget_numbers(state) == [1, 1, 1, 2, 2]


@pytest.mark.parametrize("patients", ["CCCC", "CDCD", "CDEE"])
def test_only_whole_released_units_regain_their_budgets(state, patients):
    add_selection(state, np.arange(4), patients=list("AABB"))
    release_counts(state)
    link_patients(state, ["A"], ["B"])
    release_counts(state)

    correct_by_sheet(state, record_id=range(4), patient_id=list(patients))

    assert list_budget_numbers(state) == [patient == "E" for patient in patients]


def test_link_accepts_another_spelling_that_is_linked_or_declared_distinct(state):
    add_selection(state, [0, 1], patients=["007", "008"])

    link_patients(state, ["7"], ["007"])
    path = write_sheet(state, patient_id=["8"], same_as=["7"])
    link_ids(state, path, distinct_ids_file=write_sheet(state, patient_id=["8"]))

    erase_selection(state, patient_ids=["8"])
    assert list_stored_indices(state) == [1]


@pytest.mark.parametrize("fields", [{"record_ids": ["0"]}, {"batch_numbers": [1]}])
@pytest.mark.usefixtures("separate_batches")
def test_erased_record_under_a_new_patient_id_gives_no_second_budget(state, fields):
    add_selection(state, [0], patients=["A"])
    release_counts(state)
    add_selection(state, [1, 2], patients=["A", "B"])
    erase_selection(state, **fields)

    with pytest.raises(LatticeError, match="erased record of another patient"):
        add_selection(state, [0, 3], patients=["new", "new"])
    with pytest.raises(LatticeError, match="erased record of another patient"):
        correct_by_sheet(state, record_id=[0, 1], patient_id=["new", "new"])
    assert add_selection(state, [0, 4], patients=["new", "C"]).erased_count == 1
    link_patients(state, ["new"], ["A"])
    add_selection(state, [0, 3], patients=["new", "new"])

    assert list_budget_numbers(state) == [1, 1, 2, 3, 1]


def test_export_corrects_only_the_records_that_it_has(state):
    add_selection(state, [0, 1, 2], patients=list("AAB"))
    arrays = {"patients": list("BBC"), "labels": 1 - LABELS[1:4]}

    report = correct_records(
        state, write_selection(state, [1, 2, 3], **arrays), SimilarityOptions()
    )

    assert (report.moved_count, report.relabelled_count, report.unknown_count) == (1, 2, 1)
    assert add_selection(state, [1, 2, 3], **arrays).record_count == 1
    erase_selection(state, patient_ids=["A"])
    assert list_stored_indices(state) == [1, 2, 3]


@pytest.mark.parametrize(
    ("columns", "expected_message"),
    [
        ({"record_id": [0], "patient_id": ["B"]}, "to an erased patient"),
        ({"record_id": [0], "patient_id": ["b"]}, "resembles an erased patient"),
        ({"record_id": [0, 7], "label": [0, 0]}, "data row 2, name no stored record"),
        ({"record_id": [0, 0], "label": [0, 1]}, "different labels"),
        ({"record_id": [0], "label": [5]}, "unknown_label"),
        ({"patient_id": ["A"], "label": [0]}, "no record ID"),
        ({"record_id": [], "label": []}, "no data rows"),
    ],
)
def test_invalid_correction_changes_nothing(state, columns, expected_message):
    add_selection(state, [0, 1], patients=["A", "B"])
    erase_selection(state, patient_ids=["B"])
    version = state.get_store_version()

    with pytest.raises(LatticeError, match=expected_message):
        correct_by_sheet(state, **columns)

    assert state.get_store_version() == version


def test_renumbered_export_neither_corrects_nor_replaces(state):
    add_selection(state, ALL_ROWS[:100])
    source = write_selection(state, ALL_ROWS[:100], record_id=ALL_ROWS[99::-1])

    for change_records in (correct_records, replace_features):
        with pytest.raises(LatticeError, match="nothing was changed"):
            change_records(state, source, SimilarityOptions())


def test_table_with_wrong_preprocessing_is_listed_again_with_the_right_features(node, gateway):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        state = clinic.state
        add_selection(state, ALL_ROWS, features=255 * FEATURES[:, ::-1], patients=ALL_ROWS // 2)
        clinic.request_commit()
        first_id = gateway.enroll_node(1)
        erase_selection(state, record_ids=["7"])
        (budget,) = clinic.list_budgets()

        dry_run = replace_selection(state, ALL_ROWS, FEATURES, is_dry_run=True)
        report = replace_selection(state, ALL_ROWS, FEATURES)

        assert (report, clinic.list_budgets()[0].sketch_rho) == (dry_run, budget.sketch_rho)
        assert (report.relistable_count, report.pilot_rho) == (2_999, budget.pilot_rho)
        clinic.request_commit()
        assert gateway.enroll_node(2) != first_id
        assert (gateway.sketch.header.rho, gateway.audit_possession()) == (report.sketch_rho, True)
        assert clinic.get_status().listed_count == 2_999
        expected_rows = ROWS * (ALL_ROWS != 7)[:, None]
        np.testing.assert_array_equal(RecordStore(state, SCHEMA).map_rows(), expected_rows)
        assert add_new_records(state, 100, seed=2).record_count == 100


def test_crash_during_a_partial_replacement_keeps_the_listing(
    node, gateway, commitment_id, tmp_path
):
    node.kill()
    with closing(SellerState(node.data_directory)) as state:
        with pytest.raises(LatticeError, match=r"1 of the 3000 .* --keep-listing"):
            replace_selection(state, [7], -FEATURES[[7]])
        recorder = CrashRecorder(state)
        with recorder.record_steps():
            replace_selection(state, [7], -FEATURES[[7]], withdraws_evidence=False)
        replaced_rows = RecordStore(state, SCHEMA).map_rows().copy()

    assert np.flatnonzero((replaced_rows != ROWS).any(axis=1)).tolist() == [7]
    for image in recorder.images:
        restore_image(tmp_path / "crashed", image)
        engine = Engine(tmp_path / "crashed")
        with closing(engine.state):
            engine.recover_store()
            is_replaced = engine.state.get_settings().erasure_count == 1
            np.testing.assert_array_equal(
                engine.store.map_rows(), replaced_rows if is_replaced else ROWS
            )
            (segment,) = engine.state.list_segments("verified")
            assert engine.prove_possession(segment, PossessionChallenge("c", "a", bytes(32), ()))
    listed_id = gateway.commitment_id
    node.start()
    gateway.wait_for_heartbeat(lambda x: x.commitment_id not in (None, listed_id))
    assert (gateway.list_segment_ids(), gateway.audit_possession()) == ([commitment_id], True)


def test_replacement_covers_the_full_width_row_and_ignores_rounding(tmp_path):
    encode_rows = PROJECTED_SCHEMA.transform.encode_full_width_rows
    features = np.concatenate([-FEATURES[:1], FEATURES[1:100]])
    with closing(create_state(tmp_path / "data", PROJECTED_SCHEMA)) as state:
        add_selection(state, ALL_ROWS[:100])

        report = replace_selection(
            state, ALL_ROWS[:100], np.vstack([features[0], features[1:].round(4)])
        )

        assert (report.replaced_count, report.unchanged_count) == (1, 99)
        stored_rows = RecordStore(state, PROJECTED_SCHEMA).map_full_width_rows()
        np.testing.assert_array_equal(stored_rows, encode_rows(features))
        with pytest.raises(LatticeError, match="have the features of"):
            add_selection(state, [0], record_id=["old features"])
        erase_selection(state, record_ids=["0"])
        stored_bytes = read_stored_bytes(state.directory)
        assert not any(encode_rows(x[:1]).tobytes() in stored_bytes for x in (FEATURES, features))


@pytest.mark.parametrize(
    ("fields", "expected_indices"),
    [
        ({"patient_ids": ["007"]}, [3, 4, 5]),
        ({"indices": [0]}, [1, 2, 3, 4, 5]),
        ({"record_ids": ["2"]}, [0, 1, 3, 4, 5]),
    ],
)
def test_discarding_a_batch_does_not_undo_an_erasure(state, fields, expected_indices):
    patients = ["007"] * 3 + ["12"] * 3
    batch_id = add_selection(state, np.arange(6), patients=patients).batch_id
    erase_selection(state, **fields)

    discard_batch(state, batch_id)

    assert list_stored_indices(state) == []
    assert add_selection(state, np.arange(6), patients=patients).batch_id != batch_id
    assert list_stored_indices(state) == expected_indices


def test_discarding_an_earlier_batch_moves_its_patients_to_their_next_batch(state):
    batch_id = add_selection(state, [0], patients=["A"]).batch_id
    add_selection(state, [1, 2], patients=["A", "B"])

    discard_batch(state, batch_id)
    add_selection(state, [0], patients=["A"], record_id=["other"])

    assert list_budget_numbers(state)[1:] == [1, 1, 1]


def test_assigned_ids_name_the_stored_records_and_their_patients(state):
    add_selection(state, [0, 1], PLAIN_FILE, record_id=None)
    with pytest.raises(LatticeError, match=r"assign-ids.*--only-new-records"):
        add_selection(state, [2], patients=["A"])
    add_selection(state, [2], {"has_only_new_records": True}, patients=["A"])
    erase_selection(state, patient_ids=["B"])

    report = assign_selection(state, [0, 1, 3], patients=list("ABC"))

    assert (report.record_id_count, report.patient_id_count, report.unmatched_count) == (2, 1, 1)
    assert "data row 2, are stored records of erased patients" in report.warnings[0]
    assert list_budget_numbers(state) == [1, 1, 1]
    assert erase_selection(state, patient_ids=["A"], record_ids=["1"]).remaining_count == 0


@pytest.mark.parametrize("moved_ids", [[0], [2], [0, 2]])
def test_record_that_no_release_read_under_a_wrong_patient_withholds_nobody(state, moved_ids):
    add_selection(state, np.arange(5), patients=list("AAABB"))
    release_counts(state)
    correct_by_sheet(state, record_id=moved_ids, patient_id=["B"] * len(moved_ids))
    assert list_budget_numbers(state)[moved_ids[0]] == 0
    release_counts(state)

    for record_id in moved_ids:
        report = correct_by_sheet(state, record_id=[record_id], patient_id=["A"])
        release_counts(state)

    assert (list_budget_numbers(state), report.warnings) == ([1] * 5, [])


@pytest.mark.parametrize("change", ["later record", "other unit"])
def test_returning_record_withholds_a_patient_whose_released_unit_has_changed(state, change):
    add_selection(state, np.arange(5), patients=list("AABBC"))
    release_counts(state)
    correct_by_sheet(state, record_id=[0], patient_id=["B"])
    if change == "later record":  # It takes the sketch slot of record 0.
        add_selection(state, [5], patients=["A"])
    else:
        correct_by_sheet(state, record_id=[1, 4], patient_id=["D", "A"])
    release_counts(state)

    correct_by_sheet(state, record_id=[0], patient_id=["A"])

    assert list_budget_numbers(state)[0] == 0


@pytest.mark.parametrize("first_patient", ["A", "B"], ids=["swapped", "both moved"])
def test_returning_records_that_shared_a_sketch_slot_withhold_their_patient(state, first_patient):
    add_selection(state, np.arange(4), patients=list("AABB"))
    release_counts(state)
    correct_by_sheet(state, record_id=[0], patient_id=["B"])
    add_selection(state, [4], patients=["A"])  # It takes the sketch slot of record 0.
    release_counts(state)
    correct_by_sheet(state, record_id=[0, 4], patient_id=[first_patient, "B"])
    release_counts(state)

    report = correct_by_sheet(state, record_id=[0, 4], patient_id=["A", "A"])

    assert list_budget_numbers(state) == [0, 0, 1, 1, 0]
    assert "several privacy units" in report.warnings[0]


@pytest.mark.parametrize(("is_released", "expected_number"), [(False, 1), (True, 0)])
def test_move_that_is_undone_before_a_release_withholds_no_patient(
    state, is_released, expected_number
):
    add_selection(state, np.arange(4), patients=list("AABB"))
    release_counts(state)
    correct_by_sheet(state, record_id=[0], patient_id=["mistyped"])
    correct_by_sheet(state, record_id=[0], patient_id=["B"])
    if is_released:
        correct_by_sheet(state, record_id=[0], patient_id=["mistyped"])
        release_counts(state)

    report = correct_by_sheet(state, record_id=[0], patient_id=["A"])

    assert list_budget_numbers(state) == [expected_number] * 2 + [1, 1]
    assert bool(report.warnings) == is_released


def test_conflicts_list_each_patient_whose_image_a_patient_repeats(state, tmp_path):
    indices, arrays = [0, 1, 0, 1], {"record_id": list("wxyz"), "patients": list("ABCC")}
    options = {"similarity": SimilarityOptions(conflicts_file=tmp_path / "conflicts.csv")}
    with pytest.raises(LatticeError, match="1 patient IDs have such a record"):
        add_selection(state, indices, options, **arrays)

    assert link_ids(state, tmp_path / "conflicts.csv").patient_link_count == 2
    assert add_selection(state, indices, **arrays).record_count == 2


def test_conflicts_of_a_repeated_image_link_its_patients_too(state, tmp_path):
    arrays = {"record_id": list("xyz"), "patients": list("ABC")}
    options = {"similarity": SimilarityOptions(conflicts_file=tmp_path / "conflicts.csv")}
    with pytest.raises(LatticeError, match="1 patient IDs have such a record"):
        add_selection(state, [0, 1, 0], options, **arrays)

    link_ids(state, tmp_path / "conflicts.csv")

    assert add_selection(state, [0, 1, 0], **arrays).record_count == 2
