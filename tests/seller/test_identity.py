"""A record or a patient has one budget and can be erased, however a later export shows it."""

import numpy as np
import pandas as pd
import pytest

from lattice_exchange.datasets.table import ColumnNames
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.seller.records.ingestion import check_file, ingest_file
from lattice_exchange.seller.records.projection import ExactProjection
from lattice_exchange.seller.records.record_index import NO_BUDGET
from lattice_exchange.seller.records.record_store import RecordStore, load_schema
from lattice_exchange.seller.records.source_file import SourceFile
from lattice_exchange.seller.records.tokens import TokenHasher, fit_token_scaling
from lattice_exchange.seller.state.documents import SketchScope
from lattice_exchange.seller.state.sketch_accountant import SketchAccountant
from tests.seller.harness import (
    FEATURES,
    LABELS,
    SCHEMA,
    add_selection,
    erase_selection,
    read_stored_bytes,
    write_selection,
)


def write_csv(path, indices, float_format=None, **columns):
    frame = pd.DataFrame(FEATURES[indices]).add_prefix("f").assign(label=LABELS[indices], **columns)
    frame.to_csv(path, index=False, float_format=float_format)
    return SourceFile(path)


def list_budget_ids(state):
    return RecordStore(state, SCHEMA).map_metadata()["budget_batch_id"].tolist()


def list_stored_indices(state, row_count=20):
    stored_bytes = read_stored_bytes(state.directory)
    # A fixture's transform was fitted on another processor, which may choose other axes.
    rows = ExactProjection(load_schema(state).transform).quantize_features(FEATURES[:row_count])
    return [index for index, row in enumerate(rows) if row.tobytes() in stored_bytes]


def release_counts(state, *batch_ids):
    SketchAccountant(state).charge_counts(SketchScope(0.06, batch_ids, batch_ids))


@pytest.mark.parametrize("float_format", ["%.6f", "%.4f", "%.4g"])
def test_rounded_export_gets_no_budget_and_erases_the_stored_records(state, tmp_path, float_format):
    add_selection(state, np.arange(2_000))

    report = ingest_file(state, write_csv(tmp_path / "a.csv", np.arange(2_100), float_format))
    erasure = erase_selection(state, sources=[write_csv(tmp_path / "b.csv", [3, 4], float_format)])

    assert (report.known_count, report.record_count) == (2_000, 100)
    assert (erasure.erased_count, erasure.unmatched_count) == (2, 0)
    assert list_stored_indices(state, 6) == [0, 1, 2, 5]
    with pytest.raises(LatticeError, match="2 were erased"):
        add_selection(state, [3, 4], features=FEATURES[[3, 4]].astype(np.float16))


def fix_fingerprint_key(state):
    with state.edit_settings() as settings:
        settings.fingerprint_key = bytes(32)


@pytest.mark.parametrize("is_first_file_rounded", [False, True])
def test_export_that_is_rounded_by_under_1_percent_stores_nothing_again(
    state, is_first_file_rounded
):
    fix_fingerprint_key(state)
    exports = [FEATURES, (FEATURES * 50).round() / 50]  # They differ by 0.6%.
    first, second = exports[::-1] if is_first_file_rounded else exports
    add_selection(state, np.arange(2_000), features=first[:2_000])
    erase_selection(state, sources=[write_selection(state, range(1_000), features=first[:1_000])])

    report = add_selection(state, np.arange(3_000), features=second)

    assert (report.erased_count, report.known_count, report.record_count) == (1_000, 1_000, 1_000)


@pytest.mark.parametrize("has_patients", [False, True])
@pytest.mark.parametrize("step_counts", [[50], [50, 60]])
def test_file_with_exact_and_rounded_copies_stores_nothing_again(state, has_patients, step_counts):
    def build_columns(indices):
        return {"patients": indices} if has_patients else {}

    fix_fingerprint_key(state)
    add_selection(state, np.arange(1_000), **build_columns(np.arange(1_000)))
    erase_selection(state, np.arange(500))
    copies = [(FEATURES[:1_000] * count).round() / count for count in step_counts]
    indices = np.append(np.tile(np.arange(1_000), len(copies)), np.arange(1_001))
    features = np.concatenate([*copies, FEATURES[:1_001]])

    report = add_selection(state, indices, features=features, **build_columns(indices))

    assert (report.erased_count, report.known_count, report.record_count) == (500, 500, 1)


def test_coarsely_rounded_export_is_refused_only_if_it_has_known_records(state):
    fix_fingerprint_key(state)
    add_selection(state, np.arange(1_000))
    erase_selection(state, np.arange(1_000))
    rounded = FEATURES.round(1)

    with pytest.raises(LatticeError, match="export more decimals"):
        add_selection(state, np.arange(2_000), features=rounded[:2_000])

    for stop in (2_000, 3_000):
        report = add_selection(state, np.arange(1_000, stop), features=rounded[1_000:stop])
        assert report.record_count == 1_000


