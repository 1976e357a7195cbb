"""`lattice api-keys`: the named keys of a buyer, a seller or the operator."""

import re
import time
from typing import Annotated, cast

import msgspec
import typer

from lattice_exchange.cli.connection import connect_client, store_connection_options
from lattice_exchange.cli.output import JsonOption, print_result
from lattice_exchange.client.base import BaseClient
from lattice_exchange.exchange.parties.api_keys import generate_secret, hash_secret
from lattice_exchange.protocol.api import KeyScope
from lattice_exchange.protocol.api_access import SCOPES_BY_ROLE
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

app = typer.Typer(callback=store_connection_options)

_SCOPE_HELP = "; ".join(f"{role}: {', '.join(names)}" for role, names in SCOPES_BY_ROLE.items())


@app.command("create")
def create_key(
    context: typer.Context,
    name: Annotated[str, typer.Argument(help="Such as the person's name. It is never reused.")],
    scope_options: Annotated[
        list[str], typer.Option("--scope", help=f"Repeat, or separate by commas. {_SCOPE_HELP}.")
    ],
    expires_in_days: Annotated[float | None, typer.Option(min=0, max=3_650)] = None,
    monthly_limit_cents: Annotated[
        int | None, typer.Option(min=0, help="The most that it may pay in a UTC month.")
    ] = None,
    key_hash: Annotated[
        str | None, typer.Option(help="From its holder's `lattice api-keys generate`.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Create a key with no more rights than your own, and print its secret once."""
    scopes = re.findall(r"[^\s,]+", ",".join(scope_options).lower().replace("-", "_"))
    if unknown := set(scopes).difference(*SCOPES_BY_ROLE.values()):
        message = f"--scope {min(unknown)!r} is unknown; the scopes are {_SCOPE_HELP}"
        raise LatticeError(ErrorCode.INVALID_REQUEST, message)
    created = connect_client(context, BaseClient).create_api_key(
        name,
        cast(list[KeyScope], scopes),
        expires_at=None if expires_in_days is None else time.time() + 86_400 * expires_in_days,
        monthly_limit_cents=monthly_limit_cents,
        key_hash=key_hash,
    )
    fields = msgspec.structs.asdict(created.key) | {"api_key": created.api_key}
    columns = ("name", "scopes", "expires_at", "monthly_limit_cents", "api_key")
    print_result(fields, as_json=as_json, text_fields=columns)


@app.command("generate")
def generate_key(as_json: JsonOption = False) -> None:
    """Print a new secret and its hash, offline. Keep the secret, and send only the hash."""
    api_key = generate_secret("lxk")
    print_result({"api_key": api_key, "key_hash": hash_secret(api_key)}, as_json=as_json)


@app.command("list")
def list_keys(context: typer.Context, as_json: JsonOption = False) -> None:
    """List the named keys, with this month's spending."""
    print_result(connect_client(context, BaseClient).list_api_keys(), as_json=as_json)


@app.command("revoke")
def revoke_key(context: typer.Context, name: str, as_json: JsonOption = False) -> None:
    """Revoke a key and the keys that it created, with immediate effect."""
    print_result(connect_client(context, BaseClient).revoke_api_key(name), as_json=as_json)
