"""An ID that looks like a known one, or that has another image, is never accepted silently."""

import csv
from contextlib import closing
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from lattice_exchange.datasets.table import ColumnNames
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.seller.records import identifiers
from lattice_exchange.seller.records.changes.corrections import correct_records
from lattice_exchange.seller.records.changes.ingestion import IngestionOptions, ingest_file
from lattice_exchange.seller.records.record_index import UNKNOWN_SPELLING, RecordIndex
from lattice_exchange.seller.records.similarity import SimilarityOptions
from lattice_exchange.seller.records.source_file import SourceFile
from tests.seller.harness import (
    FEATURES,
    LABELS,
    SCHEMA,
    add_selection,
    create_state,
    erase_selection,
    write_selection,
    write_sheet,
)

WINDOWS_1252 = ColumnNames(encoding="cp1252")
SPELLINGS = ["P-1\u200b", "\ufeffP-1", "P\xad-1", "P-1\ufe0f", "P-1\x7f", '="P-1"', "'P-1"]


@pytest.mark.parametrize("spelling", SPELLINGS, ids=ascii)
def test_invisible_difference_from_a_known_patient_is_refused(state, spelling):
    add_selection(state, [0], patients=["P-1"])

    with pytest.raises(LatticeError, match="invisible characters"):
        add_selection(state, [1], patients=[spelling])


@pytest.mark.parametrize("spelling", SPELLINGS, ids=ascii)
def test_erasure_names_the_records_of_an_invisibly_different_patient(state, spelling):
    add_selection(state, [0, 1], patients=[spelling, "P-2"])

    report = erase_selection(state, patient_ids=["P-1"])

    assert (report.erased_count, report.similar_count) == (0, 1)


def test_id_that_is_known_only_in_its_former_normalized_form_keeps_its_key():
    texts, hash_key = np.array(['="P-1"']), bytes(32)
    index = RecordIndex(patient_ids=identifiers.hash_ids(texts, hash_key))
    index.patient_ids["exact"], index.patient_ids["key"] = UNKNOWN_SPELLING, 42

    ids = identifiers.hash_visible_ids(texts, hash_key, index)

    assert identifiers.find_keys(index, "patient_id", ids).tolist() == [42]


@pytest.mark.parametrize(
    "spelling",
    ["P-1\u200b", '="P-1"', "P\xad-1", "P\xad-\u200b1", "P-\u20631", "P-1\ufe0f"],
    ids=ascii,
)
def test_erasure_names_a_patient_that_an_earlier_release_split(state, monkeypatch, spelling):
    with monkeypatch.context() as patch:
        patch.setattr(identifiers, "_extract_visible_text", str)
        add_selection(state, [0, 1, 2], patients=["P-1", spelling, "P-2"])

    report = erase_selection(state, patient_ids=["P-1"])

    assert (report.erased_count, report.similar_count) == (1, 1)


def test_decimal_id_is_named_without_its_scale(state, tmp_path):
    ids = pa.array(map(Decimal, ["900", "0", "1.5"]), pa.decimal128(38, 10))
    columns = {"features": list(FEATURES[:3]), "label": [0, 1, 0]}
    pq.write_table(pa.table(columns | {"record_id": ids, "patient_id": ids}), tmp_path / "rows")
    ingest_file(state, SourceFile(tmp_path / "rows"), IngestionOptions())

    assert erase_selection(state, patient_ids=["900", "0", "1.5"]).erased_count == 3


def test_decimal_id_that_an_earlier_release_stored_with_its_scale_keeps_its_record(state, tmp_path):
    texts = ["900.00", "1.50", "7.00"]
    add_selection(state, [0, 1], patients=texts[:2], record_id=texts[:2])
    ids = pa.array(map(Decimal, [texts[2], texts[1]]), pa.decimal128(9, 2))
    columns = {"features": list(FEATURES[2:0:-1]), "label": [0, 0], "record_id": ids}
    pq.write_table(pa.table(columns | {"patient_id": ids}), tmp_path / "rows")

    report = erase_selection(state, sources=[SourceFile(tmp_path / "rows")])

    assert (report.erased_count, report.unmatched_count, report.similar_count) == (1, 1, 0)


