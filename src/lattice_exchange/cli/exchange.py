"""`lattice exchange`: configure and run an exchange node."""

import asyncio
from collections.abc import Mapping
from importlib import import_module
from pathlib import Path
from typing import Annotated, Any

import typer

from lattice_exchange.cli.option_checks import is_option_given
from lattice_exchange.cli.output import JsonOption, print_result
from lattice_exchange.exchange.config import load_config
from lattice_exchange.exchange.main import run_node
from lattice_exchange.exchange.market_keys import MarketKeys
from lattice_exchange.exchange.process_layout import count_buyer_processes, list_buyer_api_urls
from lattice_exchange.exchange.provisioning import (
    CONFIG_FILE_NAME,
    NodeEndpoint,
    provision_node,
    read_shared_settings,
)
from lattice_exchange.exchange.signing.key_files import KeyFiles
from lattice_exchange.migrations.key_directory import convert_key_directory
from lattice_exchange.migrations.store.task_objects import confirm_plaintext_erasure
from lattice_exchange.protocol.config_files import read_config_file
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.archive_locations import resolve_location
from lattice_exchange.store.config import SqliteConfig, StoreConfig, load_store_config
from lattice_exchange.store.settings import MongoConfig

app = typer.Typer()

# Nodes on neighbouring ports of one machine then give their children different ones.
_PORT_STEP = 100
_MAX_PORT = 65_535

StateOption = Annotated[Path, typer.Option(help="As for `init`.")]


