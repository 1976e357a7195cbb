"""Reads sheets: the CSV files without features in which a clinic makes statements about IDs.

Import this module where it is used, because Arrow would add 40 MiB to every process of a node.
"""

import itertools
import re
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.datasets.column_checks import require_excluded_columns
from lattice_exchange.datasets.columns import (
    describe_missing_column,
    format_names,
    list_included_indices,
    match_role,
    normalize_name,
)
from lattice_exchange.datasets.limits import MAX_ROW_COUNT, require_at_most
from lattice_exchange.datasets.sources.csv_files import CsvText
from lattice_exchange.datasets.sources.csv_layout import (
    DATE_PATTERN,
    DELIMITERS,
    Rows,
    build_sheet_layout,
    count_numbers,
    parse_rows,
)
from lattice_exchange.datasets.table import (
    ColumnNames,
    Role,
    build_file_error,
    convert_ids,
    convert_to_text,
)
from lattice_exchange.protocol.errors import LatticeError

_MAX_HEADER_ROW_COUNT = 100
_ROLES: dict[str, Role] = {"record_id": "record", "patient_id": "patient", "label": "label"}
_USUAL_COLUMNS = ColumnNames()
_SYMBOL_DELIMITERS = DELIMITERS.replace(" ", "")


@dataclass(frozen=True)
class _Header:
    """A row that names columns.

    Attributes:
        rows: That row, and the first rows below it.
        indices: The matching cells of each name that it contains.
    """

    line_count: int
    delimiter: str
    rows: Rows
    indices: dict[str, list[int]]


class Sheet:
    """The cells of the columns `names`. Columns, comments and errors are those of a table.

    Args:
        option_columns: For further names, the column that the caller's option of that name gives.

    Attributes:
        other_names: The further columns that `columns` does not exclude.

    Raises:
        LatticeError: The file is unreadable, too long, or has none of the columns.
    """

    def __init__(
        self,
        path: Path,
        names: Collection[str],
        columns: ColumnNames = _USUAL_COLUMNS,
        option_columns: Mapping[str, str] | None = None,
    ) -> None:
        with _name_file_in_errors(path):
            text = CsvText(path, columns.encoding)
            header = _find_header(text.sample, names, columns, option_columns or {})
            header = header or _find_spaced_header(
                text.sample, names, columns, option_columns or {}
            )
            if header is None:
                advice = ", or set `record_column`" if "label" in names else ""
                raise build_file_error(
                    f"the header must name its columns, each once: {', '.join(names)}{advice}"
                )
            indices, cells = _select_indices(header, columns), header.rows[0]
            if len(header.rows) == 1:
                raise build_file_error("it has no data rows")
            _require_no_rows_above(text.sample, header, names, columns)
            layout = build_sheet_layout(
                header.delimiter, header.line_count, header.rows, indices.values()
            )
            values = text.read_columns(layout, indices.values(), MAX_ROW_COUNT)
            _require_one_column_order(cells, values)
            self.row_count = max(map(len, values.values()))
            require_at_most("the row count", self.row_count, MAX_ROW_COUNT)
            if not self.row_count:
                raise build_file_error("it has no data rows")
        self._columns = {name: values[index] for name, index in indices.items()}
        self._path, self._text, self._ignored_roles = path, text, columns.ignored_roles
        self._header_cells = {name: cells[index] for name, index in indices.items()}
        self.other_names = [
            cells[index]
            for index in list_included_indices(cells, columns)
            if index not in values and normalize_name(cells[index])
        ]

    def has_column(self, name: str) -> bool:
        """Return whether the header has a column for `name`."""
        return name in self._columns

    def get_cells(self, name: str, role: Role = "record") -> list[str]:
        """Return the trimmed cells of a column, which are empty if the sheet lacks it."""
        if self.has_column(name) and role not in self._ignored_roles:
            with _name_file_in_errors(self._path):
                subject = f"column {self._header_cells[name]!r} of data row"
                self._text.require_certain_encoding(self._columns[name], subject)
        return list(map(str.strip, self._columns.get(name, [""] * self.row_count)))

    def get_texts(self, name: str, default_role: Role = "record") -> NDArray[np.str_]:
        """Return `get_cells` of a column with the length check of its role."""
        role = _ROLES.get(name, default_role)
        return convert_to_text(np.array(self.get_cells(name, role), object), role)

    def get_ids(self, name: str) -> NDArray[np.str_]:
        """Return a column of IDs, validated like a table's. A missing one is `MISSING_CATEGORY`."""
        is_patient = name == "patient_id" or (name == "same_as" and self.has_column("patient_id"))
        return convert_ids(self.get_texts(name), "patient" if is_patient else "record")


def is_sheet(path: Path, names: Collection[str], columns: ColumnNames, feature_count: int) -> bool:
    """Return whether `path` is CSV whose rows have under half of `feature_count` numbers.

    A single column is a sheet too. `Sheet` reports a missing or unknown header.
    """
    try:
        sample = CsvText(path, columns.encoding).sample
    except (OSError, LatticeError):
        return False
    skipped_indices, line_count = set[int](), 0
    if header := _find_header(sample, names, columns, {}):
        cells, line_count = header.rows[0], header.line_count
        skipped_indices = set(range(len(cells))) - set(list_included_indices(cells, columns))
        skipped_indices.update(*header.indices.values())
    elif set(DELIMITERS).isdisjoint("".join(map(str.strip, sample.splitlines()))):
        return bool(sample)
    return all(
        2 * count_numbers([x for i, x in enumerate(row) if i not in skipped_indices])
        < feature_count
        for delimiter in DELIMITERS
        for line_number, row in zip(*parse_rows(sample, delimiter), strict=True)
        if line_number > line_count
    )


