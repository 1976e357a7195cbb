"""A streaming reader for delimited text, as spreadsheets and data frames save it."""

import codecs
import collections
import functools
import itertools
import re
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
from numpy.typing import NDArray

from lattice_exchange.datasets.columns import find_role_indices
from lattice_exchange.datasets.limits import (
    MAX_BLOCK_ROW_COUNT,
    require_plausible_compression,
)
from lattice_exchange.datasets.sources.arrow_tables import BatchConverter
from lattice_exchange.datasets.sources.csv_layout import (
    DATE_PATTERN,
    DELIMITERS,
    MAX_LINE_BYTES,
    Layout,
    complete_sheet_row,
    find_layout,
    has_row_lines,
    is_ambiguous_comment,
    is_prose,
    spans_rows,
)
from lattice_exchange.datasets.sources.joined_exports import JoinedExportFilter
from lattice_exchange.datasets.table import ColumnNames, RawBlock, build_file_error
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

_GZIP_SIGNATURE = b"\x1f\x8b"
_ENCODINGS_BY_MARK = {
    codecs.BOM_UTF8: "utf8",
    codecs.BOM_UTF16_LE: "utf_16",
    codecs.BOM_UTF16_BE: "utf_16",
}
_COMMENT_PATTERN = r"^ *#(\s|$)"
_OPEN_COMMENT_MESSAGE = "a comment has an unclosed quote, so it holds the following rows"
# A missing value, or a spreadsheet's error value.
_NO_VALUE_PATTERN = r"^(|NA|#N/A|#[A-Z/0]+[!?])$"
# With this many rows and features, no record is that close to the sum of the others by chance.
_MIN_TOTALS_SIZE = 6
_MAX_TOTALS_ERROR = 0.02
# It maps each byte to one character, so a file's ASCII text can be read without its encoding.
_UNDECLARED_ENCODING = "latin-1"
_ENCODING_ADVICE = (
    "save the file as UTF-8, or name its encoding in `encoding`, such as cp1252 for Excel in "
    "Western Europe and America"
)


def read_csv_blocks(path: Path, columns: ColumnNames) -> Iterator[RawBlock]:
    """Yield the rows below the header, which is the first row that names a label column."""
    text = CsvText(path, columns.encoding, "NPZ, NPY, Parquet or CSV text")
    layout = find_layout(text.sample, columns)
    converter = BatchConverter(layout.names, columns, layout.decimal_separator)
    # Blocks are measured after transcoding to UTF-8.
    block_bytes = MAX_LINE_BYTES * (2 if text.encoding == "utf_16" else 1)
    row_count, role_indices = 0, set(find_role_indices(layout.names, columns).values())
    totals = _TotalsRowCheck()
    for block_count, batch in enumerate(text.read_batches(layout, role_indices), 1):
        progress = (min(block_count * block_bytes, text.size_bytes), text.size_bytes)
        for start in range(0, batch.num_rows, MAX_BLOCK_ROW_COUNT):
            rows = batch.slice(start, MAX_BLOCK_ROW_COUNT)
            block = converter.convert_batch(rows, progress)
            for index in converter.list_metadata_indices():
                _require_closed_quotes(rows, index, layout, block.features.shape[1], row_count)
            for role, values in block.categories.items():
                if role not in columns.ignored_roles:
                    text.require_certain_encoding(values, f"the {role} of data row", row_count)
            if not row_count:
                text.require_certain_encoding(block.usage.feature_sources, "the name of feature")
            row_count += rows.num_rows
            yield block
            totals.add_rows(block.features)
    totals.require_no_totals_row(row_count)


