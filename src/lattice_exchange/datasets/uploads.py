"""The wire form of the tables that the SDK and the console upload. No patient ID is included."""

from collections.abc import Callable, Iterable
from dataclasses import replace
from functools import cache
from typing import Any, TypeAlias

import numpy as np

from lattice_exchange.datasets.feature_order import align_features
from lattice_exchange.datasets.limits import MAX_LOADED_VALUE_COUNT, require_at_most
from lattice_exchange.datasets.reader import read_table, stream_table
from lattice_exchange.datasets.table import ColumnNames
from lattice_exchange.protocol.api import MAX_ROW_COUNT, Dataset, SchemaInfo, encode_dataset
from lattice_exchange.protocol.errors import prefix_errors

DataSource: TypeAlias = Any
"""Anything that `read_table` accepts."""


def read_task_datasets(
    train: DataSource,
    validation: DataSource,
    get_schema: Callable[[], SchemaInfo],
    label_column: str | None = None,
    group_column: str | None = None,
    excluded_columns: Iterable[str] = (),
    max_value_count: int = MAX_LOADED_VALUE_COUNT,
) -> tuple[Dataset, Dataset, bool]:
    """Read a task's two tables. Only `validation` needs `group_column`, and keeps its groups.

    `get_schema` is called at most once, and only if a table names its features. Both tables
    together may have `max_value_count` feature values. Four bytes of text count as one.

    Returns:
        The two datasets, and whether both sources store their labels as strings.
    """
    get_cached_schema = cache(get_schema)
    value_count, has_text_labels = 0, True

    def read_dataset(source: DataSource, columns: ColumnNames, *, has_groups: bool) -> Dataset:
        """Check the limits after each block, because a small file can decode to a huge table."""
        nonlocal value_count, has_text_labels
        features, labels = [], []
        groups: list[str] = []
        for block in stream_table(source, columns=columns):
            new_labels = block.labels.astype(str).tolist()
            new_groups = (
                [] if block.groups is None or not has_groups else block.groups.astype(str).tolist()
            )
            has_text_labels &= block.has_text_labels
            labels += new_labels
            groups += new_groups
            text_bytes = sum(len(text.encode(errors="replace")) for text in new_labels + new_groups)
            value_count += block.features.size + text_bytes // 4
            require_at_most("the row count", len(labels), MAX_ROW_COUNT)
            require_at_most("the task's feature value count so far", value_count, max_value_count)
            if block.feature_names:
                schema = get_cached_schema()
                block = align_features(block, schema.input_width, schema.feature_names)
            features.append(block.features)
        return encode_dataset(np.concatenate(features), labels, groups or None)

    columns = ColumnNames(label_column, group_column, excluded=_list_names(excluded_columns))
    with prefix_errors("train"):
        train_columns = replace(columns, optional_roles=("group",))
        train_dataset = read_dataset(train, train_columns, has_groups=False)
    with prefix_errors("validation"):
        validation_dataset = read_dataset(validation, columns, has_groups=True)
    return train_dataset, validation_dataset, has_text_labels


def read_reference_dataset(
    reference: DataSource, excluded_columns: Iterable[str] = ()
) -> tuple[Dataset, tuple[str, ...]]:
    """Return a market's reference set, and the names of its features if it has any."""
    with prefix_errors("reference"):
        table = read_table(reference, columns=ColumnNames(excluded=_list_names(excluded_columns)))
        return encode_dataset(table.features, table.labels), table.feature_names


def _list_names(names: Iterable[str]) -> tuple[str, ...]:
    return (names,) if isinstance(names, str) else tuple(names)
