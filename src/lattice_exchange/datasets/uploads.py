"""The wire form of the tables that the SDK and the console upload. No patient ID is included."""

from typing import Any, TypeAlias

from lattice_exchange.datasets.columns import normalize_name
from lattice_exchange.datasets.reader import read_table
from lattice_exchange.datasets.table import ColumnNames, Table, build_file_error
from lattice_exchange.protocol.api import Dataset, encode_dataset
from lattice_exchange.protocol.errors import LatticeError

DataSource: TypeAlias = Any
"""Anything that `read_table` accepts."""


def read_task_datasets(
    train: DataSource,
    validation: DataSource,
    label_column: str | None = None,
    group_column: str | None = None,
) -> tuple[Dataset, Dataset]:
    """Read a task's two tables. Only `validation` needs `group_column`, and keeps its groups."""
    train_columns = ColumnNames(label_column, group_column, optional_roles=("group",))
    train_table = _read_parameter(train, "train", train_columns)
    table = _read_parameter(validation, "validation", ColumnNames(label_column, group_column))
    _require_same_feature_order(train_table, table)
    return (
        encode_dataset(train_table.features, train_table.labels),
        encode_dataset(table.features, table.labels, table.groups),
    )


def read_reference_dataset(reference: DataSource) -> Dataset:
    """Read a market's reference set."""
    table = _read_parameter(reference, "reference", ColumnNames())
    return encode_dataset(table.features, table.labels)


def _read_parameter(source: DataSource, parameter: str, columns: ColumnNames) -> Table:
    try:
        return read_table(source, columns=columns)
    except LatticeError as error:
        raise LatticeError(error.code, f"{parameter}: {error.message}") from None


def _require_same_feature_order(train: Table, validation: Table) -> None:
    """Refuse equal columns in two orders: nothing says which order is the encoder's."""
    train_keys = list(map(normalize_name, train.feature_names))
    validation_keys = list(map(normalize_name, validation.feature_names))
    if sorted(train_keys) != sorted(validation_keys):
        return
    for index, key in enumerate(train_keys):
        if key != validation_keys[index]:
            raise build_file_error(
                f"feature {index + 1} is column {train.feature_names[index]!r} in train and "
                f"{validation.feature_names[index]!r} in validation: put the feature columns of "
                "both in the encoder's order"
            )
