"""A streaming reader for delimited text, as spreadsheets and data frames save it."""

import csv
import functools
import io
import itertools
import re
import statistics
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import charset_normalizer
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from lattice_exchange.datasets.arrow_tables import (
    VECTOR_TEXT_PATTERN,
    BatchConverter,
    DecimalSeparator,
)
from lattice_exchange.datasets.columns import (
    describe_missing_column,
    find_role_indices,
    is_label_name,
    list_feature_indices,
)
from lattice_exchange.datasets.limits import MAX_BLOCK_ROW_COUNT, require_plausible_compression
from lattice_exchange.datasets.table import ColumnNames, RawBlock, build_file_error

MAX_LINE_BYTES = 2**22
_MAX_HEADER_ROW_COUNT = 100
_SAMPLE_ROW_COUNT = 200
_DELIMITERS = ",;\t| "
_ENCODINGS = ["utf_8", "utf_16", "cp1252"]
_NUMBER_PATTERN = re.compile(r"[+\-\N{MINUS SIGN}]?[.,]?\d[\d.,]*([eE][+-]?\d+)?")
_GROUPED_INTEGER_PATTERN = re.compile(r"[+-]?[1-9]\d{0,2}[.,]\d{3}")
_GZIP_SIGNATURE = b"\x1f\x8b"


@dataclass(frozen=True)
class _Layout:
    """Where the data starts, and how it is spelled."""

    delimiter: str
    names: list[str]
    header_line_count: int
    decimal_separator: DecimalSeparator


def read_csv_blocks(path: Path, columns: ColumnNames) -> Iterator[RawBlock]:
    """Yield the rows below the header, which is the first row that names a label column."""
    text_bytes = _measure_text(path)
    encoding, sample = _read_sample(path)
    layout = _find_layout(sample, columns)
    converter = BatchConverter(layout.names, columns, layout.decimal_separator)
    # Blocks are measured after transcoding to UTF-8.
    block_bytes = MAX_LINE_BYTES * (2 if encoding == "utf_16" else 1)
    for block_count, batch in enumerate(_parse_batches(path, encoding, layout), 1):
        progress = (min(block_count * block_bytes, text_bytes), text_bytes)
        for start in range(0, batch.num_rows, MAX_BLOCK_ROW_COUNT):
            yield converter.convert_batch(batch.slice(start, MAX_BLOCK_ROW_COUNT), progress)


def _parse_batches(path: Path, encoding: str, layout: _Layout) -> Iterator[pa.RecordBatch]:
    """Yield the non-empty data rows of each block, with every field as text."""
    field_names = [str(index) for index in range(len(layout.names))]
    problems = []

    def handle_invalid_row(row: pyarrow.csv.InvalidRow) -> str:
        if not row.text.strip(_DELIMITERS + '"') or row.text.startswith(("#", "```")):
            return "skip"
        problems.append(
            f"row {row.number} has {row.actual_columns} fields separated by "
            f"{layout.delimiter!r}, but the table has {row.expected_columns} columns"
        )
        return "error"

    try:
        with _open_stream(path) as stream:
            batches = pyarrow.csv.open_csv(
                stream,
                pyarrow.csv.ReadOptions(
                    use_threads=False,
                    block_size=MAX_LINE_BYTES,
                    skip_rows=layout.header_line_count,
                    column_names=field_names,
                    encoding=encoding,
                ),
                pyarrow.csv.ParseOptions(
                    delimiter=layout.delimiter,
                    newlines_in_values=True,
                    invalid_row_handler=handle_invalid_row,
                ),
                pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(field_names, pa.string())),
            )
            yield from map(_remove_empty_rows, batches)
    except (pa.ArrowException, UnicodeError):
        # Arrow's own message quotes the row.
        problems.append(
            f"the file has an unclosed quote, a row over {MAX_LINE_BYTES:,} bytes or text that "
            f"is not {encoding}"
        )
        raise build_file_error(problems[0]) from None


def _open_stream(path: Path) -> pa.NativeFile:
    with path.open("rb") as file:
        is_compressed = file.read(len(_GZIP_SIGNATURE)) == _GZIP_SIGNATURE
    return pa.input_stream(path, compression="gzip" if is_compressed else None)


def _measure_text(path: Path) -> int:
    """Return the size of the text in bytes, and refuse a compression bomb before parsing it."""
    file_bytes, text_bytes = path.stat().st_size, 0
    with _open_stream(path) as stream:
        if stream.seekable():
            return file_bytes
        while block := stream.read_buffer(MAX_LINE_BYTES):
            text_bytes += block.size
            require_plausible_compression(text_bytes, file_bytes)
    return text_bytes


