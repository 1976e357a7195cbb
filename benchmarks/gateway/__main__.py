"""Hold many mutual-TLS sessions that only send heartbeats, and measure the cost to the nodes."""

import argparse
import asyncio
import random
import resource
import ssl
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
from websockets.asyncio.client import connect

from lattice_exchange.exchange.background import run_in_background
from lattice_exchange.exchange.provisioning import MarketKeys
from lattice_exchange.protocol import seller_messages as messages
from lattice_exchange.protocol.seller_channel import Channel
from lattice_exchange.protocol.tls import create_client_context
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.generation import MarketSpec, generate_market

HEARTBEAT = messages.Heartbeat(
    None, messages.Policy(), messages.Budget(4, 0.25, 0.75, 0.2, 0.75, 0.2, 3.5, 10.0, 1e-6)
)
CONCURRENT_HANDSHAKE_COUNT = 64
SELLER_ID_PREFIX = "idle-"


async def hold_session(url: str, context: ssl.SSLContext, handshakes: asyncio.Semaphore) -> None:
    """Behave like an idle seller's node, with its ping interval."""
    async with handshakes:
        connection = await connect(
            url, ssl=context, proxy=None, compression=None, ping_interval=2, ping_timeout=None
        )
    channel = Channel(connection)
    async with connection, run_in_background(channel.serve_requests(None, print)):
        welcome = await channel.send_request(messages.Hello(), messages.Welcome, timeout_seconds=60)
        await asyncio.sleep(random.random() * welcome.heartbeat_interval_seconds)
        while True:
            await channel.send_notification(HEARTBEAT)
            await asyncio.sleep(welcome.heartbeat_interval_seconds)


async def wait_for_online_count(cluster: LocalCluster, expected_count: int) -> float:
    """Return the seconds until the cluster's status shows `expected_count` idle sellers online."""
    started_at = time.monotonic()
    with cluster.create_operator_client() as operator:
        while True:
            sellers = (await asyncio.to_thread(operator.get_cluster_status)).sellers
            idle_sellers = [s for s in sellers if s.seller_id.startswith(SELLER_ID_PREFIX)]
            if sum(seller.online for seller in idle_sellers) == expected_count:
                return time.monotonic() - started_at
            await asyncio.sleep(0.5)


async def measure_nodes(cluster: LocalCluster, duration_seconds: float) -> tuple[float, float]:
    """Return the cores and the MiB that the nodes' event loop processes use together."""
    nodes = [psutil.Process(record.pid) for record in cluster.state.list_processes("exchange")]
    start_seconds = sum(sum(node.cpu_times()[:2]) for node in nodes)
    await asyncio.sleep(duration_seconds)
    cpu_seconds = sum(sum(node.cpu_times()[:2]) for node in nodes) - start_seconds
    return cpu_seconds / duration_seconds, sum(node.memory_info().rss for node in nodes) / 2**20


async def run_sessions(cluster: LocalCluster, contexts: list[ssl.SSLContext], seconds: float):
    urls, handshakes = cluster.state.gateway_urls, asyncio.Semaphore(CONCURRENT_HANDSHAKE_COUNT)
    print("no sessions: {:.2f} cores, {:.0f} MiB".format(*await measure_nodes(cluster, seconds)))
    sessions = [hold_session(urls[i % len(urls)], c, handshakes) for i, c in enumerate(contexts)]
    async with run_in_background(*sessions):
        print(f"all online after {await wait_for_online_count(cluster, len(contexts)):.1f} s")
        core_count, mebibytes = await measure_nodes(cluster, seconds)
        print(f"{len(contexts)} sessions: {core_count:.2f} cores, {mebibytes:.0f} MiB")
    print(f"all offline after {await wait_for_online_count(cluster, 0):.1f} s")


def admit_sellers(cluster: LocalCluster, seller_count: int) -> list[ssl.SSLContext]:
    authority = MarketKeys.load_or_create(cluster.state_directory / "keys").authority
    with cluster.create_operator_client() as operator, ThreadPoolExecutor(8) as pool:

        def admit_seller(index: int) -> ssl.SSLContext:
            seller_id = f"{SELLER_ID_PREFIX}{index}"
            operator.admit_party(seller_id, "seller")
            directory = cluster.state_directory / seller_id
            return create_client_context(authority.issue_files(directory, "seller", seller_id))

        return list(pool.map(admit_seller, range(seller_count)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seller-count", type=int, default=4_000)
    parser.add_argument("--node-count", type=int, default=4)
    parser.add_argument("--duration-seconds", type=float, default=20)
    arguments = parser.parse_args()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    options = ClusterOptions(node_count=arguments.node_count, worker_count=1)
    with tempfile.TemporaryDirectory() as directory:
        spec = MarketSpec(seller_count=1, max_seller_rows=20_000, buyer_count=1)
        generate_market(Path(directory, "market"), spec)
        with LocalCluster(Path(directory, "market"), Path(directory, "state"), options) as cluster:
            contexts = admit_sellers(cluster, arguments.seller_count)
            asyncio.run(run_sessions(cluster, contexts, arguments.duration_seconds))


if __name__ == "__main__":
    main()
