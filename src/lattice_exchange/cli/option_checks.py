"""Keeps options from being ignored, and names them in error messages."""

import re
from collections import Counter
from typing import Any

import typer
from typer.core import TyperCommand, TyperOption

from lattice_exchange.cli.output import report_output_errors
from lattice_exchange.protocol.errors import ErrorCode, LatticeError


class CheckedCommand(TyperCommand):
    """Refuses an option that a later one would replace, and words errors for the command line."""

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        _, _, parameters = self.make_parser(ctx).parse_args(args=list(args))
        for parameter, count in Counter(parameters).items():
            is_option = isinstance(parameter, TyperOption)
            if is_option and count > 1 and not parameter.multiple:
                names = "/".join([*parameter.opts, *parameter.secondary_opts])
                ctx.fail(f"{names} takes one value, but was given {count} times")
        return super().parse_args(ctx, args)

    def invoke(self, ctx: Any) -> Any:
        """Replace each backticked parameter name in an error with this command's option."""
        try:
            require_exclusive_options(ctx, "id_only", "as_json")
            with report_output_errors():
                return super().invoke(ctx)
        except LatticeError as error:
            options = {x.name: x.opts[0] for x in self.params if isinstance(x, TyperOption)}
            error.message = re.sub(
                r"`(\w+_\w+)`", lambda match: options.get(match[1], match[0]), error.message
            )
            raise


def is_option_given(context: typer.Context, name: str) -> bool:
    """Return whether the command line sets the parameter `name`, even to its default."""
    source = context.get_parameter_source(name)
    return source is not None and source.name == "COMMANDLINE"


def require_exclusive_options(context: typer.Context, *names: str) -> None:
    """Refuse more than one of the parameters `names`, since the others would have no effect."""
    options = [
        parameter.opts[0]
        for parameter in context.command.params
        if parameter.name in names and is_option_given(context, str(parameter.name))
    ]
    if len(options) > 1:
        raise LatticeError(ErrorCode.INVALID_REQUEST, f"give only one of {' and '.join(options)}")