@app.command("init")
def initialize_node(
    context: typer.Context,
    node_id: str,
    directory: Annotated[
        Path, typer.Option(help="Receives the market's keys/ and the node's own directory.")
    ],
    host: Annotated[str, typer.Option(help="The name under which the node is reached.")],
    listen_host: Annotated[str | None, typer.Option(help="Default: --host.")] = None,
    api_port: Annotated[int, typer.Option(min=1, max=65_535)] = 8443,
    gateway_port: Annotated[int, typer.Option(min=1, max=65_535)] = 8444,
    worker_count: Annotated[int, typer.Option("--workers", min=1, help="One a core.")] = 4,
    buyer_process_count: Annotated[
        int | None,
        typer.Option(
            "--buyer-processes",
            min=0,
            help="Each takes two further ports. Default: one for 8 workers, if there are over 12.",
        ),
    ] = None,
    store_file: Annotated[
        Path | None,
        typer.Option("--store", help="From `lattice replica provision`. Default: embedded SQLite."),
    ] = None,
    archive: Annotated[
        str | None,
        typer.Option(help="s3://BUCKET/PREFIX, or a directory on other disks than the store's."),
    ] = None,
    declines_archive: Annotated[
        bool, typer.Option("--no-archive", help="Accept that losing the store loses the ledger.")
    ] = False,
    failure_domain: Annotated[
        str | None,
        typer.Option(help="The node's machine or site. Tasks' standbys are in another one."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Write a node's configuration and keys. The first call also creates the market's keys.

    For an existing node, it renews the certificates and the signing key, and keeps the settings.
    """
    directory = directory.resolve()
    embedded_store = SqliteConfig(str(directory / "lattice.sqlite3"))
    store = load_store_config(store_file) if store_file else embedded_store
    _require_same_store(directory / "nodes", store)
    config_file = directory / "nodes" / node_id / CONFIG_FILE_NAME
    if settings := _read_settings(config_file, host, store):
        _require_same_options(context, config_file)
    settings = settings or read_shared_settings(_list_config_files(directory))
    if declines_archive and (location := archive or settings.get("archive")):
        raise typer.BadParameter(f"--no-archive contradicts the archive {location}")
    if not (archive or declines_archive or _list_config_files(directory)):
        raise typer.BadParameter(
            "a new market needs --archive, which survives the loss of the store's disks, "
            "or --no-archive"
        )
    keys = _load_market_keys(directory)
    if archive is not None:
        settings["archive"] = resolve_location(archive, Path.cwd())
    if failure_domain is not None:
        settings["failure_domain"] = failure_domain
    if buyer_process_count is None and not config_file.exists():
        buyer_process_count = count_buyer_processes(worker_count) or None
    if buyer_process_count is not None:
        settings["buyer_process_ports"] = _choose_buyer_ports(
            settings, buyer_process_count, api_port, gateway_port
        )
    endpoint = NodeEndpoint(host, api_port, gateway_port, listen_host or host)
    config_file = provision_node(
        directory / "nodes" / node_id,
        node_id,
        endpoint,
        keys,
        store,
        {"worker_count": worker_count, **settings},
    )
    config = load_config(config_file)
    summary = {
        "config_file": config_file,
        "api_url": config.api_url,
        "buyer_api_urls": list_buyer_api_urls(config),
        "gateway_url": config.gateway_url,
        "key_id": KeyFiles.locate_files(config).load_signer().key_id,
        "ca_file": keys.authority.certificate_file,
        "operator_key_file": keys.directory / "operator-api-key",
    }
    print_result(summary, as_json=as_json)


@app.command("replace-authority")
def replace_authority(directory: StateOption, as_json: JsonOption = False) -> None:
    """Replace the root certificate. Then repeat `init` for each node, and restart it."""
    keys = _load_existing_keys(directory)
    keys.replace_authority()
    print_result({"ca_file": keys.authority.certificate_file}, as_json=as_json)


@app.command("replace-root-key")
def replace_root_key(directory: StateOption, as_json: JsonOption = False) -> None:
    """Replace the root and derivation keys. Then repeat `init`, and restart all nodes together."""
    keys = _load_existing_keys(directory)
    public_key = keys.replace_root_key().public_key.hex()
    summary = {"public_key": public_key, "replaced_key_id": keys.root_signer.key_id}
    print_result(summary, as_json=as_json)


@app.command("run")
def run_exchange(config_file: Annotated[Path, typer.Option("--config")]) -> None:
    """Run a node until SIGTERM or SIGINT."""
    run_node(load_config(config_file))


@app.command("compile")
def compile_kernels() -> None:
    """Compile the numerical code now, which otherwise delays a version's first start."""
    import_module("lattice_exchange.exchange.worker_setup")


def _choose_buyer_ports(
    settings: Mapping[str, Any], process_count: int, api_port: int, gateway_port: int
) -> list[list[int]]:
    """Keep an existing node's pairs of ports, and continue in steps of `_PORT_STEP`."""
    ports = [settings.get("api_port", api_port), settings.get("gateway_port", gateway_port)]
    pairs: list[list[int]] = [ports, *settings.get("buyer_process_ports", [])[:process_count]]
    while len(pairs) <= process_count:
        pairs.append([port + _PORT_STEP for port in pairs[-1]])
    if max(pairs[-1]) > _MAX_PORT:
        raise typer.BadParameter(f"{process_count} buyer processes need ports above {_MAX_PORT}")
    return pairs[1:]


def _list_config_files(directory: Path) -> list[Path]:
    return list(directory.glob(f"nodes/*/{CONFIG_FILE_NAME}"))


def _load_market_keys(directory: Path) -> MarketKeys:
    convert_key_directory(directory / "keys", _list_config_files(directory))
    return MarketKeys.load_or_create(directory / "keys", _list_config_files(directory))


def _load_existing_keys(directory: Path) -> MarketKeys:
    if not _list_config_files(directory):
        message = f"{directory} has no nodes/*/{CONFIG_FILE_NAME}; pass the --directory of `init`"
        raise LatticeError(ErrorCode.INVALID_FILE, message)
    return _load_market_keys(directory.resolve())


def _require_same_store(nodes_directory: Path, store: StoreConfig) -> None:
    """Keep a forgotten or wrong `--store` from giving one market a second ledger."""
    for config_file in nodes_directory.glob(f"*/{CONFIG_FILE_NAME}"):
        other = load_store_config(config_file)
        if isinstance(store, SqliteConfig):
            is_same = isinstance(other, SqliteConfig) and other.path == store.path
        else:  # One replica may have been replaced since.
            is_same = not isinstance(other, SqliteConfig) and bool(
                {*other.addresses} & {*store.addresses}
            )
        if not is_same:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"{config_file} uses another store; pass that one with --store, or edit the file",
            )


@app.command("confirm-rebuild")
def confirm_rebuild(
    config_file: Annotated[Path, typer.Option("--config", help="A node's config.toml.")],
) -> None:
    """State that no disk, archive or backup has uploads from before release 0.6.0 any more.

    Receipts of deletions then stop naming them. docs/operating/upgrades.md has the steps.
    """
    asyncio.run(confirm_plaintext_erasure(load_store_config(config_file)))


def _require_same_options(context: typer.Context, config_file: Path) -> None:
    """Refuse an option that differs from the configuration that an existing node keeps."""
    config = load_config(config_file)
    for name in ("listen_host", "api_port", "gateway_port", "worker_count"):
        if is_option_given(context, name) and context.params[name] != getattr(config, name):
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"{config_file} has {name}={getattr(config, name)!r}, which `{name}` does not "
                "change: edit the file",
            )


def _read_settings(config_file: Path, host: str, store: StoreConfig) -> dict[str, object]:
    """Return the settings of an existing node, whose new certificate must be for its own host."""
    if not config_file.exists():
        return {}
    if (advertised_host := load_config(config_file).advertised_host) != host:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST, f"{config_file} has {advertised_host=}, got --host {host}"
        )
    other = load_store_config(config_file)
    if (
        isinstance(store, MongoConfig)
        and isinstance(other, MongoConfig)
        and {*other.addresses} != {*store.addresses}
    ):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"{config_file} has the store addresses {', '.join(other.addresses)}, but --store has "
            f"{', '.join(store.addresses)}; correct the outdated file",
        )
    return read_config_file(config_file, dict[str, object])
