"""A row of a label sheet gets its own cells, its own file, and that file's pixels."""

import io

import numpy as np
import pytest
from PIL import Image

from lattice_exchange.datasets.table import ColumnNames
from lattice_exchange.embedding.image_directory import ImageDirectory
from lattice_exchange.embedding.label_sheets import ImageRecord, match_rows, read_label_sheet
from lattice_exchange.embedding.pixels import decode_pixels


@pytest.mark.parametrize(
    ("other_files", "cell"),
    [
        (["train/images/#recycle/p2/b.png"], "p2/b.png"),
        (["train/images/b.png", "val/images/b.png"], "val/images/b"),
    ],
    ids=["deleted", "sibling"],
)
def test_row_does_not_match_another_file(tmp_path, other_files, cell):
    for file in ("train/images/p1/a.png", *other_files):
        (tmp_path / file).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / file).write_text(file)
    rows = [ImageRecord(file, label="nevus") for file in ("p1/a.png", cell)]

    records, _ = match_rows(rows, ImageDirectory(tmp_path / "train/images"), lambda _: None)

    assert records == rows[:1]


def test_group_column_may_be_named_label(tmp_path):
    (tmp_path / "labels.csv").write_text("path,label,target\na.png,north,nevus\n")

    rows = read_label_sheet(tmp_path / "labels.csv", ColumnNames("target", "label"), None)

    assert rows == [ImageRecord("a.png", label="nevus", group="north")]


@pytest.mark.parametrize(
    ("column", "expected_count"),
    [("Pathology No", 2), ("histopath_id", 2), ("Path No.", 2), ("ImagePath", 1), ("filepath", 1)],
)
def test_column_of_pathology_numbers_has_no_paths(tmp_path, column, expected_count):
    match_cells(tmp_path, ["a.png", "2026/b.png"], [])
    (tmp_path / "labels.csv").write_text(f"{column},label\na.png,nv\nb.png,nv\n")
    rows = read_label_sheet(tmp_path / "labels.csv", ColumnNames(), column)

    records, _ = match_rows(rows, ImageDirectory(tmp_path), lambda _: None)

    assert len(records) == expected_count


def test_group_of_windows_1252_may_have_a_dash(tmp_path):
    (tmp_path / "labels.csv").write_text("file,label,group\na.png,nv,I\u2013II\n", "cp1252")

    columns = ColumnNames(encoding="cp1252")

    assert read_label_sheet(tmp_path / "labels.csv", columns, None)[0].group == "I\u2013II"


def test_path_may_be_longer_than_a_label(tmp_path):
    path = f"{'d' * 200}/{'e' * 100}.png"
    (tmp_path / "labels.csv").write_text(f"path,label\n{path},nevus\n")

    assert read_label_sheet(tmp_path / "labels.csv", ColumnNames(), None)[0].file == path


def test_transparent_16_bit_level_is_white():
    content = io.BytesIO()
    Image.fromarray(np.array([[4096, 0]], np.uint16)).save(content, "PNG", transparency=4096)

    assert decode_pixels(content.getvalue())[0, :, 0].tolist() == [255, 0]


def match_cells(root, files, cells):
    for file in files:
        (root / file).parent.mkdir(parents=True, exist_ok=True)
        (root / file).write_text(file)
    records, _ = match_rows(list(map(ImageRecord, cells)), ImageDirectory(root), lambda _: None)
    return [record.file for record in records]


@pytest.mark.parametrize(
    ("files", "cells", "expected_files"),
    [
        (["p1/a.png", "masks/p2/b.png"], ["p1/a.png", "p2/b.png"], ["p1/a.png"]),
        (["a.png", "#recycle/b.png"], ["a.png", "b.png"], ["a.png"]),
        (["x/p1/a.png", "y/p2/b.png"], ["p1/a.png", "p2/b.png"], ["x/p1/a.png", "y/p2/b.png"]),
    ],
)
def test_end_of_a_path_matches_only_where_the_sheet_omits_directories(
    tmp_path, files, cells, expected_files
):
    assert match_cells(tmp_path, files, cells) == expected_files


def test_exact_path_is_preferred_to_its_case_twin(tmp_path):
    assert match_cells(tmp_path, ["PART/a.png", "part/a.png"], ["PART/a.png"]) == ["PART/a.png"]


@pytest.mark.parametrize(("column", "expected_count"), [("path", 1), ("file_name", 2)])
def test_bare_name_in_a_column_of_paths_is_in_the_top_directory(tmp_path, column, expected_count):
    match_cells(tmp_path, ["a.png", "masks/b.png"], [])
    (tmp_path / "labels.csv").write_text(f"{column},label\na.png,nv\nb.png,nv\n")
    rows = read_label_sheet(tmp_path / "labels.csv", ColumnNames(), None)

    records, _ = match_rows(rows, ImageDirectory(tmp_path), lambda _: None)

    assert len(records) == expected_count
