"""Thousands of scripted sellers run their pilots at once, restart, and lose and regain gateways.

The exchange runs the real pilots on three replicas. A seller stores its checkpoint before each
update as a real one does, but computes nothing, and its listing was written without a proof.
"""

import argparse
import asyncio
import json
import os
import resource
import signal
import tempfile
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import numpy as np
import psutil

from benchmarks.gateway.listings import ListingWriter, draw_table
from benchmarks.gateway.sessions import ScriptedSession, start_sessions
from lattice_exchange.exchange.background import map_concurrently, run_in_background
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.market_keys import MarketKeys
from lattice_exchange.models.label_counts import LABEL_COUNT_SHAPE
from lattice_exchange.protocol.api_operator import AdmissionRequest, SellerStatus
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway import training_messages as training
from lattice_exchange.protocol.gateway.message_types import Message
from lattice_exchange.protocol.network.tls import TlsFiles
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster, processes
from lattice_exchange.store.base import Store
from lattice_exchange.store.config import load_store_config
from lattice_exchange.store.mongodb_store.store import MongoStore

_POLL_SECONDS = 1.0
_FREEZE_LEAD_SECONDS = 2.5
_PROBE_INTERVAL_SECONDS = 0.2
_LISTING_CONCURRENCY = 100


class PilotedSession(ScriptedSession):
    """Answers each round with the parameters that it was sent."""

    policy = messages.Policy()

    async def answer_request(self, request: Message) -> Message:
        """Return the reply to a gateway's request."""
        match request:
            case training.OpenTraining():
                return training.TrainingOpened(0.1, 20_000, 0)
            case training.TrainingRound():
                counter = self.checkpoint.counter + 1 if self.checkpoint else 1
                self.checkpoint = await self.channel.send_request(
                    messages.Checkpoint(counter, 1, ()), messages.Checkpoint, timeout_seconds=30
                )
                counts = np.ones(LABEL_COUNT_SHAPE, "<f4").tobytes()
                return training.TrainingUpdate(
                    request.parameters if request.learning_rates else counts
                )
            case training.ListPilotCopies():
                return training.PilotCopyList(())
        return messages.Acknowledgement()


async def list_sellers(cluster: LocalCluster, store: Store, seller_count: int) -> list[TlsFiles]:
    """Admit and list the sellers, and return their keys."""
    writer = ListingWriter(store, await SchemaRegistry(store, None).require_schema())

    async def list_seller(seller_id: str) -> None:
        await writer.directory.admit_party(AdmissionRequest(seller_id, "seller"))
        await writer.list_commitment(seller_id)

    seller_ids = list(map(_format_seller_id, range(seller_count)))
    await map_concurrently(list_seller, seller_ids, _LISTING_CONCURRENCY)
    await writer.ledger.close()
    authority = MarketKeys.load_or_create(cluster.state_directory / "keys").authority
    return [authority.issue_files(cluster.state_directory / x, "seller", x) for x in seller_ids]


def count_elections(cluster: LocalCluster) -> int:
    """Return the elections that the servers have logged."""
    directories = [Path(x.data_directory) for x in cluster.state.list_processes("replica")]
    return sum((x / "mongod.log").read_text().count("Election succeeded") for x in directories)


def measure_cpu_seconds(cluster: LocalCluster, role: str) -> float:
    """Return the CPU time of the live processes of `role`."""
    members = processes.list_live_processes(cluster.state.list_processes(role))
    return sum(sum(member.cpu_times()[:2]) for member in members)


@asynccontextmanager
async def measure_step(cluster: LocalCluster, store: Store, name: str) -> AsyncIterator[dict]:
    """Print the step's figures, with the latency of another client's writes meanwhile."""
    figures, latencies = {"step": name}, []

    async def probe_store() -> None:
        while True:
            start_time = time.monotonic()
            with suppress(LatticeError):
                await store.put_document("benchmark/probe", b"")
            latencies.append(time.monotonic() - start_time)
            await asyncio.sleep(_PROBE_INTERVAL_SECONDS)

    def read_totals() -> dict[str, float]:
        totals = {
            f"{x}_cpu_seconds": measure_cpu_seconds(cluster, x) for x in ("replica", "exchange")
        }
        return totals | {"elections": count_elections(cluster), "seconds": time.monotonic()}

    start_totals = read_totals()
    async with run_in_background(probe_store()):
        yield figures
    figures |= {key: round(total - start_totals[key], 1) for key, total in read_totals().items()}
    if figures["exchange_cpu_seconds"] < 0:  # The step has stopped nodes.
        del figures["exchange_cpu_seconds"]
    figures["write_p50_p99_seconds"] = np.percentile(latencies, [50, 99]).round(3).tolist()
    print(json.dumps(figures), flush=True)


