"""Ordinary files give the rows of a clean file."""

import subprocess
import sys

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
import scipy.sparse

from lattice_exchange.datasets.labels import encode_labels
from lattice_exchange.datasets.reader import read_table, stream_table
from lattice_exchange.datasets.table import ColumnNames

CLASS_NAMES = ("melanoma", "nevus", "kératose")
FEATURES = np.random.default_rng(0).normal(size=(40, 12)).astype(np.float32)
LABEL_INDICES = np.arange(40) % 3
LABELS = np.array(CLASS_NAMES)[LABEL_INDICES]
FRAME = pd.DataFrame(FEATURES).add_prefix("f").assign(label=LABELS)
CLEAN_TEXT = FRAME.to_csv(index=False)
HEADER, BODY = CLEAN_TEXT.split("\n", 1)

CSV_TEXTS = {
    "clean": CLEAN_TEXT,
    "crlf": CLEAN_TEXT.replace("\n", "\r\n"),
    "cr": CLEAN_TEXT.replace("\n", "\r"),
    "no final newline": CLEAN_TEXT.rstrip(),
    "semicolons and decimal commas": FRAME.to_csv(index=False, sep=";", decimal=","),
    "semicolons and decimal points": FRAME.to_csv(index=False, sep=";"),
    "quoted decimal commas": FRAME.to_csv(index=False, decimal=","),
    "tabs": FRAME.to_csv(index=False, sep="\t"),
    "spaces": FRAME.to_csv(index=False, sep=" "),
    "padded fields": CLEAN_TEXT.replace(",", " , "),
    "title": "Export of 2024\n\n" + CLEAN_TEXT,
    "padded title": "Export" + "," * 12 + "\n" + "," * 12 + "\n" + CLEAN_TEXT,
    "title with a label name": "Diagnosis, 2024\n" + CLEAN_TEXT,
    "two titles": "Target, melanoma\nRows, 40\n" + CLEAN_TEXT,
    "title above numbered columns": "Diagnosis, all\n" + CLEAN_TEXT.replace("f", ""),
    "separator hint": "sep=;\n" + FRAME.to_csv(index=False, sep=";"),
    "empty rows": CLEAN_TEXT.replace("\n", "\n\n  \n" + "," * 12 + "\n"),
    "index column": FRAME.to_csv(),
    "saved index column": FRAME.reset_index(names="Unnamed: 0").to_csv(),
    "row names without a header field": FRAME.to_csv(index_label=False),
    "trailing delimiter": HEADER + "\n" + BODY.replace("\n", ",\n"),
    "upper case": CLEAN_TEXT.upper(),
    "label first": FRAME[["label", *FRAME.columns[:-1]]].to_csv(index=False),
    "columns sorted as text": FRAME[sorted(FRAME.columns)].to_csv(index=False),
    "metadata columns": FRAME.assign(image_id=7, note="left, arm\nsecond line").to_csv(index=False),
    "comment header": "# " + CLEAN_TEXT,
    "lists in one column": pd.DataFrame({"v": FEATURES.tolist(), "label": LABELS}).to_csv(),
    "arrays in one column": pd.DataFrame(
        {"label": LABELS, "age": 3, "embedding": list(FEATURES.astype(float).astype(str))}
    )
    .to_csv(index=False)
    .replace("'", ""),
}


def assert_expected_rows(table):
    np.testing.assert_array_equal(table.features, FEATURES)
    np.testing.assert_array_equal(encode_labels(table.labels, CLASS_NAMES), LABEL_INDICES)


@pytest.mark.parametrize("name", CSV_TEXTS)
def test_csv_variant_equals_clean_rows(tmp_path, name):
    path = tmp_path / "table.csv"
    path.write_bytes(CSV_TEXTS[name].encode())

    assert_expected_rows(read_table(path))


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16", "cp1252"])
def test_csv_encoding_equals_clean_rows(tmp_path, encoding):
    path = tmp_path / "table.csv"
    path.write_bytes(CSV_TEXTS["label first"].encode(encoding))

    assert_expected_rows(read_table(path, columns=ColumnNames(encoding="cp1252")))