@pytest.mark.parametrize("offset", [20, 1_000])
def test_other_image_under_a_stored_id_is_refused_far_from_the_reference_mean(state, offset):
    indices, features = np.arange(200), FEATURES[:200] + offset
    add_selection(state, indices[:150], features=features[:150])
    add_selection(state, indices, features=features.round(4))
    features[:20] = FEATURES[200:220] + offset

    with pytest.raises(LatticeError, match=r"20 rows, .* other features"):
        add_selection(state, indices, features=features)


def test_two_images_of_a_file_cannot_share_an_id_far_from_the_reference_mean(state):
    indices = np.arange(200)

    with pytest.raises(LatticeError, match=r"rows 1 and 200 .* different features"):
        add_selection(state, indices, features=FEATURES[:200] + 20, record_id=indices % 199)


def generate_frames(series_length):
    """Return the features and patients of 1,200 rows, in series of nearly identical frames."""
    patients = np.arange(1_200) // series_length
    return FEATURES[patients] + 0.03 * FEATURES[1_200:2_400], patients


@pytest.mark.parametrize("series_length", [12, 60])
def test_export_of_8_bits_matches_series_of_nearly_identical_frames(state, series_length):
    indices, (features, patients) = np.arange(1_200), generate_frames(series_length)
    add_selection(state, indices[:600], features=features[:600], patients=patients[:600])

    report = add_selection(state, indices, features=quantize_features(features), patients=patients)

    assert (report.known_count, report.record_count) == (600, 600)


def quantize_features(features):
    """Round `features` to 8 bits with one scale."""
    step = np.ptp(features) / 255
    return np.rint(features / step) * step


def test_export_of_8_bits_matches_alternating_frames_of_two_patients(state):
    indices = np.arange(1_200).reshape(-1, 2, 24).transpose(0, 2, 1).ravel()
    features, patients = (x[indices] for x in generate_frames(24))
    add_selection(state, indices[:960], features=features[:960], patients=patients[:960])

    report = add_selection(state, indices, features=quantize_features(features), patients=patients)

    assert (report.known_count, report.record_count) == (960, 240)


@pytest.mark.parametrize(("row_count", "is_rounded"), [(1, False), (6, False), (6, True)])
def test_erasure_refuses_renumbered_frames(state, row_count, is_rounded):
    features, patients = generate_frames(12)
    add_selection(state, np.arange(600), features=features[:600], patients=patients[:600])
    exported = (quantize_features(features) if is_rounded else features)[6 : 6 + row_count]
    source = write_selection(state, np.arange(row_count), features=exported)

    with pytest.raises(LatticeError, match="as after renumbering"):
        erase_selection(state, sources=[source])


def add_frames_within_the_rounding_error(state):
    """Add series of 24 frames that are 0.012 deviations apart, and return them at 8 bits."""
    patients = np.arange(1_200) // 24
    features = FEATURES[patients] + 0.012 * FEATURES[1_200:2_400]
    add_selection(state, np.arange(1_200), features=features, patients=patients)
    return quantize_features(features)


@pytest.mark.xfail(raises=LatticeError, strict=True, reason="some rows are nearer to other frames")
def test_export_matches_frames_within_the_rounding_error(state):
    features = add_frames_within_the_rounding_error(state)
    source = write_selection(state, np.arange(1_200), features=features)

    assert erase_selection(state, sources=[source]).erased_count == 1_200


def iterate_renumbered_frames(state):
    """Yield files in which one frame has the ID of its nearest neighbor, and another label."""
    features = add_frames_within_the_rounding_error(state)
    for index in range(0, 1_200, 24):
        distances = np.linalg.norm(features - features[index], axis=1)
        distances[index] = np.inf
        indices = np.array([index])
        yield write_selection(
            state,
            indices,
            features=features[[distances.argmin()]],
            labels=(LABELS[indices] + 1) % SCHEMA.class_count,
        )


def test_erasure_refuses_a_renumbered_frame_within_the_rounding_error(state):
    for source in iterate_renumbered_frames(state):
        with pytest.raises(LatticeError, match="as after renumbering"):
            erase_selection(state, sources=[source])


def test_correction_refuses_a_renumbered_frame_within_the_rounding_error(state):
    for source in iterate_renumbered_frames(state):
        with pytest.raises(LatticeError, match="renumber"):
            correct_records(state, source, SimilarityOptions())