async def wait_for_sellers(
    cluster: LocalCluster, is_done: Callable[[list[SellerStatus]], bool], timeout_seconds: float
) -> dict:
    """Poll the first node until `is_done` or the timeout, and summarize its last answer."""
    deadline, sellers = time.monotonic() + timeout_seconds, []
    with cluster.create_operator_client(api_urls=cluster.state.api_urls[:1]) as operator:
        while time.monotonic() < deadline and not (sellers and is_done(sellers)):
            await asyncio.sleep(_POLL_SECONDS)
            with suppress(LatticeError):
                sellers = (await asyncio.to_thread(operator.get_cluster_status)).sellers
    return {
        "quotable": sum(seller.quotable for seller in sellers),
        "pilots": sum(seller.completed_pilot_count for seller in sellers),
        "by_node": sorted(Counter(x.node_id for x in sellers if x.online).values()),
    }


async def run_steps(cluster: LocalCluster, seller_count: int, timeout_seconds: float) -> None:
    """Print one JSON line for each step."""
    nodes, urls = cluster.state.list_processes("exchange"), cluster.state.gateway_urls
    store = MongoStore(load_store_config(Path(nodes[0].config_file)), reports_health=False)
    lost_ids = [node.id for node in nodes[-max(len(nodes) // 3, 1) :]]

    def are_piloted(sellers: list[SellerStatus]) -> bool:
        return all(x.completed_pilot_count and not x.pending_pilot_count for x in sellers)

    def are_quotable(sellers: list[SellerStatus]) -> bool:
        return all(x.quotable and x.node_id not in stopped_ids for x in sellers)

    def are_balanced(sellers: list[SellerStatus]) -> bool:
        counts = Counter(seller.node_id for seller in sellers)
        return min(counts[node.id] for node in nodes) > 0.85 * seller_count / len(nodes)

    tls_files, stopped_ids = await list_sellers(cluster, store, seller_count), []
    with start_sessions(urls, tls_files, PilotedSession):
        async with measure_step(cluster, store, "pilots") as figures:
            figures |= await wait_for_sellers(cluster, are_piloted, timeout_seconds)
    await wait_for_sellers(cluster, lambda sellers: not any(x.online for x in sellers), 60)
    with start_sessions(urls, tls_files, PilotedSession) as clients:
        async with measure_step(cluster, store, "sellers_restart") as figures:
            figures |= await wait_for_sellers(cluster, are_quotable, timeout_seconds)
        await wait_for_sellers(cluster, are_piloted, 60)
        for node_id in (stopped_ids := lost_ids):
            cluster.kill_process(node_id)
        async with measure_step(cluster, store, "nodes_stop") as figures:
            figures |= await wait_for_sellers(cluster, are_quotable, timeout_seconds)
        for node_id in lost_ids:
            cluster.start_process(node_id)
        async with measure_step(cluster, store, "nodes_return") as figures:
            figures |= await wait_for_sellers(cluster, are_balanced, min(timeout_seconds, 90))
        # The nodes stop before they have noticed the silence, which is the slowest case.
        frozen_ids = {_format_seller_id(index) for index in range(0, seller_count, len(clients))}
        async with measure_step(cluster, store, "sellers_freeze_and_half_of_nodes_stop") as figures:
            os.kill(clients[0].pid, signal.SIGSTOP)
            await asyncio.sleep(_FREEZE_LEAD_SECONDS)
            await asyncio.to_thread(processes.kill_processes, nodes[len(nodes) // 2 :])
            figures |= await wait_for_sellers(
                cluster,
                lambda sellers: all(x.quotable != (x.seller_id in frozen_ids) for x in sellers),
                timeout_seconds,
            )
    await store.close()


def _format_seller_id(index: int) -> str:
    return f"s{index:05d}"


def main() -> None:
    """Run the steps on a new cluster."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seller-count", type=int, default=4_000)
    parser.add_argument("--node-count", type=int, default=12)
    parser.add_argument("--timeout-seconds", type=float, default=1_800, help="of each step")
    parser.add_argument("--replica-cores", type=int, nargs=3, help="one core for each replica")
    arguments = parser.parse_args()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    options = ClusterOptions(
        node_count=arguments.node_count,
        worker_count=1,
        exchange_settings={"market": {"random_audit_interval_seconds": 1e12}},
    )
    with tempfile.TemporaryDirectory() as directory:
        (market := Path(directory, "market")).mkdir()
        features, labels = draw_table(np.random.default_rng(0))
        np.savez(market / "reference.npz", features=features, labels=labels)
        with LocalCluster(market, Path(directory, "state"), options) as cluster:
            replicas = cluster.state.list_processes("replica")
            for record, core in zip(replicas, arguments.replica_cores or (), strict=False):
                for member in processes.list_live_processes([record]):
                    for thread in member.threads():
                        with suppress(OSError, psutil.Error):
                            os.sched_setaffinity(thread.id, {core})
            asyncio.run(run_steps(cluster, arguments.seller_count, arguments.timeout_seconds))


if __name__ == "__main__":
    main()