@pytest.mark.parametrize(("scale", "decimal_count"), [(1, 1), (0.1, 2), (0.01, 3)])
def test_precise_export_of_coarsely_rounded_records_stores_nothing_again(
    state, scale, decimal_count
):
    fix_fingerprint_key(state)
    precise = FEATURES[:1_100] * np.float32(scale)
    rounded = precise.astype(float).round(decimal_count)
    add_selection(state, np.arange(1_000), features=rounded[:1_000])
    source = write_selection(state, range(500), features=precise[:500])
    assert erase_selection(state, sources=[source]).erased_count == 500

    report = add_selection(state, np.arange(1_100), features=precise)

    assert (report.erased_count, report.known_count, report.record_count) == (500, 500, 100)


def test_probes_alone_link_no_patients(state):
    fix_fingerprint_key(state)
    indices = np.arange(1_000)
    similar = FEATURES[:1_000] + np.random.default_rng(0).normal(scale=0.032, size=(1_000, 16))
    add_selection(state, indices, patients=indices)

    with pytest.raises(LatticeError, match="--keep-patients"):
        add_selection(state, indices, features=similar, patients=indices + 1_000)


def test_rounded_export_with_new_patient_ids_stores_nothing_again(state):
    fix_fingerprint_key(state)
    indices = np.arange(1_000)
    add_selection(state, indices, patients=indices)
    rounded = (FEATURES[:1_000] * 50).round() / 50

    report = add_selection(state, indices, features=rounded, patients=indices + 1_000)

    assert (report.linked_count, report.record_count) == (1_000, 0)


@pytest.mark.parametrize("scale", [0.017, 0.02, 0.025])
def test_file_of_very_similar_records_links_no_patients(state, scale):
    fix_fingerprint_key(state)
    indices = np.arange(1_000)
    similar = FEATURES[:1_000] + np.random.default_rng(0).normal(scale=scale, size=(1_000, 16))
    add_selection(state, indices, patients=indices)

    with pytest.raises(LatticeError, match="only resemble"):
        add_selection(state, indices, features=similar, patients=indices + 1_000)
    options = {"merges_patients": False}
    report = add_selection(state, indices, options, features=similar, patients=indices + 1_000)

    assert report.linked_count == 0
    assert erase_selection(state, patient_ids=list(map(str, indices))).erased_count == 1_000


@pytest.mark.parametrize("step_count", [40, 10**6])
def test_export_with_some_very_similar_records_links_no_patients(state, step_count):
    fix_fingerprint_key(state)
    add_selection(state, np.arange(3_000), patients=np.arange(3_000))
    similar = FEATURES[:200] + np.random.default_rng(0).normal(scale=0.02, size=(200, 16))
    features = (np.concatenate([FEATURES[1_000:], similar]) * step_count).round() / step_count
    indices = np.r_[1_000:3_000, :200]

    with pytest.raises(LatticeError, match="only resemble"):
        add_selection(state, indices, features=features, patients=np.arange(1_000, 3_200))


def test_rounded_export_with_one_corrected_id_stores_no_erased_record_again(state):
    fix_fingerprint_key(state)
    indices = np.arange(1_000)
    add_selection(state, indices, patients=indices)
    erase_selection(state, patient_ids=list(map(str, range(20))))
    rounded = (FEATURES[:1_000] * 40).round() / 40  # They differ by 0.7%.

    for index in range(20):
        patients = np.where(indices == index, 5_000 + index, indices)
        source = write_selection(state, indices, features=rounded, patients=patients)

        report = check_file(state, source)

        assert (report.erased_count, report.record_count) == (20, 0)


def test_similar_records_stay_distinct(state):
    fix_fingerprint_key(state)
    similar = FEATURES[:1_000] + np.random.default_rng(0).normal(scale=0.2, size=(1_000, 16))
    add_selection(state, np.arange(1_000))

    assert add_selection(state, np.arange(1_000), features=similar).record_count == 1_000


def test_rounded_copy_in_the_same_file_is_a_duplicate(state):
    features = np.concatenate([FEATURES[:100], FEATURES[:100].round(5)])

    report = add_selection(state, np.arange(200) % 100, features=features)

    assert (report.record_count, report.duplicate_count) == (100, 100)


@pytest.mark.parametrize(
    "distort_features",
    [
        lambda features: features + 1_000,
        lambda features: features * np.append(1e4, np.ones(15)),
        lambda features: features * 1e-6,
        lambda features: np.maximum(features + 1, 0),
        lambda features: features[:, :4],
    ],
)
def test_distinct_records_share_no_token(distort_features):
    features = distort_features(np.random.default_rng(0).normal(size=(50_000, 16)))

    tokens = TokenHasher(bytes(32), fit_token_scaling(features)).compute_tokens(features)

    assert len(np.unique(tokens)) == tokens.size


