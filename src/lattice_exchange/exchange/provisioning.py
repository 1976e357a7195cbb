"""Creation of a market's keys, and of a self-contained directory for each exchange node."""

from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple, Self

import msgspec

from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.parties.api_keys import generate_secret, hash_secret
from lattice_exchange.protocol.certificates import CertificateAuthority
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.signatures import generate_signing_key_pem
from lattice_exchange.protocol.tls import TlsFiles
from lattice_exchange.store.config import MongoConfig, StoreConfig

CONFIG_FILE_NAME = "config.toml"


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
    def load_or_create(cls, directory: Path) -> Self:
        """Read the keys in `directory`, generating those that do not exist."""
        authority = CertificateAuthority.load_or_create(directory)
        if not (directory / "signing.key").exists():
            write_private_file(directory / "signing.key", generate_signing_key_pem())
        operator_key_file = directory / "operator-api-key"
        if not operator_key_file.exists():
            write_private_file(operator_key_file, generate_secret("lxk").encode())
        return cls(directory, authority, operator_key_file.read_text().strip())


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


def _copy_private_file(source: Path, destination: Path) -> str:
    write_private_file(destination, source.read_bytes())
    return str(destination)
