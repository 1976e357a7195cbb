"""The options with which a command group connects to a market."""

from pathlib import Path
from typing import Annotated, NamedTuple, TypeVar

import typer

from lattice_exchange.client.base import BaseClient
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

ClientT = TypeVar("ClientT", bound=BaseClient)

ApiUrlsOption = Annotated[
    list[str] | None,
    typer.Option("--api-url", envvar="LATTICE_API_URLS", help="Repeat for each node."),
]
ApiKeyOption = Annotated[
    str | None,
    typer.Option(envvar="LATTICE_API_KEY", help="Prefer the variable: arguments are public."),
]
CaFileOption = Annotated[
    Path | None, typer.Option(envvar="LATTICE_CA_FILE", help="The market's root certificate.")
]
LimitOption = Annotated[int, typer.Option(min=1, help="The most entries to list.")]
DEFAULT_LIMIT = 50


class ConnectionOptions(NamedTuple):
    """The values of the options, which commands that work offline do not need."""

    api_urls: list[str] | None
    api_key: str | None
    ca_file: Path | None


def store_connection_options(
    context: typer.Context,
    api_urls: ApiUrlsOption = None,
    api_key: ApiKeyOption = None,
    ca_file: CaFileOption = None,
) -> None:
    """Keep the group's options for `connect_client`."""
    context.obj = ConnectionOptions(api_urls, api_key, ca_file)


def connect_client(context: typer.Context, client_type: type[ClientT]) -> ClientT:
    """Return a client that is closed when the command ends."""
    options: ConnectionOptions = context.obj
    if not (options.api_urls and options.api_key):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            "set LATTICE_API_URLS and LATTICE_API_KEY, or pass --api-url and --api-key",
        )
    client = client_type(options.api_urls, api_key=options.api_key, ca_file=options.ca_file)
    context.call_on_close(client.close)
    return client
