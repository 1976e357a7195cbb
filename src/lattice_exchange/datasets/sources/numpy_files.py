"""Streaming readers for NPY and NPZ files. Nothing is ever unpickled."""

import math
import re
import shutil
import tempfile
import threading
import tokenize
import zipfile
import zlib
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.datasets import limits
from lattice_exchange.datasets.columns import (
    find_role_indices,
    list_feature_indices,
    list_ignored_indices,
)
from lattice_exchange.datasets.encoder_ids import ENCODER_COLUMN_NAME, parse_encoder_ids
from lattice_exchange.datasets.feature_order import (
    list_feature_names,
    list_feature_sources,
    sort_feature_indices,
)
from lattice_exchange.datasets.sources.named_arrays import NamedArrays
from lattice_exchange.datasets.table import (
    ColumnNames,
    ColumnUsage,
    RawBlock,
    build_file_error,
    validate_shapes,
)
from lattice_exchange.protocol.api import MAX_INPUT_WIDTH
from lattice_exchange.protocol.errors import LatticeError

# NumPy parses a header with `ast`, which can raise SystemError in concurrent threads on 3.11.
_HEADER_LOCK = threading.Lock()
_MAX_HEADER_BYTES = 2**20
_MAX_ITEM_BYTES = 16 * MAX_INPUT_WIDTH
_NUMBER_PATTERN = re.compile(r"\W*\d[\d.,]*([eE][+-]?\d+)?\W*")


class _ArrayStream:
    """Reads the rows of one array in NPY format, in order."""

    def __init__(self, file: IO[bytes], size_bytes: int, name: str, stack: ExitStack) -> None:
        self.shape, self._is_column_major, self.dtype = _read_header(file, name)
        if self.dtype.hasobject:
            raise build_file_error(
                f"array {name!r} holds pickled Python objects, which are never loaded: convert "
                "it with astype(str) or astype(float) before saving"
            )
        limits.require_at_most(f"the item size of {name!r}", self.dtype.itemsize, _MAX_ITEM_BYTES)
        require_array_size(name, self.shape, self.dtype, size_bytes - file.tell())
        if self._is_column_major and isinstance(file, zipfile.ZipExtFile):
            # Reading by row needs random access. The copy has no name in the file system.
            copy = stack.enter_context(tempfile.TemporaryFile())  # noqa: SIM115
            shutil.copyfileobj(file, copy)
            copy.seek(0)
            file = copy
        self._file = file
        self._data_offset = file.tell()

    def read_rows(self, start: int, stop: int) -> NDArray[Any]:
        """Return rows `start` to `stop`. Each call must begin where the previous one ended."""
        width, row_count = math.prod(self.shape[1:]), stop - start
        if not self._is_column_major:
            return self.read_values(row_count * width).reshape(row_count, *self.shape[1:])
        columns = []
        for column_index in range(width):
            value_index = column_index * self.shape[0] + start
            self._file.seek(self._data_offset + value_index * self.dtype.itemsize)
            columns.append(self.read_values(row_count))
        return np.stack(columns, axis=1)

    def read_values(self, count: int) -> NDArray[Any]:
        """Return the next `count` values, in the order of the file."""
        return np.frombuffer(self._file.read(count * self.dtype.itemsize), self.dtype, count)


def require_array_size(
    name: str, shape: tuple[int, ...], dtype: np.dtype[Any], data_bytes: int
) -> None:
    """Refuse an array in NPY format whose header does not describe exactly `data_bytes`."""
    if (expected_bytes := math.prod(shape) * dtype.itemsize) > data_bytes:
        raise build_file_error(f"array {name!r} of shape {shape} is truncated")
    if expected_bytes < data_bytes:
        raise build_file_error(
            f"array {name!r} of shape {shape} is followed by {data_bytes - expected_bytes:,} "
            "further bytes: concatenate all batches, and save them with one call"
        )


def read_npz_blocks(path: Path, columns: ColumnNames) -> Iterator[RawBlock]:
    """Yield the rows of an archive with a feature matrix and one array for each role."""
    try:
        with ExitStack() as stack:
            yield from _read_archive(stack.enter_context(zipfile.ZipFile(path)), columns, stack)
    except (zipfile.BadZipFile, zlib.error, EOFError, ValueError, RuntimeError):
        raise build_file_error("the NPZ archive is truncated, corrupt or encrypted") from None


def read_npy_blocks(path: Path, columns: ColumnNames) -> Iterator[RawBlock]:
    """Yield the rows of a structured array, or of a matrix whose last column is the label."""
    with ExitStack() as stack:
        file = stack.enter_context(path.open("rb"))
        array = _ArrayStream(file, path.stat().st_size, path.name, stack)
        is_structured = array.dtype.names is not None and len(array.shape) == 1
        if not is_structured:
            validate_shapes(array.shape, {})
        row_bytes = math.prod(array.shape[1:]) * array.dtype.itemsize
        for start, stop in _list_ranges(array.shape[0], row_bytes):
            rows = array.read_rows(start, stop)
            split_rows = _split_fields if is_structured else _split_matrix
            yield split_rows(rows, columns, (stop, array.shape[0]))


