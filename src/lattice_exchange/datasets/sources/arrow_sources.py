"""Readers for Parquet files and data frames, with the class names in their metadata."""

import json
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from lattice_exchange.datasets import limits
from lattice_exchange.datasets.class_lists import (
    CLASS_LIST_KEYS,
    ClassList,
    find_class_list,
    find_column_class_list,
)
from lattice_exchange.datasets.columns import (
    find_role_indices,
    list_included_indices,
    match_role,
    normalize_name,
)
from lattice_exchange.datasets.labels import CLASS_LIST_NAME
from lattice_exchange.datasets.sources.arrow_tables import MAX_COLUMN_COUNT, BatchConverter
from lattice_exchange.datasets.sources.periods import format_periods
from lattice_exchange.datasets.table import (
    ColumnNames,
    RawBlock,
    Role,
    build_file_error,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

_PARQUET_BUFFER_BYTES = 2**14
# The high byte of a footer's length, the end of its file, and the start of another's first page.
_PARQUET_JUNCTION = b"\0PAR1PAR1\x15"


def read_parquet_blocks(path: Path, columns: ColumnNames) -> Iterator[RawBlock]:
    """Yield the rows of a Parquet file, after checking the sizes that its footer declares."""
    try:
        metadata = pq.read_metadata(path)
        row_count = metadata.num_rows
        limits.require_at_most("the row count", row_count, limits.MAX_ROW_COUNT)
        limits.require_at_most("the column count", metadata.num_columns, MAX_COLUMN_COUNT)
        value_count, decoded_bytes = _measure_parquet(metadata)
        limits.require_plausible_compression(decoded_bytes, path.stat().st_size)
        _require_one_parquet_file(path)
        # Text stays dictionary-encoded, so one long value is not copied into every row.
        text_paths = [item.path for item in metadata.schema if item.physical_type == "BYTE_ARRAY"]
        # A bounded buffer reads page by page, instead of loading each column of a row group.
        options = {"pre_buffer": False, "buffer_size": _PARQUET_BUFFER_BYTES}
        with pq.ParquetFile(
            path, read_dictionary=text_paths, page_checksum_verification=True, **options
        ) as file:
            batch_size = limits.get_block_row_count(value_count // max(row_count, 1))
            batches = file.iter_batches(batch_size, use_threads=False)
            attributes = _decode_metadata(metadata.metadata)
            yield from _convert_batches(file.schema_arrow, attributes, batches, row_count, columns)
    except (pa.ArrowException, OSError, UnicodeError):
        raise build_file_error(
            "the Parquet file is truncated or corrupt, or has a column of an unsupported type"
        ) from None


def _require_one_parquet_file(path: Path) -> None:
    """Refuse concatenated files. Arrow would read the first one by the last one's footer."""
    with path.open("rb") as file:
        content = b""
        while block := file.read(_PARQUET_BUFFER_BYTES):
            content = content[-len(_PARQUET_JUNCTION) :] + block
            if _PARQUET_JUNCTION in content:
                raise build_file_error(
                    "the file has several Parquet files: concatenate their tables, and save them "
                    "with one call"
                )


def read_frame_blocks(frame: Any, columns: ColumnNames) -> Iterator[RawBlock]:
    """Yield the rows of a pandas data frame, or of any object that exports an Arrow stream."""
    try:
        if hasattr(frame, "iloc"):
            names = [str(name) for name in frame.columns]
            group_indices = match_role(list(map(normalize_name, names)), "group", columns)
            arrays = [
                _convert_column(name, _format_ranges(series) if index in group_indices else series)
                for index, (name, series) in enumerate(frame.items())
            ]
            table = pa.table(arrays, names)
        else:
            table = pa.table(frame)
        batches = table.to_batches(limits.get_block_row_count(table.num_columns))
        attributes = frame.attrs if hasattr(frame, "iloc") else {}
        yield from _convert_batches(table.schema, attributes, batches, table.num_rows, columns)
    except pa.ArrowException:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST, "the data frame has a column of an unsupported type"
        ) from None


def _convert_batches(
    schema: pa.Schema,
    attributes: Mapping[str, Any],
    batches: Iterable[pa.RecordBatch],
    row_count: int,
    columns: ColumnNames,
) -> Iterator[RawBlock]:
    """Convert a table whose `attributes` or schema may list the names of its classes."""
    converter, metadata = BatchConverter(schema.names, columns), _decode_metadata(schema.metadata)
    class_lists, list_names = _find_class_lists(schema, {**metadata, **attributes}, columns)
    group_index, completed_count = find_role_indices(schema.names, columns).get("group"), 0
    for batch in batches:
        if batch.num_rows:
            completed_count += batch.num_rows
            formatted = batch if group_index is None else format_periods(batch, group_index)
            block = converter.convert_batch(formatted, (completed_count, row_count))
            usage = replace(block.usage, names=block.usage.names + list_names)
            yield replace(block, usage=usage, class_lists=class_lists)


def _find_class_lists(
    schema: pa.Schema, metadata: Mapping[str, Any], columns: ColumnNames
) -> tuple[dict[Role, ClassList], tuple[str, ...]]:
    """Return the list of each role that has one, and the name that excludes the label's."""
    fields = {role: schema.field(i) for role, i in find_role_indices(schema.names, columns).items()}
    lists = {role: find_column_class_list(metadata, field.name) for role, field in fields.items()}
    entries = {**metadata, **_decode_metadata(fields["label"].metadata)}
    has_list = lists["label"] is not None or any(key in entries for key in CLASS_LIST_KEYS)
    is_included = bool(list_included_indices([CLASS_LIST_NAME], columns))
    lists["label"] = (lists["label"] or find_class_list(entries)) if is_included else None
    class_lists = {role: class_list for role, class_list in lists.items() if class_list}
    return class_lists, (CLASS_LIST_NAME,) if has_list else ()


def _decode_metadata(metadata: Mapping[bytes, bytes] | None) -> dict[str, Any]:
    """Return Arrow's `metadata` by text keys, with the `attrs` that pandas stored in it."""
    entries: dict[str, Any] = {
        key.decode(errors="replace"): value for key, value in (metadata or {}).items()
    }
    with suppress(KeyError, TypeError, ValueError, RecursionError):
        entries |= json.loads(entries["PANDAS_ATTRS"])
    return entries


def _format_ranges(series: Any) -> Any:
    """Convert intervals and periods to text. Arrow stores their bounds and their ordinals."""
    dtype = getattr(series.dtype, "categories", series).dtype
    if not dtype.name.startswith(("interval", "period")):
        return series
    return series.astype(object).map(str, na_action="ignore")


def _convert_column(name: object, series: Any) -> pa.Array:
    try:
        return _convert_series(series)
    except pa.ArrowException:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST, f"column {name!r} mixes arrays with cells of another shape"
        ) from None


