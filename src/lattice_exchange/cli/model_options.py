"""The options of `lattice buyer create-task` that only some kinds of model have."""

from collections.abc import Sequence
from typing import Annotated

import msgspec
import typer

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.specs import BoostingSpec

HiddenUnitsOption = Annotated[
    str, typer.Option(help="The width of an MLP's hidden layer, or up to 3 widths: 256,64.")
]
BoostingOption = Annotated[
    list[str] | None,
    typer.Option(
        metavar="NAME=VALUE",
        help=f"For gradient_boosting: {', '.join(BoostingSpec.__struct_fields__)}. Repeat it.",
    ),
]


def parse_boosting_options(assignments: Sequence[str]) -> BoostingSpec:
    """Return the parameters that the values of `--boosting` set."""
    values: dict[str, object] = {}
    for name, _, text in (assignment.lower().partition("=") for assignment in assignments):
        values[name.strip()] = {"true": True, "false": False, "none": None}.get(text, text)
    try:
        return msgspec.convert(values, BoostingSpec, strict=False)
    except msgspec.ValidationError as error:
        raise LatticeError(ErrorCode.INVALID_REQUEST, f"--boosting: {error}") from None