class CsvText:
    """The text of a feature file, a sheet or a score file, which may be compressed.

    Args:
        encoding: That of a file which is neither UTF-8 nor starts with a byte-order mark. Without
            it, the caller must pass each text that it uses to `require_certain_encoding`.

    Attributes:
        sample: The start of the text, from which the caller derives the `Layout`.
    """

    def __init__(
        self, path: Path, encoding: str | None, expected_formats: str = "CSV text"
    ) -> None:
        self._path = path
        self.size_bytes = _measure_text(path)
        self._declared_encoding = None if encoding is None else _look_up_encoding(encoding)
        self.encoding, self.sample = _read_sample(path, self._declared_encoding)
        if "\0" in self.sample:
            raise build_file_error(
                f"the file is not {expected_formats}: it has a NUL byte; save it as CSV"
            )

    def read_batches(
        self, layout: Layout, text_indices: Collection[int]
    ) -> Iterator[pa.RecordBatch]:
        """Yield the data rows as text. The cells of `text_indices` may have padded quotes."""
        batches = _parse_batches(self._path, self.encoding, layout, self.sample)
        if not layout.starts_with_free_text:
            batches = _refuse_ambiguous_comments(batches)
        for batch in batches:
            for index in text_indices:
                batch = batch.set_column(index, str(index), _remove_padded_quotes(batch[index]))
            yield batch

    def read_columns(
        self, layout: Layout, indices: Collection[int], max_row_count: int
    ) -> dict[int, list[str]]:
        """Return the cells of the columns `indices` of a table without features.

        The rest of the file is not read once there are over `max_row_count` rows.
        """
        columns: dict[int, list[str]] = {index: [] for index in indices}
        row_count = 0
        for batch in self.read_batches(layout, columns):
            _refuse_marked_rows(batch, row_count)
            is_padded = any(pc.any(pc.starts_with(x, " ")).as_py() for x in batch.columns[1:])
            for index in range(batch.num_columns):
                allows_prose = not is_padded and index not in columns
                _require_closed_quotes(
                    batch, index, layout, 0, row_count, allows_prose=allows_prose
                )
            for index, cells in columns.items():
                cells += batch[index].to_pylist()
            if (row_count := row_count + batch.num_rows) > max_row_count:
                break
        return columns

    def require_certain_encoding(
        self, values: Iterable[str], subject: str, first_index: int = 0
    ) -> None:
        """Refuse a text that may have been decoded to other characters.

        Args:
            subject: Names a text in the message, if its number follows.
        """
        for number, value in enumerate(() if "utf" in self.encoding else values, first_index + 1):
            if value.isascii():
                continue
            content = value.encode(self.encoding, "replace")
            if len(content) == len(value) and _is_utf8([content]):
                raise build_file_error(
                    f"{subject} {number} is UTF-8, but other text in the file is not: save the "
                    "whole file as UTF-8"
                )
            if self._declared_encoding is None:
                raise build_file_error(
                    f"{subject} {number} is not ASCII, and the file is not UTF-8: "
                    f"{_ENCODING_ADVICE}"
                )


class _TotalsRowCheck:
    """Recognizes a last row that holds the sum of each feature column."""

    def __init__(self) -> None:
        self._sums = self._last_row = np.zeros(1)

    def add_rows(self, features: NDArray[Any]) -> None:
        self._sums, self._last_row = self._sums + features.sum(axis=0), features[-1]

    def require_no_totals_row(self, row_count: int) -> None:
        error = np.linalg.norm(self._sums - 2 * self._last_row)
        is_testable = min(row_count, int(np.count_nonzero(self._last_row))) >= _MIN_TOTALS_SIZE
        if is_testable and error < _MAX_TOTALS_ERROR * np.linalg.norm(self._last_row):
            raise build_file_error(f"data row {row_count} is the sum of the rows above: remove it")


class _CompletedRows:
    """Restores rows that Arrow skipped for their field count to their positions in the file."""

    def __init__(self, header_line_count: int) -> None:
        self._skipped_count = header_line_count
        # The number of parsed rows that precede each row, and its cells.
        self._rows = collections.deque[tuple[int, list[str]]]()

    def skip_row(self) -> None:
        self._skipped_count += 1

    def add_row(self, row_number: int, cells: list[str]) -> None:
        self.skip_row()
        self._rows.append((row_number - self._skipped_count, cells))

    def insert_rows(self, batches: pa.RecordBatchReader) -> Iterator[pa.RecordBatch]:
        start = 0
        for batch in batches:
            yield self._merge_rows(batch, start, start + batch.num_rows)
            start += batch.num_rows
        if self._rows:
            empty_batch = pa.RecordBatch.from_pylist([], batches.schema)
            yield self._merge_rows(empty_batch, start, self._rows[-1][0])

    def _merge_rows(self, batch: pa.RecordBatch, start: int, stop: int) -> pa.RecordBatch:
        positions, rows = [], []
        while self._rows and self._rows[0][0] <= stop:
            position, cells = self._rows.popleft()
            positions.append(position - start)
            rows.append(dict(zip(batch.schema.names, cells, strict=True)))
        if not rows:
            return batch
        order = np.argsort([*positions, *range(batch.num_rows)], kind="stable")
        return pa.concat_batches([pa.RecordBatch.from_pylist(rows, batch.schema), batch]).take(
            order
        )