def _convert_series(series: Any) -> pa.Array:
    if hasattr(series, "sparse"):
        series = series.sparse.to_dense()
    if series.dtype == object:
        series = type(series)(list(map(_convert_cell, series)), dtype=object)
    try:
        return pa.array(series, from_pandas=True)
    except (pa.ArrowException, OverflowError):  # An object column that mixes numbers and text.
        if any(isinstance(cell, np.ndarray) for cell in series):  # Its text would be rounded.
            return pa.array(
                [x.tolist() if isinstance(x, np.ndarray) else x for x in series], from_pandas=True
            )
        return pa.array(series.astype("string"), from_pandas=True)


def _convert_cell(cell: Any) -> Any:
    """Arrow ignores the mask of an array in a cell, and does not convert a tensor."""
    if isinstance(cell, np.ma.MaskedArray):
        return cell.tolist()
    is_tensor = hasattr(cell, "__array__") and not isinstance(cell, np.ndarray | np.generic)
    return np.asarray(cell)[()] if is_tensor else cell


def _measure_parquet(metadata: pq.FileMetaData) -> tuple[int, int]:
    """Return the number of values, and a lower bound on their decoded size in bytes."""
    value_count = decoded_bytes = 0
    for group in map(metadata.row_group, range(metadata.num_row_groups)):
        for chunk in map(group.column, range(group.num_columns)):
            value_count += chunk.num_values
            decoded_bytes += max(4 * chunk.num_values, chunk.total_uncompressed_size)
    return value_count, decoded_bytes
