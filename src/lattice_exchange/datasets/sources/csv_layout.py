"""Finds the delimiter, the header and the decimal separator of delimited text."""

import csv
import io
import itertools
import re
import statistics
from collections.abc import Collection
from dataclasses import dataclass, replace

from lattice_exchange.datasets.columns import (
    describe_missing_column,
    find_role_indices,
    format_names,
    is_label_name,
    list_feature_indices,
)
from lattice_exchange.datasets.sources.number_text import VECTOR_TEXT_PATTERN, DecimalSeparator
from lattice_exchange.datasets.table import ColumnNames, build_file_error

MAX_LINE_BYTES = 2**22
DELIMITERS = ",;\t| "
DATE_PATTERN = r"\d{1,4}([-/.])\d{1,2}\1\d{1,4}([ T]\d\d?(:\d\d){1,2})?"
_MONTH_PATTERN = "(?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*"
_DATE_CELL_PATTERN = re.compile(
    rf"(?:{DATE_PATTERN}|\d\d?[- ]?{_MONTH_PATTERN}[- ]?\d{{2,4}}|{_MONTH_PATTERN} \d\d?, \d{{4}})"
    r"( \d\d?:)?[\d.:+Z-]*( (?i:[ap]m))?( (UTC|GMT|[A-Z]{1,3}T))?( ?[+-]\d\d(:?\d\d)?)?"
)
_MISSING_DATES = frozenset(["", "NA", "N/A", "#N/A", "NaT", "NaN", "nan", "NULL", "null", r"\N"])
_MAX_HEADER_ROW_COUNT = 100
_SAMPLE_ROW_COUNT = 200
_NUMBER_PATTERN = re.compile(r"[+\-\N{MINUS SIGN}]?[.,]?\d[\d.,]*([eE][+-]?\d+)?")
_FRACTION_PATTERN = re.compile(r"[+\-\N{MINUS SIGN}]?\d*[.,]0*[1-9]\d*([eE]-\d+)?")
_COLUMN_NUMBER_PATTERN = re.compile(r"\d{1,9}(\.\d{1,9})?")
_GROUPED_INTEGER_PATTERN = re.compile(r"[+-]?[1-9]\d{0,2}[.,]\d{3}")

Rows = list[list[str]]


@dataclass(frozen=True)
class Layout:
    """Where the data starts, and how it is spelled. A row has up to `number_count` numbers.

    A table `starts_with_free_text` if its first column is a textual group or site, or is no
    feature, role, index, date or ID. It `starts_with_metadata_id` if that is a textual ID without
    a role, and `starts_with_date` if it has dates where it could have free text.
    """

    delimiter: str
    names: list[str]
    header_line_count: int
    decimal_separator: DecimalSeparator
    number_count: int
    starts_with_free_text: bool
    starts_with_metadata_id: bool
    starts_with_date: bool


def find_layout(sample: str, columns: ColumnNames) -> Layout:
    """Return the layout of the text that starts with `sample`. No data row precedes its header."""
    problems = []
    max_number_count = 0
    for delimiter in DELIMITERS:
        line_counts, rows = parse_rows(sample, delimiter)
        number_counts = list(map(count_numbers, rows))
        max_number_count = max([max_number_count, *number_counts])
        if 2 * max(number_counts, default=0) < max_number_count:
            continue  # An earlier delimiter separates the features, and this one only splits text.
        for index, names in enumerate(rows[:_MAX_HEADER_ROW_COUNT]):
            # Joined exports repeat their header.
            data_rows = [cells for cells in rows[index + 1 :] if cells[1:] != names[1:]]
            is_numeric = 2 * number_counts[index] > max_number_count
            if is_numeric and not _is_numbered_header(names, data_rows, columns):
                if names[0].startswith("#"):
                    continue
                break
            if len(names) < 2 or not any(is_label_name(name, columns) for name in names):
                continue
            if any(spans_rows(name, delimiter, len(names), max_number_count) for name in names):
                raise build_file_error("the header has an unclosed quote")
            data_indices = [
                later_index
                for later_index in range(index + 1, len(rows))
                if not rows[later_index][0].startswith("#")
                or 2 * number_counts[later_index] >= max_number_count
                or _is_longer_header(rows[later_index], names, columns)
            ]
            data_rows = [rows[data_index] for data_index in data_indices]
            if data_rows and _is_title(names, data_rows):
                problems.append(
                    f"line {line_counts[index]} names a label column, but line "
                    f"{line_counts[data_indices[0]]} is not a row of numbers: remove any row "
                    "between the header and the data, or write the features among "
                    f"{format_names(names)} as plain numbers or as lists such as [0.5, 1]"
                )
                continue
            data_rows = [cells for cells in data_rows if cells[0] != "#"]
            field_names = _align_names(names, data_rows, columns) if data_rows else names
            separator = _find_decimal_separator(field_names, data_rows, columns, delimiter)
            return Layout(
                delimiter,
                field_names,
                line_counts[index],
                separator,
                max_number_count,
                *_classify_first_column(field_names, data_rows, columns),
            )
    problems.append(
        f"no header row above numeric data in the first {_MAX_HEADER_ROW_COUNT} rows; "
        + describe_missing_column("label", columns)
    )
    raise build_file_error(problems[0])


