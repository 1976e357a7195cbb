"""Creation of a market's keys, and of a self-contained directory for each exchange node."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple, Self

import msgspec

from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.parties.api_keys import generate_secret, hash_secret
from lattice_exchange.protocol.certificates import CertificateAuthority
from lattice_exchange.protocol.config_files import read_config_file
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.signatures import generate_signing_key_pem
from lattice_exchange.protocol.tls import TlsFiles
from lattice_exchange.store.archive.locations import load_archive_location
from lattice_exchange.store.config import MongoConfig, StoreConfig, load_buyer_store_configs

CONFIG_FILE_NAME = "config.toml"
_MIN_OPERATOR_KEY_LENGTH = 32
# Each node has a copy of these.
_SHARED_KEY_FILE_NAMES = ("ca.key", "signing.key")
_SHARED_SETTING_NAMES = (
    "archive",
    "archive_wait_seconds",
    "buyer_stores",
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


@dataclass(frozen=True)
class MarketKeys:
    """The secrets that all nodes of a market derive from, stored in one directory."""

    directory: Path
    authority: CertificateAuthority
    operator_api_key: str

    @classmethod
    def load_or_create(cls, directory: Path, node_config_files: Iterable[Path] = ()) -> Self:
        """Read the keys in `directory`. They are generated only for a market without nodes.

        Raises:
            LatticeError: A key is absent, or differs from that of one of `node_config_files`.
        """
        for config_file in node_config_files:
            _require_node_keys(directory, config_file)
        authority = CertificateAuthority.load_or_create(directory)
        if not (directory / "signing.key").exists():
            write_private_file(directory / "signing.key", generate_signing_key_pem())
        operator_key_file = directory / "operator-api-key"
        if not operator_key_file.exists():
            write_private_file(operator_key_file, generate_secret("lxk").encode())
        return cls(directory, authority, _read_operator_key(operator_key_file))


def read_shared_settings(node_config_files: Iterable[Path]) -> dict[str, object]:
    """Return the first node's settings that apply to the whole market, for an added node."""
    if (config_file := min(node_config_files, default=None)) is None:
        return {}
    settings = read_config_file(config_file, dict[str, object])
    if buyer_stores := load_buyer_store_configs(config_file):  # It resolves relative paths.
        settings["buyer_stores"] = msgspec.to_builtins(buyer_stores)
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
    tls = keys.authority.issue_files(key_directory, "exchange", node_id, [endpoint.host])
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
        "ca_key_file": _copy_private_file(keys.directory / "ca.key", key_directory / "ca.key"),
        "signing_key_file": _copy_private_file(
            keys.directory / "signing.key", key_directory / "signing.key"
        ),
        "operator_key_hash": hash_secret(keys.operator_api_key),
        "store": msgspec.to_builtins(store),
        **settings,
    }
    msgspec.convert(fields, ExchangeConfig)  # Fails here instead of in the node's process.
    write_private_file(directory / CONFIG_FILE_NAME, msgspec.toml.encode(fields))
    return directory / CONFIG_FILE_NAME


def _require_node_keys(directory: Path, config_file: Path) -> None:
    for name in (*_SHARED_KEY_FILE_NAMES, "operator-api-key"):
        key_file, node_file = directory / name, config_file.parent / "keys" / name
        if not key_file.exists():
            problem = f"does not exist, but {config_file} was created from it"
        elif node_file.exists() and node_file.read_text().split() != key_file.read_text().split():
            problem = f"differs from {node_file}"
        else:
            continue
        raise LatticeError(
            ErrorCode.INVALID_FILE,
            f"{key_file} {problem}; copy the market's keys to {directory}. Nothing was changed",
        )
    key_file = directory / "operator-api-key"
    key_hash = hash_secret(_read_operator_key(key_file))
    if read_config_file(config_file, dict[str, object]).get("operator_key_hash") != key_hash:
        raise LatticeError(
            ErrorCode.INVALID_FILE,
            f"{config_file} does not accept the key in {key_file}. Restore that file, or set "
            f'operator_key_hash = "{key_hash}" on every node. Nothing was changed',
        )


def _read_operator_key(key_file: Path) -> str:
    if len(api_key := key_file.read_text().strip()) < _MIN_OPERATOR_KEY_LENGTH:
        raise LatticeError(
            ErrorCode.INVALID_FILE,
            f"{key_file} must hold a random key of at least {_MIN_OPERATOR_KEY_LENGTH} characters",
        )
    return api_key


def _copy_private_file(source: Path, destination: Path) -> str:
    write_private_file(destination, source.read_bytes())
    return str(destination)
