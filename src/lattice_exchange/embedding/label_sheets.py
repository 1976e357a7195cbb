"""Reads a label sheet, and matches its rows to image files."""

import re
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import replace
from pathlib import Path, PureWindowsPath
from typing import NamedTuple

import numpy as np

from lattice_exchange.datasets.columns import describe_missing_column, format_names
from lattice_exchange.datasets.sheets import Sheet
from lattice_exchange.datasets.table import (
    MISSING_CATEGORY,
    ColumnNames,
    build_file_error,
    find_missing_labels,
)
from lattice_exchange.embedding.image_directory import ImageDirectory, has_directory

# In each list, the first name that the sheet has applies. A file name is no record ID, because
# cameras reuse names and users rename files.
_RECORD_COLUMN_NAMES = ("record_id", "image_id", "isic_id", "sop_instance_uid")
_FILE_COLUMN_NAMES = (
    *("path", "file_path", "image_path"),
    *("file", "file_name", "image_file", "image_name", "image"),
)
# Matches "ImagePath", but not "Pathology No", "histopath_id" or "Path No".
_PATH_NAME_PATTERN = re.compile(r"path(?!olog|[\W_]*(no|nr|num|number|id)\b)", re.IGNORECASE)
_GROUP_COLUMN_NAMES = ("group", "groups", "subgroup")


class _PathCell(str):
    """A cell of a column of paths, in which a bare file name means the top directory."""


class ImageRecord(NamedTuple):
    """An image file, and its cells in the sheet. A column that the sheet lacks is None."""

    file: str
    record_id: str | None = None
    patient_id: str | None = None
    label: str | None = None
    group: str | None = None


def read_label_sheet(
    path: Path, columns: ColumnNames, file_column: str | None
) -> list[ImageRecord]:
    """Return the data rows. Their `file` is the cell of `file_column`, or else the record ID."""
    file_names = ("file_column",) if file_column else _FILE_COLUMN_NAMES
    group_names = ("group_column",) if columns.group else _GROUP_COLUMN_NAMES
    options = {"file_column": file_column, "group_column": columns.group}
    names = (*_RECORD_COLUMN_NAMES, *file_names, "patient_id", "label", *group_names)
    sheet = Sheet(
        path,
        [name for name in names if name not in options],
        replace(columns, group=None),
        {name: column for name, column in options.items() if column},
    )

    def find_column(candidates: Sequence[str]) -> str | None:
        return next(filter(sheet.has_column, candidates), None)

    record_name, file_name, group_name = map(
        find_column, (_RECORD_COLUMN_NAMES, file_names, group_names)
    )
    if not sheet.has_column("label"):
        raise build_file_error(describe_missing_column("label", columns))
    if columns.group and not group_name:
        raise build_file_error(describe_missing_column("group", columns))
    if not (file_name := file_name or (None if file_column else record_name)):
        expected_names = (file_column,) if file_column else (*_RECORD_COLUMN_NAMES, *file_names)
        raise build_file_error(
            f"found no column that names the images ({', '.join(expected_names)}): "
            "set `file_column` or `record_column`"
        )
    files = sheet.get_cells(file_name)
    if _PATH_NAME_PATTERN.search(file_column or file_name):
        files = list(map(_PathCell, files))
    labels, absent = sheet.get_texts("label"), [None] * sheet.row_count
    return list(
        map(
            ImageRecord,
            files,
            sheet.get_ids(record_name).tolist() if record_name else absent,
            sheet.get_ids("patient_id").tolist() if sheet.has_column("patient_id") else absent,
            np.where(find_missing_labels(labels), MISSING_CATEGORY, labels).tolist(),
            sheet.get_texts(group_name, "group").tolist() if group_name else absent,
        )
    )


def _is_path(cell: str) -> bool:
    return isinstance(cell, _PathCell) or has_directory(cell)


def match_rows(
    rows: Sequence[ImageRecord], directory: ImageDirectory, report_problem: Callable[[str], None]
) -> tuple[list[ImageRecord], list[str]]:
    """Return the complete `rows` with the paths of their files, and the files that no row names.

    Each other row is reported, unless it is an exact repeat.
    """
    row_numbers: dict[ImageRecord, int] = {}
    unlisted_files = set(directory.files)
    matches = [directory.find_files(row.file) for row in rows]
    named_files = {files[0] for files in matches if len(files) == 1}
    has_whole_paths = any(
        directory.is_whole_path(row.file, files[0])
        for row, files in zip(rows, matches, strict=True)
        if len(files) == 1 and _is_path(row.file)
    )
    for row_number, (row, candidates) in enumerate(zip(rows, matches, strict=True), start=1):
        # A whole relative path can also be the end of longer paths, which other rows name.
        path = PureWindowsPath(row.file).as_posix()
        files = [path] if set(candidates) - named_files == {path} else candidates
        subject = f"data row {row_number} ({row.file!r})"
        if len(files) != 1:
            cause = f"matches {format_names(files)}" if files else "matches no image file"
            report_problem(f"{subject} {cause}")
            continue
        if (
            has_whole_paths
            and _is_path(row.file)
            and not directory.is_whole_path(row.file, files[0])
        ):
            report_problem(
                f"{subject} matches no image file: other rows have whole paths, and it is only "
                f"the end of {files[0]!r}"
            )
            continue
        unlisted_files.discard(files[0])
        names = ("record_id", "patient_id", "label")
        if missing_names := [name for name in names if getattr(row, name) == MISSING_CATEGORY]:
            report_problem(f"{subject} has no {' and no '.join(missing_names)}")
        else:
            row_numbers.setdefault(row._replace(file=files[0]), row_number)
    file_counts = Counter(record.file for record in row_numbers)
    for record, row_number in row_numbers.items():
        if file_counts[record.file] > 1:
            report_problem(f"data row {row_number} contradicts another row for {record.file!r}")
    return [x for x in row_numbers if file_counts[x.file] == 1], sorted(unlisted_files)