def _refuse_ambiguous_comments(batches: Iterator[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
    """Refuse a first column in which only some values start with "#", as in `#P7` among `P8`."""
    row_count, first_indices = 0, dict[bool, int]()
    for batch in batches:
        first_cells = pc.utf8_ltrim_whitespace(batch.column(0))
        is_marked = pc.starts_with(first_cells, "#")
        is_value = pc.invert(pc.match_substring_regex(first_cells, _NO_VALUE_PATTERN))
        for key in (False, True):
            index = pc.index(pc.and_(pc.equal(is_marked, key), is_value), True).as_py()
            if index >= 0:
                first_indices.setdefault(key, row_count + index)
        if len(first_indices) == 2:
            raise build_file_error(
                f"data row {first_indices[True] + 1} starts with '#' and other rows do not, so it "
                "may be a comment: add a space after '#' if it is, or else put another column first"
            )
        row_count += batch.num_rows
        yield batch


def _refuse_marked_rows(batch: pa.RecordBatch, first_row_index: int) -> None:
    """Refuse "# " in a first column of free text, where a wrong guess would erase a record."""
    index = pc.index(pc.match_substring_regex(batch.column(0), _COMMENT_PATTERN), True).as_py()
    if index >= 0:
        raise build_file_error(
            f"data row {first_row_index + index + 1} starts with '# ' in a column of free text, so "
            "it may be a comment: delete it if it is, or else put another column first"
        )


def _require_closed_quotes(
    rows: pa.RecordBatch,
    column_index: int,
    layout: Layout,
    feature_count: int,
    row_offset: int,
    *,
    allows_prose: bool = False,
) -> None:
    """Refuse a cell that holds other rows. Arrow ends a quote at the next one, or with the file."""
    cells, delimiter, column_count = rows[column_index], layout.delimiter, len(layout.names)
    indices = pc.indices_nonzero(pc.match_substring_regex(cells, r"[\r\n]"))
    for index, cell in zip(indices.to_pylist(), cells.take(indices).to_pylist(), strict=True):
        if allows_prose and is_prose(cell, delimiter):
            continue
        if (
            spans_rows(cell, delimiter, column_count, feature_count)
            if feature_count
            else has_row_lines(cell, delimiter, column_count, column_index)
        ):
            raise build_file_error(
                f"data row {row_offset + index + 1} has an unclosed quote, so one of its "
                "cells holds the following rows"
            )


def _hides_rows(comment: str, layout: Layout) -> bool:
    """Return whether a quote in `comment` has made a following row a part of it."""
    column_count = len(layout.names)
    return has_row_lines(comment, layout.delimiter, column_count, column_count - 1)


def _require_closed_comments(batch: pa.RecordBatch, layout: Layout) -> None:
    rows = batch.filter(pc.match_substring_regex(batch.column(0), _COMMENT_PATTERN))
    for cells in zip(*(column.to_pylist() for column in rows.columns), strict=True):
        if _hides_rows(layout.delimiter.join(cells), layout):
            raise build_file_error(_OPEN_COMMENT_MESSAGE)


def _parse_batches(
    path: Path, encoding: str, layout: Layout, sample: str
) -> Iterator[pa.RecordBatch]:
    """Yield the non-empty data rows of each block, with every field as text."""
    field_names = [str(index) for index in range(len(layout.names))]
    problems, comment_cells = [], set[str]()

    completed_rows = _CompletedRows(layout.header_line_count)
    joined_exports = JoinedExportFilter(sample, layout)

    def handle_invalid_row(row: pyarrow.csv.InvalidRow) -> str:
        if _is_comment(row.text, layout) and _hides_rows(row.text, layout):
            problems.append(_OPEN_COMMENT_MESSAGE)
            return "error"
        is_empty = not row.text.strip(DELIMITERS + '"')
        if is_empty or _is_comment(row.text, layout) or joined_exports.is_leading_line(row.text):
            completed_rows.skip_row()
            return "skip"
        if not layout.number_count and (cells := complete_sheet_row(row.text, layout)):
            completed_rows.add_row(row.number, cells)
            return "skip"
        problems.append(
            f"row {row.number} has {row.actual_columns} fields separated by "
            f"{layout.delimiter!r}, but the table has {row.expected_columns} columns, and no row "
            "may have fewer or more fields"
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
            for batch in completed_rows.insert_rows(batches):
                if not layout.starts_with_free_text:
                    _require_closed_comments(batch, layout)
                if layout.starts_with_metadata_id:
                    _require_distinct_comments(batch, comment_cells)
                if layout.starts_with_date or layout.starts_with_free_text:
                    _refuse_comments_among_dates(batch, layout)
                yield joined_exports.remove_rows(_remove_rows_without_data(batch, layout))
    except (pa.ArrowException, UnicodeError):
        # Arrow's own message quotes the row.
        problems.append(
            f"the file has an unclosed quote, a row over {MAX_LINE_BYTES:,} bytes or text that "
            f"is not {encoding}: close each quote, and save it as UTF-8"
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


def _look_up_encoding(name: str) -> str:
    try:
        "".encode(name)  # Unlike `codecs.lookup`, it refuses a codec such as base64.
        return codecs.lookup(name).name
    except (LookupError, TypeError, ValueError):
        message = f"unknown `encoding` {name!r}: use a name such as cp1252, cp1250 or mac_roman"
        raise LatticeError(ErrorCode.INVALID_REQUEST, message) from None


def _read_sample(path: Path, declared_encoding: str | None) -> tuple[str, str]:
    """Return the encoding of the whole file, and the text at its start."""
    with _open_stream(path) as stream:
        content = stream.read(MAX_LINE_BYTES)
        marked = (name for mark, name in _ENCODINGS_BY_MARK.items() if content.startswith(mark))
        blocks = itertools.chain([content], iter(lambda: stream.read(MAX_LINE_BYTES), b""))
        encoding = next(marked, None)
        if encoding is None:  # UTF-16 without a mark can be valid UTF-8, with NUL characters.
            is_utf8 = b"\0" not in content and _is_utf8(blocks)
            encoding = "utf8" if is_utf8 else declared_encoding or _UNDECLARED_ENCODING
    # The sample can end inside a character. The parser refuses invalid text in any data row.
    sample = content.decode(encoding, "replace").removeprefix("\N{BYTE ORDER MARK}")
    return encoding, sample


def _is_utf8(blocks: Iterable[bytes]) -> bool:
    try:
        collections.deque(codecs.iterdecode(blocks, "utf8"), maxlen=0)
    except UnicodeDecodeError:
        return False
    return True


def _is_comment(line: str, layout: Layout) -> bool:
    """Return whether `line` is a comment, and not a malformed row whose ID starts with "#"."""
    if re.match(_COMMENT_PATTERN, line) and not layout.starts_with_free_text:
        return True
    first_cell, _, other_cells = line.partition(layout.delimiter)
    if not re.search(r"\d", first_cell):
        other_cells = re.sub(DATE_PATTERN, "", other_cells)
    number_count = len(re.findall(r"\d[\d.]*", other_cells))
    has_id = re.fullmatch(r"#\S+", first_cell.strip())
    is_row = number_count > 0 and (has_id or 2 * number_count >= layout.number_count)
    is_row = is_row or bool(has_id and other_cells and not layout.number_count)
    return line.startswith(("#", "```")) and not is_row


def _require_distinct_comments(batch: pa.RecordBatch, comment_cells: set[str]) -> None:
    """Refuse a repeated ID such as "# 2 scanner", and add the others to `comment_cells`."""
    is_comment = pc.match_substring_regex(batch.column(0), _COMMENT_PATTERN)
    has_data = pc.not_equal(pc.utf8_trim_whitespace(batch.column(1)), "")
    for cell in batch.column(0).filter(pc.and_(is_comment, has_data)).to_pylist():
        if cell in comment_cells and cell.strip() != "#":
            raise build_file_error(
                "several rows start with the same '# ' value, so they may be data: delete them if "
                "they are comments, or else put another column first"
            )
        comment_cells.add(cell)


def _refuse_comments_among_dates(batch: pa.RecordBatch, layout: Layout) -> None:
    """Refuse a row that starts with "# none" among dates, or with "# 2024-03-01" among notes."""
    rows = batch.filter(pc.match_substring_regex(batch.column(0), _COMMENT_PATTERN))
    for cells in zip(*(column.to_pylist() for column in rows.columns), strict=True):
        if is_ambiguous_comment(list(cells), layout):
            raise build_file_error(
                "the first column mixes dates and other text, so a row that starts with '# ' may "
                "be data or a comment: delete the comments, or else put another column first"
            )


def _remove_padded_quotes(cells: pa.Array) -> pa.Array:
    """Arrow recognizes a quote only as the first character of a field."""
    return pc.replace_substring_regex(cells, r'^ +"([^"]*)" *$', r"\1")


def _remove_rows_without_data(batch: pa.RecordBatch, layout: Layout) -> pa.RecordBatch:
    """Remove the empty rows, and the comments that have as many fields as a data row."""

    def find_empty_cells(column: pa.Array) -> pa.Array:
        return pc.equal(pc.utf8_trim_whitespace(column), "")

    first_cells = batch.column(0)
    # "#12" without other cells is a truncated row.
    title_pattern = r"^ *#(\s|\D*$|\S+\s)" if batch.num_columns > 1 else _COMMENT_PATTERN
    is_title = pc.match_substring_regex(first_cells, title_pattern)
    is_removed = pc.or_(find_empty_cells(first_cells), is_title)
    if not pc.any(is_removed).as_py():
        return batch
    is_removed = functools.reduce(pc.and_, map(find_empty_cells, batch.columns[1:]), is_removed)
    if not layout.starts_with_free_text:
        is_removed = pc.or_(is_removed, pc.match_substring_regex(first_cells, _COMMENT_PATTERN))
    return batch.filter(pc.invert(is_removed))
