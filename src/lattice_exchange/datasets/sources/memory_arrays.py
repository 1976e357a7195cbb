"""Tables that a caller passes as separate arrays."""

import os
from collections.abc import Iterator, Mapping
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.datasets import limits
from lattice_exchange.datasets.columns import (
    describe_missing_column,
    list_included_indices,
    normalize_name,
)
from lattice_exchange.datasets.feature_order import find_column_names, select_named_features
from lattice_exchange.datasets.sources.named_arrays import NamedArrays
from lattice_exchange.datasets.sources.numpy_files import require_array_size
from lattice_exchange.datasets.table import (
    ROLES,
    ColumnNames,
    RawBlock,
    Role,
    build_file_error,
    validate_shapes,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError


def read_array_blocks(
    features: Any, *category_values: Any, columns: ColumnNames
) -> Iterator[RawBlock]:
    """Yield the rows of `features`, with one array or None for each of the first `ROLES`.

    If `features` is a data frame, each column that `columns` does not name is a feature.
    """
    values_by_role = {
        role: values
        for role, values in zip(ROLES, category_values, strict=False)
        if values is not None or role == "label"
    }
    names = all_names = find_column_names(features) or []
    for role, index in _find_role_columns(names, columns, set(values_by_role)).items():
        is_pandas = hasattr(features, "iloc")
        values_by_role[role] = features.iloc[:, index] if is_pandas else features[names[index]]
        columns = replace(columns, excluded=(*columns.excluded, names[index]))
    if names and _is_arrow_object(features):  # NumPy cannot convert a date beside numbers.
        features = features.select(list_included_indices(names, columns))
        names = features.column_names
    matrix = _convert_to_array(features, "features", np.nan)
    categories = {
        role: _convert_to_array(values, f"{role}s", None) for role, values in values_by_role.items()
    }
    validate_shapes(matrix.shape, {role: values.shape for role, values in categories.items()})
    row_count, step = len(matrix), limits.get_block_row_count(matrix.shape[1])
    for start in range(0, row_count, step):
        rows = slice(start, min(start + step, row_count))
        block_categories = {role: values[rows] for role, values in categories.items()}
        block = RawBlock(matrix[rows], block_categories, (rows.stop, row_count))
        if names:
            block = select_named_features(block, names, columns)
        yield replace(block, usage=replace(block.usage, names=tuple(all_names)))


def read_mapping_blocks(arrays: Mapping[Any, Any], columns: ColumnNames) -> Iterator[RawBlock]:
    """Yield the rows of arrays that are named as in an NPZ file."""
    keys = [key for key in arrays if not isinstance(arrays, dict) or arrays[key] is not None]
    layout = NamedArrays(list(map(str, keys)), columns)
    values_by_role = {role: arrays[keys[index]] for role, index in layout.role_indices.items()}
    blocks = read_array_blocks(
        arrays[keys[layout.feature_index]],
        *map(values_by_role.get, ROLES),
        columns=ColumnNames(excluded=columns.excluded),
    )
    return layout.annotate_blocks(blocks, lambda index: _load_entry(arrays, keys[index]))


def _load_entry(arrays: Mapping[Any, Any], key: object) -> Any:
    try:
        return arrays[key]
    except ValueError:  # The result of `numpy.load` reads an array on access.
        raise build_file_error(
            f"array {key!r} holds pickled Python objects: save it with astype(str), or name it in "
            "`excluded_columns`"
        ) from None


def _find_role_columns(
    names: list[str], columns: ColumnNames, separate_roles: set[Role]
) -> dict[Role, int]:
    """Return the index in `names` of each role that `columns` names."""
    index_by_key = {normalize_name(name): index for index, name in enumerate(names)}
    indices: dict[Role, int] = {}
    for role in ROLES:
        if (name := getattr(columns, role)) is None:
            continue
        if role not in separate_roles and normalize_name(name) in index_by_key:
            indices[role] = index_by_key[normalize_name(name)]
        elif role not in columns.optional_roles:
            message = describe_missing_column(role, columns)
            if role in separate_roles:
                message = f"the {role}s are a separate array, so `{role}_column` does not apply"
            raise LatticeError(ErrorCode.INVALID_REQUEST, message)
    return indices


def _is_arrow_object(values: object) -> bool:
    return type(values).__module__ == "pyarrow.lib"


def _convert_to_array(values: Any, name: str, missing_value: Any) -> NDArray[Any]:
    """Return a plain array, with `missing_value` in each masked or null entry."""
    if _is_arrow_object(values):
        from lattice_exchange.datasets.sources.arrow_tables import decode_dictionaries

        values = decode_dictionaries(values)
    if isinstance(values, str | os.PathLike):
        try:
            mapped = np.lib.format.open_memmap(path := os.path.expanduser(values), mode="r")
        except ValueError:
            raise build_file_error(f"{name} is not an NPY file of numbers or text") from None
        require_array_size(name, mapped.shape, mapped.dtype, os.path.getsize(path) - mapped.offset)
        return mapped
    try:
        if isinstance(values, list | tuple) and any(map(np.ma.isMaskedArray, values)):
            values = [_fill_masked_entries(item, missing_value) for item in values]
        array = np.asarray(
            values.toarray()
            if hasattr(values, "toarray")
            else _fill_masked_entries(values, missing_value)
        )
    except ValueError:
        raise LatticeError(ErrorCode.WRONG_WIDTH, f"the rows of {name} differ in length") from None
    if hasattr(array.dtype, "na_object"):
        return array.astype(np.dtypes.StringDType(na_object=None)).astype(object)
    return array


def _fill_masked_entries(values: Any, missing_value: Any) -> Any:
    """`numpy.asarray` would expose the value under the mask."""
    if not isinstance(values, np.ma.MaskedArray):
        return values
    is_masked = np.ma.getmaskarray(values)
    return (np.where(is_masked, missing_value, values.data) if is_masked.any() else values.data)[()]
