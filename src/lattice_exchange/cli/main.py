"""The `lattice` command. Only the command group that is invoked gets imported."""

import os
import sys
from importlib import import_module
from typing import Annotated, NamedTuple

import typer

from lattice_exchange import __version__
from lattice_exchange.cli.option_checks import CheckedCommand
from lattice_exchange.cli.output import print_error
from lattice_exchange.protocol.errors import ErrorCode, LatticeError


class CommandGroup(NamedTuple):
    """The help text of a module in this package, and the extra that installs its dependencies."""

    summary: str
    extra: str
    is_single_command: bool = False


COMMAND_GROUPS = {
    "buyer": CommandGroup("Create tasks, request quotes, pay and download models.", "buyer"),
    "seller": CommandGroup("Join a market and run a seller node.", "seller"),
    "embed": CommandGroup("Compute the features of image files.", "images", is_single_command=True),
    "encoder": CommandGroup("Download the encoder, or check your own pipeline.", "files"),
    "operator": CommandGroup("Manage buyers, sellers, funds and tariffs.", "buyer"),
    "api-keys": CommandGroup("Create, list and revoke named API keys.", "buyer"),
    "events": CommandGroup("Print or follow your events.", "buyer", is_single_command=True),
    "exchange": CommandGroup("Configure and run an exchange node.", "exchange"),
    "replica": CommandGroup("Run a store replica.", "replica"),
    "ledger": CommandGroup("Verify, archive, back up and restore the ledger.", "exchange"),
    "market": CommandGroup("Generate a market directory, or partition a feature file.", "all"),
    "cluster": CommandGroup("Start and stop a whole market on this machine.", "all"),
}
_IMAGE_MODULES = ("PIL", "google", "onnx", "onnxruntime", "pydicom")


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(__version__)
        raise typer.Exit


def _parse_root_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Print the release.")
    ] = False,
) -> None:
    """Declare the options that precede a command group."""


def build_app(invoked_group_name: str | None) -> typer.Typer:
    """Return the root application. Groups other than `invoked_group_name` have no commands."""
    app = typer.Typer(
        help="Lattice Exchange: price private training data before purchase.",
        callback=_parse_root_options,
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,  # Rich tracebacks can print records held in locals.
    )
    for name, group in COMMAND_GROUPS.items():
        is_invoked = name == invoked_group_name
        module_name = f"{__package__}.{name.replace('-', '_')}"
        commands = import_module(module_name).app if is_invoked else typer.Typer()
        for command in commands.registered_commands:
            command.cls = CheckedCommand
        if is_invoked and group.is_single_command:
            app.registered_commands += commands.registered_commands
        else:
            app.add_typer(commands, name=name, help=group.summary, no_args_is_help=True)
    return app


def main() -> None:
    """Run the command in `sys.argv`.

    Exits with 1 after a refusal, 2 after a usage error, and 4 if the command may have applied.
    """
    group_name = sys.argv[1] if len(sys.argv) > 1 else None
    if group_name == "seller":
        # On a busy machine, BLAS threads make the small products of `add` many times slower.
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    try:
        build_app(group_name)(prog_name="lattice")
    except LatticeError as error:
        print_error(error, as_json="--json" in sys.argv)
        sys.exit(4 if error.code is ErrorCode.OUTCOME_UNKNOWN else 1)
    except OSError as error:
        if error.filename is None:
            raise
        message = f"{error.filename}: {error.strerror}"
        print_error(LatticeError(ErrorCode.INVALID_FILE, message), as_json="--json" in sys.argv)
        sys.exit(1)
    except ModuleNotFoundError as error:
        if group_name not in COMMAND_GROUPS or str(error.name).startswith("lattice_exchange"):
            raise
        extra = "images" if error.name in _IMAGE_MODULES else COMMAND_GROUPS[group_name].extra
        sys.exit(
            f"error: module {error.name!r} is not installed; install lattice-exchange with the "
            f"extra [{extra}]"
        )
