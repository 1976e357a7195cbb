"""`lattice events`: the events of a buyer, a seller or the operator."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from lattice_exchange.cli.connection import (
    ApiKeyOption,
    ApiUrlsOption,
    CaFileOption,
    connect_client,
    store_connection_options,
)
from lattice_exchange.cli.output import format_value
from lattice_exchange.client.base import BaseClient
from lattice_exchange.protocol.api_events import LATEST_CURSOR, Event
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.text.formatting import format_time

app = typer.Typer()


@app.command("events")
def print_events(
    context: typer.Context,
    cursor: Annotated[
        str | None, typer.Option(help="Start after this event, or now with 'latest'.")
    ] = None,
    cursor_file: Annotated[
        Path | None,
        typer.Option(help="Keeps the last printed event's cursor, and overrides --cursor."),
    ] = None,
    follow: Annotated[bool, typer.Option("--follow", help="Wait for new events.")] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print one JSON object a line.")] = False,
    api_urls: ApiUrlsOption = None,
    api_key: ApiKeyOption = None,
    ca_file: CaFileOption = None,
) -> None:
    """Print your payments, deliveries, audits and listings as events, oldest first."""
    store_connection_options(context, api_urls, api_key, ca_file)
    if cursor_file is not None and cursor_file.exists():
        cursor = cursor_file.read_text(errors="replace").strip() or cursor
    client = connect_client(context, BaseClient)
    if cursor == LATEST_CURSOR:  # The next run must start here, even if this one prints nothing.
        cursor = client.get_latest_event_cursor()
        _save_cursor(cursor_file, cursor)
    for event in client.iterate_events(cursor, follow=follow):
        print(msgspec.json.encode(event).decode() if as_json else _format_event(event), flush=True)
        _save_cursor(cursor_file, event.cursor)


def _save_cursor(cursor_file: Path | None, cursor: str) -> None:
    if cursor_file is not None:
        write_private_file(cursor_file.resolve(), f"{cursor}\n".encode())


def _format_event(event: Event) -> str:
    fields = msgspec.to_builtins(event)
    del fields["created_at"], fields["kind"]
    return f"{format_time(event.created_at)}  {event.kind:<17}  {format_value(fields)}"
