"""What idle nodes cost the replicas, and how soon a change of presence reaches all of them.

Each simulated node runs the store's side of a real node's periodic work, with its own connections
and scripted sellers. One seller's presence changes every second.
"""

import argparse
import asyncio
import json
import multiprocessing
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from threading import Barrier

import numpy as np
import uvloop

from benchmarks.ledger.quote_cost import measure_server_seconds
from lattice_exchange.exchange.background import run_in_background, run_periodically
from lattice_exchange.exchange.gateway.outages import OutageTracker
from lattice_exchange.exchange.gateway.presence import Presence, PresenceView
from lattice_exchange.exchange.gateway.presence_feed import PresenceFeed
from lattice_exchange.exchange.gateway.rosters import PUBLICATION_INTERVAL_SECONDS, RosterPublisher
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.protocol.seller_messages import Heartbeat, Policy
from lattice_exchange.protocol.training_messages import Budget
from lattice_exchange.store.base import Store
from lattice_exchange.store.config import StoreConfig, open_store
from lattice_exchange.store.leases import LeaseManager
from testing.replica_set import REPLICA_INDEXES, ReplicaSet, run_replica_set

NODES_PER_PROCESS = 5
SELLERS_PER_NODE = 200
PRESENCE_TIMEOUT_SECONDS = 4.0
MEASUREMENT_SECONDS = 10
CHANGING_SELLER_ID = "s0-0"
HEARTBEAT = Heartbeat(None, Policy(), Budget(4, 0.25, 0.75, 0.2, 0.75, 0.2, 3.5, 10.0, 1e-6))


class SimulatedNode:
    """`max_delay_seconds` is the longest time that a change of presence took to arrive."""

    def __init__(self, store: Store, index: int) -> None:
        self.store = store
        self.presence = PresenceView(f"exchange-{index}", "wss://gateway")
        self._publisher = RosterPublisher(store, self.presence, OutageTracker())
        self._feed = PresenceFeed(store, self.presence, self._publisher, PRESENCE_TIMEOUT_SECONDS)
        self.max_delay_seconds = 0.0
        self._change_time = 0.0
        for seller_index in range(SELLERS_PER_NODE):
            self.connect_seller(f"s{index}-{seller_index}")

    def connect_seller(self, seller_id: str) -> None:
        presence = Presence(
            seller_id=seller_id,
            node_id=self.presence.node_id,
            gateway_url=self.presence.gateway_url,
            connected_at=time.time(),
            heartbeat=HEARTBEAT,
        )
        self.presence.set_local(seller_id, presence)

    async def run(self) -> None:
        """Run the periodic work, at the intervals of `exchange/wiring.py`."""
        store, ledger = self.store, Ledger(self.store)
        leases = LeaseManager(store, self.presence.node_id)

        async def compete_for_lease(name: str) -> None:
            await leases.run_exclusively(name, lambda _: asyncio.Future(), duration_seconds=3.0)

        calls = [
            (Directory(store, operator_key_hash="").refresh_state, 0.5),
            (ledger.get_catalogue, 0.5),
            (EvidenceStore(store).refresh_index, 0.5),
            (partial(compete_for_lease, "payments"), 0.5),
            (partial(compete_for_lease, "suspensions"), 0.5),
            (ledger.list_undelivered_payments, 1.0),
            (partial(store.put_document, f"node/{self.presence.node_id}", bytes(200)), 2.0),
            (partial(store.scan_documents, "valuation/pending/", allow_stale=True), 2.0),
            (partial(store.purge_expired, 0.0), 10.0),
            (self._feed.monitor_peers, 1.0),
            (self._publisher.publish_roster, PUBLICATION_INTERVAL_SECONDS),
            (self._poll_presence, PUBLICATION_INTERVAL_SECONDS),
        ]
        await asyncio.gather(
            *[run_periodically(lambda call=call: call(), seconds) for call, seconds in calls]
        )

    async def _poll_presence(self) -> None:
        await self._feed.poll_rosters()
        presence = self.presence.sellers.get(CHANGING_SELLER_ID)
        if presence is not None and presence.connected_at != self._change_time:
            self._change_time = presence.connected_at
            self.max_delay_seconds = max(self.max_delay_seconds, time.time() - self._change_time)


async def run_nodes(
    config: StoreConfig, indexes: range, node_count: int, barrier: Barrier
) -> float:
    """Return the longest delay of a change. Fail unless every node ends with every seller."""
    nodes = [SimulatedNode(await open_store(config), index) for index in indexes]

    def has_all_sellers() -> bool:
        return all(len(node.presence.sellers) == node_count * SELLERS_PER_NODE for node in nodes)

    async with run_in_background(*[node.run() for node in nodes]):
        while not has_all_sellers():  # noqa: ASYNC110
            await asyncio.sleep(1)
        await asyncio.to_thread(barrier.wait)
        for node in nodes:
            node.max_delay_seconds = 0.0
        for _ in range(MEASUREMENT_SECONDS + 1):
            if 0 in indexes:
                nodes[0].connect_seller(CHANGING_SELLER_ID)
            await asyncio.sleep(1)
        if not has_all_sellers():
            raise RuntimeError(f"a node of {indexes} omits a connected seller")
    await asyncio.gather(*[node.store.close() for node in nodes])
    return max(node.max_delay_seconds for node in nodes)


def run_node_process(*arguments: object) -> float:
    return uvloop.run(run_nodes(*arguments))


def measure_nodes(replica_set: ReplicaSet, node_count: int) -> dict[str, float]:
    def read_counters() -> np.ndarray:
        sent_bytes = [replica_set.count_sent_bytes(index) for index in REPLICA_INDEXES]
        return np.array([measure_server_seconds(replica_set), sent_bytes])

    context, leader = multiprocessing.get_context("spawn"), replica_set.wait_for_primary()
    starts = range(0, node_count, NODES_PER_PROCESS)
    groups = [range(start, min(start + NODES_PER_PROCESS, node_count)) for start in starts]
    with context.Manager() as manager, ProcessPoolExecutor(len(groups), context) as pool:
        barrier = manager.Barrier(len(groups) + 1)
        delays = [
            pool.submit(run_node_process, replica_set.store_config, group, node_count, barrier)
            for group in groups
        ]
        barrier.wait()
        start_counters, start_time = read_counters(), time.monotonic()
        time.sleep(MEASUREMENT_SECONDS)
        cores, byte_rates = (read_counters() - start_counters) / (time.monotonic() - start_time)
        return {
            "primary_cores": cores[leader],
            "secondaries_cores": cores.sum() - cores[leader],
            "primary_megabytes_per_second": byte_rates[leader] / 1e6,
            "secondaries_megabytes_per_second": (byte_rates.sum() - byte_rates[leader]) / 1e6,
            "max_delay_seconds": max(delay.result() for delay in delays),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, nargs="+", default=[10, 30, 100])
    for node_count in parser.parse_args().nodes:
        with tempfile.TemporaryDirectory() as path, run_replica_set(Path(path)) as replica_set:
            figures = measure_nodes(replica_set, node_count)
        rounded = {name: round(value, 2) for name, value in figures.items()}
        print(json.dumps({"node_count": node_count, **rounded}), flush=True)


if __name__ == "__main__":
    main()