def _read_archive(
    archive: zipfile.ZipFile, columns: ColumnNames, stack: ExitStack
) -> Iterator[RawBlock]:
    members = [member for member in archive.infolist() if member.filename.endswith(".npy")]
    names = [member.filename.removesuffix(".npy") for member in members]
    if not members:
        raise build_file_error("the file is a ZIP archive without arrays: use NPZ, CSV or Parquet")
    if min(member.header_offset for member in archive.infolist()) > 0:
        raise build_file_error(
            "the file has several archives: concatenate all batches, and save them with one call"
        )
    if names == ["arr_0", "arr_1"]:
        names = ["features", "labels"]
    layout, file_bytes = NamedArrays(names, columns), Path(str(archive.filename)).stat().st_size
    used_indices = (layout.feature_index, *layout.role_indices.values())
    limits.require_plausible_compression(
        sum(members[i].file_size for i in used_indices), file_bytes
    )

    def open_array(index: int) -> _ArrayStream:
        member = members[index]
        # zipfile bounds the output of one read for these two methods only.
        if member.compress_type not in (zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED):
            raise build_file_error(f"array {names[index]!r} is not stored or deflated")
        file = stack.enter_context(archive.open(member))
        return _ArrayStream(file, member.file_size, names[index], stack)

    def load_array(index: int) -> Any:
        limits.require_plausible_compression(members[index].file_size, file_bytes)
        try:
            array = open_array(index)
        except LatticeError as error:
            raise build_file_error(f"{error.message}, or name it in `excluded_columns`") from None
        values = array.read_values(math.prod(array.shape))
        return values if array.shape else values[0]

    features = open_array(layout.feature_index)
    categories = {role: open_array(index) for role, index in layout.role_indices.items()}
    validate_shapes(features.shape, {role: array.shape for role, array in categories.items()})
    row_count, width = features.shape
    category_bytes = sum(array.dtype.itemsize for array in categories.values())
    row_bytes = width * max(4, features.dtype.itemsize) + category_bytes
    blocks = (
        RawBlock(
            features.read_rows(start, stop),
            {role: array.read_rows(start, stop) for role, array in categories.items()},
            (stop, row_count),
        )
        for start, stop in _list_ranges(row_count, row_bytes)
    )
    return layout.annotate_blocks(blocks, load_array)


def _list_ranges(row_count: int, row_bytes: int) -> list[tuple[int, int]]:
    limits.require_at_most("the row count", row_count, limits.MAX_ROW_COUNT)
    step = limits.get_block_row_count(row_bytes // 4)
    return [(start, min(start + step, row_count)) for start in range(0, row_count, step)]


def _read_header(file: IO[bytes], name: str) -> tuple[tuple[int, ...], bool, np.dtype[Any]]:
    try:
        is_first_version = np.lib.format.read_magic(file) == (1, 0)
        read_header = (
            np.lib.format.read_array_header_1_0
            if is_first_version
            else np.lib.format.read_array_header_2_0
        )
        with _HEADER_LOCK:
            return read_header(file, max_header_size=_MAX_HEADER_BYTES)
    except (ValueError, TypeError, SyntaxError, RecursionError, tokenize.TokenError):
        raise build_file_error(f"array {name!r} has no valid NPY header") from None


def _split_fields(rows: NDArray[Any], columns: ColumnNames, progress: tuple[int, int]) -> RawBlock:
    names = rows.dtype.names or ()
    role_indices = find_role_indices(names, columns)
    categories = {role: rows[names[index]] for role, index in role_indices.items()}
    candidates = list_feature_indices(names, role_indices, columns)
    # Beside a field of vectors, scalar fields are metadata.
    candidates = [index for index in candidates if rows.dtype[index].shape] or candidates
    numeric_indices = [index for index in candidates if rows.dtype[index].base.kind in "biuf"]
    field_names = [names[index] for index in sort_feature_indices(names, numeric_indices)]
    fields = [rows[name].reshape(len(rows), -1) for name in field_names]
    features = np.hstack(fields) if fields else np.empty((len(rows), 0))
    validate_shapes(features.shape, {role: values.shape for role, values in categories.items()})
    widths = [field.shape[1] for field in fields]
    ignored_indices = list_ignored_indices(names, numeric_indices, role_indices, columns)
    problems = tuple(
        f"field {names[index]!r} has numbers of dtype {rows.dtype[index].base}: convert it with "
        "astype(float)"
        for index in candidates
        if _has_unreadable_numbers(rows[names[index]])
    )
    sources = list_feature_sources(field_names, widths)
    usage = ColumnUsage(names, sources, tuple(names[index] for index in ignored_indices), problems)
    feature_names = list_feature_names(field_names, widths)
    hashes = parse_encoder_ids(
        rows[ENCODER_COLUMN_NAME].flat if ENCODER_COLUMN_NAME in names else ()
    )
    return RawBlock(
        features, categories, progress, feature_names, usage=usage, encoder_hashes=hashes
    )


def _has_unreadable_numbers(values: NDArray[Any]) -> bool:
    if values.dtype.kind not in "SU":
        return values.dtype.kind in "cm"
    text = np.strings.decode(values, "latin1") if values.dtype.kind == "S" else values
    return 2 * sum(bool(_NUMBER_PATTERN.fullmatch(item)) for item in text.flat) > text.size


def _split_matrix(rows: NDArray[Any], columns: ColumnNames, progress: tuple[int, int]) -> RawBlock:
    if roles := columns.list_required_roles():
        raise build_file_error(
            f"a plain NPY matrix has no column names: omit `{roles[0]}_column`, or use NPZ, CSV "
            "or Parquet"
        )
    labels = rows[:, -1]
    if rows.shape[1] < 2 or rows.dtype.kind not in "iuf" or (labels != np.trunc(labels)).any():
        raise build_file_error(
            "the last column of a plain NPY matrix must hold integer labels; otherwise save "
            "features and labels together with numpy.savez"
        )
    return RawBlock(rows[:, :-1], {"label": labels}, progress)
