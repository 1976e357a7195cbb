"""The configuration files of a local cluster. Existing files are never rewritten."""

import math
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from lattice_exchange.exchange.config import load_config
from lattice_exchange.exchange.market_keys import MarketKeys
from lattice_exchange.exchange.process_layout import count_buyer_processes, list_buyer_api_urls
from lattice_exchange.exchange.provisioning import (
    CONFIG_FILE_NAME,
    NodeEndpoint,
    provision_node,
    read_shared_settings,
)
from lattice_exchange.migrations.key_directory import convert_key_directory
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.config import SellerConfig, write_config
from lattice_exchange.simulation.cluster.options import (
    DEFAULT_REPLICA_COUNT,
    ClusterOptions,
    compute_cache_bytes,
    compute_total_worker_count,
    get_core_count,
)
from lattice_exchange.simulation.cluster.ports import LOOPBACK_HOST, reserve_port
from lattice_exchange.simulation.cluster.state import (
    STATE_FILE_NAME,
    ClusterState,
    ProcessRecord,
    ProcessRole,
    read_own_state,
)
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.store.archive_locations import load_archive_location
from lattice_exchange.store.config import SqliteConfig, StoreConfig
from lattice_exchange.store.replication.config import ReplicaEndpoint
from lattice_exchange.store.replication.provisioning import provision_replica_set

REPLICA_DIRECTORY_NAME = "replicas"


def configure_cluster(
    market: MarketDirectory, state_directory: Path, options: ClusterOptions
) -> ClusterState:
    """Configure each process that `market` and `options` need and the cluster does not have."""
    if options.replica_count not in (None, 1, 3):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST, f"replica_count must be 1 or 3, got {options.replica_count}"
        )
    market.validate_party_ids()
    node_config_files = list(state_directory.glob(f"exchanges/*/{CONFIG_FILE_NAME}"))
    convert_key_directory(state_directory / "keys", node_config_files)
    keys = MarketKeys.load_or_create(state_directory / "keys", node_config_files)
    state = _load_or_create_state(state_directory, keys, options)
    _add_exchange_nodes(state, state_directory, keys, options, len(market.list_seller_ids()))
    _require_same_archive(state, options)
    _add_sellers(state, state_directory, keys, options, market)
    return state


def provision_seller(
    directory: Path,
    seller_id: str,
    gateway_urls: Sequence[str],
    keys: MarketKeys,
    settings: Mapping[str, Any],
) -> Path:
    """Write a simulated seller's keys and configuration, and return the configuration file.

    A real seller runs `lattice seller join` instead, so that its key never leaves its machine.
    `settings` holds further fields of `SellerConfig`.
    """
    tls = keys.authority.issue_files(directory / "keys", "seller", seller_id)
    settings = {"uses_feature_hashes": True, **settings}
    config = SellerConfig(seller_id, tuple(gateway_urls), str(directory / "data"), tls, **settings)
    write_config(directory / CONFIG_FILE_NAME, config)
    return directory / CONFIG_FILE_NAME


def _load_or_create_state(
    state_directory: Path, keys: MarketKeys, options: ClusterOptions
) -> ClusterState:
    if not (state_directory / STATE_FILE_NAME).exists():
        return ClusterState(
            ca_file=str(keys.authority.certificate_file),
            operator_api_key=keys.operator_api_key,
            replica_count=options.replica_count or DEFAULT_REPLICA_COUNT,
        )
    state = read_own_state(state_directory)
    if options.replica_count not in (None, state.replica_count):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"{state_directory} was created with replica_count={state.replica_count}, "
            f"got {options.replica_count}",
        )
    return state


def _configure_store(state: ClusterState, state_directory: Path) -> StoreConfig:
    if nodes := state.list_processes("exchange"):
        return load_config(Path(nodes[0].config_file)).store
    if state.replica_count == 1:
        (state_directory / "store").mkdir(exist_ok=True, mode=0o700)
        return SqliteConfig(str(state_directory / "store" / "lattice.sqlite3"))
    endpoints = [
        ReplicaEndpoint(LOOPBACK_HOST, reserve_port(), reserve_port(), reserve_port())
        for _ in range(state.replica_count)
    ]
    files = provision_replica_set(state_directory / REPLICA_DIRECTORY_NAME, endpoints)
    for index, config_file in enumerate(files.replica_config_files):
        data_directory = files.data_directories[index]
        add_process(state, "replica", f"replica-{index}", config_file, data_directory)
    return files.store_config


