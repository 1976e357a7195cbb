"""`add` identifies records and patients by their IDs, and similarity can only refuse a file."""

import csv

import numpy as np
import pandas as pd
import pytest

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.seller.records.changes.id_links import link_ids
from lattice_exchange.seller.records.changes.ingestion import IngestionOptions, ingest_file
from lattice_exchange.seller.records.similarity import SimilarityOptions
from lattice_exchange.seller.records.source_file import SourceFile
from lattice_exchange.seller.records.tokens import TokenHasher, fit_token_scaling, round_to_bfloat16
from tests.seller.harness import (
    FEATURES,
    LABELS,
    add_selection,
    declare_distinct,
    erase_selection,
    list_budget_numbers,
    list_stored_indices,
    read_stored_bytes,
    release_counts,
    write_selection,
    write_sheet,
)

INDICES = np.arange(1_000)
PLAIN_FILE = {"uses_feature_hashes": True, "has_no_patients": False}


def quantize_features(features, axis):
    steps = np.abs(features).max(axis=axis, keepdims=True) / 127
    return np.rint(features / steps) * steps


EXPORTS = {
    "four_decimals": FEATURES.round(4),
    "bfloat16": round_to_bfloat16(FEATURES),
    "int8_by_column": quantize_features(FEATURES, 0),
    "int8": quantize_features(FEATURES, None),
    "one_decimal": FEATURES.round(1),
}


def test_images_that_are_embedded_again_get_no_second_budget(state):
    other_channel_order = FEATURES[INDICES, ::-1]
    with pytest.raises(LatticeError, match=r"the file has no record ID.*--record-column"):
        add_selection(state, INDICES, record_id=None)
    add_selection(state, INDICES)
    release_counts(state)

    with pytest.raises(LatticeError, match="the file has no record ID"):
        add_selection(state, INDICES, features=other_channel_order, record_id=None)
    with pytest.raises(LatticeError, match=r"1000 rows.*replace-features"):
        add_selection(state, INDICES, features=other_channel_order)

    assert list_budget_numbers(state) == [1] * 1_000


@pytest.mark.parametrize(
    ("options", "arrays", "expected_message"),
    [
        ({}, {"record_id": ["0", "NA"]}, "data row 2 has no record ID"),
        ({"has_no_patients": False}, {"patients": None}, "has no patient column"),
        ({"max_records_per_patient": 4}, {"patients": None}, "needs a patient column"),
        ({"has_no_patients": True}, {}, "the file has patients"),
        ({"is_never_released": True}, {}, "only after a restore"),
        ({}, {"record_id": ["x", "x"]}, "rows 1 and 2 have the same record ID"),
        ({}, {"labels": 1 - LABELS[:2]}, "data row 1, .* another label.*correct-records"),
        ({}, {"patients": ["C", "B"]}, "another patient.*link-ids.*correct-records"),
        ({}, {"patients": ["erased", "B"]}, "another patient"),
        ({"has_no_patients": True}, {"patients": None}, "another patient"),
        ({}, {"record_id": [1, 0]}, "data row 2, .* other features.*renumbered"),
        ({}, {"record_id": [5, 1]}, r"data row 1 resembles data row 1 of selection\.npz"),
        ({}, {"features": FEATURES[[0, 0]]}, r"data row 2 resembles data row 1\)"),
        ({}, {"record_id": ["0", "000"]}, "1 record IDs differ"),
        ({}, {"record_id": ["0", "0.0"]}, "1 record IDs differ"),
        ({}, {"patients": ["A", "a"]}, "1 patient IDs differ"),
        ({}, {"patients": ["A", "Erased"]}, "resembles an erased patient"),
    ],
)
def test_doubtful_file_is_refused_and_changes_nothing(state, options, arrays, expected_message):
    add_selection(state, [0], patients=["A"])
    erase_selection(state, patient_ids=["erased"])
    stored_bytes = read_stored_bytes(state.directory / "records")

    with pytest.raises(LatticeError, match=expected_message):
        add_selection(state, [0, 1], options, **{"patients": ["A", "B"]} | arrays)

    assert read_stored_bytes(state.directory / "records") == stored_bytes


@pytest.mark.parametrize("name", EXPORTS)
def test_rounded_export_is_skipped_under_its_ids_and_refused_under_new_ones(state, name):
    add_selection(state, INDICES)
    erase_selection(state, INDICES[:500])

    for indices in np.split(INDICES, 2):
        with pytest.raises(LatticeError, match="have the features of"):
            add_selection(state, indices, features=EXPORTS[name][indices], record_id=-1 - indices)
    report = add_selection(state, np.arange(3_000), features=EXPORTS[name])

    assert (report.erased_count, report.known_count, report.record_count) == (500, 500, 2_000)


