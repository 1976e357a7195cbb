"""Reads a file of a model's predictions. Unlike a feature file, it needs no label column."""

import re
import statistics
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.datasets.columns import normalize_name
from lattice_exchange.datasets.limits import require_at_most
from lattice_exchange.datasets.table import build_file_error
from lattice_exchange.protocol.api import MAX_CLASS_COUNT

NamedColumns = list[tuple[str, NDArray[Any]]]

# Every class, and some identifiers.
_MAX_COLUMN_COUNT = 2 * MAX_CLASS_COUNT
_MAX_ROW_BYTES = 32 * _MAX_COLUMN_COUNT
_MAX_TITLE_ROW_COUNT = 100
_NUMBER_PATTERN = re.compile(r"[+-]?(\d+(\.\d*|,\d+)?|\.\d+)(e[+-]?\d+)?|-inf(inity)?", re.I)
_FORMAT_MESSAGE = "expected a CSV file, or an NPY file without Python objects"


def read_score_file(
    path: Path,
    row_count: int,
    is_label: Callable[[str], bool] = lambda _: False,
    encoding: str | None = None,
) -> NDArray[Any] | NamedColumns:
    """Return the array of an NPY file or the columns of a CSV file, of about `row_count` rows.

    Args:
        is_label: Whether a text is a label of the task. A space in one separates no columns.
    """
    try:
        max_bytes = _MAX_ROW_BYTES * (row_count + _MAX_TITLE_ROW_COUNT)
        require_at_most("the file size in bytes", path.stat().st_size, max_bytes)
        with path.open("rb") as file:
            is_array = file.read(len(np.lib.format.MAGIC_PREFIX)) == np.lib.format.MAGIC_PREFIX
        if is_array:
            # A mapping checks the declared shape against the file's size before any allocation.
            return np.asarray(np.load(path, mmap_mode="r", allow_pickle=False))
        return _read_csv(path, row_count, is_label, encoding)
    except OSError as error:
        raise build_file_error(f"cannot read {path}: {error.strerror}") from None
    except (ValueError, OverflowError):
        raise build_file_error(_FORMAT_MESSAGE) from None


def is_id_name(name: str) -> bool:
    """Return whether a column of scores with this `name` may show the order of the rows."""
    return normalize_name(name).rpartition("_")[2] == "id"


def _read_csv(
    path: Path, row_count: int, is_label: Callable[[str], bool], encoding: str | None
) -> NamedColumns:
    from lattice_exchange.datasets.sources.csv_files import CsvText
    from lattice_exchange.datasets.sources.csv_layout import build_sheet_layout, parse_rows

    text = CsvText(path, encoding, "NPY or CSV text")
    lines = [line for line in text.sample.splitlines() if line.strip() and line[0] != "#"]
    # The sample can end inside its last line.
    delimiter = next((x for x in "\t;|" if lines and all(x in y for y in lines[-2:])), ",")
    if delimiter == "," and _has_space_delimiter(lines, is_label):
        delimiter = " "
    line_counts, rows = parse_rows(text.sample, delimiter)
    if delimiter == "," and _has_one_decimal_column(rows):
        delimiter = ";"
        line_counts, rows = parse_rows(text.sample, delimiter)
    is_wide = [sum(map(bool, cells)) > 1 and not cells[0].startswith("#") for cells in rows]
    # Titles have one cell.
    if delimiter == " ":  # A title has several cells too.
        start = _find_header_by_width(rows)
    elif any(is_wide[-2:]):
        start = next(i for i, cells in enumerate(rows) if any(cells[1:]))
    else:
        start = _find_single_header(rows)
    names, columns = rows[start] if rows else [], dict[int, list[str]]()
    require_at_most("the column count", len(names), _MAX_COLUMN_COUNT)
    if not all(character.isprintable() or character.isspace() for character in "".join(names)):
        raise build_file_error(_FORMAT_MESSAGE)
    if len(rows) > start + 1:
        layout = build_sheet_layout(delimiter, line_counts[start], rows[start:], [0])
        names = [name.strip('"') for name in layout.names[: len(names)]]
        columns = text.read_columns(layout, range(len(names)), row_count)
    if (actual_count := len(columns.get(0, ()))) > row_count:
        raise build_file_error(f"the file has more rows than the {row_count} of validation")
    if actual_count < row_count:
        raise build_file_error(
            f"expected a header and one row for each of the {row_count} validation rows, "
            f"got {actual_count + bool(rows)} rows in all"
        )
    text.require_certain_encoding(names, "the name of column")
    for index, cells in columns.items():
        text.require_certain_encoding(cells, f"column {names[index]!r} of data row")
    return [
        (names[index], np.strings.lstrip(np.array(cells, np.dtypes.StringDType())))
        for index, cells in columns.items()
    ]


def _has_space_delimiter(lines: list[str], is_label: Callable[[str], bool]) -> bool:
    """Return whether spaces separate the cells of the last complete ones of `lines`."""
    last_lines = [line.strip() for line in lines if not line.lstrip().startswith("#")][-3:-1]
    return bool(last_lines) and all(
        " " in line
        and not is_label(line.strip('"'))
        and ("," not in line or ("," not in lines[0] and _has_only_numbers(line.split())))
        for line in last_lines
    )


def _has_only_numbers(cells: list[str]) -> bool:
    return all(map(_NUMBER_PATTERN.fullmatch, cells))


def _has_one_decimal_column(rows: list[list[str]]) -> bool:
    """Return whether the commas below a header of one cell separate decimal places."""
    start = next((i for i, x in enumerate(rows) if _NUMBER_PATTERN.fullmatch(",".join(x))), 0)
    return (
        start > 0
        and len(rows[start - 1]) == 1
        and all(_NUMBER_PATTERN.fullmatch(",".join(cells)) for cells in rows[start:-1])
        and any(len(cells) == 2 for cells in rows[start:])
    )


def _find_header_by_width(rows: list[list[str]]) -> int:
    """Return the index of the first row that is no comment and has the commonest cell count."""
    widths = {index: len(cells) for index, cells in enumerate(rows) if cells[0] != "#"}
    width = statistics.mode(widths.values() or [0])
    return next((index for index in widths if widths[index] == width), 0)


def _find_single_header(rows: list[list[str]]) -> int:
    """Return the index of the last text above a single column of numbers, or else 0."""
    rows = rows[:-1]  # The sample can end inside its last line.
    is_text = [not _NUMBER_PATTERN.fullmatch(cells[0]) for cells in rows]
    text_count = sum(is_text)
    has_titles = text_count < len(rows) and all(is_text[:text_count])
    return max(text_count - 1, 0) if has_titles else 0
