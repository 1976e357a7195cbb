"""Removes what concatenating CSV exports leaves between their rows.

That is each later export's byte-order mark, header and `sep=` line, a title that equals the first
export's, and the end-of-file character that `copy` appends on Windows. Any other row directly above
a repeated header is refused if it may be a title.
"""

import functools
import re
from collections.abc import Iterable

import pyarrow as pa
import pyarrow.compute as pc

from lattice_exchange.datasets.sources.csv_layout import Layout
from lattice_exchange.datasets.table import build_file_error

_MARKS = "\N{BYTE ORDER MARK}\x1a"
# Arrow has kept the quotes of a cell that starts with a mark.
_MARKED_CELL_PATTERN = f'^[{_MARKS}]+(?:"([^"]*)"$)?'
_PUNCTUATION_PATTERN = r"[^\pL\pN]+"


class JoinedExportFilter:
    """Filters the rows of one file, whose text starts with `sample`."""

    def __init__(self, sample: str, layout: Layout) -> None:
        self._delimiter = layout.delimiter
        lines = re.split(r"\r\n?|\n", sample, maxsplit=layout.header_line_count)
        self._leading_lines = set(map(self._trim_line, lines[: layout.header_line_count]))
        self._first_cells = pa.array(
            [x.partition(self._delimiter)[0] for x in self._leading_lines], pa.string()
        )
        self._keys = _normalize_names(pa.array(layout.names)).to_pylist()
        self._probe_index = next(
            (i for i, x in enumerate(self._keys) if re.search(r"[^\W\d]", x)), None
        )
        self._row_count = 0
        self._previous_cells: list[str] = []

    def is_leading_line(self, line: str) -> bool:
        """Return whether `line` has only marks, or repeats the header or a line above it."""
        text = self._trim_line(line)
        return not text or text in self._leading_lines or text == "sep="

    def remove_rows(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        """Return the data rows of `batch`, which has neither empty rows nor comments."""
        first_cells = pc.replace_substring_regex(batch[0], _MARKED_CELL_PATTERN, r"\1")
        batch = batch.set_column(0, batch.schema.names[0], first_cells)
        if self._probe_index is None:  # A header of numbers, as scores can have, resembles data.
            return batch
        probe_keys = _normalize_names(batch[self._probe_index])
        if batch.num_columns == 1:
            self._refuse_attached_header(probe_keys)
        is_header = pc.is_in(probe_keys, pa.array(self._keys))
        if pc.any(is_header).as_py():
            is_name = (pc.is_in(_normalize_names(x), pa.array(self._keys)) for x in batch.columns)
            is_header = functools.reduce(pc.and_, is_name)
        is_candidate = pc.or_(is_header, pc.is_in(first_cells, self._first_cells))
        is_candidate = pc.or_(is_candidate, pc.match_substring_regex(first_cells, "^(sep=.?)?$"))
        if batch.num_columns > 1:  # A title has one cell.
            is_title = pc.equal(pc.utf8_trim_whitespace(batch[batch.num_columns - 1]), "")
            is_candidate = pc.and_(is_candidate, pc.or_(is_header, is_title))
        parts, start = [], 0
        for index in [*pc.indices_nonzero(is_candidate).to_pylist(), batch.num_rows]:
            cells = _get_cells(batch, index) if index < batch.num_rows else None
            if cells is None or self._is_header(cells) or self._is_leading_row(cells):
                parts.append(part := batch.slice(start, index - start))
                self._record_rows(part)
                start = index + 1
                if cells is not None:
                    self._check_removed_row(cells)
        return parts[0] if len(parts) == 1 else pa.concat_batches(parts)

    def _is_header(self, cells: list[str]) -> bool:
        return sorted(_normalize_names(pa.array(cells)).to_pylist()) == sorted(self._keys)

    def _is_leading_row(self, cells: Iterable[str]) -> bool:
        return self.is_leading_line(self._delimiter.join(cells))

    def _record_rows(self, rows: pa.RecordBatch) -> None:
        if rows.num_rows:
            self._row_count += rows.num_rows
            self._previous_cells = _get_cells(rows, rows.num_rows - 1)

    def _check_removed_row(self, cells: list[str]) -> None:
        previous_cells, self._previous_cells = self._previous_cells, []
        if not self._is_header(cells):
            return
        if _normalize_names(pa.array(cells)).to_pylist() != self._keys:
            raise build_file_error(
                f"data row {self._row_count + 1} is a second header with another order of the "
                "columns: put one header above all rows"
            )
        if len(previous_cells) == 1:
            is_title = " " in previous_cells[0].strip()
        else:
            is_title = bool(previous_cells) and not any(map(str.strip, previous_cells[1:]))
        if is_title:
            raise build_file_error(
                f"data row {self._row_count} is followed by a second header, so it may be a "
                "title: put one header above all rows, and start a title with '# '"
            )

    def _refuse_attached_header(self, keys: pa.Array) -> None:
        """An export without a final line end gives its last value the next one's header."""
        (name,) = self._keys
        is_attached = pc.and_(pc.ends_with(keys, name), pc.not_equal(keys, name))
        if name.endswith("id") and len(name) > 2 and pc.any(is_attached).as_py():
            row_number = self._row_count + pc.index(is_attached, True).as_py() + 1
            raise build_file_error(
                f"data row {row_number} ends with the column's name, as if a second export began "
                "in it: put one header above all rows"
            )

    def _trim_line(self, line: str) -> str:
        return line.replace('"', "").strip(f"{_MARKS} ").rstrip(f"{self._delimiter} ")


def _normalize_names(cells: pa.Array) -> pa.Array:
    """Keep the case of one letter, because a column `y` may have the value `Y`."""
    keys = pc.replace_substring_regex(cells, _PUNCTUATION_PATTERN, "")
    is_number = pc.invert(pc.match_substring_regex(cells, r"\pL"))
    keys = pc.if_else(pc.greater(pc.utf8_length(keys), 1), pc.utf8_lower(keys), keys)
    return pc.if_else(is_number, pc.utf8_trim_whitespace(cells), keys)


def _get_cells(batch: pa.RecordBatch, index: int) -> list[str]:
    return [column[index].as_py() for column in batch.columns]
