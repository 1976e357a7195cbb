"""Reads sheets: the CSV files without features in which a clinic makes statements about IDs.

Import this module where it is used, because Arrow would add 40 MiB to every process of a node.
"""

import csv
import io
import itertools
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from typing import TextIO

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.datasets.column_checks import require_excluded_columns
from lattice_exchange.datasets.columns import (
    describe_missing_column,
    list_included_indices,
    match_role,
    normalize_name,
)
from lattice_exchange.datasets.limits import MAX_ROW_COUNT, require_at_most
from lattice_exchange.datasets.sources.csv_files import open_text
from lattice_exchange.datasets.sources.csv_layout import DELIMITERS, MAX_LINE_BYTES, count_numbers
from lattice_exchange.datasets.table import (
    ColumnNames,
    Role,
    build_file_error,
    convert_ids,
    convert_to_text,
)
from lattice_exchange.protocol.errors import LatticeError

_SAMPLE_LINE_COUNT = 100
_ROLES: dict[str, Role] = {"record_id": "record", "patient_id": "patient", "label": "label"}
_USUAL_COLUMNS = ColumnNames()


@dataclass(frozen=True)
class _Header:
    """A line that names columns. `indices` has the matching cells of each name that it contains."""

    line_count: int
    delimiter: str
    cells: list[str]
    indices: dict[str, list[int]]


class Sheet:
    """The cells of the columns `names`, which are found like a table's. Empty rows are ignored.

    Attributes:
        other_names: The further columns that `columns` does not exclude.

    Raises:
        LatticeError: The file is unreadable, too long, or has none of the columns.
    """

    def __init__(
        self, path: Path, names: Collection[str], columns: ColumnNames = _USUAL_COLUMNS
    ) -> None:
        with _open_sheet(path) as file:
            header = _find_header(_read_sample_lines(file), names, columns)
        if header is None or any(len(indices) > 1 for indices in header.indices.values()):
            raise build_file_error(
                f"the header of {path} must name its columns, each once: {', '.join(names)}"
            )
        require_excluded_columns(columns.excluded, header.cells)
        for name, role in _ROLES.items():
            if role in columns.list_required_roles() and name not in header.indices:
                raise build_file_error(describe_missing_column(role, columns))
        self._indices = {name: indices[0] for name, indices in header.indices.items()}
        self._columns: dict[str, list[str]] = {name: [] for name in self._indices}
        self.other_names = [
            header.cells[index]
            for index in list_included_indices(header.cells, columns)
            if index not in self._indices.values() and normalize_name(header.cells[index])
        ]
        self.row_count = 0
        with _open_sheet(path) as file:
            lines, delimiter = itertools.islice(file, header.line_count, None), header.delimiter
            for row in csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True):
                if any(map(str.strip, row)):
                    self._append_row(row, len(header.cells))
        if not self.row_count:
            raise build_file_error(f"{path} has no data rows")

    def has_column(self, name: str) -> bool:
        """Return whether the header has a column for `name`."""
        return name in self._columns

    def get_texts(self, name: str) -> NDArray[np.str_]:
        """Return the trimmed cells of a column, which are empty if the sheet lacks it."""
        cells = self._columns.get(name, [""] * self.row_count)
        return convert_to_text(np.array(cells, object), "label")

    def get_ids(self, name: str) -> NDArray[np.str_]:
        """Return a column of IDs, validated like a table's. A missing one is `MISSING_CATEGORY`."""
        return convert_ids(self.get_texts(name))

    def _append_row(self, row: list[str], column_count: int) -> None:
        self.row_count += 1
        require_at_most("the row count", self.row_count, MAX_ROW_COUNT)
        if any(row[column_count:]):
            raise build_file_error(f"data row {self.row_count} has more fields than the header")
        for name, index in self._indices.items():
            self._columns[name].append(row[index] if index < len(row) else "")


def is_sheet(path: Path, names: Collection[str], columns: ColumnNames, feature_count: int) -> bool:
    """Return whether `path` is CSV with an ID of `names`, and under half of `feature_count`.

    A single column is a sheet too, so that `Sheet` reports its missing or unknown header.
    """
    try:
        with _open_sheet(path) as file:
            lines = _read_sample_lines(file)
            if (header := _find_header(lines, names, columns)) is None:
                return bool(lines) and set(DELIMITERS).isdisjoint("".join(map(str.strip, lines)))
            skipped_indices = set(range(len(header.cells)))
            skipped_indices -= set(list_included_indices(header.cells, columns))
            skipped_indices.update(*header.indices.values())
            return all(
                2
                * count_numbers([x.strip() for i, x in enumerate(row) if i not in skipped_indices])
                < feature_count
                for delimiter in DELIMITERS
                for row in csv.reader(lines[header.line_count :], delimiter=delimiter)
            )
    except LatticeError:
        return False


@contextmanager
def _open_sheet(path: Path) -> Iterator[TextIO]:
    csv.field_size_limit(max(csv.field_size_limit(), MAX_LINE_BYTES))
    try:
        with open_text(path) as file:
            yield file
    except (OSError, UnicodeError, csv.Error) as error:
        cause = getattr(error, "strerror", None) or "save it as CSV, and close each quote"
        raise build_file_error(f"cannot read {path}: {cause}") from None


def _read_sample_lines(file: TextIO) -> list[str]:
    return list(
        itertools.islice(io.StringIO(file.read(MAX_LINE_BYTES), newline=""), _SAMPLE_LINE_COUNT)
    )


def _find_header(lines: list[str], names: Collection[str], columns: ColumnNames) -> _Header | None:
    """Return the first of `lines` with the most of `names`, of which one must be an ID."""
    headers = []
    for line_count, line in enumerate(lines, start=1):
        delimiter = max(DELIMITERS.replace(" ", ""), key=line.count)
        cells = next(csv.reader([line], delimiter=delimiter), [])
        keys = list(map(normalize_name, cells))
        indices = {name: x for name in names if (x := _match_column(keys, name, columns))}
        if indices.keys() - {"label"}:
            headers.append(_Header(line_count, delimiter, cells, indices))
    return max(headers, key=lambda header: len(header.indices), default=None)


def _match_column(keys: list[str], name: str, columns: ColumnNames) -> list[int]:
    role = _ROLES.get(name, "record")
    if role == "record" and not (name in _ROLES and columns.record):
        if normalize_name(columns.patient or "") == name:
            return []
        columns = replace(columns, record=name)
    return match_role(keys, role, columns)