def test_valid_utf8_is_never_read_as_another_encoding(tmp_path):
    path = tmp_path / "table.csv"
    path.write_text("f0,f1,label\n\N{MINUS SIGN}0.25,3,a\n2,1,b\N{MINUS SIGN}\n", encoding="utf-8")

    table = read_table(path)

    assert (table.features[0, 0], table.labels[1]) == (-0.25, "b\N{MINUS SIGN}")


def test_rows_of_a_class_named_total_are_data(tmp_path):
    (tmp_path / "table.csv").write_text("label,f0\ntotal,1\npartial,2\ntotal,3\n")

    assert read_table(tmp_path / "table.csv").labels.tolist() == ["total", "partial", "total"]


def build_structured_array():
    rows = np.empty(40, [("features", "<f4", (12,)), ("label", "U9")])
    rows["features"], rows["label"] = FEATURES, LABELS
    return rows


BINARY_WRITERS = {
    "npz": lambda file: np.savez(file, features=FEATURES, labels=LABELS),
    "npz compressed": lambda file: np.savez_compressed(file, X=FEATURES, y=LABELS[:, None]),
    "npz positional": lambda file: np.savez(file, FEATURES, np.strings.encode(LABELS)),
    "npz column-major": lambda file: np.savez_compressed(
        file, features=np.asfortranarray(FEATURES.astype(">f8")), labels=LABELS
    ),
    "npy structured": lambda file: np.save(file, build_structured_array()),
    "npy records": lambda file: np.save(file, FRAME.to_records(column_dtypes={"label": "U9"})),
    "csv gzip": lambda file: FRAME.to_csv(file, compression="gzip"),
    "parquet": FRAME.to_parquet,
    "parquet index": FRAME.set_axis(np.arange(40) ** 2).to_parquet,
    "parquet categorical": FRAME.astype({"label": "category"}).to_parquet,
    "parquet vectors": pd.DataFrame({"vector": list(FEATURES), "age": 3, "dx": LABELS}).to_parquet,
}


@pytest.mark.parametrize("name", BINARY_WRITERS)
def test_binary_file_is_recognized_by_content(tmp_path, name):
    with (tmp_path / "table").open("wb") as file:
        BINARY_WRITERS[name](file)

    assert_expected_rows(read_table(tmp_path / "table"))


@pytest.mark.parametrize(
    "source",
    [
        (FEATURES, LABELS),
        (FEATURES.tolist(), LABELS.tolist()),
        (FRAME.drop(columns="label"), FRAME["label"]),
        (FRAME.drop(columns="label").sort_index(axis=1), LABELS),
        (scipy.sparse.csr_array(FEATURES), LABELS),
        {"X": FEATURES, "y": LABELS},
        FRAME,
        FRAME.astype(str),
        FRAME.assign(taken=pd.Timestamp("2024-01-01")).set_axis(np.arange(40) + 5),
        pd.concat([FRAME[:10], FRAME[10:]]),
        pa.Table.from_pandas(FRAME),
    ],
)
def test_in_memory_source_equals_clean_rows(source):
    assert_expected_rows(read_table(source))


def test_loaded_archive_and_pair_of_npy_files_equal_clean_rows(tmp_path):
    np.savez(tmp_path / "table.npz", features=FEATURES, labels=LABELS)
    np.save(tmp_path / "features.npy", FEATURES)
    np.save(tmp_path / "labels.npy", LABELS)

    assert_expected_rows(read_table((tmp_path / "features.npy", tmp_path / "labels.npy")))
    with np.load(tmp_path / "table.npz") as archive:
        assert_expected_rows(read_table(archive))


