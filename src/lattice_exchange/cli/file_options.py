"""The options of every command that reads a feature file."""

from typing import Annotated

import typer

ExcludedColumnsOption = Annotated[
    list[str] | None,
    typer.Option("--exclude-column", help="A numeric column that is not a feature. Repeat."),
]
