"""`lattice exchange`: configure and run an exchange node."""

from pathlib import Path
from typing import Annotated

import typer

from lattice_exchange.cli.output import JsonOption, print_result
from lattice_exchange.exchange.config import load_config
from lattice_exchange.exchange.main import run_node
from lattice_exchange.exchange.provisioning import MarketKeys, NodeEndpoint, provision_node
from lattice_exchange.store.config import SqliteConfig, load_store_config

app = typer.Typer()


@app.command("init")
def initialize_node(
    node_id: str,
    directory: Annotated[
        Path, typer.Option(help="Receives the market's keys/ and the node's own directory.")
    ],
    host: Annotated[str, typer.Option(help="The name under which the node is reached.")],
    listen_host: Annotated[str | None, typer.Option(help="Default: --host.")] = None,
    api_port: Annotated[int, typer.Option(min=1, max=65_535)] = 8443,
    gateway_port: Annotated[int, typer.Option(min=1, max=65_535)] = 8444,
    worker_count: Annotated[int, typer.Option("--workers", min=1, help="One a core.")] = 4,
    store_file: Annotated[
        Path | None,
        typer.Option("--store", help="From `lattice replica provision`. Default: embedded SQLite."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Write a node's configuration and keys. The first call also creates the market's keys."""
    directory = directory.resolve()
    embedded_store = SqliteConfig(str(directory / "lattice.sqlite3"))
    store = load_store_config(store_file) if store_file else embedded_store
    keys = MarketKeys.load_or_create(directory / "keys")
    endpoint = NodeEndpoint(host, api_port, gateway_port, listen_host or host)
    config_file = provision_node(
        directory / "nodes" / node_id,
        node_id,
        endpoint,
        keys,
        store,
        {"worker_count": worker_count},
    )
    config = load_config(config_file)
    summary = {
        "config_file": config_file,
        "api_url": config.api_url,
        "gateway_url": config.gateway_url,
        "ca_file": keys.authority.certificate_file,
        "operator_key_file": keys.directory / "operator-api-key",
    }
    print_result(summary, as_json=as_json)


@app.command("run")
def run_exchange(config_file: Annotated[Path, typer.Option("--config")]) -> None:
    """Run a node until SIGTERM or SIGINT."""
    run_node(load_config(config_file))
