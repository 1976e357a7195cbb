"""Runs one host's share of a market that spans many machines (docs/scaling.md).

Every host runs `start` with the same host lists. A host may have any of the roles: one replica, one
exchange node, every n-th seller, and the tables and keys of every n-th buyer. Run again with more
or fewer `--node-hosts`, it starts or stops nodes. Sellers keep the list of the first run.
"""

import argparse
import asyncio
import json
import shutil
import signal
import time
from collections import Counter
from contextlib import closing
from pathlib import Path

from benchmarks.load.api_client import MarketClients
from benchmarks.load.faults import SellerFaults, list_sellers_by_popularity
from lattice_exchange.client import OperatorClient
from lattice_exchange.exchange.provisioning import MarketKeys, NodeEndpoint, provision_node
from lattice_exchange.simulation.cluster import ClusterOptions, ClusterState, processes, read_state
from lattice_exchange.simulation.cluster.admission import admit_parties
from lattice_exchange.simulation.cluster.configuration import (
    REPLICA_DIRECTORY_NAME,
    add_process,
    provision_seller,
)
from lattice_exchange.simulation.cluster.options import compute_total_worker_count, get_core_count
from lattice_exchange.simulation.cluster.state import STATE_FILE_NAME, write_state
from lattice_exchange.simulation.generation import MarketSpec, SyntheticMarket
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.store.replication.config import ReplicaEndpoint
from lattice_exchange.store.replication.provisioning import (
    initialize_replica_set,
    provision_replica_set,
)
from testing.faults.deployment import (
    API_PORT,
    DATABASE_PORT,
    GATEWAY_PORT,
    SUPERVISOR_PORT,
    create_shared_keys,
)

_ADMISSION_BATCH_SIZE = 6
_REPLICA_CACHE_GIGABYTES = 2.0
_RETRY_SECONDS = 300.0
_POLL_INTERVAL_SECONDS = 2.0


def parse_arguments() -> argparse.Namespace:
    """Read the command line, which differs between hosts only in `--host`."""
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    keys = commands.add_parser("keys", help="create the keys that every host needs a copy of")
    keys.add_argument("--keys", type=Path, required=True)
    wait = commands.add_parser("wait", help="wait until all sellers are quotable and piloted")
    wait.add_argument("--state", type=Path, required=True)
    wait.add_argument("--timeout-seconds", type=float, default=600)
    faults = commands.add_parser("faults", help="keep sellers offline or slow until SIGTERM")
    faults.add_argument("--state", type=Path, required=True)
    faults.add_argument("--faulty-share", type=float, default=0.05)
    add = commands.add_parser("start", help="start or reconfigure this host").add_argument
    add("--host", required=True, help="this machine's name in the lists")
    for role in ("replica", "node", "seller", "buyer"):
        add(f"--{role}-hosts", nargs="+", required=True)
    add("--keys", type=Path, required=True)
    add("--market", type=Path, required=True, help="receives this host's tables")
    add("--state", type=Path, required=True, help="receives this host's cluster.json")
    add("--sellers", type=int, default=4_000)
    add("--seller-rows", type=int, default=20_000)
    add("--buyers", type=int, default=600)
    return parser.parse_args()


def select_indices(host: str, hosts: list[str], count: int) -> range:
    """Return the indices, of `count` parties spread over `hosts`, that belong to `host`."""
    return range(hosts.index(host), count, len(hosts)) if host in hosts else range(0)


def add_parties(
    arguments: argparse.Namespace, state: ClusterState, market: MarketDirectory
) -> None:
    """Generate and admit this host's parties in batches, so that the first enroll meanwhile."""
    spec = MarketSpec(
        seller_count=arguments.sellers,
        min_seller_rows=arguments.seller_rows,
        max_seller_rows=arguments.seller_rows,
        buyer_count=arguments.buyers,
    )
    source = SyntheticMarket(spec)
    source.write_reference(market)
    # Admissions are totally ordered, so a single node takes them without conflicts.
    with _connect_to_node(state, state.api_urls[0]) as operator:
        for write_party, hosts, count in (
            (source.write_seller, arguments.seller_hosts, arguments.sellers),
            (source.write_buyer, arguments.buyer_hosts, arguments.buyers),
        ):
            indices = select_indices(arguments.host, hosts, count)
            for start in range(0, len(indices), _ADMISSION_BATCH_SIZE):
                for index in indices[start : start + _ADMISSION_BATCH_SIZE]:
                    write_party(market, index)
                admit_parties(operator, market, state, ClusterOptions())
                start_sellers(arguments, state, market)


def create_state(arguments: argparse.Namespace) -> ClusterState:
    """Copy the shared keys into `--state`, and return a state without processes."""
    shutil.copytree(arguments.keys, arguments.state)
    keys = MarketKeys.load_or_create(arguments.state / "keys")
    return ClusterState(
        ca_file=str(keys.authority.certificate_file),
        operator_api_key=keys.operator_api_key,
        replica_count=len(arguments.replica_hosts),
    )


