"""Reads a file of a model's predictions. Unlike a feature file, it needs no label column."""

import csv
import io
import itertools
import json
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.datasets.limits import require_at_most
from lattice_exchange.datasets.table import build_file_error
from lattice_exchange.protocol.api import MAX_CLASS_COUNT

NamedColumns = list[tuple[str, NDArray[Any]]]

# Every class, and some identifiers.
_MAX_COLUMN_COUNT = 2 * MAX_CLASS_COUNT
_MAX_ROW_BYTES = 32 * _MAX_COLUMN_COUNT
_MAX_TITLE_ROW_COUNT = 100


def read_score_file(path: Path, row_count: int) -> NDArray[Any] | NamedColumns:
    """Return the array of an NPY file or the columns of a CSV file, of about `row_count` rows."""
    try:
        max_bytes = _MAX_ROW_BYTES * (row_count + _MAX_TITLE_ROW_COUNT)
        require_at_most("the file size in bytes", path.stat().st_size, max_bytes)
        content = path.read_bytes()
        if content.startswith(b"\x93NUMPY"):
            # A mapping checks the declared shape against the file's size before any allocation.
            return np.asarray(np.load(path, mmap_mode="r", allow_pickle=False))
        return _parse_csv(content.decode(json.detect_encoding(content)), row_count)
    except OSError as error:
        raise build_file_error(f"cannot read {path}: {error.strerror}") from None
    except (ValueError, OverflowError, csv.Error):
        raise build_file_error(
            "expected a CSV file in UTF-8, or an NPY file without Python objects"
        ) from None


def _parse_csv(text: str, row_count: int) -> NamedColumns:
    last_line = text.rstrip().rpartition("\n")[2]
    delimiter = next((x for x in "\t;|" if x in last_line), ",")
    reader = csv.reader(io.StringIO(text, newline=""), delimiter=delimiter, skipinitialspace=True)
    rows = []
    for cells in filter(any, reader):
        require_at_most("the column count", len(cells), _MAX_COLUMN_COUNT)
        rows.append(np.array(cells, np.dtypes.StringDType()))
        if len(rows) > row_count + _MAX_TITLE_ROW_COUNT:
            raise build_file_error(f"the file has more rows than the {row_count} of validation")
    if rows and np.count_nonzero(rows[-1]) > 1:
        rows = list(itertools.dropwhile(lambda cells: not any(cells[1:]), rows))  # Titles.
    if len(rows) != row_count + 1:
        raise build_file_error(
            f"expected a header and one row for each of the {row_count} validation rows, "
            f"got {len(rows)} rows in all"
        )
    for index, row in enumerate(rows):
        if len(row) != len(rows[0]):
            raise build_file_error(
                f"data row {index} has {len(row)} fields separated by {delimiter!r}, but the "
                f"header has {len(rows[0])}"
            )
    return list(zip(rows[0].tolist(), np.stack(rows[1:]).T, strict=True))
