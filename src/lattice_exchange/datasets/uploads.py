"""The wire form of the tables that the SDK and the console upload. No patient ID is included."""

from collections.abc import Callable, Iterable
from dataclasses import replace
from functools import cache
from typing import Any, TypeAlias

from lattice_exchange.datasets.feature_order import align_features
from lattice_exchange.datasets.reader import read_table
from lattice_exchange.datasets.table import ColumnNames, Table
from lattice_exchange.protocol.api import Dataset, SchemaInfo, encode_dataset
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
) -> tuple[Dataset, Dataset]:
    """Read a task's two tables. Only `validation` needs `group_column`, and keeps its groups.

    `get_schema` is called at most once, and only if a table names its features.
    """
    get_cached_schema = cache(get_schema)

    def read_aligned_table(source: DataSource, columns: ColumnNames) -> Table:
        table = read_table(source, columns=columns)
        if not table.feature_names:
            return table
        schema = get_cached_schema()
        return align_features(table, schema.input_width, schema.feature_names)

    columns = ColumnNames(label_column, group_column, excluded=_list_names(excluded_columns))
    with prefix_errors("train"):
        train_columns = replace(columns, optional_roles=("group",))
        table = read_aligned_table(train, train_columns)
        train_dataset = encode_dataset(table.features, table.labels)
    with prefix_errors("validation"):
        table = read_aligned_table(validation, columns)
        return train_dataset, encode_dataset(table.features, table.labels, table.groups)


def read_reference_dataset(
    reference: DataSource, excluded_columns: Iterable[str] = ()
) -> tuple[Dataset, tuple[str, ...]]:
    """Return a market's reference set, and the names of its features if it has any."""
    with prefix_errors("reference"):
        table = read_table(reference, columns=ColumnNames(excluded=_list_names(excluded_columns)))
        return encode_dataset(table.features, table.labels), table.feature_names


def _list_names(names: Iterable[str]) -> tuple[str, ...]:
    return (names,) if isinstance(names, str) else tuple(names)