def configure_servers(arguments: argparse.Namespace, state: ClusterState) -> None:
    """Add this host's replica and exchange node to `state`, if it has them and `state` does not."""
    directory, host = arguments.state, arguments.host
    needs_replica = host in arguments.replica_hosts and not state.list_processes("replica")
    needs_node = host in arguments.node_hosts and not state.list_processes("exchange")
    if not (needs_replica or needs_node):
        return
    endpoints = [
        ReplicaEndpoint(x, DATABASE_PORT, SUPERVISOR_PORT) for x in arguments.replica_hosts
    ]
    files = provision_replica_set(
        directory / REPLICA_DIRECTORY_NAME, endpoints, cache_gigabytes=_REPLICA_CACHE_GIGABYTES
    )
    if needs_replica:
        index = arguments.replica_hosts.index(host)
        config_file = files.replica_config_files[index]
        add_process(state, "replica", "replica", config_file, files.data_directories[index])
    if needs_node:
        node_id = f"exchange-{arguments.node_hosts.index(host)}"
        config_file = provision_node(
            directory / "exchange",
            node_id,
            NodeEndpoint(host, API_PORT, GATEWAY_PORT, listen_host=host),
            MarketKeys.load_or_create(directory / "keys"),
            files.store_config,
            {"worker_count": compute_total_worker_count(arguments.sellers)},
        )
        add_process(state, "exchange", node_id, config_file, config_file.with_name("data"))


def start_sellers(
    arguments: argparse.Namespace, state: ClusterState, market: MarketDirectory
) -> None:
    """Start the sellers that `state` lacks. They dial other hosts, so as to use the network."""
    keys = MarketKeys.load_or_create(arguments.state / "keys")
    hosts = [host for host in arguments.node_hosts if host != arguments.host] or [arguments.host]
    urls = [f"wss://{host}:{GATEWAY_PORT}" for host in hosts]
    started_ids = {record.id for record in state.processes}
    for index, seller_id in enumerate(market.list_seller_ids()):
        if seller_id in started_ids:
            continue
        settings = {
            "initial_data_file": str(market.get_seller_path(seller_id)),
            "enrollment_lock_directory": str(arguments.state / "enrollment-locks"),
            "max_concurrent_enrollments": get_core_count(),
        }
        offset = (index + arguments.seller_hosts.index(arguments.host)) % len(urls)
        directory = arguments.state / "sellers" / seller_id
        gateway_urls = urls[offset:] + urls[:offset]
        config_file = provision_seller(directory, seller_id, gateway_urls, keys, settings)
        add_process(state, "seller", seller_id, config_file, directory / "data")
    _start_missing_processes(state)


def start_host(arguments: argparse.Namespace) -> None:
    """Start this host's processes, without waiting for its sellers to enroll."""
    arguments.state, market = arguments.state.resolve(), MarketDirectory(arguments.market.resolve())
    is_first_run = not (arguments.state / STATE_FILE_NAME).exists()
    state = create_state(arguments) if is_first_run else read_state(arguments.state)
    configure_servers(arguments, state)
    state.api_urls = [f"https://{host}:{API_PORT}" for host in arguments.node_hosts]
    if arguments.host not in arguments.node_hosts:
        processes.stop_processes(state.list_processes("exchange"))
        state.processes = [record for record in state.processes if record.role != "exchange"]
    try:
        _start_missing_processes(state)
        if is_first_run:
            if arguments.host == arguments.replica_hosts[0]:
                asyncio.run(initialize_replica_set(arguments.state / REPLICA_DIRECTORY_NAME))
            add_parties(arguments, state, market)
    finally:
        write_state(arguments.state, state)


def wait_for_sellers(state: ClusterState, timeout_seconds: float) -> bool:
    """Print the first node's count of sellers by state. Return whether all became ready in time."""
    deadline = time.monotonic() + timeout_seconds
    with _connect_to_node(state, state.api_urls[0]) as operator:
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


async def hold_faults(state: ClusterState, faulty_share: float) -> None:
    """Apply this host's faults until SIGTERM, and print a line once the nodes should know them.

    Every driver checks for the offline sellers of all hosts. They must therefore be frozen before
    the first driver starts and until the last one ends.
    """
    is_stopped = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, is_stopped.set)
    with closing(MarketClients(state)) as clients:
        faults = SellerFaults(state, await list_sellers_by_popularity(clients), faulty_share)
    async with faults.apply_faults():
        print("faults applied", flush=True)
        await is_stopped.wait()


def main() -> None:
    """Run one command."""
    arguments = parse_arguments()
    if arguments.command == "keys":
        create_shared_keys(arguments.keys)
    elif arguments.command == "start":
        start_host(arguments)
    elif arguments.command == "faults":
        asyncio.run(hold_faults(read_state(arguments.state), arguments.faulty_share))
    elif not wait_for_sellers(read_state(arguments.state), arguments.timeout_seconds):
        raise SystemExit(1)


def _start_missing_processes(state: ClusterState) -> None:
    for record in state.processes:
        if not processes.is_running(record):
            processes.start_process(record, None, {})


def _connect_to_node(state: ClusterState, api_url: str) -> OperatorClient:
    return OperatorClient(
        api_url, api_key=state.operator_api_key, ca_file=state.ca_file, retry_seconds=_RETRY_SECONDS
    )


if __name__ == "__main__":
    main()