def _add_exchange_nodes(
    state: ClusterState,
    state_directory: Path,
    keys: MarketKeys,
    options: ClusterOptions,
    seller_count: int,
) -> None:
    total_worker_count = compute_total_worker_count(seller_count)
    existing_count = len(state.list_processes("exchange"))
    node_count = options.node_count or existing_count or 1
    worker_count = options.worker_count or math.ceil(total_worker_count / node_count)
    settings = {
        "worker_count": worker_count,
        "result_cache_bytes_per_worker": compute_cache_bytes(seller_count),
        **read_shared_settings(Path(node.config_file) for node in state.list_processes("exchange")),
        **options.exchange_settings,
    }
    if existing_count == 0 and state.replica_count > 1:
        settings.setdefault("archive", str(state_directory / "archive"))
    store = _configure_store(state, state_directory)
    for index in range(existing_count, node_count):
        node_id = f"exchange-{index}"
        endpoint = NodeEndpoint(LOOPBACK_HOST, reserve_port(), reserve_port(), LOOPBACK_HOST)
        directory = state_directory / "exchanges" / node_id
        # Like each replica, each node of a replicated cluster stands for a machine.
        domain = {"failure_domain": node_id} if state.replica_count > 1 else {}
        process_count = options.buyer_process_count
        if process_count is None:
            process_count = count_buyer_processes(worker_count)
        node_settings = domain | settings
        if process_count:
            ports = [(reserve_port(), reserve_port()) for _ in range(process_count)]
            node_settings["buyer_process_ports"] = ports
        config_file = provision_node(directory, node_id, endpoint, keys, store, node_settings)
        config = load_config(config_file)
        # The first URLs are those of the nodes, in the order of `processes`.
        state.api_urls.insert(index, config.api_url)
        state.api_urls += list_buyer_api_urls(config)[1:]
        state.gateway_urls.append(config.gateway_url)
        add_process(state, "exchange", node_id, config_file, Path(config.data_directory))


def _require_same_archive(state: ClusterState, options: ClusterOptions) -> None:
    config_file = Path(state.list_processes("exchange")[0].config_file)
    location = load_archive_location(config_file)
    if (requested := options.exchange_settings.get("archive")) and requested != location:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"the cluster was created with archive={location!r}, got {requested!r}; "
            f"set `archive` in {config_file} and the other nodes' files",
        )


def _add_sellers(
    state: ClusterState,
    state_directory: Path,
    keys: MarketKeys,
    options: ClusterOptions,
    market: MarketDirectory,
) -> None:
    existing_ids = {process.id for process in state.list_processes("seller")}
    for index, seller_id in enumerate(market.list_seller_ids()):
        if seller_id in existing_ids:
            continue
        settings = {
            "initial_data_file": str(market.get_seller_path(seller_id)),
            "enrollment_lock_directory": str(state_directory / "enrollment-locks"),
            "max_concurrent_enrollments": get_core_count(),
            **options.seller_settings,
        }
        offset = index % len(state.gateway_urls)
        gateway_urls = state.gateway_urls[offset:] + state.gateway_urls[:offset]
        directory = state_directory / "sellers" / seller_id
        config_file = provision_seller(directory, seller_id, gateway_urls, keys, settings)
        add_process(state, "seller", seller_id, config_file, directory / "data")


def add_process(
    state: ClusterState,
    role: ProcessRole,
    process_id: str,
    config_file: Path,
    data_directory: Path | str,
) -> None:
    """Add a process that has not started to `state`."""
    record = ProcessRecord(
        role=role,
        id=process_id,
        data_directory=str(data_directory),
        config_file=str(config_file),
        log_file=str(config_file.with_name(f"{process_id}.log")),
    )
    state.processes.append(record)
