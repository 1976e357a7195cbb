"""Conversion of arrays, data frames and files to the wire form of a dataset."""

from typing import Any, TypeAlias

from lattice_exchange.client.errors import build_error
from lattice_exchange.datasets.reader import read_table
from lattice_exchange.datasets.table import ColumnNames
from lattice_exchange.protocol.api import Dataset, encode_dataset
from lattice_exchange.protocol.errors import LatticeError

DataSource: TypeAlias = Any
"""`(features, labels)`, `(features, labels, groups)`, a data frame, or a path."""


def build_dataset(
    source: DataSource,
    parameter: str,
    label_column: str | None = None,
    group_column: str | None = None,
) -> Dataset:
    """Read and validate `source`. Errors name `parameter`. Patient identifiers are not sent."""
    try:
        table = read_table(source, columns=ColumnNames(label=label_column, group=group_column))
    except LatticeError as error:
        raise build_error(error.code, f"{parameter}: {error.message}") from None
    return encode_dataset(table.features, table.labels, table.groups)