def _read_sample(path: Path) -> tuple[str, str]:
    """Return the encoding, and the text at the start of the file."""
    with _open_stream(path) as stream:
        content = stream.read(MAX_LINE_BYTES)
    # A sample that is cut inside a character is valid in no encoding.
    is_cut = len(content) == MAX_LINE_BYTES
    probe = content[: content.rfind(b"\n") // 2 * 2] if is_cut else content
    matches = charset_normalizer.from_bytes(probe, cp_isolation=_ENCODINGS, threshold=1.0)
    # `best` ranks by plausibility of the text, and can prefer Windows-1252 for valid UTF-8.
    match = min(matches, key=lambda match: _ENCODINGS.index(match.encoding), default=None)
    if match is None or "\0" in str(match):
        raise build_file_error("the file is not NPZ, NPY, Parquet or CSV text")
    return match.encoding.replace("utf_8", "utf8"), str(match)


def _find_layout(sample: str, columns: ColumnNames) -> _Layout:
    problems = []
    for delimiter in _DELIMITERS:
        rows = _parse_rows(sample, delimiter)
        for index, (line_count, names) in enumerate(rows[:_MAX_HEADER_ROW_COUNT]):
            if len(names) < 2 or not any(is_label_name(name, columns) for name in names):
                continue
            data_rows = [cells for _, cells in rows[index + 1 :]]
            if data_rows and _is_title(names, data_rows, columns):
                problems.append(
                    f"line {line_count} names a label column, but line {rows[index + 1][0]} is "
                    "not a row of numbers: remove any row between the header and the data"
                )
                continue
            field_names = _align_names(names, data_rows[0]) if data_rows else names
            separator = _find_decimal_separator(field_names, data_rows, columns, delimiter)
            return _Layout(delimiter, field_names, line_count, separator)
    problems.append(
        f"no header row above numeric data in the first {_MAX_HEADER_ROW_COUNT} rows; "
        + describe_missing_column("label", columns)
    )
    raise build_file_error(problems[0])


def _parse_rows(sample: str, delimiter: str) -> list[tuple[int, list[str]]]:
    """Return the first non-empty rows of `sample`, each with the number of its last line."""
    reader = csv.reader(io.StringIO(sample, newline=""), delimiter=delimiter)
    rows = ((reader.line_num, [cell.strip() for cell in cells]) for cells in reader)
    try:
        return list(itertools.islice((row for row in rows if any(row[1])), _SAMPLE_ROW_COUNT))
    except csv.Error:  # With the wrong delimiter, a wide row exceeds the field size limit.
        return []


def _is_title(names: list[str], next_rows: list[list[str]], columns: ColumnNames) -> bool:
    """Return whether `names`, which mentions a label name, is text above the real header."""
    has_numbers = any(
        _NUMBER_PATTERN.fullmatch(cell) or re.match(VECTOR_TEXT_PATTERN, cell)
        for cell in next_rows[0]
    )
    # A data frame's default column names are numbers, so numbers do not prove a data row.
    has_numbered_header = "0" in next_rows[0] and any(
        is_label_name(cell, columns) for cell in next_rows[0]
    )
    usual_field_count = statistics.median(sum(map(bool, cells)) for cells in next_rows)
    return not has_numbers or has_numbered_header or sum(map(bool, names)) < usual_field_count / 2


def _align_names(names: list[str], cells: list[str]) -> list[str]:
    """Give the header one name for each field of the data row `cells`."""
    if len(cells) == len(names) + 1:
        # R writes row names without a header field; other writers end each row with a delimiter.
        return ["", *names] if cells[-1] else [*names, ""]
    return names[:-1] if len(names) == len(cells) + 1 and not names[-1] else names


def _find_decimal_separator(
    names: list[str], rows: list[list[str]], columns: ColumnNames, delimiter: str
) -> DecimalSeparator:
    indices = list_feature_indices(names, find_role_indices(names, columns), columns)
    cells = [row[index] for row in rows if len(row) == len(names) for index in indices]
    with_comma = [cell for cell in cells if "," in cell and _NUMBER_PATTERN.fullmatch(cell)]
    with_point = [cell for cell in cells if "." in cell]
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


def _remove_empty_rows(batch: pa.RecordBatch) -> pa.RecordBatch:
    def find_empty_cells(column: pa.Array) -> pa.Array:
        return pc.equal(pc.utf8_trim_whitespace(column), "")

    if not pc.any(find_empty_cells(batch.column(0))).as_py():
        return batch
    return batch.filter(pc.invert(functools.reduce(pc.and_, map(find_empty_cells, batch.columns))))
