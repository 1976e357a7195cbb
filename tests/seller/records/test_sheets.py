"""A list of IDs is read like an export, however a spreadsheet saves it."""

import gzip

import pytest

from lattice_exchange.datasets.sheets import Sheet
from lattice_exchange.datasets.table import ColumnNames
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.seller.records.changes.corrections import correct_records
from lattice_exchange.seller.records.similarity import SimilarityOptions
from lattice_exchange.seller.records.source_file import SourceFile
from tests.seller.harness import (
    FEATURES,
    add_selection,
    erase_selection,
    list_stored_indices,
    write_sheet,
)

CLEAN_TEXT = "record_id,patient_id,label\n007,Müller,1\n"
SHEETS = {
    "windows_1252": CLEAN_TEXT.encode("cp1252"),
    "utf_16": CLEAN_TEXT.replace(",", "\t").encode("utf_16"),
    "gzip": gzip.compress(CLEAN_TEXT.encode("utf-8-sig")),
    "title": f"Patients,,\n,,\n{CLEAN_TEXT},,\n".encode(),
    "separator_line": f"sep=,\n{CLEAN_TEXT}".replace(",", ";").encode(),
    "pipes": CLEAN_TEXT.replace(",", "|").replace("\n", "\r").encode(),
    "usual_names": ",RecordID,MRN,Diagnosis\n0,007,Müller,1\n".encode(),
}


@pytest.fixture(autouse=True)
def add_records(state):
    add_selection(state, [0, 1], labels=[0, 0], patients=["A", "Müller"], record_id=["007", "8"])


@pytest.mark.parametrize("name", SHEETS)
def test_sheet_corrects_and_erases_in_every_spelling(state, tmp_path, name):
    source = SourceFile(tmp_path / "sheet.csv", ColumnNames(encoding="cp1252"))
    source.path.write_bytes(SHEETS[name])

    assert correct_records(state, source, SimilarityOptions()).relabelled_count == 1
    assert erase_selection(state, patient_ids=["Müller"], is_dry_run=True).erased_count == 2
    erase_selection(state, sources=[source])

    assert list_stored_indices(state) == [1]


def test_column_without_a_role_must_be_excluded(state):
    path = write_sheet(state, record_id=["8"], withdrawn=["no"])

    with pytest.raises(LatticeError, match="'withdrawn' have no role"):
        erase_selection(state, sources=[SourceFile(path)])
    erase_selection(state, sources=[SourceFile(path, ColumnNames(excluded=("withdrawn",)))])

    assert list_stored_indices(state) == [0]


@pytest.mark.parametrize("columns", [ColumnNames(patient="pid"), ColumnNames(excluded=("pid",))])
def test_named_column_must_exist(state, columns):
    source = SourceFile(write_sheet(state, record_id=["8"], label=[1]), columns)

    with pytest.raises(LatticeError, match="'pid'"):
        correct_records(state, source, SimilarityOptions())


@pytest.mark.parametrize("text", ["8\n", "007\r\n8 \r\n", "image\n8\n"])
def test_list_without_a_known_header_is_refused_with_the_expected_names(state, tmp_path, text):
    (path := tmp_path / "ids.txt").write_text(text)

    with pytest.raises(LatticeError, match="must name its columns, each once: record_id"):
        erase_selection(state, sources=[SourceFile(path)])

    assert list_stored_indices(state) == [0, 1]


def test_list_of_patients_erases_no_record(state):
    with pytest.raises(LatticeError, match="--patient"):
        erase_selection(state, sources=[SourceFile(write_sheet(state, patient_id=["A"]))])


@pytest.mark.parametrize(
    "features",
    [{f"f{i}": [x] for i, x in enumerate(FEATURES[5])}, {"embedding": [FEATURES[5].tolist()]}],
)
def test_features_of_a_csv_export_are_still_compared(state, features):
    source = SourceFile(write_sheet(state, record_id=["8"], label=[0], **features))

    with pytest.raises(LatticeError, match="other features"):
        erase_selection(state, sources=[source])


@pytest.mark.parametrize(
    "text",
    [
        "IMG-4\nIMG-5\nrecord_id\nscan-23\n",
        "alpha\nrecord_id\nzeta\n",
        "a 1.png\nrecord_id\nz 2.png\n",
        "P1,IMG-4\npatient_id,record_id\nq2,scan-23\n",
        "IMG-4\nrecord_id,patient_id\nIMG-5,P2\n",
        "record_id\nIMG-7\nrecord_id,patient_id\nscan-25,P25\n",
        "record_id,patient_id\nIMG-9,Q1\nrecord_id,patient_id,label\nscan-26,Q3,\n",
        "record_id,patient_id\n1,2\npatient_id,record_id\n3,4\n",
    ],
)
def test_sorted_or_concatenated_sheet_is_refused(tmp_path, text):
    (path := tmp_path / "sheet.csv").write_text(text)

    with pytest.raises(LatticeError, match="put one header above all rows"):
        Sheet(path, ("record_id", "patient_id", "label"))


@pytest.mark.parametrize(
    "title",
    ["Withdrawals", "Erasures\nof March 2026", "2026-03-01", "Exported,2026-03-01", "# IMG-1"],
)
@pytest.mark.parametrize("rows", ["record_id\nIMG-4\n", "record_id,patient_id\nIMG-4,P1\n"])
def test_title_above_the_header_of_a_sheet_is_skipped(tmp_path, title, rows):
    (path := tmp_path / "sheet.csv").write_text(f"{title}\n{rows}")

    assert Sheet(path, ("record_id", "patient_id")).get_cells("record_id") == ["IMG-4"]