@contextmanager
def _name_file_in_errors(path: Path) -> Iterator[None]:
    """A command may read several sheets."""
    try:
        yield
    except OSError as error:
        raise build_file_error(f"cannot read {path}: {error.strerror or error}") from None
    except LatticeError as error:
        raise LatticeError(error.code, f"cannot read {path}: {error.message}") from None


def _find_header(
    sample: str,
    names: Collection[str],
    columns: ColumnNames,
    option_columns: Mapping[str, str],
    delimiters: str = _SYMBOL_DELIMITERS,
) -> _Header | None:
    """Return the first row with the most of `names`, of which one must be an ID."""
    headers = []
    for delimiter in delimiters:
        line_counts, rows = parse_rows(sample, delimiter)
        for index, cells in enumerate(rows[:_MAX_HEADER_ROW_COUNT]):
            keys = list(map(normalize_name, cells))
            indices = {name: _match_column(keys, name, columns) for name in names}
            for name, column in option_columns.items():
                indices[name] = match_role(keys, "record", ColumnNames(record=column))
            indices = {name: matches for name, matches in indices.items() if matches}
            if indices.keys() - {"label"}:
                headers.append(_Header(line_counts[index], delimiter, rows[index:], indices))
    return max(headers, key=_rank_header, default=None)


def _find_spaced_header(
    sample: str, names: Collection[str], columns: ColumnNames, option_columns: Mapping[str, str]
) -> _Header | None:
    """Return a header whose delimiter is a space, unless it may be a title or a column's name."""
    header = _find_header(sample, names, columns, option_columns, " ")
    if header is None or not set(_SYMBOL_DELIMITERS).isdisjoint("".join(header.rows[0])):
        return None
    is_table = all(len(cells) == len(header.rows[0]) for cells in header.rows[1:2])
    return header if is_table and len(header.indices) > 1 else None


def _require_no_rows_above(
    sample: str, header: _Header, names: Collection[str], columns: ColumnNames
) -> None:
    """Refuse a row above `header` that may be data, as after sorting or concatenating sheets."""
    id_indices = [indices[0] for name, indices in header.indices.items() if name != "label"]
    # A joined export repeats its title directly above its header.
    rows = [x for x, y in itertools.pairwise([*header.rows[1:], None]) if y != header.rows[0]]
    ids = {x for row in rows for i, x in enumerate(row or ()) if x and i in id_indices}
    forms = {_classify_id(x) for x in ids} | {(True, False)}
    patterns, has_earlier_header = {re.sub(r"\d+", "0", x) for x in ids}, False
    data_rows = [cells for cells in header.rows[1:] if not cells[0].startswith("# ")]
    min_cell_count = min((sum(map(bool, cells)) for cells in data_rows), default=0)
    for line_count, cells in zip(*parse_rows(sample, header.delimiter), strict=True):
        if line_count >= header.line_count:
            return
        is_comment = cells[0].startswith("#") and not any(x.startswith("#") for x in ids)
        if is_comment or cells[0].startswith(("# ", "sep=")):
            continue
        has_width = len(cells) == len(header.rows[0]) and sum(map(bool, cells)) >= min_cell_count
        may_be_data = any(
            cell and _classify_id(cell) in forms and not re.fullmatch(DATE_PATTERN, cell)
            for index, cell in enumerate(cells)
            if has_earlier_header or (has_width and index in id_indices)
        )
        if may_be_data or re.sub(r"\d+", "0", cells[0]) in patterns:
            raise build_file_error(
                f"line {line_count} may be a data row, but the header is in line "
                f"{header.line_count}: put one header above all rows, and start a title with '# '"
            )
        keys = list(map(normalize_name, cells))
        has_earlier_header |= any(
            _match_column(keys, name, columns) for name in names if name != "label"
        )


def _classify_id(text: str) -> tuple[bool, bool]:
    """Return whether `text` has a digit, and whether it has a space. Most titles differ in one."""
    return re.search(r"\d", text) is not None, " " in text


def _require_one_column_order(header_cells: list[str], values: Mapping[int, list[str]]) -> None:
    """Refuse the header of a concatenated sheet whose columns have another order."""
    for index, cells in values.items():
        other_names = {header_cells[other] for other in values if other != index}
        if not other_names.isdisjoint(map(str.strip, cells)):
            raise build_file_error(
                f"the column {header_cells[index]!r} contains another column's name, so the file "
                "may have a second header with another order: put one header above all rows"
            )


def _rank_header(header: _Header) -> tuple[int, bool, int, int]:
    cells = header.rows[0]
    return len(header.indices), not cells[0].startswith("#"), -header.line_count, len(cells)


def _select_indices(header: _Header, columns: ColumnNames) -> dict[str, int]:
    """Return the one column of each name in `header`, which must have every named column."""
    cells = header.rows[0]
    for name, indices in header.indices.items():
        if len(indices) > 1:
            advice = f", or set `{_ROLES[name]}_column`" if name in ("label", "patient_id") else ""
            raise build_file_error(
                f"columns {format_names([cells[index] for index in indices])} could each be the "
                f"{name}: rename all but one{advice}"
            )
    require_excluded_columns(columns.excluded, cells)
    for name, role in _ROLES.items():
        if role in columns.list_required_roles() and name not in header.indices:
            raise build_file_error(describe_missing_column(role, columns))
    return {name: indices[0] for name, indices in header.indices.items()}


def _match_column(keys: list[str], name: str, columns: ColumnNames) -> list[int]:
    role = _ROLES.get(name, "record")
    if role == "record" and not (name in _ROLES and columns.record):
        if normalize_name(columns.patient or "") == name:
            return []
        columns = replace(columns, record=name)
    return match_role(keys, role, columns)
