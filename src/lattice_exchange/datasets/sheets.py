"""Reads sheets: the CSV files without features in which a clinic makes statements about IDs."""

import csv
from collections.abc import Collection
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.datasets.columns import normalize_name
from lattice_exchange.datasets.limits import MAX_ROW_COUNT, require_at_most
from lattice_exchange.datasets.table import build_file_error, convert_ids, convert_to_text

_DELIMITERS = ",;\t"
_MAX_HEADER_LENGTH = 2**20


class Sheet:
    """The cells of the columns `names`. Other columns and empty rows are ignored.

    Raises:
        LatticeError: The file is unreadable, too long, or has none of the columns.
    """

    def __init__(self, path: Path, names: Collection[str]) -> None:
        try:
            header, delimiter = _read_header(path)
            self._columns: dict[str, list[str]] = {name: [] for name in names if name in header}
            self.row_count = 0
            if not self._columns or any(header.count(name) > 1 for name in names):
                raise build_file_error(
                    f"the first row of {path} must name its columns, each once: {', '.join(names)}"
                )
            with path.open(newline="", encoding="utf-8-sig") as file:
                file.readline()
                for row in csv.reader(
                    file, delimiter=delimiter, skipinitialspace=True, strict=True
                ):
                    if any(map(str.strip, row)):
                        self._append_row(header, row)
        except (OSError, UnicodeError, csv.Error) as error:
            cause = error.strerror if isinstance(error, OSError) else "save it as CSV in UTF-8"
            raise build_file_error(f"cannot read {path}: {cause}") from None
        if not self.row_count:
            raise build_file_error(f"{path} has no data rows")

    def get_texts(self, name: str) -> NDArray[np.str_]:
        """Return the trimmed cells of a column, which are empty if the sheet lacks it."""
        cells = self._columns.get(name, [""] * self.row_count)
        return convert_to_text(np.array(cells, object), "label")

    def get_ids(self, name: str) -> NDArray[np.str_]:
        """Return a column of IDs, validated like a table's. A missing one is `MISSING_CATEGORY`."""
        return convert_ids(self.get_texts(name))

    def _append_row(self, header: list[str], row: list[str]) -> None:
        self.row_count += 1
        require_at_most("the row count", self.row_count, MAX_ROW_COUNT)
        if any(row[len(header) :]):
            raise build_file_error(f"data row {self.row_count} has more fields than the header")
        cells = dict(zip(header, row, strict=False))
        for name, column in self._columns.items():
            column.append(cells.get(name, ""))


def has_only_columns(path: Path, names: Collection[str]) -> bool:
    """Return whether `path` is a CSV file whose header has some of `names`, and no other."""
    try:
        header = set(_read_header(path)[0]) - {""}
    except (OSError, UnicodeError, csv.Error):
        return False
    return bool(header) and header <= set(names)


def _read_header(path: Path) -> tuple[list[str], str]:
    with path.open(encoding="utf-8-sig") as file:
        line = file.readline(_MAX_HEADER_LENGTH)
    delimiter = max(_DELIMITERS, key=line.count)
    return list(map(normalize_name, next(csv.reader([line], delimiter=delimiter), []))), delimiter