def build_sheet_layout(
    delimiter: str, line_count: int, rows: Rows, used_indices: Collection[int]
) -> Layout:
    """Return the layout of a table without features, whose header `rows[0]` ends at `line_count`.

    Args:
        used_indices: The columns that are read. They hold no free text.
    """
    names = rows[0]
    if any(has_row_lines(name, delimiter, len(names), i) for i, name in enumerate(names)):
        raise build_file_error("the header has an unclosed quote")
    data_rows = [cells for cells in rows[1:] if not cells[0].startswith("#")] or rows[1:]
    field_counts = set(map(len, data_rows))
    # Either the header or the rows may end with a delimiter.
    if field_counts == {len(names) + 1} and not any(cells[-1] for cells in data_rows):
        names = [*names, ""]
    elif field_counts == {len(names) - 1} and not names[-1]:
        names = names[:-1]
    first_cells = [cells[0] for cells in rows[1:] if len(cells) == len(names)]
    is_text = bool(list_feature_indices(names[:1], {}, ColumnNames()))
    kinds = _classify_first_cells(first_cells, is_text, has_role=False)
    return Layout(
        delimiter, names, line_count, ".", 0, *((False,) * 3 if 0 in used_indices else kinds)
    )


def has_row_lines(cell: str, delimiter: str, column_count: int, column_index: int) -> bool:
    """Return whether `cell` has the end of one row and the start of another."""
    first_line, *other_lines = re.split(r"[\r\n]", cell)
    later_count = column_count - 1 - column_index
    return first_line.count(delimiter) >= later_count and any(
        line.count(delimiter) >= column_index and (line.strip() or later_count)
        for line in other_lines
    )


def complete_sheet_row(text: str, layout: Layout) -> list[str] | None:
    """Return the cells of a row with another field count, or None if their columns are uncertain.

    Excel omits the unnamed last columns in some rows, and a space may precede an opening quote.
    """
    lines = io.StringIO(text, newline="")
    try:
        (cells,) = csv.reader(lines, delimiter=layout.delimiter, skipinitialspace=True, strict=True)
    except (csv.Error, ValueError):
        return None
    if len(cells) == len(layout.names):
        return cells
    required_count = max((i + 1 for i, name in enumerate(layout.names) if name), default=0)
    # An empty last cell could be an unnamed column's, in a row that lacks an earlier cell.
    is_complete = len(cells) == required_count and cells[-1]
    return cells + layout.names[required_count:] if is_complete else None


def is_prose(cell: str, delimiter: str) -> bool:
    """Return whether `cell` has text at both ends, and a space and a word after each delimiter."""
    _, *later_parts = cell.split(delimiter)
    is_spaced = all(re.match(r" \S", part) for part in later_parts)
    return is_spaced and bool(later_parts) and cell == cell.strip(f"{delimiter} \r\n")


def count_numbers(cells: list[str]) -> int:
    """Return the number of numeric `cells`, in which a vector counts as its elements."""
    return sum(
        len(cell.replace(",", " ").split())
        if re.match(VECTOR_TEXT_PATTERN, cell)
        else bool(_NUMBER_PATTERN.fullmatch(cell))
        for cell in cells
    )


def spans_rows(cell: str, delimiter: str, column_count: int, feature_count: int) -> bool:
    """Return whether `cell` has a line end, and the delimiters and numbers of a whole row."""
    return (
        ("\n" in cell or "\r" in cell)
        and cell.count(delimiter) >= column_count - 1
        and len(re.findall(r"\d+", cell)) >= feature_count
    )


def parse_rows(sample: str, delimiter: str) -> tuple[list[int], Rows]:
    """Return the number of the last line of each of the first non-empty rows, and those rows."""
    # The default limit is below the size of a wide vector.
    csv.field_size_limit(max(csv.field_size_limit(), MAX_LINE_BYTES))
    reader = csv.reader(io.StringIO(sample, newline=""), delimiter=delimiter)
    parsed = ((reader.line_num, [cell.strip() for cell in cells]) for cells in reader)
    rows = list(itertools.islice((row for row in parsed if any(row[1])), _SAMPLE_ROW_COUNT))
    return [line_count for line_count, _ in rows], [cells for _, cells in rows]


def _is_numbered_header(cells: list[str], next_rows: Rows, columns: ColumnNames) -> bool:
    """Return whether the numbers in `cells` name columns, as a data frame's default names do."""
    numbers = [float(cell) for cell in cells if _COLUMN_NUMBER_PATTERN.fullmatch(cell)]
    if len(set(numbers)) != count_numbers(cells):
        return False
    is_series = numbers == sorted(numbers) or max(numbers) - min(numbers) == len(numbers) - 1
    # A name that recurs in its column, such as "Y", is a value.
    return is_series and not any(
        is_label_name(cell, columns) and any(row[index : index + 1] == [cell] for row in next_rows)
        for index, cell in enumerate(cells)
    )


