"""Offline and slow sellers, replaced commitments, and the death of a server."""

import asyncio
import os
import signal
import sys
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager

import numpy as np

from benchmarks.load.runner.api_client import MarketClients
from lattice_exchange.exchange.background import run_in_background
from lattice_exchange.simulation.cluster import ClusterState, ProcessRecord, processes

# A slow seller is frozen for most of each cycle, which is longer than the presence timeout.
_FROZEN_SECONDS = 7.0
_RUNNING_SECONDS = 3.0
_DETECTION_SECONDS = 20.0


class SellerFaults:
    """Makes `faulty_share` of the sellers faulty, evenly spaced in `seller_ids`.

    Half are frozen for the whole run, and half are slow. Only the processes in `state` are
    signalled, so drivers on several machines agree on the sets and each applies its own part.
    """

    def __init__(self, state: ClusterState, seller_ids: Sequence[str], faulty_share: float) -> None:
        faulty_count = round(faulty_share * len(seller_ids))
        faulty_ids = [
            seller_ids[int((index + 0.5) * len(seller_ids) / faulty_count)]
            for index in range(faulty_count)
        ]
        self.offline_ids = frozenset(faulty_ids[::2])
        self.faulty_ids = frozenset(faulty_ids)
        self._records = [item for item in state.list_processes("seller") if item.id in faulty_ids]

    @asynccontextmanager
    async def apply_faults(self) -> AsyncIterator[None]:
        """Keep the faults in force while the context is open."""
        send_signal(self._records, signal.SIGSTOP)
        try:
            async with run_in_background(self._cycle_slow_sellers()):
                await asyncio.sleep(_DETECTION_SECONDS)
                yield
        finally:
            send_signal(self._records, signal.SIGCONT)

    async def _cycle_slow_sellers(self) -> None:
        slow_records = [record for record in self._records if record.id not in self.offline_ids]
        while True:
            await asyncio.sleep(_FROZEN_SECONDS)
            send_signal(slow_records, signal.SIGCONT)
            await asyncio.sleep(_RUNNING_SECONDS)
            send_signal(slow_records, signal.SIGSTOP)


async def list_sellers_by_popularity(clients: MarketClients) -> list[str]:
    """Return the listed sellers in a random order that is the same on every host."""
    entries = (await asyncio.to_thread(clients.operator.get_cluster_status)).sellers
    seller_ids = sorted(item.seller_id for item in entries if item.state == "listed")
    return np.random.default_rng(0).permutation(seller_ids).tolist()


async def reissue_commitment(seller: ProcessRecord) -> bool:
    """Replace a seller's commitment through its CLI, and return whether that succeeded."""
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-c", "from lattice_exchange.cli.main import main; main()"),
        *("seller", "reissue", "--config", seller.config_file),
        stdout=asyncio.subprocess.DEVNULL,
    )
    return await process.wait() == 0


async def kill_server(state: ClusterState, clients: MarketClients, role: str) -> None:
    """Send SIGKILL to the first exchange node, or to the replica that leads the store."""
    is_leader = role == "leader"
    victim = await _find_leader(state, clients) if is_leader else state.list_processes(role)[0]
    await asyncio.to_thread(processes.kill_processes, [victim])


async def pause_site(state: ClusterState, clients: MarketClients, seconds: float) -> None:
    """Pause the first third of the exchange nodes, and the replica that leads the store."""
    nodes = state.list_processes("exchange")
    await pause_processes([*nodes[: len(nodes) // 3], await _find_leader(state, clients)], seconds)


async def pause_processes(records: Sequence[ProcessRecord], seconds: float) -> None:
    """A paused server closes no connection, like one that is cut off."""
    send_signal(records, signal.SIGSTOP)
    try:
        await asyncio.sleep(seconds)
    finally:
        send_signal(records, signal.SIGCONT)


async def _find_leader(state: ClusterState, clients: MarketClients) -> ProcessRecord:
    replicas = (await asyncio.to_thread(clients.operator.get_cluster_status)).replicas
    leader = next(replica for replica in replicas if replica.state == "primary")
    port = int(leader.address.rpartition(":")[2])
    return next(x for x in state.list_processes("replica") if _is_listening(x, port))


def _is_listening(record: ProcessRecord, port: int) -> bool:
    return any(
        connection.status == "LISTEN" and connection.laddr.port == port
        for process in processes.list_live_processes([record])
        for connection in process.net_connections()
    )


def send_signal(records: Sequence[ProcessRecord], signal_number: signal.Signals) -> None:
    """Signal the process group of each running process of `records`."""
    for record in filter(processes.is_running, records):
        os.killpg(record.pid, signal_number)
