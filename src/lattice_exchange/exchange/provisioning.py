"""Creation of a self-contained directory for each exchange node."""

import filecmp
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.market_keys import (
    DERIVATION_KEY_NAME,
    SELLER_AUTHORITY_NAME,
    STORAGE_KEY_NAME,
    MarketKeys,
)
from lattice_exchange.exchange.parties.api_keys import hash_secret
from lattice_exchange.exchange.process_layout import plan_processes
from lattice_exchange.protocol.config_files import read_config_file
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.network.certificates import get_tls_files
from lattice_exchange.protocol.network.tls import TlsFiles
from lattice_exchange.store.archive_locations import load_archive_location
from lattice_exchange.store.config import StoreConfig
from lattice_exchange.store.settings import MongoConfig

CONFIG_FILE_NAME = "config.toml"
MAX_NODE_ID_LENGTH = 64
_SHARED_SETTING_NAMES = (
    "archive",
    "archive_wait_seconds",
    "market",
    "max_task_bytes",
    "max_upload_bytes",
    "task_lifetime_seconds",
    "unsold_quote_retention_seconds",
)


class NodeEndpoint(NamedTuple):
    """Where a node is reached, and the address that it listens on."""

    host: str
    api_port: int
    gateway_port: int
    listen_host: str


def read_shared_settings(node_config_files: Iterable[Path]) -> dict[str, object]:
    """Return the first node's settings that apply to the whole market, for an added node."""
    if (config_file := min(node_config_files, default=None)) is None:
        return {}
    settings = read_config_file(config_file, dict[str, object])
    if location := load_archive_location(config_file):
        settings["archive"] = location
    return {name: settings[name] for name in _SHARED_SETTING_NAMES if name in settings}


def provision_node(
    directory: Path,
    node_id: str,
    endpoint: NodeEndpoint,
    keys: MarketKeys,
    store: StoreConfig,
    settings: Mapping[str, Any],
) -> Path:
    """Write a node's keys and configuration to `directory`, and return the configuration file.

    The directory can be copied to the same absolute path on another machine.

    Args:
        directory: An absolute path.
        node_id: Unique among the market's nodes.
        endpoint: The node's addresses. Its certificate is valid for `endpoint.host`.
        keys: The market's keys.
        store: The shared store.
        settings: Further fields of `ExchangeConfig`.
    """
    key_directory = directory / "keys"
    old_files, ca_file = get_tls_files(key_directory), keys.authority.certificate_file
    if Path(old_files.ca_file).exists() and not filecmp.cmp(old_files.ca_file, ca_file, False):
        Path(old_files.key_file).unlink(missing_ok=True)  # Its theft may be why the root changed.
    tls = keys.authority.issue_files(key_directory, "exchange", node_id, [endpoint.host])
    key_settings = _issue_node_keys(keys, key_directory, node_id)
    if isinstance(store, MongoConfig):
        store_directory = directory / "store-keys"
        sources = map(Path, msgspec.structs.astuple(store.tls))
        copies = [_copy_private_file(source, store_directory / source.name) for source in sources]
        store = msgspec.structs.replace(store, tls=TlsFiles(*copies))
    fields = {
        "format_version": 1,
        "node_id": node_id,
        "data_directory": str(directory / "data"),
        "listen_host": endpoint.listen_host,
        "advertised_host": endpoint.host,
        "api_port": endpoint.api_port,
        "gateway_port": endpoint.gateway_port,
        **msgspec.structs.asdict(tls),
        "operator_key_hash": hash_secret(keys.operator_api_key),
        "store": msgspec.to_builtins(store),
        **settings,
        **key_settings,
    }
    # An invalid field fails here instead of in the node's process.
    for child in plan_processes(msgspec.convert(fields, ExchangeConfig))[1:]:
        if len(child.node_id) > MAX_NODE_ID_LENGTH:
            message = f"the ID {child.node_id!r} exceeds {MAX_NODE_ID_LENGTH} characters"
            raise LatticeError(ErrorCode.INVALID_REQUEST, message)
        keys.issue_signing_key(Path(child.signing_key_file), child.node_id)
    write_private_file(directory / CONFIG_FILE_NAME, msgspec.toml.encode(fields))
    (key_directory / "ca.key").unlink(missing_ok=True)  # No node keeps a root's key.
    return directory / CONFIG_FILE_NAME


def _issue_node_keys(keys: MarketKeys, key_directory: Path, node_id: str) -> dict[str, str]:
    """Write the keys that are not for TLS, and return the settings that name them."""

    def copy_key_file(name: str) -> str:
        return _copy_private_file(keys.directory / name, key_directory / name)

    copy_key_file(f"{SELLER_AUTHORITY_NAME}/ca.pem")
    keys.issue_signing_key(signing_key_file := key_directory / "signing.key", node_id)
    return {
        "ca_key_file": copy_key_file(f"{SELLER_AUTHORITY_NAME}/ca.key"),
        "derivation_key_file": copy_key_file(DERIVATION_KEY_NAME),
        "storage_key_file": copy_key_file(STORAGE_KEY_NAME),
        "signing_key_file": str(signing_key_file),
        "root_public_key": keys.root_signer.public_key.hex(),
    }


def _copy_private_file(source: Path, destination: Path) -> str:
    write_private_file(destination, source.read_bytes())
    return str(destination)
