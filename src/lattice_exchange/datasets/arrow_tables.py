"""Named columns in Arrow memory: Parquet files, data frames and parsed CSV text."""

import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, Literal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.typing import NDArray

from lattice_exchange.datasets import limits
from lattice_exchange.datasets.columns import (
    find_role_indices,
    list_feature_indices,
)
from lattice_exchange.datasets.feature_order import list_feature_names, sort_feature_indices
from lattice_exchange.datasets.table import (
    ID_ROLES,
    MISSING_VALUE_SPELLINGS,
    ColumnNames,
    RawBlock,
    Role,
    build_file_error,
)
from lattice_exchange.protocol.api import MAX_INPUT_WIDTH
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

DecimalSeparator = Literal[".", ","]

MAX_COLUMN_COUNT = MAX_INPUT_WIDTH + 256
_PARQUET_BUFFER_BYTES = 2**14
_NUMBER_PATTERN = r"(?i)^[+-]?((\d+\.?\d*|\.\d+)(e[+-]?\d+)?|nan|inf|infinity)$"
# A list or an array in one cell, as a data frame writes it to CSV.
VECTOR_TEXT_PATTERN = r"^\[\s*[+-]?\d[\d\s.,eE+-]*\]$"
_NUMERIC_TYPE_CHECKS = (
    pa.types.is_floating,
    pa.types.is_integer,
    pa.types.is_boolean,
    pa.types.is_decimal,
)


