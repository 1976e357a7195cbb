"""Configures and starts one host's replicas, exchange nodes and parties."""

import asyncio
import json
import shutil
import time
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from benchmarks.load.market import UPLOAD_BUDGET_SETTINGS, build_market_spec
from benchmarks.load.multi_host.layout import Host
from lattice_exchange.client import OperatorClient
from lattice_exchange.exchange.market_keys import MarketKeys
from lattice_exchange.exchange.provisioning import NodeEndpoint, provision_node
from lattice_exchange.simulation.cluster import ClusterOptions, ClusterState, processes, read_state
from lattice_exchange.simulation.cluster.admission import admit_parties
from lattice_exchange.simulation.cluster.configuration import (
    REPLICA_DIRECTORY_NAME,
    add_process,
    provision_seller,
)
from lattice_exchange.simulation.cluster.options import compute_total_worker_count, get_core_count
from lattice_exchange.simulation.cluster.state import write_state
from lattice_exchange.simulation.generation import SyntheticMarket
from lattice_exchange.store.base import Store
from lattice_exchange.store.config import MongoConfig, load_store_config, open_store
from lattice_exchange.store.replication.config import ReplicaEndpoint
from lattice_exchange.store.replication.provisioning import (
    initialize_replica_set,
    provision_replica_set,
)
from testing.faults.layout import DATABASE_PORT, SUPERVISOR_PORT

_ADMISSION_BATCH_SIZE = 16
_REPLICA_CACHE_GIGABYTES = 2.0
_RETRY_SECONDS = 300.0
_POLL_INTERVAL_SECONDS = 5.0
_TASKS_PER_DAY = 1_000_000


def deploy_host(host: Host, key_directory: Path) -> None:
    """Start all of this host's processes, without waiting for its sellers to enroll."""
    layout = host.layout
    shutil.copytree(key_directory, host.directory)
    keys = MarketKeys.load_or_create(host.directory / "keys")
    state = ClusterState(
        gateway_urls=[f"wss://{node.host}:{node.gateway_port}" for node in layout.list_nodes()],
        ca_file=str(keys.authority.certificate_file),
        operator_api_key=keys.operator_api_key,
        replica_count=len(layout.replica_hosts),
    )
    _configure_nodes(host, state, keys, _configure_replica_set(host, state))
    write_state(host.directory, state)
    state = set_node_count(host, len(layout.node_hosts))
    if host.name == layout.replica_hosts[0]:
        asyncio.run(initialize_replica_set(host.directory / "store-0"))
    if (
        host.name in (*layout.seller_hosts, *layout.driver_hosts)
        and not layout.scripted_seller_count
    ):
        try:
            _add_parties(host, state, keys)
        finally:
            write_state(host.directory, state)


def set_node_count(host: Host, node_count: int) -> ClusterState:
    """Stop all but the first `node_count` nodes, and start this host's other processes."""
    state, nodes = read_state(host.directory), host.layout.list_nodes()
    state.api_urls = [f"https://{node.host}:{node.api_port}" for node in nodes[:node_count]]
    stopped_ids = {node.node_id for node in nodes[node_count:]}
    processes.stop_processes([record for record in state.processes if record.id in stopped_ids])
    for record in state.processes:
        if record.id not in stopped_ids and not processes.is_running(record):
            processes.start_process(record, None, {})
    write_state(host.directory, state)
    return state


def wait_for_sellers(state: ClusterState, timeout_seconds: float) -> bool:
    """Print the first node's count of sellers by state. Return whether all became ready in time."""
    deadline = time.monotonic() + timeout_seconds
    with create_operator_client(state) as operator:
        while True:
            status = operator.get_cluster_status()
            counts = Counter(
                "ready" if seller.quotable and not seller.pending_pilot_count else seller.state
                for seller in status.sellers
            )
            is_ready = counts.keys() <= {"ready", "rejected"}
            if is_ready or time.monotonic() > deadline:
                pilot_count = sum(seller.completed_pilot_count for seller in status.sellers)
                print(json.dumps({**counts, "solo_pilots": pilot_count}))
                return is_ready
            time.sleep(_POLL_INTERVAL_SECONDS)