def test_labels_in_the_exponent_form_of_savetxt_are_integers(tmp_path):
    labels = np.arange(40)
    rows = np.column_stack([FEATURES, labels])
    np.savetxt(tmp_path / "table.csv", rows, delimiter=",", header=HEADER)

    table = read_table(tmp_path / "table.csv")

    np.testing.assert_array_equal(table.features, FEATURES)
    np.testing.assert_array_equal(encode_labels(table.labels, list(map(str, labels))), labels)


def test_plain_matrix_has_its_label_in_the_last_column(tmp_path):
    np.save(tmp_path / "table.npy", np.column_stack([FEATURES, LABEL_INDICES]))

    table = read_table(tmp_path / "table.npy")

    np.testing.assert_array_equal(table.features, FEATURES)
    np.testing.assert_array_equal(table.labels, LABEL_INDICES)


def test_optional_columns_are_not_features(tmp_path):
    frame = FRAME.rename(columns={"label": "Finding"}).assign(Patient_ID=np.arange(40) // 2, site=1)
    frame.assign(skin=["II", None] * 20).to_csv(tmp_path / "table.csv")

    table = read_table(tmp_path / "table.csv", columns=ColumnNames(label="finding", group="skin"))

    assert_expected_rows(table)
    assert table.groups[:2].tolist() == ["II", "(missing)"]
    assert table.patients[:3].tolist() == ["0", "0", "1"]
    assert set(table.sites) == {"1"}


@pytest.mark.parametrize("name", ["MRN", "Subject ID", "participant_id"])
def test_other_usual_patient_columns_are_recognized(name):
    table = read_table(FRAME.assign(**{name: np.arange(40) // 2}))

    assert_expected_rows(table)
    assert table.patients[:3].tolist() == [0, 0, 1]


@pytest.mark.parametrize("format_name", ["npz", "column-major", "csv", "utf-16", "parquet"])
def test_large_table_streams_in_ordered_blocks(tmp_path, format_name):
    features = np.random.default_rng(0).normal(size=(70_000, 12)).astype(np.float32)
    labels = np.resize(LABELS, 70_000)
    frame = pd.DataFrame(features).assign(label=labels)
    with (tmp_path / "table").open("wb") as file:
        if format_name in ("csv", "utf-16"):
            frame.to_csv(file, encoding="utf-8" if format_name == "csv" else "utf-16")
        elif format_name == "parquet":
            frame.rename(columns=str).to_parquet(file)
        else:
            order = "C" if format_name == "npz" else "F"
            np.savez(file, features=np.asarray(features, order=order), labels=labels)
    progress = []

    blocks = list(stream_table(tmp_path / "table", report_progress=lambda *p: progress.append(p)))

    sizes = [len(block.labels) for block in blocks]
    assert len(blocks) > 1
    assert [block.first_row_index for block in blocks] == np.cumsum([0, *sizes[:-1]]).tolist()
    np.testing.assert_array_equal(np.vstack([block.features for block in blocks]), features)
    np.testing.assert_array_equal(np.concatenate([block.labels for block in blocks]), labels)
    assert progress == sorted(progress)
    assert progress[-1][0] == progress[-1][1]


def test_widest_encoder_reads_from_csv(tmp_path):
    features = np.random.default_rng(0).normal(size=(5, 6_144)).astype(np.float32)
    frame = pd.DataFrame(features.astype(float)).assign(label="a")
    frame.to_csv(tmp_path / "table.csv", sep=";", decimal=",")

    np.testing.assert_array_equal(read_table(tmp_path / "table.csv").features, features)


def test_reading_npz_imports_no_heavy_library(tmp_path):
    np.savez(tmp_path / "table.npz", features=FEATURES, labels=LABELS)
    script = (
        "import sys; from lattice_exchange.datasets.reader import read_table;"
        "read_table(sys.argv[1]); print({'pyarrow', 'pandas', 'scipy'} & sys.modules.keys())"
    )

    output = subprocess.check_output([sys.executable, "-c", script, tmp_path / "table.npz"])

    assert output.strip() == b"set()"
