"""The meaning of each array of an NPZ file, or of a mapping with the same names."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from lattice_exchange.datasets.class_lists import CLASS_LIST_KEYS, find_class_list
from lattice_exchange.datasets.columns import (
    find_feature_array,
    find_role_indices,
    list_included_indices,
    normalize_name,
)
from lattice_exchange.datasets.encoder_ids import ENCODER_COLUMN_NAME, parse_encoder_ids
from lattice_exchange.datasets.feature_order import select_named_features
from lattice_exchange.datasets.labels import CLASS_LIST_NAME
from lattice_exchange.datasets.table import ColumnNames, RawBlock, build_file_error
from lattice_exchange.protocol.errors import LatticeError

_FEATURE_NAME_KEYS = ("feature_names", "columns", "column_names")


class NamedArrays:
    """Finds the features and the roles, and applies the arrays that describe them."""

    def __init__(self, names: Sequence[str], columns: ColumnNames) -> None:
        self.feature_index = find_feature_array(names, columns)
        self.role_indices = find_role_indices(names, columns)
        self._names, self._columns = names, columns
        used_indices = (self.feature_index, *self.role_indices.values())
        other_indices = {
            normalize_name(names[index]): index
            for index in list_included_indices(names, columns)
            if index not in used_indices
        }
        for key in ("mask", *(f"{normalize_name(names[index])}_mask" for index in used_indices)):
            if key in other_indices:
                raise build_file_error(
                    f"array {names[other_indices[key]]!r} may mark missing values: remove it and "
                    "the rows that it marks, or name it in `excluded_columns`"
                )
        self._class_indices = {
            x: other_indices.pop(x) for x in CLASS_LIST_KEYS if x in other_indices
        }
        name_key = next((key for key in _FEATURE_NAME_KEYS if key in other_indices), None)
        self._name_index = None if name_key is None else other_indices.pop(name_key)
        self._ignored_names = tuple(names[index] for index in other_indices.values())

    def annotate_blocks(
        self, blocks: Iterable[RawBlock], load_array: Callable[[int], Any]
    ) -> Iterator[RawBlock]:
        """Yield `blocks` with the class and feature names that `load_array` returns by index."""
        feature_names = None
        if self._name_index is not None:
            feature_names = np.ravel(load_array(self._name_index)).astype(str).tolist()
        names = (*self._names, CLASS_LIST_NAME) if self._class_indices else tuple(self._names)
        reads_classes = bool(list_included_indices([CLASS_LIST_NAME], self._columns))
        encoder_hashes = self._read_encoder_hashes(load_array)
        for block_index, block in enumerate(blocks):
            if feature_names is not None:
                block = self._name_features(block, feature_names)
            if block_index == 0 and reads_classes:
                block = self._add_class_list(block, load_array)
            all_names = names + block.usage.names
            usage = replace(block.usage, names=all_names, ignored_names=self._ignored_names)
            yield replace(block, usage=usage, encoder_hashes=encoder_hashes)

    def _read_encoder_hashes(self, load_array: Callable[[int], Any]) -> frozenset[str]:
        if ENCODER_COLUMN_NAME not in self._names:
            return frozenset()
        try:
            return parse_encoder_ids(np.ravel(load_array(self._names.index(ENCODER_COLUMN_NAME))))
        except LatticeError:  # A pickled array can only be excluded.
            if list_included_indices([ENCODER_COLUMN_NAME], self._columns):
                raise
            return frozenset()

    def _name_features(self, block: RawBlock, feature_names: list[str]) -> RawBlock:
        if block.usage.names:  # The features are a data frame, which has its own names.
            return block
        if len(feature_names) != block.features.shape[1]:
            raise build_file_error(
                f"array {self._names[self._name_index or 0]!r} has {len(feature_names)} names for "
                f"{block.features.shape[1]} features: correct it, or name it in `excluded_columns`"
            )
        return select_named_features(block, feature_names, self._columns)

    def _add_class_list(self, block: RawBlock, load_array: Callable[[int], Any]) -> RawBlock:
        labels, row_count = block.categories["label"], block.progress[1]
        if labels.dtype.kind in "SU" and not np.strings.isdigit(labels).any():
            return block
        arrays = {key: load_array(index) for key, index in self._class_indices.items()}
        entries = {
            key: array for key, array in arrays.items() if _may_list_classes(array, row_count)
        }
        class_list = find_class_list(entries)
        return block if class_list is None else replace(block, class_lists={"label": class_list})


def _may_list_classes(values: Any, row_count: int) -> bool:
    """Return False for a class count, and for one name for each row, which repeats names."""
    if not np.iterable(values):
        return False
    names = list(map(str, values))
    return len(names) != row_count or len(set(names)) == row_count
