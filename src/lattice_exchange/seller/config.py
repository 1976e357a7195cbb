"""The configuration file of a seller's node."""

from collections.abc import Iterable
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta

from lattice_exchange.audit.parameters import DUPLICATE_ALLOWANCES
from lattice_exchange.protocol.config_files import read_config_file
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.gateway.message_types import Identifier
from lattice_exchange.protocol.network import proxies
from lattice_exchange.protocol.network.proxy_urls import normalize_proxy_url
from lattice_exchange.protocol.network.tls import TlsFiles

CONFIG_FORMAT_VERSION = 1

GatewayUrl = Annotated[str, Meta(pattern="^wss://")]
_PATH_FIELDS = (
    "data_directory",
    "initial_data_file",
    "enrollment_lock_directory",
    "checkpoint_file",
)


class SellerConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """How a node runs. What the clinic permits is in the node's database instead.

    Attributes:
        seller_id: The common name of the node's certificate.
        gateway_urls: `wss://host:port` of each exchange node. One is used at a time.
        data_directory: Holds the database, the ingested batches and the committed tables.
        tls: The node's key and certificates.
        initial_data_file: A labelled feature file that becomes the first batch, if there is none.
        enrollment_lock_directory: Nodes that share this directory run at most
            `max_concurrent_enrollments` ingestions or enrollments at a time.
        max_concurrent_enrollments: See `enrollment_lock_directory`.
        worker_idle_seconds: How long the subprocess that reads records outlives its last job.
        duplicate_allowance: 1.25, 2.5, 5 or 10. A higher value lets clustered records pass the
            duplicate test, and lowers the size that the exchange credits in proportion.
        checkpoint_file: A second copy of the spent budget, which must not be restored with
            `data_directory`. By default it is `data_directory` followed by `.checkpoint.json`.
        keep_sent_messages: Keep the bytes of each sent message, not only its fields and digest.
            Off by default, because a pilot sends up to 15 MB; turn it on for an outside audit
            (journal/seller-node.md).
        proxy_url: An HTTP proxy through which to reach the gateways. It overrides `HTTPS_PROXY`
            and `NO_PROXY`; the empty string selects a direct connection.
        uses_feature_hashes: Accept files without IDs, and identify each record by a hash of its
            exact features. It lets a local market run on plain files. Off by default, because an
            image that is embedded again then gets a second budget (journal/record-identity.md).
        format_version: The version of this format.
    """

    seller_id: Identifier
    gateway_urls: Annotated[tuple[GatewayUrl, ...], Meta(min_length=1)]
    data_directory: str
    tls: TlsFiles
    initial_data_file: str | None = None
    enrollment_lock_directory: str | None = None
    max_concurrent_enrollments: Annotated[int, Meta(ge=1)] = 1
    worker_idle_seconds: Annotated[float, Meta(ge=0)] = 10.0
    duplicate_allowance: float = DUPLICATE_ALLOWANCES[0]
    checkpoint_file: str | None = None
    keep_sent_messages: bool = False
    proxy_url: str | None = None
    uses_feature_hashes: bool = False
    format_version: int = CONFIG_FORMAT_VERSION

    def __post_init__(self) -> None:
        if self.duplicate_allowance not in DUPLICATE_ALLOWANCES:
            raise ValueError(f"duplicate_allowance must be one of {DUPLICATE_ALLOWANCES}")

    def find_proxy_url(self, gateway_url: str) -> str | None:
        """Return the proxy for `gateway_url`, or raise `LatticeError` if its URL is invalid."""
        url = proxies.find_proxy_url(gateway_url) if self.proxy_url is None else self.proxy_url
        return normalize_proxy_url(url) if url else None


def write_config(path: Path, config: SellerConfig) -> None:
    """Write `config` as TOML, with its version and without its other default values."""
    fields = {"format_version": config.format_version} | msgspec.to_builtins(config)
    write_private_file(path, msgspec.toml.encode(fields))


def load_config(path: Path) -> SellerConfig:
    """Read a TOML configuration file. Its relative paths start at its own directory.

    Raises:
        LatticeError: The file is missing or invalid.
    """
    if not path.exists():
        raise LatticeError(
            ErrorCode.INVALID_FILE,
            f"{path} does not exist: run `lattice seller join`, or name its file with --config",
        )
    return resolve_config_paths(read_config_file(path, SellerConfig), path.absolute().parent)


def resolve_config_paths(config: SellerConfig, directory: Path) -> SellerConfig:
    """Return `config` with its relative paths starting at `directory`."""

    def resolve_paths(struct: msgspec.Struct, names: Iterable[str]) -> dict[str, str]:
        values = {name: getattr(struct, name) for name in names}
        return {name: str(directory / value) for name, value in values.items() if value is not None}

    tls = TlsFiles(**resolve_paths(config.tls, TlsFiles.__struct_fields__))
    return msgspec.structs.replace(config, tls=tls, **resolve_paths(config, _PATH_FIELDS))
