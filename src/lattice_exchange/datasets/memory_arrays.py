"""Tables that a caller passes as separate arrays."""

import os
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.datasets import limits
from lattice_exchange.datasets.columns import (
    find_feature_array,
    find_role_indices,
    normalize_name,
)
from lattice_exchange.datasets.feature_order import (
    find_column_names,
    list_feature_names,
    sort_feature_indices,
)
from lattice_exchange.datasets.table import (
    ROLES,
    ColumnNames,
    RawBlock,
    build_file_error,
    validate_shapes,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError


def read_array_blocks(
    features: Any, *category_values: Any, excluded_names: Sequence[str] = ()
) -> Iterator[RawBlock]:
    """Yield the rows of `features`, with one array or None for each of the first `ROLES`."""
    excluded_keys = set(map(normalize_name, excluded_names))
    names = find_column_names(features) or []
    if names and _is_arrow_object(features):  # NumPy cannot convert a date beside numbers.
        features = features.select(_list_included_indices(names, excluded_keys))
        names = features.column_names
    matrix = _convert_to_array(features, "features")
    categories = {
        role: _convert_to_array(values, f"{role}s")
        for role, values in zip(ROLES, category_values, strict=False)
        if values is not None or role == "label"
    }
    validate_shapes(matrix.shape, {role: values.shape for role, values in categories.items()})
    order = sort_feature_indices(names, _list_included_indices(names, excluded_keys))
    feature_names = list_feature_names([names[index] for index in order], [1] * len(order))
    row_count, step = len(matrix), limits.get_block_row_count(matrix.shape[1])
    for start in range(0, row_count, step):
        rows = slice(start, min(start + step, row_count))
        block = matrix[rows][:, order] if names else matrix[rows]
        block_categories = {role: values[rows] for role, values in categories.items()}
        yield RawBlock(block, block_categories, (rows.stop, row_count), feature_names)


def read_mapping_blocks(arrays: Mapping[Any, Any], columns: ColumnNames) -> Iterator[RawBlock]:
    """Yield the rows of arrays that are named as in an NPZ file."""
    keys = list(arrays)
    names = list(map(str, keys))
    feature_key = keys[find_feature_array(names)]
    role_keys = {role: keys[index] for role, index in find_role_indices(names, columns).items()}
    category_values = (arrays[role_keys[role]] if role in role_keys else None for role in ROLES)
    return read_array_blocks(arrays[feature_key], *category_values, excluded_names=columns.excluded)


def _list_included_indices(names: Sequence[str], excluded_keys: set[str]) -> list[int]:
    return [index for index, name in enumerate(names) if normalize_name(name) not in excluded_keys]


def _is_arrow_object(values: object) -> bool:
    return type(values).__module__ == "pyarrow.lib"


def _convert_to_array(values: Any, name: str) -> NDArray[Any]:
    if _is_arrow_object(values):
        from lattice_exchange.datasets.arrow_tables import decode_dictionaries

        values = decode_dictionaries(values)
    if isinstance(values, str | os.PathLike):
        try:
            return np.lib.format.open_memmap(os.path.expanduser(values), mode="r")
        except ValueError:
            raise build_file_error(f"{name} is not an NPY file of numbers or text") from None
    try:
        return np.asarray(values.toarray() if hasattr(values, "toarray") else values)
    except ValueError:
        raise LatticeError(ErrorCode.WRONG_WIDTH, f"the rows of {name} differ in length") from None