def create_operator_client(state: ClusterState) -> OperatorClient:
    """Return a client of the first node. Admissions at a single node do not conflict."""
    return OperatorClient(
        state.api_urls[0],
        api_key=state.operator_api_key,
        ca_file=state.ca_file,
        retry_seconds=_RETRY_SECONDS,
    )


@asynccontextmanager
async def open_main_store(host: Host) -> AsyncIterator[Store]:
    """Connect to the ledger's replica set as a node does."""
    store = await open_store(load_store_config(host.directory / "store-0/client/store.toml"))
    try:
        yield store
    finally:
        await store.close()


def _configure_replica_set(host: Host, state: ClusterState) -> MongoConfig:
    directory, replica_hosts = host.directory / "store-0", host.layout.replica_hosts
    shutil.copytree(host.directory / REPLICA_DIRECTORY_NAME, directory)
    ports = DATABASE_PORT, SUPERVISOR_PORT
    endpoints = [ReplicaEndpoint(name, *ports) for name in replica_hosts]
    files = provision_replica_set(directory, endpoints, cache_gigabytes=_REPLICA_CACHE_GIGABYTES)
    if host.name in replica_hosts:
        index = replica_hosts.index(host.name)
        config_file = files.replica_config_files[index]
        add_process(state, "replica", directory.name, config_file, files.data_directories[index])
    return files.store_config


def _configure_nodes(host: Host, state: ClusterState, keys: MarketKeys, store: MongoConfig) -> None:
    layout = host.layout
    settings = {
        "worker_count": layout.worker_count or compute_total_worker_count(layout.seller_count),
        **layout.node_settings,
    }
    for node in layout.list_nodes():
        if node.host == host.name:
            endpoint = NodeEndpoint(node.host, node.api_port, node.gateway_port, node.host)
            domain = "site" if node.host in layout.site_hosts else node.host
            node_settings = {"failure_domain": domain, **UPLOAD_BUDGET_SETTINGS, **settings}
            config_file = provision_node(
                host.directory / node.node_id,
                node.node_id,
                endpoint,
                keys,
                store,
                node_settings,
            )
            add_process(state, "exchange", node.node_id, config_file, config_file.with_name("data"))


def _add_parties(host: Host, state: ClusterState, keys: MarketKeys) -> None:
    """Generate and admit this host's parties in batches, so that the first enroll meanwhile."""
    layout = host.layout
    spec = build_market_spec(
        layout.feature_count,
        seller_count=layout.seller_count,
        min_seller_rows=layout.seller_row_count,
        max_seller_rows=layout.max_seller_row_count or layout.seller_row_count,
        buyer_count=layout.buyer_count,
    )
    source, options = SyntheticMarket(spec), ClusterOptions(tasks_per_day=_TASKS_PER_DAY)
    source.write_reference(host.market)
    with create_operator_client(state) as operator:
        for write_party, indices in (
            (source.write_seller, host.select_indices(layout.seller_hosts, layout.seller_count)),
            (source.write_buyer, host.select_indices(layout.driver_hosts, layout.buyer_count)),
        ):
            for start in range(0, len(indices), _ADMISSION_BATCH_SIZE):
                for index in indices[start : start + _ADMISSION_BATCH_SIZE]:
                    write_party(host.market, index)
                admit_parties(operator, host.market, state, options)
                _start_new_sellers(host, state, keys)


def _start_new_sellers(host: Host, state: ClusterState, keys: MarketKeys) -> None:
    for seller_id in sorted(state.seller_api_keys.keys() - {item.id for item in state.processes}):
        settings = {
            "initial_data_file": str(host.market.get_seller_path(seller_id)),
            "enrollment_lock_directory": str(host.directory / "enrollment-locks"),
            "max_concurrent_enrollments": get_core_count(),
        }
        directory = host.directory / "sellers" / seller_id
        config_file = provision_seller(directory, seller_id, state.gateway_urls, keys, settings)
        add_process(state, "seller", seller_id, config_file, directory / "data")
        processes.start_process(state.get_process(seller_id), None, {})
