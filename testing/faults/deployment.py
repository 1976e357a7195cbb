"""One machine's part of a market that has each replica and exchange node on its own machine."""

import asyncio
import os
import shutil
import time
from pathlib import Path

import msgspec

from lattice_exchange.exchange.market_keys import MarketKeys
from lattice_exchange.exchange.provisioning import NodeEndpoint, provision_node
from lattice_exchange.protocol.api_operator import ClusterStatus, Quota, SettingsUpdate
from lattice_exchange.protocol.network.certificates import CertificateAuthority
from lattice_exchange.simulation.cluster import (
    ClusterState,
    LocalCluster,
    ProcessRecord,
    read_state,
)
from lattice_exchange.simulation.cluster.configuration import (
    REPLICA_DIRECTORY_NAME,
    provision_seller,
)
from lattice_exchange.simulation.cluster.options import (
    LOCAL_FREE_DELIVERIES_PER_DAY,
    LOCAL_TASKS_PER_DAY,
    get_core_count,
)
from lattice_exchange.simulation.cluster.state import write_state
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.store.replication.config import ReplicaEndpoint
from lattice_exchange.store.replication.provisioning import (
    initialize_replica_set,
    provision_replica_set,
)
from testing.faults.layout import API_PORT, DATABASE_PORT, GATEWAY_PORT, SUPERVISOR_PORT, Layout
from testing.faults.local_run import build_cluster_options

LAYOUT_FILE_NAME = "layout.json"


def create_shared_keys(directory: Path) -> None:
    """Write the certificate authorities and keys that every machine needs a copy of."""
    MarketKeys.load_or_create(directory / "keys")
    CertificateAuthority.load_or_create(directory / REPLICA_DIRECTORY_NAME / "authority")


def configure_host(
    layout: Layout, market: MarketDirectory, key_directory: Path, directory: Path
) -> None:
    """Write the configuration of this machine's processes, and a `cluster.json` that lists them."""
    host = layout.local_host
    shutil.copytree(key_directory, directory)
    (directory / LAYOUT_FILE_NAME).write_bytes(msgspec.json.encode(layout))
    keys = MarketKeys.load_or_create(directory / "keys")
    endpoints = [ReplicaEndpoint(x, DATABASE_PORT, SUPERVISOR_PORT) for x in layout.replica_hosts]
    replica_files = provision_replica_set(directory / REPLICA_DIRECTORY_NAME, endpoints)
    state = ClusterState(
        api_urls=[f"https://{name}:{API_PORT}" for name in layout.node_hosts],
        gateway_urls=[f"wss://{name}:{GATEWAY_PORT}" for name in layout.node_hosts],
        ca_file=str(keys.authority.certificate_file),
        operator_api_key=keys.operator_api_key,
        replica_count=len(endpoints),
    )
    if host in layout.replica_hosts:
        config_file = replica_files.replica_config_files[layout.replica_hosts.index(host)]
        state.processes.append(_build_record("replica", config_file))
    if host in layout.node_hosts:
        node_id = f"exchange-{layout.node_hosts.index(host)}"
        endpoint = NodeEndpoint(host, API_PORT, GATEWAY_PORT, listen_host=host)
        settings = {"worker_count": max(1, get_core_count() - 1), "failure_domain": node_id}
        config_file = provision_node(
            directory / node_id, node_id, endpoint, keys, replica_files.store_config, settings
        )
        state.processes.append(_build_record("exchange", config_file))
    for index, seller_id in enumerate(market.list_seller_ids()):
        if layout.get_seller_host(index) == host:
            settings = {"initial_data_file": str(market.get_seller_path(seller_id))}
            config_file = provision_seller(
                directory / seller_id, seller_id, state.gateway_urls, keys, settings
            )
            state.processes.append(_build_record("seller", config_file))
    write_state(directory, state)
    os.sync()  # The configuration must survive a power loss.


def open_host(market_directory: Path, state_directory: Path) -> LocalCluster:
    """Return the processes that `configure_host` assigned to this machine."""
    state = read_state(state_directory)
    options = build_cluster_options(MarketDirectory(market_directory), len(state.api_urls))
    cluster = LocalCluster(market_directory, state_directory, options)
    cluster.state = state
    return cluster


def read_layout(state_directory: Path) -> Layout:
    """Return the layout that `configure_host` was given."""
    return msgspec.json.decode((state_directory / LAYOUT_FILE_NAME).read_bytes(), type=Layout)


def open_market(cluster: LocalCluster) -> None:
    """Create the replica set, admit all parties, and wait until the first pilots have finished."""
    state, market = cluster.state, cluster.market
    asyncio.run(initialize_replica_set(cluster.state_directory / REPLICA_DIRECTORY_NAME))
    with cluster.create_operator_client(retry_seconds=120.0) as operator:
        operator.publish_schema(market.reference_path)
        quota = Quota(LOCAL_TASKS_PER_DAY, free_deliveries_per_day=LOCAL_FREE_DELIVERIES_PER_DAY)
        operator.update_settings(SettingsUpdate(default_quota=quota))
        for buyer_id in market.list_buyer_ids():
            state.buyer_api_keys[buyer_id] = operator.admit_party(buyer_id, "buyer").api_key
        for seller_id in market.list_seller_ids():
            state.seller_api_keys[seller_id] = operator.admit_party(seller_id, "seller").api_key
        write_state(cluster.state_directory, state)
        while not _has_finished_pilots(operator.get_cluster_status()):
            time.sleep(1.0)


def _has_finished_pilots(status: ClusterStatus) -> bool:
    """A random audit may already have delisted a cheating seller."""
    sellers = (seller for seller in status.sellers if seller.state != "delisted")
    return all(seller.quotable and not seller.pending_pilot_count for seller in sellers)


def _build_record(role: str, config_file: Path) -> ProcessRecord:
    return ProcessRecord(
        role=role,
        id=config_file.parent.name,
        data_directory=str(config_file.with_name("data")),
        config_file=str(config_file),
        log_file=str(config_file.with_name(f"{config_file.parent.name}.log")),
    )
