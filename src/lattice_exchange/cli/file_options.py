"""The options of every command that reads a feature file."""

from pathlib import Path
from typing import Annotated

import typer

from lattice_exchange.protocol.schema_versions import FIRST_SCHEMA_VERSION, MAX_SCHEMA_VERSION

ExcludedColumnsOption = Annotated[
    list[str] | None,
    typer.Option("--exclude-column", help="A numeric column that is not a feature. Repeat."),
]
EncodingOption = Annotated[
    str | None, typer.Option(help="That of CSV files which are not UTF-8, such as cp1252.")
]
LabelColumnOption = Annotated[str | None, typer.Option(help="Default: found by its usual names.")]
GroupColumnOption = Annotated[
    str | None, typer.Option(help="The subgroups of a validation set, for gains by subgroup.")
]
ClassNamesOption = Annotated[
    list[str] | None,
    typer.Option("--class", help="Repeat for each of the market's classes. Default: the labels."),
]
SchemaVersionOption = Annotated[
    int,
    typer.Option(
        min=FIRST_SCHEMA_VERSION, max=MAX_SCHEMA_VERSION, help="The schema, if there are several."
    ),
]
KeyRingOption = Annotated[
    Path | None, typer.Option("--key-ring", help="The saved output of `lattice buyer key-ring`.")
]