def test_erased_ids_stay_out_with_any_features(state):
    add_selection(state, INDICES)
    erase_selection(state, INDICES)

    report = add_selection(state, np.arange(1_001), features=np.rint(FEATURES[:1_001]))

    assert (report.erased_count, report.record_count) == (1_000, 1)


@pytest.mark.parametrize(
    "export", [EXPORTS["int8"], (FEATURES * 40).round() / 40], ids=["int8", "coarse"]
)
def test_rounded_copy_in_the_same_file_is_never_stored_silently(state, export):
    indices = np.tile(INDICES, 2)
    features = np.concatenate([FEATURES[INDICES], export[INDICES]])

    with pytest.raises(LatticeError, match="have the features of"):
        add_selection(state, indices, features=features, record_id=np.arange(2_000))
    report = add_selection(state, indices, features=features)

    assert (report.record_count, report.duplicate_count) == (1_000, 1_000)


@pytest.mark.parametrize("deviation", [0.02, 0.05, 0.2])
def test_export_with_several_photographs_of_each_lesion_passes(state, deviation):
    lesions = np.arange(3_000) % 600
    features = np.random.default_rng(0).normal(FEATURES[lesions], deviation)

    for count in (2_000, 3_000):
        arrays = {"features": features[:count], "patients": lesions[:count] // 2}
        add_selection(state, lesions[:count], record_id=np.arange(count), **arrays)

    assert erase_selection(state, record_ids=["5"]).remaining_count == 2_999


def test_ids_are_the_same_in_every_file_format(state, tmp_path):
    add_selection(state, INDICES, patients=INDICES // 2)
    frame = pd.DataFrame(FEATURES).add_prefix("f")
    frame = frame.assign(label=LABELS, record_id=frame.index, patient_id=frame.index // 2)
    frame.to_csv(tmp_path / "export.csv", index=False, float_format="%.4f")

    report = ingest_file(state, SourceFile(tmp_path / "export.csv"), IngestionOptions())

    assert (report.known_count, report.record_count) == (1_000, 2_000)


@pytest.mark.parametrize("is_same", [False, True])
def test_conflicts_file_serves_as_the_clinics_statement(state, tmp_path, is_same):
    add_selection(state, [0, 1], patients=["007", "B"], record_id=["a", "b"])
    arrays = {"patients": ["7", "7", "C", "c"], "record_id": ["=x", "y", "z", "w"]}
    path = tmp_path / "conflicts.csv"
    with pytest.raises(LatticeError, match=r"conflicts\.csv lists them"):
        add_selection(state, [0, 2, 3, 4], {"similarity": SimilarityOptions(None, path)}, **arrays)
    rows = list(csv.DictReader(path.read_text("utf-8-sig").splitlines()))
    assert [(x["data_row"], x["patient_id"]) for x in rows] == [("1", ""), ("1", "7"), ("4", "c")]
    assert (rows[0]["record_id"][:12], rows[2]["same_as"]) == ("lattice-key:", "C")

    if is_same:
        link_ids(state, path)
    options = {} if is_same else {"similarity": SimilarityOptions(path)}
    report = add_selection(state, [0, 2, 3, 4], options, **arrays)

    assert report.record_count == 4 - is_same
    with pytest.raises(LatticeError, match="4 rows are in earlier batches"):
        add_selection(state, [0, 2, 3, 4], **arrays)
    assert erase_selection(state, patient_ids=["007", "c"]).erased_count == (4 if is_same else 2)


def test_new_id_of_an_erased_patient_stops_the_file_until_it_is_linked(state, tmp_path):
    add_selection(state, [0, 1], patients=["typo", "B"])
    erase_selection(state, patient_ids=["typo"])

    with pytest.raises(LatticeError, match="a record of an erased patient"):
        add_selection(state, [0, 2, 3], patients=["A", "A", "C"])
    link_ids(state, write_sheet(state, patient_id=["A"], same_as=["typo"]))
    add_selection(state, [0, 2, 3], patients=["A", "A", "C"])

    assert list_stored_indices(state) == [1, 3]


def test_erasure_reports_an_equal_record_of_another_patient_and_spares_it(state):
    options = declare_distinct(state, record_id=["b"])
    add_selection(state, [0, 0, 1], options, patients=list("ABC"), record_id=list("abc"))
    with pytest.raises(LatticeError, match="only by its features"):
        erase_selection(state, sources=[write_selection(state, [0], record_id=None)])

    report = erase_selection(state, patient_ids=["A"])

    (similar,) = report.similar_records
    assert (report.erased_count, list_stored_indices(state)) == (1, [0, 1])
    assert similar.origin.startswith("data row 2 of selection.npz")
    assert erase_selection(state, record_ids=[similar.reference]).similar_count == 0
    assert list_stored_indices(state) == [1]


@pytest.mark.parametrize("field", ["patient_ids", "record_ids"])
def test_erasure_of_another_spelling_destroys_nothing(state, field):
    add_selection(state, [0], patients=["007"], record_id=["007"])

    for _ in range(2):
        report = erase_selection(state, **{field: ["7"]})
        assert (report.erased_count, report.unmatched_count, report.similar_count) == (0, 1, 1)

    assert add_selection(state, [0, 1], patients=["007"] * 2, record_id=["007", "8"]).known_count


def test_renumbered_file_erases_nothing(state):
    add_selection(state, [0, 1])

    with pytest.raises(LatticeError, match="renumbering"):
        erase_selection(state, sources=[write_selection(state, [1], record_id=[0])])
    report = erase_selection(state, sources=[write_selection(state, [1], record_id=[9])])

    assert (report.erased_count, report.unmatched_count, report.similar_count) == (0, 1, 1)


def test_erasure_before_the_add_keeps_the_records_out(state):
    erasure = erase_selection(state, [1], patient_ids=["C"], record_ids=["3"])

    add_selection(state, [1, 2, 3, 4], patients=list("BCDE"))

    assert (erasure.unmatched_count, list_stored_indices(state)) == (3, [4])


@pytest.mark.usefixtures("separate_batches")
def test_returning_patient_stays_on_their_first_budget_after_an_erasure(state):
    add_selection(state, [0, 1], patients=["A", "B"])
    erase_selection(state, [0])

    add_selection(state, [2, 3], patients=["A", "C"])

    assert list_budget_numbers(state) == [1, 1, 1, 2]


def test_only_the_first_file_of_a_local_market_may_repeat_features_under_new_ids(state):
    assert add_selection(state, [0, 0], PLAIN_FILE, record_id=["a", "b"]).record_count == 2

    with pytest.raises(LatticeError, match="data row 2 resembles data row 1"):
        add_selection(state, [1, 1], PLAIN_FILE, record_id=["c", "d"])


def test_local_market_identifies_plain_rows_by_their_exact_features(state):
    features = np.concatenate([FEATURES[[0, 0, 1, 2]], FEATURES[[2]].round(4), np.zeros((1, 16))])
    first = add_selection(state, [0, 0, 1, 2, 2, 9], PLAIN_FILE, features=features, record_id=None)
    erasure = erase_selection(state, sources=[write_selection(state, [1], record_id=None)])

    second = add_selection(state, [0, 1, 3], PLAIN_FILE, record_id=None)

    assert (first.record_count, first.duplicate_count, erasure.erased_count) == (5, 1, 1)
    assert (second.known_count, second.erased_count, second.record_count) == (1, 1, 1)
    with pytest.raises(LatticeError, match="resembles an erased record"):
        add_selection(state, [1], PLAIN_FILE, features=FEATURES[[1]].round(4), record_id=None)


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


def test_tokens_are_those_that_earlier_releases_stored():
    features = np.arange(1_600.0).reshape(100, 16) ** 0.5 % 3

    tokens = TokenHasher(bytes(32), fit_token_scaling(features)).compute_tokens(features)

    assert np.bitwise_xor.reduce(tokens, axis=None) == 0x267316F3F6DAC830


def test_export_that_was_transformed_after_its_quantization_is_refused(state):
    add_selection(state, INDICES, features=(features := FEATURES[INDICES] + 6))
    erase_selection(state, record_ids=list(map(str, INDICES)))
    rotation, _ = np.linalg.qr(np.random.default_rng(0).standard_normal((16, 16)))
    export = quantize_features(features @ rotation, 1) @ rotation.T

    with pytest.raises(LatticeError, match="have the features of"):
        add_selection(state, INDICES, features=export, record_id=-1 - INDICES)


def test_shared_image_in_a_reexport_does_not_unite_its_patients(state):
    add_selection(state, [0, 2], patients=list("AC"))
    with pytest.raises(LatticeError, match="another patient"):
        add_selection(state, [0, 3, 2], patients=list("BBC"))
    add_selection(state, [3], patients=["B"])

    assert erase_selection(state, patient_ids=["A"]).erased_count == 1


def test_few_very_similar_records_link_no_patients(state):
    add_selection(state, INDICES, patients=INDICES)
    similar = FEATURES[:20] + np.random.default_rng(0).normal(scale=0.015, size=(20, 16))
    new_ids = 5_000 + INDICES[:20]
    options = declare_distinct(state, record_id=new_ids)
    add_selection(
        state, INDICES[:20], options, features=similar, patients=new_ids, record_id=new_ids
    )

    report = erase_selection(state, patient_ids=list(map(str, new_ids)))

    assert (report.erased_count, report.remaining_count) == (20, 1_000)