def test_erasure_refuses_other_images_of_one_patient_far_from_the_reference_mean(state):
    indices, features = np.arange(240), FEATURES[:240].copy()
    features[200:] += 20
    patients, options = np.minimum(indices, 200), {"clips_extreme_rows": True}
    add_selection(state, indices, options, features=features, patients=patients)
    source = write_selection(state, indices[200:220], features=FEATURES[300:320] + 20)

    with pytest.raises(LatticeError, match="as after renumbering"):
        erase_selection(state, sources=[source])


def test_other_image_in_a_long_series_is_refused_far_from_the_reference_mean(state):
    indices, features = np.arange(200), FEATURES[:200] + 20
    add_selection(state, indices, features=features, patients=indices // 50)
    features[:20] = FEATURES[200:220] + 20

    with pytest.raises(LatticeError, match=r"20 rows, .* other features"):
        add_selection(state, indices, features=features, patients=indices // 50)


def test_label_of_windows_1252_is_accepted_if_it_names_a_class(tmp_path):
    class_names = ("Bowen\u2019s", *SCHEMA.class_names[1:])
    header = ["record_id", "patient_id", "label", *(f"f{i}" for i in range(FEATURES.shape[1]))]
    rows = [header, *([f"R{i}", f"P{i}", class_names[0], *FEATURES[i]] for i in range(3))]
    path = tmp_path / "export.csv"
    path.write_text("".join(",".join(map(str, x)) + "\r\n" for x in rows), "cp1252")
    sheet_path = tmp_path / "sheet.csv"
    sheet_path.write_text(f"record_id,label\r\nR0,{class_names[0]}\r\n", "cp1252")

    with closing(
        create_state(tmp_path / "data", replace(SCHEMA, class_names=class_names))
    ) as state:
        added = ingest_file(state, SourceFile(path, WINDOWS_1252), IngestionOptions())
        corrected = correct_records(
            state, SourceFile(sheet_path, WINDOWS_1252), SimilarityOptions()
        )

    assert (added.record_count, corrected.known_count) == (3, 1)


def test_label_sheet_without_record_id_names_the_option(state):
    source = SourceFile(write_sheet(state, image_id=["IMG-1"], dx=[1]))

    with pytest.raises(LatticeError, match=r"record_id.*record_column"):
        erase_selection(state, sources=[source])


@pytest.mark.parametrize(
    "spelling",
    [
        "P-1\u200b",
        '="P-1"',
        "P\xad-1",
        "P-\u200b1",
        pytest.param(
            "P\xad-\u200b1",
            marks=pytest.mark.xfail(
                raises=pytest.fail.Exception,
                strict=True,
                reason="The stored hash includes both characters",
            ),
        ),
    ],
    ids=ascii,
)
def test_plain_id_resembles_an_invisibly_different_one_of_an_earlier_release(
    state, monkeypatch, spelling
):
    with monkeypatch.context() as patch:
        patch.setattr(identifiers, "_extract_visible_text", str)
        add_selection(state, [0], patients=[spelling])

    with pytest.raises(LatticeError, match="invisible characters"):
        add_selection(state, [1], patients=["P-1"])


def add_csv_row(state, index, patient_id, encoding):
    """Declare Windows-1252 for any code page, which earlier releases assumed."""
    header = ["record_id", "patient_id", "label", *(f"f{i}" for i in range(FEATURES.shape[1]))]
    rows = header, [index, patient_id, 0, *FEATURES[index]]
    path = state.directory.parent / "export.csv"
    path.write_text("".join(",".join(map(str, x)) + "\r\n" for x in rows), encoding)
    return ingest_file(state, SourceFile(path, WINDOWS_1252), IngestionOptions())


GARBLED_IDS = [("Kučera", "cp1250"), ("\u0418-17", "cp1251"), ("Şen", "cp1254"), ("Bērs", "cp1257")]


@pytest.mark.parametrize(("patient_id", "code_page"), GARBLED_IDS)
@pytest.mark.parametrize("is_garbled_first", [False, True])
def test_patient_in_another_code_page_gets_no_second_id(
    state, patient_id, code_page, is_garbled_first
):
    first, second = (code_page, "utf-8") if is_garbled_first else ("utf-8", code_page)
    add_csv_row(state, 0, patient_id, first)

    with pytest.raises(LatticeError, match="code page"):
        add_csv_row(state, 1, patient_id, second)

    assert add_csv_row(state, 1, patient_id, first).record_count == 1


@pytest.mark.parametrize(("patient_id", "code_page"), GARBLED_IDS)
def test_erasure_names_the_records_of_a_patient_in_another_code_page(state, patient_id, code_page):
    add_csv_row(state, 0, patient_id, code_page)

    with pytest.raises(LatticeError, match=r"nothing was erased.*data row 1 of export\.csv"):
        erase_selection(state, patient_ids=[patient_id], requires_matches=True)


def add_rounded_export(state, options=None, **arrays):
    """Add the first 1,000 records under new IDs, rounded so that they share no token."""
    indices = np.arange(1_000)
    features = np.rint(FEATURES[indices] / 0.73) * 0.73
    arrays = {"features": features, "record_id": indices + 5_000} | arrays
    return add_selection(state, indices, options, **arrays)


def test_coarse_export_of_stored_records_under_new_ids_is_refused(state, tmp_path):
    add_selection(state, np.arange(1_000))
    options = SimilarityOptions(conflicts_file=tmp_path / "conflicts.csv")

    with pytest.raises(LatticeError, match="may be a rounded export with new IDs"):
        add_rounded_export(state, {"similarity": options})

    assert add_selection(state, np.arange(1_000, 2_000)).record_count == 1_000
    options = SimilarityOptions(distinct_ids_file=options.conflicts_file)
    assert add_rounded_export(state, {"similarity": options}).record_count == 1_000


@pytest.mark.parametrize("paired_count", [300, 600])
def test_coarse_export_is_refused_if_patients_have_second_photographs(state, paired_count):
    indices, patients, features = np.arange(1_000), np.arange(1_000), FEATURES[:1_000].copy()
    second = np.arange(1, paired_count, 2)
    features[second] = features[second - 1] + 0.4 * FEATURES[1_000 + second]
    patients[second] -= 1
    add_selection(state, indices, features=features, patients=patients)

    with pytest.raises(LatticeError, match="may be a rounded export with new IDs"):
        add_rounded_export(
            state, features=np.rint(features / 0.73) * 0.73, patients=patients + 5_000
        )

    indices += 2_000
    assert add_selection(state, indices, patients=indices).record_count == 1_000


def test_coarse_export_is_refused_if_second_photographs_have_no_patients(state):
    features, second = FEATURES[:1_000].copy(), np.arange(1, 600, 2)
    features[second] = features[second - 1] + 0.4 * FEATURES[1_000 + second]
    add_selection(state, np.arange(1_000), features=features)

    with pytest.raises(LatticeError, match="may be a rounded export with new IDs"):
        add_rounded_export(state, features=np.rint(features / 0.73) * 0.73)

    assert add_selection(state, np.arange(2_000, 3_000)).record_count == 1_000


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="the share may be chance")
def test_file_with_a_third_of_coarse_copies_is_refused_with_20_stored_patients(state):
    features, patients = generate_frames(12)
    add_selection(state, np.arange(240), features=features[:240], patients=patients[:240])
    indices, rounded = np.arange(0, 720, 12), np.rint(features / 0.73) * 0.73

    with pytest.raises(LatticeError, match="may be a rounded export with new IDs"):
        add_selection(state, indices + 2_000, features=rounded[indices], patients=indices + 2_000)


def test_coarse_export_of_nearly_identical_frames_under_new_ids_is_refused(state):
    features, patients = generate_frames(12)
    add_selection(state, np.arange(600), features=features[:600], patients=patients[:600])
    indices, rounded = np.arange(0, 600, 12), np.rint(features / 0.73) * 0.73

    with pytest.raises(LatticeError, match="may be a rounded export with new IDs"):
        add_selection(state, indices + 2_000, features=rounded[indices], patients=indices + 2_000)

    indices = np.arange(600, 1_200)
    report = add_selection(state, indices, features=features[600:], patients=patients[600:])
    assert report.record_count == 600


@pytest.mark.parametrize("series_length", [1, 12])
def test_conflict_of_a_coarse_export_names_a_record_only_if_it_is_unambiguous(
    state, tmp_path, series_length
):
    features, patients = (x[:600] for x in generate_frames(series_length))
    add_selection(state, np.arange(600), features=features, patients=patients)
    indices, path = np.arange(5, 600, 12), tmp_path / "conflicts.csv"
    arrays = {"features": np.rint(features[indices] / 0.73) * 0.73, "patients": indices + 2_000}
    options = {"similarity": SimilarityOptions(conflicts_file=path)}

    with pytest.raises(LatticeError, match="may be a rounded export with new IDs"):
        add_selection(state, indices + 2_000, options, **arrays)

    rows = list(csv.DictReader(path.read_text("utf-8-sig").splitlines()))
    assert {bool(row["same_as"]) for row in rows} == {series_length == 1}
    options = {"similarity": SimilarityOptions(distinct_ids_file=path)}
    assert add_selection(state, indices + 2_000, options, **arrays).record_count == 50


def test_new_records_near_one_stored_patient_of_a_distant_site_are_no_coarse_export(state):
    indices, features = np.arange(600), FEATURES[:600].copy()
    features[280:] += 5
    add_selection(state, indices[:300], features=features[:300], patients=indices[:300] // 20)

    report = add_selection(state, indices[300:], features=features[300:], patients=indices[300:])

    assert report.record_count == 300


def test_near_records_of_the_same_patients_are_no_coarse_export(state):
    add_selection(state, np.arange(1_000), patients=np.arange(1_000))

    assert add_rounded_export(state, patients=np.arange(1_000)).record_count == 1_000


@pytest.mark.parametrize("rank", [3, 4])
def test_new_records_that_vary_in_few_directions_are_no_coarse_export(state, rank):
    features = FEATURES[:, :rank] @ np.random.default_rng(0).normal(size=(rank, FEATURES.shape[1]))
    add_selection(state, np.arange(100), features=features[:100])

    assert add_selection(state, np.arange(100, 200), features=features[100:200]).record_count == 100


def test_new_records_near_one_stored_outlier_are_no_coarse_export(state):
    features = FEATURES[:600].copy()
    features[299:] += 5
    add_selection(state, np.arange(300), features=features[:300])

    assert add_selection(state, np.arange(300, 600), features=features[300:]).record_count == 300


@pytest.mark.xfail(raises=LatticeError, strict=True, reason="the matches have 12 different records")
def test_new_records_near_many_stored_outliers_are_no_coarse_export(state):
    features = FEATURES[:600].copy()
    site_offsets = 5 * np.random.default_rng(0).normal(size=(12, features.shape[1]))
    features[288:] += site_offsets[np.arange(312) % 12]
    add_selection(state, np.arange(300), features=features[:300])

    assert add_selection(state, np.arange(300, 600), features=features[300:]).record_count == 300


def test_erasure_refuses_a_frame_that_is_stored_far_from_its_id(state):
    features, patients = generate_frames(100)
    add_selection(state, np.arange(1_200), features=features, patients=patients)

    for index in range(10, 1_200, 100):
        source = write_selection(state, [index], features=features[[index + 60]].round(4))
        with pytest.raises(LatticeError, match="as after renumbering"):
            erase_selection(state, sources=[source])


def test_rounded_export_matches_after_a_duplicate_image_is_declared(state, tmp_path):
    indices, features = np.arange(201), FEATURES[[*range(200), 7, 201]].round(4)
    add_selection(state, indices[:200], features=FEATURES[:200], patients=indices[:200])
    path = tmp_path / "conflicts.csv"
    options = {"similarity": SimilarityOptions(conflicts_file=path)}
    with pytest.raises(LatticeError):
        add_selection(state, indices, options, features=features[:201], patients=indices)
    options = {"similarity": SimilarityOptions(distinct_ids_file=path)}
    add_selection(state, indices, options, features=features[:201], patients=indices)

    report = add_selection(state, np.arange(202), features=features, patients=np.arange(202))

    assert report.known_count == 201


@pytest.mark.parametrize("patient_row_count", [1, 4])
def test_erasure_refuses_the_exact_features_of_a_frame_within_one_quantization_step(
    state, tmp_path, patient_row_count
):
    indices, path = np.arange(200), tmp_path / "distinct.csv"
    features = FEATURES[indices // 4] + 0.001 * FEATURES[200:400]
    arrays = {"features": features, "patients": indices // patient_row_count}
    options = {"similarity": SimilarityOptions(conflicts_file=path)}
    with pytest.raises(LatticeError):
        add_selection(state, indices, options, **arrays)
    options = {"similarity": SimilarityOptions(distinct_ids_file=path)}
    add_selection(state, indices, options, **arrays)

    for index in range(0, 20, 4):
        source = write_selection(state, [index], features=features[[index + 1]])
        with pytest.raises(LatticeError, match="as after renumbering"):
            erase_selection(state, sources=[source])