def test_record_id_recognizes_an_image_that_was_encoded_again(state):
    indices = np.arange(100)
    reencoded = FEATURES[:100] + np.random.default_rng(0).normal(scale=0.2, size=(100, 16))
    add_selection(state, indices, record_id=indices)

    report = add_selection(state, indices, features=reencoded, record_id=indices.astype(str))
    by_id = erase_selection(state, record_ids=["3"])
    source = write_selection(state, [4], features=reencoded[[4]])

    assert (report.known_count, report.record_count, report.batch_id) == (100, 0, None)
    assert by_id.erased_count == erase_selection(state, sources=[source]).erased_count == 1
    assert list_stored_indices(state, 6) == [0, 1, 2, 5]


def test_erased_record_id_erases_the_stored_record_that_a_later_export_names(state):
    indices = np.arange(100)
    add_selection(state, indices)
    assert erase_selection(state, record_ids=["3"]).unmatched_count == 1

    report = add_selection(state, indices, record_id=indices)

    assert "1 stored records" in report.warnings[0]
    assert list_stored_indices(state, 5) == [0, 1, 2, 4]


def test_unrecognized_patient_column_is_reported_and_can_be_named_afterwards(state, tmp_path):
    source = write_csv(tmp_path / "a.csv", np.arange(6), pat_id=[1, 1, 1, 2, 2, 3])

    (warning,) = ingest_file(state, source).warnings
    report = ingest_file(state, SourceFile(source.path, ColumnNames(patient="pat_id")))

    assert "--patient-column" in warning
    assert (report.warnings, list_budget_ids(state)) == ([], [1, 1, NO_BUDGET, 1, 1, 1])


def test_record_ids_that_name_other_records_are_refused(state, tmp_path):
    add_selection(state, np.arange(100), record_id=np.arange(100))
    by_patient = write_csv(tmp_path / "a.csv", [200, 201], record_id=["P", "P"])

    with pytest.raises(LatticeError, match="unrelated features"):
        add_selection(state, np.arange(100, 200), record_id=np.arange(100))
    with pytest.raises(LatticeError, match="unrelated features"):
        add_selection(state, np.arange(100), record_id=np.arange(100)[::-1])
    with pytest.raises(LatticeError, match="rows 1 and 2 have the same record ID"):
        ingest_file(state, by_patient)

    source = SourceFile(by_patient.path, ColumnNames(patient="record_id"))
    assert ingest_file(state, source).privacy_unit == "patient"


def test_empty_record_ids_match_nothing(state, tmp_path):
    source = write_csv(tmp_path / "a.csv", np.arange(5), record_id=["", "", "NA", "NA", "x"])

    assert ingest_file(state, source).record_count == 5


@pytest.mark.parametrize(
    ("is_released", "expected_ids"), [(False, [1, 1, 1, 2]), (True, [1, 1, 2])]
)
def test_export_with_a_patient_column_links_the_stored_records(
    state, tmp_path, is_released, expected_ids
):
    ingest_file(state, write_csv(tmp_path / "a.csv", [0, 1], pat_id=["A", "B"]))
    if is_released:
        release_counts(state, 1)

    report = add_selection(state, [0, 1, 2, 3], patients=["A", "B", "A", "C"])

    assert (report.linked_count, list_budget_ids(state)) == (2, expected_ids)
    assert erase_selection(state, patient_ids=["A"]).unmatched_count == 0
    assert list_stored_indices(state) == [1, 3]


@pytest.mark.parametrize("erased_id", ["typo", "A"])
def test_corrected_id_keeps_one_budget_and_either_id_erases_the_patient(state, erased_id):
    add_selection(state, [0, 1, 2], {"max_records_per_patient": 3}, patients=["typo", "typo", "B"])

    report = add_selection(state, [1, 3, 4, 5], patients=["A", "A", "A", "C"])

    assert (report.linked_count, report.surplus_count) == (2, 1)
    assert list_budget_ids(state) == [1, 1, 1, 1, 2]
    assert erase_selection(state, patient_ids=[erased_id]).erased_count == 3
    assert list_stored_indices(state) == [2, 5]


def test_misfiled_record_moves_without_the_other_records_of_its_patient(state):
    add_selection(state, [0, 1], patients=["A", "A"])

    add_selection(state, [0, 1], patients=["A", "B"])
    erase_selection(state, patient_ids=["B"])

    assert list_stored_indices(state) == [0]


