"""Refuses scores whose own IDs show that their rows are not in the validation set's order."""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.datasets.score_files import NamedColumns, is_id_name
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
    """Return the named index levels of a pandas object, or of those in a dictionary or a tuple."""
    parts = source if isinstance(source, tuple | list) else [source]
    return [
        (name, np.asarray(part.index.get_level_values(level)))
        for part in (source.values() if isinstance(source, dict) else parts)
        if hasattr(part, "iloc")
        for level, name in enumerate(part.index.names)
        if isinstance(name, str)
    ]


def require_validation_order(columns: NamedColumns, read_ids: ValidationIdReader) -> None:
    """Raise `invalid_request` if one of `columns` has the validation rows' IDs in another order."""
    ids_by_name: dict[str, list[str]] = {}
    for name, values in columns:
        if not is_id_name(name) or len(set(keys := normalize_ids(values))) < len(keys):
            continue
        if name not in ids_by_name and len(ids_by_name) < _MAX_COMPARED_COLUMN_COUNT:
            ids_by_name[name] = read_ids(name)
        expected_keys = ids_by_name.get(name, [])
        if keys != expected_keys and sorted(keys) == sorted(expected_keys):
            index = next(i for i, key in enumerate(keys) if key != expected_keys[i])
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"the column {name!r} differs from the validation set's in data row {index + 1}: "
                "order the rows as in the validation set",
            )
