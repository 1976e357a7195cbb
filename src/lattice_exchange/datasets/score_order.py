"""Refuses scores whose own IDs show that their rows are not in the validation set's order."""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.datasets.columns import normalize_name
from lattice_exchange.datasets.score_files import NamedColumns
from lattice_exchange.datasets.score_labels import normalize_labels
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

# Returns the validation set's column of that name, which is empty if it has no such IDs.
ValidationIdReader = Callable[[str], list[str]]

# Each one reads the validation set again.
_MAX_COMPARED_COLUMN_COUNT = 3


def normalize_ids(values: NDArray[Any]) -> list[str]:
    """Like `normalize_labels`, but `values` may be bytes that are not UTF-8, such as UUIDs."""
    try:
        return normalize_labels(values)
    except UnicodeDecodeError:
        return list(map(repr, values.tolist()))


def list_index_columns(source: Any) -> NamedColumns:
    """Return the named levels of the index, if `source` is a data frame or a series of pandas."""
    if not hasattr(source, "iloc"):
        return []
    return [
        (name, np.asarray(source.index.get_level_values(level)))
        for level, name in enumerate(source.index.names)
        if isinstance(name, str)
    ]


def require_validation_order(columns: NamedColumns, read_ids: ValidationIdReader) -> None:
    """Raise `invalid_request` if one of `columns` has the validation rows' IDs in another order."""
    id_columns = [
        (name, keys)
        for name, values in columns
        if normalize_name(name).rpartition("_")[2] == "id"
        and len(set(keys := normalize_ids(values))) == len(keys)
    ]
    for name, keys in id_columns[:_MAX_COMPARED_COLUMN_COUNT]:
        expected_keys = read_ids(name)
        if keys != expected_keys and sorted(keys) == sorted(expected_keys):
            index = next(i for i, key in enumerate(keys) if key != expected_keys[i])
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"the column {name!r} differs from the validation set's in data row {index + 1}: "
                "order the rows as in the validation set",
            )