def test_blank_image_does_not_merge_its_patients(state):
    add_selection(state, [0, 1], patients=["A", "A"])

    add_selection(state, [0, 0, 2, 3], patients=["B", "C", "B", "C"])
    erase_selection(state, patient_ids=["B"])

    assert list_stored_indices(state) == [1, 3]


def test_patient_who_was_released_under_two_ids_is_withheld(state):
    add_selection(state, [0, 1], patients=["A", "B"])
    add_selection(state, [2, 3], patients=["typo", "C"])
    release_counts(state, 1, 2)

    report = add_selection(state, [2, 4, 5], patients=["A", "A", "D"])

    assert list_budget_ids(state) == [NO_BUDGET, 1, NO_BUDGET, 2, 3]
    assert "each of 1 patients" in report.warnings[0]


def test_record_that_a_later_export_links_to_an_erased_patient_is_erased(state):
    add_selection(state, [0, 1])
    add_selection(state, [2], patients=["A"])
    assert "2 records have no patient" in erase_selection(state, patient_ids=["A"]).warnings[0]

    add_selection(state, [0, 1, 2], patients=["A", "B", "A"])

    assert list_stored_indices(state) == [1]


def test_erased_patient_stays_erased_under_a_corrected_id(state):
    add_selection(state, [0, 1], patients=["typo", "B"])
    erase_selection(state, patient_ids=["typo"])

    report = add_selection(state, [0, 2, 3], patients=["A", "A", "C"])

    assert (report.erased_count, list_stored_indices(state)) == (2, [1, 3])


@pytest.mark.parametrize(
    ("fields", "expected_indices"),
    [
        ({"patient_ids": ["007"]}, [3, 4, 5]),
        ({"indices": [0]}, [1, 2, 3, 4, 5]),
        ({"record_ids": ["2"]}, [0, 1, 3, 4, 5]),
    ],
)
def test_undoing_an_add_does_not_undo_an_erasure(state, fields, expected_indices):
    arrays = {"patients": ["007"] * 3 + ["12"] * 3, "record_id": np.arange(6)}
    add_selection(state, np.arange(6), **arrays)
    erase_selection(state, **fields)

    erase_selection(state, batch_ids=[1])
    assert list_stored_indices(state) == []
    report = add_selection(state, np.arange(6), {"max_records_per_patient": 4}, **arrays)

    assert (report.batch_id, list_stored_indices(state)) == (1, expected_indices)


def test_undoing_an_earlier_add_moves_its_patients_to_their_next_batch(state):
    add_selection(state, [0], patients=["A"])
    add_selection(state, [1, 2], patients=["A", "B"])

    erase_selection(state, batch_ids=[1])
    add_selection(state, [0], patients=["A"])

    assert list_budget_ids(state)[1:] == [2, 2, 2]


def test_erasure_before_the_add_keeps_the_records_out(state):
    add_selection(state, [0], patients=["A"])
    erasure = erase_selection(state, [1], patient_ids=["C"], record_ids=["3"])

    add_selection(state, [1, 2, 3, 4], patients=list("BCDE"), record_id=[1, 2, 3, 4])

    assert (erasure.unmatched_count, list_stored_indices(state)) == (3, [0, 4])


def test_returning_patient_has_one_lifetime_limit_which_erasure_does_not_free(state):
    options = {"has_exact_ids": False}
    first = add_selection(state, np.arange(6), options, patients=["A", "a", "A", "B", "C", "C"])
    erase_selection(state, [4])

    options |= {"max_records_per_patient": 4}
    second = add_selection(state, np.arange(6, 11), options, patients=["b", "B", "C", "A", "D"])

    assert (first.privacy_unit, first.record_count, first.surplus_count) == ("patient", 5, 1)
    assert (second.record_count, second.surplus_count) == (2, 3)
    assert list_budget_ids(state)[5:] == [1, 2]


def test_option_without_effect_and_file_without_patients_are_refused(state):
    add_selection(state, [0], patients=["A"])
    for options, arrays, expected_message in [
        ({}, {}, "has no patient column"),
        ({"max_records_per_patient": 4}, {}, "needs a patient column"),
        ({"has_no_patients": True}, {"patients": ["B"]}, "the file has patients"),
        ({"is_never_released": True}, {"patients": ["B"]}, "only after a restore"),
    ]:
        with pytest.raises(LatticeError, match=expected_message):
            add_selection(state, [1], options, **arrays)

    assert add_selection(state, [1], {"has_no_patients": True}).batch_id == 2


def test_tokens_are_those_that_format_2_stores():
    features = np.arange(1_600.0).reshape(100, 16) ** 0.5 % 3

    tokens = TokenHasher(bytes(32), fit_token_scaling(features)).compute_tokens(features)

    assert np.bitwise_xor.reduce(tokens, axis=None) == 0x7906FA354EEB6B28
