"""Idle sellers: their cost to the nodes, mass reconnection, and the delay to omit a frozen one."""

import argparse
import json
import os
import resource
import signal
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import psutil

from benchmarks.gateway.sessions import start_sessions
from lattice_exchange.exchange.market_keys import MarketKeys
from lattice_exchange.protocol.network.tls import TlsFiles
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.generation import MarketSpec, generate_market

TIMEOUT_SECONDS = 300.0


def admit_sellers(cluster: LocalCluster, seller_count: int) -> list[TlsFiles]:
    """Admit sellers that have no table, and return their keys."""
    authority = MarketKeys.load_or_create(cluster.state_directory / "keys").authority
    with cluster.create_operator_client() as operator, ThreadPoolExecutor(16) as pool:

        def admit_seller(index: int) -> TlsFiles:
            seller_id = f"idle-{index}"
            operator.admit_party(seller_id, "seller")
            return authority.issue_files(cluster.state_directory / seller_id, "seller", seller_id)

        return list(pool.map(admit_seller, range(seller_count)))


def measure_delay(is_done: Callable[[], bool], interval_seconds: float) -> float | None:
    """Return the seconds until `is_done` returns True, or None after `TIMEOUT_SECONDS`."""
    started_at = time.monotonic()
    while not is_done():
        if time.monotonic() - started_at > TIMEOUT_SECONDS:
            return None
        time.sleep(interval_seconds)
    return round(time.monotonic() - started_at, 1)


def measure_connection(cluster: LocalCluster, expected_count: int) -> dict:
    """Return the seconds until `expected_count` sellers are online, and the count at the end."""
    with cluster.create_operator_client(retry_seconds=TIMEOUT_SECONDS) as operator:

        def count_online() -> int:
            return sum(seller.online for seller in operator.get_cluster_status().sellers)

        seconds = measure_delay(lambda: count_online() == expected_count, interval_seconds=1)
        return {"seconds": seconds, "online": count_online()}


def measure_nodes(cluster: LocalCluster, duration_seconds: float) -> dict:
    """Return the cores and the MiB that the nodes' event loop processes use together."""
    nodes = [psutil.Process(record.pid) for record in cluster.state.list_processes("exchange")]
    start_seconds = sum(sum(node.cpu_times()[:2]) for node in nodes)
    time.sleep(duration_seconds)
    cpu_seconds = sum(sum(node.cpu_times()[:2]) for node in nodes) - start_seconds
    memory_mib = sum(node.memory_info().rss for node in nodes) // 2**20
    return {"cores": round(cpu_seconds / duration_seconds, 3), "mib": memory_mib}


def measure_freeze(cluster: LocalCluster) -> dict:
    """Freeze the one real seller, and return the seconds until each node omits it."""
    (seller,) = cluster.state.list_processes("seller")

    def wait_for_omission(api_url: str) -> float | None:
        with cluster.create_seller_client(seller.id, api_urls=[api_url]) as client:
            return measure_delay(lambda: not client.get_status().online, interval_seconds=0.1)

    os.kill(seller.pid, signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        delays = list(pool.map(wait_for_omission, cluster.state.api_urls))
    os.kill(seller.pid, signal.SIGCONT)
    return {"seconds": delays}


def restart_nodes(cluster: LocalCluster) -> None:
    """Kill all exchange nodes, and start them again."""
    for action in (cluster.kill_process, cluster.start_process):
        for record in cluster.state.list_processes("exchange"):
            action(record.id)


def run_steps(cluster: LocalCluster, seller_count: int, duration_seconds: float) -> Iterator[dict]:
    """Yield the figures of each step."""
    tls_files = admit_sellers(cluster, seller_count)
    wait_for_all = partial(measure_connection, cluster, seller_count + 1)
    yield {"no_sessions": measure_nodes(cluster, duration_seconds)}
    with start_sessions(cluster.state.gateway_urls, tls_files):
        yield {"first_connection": wait_for_all()}
        yield {"idle": measure_nodes(cluster, duration_seconds)}
        yield {"frozen_seller": measure_freeze(cluster)}
        restart_nodes(cluster)
        yield {"restart": wait_for_all()}


def main() -> None:
    """Print one JSON line for each step."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seller-count", type=int, default=4_000)
    parser.add_argument("--node-count", type=int, default=1)
    parser.add_argument("--duration-seconds", type=float, default=10)
    arguments = parser.parse_args()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    options = ClusterOptions(node_count=arguments.node_count, worker_count=1)
    with tempfile.TemporaryDirectory() as directory:
        spec = MarketSpec(seller_count=1, max_seller_rows=20_000, buyer_count=1)
        generate_market(Path(directory, "market"), spec)
        with LocalCluster(Path(directory, "market"), Path(directory, "state"), options) as cluster:
            for figures in run_steps(cluster, arguments.seller_count, arguments.duration_seconds):
                print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()
