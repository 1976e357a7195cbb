"""Named columns in Arrow memory: Parquet files, data frames and parsed CSV text."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from lattice_exchange.datasets import limits
from lattice_exchange.datasets.columns import (
    find_role_indices,
    format_names,
    list_feature_indices,
    list_ignored_indices,
)
from lattice_exchange.datasets.encoder_ids import ENCODER_COLUMN_NAME, parse_encoder_ids
from lattice_exchange.datasets.feature_order import (
    list_feature_names,
    list_feature_sources,
    sort_feature_indices,
)
from lattice_exchange.datasets.sources import number_text
from lattice_exchange.datasets.sources.number_text import DecimalSeparator
from lattice_exchange.datasets.table import (
    ID_ROLES,
    ColumnNames,
    ColumnUsage,
    RawBlock,
    Role,
    build_file_error,
)
from lattice_exchange.protocol.api import MAX_INPUT_WIDTH
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

MAX_COLUMN_COUNT = MAX_INPUT_WIDTH + 256
_LIST_TYPES = (
    pa.ListType,
    pa.LargeListType,
    pa.FixedSizeListType,
    pa.ListViewType,
    pa.LargeListViewType,
)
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
        self._usage = ColumnUsage()
        # Ignored columns that have had no value yet, so that they may still be numeric.
        self._undecided_indices: list[int] = []
        self._row_count = 0

    def convert_batch(self, batch: pa.RecordBatch, progress: tuple[int, int]) -> RawBlock:
        """Convert the next non-empty `batch`."""
        arrays = list(map(_convert_to_plain_type, batch.columns))
        if not self._feature_indices:
            self._feature_indices = self._select_features(arrays)
        feature_arrays = [arrays[index] for index in self._feature_indices]
        if self._has_vector_text:
            feature_arrays = list(map(self._split_vectors, feature_arrays, self._feature_indices))
        if all(pa.types.is_string(array.type) for array in feature_arrays):
            features = self._parse_numbers(feature_arrays, self._feature_indices)
            widths = [1] * len(feature_arrays)
        else:
            parts = list(map(self._convert_column, feature_arrays, self._feature_indices))
            features, widths = np.hstack(parts), [part.shape[1] for part in parts]
        if self._row_count == 0:
            names = [self._names[index] for index in self._feature_indices]
            self._feature_names = list_feature_names(names, widths)
            self._usage = replace(self._usage, feature_sources=list_feature_sources(names, widths))
            self._check_scalars_beside_vectors(arrays, sum(widths))
        self._check_ignored_columns(arrays)
        categories = {
            role: _convert_category(arrays[index], role)
            for role, index in self._role_indices.items()
        }
        self._row_count += batch.num_rows
        is_decimal = pa.types.is_decimal(arrays[self._role_indices["label"]].type)
        return RawBlock(
            features,
            categories,
            progress,
            self._feature_names,
            is_decimal,
            self._usage,
            encoder_hashes=self._find_encoder_hashes(arrays),
        )

    def list_metadata_indices(self) -> list[int]:
        """Return the indices of the columns that the first batch did not select as features."""
        return sorted(set(range(len(self._names))).difference(self._feature_indices))

    def _find_encoder_hashes(self, arrays: Sequence[pa.Array]) -> frozenset[str]:
        if ENCODER_COLUMN_NAME not in self._names:
            return frozenset()
        array = arrays[self._names.index(ENCODER_COLUMN_NAME)]
        if not _is_text(_get_distinct_values(array).type):
            return frozenset()
        return parse_encoder_ids(array.unique().to_pylist())

    def _select_features(self, arrays: Sequence[pa.Array]) -> list[int]:
        candidates = list_feature_indices(self._names, self._role_indices, self._columns)
        # Beside a column of vectors, scalar columns are metadata.
        indices = [index for index in candidates if _has_vectors(arrays[index])]
        if not indices:
            indices = [index for index in candidates if number_text.is_vector_text(arrays[index])]
            self._has_vector_text = bool(indices)
        if not indices:
            indices = [index for index in candidates if self._has_numbers(arrays[index])]
            self._undecided_indices = sorted(set(candidates).difference(indices))
        ignored_names = tuple(
            self._names[index]
            for index in list_ignored_indices(
                self._names, indices, self._role_indices, self._columns
            )
            if self._names[index] or not _is_empty(arrays[index])
        )
        self._usage = ColumnUsage(tuple(self._names), ignored_names=ignored_names)
        if not indices:
            self._check_ignored_columns(arrays)
            message = "found no numeric feature column"
            message += f" among {format_names(ignored_names)}" if ignored_names else ""
            raise build_file_error("; ".join([message, *self._usage.problems[:1]]))
        return sort_feature_indices(self._names, indices)

    def _has_numbers(self, array: pa.Array) -> bool:
        """Return False for dates and for text in which no value is a number, such as notes."""
        if _is_text((values := _get_distinct_values(array)).type):
            return number_text.has_number(values, self._decimal_separator)
        return _is_numeric(values.type)

    def _check_ignored_columns(self, arrays: Sequence[pa.Array]) -> None:
        """Record each ignored column whose first values look like numbers."""
        indices = self._undecided_indices
        self._undecided_indices = [index for index in indices if _is_empty(arrays[index])]
        for index in sorted(set(indices).difference(self._undecided_indices)):
            values = _get_distinct_values(arrays[index])
            if _has_nested_numbers(values.type) or pa.types.is_duration(values.type):
                self._add_problem(index, f"has the type {values.type}: convert it to numbers")
            elif _is_text(values.type) and number_text.has_formatted_numbers(values):
                self._add_problem(
                    index,
                    "is empty in data row 1, but has numbers further down: fill it"
                    if self._row_count
                    else "looks numeric, but has a thousands separator, a unit or other text: "
                    "write it as plain numbers",
                )

    def _check_scalars_beside_vectors(self, arrays: Sequence[pa.Array], width: int) -> None:
        """Record a short vector, such as a bounding box, that may have displaced the features."""
        candidates = list_feature_indices(self._names, self._role_indices, self._columns)
        other_indices = set(candidates).difference(self._feature_indices)
        if (count := sum(self._has_numbers(arrays[index]) for index in other_indices)) > width:
            self._add_problem(
                self._feature_indices[0],
                f"has vectors, so {count} other numeric columns would be ignored: remove it",
            )

    def _add_problem(self, index: int, description: str) -> None:
        problem = f"column {self._names[index]!r} {description}"
        self._usage = replace(self._usage, problems=(*self._usage.problems, problem))

    def _split_vectors(self, text: pa.Array, index: int) -> pa.Array:
        try:
            return number_text.split_vector_text(text)
        except pa.ArrowInvalid:
            row_number = self._row_count + number_text.find_invalid_vector(text) + 1
            raise build_file_error(
                f"the vector column {self._names[index]!r} of data row {row_number} is empty, is "
                "abbreviated with '...' or is not a list of numbers: save the vectors with "
                "tolist(), or use Parquet"
            ) from None

    def _convert_column(self, array: pa.Array, index: int) -> NDArray[Any]:
        if pa.types.is_dictionary(array.type):
            array = _decode_dictionary(array, "feature value")
        if _is_text(array.type):
            return self._parse_numbers([array], [index])
        row_count, name = len(array), self._names[index]
        if _is_vector(array.type):
            array = _remove_batch_dimension(array, name)
            lengths = pc.list_value_length(array).fill_null(0).to_numpy()
            if (is_different := lengths != lengths[0]).any():
                raise LatticeError(
                    ErrorCode.WRONG_WIDTH,
                    f"column {name!r} has {lengths[is_different][0]} values in data row "
                    f"{self._row_count + is_different.argmax() + 1}, expected {lengths[0]}",
                )
            array = array.flatten()
        if array.null_count or not pa.types.is_float16(array.type):
            array = array.cast(pa.float32(), safe=False)
        values = array.to_numpy(zero_copy_only=False)
        return np.asarray(values.reshape(row_count, len(values) // row_count))

    def _parse_numbers(self, arrays: Sequence[pa.Array], indices: Sequence[int]) -> NDArray[Any]:
        """Parse all columns in one pass: a call for each column is slow on wide tables."""
        text = number_text.clean_numbers(pa.concat_arrays(arrays), self._decimal_separator)
        try:
            values = text.cast(pa.float64())
        except pa.ArrowInvalid:
            text = number_text.remove_group_separators(text)
            is_number = pc.match_substring_regex(text, number_text.NUMBER_PATTERN)
            if (value_index := pc.index(is_number, False).as_py()) >= 0:
                column_index, row_index = divmod(value_index, len(arrays[0]))
                raise build_file_error(
                    f"column {self._names[indices[column_index]]!r} of data row "
                    f"{self._row_count + row_index + 1} is not a number with the decimal separator "
                    f"{self._decimal_separator!r} and no thousands separator: correct it, or name "
                    "the column in `excluded_columns`"
                ) from None
            values = text.cast(pa.float64())
        return np.asarray(values.to_numpy(zero_copy_only=False).reshape(len(arrays), -1).T)


def decode_dictionaries(values: Any) -> Any:
    """Decode an Arrow table or column for NumPy, which would replace a null index with a value."""
    if isinstance(values, pa.Table | pa.RecordBatch):
        return pa.table(list(map(decode_dictionaries, values.columns)), values.column_names)
    if isinstance(values, pa.ChunkedArray) and values.num_chunks:
        return pa.chunked_array(list(map(decode_dictionaries, values.chunks)))
    if isinstance(values, pa.DictionaryArray):
        return _convert_to_plain_type(values).dictionary_decode()
    return values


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
    if pa.types.is_nested(_get_distinct_values(array).type):
        raise build_file_error(f"the {role} column must hold one number or text in each row")
    if pa.types.is_dictionary(array.type):
        array = _decode_dictionary(array, role)
    if pa.types.is_decimal(array.type) and role in ID_ROLES:
        return np.array(array.to_pylist(), object)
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


def _remove_batch_dimension(array: pa.Array, name: str) -> pa.Array:
    """Convert cells of shape (1, width), as a model returns them for one image, to vectors."""
    while _is_vector(array.type.value_type):
        if not pc.all(pc.equal(pc.list_value_length(array).fill_null(0), 1)).as_py():
            raise build_file_error(
                f"column {name!r} has a cell that is empty or holds several vectors: flatten it, "
                "or name it in `excluded_columns`"
            )
        array = array.flatten()
    return array


def _get_distinct_values(array: pa.Array) -> pa.Array:
    """Return the dictionary of an encoded `array`, which decoding could expand without limit."""
    return array.dictionary if pa.types.is_dictionary(array.type) else array


def _is_empty(array: pa.Array) -> bool:
    values = _get_distinct_values(array)
    if _is_text(values.type):
        values = number_text.clean_numbers(values, ".")
    return bool(values.null_count == len(values))


def _is_numeric(data_type: pa.DataType) -> bool:
    return any(is_type(data_type) for is_type in _NUMERIC_TYPE_CHECKS)


def _has_nested_numbers(data_type: pa.DataType) -> bool:
    child_types = [data_type.field(index).type for index in range(data_type.num_fields)]
    return any(_is_numeric(child) or _has_nested_numbers(child) for child in child_types)


def _has_vectors(array: pa.Array) -> bool:
    """Return whether the first cell of `array` is one vector, with or without a batch dimension."""
    if not _is_vector(array.type):
        return False
    if not _is_vector(array.type.value_type):
        return True
    vectors = array[:1].flatten()
    return len(vectors) == 1 and _has_vectors(vectors)


def _is_text(data_type: pa.DataType) -> bool:
    return bool(pa.types.is_string(data_type) or pa.types.is_large_string(data_type))


def _is_vector(data_type: pa.DataType) -> bool:
    if not isinstance(data_type, _LIST_TYPES):
        return False
    return _is_numeric(data_type.value_type) or _is_vector(data_type.value_type)