def _is_longer_header(cells: list[str], names: list[str], columns: ColumnNames) -> bool:
    return len(cells) >= len(names) and any(is_label_name(cell, columns) for cell in cells)


def is_ambiguous_comment(cells: list[str], layout: Layout) -> bool:
    """Return whether `cells`, which start with "# ", could be a record or a commented-out one."""
    value = _remove_comment_mark(cells[0])
    is_date = _DATE_CELL_PATTERN.fullmatch(value) is not None
    is_unexpected = (layout.starts_with_free_text and is_date) or (
        layout.starts_with_date and not is_date and value not in _MISSING_DATES
    )
    return is_unexpected and 2 * count_numbers([x.strip() for x in cells]) >= layout.number_count


def _remove_comment_mark(cell: str) -> str:
    """A parser keeps the quotes that follow the mark."""
    return re.sub(r"^#(\s+|$)", "", cell.strip()).strip('"')


def _classify_first_column(
    names: list[str], rows: Rows, columns: ColumnNames
) -> tuple[bool, bool, bool]:
    """Return `starts_with_free_text`, `starts_with_metadata_id` and `starts_with_date`."""
    role_indices = find_role_indices(names, columns)
    is_candidate = 0 in list_feature_indices(names, role_indices, replace(columns, excluded=()))
    is_text = is_candidate or 0 in (role_indices.get("group"), role_indices.get("site"))
    return _classify_first_cells([cells[0] for cells in rows], is_text, 0 in role_indices.values())


def _classify_first_cells(
    first_cells: list[str], is_text: bool, has_role: bool
) -> tuple[bool, bool, bool]:
    values = set(map(_remove_comment_mark, first_cells)) - _MISSING_DATES
    is_date = bool(values) and all(map(_DATE_CELL_PATTERN.fullmatch, values))
    if is_date:
        return False, False, is_text
    if count_numbers(first_cells):
        return False, False, False
    return is_text, not is_text and not has_role, False


def _is_title(names: list[str], next_rows: Rows) -> bool:
    """Return whether `names`, which mentions a label name, is text above the real header."""
    usual_field_count = statistics.median(sum(map(bool, cells)) for cells in next_rows)
    return not count_numbers(next_rows[0]) or sum(map(bool, names)) < usual_field_count / 2


def _align_names(names: list[str], rows: Rows, columns: ColumnNames) -> list[str]:
    """Give the header one name for each field of the data `rows`."""
    field_count = len(rows[0])
    if names[0] == "#" and len(names) == field_count + 1 and names[-1]:
        return names[1:]  # numpy.savetxt separates its comment mark from the first name.
    if field_count != len(names) + 1:
        return names[:-1] if len(names) == field_count + 1 and not names[-1] else names
    # R writes row names without a header field; other writers end each row with a delimiter.
    rows = [cells for cells in rows if len(cells) == field_count]
    leading_names, trailing_names = ["", *names], [*names, ""]
    has_row_names = len({cells[0] for cells in rows}) == len(rows)
    has_row_names &= not _has_fractional_identifiers(names, [x[1:] for x in rows], columns)
    if has_row_names and _has_fractional_identifiers(names, rows, columns):
        return leading_names
    if not any(cells[-1] for cells in rows):
        return trailing_names
    if not has_row_names or any(_FRACTION_PATTERN.fullmatch(cells[0]) for cells in rows):
        raise build_file_error(
            f"the header has {len(names)} fields and the first data row has {field_count}, but "
            "the first column holds no row names: give every column a name"
        )
    return leading_names


def _has_fractional_identifiers(names: list[str], rows: Rows, columns: ColumnNames) -> bool:
    """Return whether `names` would put a fraction into the label or an ID."""
    role_indices = find_role_indices(names, columns)
    feature_indices = list_feature_indices(names, role_indices, replace(columns, excluded=()))
    indices = set(range(len(names))).difference(feature_indices)
    return any(_FRACTION_PATTERN.fullmatch(cells[index]) for cells in rows for index in indices)


def _find_decimal_separator(
    names: list[str], rows: Rows, columns: ColumnNames, delimiter: str
) -> DecimalSeparator:
    indices = list_feature_indices(names, find_role_indices(names, columns), columns)
    cells = [row[index] for row in rows if len(row) == len(names) for index in indices]
    # In a number with both separators, the last is the decimal separator.
    with_comma = [x for x in cells if x.rfind(",") > x.rfind(".") and _NUMBER_PATTERN.fullmatch(x)]
    with_point = [x for x in cells if x.rfind(".") > x.rfind(",")]
    has_decimal_commas = bool(with_comma) and len(with_comma) >= len(with_point) / 2
    # Spreadsheets that separate fields with semicolons also group thousands with points.
    candidates = with_comma if has_decimal_commas else with_point if delimiter == ";" else []
    if candidates and all(map(_GROUPED_INTEGER_PATTERN.fullmatch, candidates)):
        raise build_file_error(
            "every separator in a number is followed by three digits, so it could be a decimal or "
            "a thousands separator: save the file with commas between fields, decimal points and "
            "no thousands separators"
        )
    return "," if has_decimal_commas else "."