class BatchConverter:
    """Converts consecutive record batches of one table. The first fixes the feature columns."""

    def __init__(
        self, names: Sequence[str], columns: ColumnNames, decimal_separator: DecimalSeparator = "."
    ) -> None:
        limits.require_at_most("the column count", len(names), MAX_COLUMN_COUNT)
        self._names = names
        self._columns = columns
        self._decimal_separator = decimal_separator
        self._role_indices = find_role_indices(names, columns)
        self._feature_indices: list[int] = []
        self._feature_names: tuple[str, ...] = ()
        self._has_vector_text = False
        self._row_count = 0

    def convert_batch(self, batch: pa.RecordBatch, progress: tuple[int, int]) -> RawBlock:
        """Convert the next non-empty `batch`."""
        arrays = list(map(_convert_to_plain_type, batch.columns))
        if not self._feature_indices:
            self._feature_indices = self._select_features(arrays)
        feature_arrays = [arrays[index] for index in self._feature_indices]
        if self._has_vector_text:
            feature_arrays = list(map(_split_vector_text, feature_arrays))
        if all(pa.types.is_string(array.type) for array in feature_arrays):
            features = self._parse_numbers(feature_arrays, self._feature_indices)
            widths = [1] * len(feature_arrays)
        else:
            parts = list(map(self._convert_column, feature_arrays, self._feature_indices))
            features, widths = np.hstack(parts), [part.shape[1] for part in parts]
        if self._row_count == 0:
            names = [self._names[index] for index in self._feature_indices]
            self._feature_names = list_feature_names(names, widths)
        categories = {
            role: _convert_category(arrays[index], role)
            for role, index in self._role_indices.items()
        }
        self._row_count += batch.num_rows
        is_decimal = pa.types.is_decimal(arrays[self._role_indices["label"]].type)
        return RawBlock(features, categories, progress, self._feature_names, is_decimal)

    def list_metadata_indices(self) -> list[int]:
        """Return the indices of the columns that the first batch did not select as features."""
        return sorted(set(range(len(self._names))).difference(self._feature_indices))

    def _select_features(self, arrays: Sequence[pa.Array]) -> list[int]:
        candidates = list_feature_indices(self._names, self._role_indices, self._columns)
        # Beside a column of vectors, scalar columns are metadata.
        indices = [index for index in candidates if _is_vector(arrays[index].type)]
        if not indices:
            indices = [index for index in candidates if _is_vector_text(arrays[index])]
            self._has_vector_text = bool(indices)
        indices = indices or [index for index in candidates if self._has_numbers(arrays[index])]
        if not indices:
            raise build_file_error("found no numeric feature column")
        return sort_feature_indices(self._names, indices)

    def _has_numbers(self, array: pa.Array) -> bool:
        """Return False for dates and for text in which no value is a number, such as notes."""
        if pa.types.is_dictionary(array.type):
            array = array.dictionary
        if not _is_text(array.type):
            return any(is_type(array.type) for is_type in _NUMERIC_TYPE_CHECKS)
        # The first value nearly always decides, and Arrow's calls are slow on 6,000 columns.
        if len(array) and re.match(_NUMBER_PATTERN, array[0].as_py() or "", re.ASCII):
            return True
        is_number = pc.match_substring_regex(self._clean_text(array), _NUMBER_PATTERN)
        return bool(pc.any(is_number).as_py())

    def _convert_column(self, array: pa.Array, index: int) -> NDArray[Any]:
        if pa.types.is_dictionary(array.type):
            array = _decode_dictionary(array, "feature value")
        if _is_text(array.type):
            return self._parse_numbers([array], [index])
        row_count, name = len(array), self._names[index]
        if _is_vector(array.type):
            lengths = pc.list_value_length(array).fill_null(0).to_numpy()
            if (is_different := lengths != lengths[0]).any():
                raise LatticeError(
                    ErrorCode.WRONG_WIDTH,
                    f"column {name!r} has {lengths[is_different][0]} values in data row "
                    f"{self._row_count + is_different.argmax() + 1}, expected {lengths[0]}",
                )
            array = array.flatten()
        values = array.cast(pa.float32(), safe=False).to_numpy(zero_copy_only=False)
        return np.asarray(values.reshape(row_count, len(values) // row_count))

    def _parse_numbers(self, arrays: Sequence[pa.Array], indices: Sequence[int]) -> NDArray[Any]:
        """Parse all columns in one pass: a call for each column is slow on wide tables."""
        text = self._clean_text(pa.concat_arrays(arrays))
        try:
            values = text.cast(pa.float64()).to_numpy(zero_copy_only=False)
        except pa.ArrowInvalid:
            is_number = pc.match_substring_regex(text, _NUMBER_PATTERN)
            column_index, row_index = divmod(pc.index(is_number, False).as_py(), len(arrays[0]))
            raise build_file_error(
                f"column {self._names[indices[column_index]]!r} of data row "
                f"{self._row_count + row_index + 1} is not a number with the decimal separator "
                f"{self._decimal_separator!r} and no thousands separator"
            ) from None
        return np.asarray(values.reshape(len(arrays), -1).T)

    def _clean_text(self, text: pa.Array) -> pa.Array:
        text = pc.utf8_trim_whitespace(text)
        if not pc.all(pc.string_is_ascii(text)).as_py():
            text = pc.replace_substring(text, "\N{MINUS SIGN}", "-")
        if self._decimal_separator == ",":
            # A point would be a thousands separator, which must fail to parse.
            text = pc.replace_substring(pc.replace_substring(text, ".", "_"), ",", ".")
        return pc.if_else(pc.is_in(text, pa.array([*MISSING_VALUE_SPELLINGS, "None"])), None, text)


def read_parquet_blocks(path: Path, columns: ColumnNames) -> Iterator[RawBlock]:
    """Yield the rows of a Parquet file, after checking the sizes that its footer declares."""
    try:
        metadata = pq.read_metadata(path)
        row_count = metadata.num_rows
        limits.require_at_most("the row count", row_count, limits.MAX_ROW_COUNT)
        limits.require_at_most("the column count", metadata.num_columns, MAX_COLUMN_COUNT)
        value_count, decoded_bytes = _measure_parquet(metadata)
        limits.require_plausible_compression(decoded_bytes, path.stat().st_size)
        # Text stays dictionary-encoded, so one long value is not copied into every row.
        text_paths = [item.path for item in metadata.schema if item.physical_type == "BYTE_ARRAY"]
        # A bounded buffer reads page by page, instead of loading each column of a row group.
        options = {"pre_buffer": False, "buffer_size": _PARQUET_BUFFER_BYTES}
        with pq.ParquetFile(
            path, read_dictionary=text_paths, page_checksum_verification=True, **options
        ) as file:
            converter = BatchConverter(file.schema_arrow.names, columns)
            batch_size = limits.get_block_row_count(value_count // max(row_count, 1))
            completed_count = 0
            for batch in file.iter_batches(batch_size, use_threads=False):
                if batch.num_rows:
                    completed_count += batch.num_rows
                    yield converter.convert_batch(batch, (completed_count, row_count))
    except (pa.ArrowException, OSError, UnicodeError):
        raise build_file_error(
            "the Parquet file is truncated or corrupt, or has a column of an unsupported type"
        ) from None


def read_frame_blocks(frame: Any, columns: ColumnNames) -> Iterator[RawBlock]:
    """Yield the rows of a pandas data frame, or of any object that exports an Arrow stream."""
    try:
        if hasattr(frame, "iloc"):
            names = [str(name) for name in frame.columns]
            table = pa.table([_convert_series(series) for _, series in frame.items()], names)
        else:
            table = pa.table(frame)
        converter = BatchConverter(table.column_names, columns)
        completed_count = 0
        for batch in table.to_batches(limits.get_block_row_count(table.num_columns)):
            if batch.num_rows:
                completed_count += batch.num_rows
                yield converter.convert_batch(batch, (completed_count, table.num_rows))
    except pa.ArrowException:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST, "the data frame has a column of an unsupported type"
        ) from None


def decode_dictionaries(values: Any) -> Any:
    """Decode an Arrow table or column for NumPy, which would replace a null index with a value."""
    if isinstance(values, pa.Table | pa.RecordBatch):
        return pa.table(list(map(decode_dictionaries, values.columns)), values.column_names)
    if isinstance(values, pa.ChunkedArray) and values.num_chunks:
        return pa.chunked_array(list(map(decode_dictionaries, values.chunks)))
    if isinstance(values, pa.DictionaryArray):
        return _convert_to_plain_type(values).dictionary_decode()
    return values


def _convert_series(series: Any) -> pa.Array:
    try:
        return pa.array(series, from_pandas=True)
    except pa.ArrowException:  # An object column that mixes numbers and text.
        return pa.array(series.astype("string"), from_pandas=True)


def _measure_parquet(metadata: pq.FileMetaData) -> tuple[int, int]:
    """Return the number of values, and a lower bound on their decoded size in bytes."""
    value_count = decoded_bytes = 0
    for group in map(metadata.row_group, range(metadata.num_row_groups)):
        for chunk in map(group.column, range(group.num_columns)):
            value_count += chunk.num_values
            decoded_bytes += max(4 * chunk.num_values, chunk.total_uncompressed_size)
    return value_count, decoded_bytes


def _convert_to_plain_type(array: pa.Array) -> pa.Array:
    """Convert UUIDs, string views and columns of nulls to text, and unwrap extension types."""
    if isinstance(array.type, pa.UuidType):
        return pa.array([item and str(item) for item in array.to_pylist()], pa.string())
    if isinstance(array, pa.ExtensionArray):
        return _convert_to_plain_type(array.storage)
    if isinstance(array, pa.DictionaryArray):
        dictionary = _convert_to_plain_type(array.dictionary)
        return pa.DictionaryArray.from_arrays(array.indices, dictionary)
    is_text = pa.types.is_string_view(array.type) or pa.types.is_null(array.type)
    return array.cast(pa.string()) if is_text else array


def _convert_category(array: pa.Array, role: Role) -> NDArray[Any]:
    if pa.types.is_nested(array.type):
        raise build_file_error(f"the {role} column must hold one number or text in each row")
    if pa.types.is_dictionary(array.type):
        array = _decode_dictionary(array, role)
    if pa.types.is_decimal(array.type):  # Arrow spells a zero with ten decimal places "0E-10".
        return np.array([None if item is None else f"{item:f}" for item in array.to_pylist()])
    # NumPy has no null integer. A floating-point ID keeps its type, which shows its precision.
    is_float_id = role in ID_ROLES and pa.types.is_floating(array.type)
    if array.null_count and not is_float_id:
        array = array.cast(pa.string())
    return np.asarray(array.to_numpy(zero_copy_only=False))


def _decode_dictionary(array: pa.DictionaryArray, description: str) -> pa.Array:
    if _is_text(array.dictionary.type) or pa.types.is_binary(array.dictionary.type):
        length = pc.max(pc.binary_length(array.dictionary)).as_py() or 0
        # A UTF-8 character has at most four bytes.
        limits.require_at_most(f"the size of a {description}", length, 4 * limits.MAX_LABEL_LENGTH)
    return array.dictionary_decode()


def _is_vector_text(array: pa.Array) -> bool:
    first_value = array[0].as_py()
    return isinstance(first_value, str) and bool(re.match(VECTOR_TEXT_PATTERN, first_value.strip()))


def _split_vector_text(text: pa.Array) -> pa.Array:
    """Convert cells such as `[0.5, 1]` or `[0.5 1]` to lists of numbers."""
    spaced_text = pc.replace_substring(text.cast(pa.string()), ",", " ")
    words = pc.utf8_split_whitespace(pc.utf8_trim(spaced_text, "[] \t\r\n"))
    try:
        return words.cast(pa.list_(pa.float64()))
    except pa.ArrowInvalid:
        raise build_file_error(
            "a cell of the vector column is empty, is abbreviated with '...' or is not a list of "
            "numbers: save the vectors with tolist(), or use Parquet"
        ) from None


def _is_text(data_type: pa.DataType) -> bool:
    return bool(pa.types.is_string(data_type) or pa.types.is_large_string(data_type))


def _is_vector(data_type: pa.DataType) -> bool:
    is_list = isinstance(data_type, pa.ListType | pa.LargeListType | pa.FixedSizeListType)
    return is_list and bool(pa.types.is_primitive(data_type.value_type))
