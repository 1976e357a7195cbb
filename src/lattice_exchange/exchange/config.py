"""Configuration of an exchange node, read from a TOML file."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from lattice_exchange.exchange.market_config import MarketConfig
from lattice_exchange.migrations.node_config import RETIRED_SETTING_NAMES
from lattice_exchange.protocol.api import MAX_TASK_BYTES, Identifier
from lattice_exchange.protocol.config_files import read_config_file
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.archive_locations import resolve_location
from lattice_exchange.store.config import StoreConfig, resolve_store_path

Port = Annotated[int, msgspec.Meta(ge=1, le=65_535)]
PositiveInt = Annotated[int, msgspec.Meta(ge=1)]
PositiveFloat = Annotated[float, msgspec.Meta(gt=0)]
ProcessRole = Literal["all", "sellers", "buyers"]

DEFAULT_CACHE_BYTES = 128 * 2**20

DEFAULT_ARCHIVE_WAIT_SECONDS = 5.0


class ExchangeConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """One exchange node. All nodes share the store, the derivation key and the operator key.

    Attributes:
        data_directory: Holds this node's caches. They save time after a restart, and nothing else.
        failure_domain: Names the machine or site whose nodes can fail together. A task's standby
            is in another one. By default each node has its own.
        advertised_host: The name under which clients and other nodes reach this node.
        ca_key_file: Signs the certificates of sellers. The gateway trusts the `ca.pem` beside it.
        signing_key_file: This node's own key. A rotation replaces the file.
        root_public_key: In hexadecimal, the key that has certified it. By default it is the root.
        derivation_key_file: The secret that all nodes share. By default `signing_key_file`.
        storage_key_file: Wraps the keys of all objects, and never changes. By default the key is
            derived from `derivation_key_file`.
        certificate_file: Presented on the API and gateway ports, and to other nodes.
        operator_key_hash: `api_keys.hash_secret` of the operator's API key.
        buyer_stores: Obsolete. Only the migration that empties them into `store` reads them.
        archive: `s3://BUCKET/PREFIX` or a directory. One of the nodes that reach it writes it.
        archive_wait_seconds: With `archive`, how long a receipt or transfer waits for the archive
            before it gets `outcome_unknown`. 0 means the default.
        worker_count: Valuation processes; each uses at most one core.
        buyer_process_ports: For each child process that serves buyers, an API port and a port for
            the other nodes. See `process_layout`. After a change, repeat `lattice exchange init`.
        process_role: Whom this process serves. Only `process_layout` sets it.
        result_cache_bytes_per_worker: Shared memory for intermediate results of valuations. It is
            allocated at start-up, with a quarter as much for sellers' synthetic tables.
        profile_cache_bytes: Disk space for sellers' profiles, of which each takes about 0.5 MB at
            768 features and 8 classes. Others are fetched or built when they are needed.
        max_queue_seconds: Estimated queueing delay above which a request gets HTTP 429.
        request_timeout_seconds: Deadline of a synchronous quote or ranking.
        slow_request_seconds: The trace of a request that takes this long is kept on disk.
        trace_endpoint: The OTLP/HTTP URL of a collector, such as `http://HOST:4318/v1/traces`.
        max_connection_count: Open API connections, above which idle ones are closed.
        max_upload_bytes: Limits one request's body.
        max_task_bytes: Limits the features of a task as float32, and its files in the console.
        task_lifetime_seconds: Time from the creation of a task to its expiry, unless it is sold.
        unsold_quote_retention_seconds: Time from the expiry of an unsold quote to its purge.
    """

    format_version: int = 1
    node_id: Identifier
    data_directory: str
    failure_domain: Identifier | None = None
    listen_host: str = "127.0.0.1"
    advertised_host: str = "127.0.0.1"
    api_port: Port = 8443
    gateway_port: Port = 8444
    ca_file: str
    ca_key_file: str
    certificate_file: str
    key_file: str
    signing_key_file: str
    root_public_key: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")] | None = None
    derivation_key_file: str | None = None
    storage_key_file: str | None = None
    operator_key_hash: str
    store: StoreConfig
    buyer_stores: dict[Identifier, StoreConfig] = {}
    archive: str | None = None
    archive_wait_seconds: Annotated[float, msgspec.Meta(ge=0)] = DEFAULT_ARCHIVE_WAIT_SECONDS
    market: MarketConfig = MarketConfig()
    worker_count: PositiveInt = 2
    buyer_process_ports: tuple[tuple[Port, Port], ...] = ()
    process_role: ProcessRole = "all"
    result_cache_bytes_per_worker: Annotated[int, msgspec.Meta(ge=2**20)] = DEFAULT_CACHE_BYTES
    profile_cache_bytes: PositiveInt = 4_000_000_000
    max_queue_seconds: PositiveFloat = 2.5
    request_timeout_seconds: PositiveFloat = 120.0
    slow_request_seconds: PositiveFloat = 1.0
    trace_endpoint: Annotated[str, msgspec.Meta(pattern=r"\Ahttps?://\S+\Z")] | None = None
    max_connection_count: PositiveInt = 8_192
    max_upload_bytes: PositiveInt = 256 * 2**20
    max_task_bytes: Annotated[int, msgspec.Meta(ge=1, le=MAX_TASK_BYTES)] = MAX_TASK_BYTES
    task_lifetime_seconds: PositiveFloat = 30 * 86_400.0
    unsold_quote_retention_seconds: PositiveFloat = 3_600.0

    @property
    def api_url(self) -> str:
        """The base URL of this node's HTTP API."""
        return f"https://{self.advertised_host}:{self.api_port}"

    @property
    def gateway_url(self) -> str:
        """The URL that sellers and other nodes dial."""
        return f"wss://{self.advertised_host}:{self.gateway_port}"


def load_config(config_file: Path) -> ExchangeConfig:
    """Read `config_file`. Its relative paths, also those of stores, are relative to it."""
    config = read_config_file(config_file, ExchangeConfig, RETIRED_SETTING_NAMES)
    if config.process_role != "all":
        message = f"{config_file} must not set process_role; set buyer_process_ports instead"
        raise LatticeError(ErrorCode.INVALID_FILE, message)
    paths = {
        name: str(config_file.absolute().parent / value)
        for name, value in msgspec.structs.asdict(config).items()
        if name.endswith(("_file", "_directory")) and value is not None
    }
    buyer_stores = {
        name: resolve_store_path(config_file, store) for name, store in config.buyer_stores.items()
    }
    store = resolve_store_path(config_file, config.store)
    archive = config.archive and resolve_location(config.archive, config_file.parent)
    return msgspec.structs.replace(
        config,
        **paths,
        store=store,
        buyer_stores=buyer_stores,
        archive=archive or None,
        archive_wait_seconds=config.archive_wait_seconds or DEFAULT_ARCHIVE_WAIT_SECONDS,
    )


def find_node_config(config_file: Path) -> ExchangeConfig | None:
    """Like `load_config`, but return None for a file that only has the store's settings."""
    is_node = "data_directory" in read_config_file(config_file, dict[str, object])
    return load_config(config_file) if is_node else None
