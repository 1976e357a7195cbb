"""Memory, CPU use and restart time of listed seller nodes that have no work."""

import argparse
import statistics
import tempfile
import time
from pathlib import Path

import psutil

from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.generation import MarketSpec, generate_market

_MIB = 2**20


def measure_idle_nodes(cluster: LocalCluster, duration_seconds: float) -> None:
    nodes = [psutil.Process(record.pid) for record in cluster.state.list_processes("seller")]
    while any(node.children() for node in nodes):
        time.sleep(1)
    initial_seconds = sum(sum(node.cpu_times()[:2]) for node in nodes)
    time.sleep(duration_seconds)
    cpu_seconds = sum(sum(node.cpu_times()[:2]) for node in nodes) - initial_seconds
    memories = [node.memory_full_info() for node in nodes]
    print(f"largest resident memory: {max(memory.rss for memory in memories) / _MIB:.1f} MiB")
    print(f"largest private memory: {max(memory.uss for memory in memories) / _MIB:.1f} MiB")
    print(f"mean CPU use: {cpu_seconds / duration_seconds / len(nodes):.3%} of a core")


def measure_restart(cluster: LocalCluster, seller_id: str) -> float:
    """Return the seconds from starting a killed node to its connection."""
    log_file = Path(cluster.state.get_process(seller_id).log_file)
    cluster.kill_process(seller_id)
    connection_count, start_time = log_file.read_text().count("connected to"), time.perf_counter()
    cluster.start_process(seller_id)
    while log_file.read_text().count("connected to") == connection_count:
        time.sleep(0.005)
    return time.perf_counter() - start_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seller-count", type=int, default=4)
    parser.add_argument("--duration-seconds", type=float, default=60)
    arguments = parser.parse_args()
    spec = MarketSpec(seller_count=arguments.seller_count, max_seller_rows=50_000, buyer_count=1)
    options = ClusterOptions(replica_count=1, node_count=1, worker_count=1)
    with tempfile.TemporaryDirectory() as directory:
        generate_market(Path(directory, "market"), spec)
        with LocalCluster(Path(directory, "market"), Path(directory, "state"), options) as cluster:
            measure_idle_nodes(cluster, arguments.duration_seconds)
            seconds = [measure_restart(cluster, name) for name in cluster.market.list_seller_ids()]
    print(f"restart: median {statistics.median(seconds):.2f} s, longest {max(seconds):.2f} s")


if __name__ == "__main__":
    main()
