"""Partitions between the processes of one machine. It needs root, and its own network namespace.

Each process runs under its own group ID, with which nftables marks the connections that it opens.
"""

import asyncio
import itertools
import subprocess
import tomllib
import zlib
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

from lattice_exchange.simulation.cluster import LocalCluster
from lattice_exchange.store.replication.config import load_replica_config
from testing.faults.history import FaultRecord, read_clock
from testing.faults.injector import Injector
from testing.faults.schedule import Fault, Step

_EXEC_SCRIPT = (
    "import os, sys; os.setgid(int(sys.argv[1])); "
    "os.execv(sys.executable, [sys.executable, *sys.argv[2:]])"
)
_TABLE = """table ip faults {
    chain marks { type filter hook output priority 0; }
    chain cuts { type filter hook input priority 0; }
}"""


def build_group_command(process_id: str, command: Sequence[str]) -> list[str]:
    """Return a `ClusterOptions.commands` entry that runs `command` under the process's group."""
    return ["-c", _EXEC_SCRIPT, str(_get_group_id(process_id)), *command]


def install_connection_marks(process_ids: Iterable[str]) -> None:
    """Call this before any process starts."""
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    rules = [
        f"add rule ip faults marks meta skgid {group_id} ct state new ct mark set {group_id}"
        for group_id in map(_get_group_id, process_ids)
    ]
    _run_nft("\n".join([_TABLE, *rules]))


class PartitionInjector(Injector):
    """Also applies `partition` steps. `all_hosts` are the other processes and the client."""

    def __init__(
        self, cluster: LocalCluster, record_fault: Callable[[FaultRecord], None], timeout: float
    ) -> None:
        super().__init__(cluster, record_fault, timeout)
        self._cut_links: list[tuple[str, str]] = []
        self._ports = {record.id: [] for record in cluster.state.list_processes()} | {"client": []}
        for record in cluster.state.list_processes("replica"):
            endpoint = load_replica_config(Path(record.config_file)).endpoint
            self._ports[record.id] = endpoint.list_ports()
        for record in cluster.state.list_processes("exchange"):
            config = tomllib.loads(Path(record.config_file).read_text())
            self._ports[record.id] = [config["api_port"], config["gateway_port"]]

    async def _run_traffic_step(self, fault: Fault, step: Step, leader_index: int | None) -> None:
        target_ids = self._select_targets(step.target, fault.draw, leader_index)
        peer_ids = list(self._ports)
        if step.peer != "all_hosts":
            peer_ids = self._select_targets(step.peer, fault.draw, leader_index)
        # The client still reaches a lost site's node in half of the faults, to test its refusals.
        spared_ids = {*target_ids, *["client"] * (step.peer == "all_hosts" and fault.draw % 2)}
        links = list(itertools.product(target_ids, set(peer_ids) - spared_ids))
        links += [link[::-1] for link in links]
        await asyncio.sleep(step.start)
        self._set_cut_links(self._cut_links + links)
        start = read_clock()
        try:
            await asyncio.sleep(step.end - step.start)
        finally:
            end, remaining_links = read_clock(), self._cut_links.copy()
            for link in links:
                remaining_links.remove(link)
            self._set_cut_links(remaining_links)
        minority_indices = [
            index
            for index, node_id in enumerate(self._node_ids)
            if sum((node_id, f"replica-{x}") in links for x in range(3)) >= 2
        ]
        for target_id in target_ids:
            is_isolated = step.peer == "all_hosts" and len(target_ids) == 1
            self._record_fault(
                FaultRecord(
                    fault_id=fault.fault_id,
                    kind=fault.kind,
                    target=target_id,
                    start=start,
                    end=end,
                    stops_replica=is_isolated and target_id.startswith("replica"),
                    stops_seller=is_isolated and target_id in self._seller_ids,
                    hits_leader=target_id == f"replica-{leader_index}",
                    minority_node_indices=minority_indices,
                )
            )

    def _set_cut_links(self, links: list[tuple[str, str]]) -> None:
        self._cut_links = links
        rules = [
            f"add rule ip faults cuts ct mark {_get_group_id(source)} meta l4proto tcp "
            f"ct original proto-dst {port} drop"
            for source, destination in set(links)
            for port in self._ports[destination]
        ]
        _run_nft("\n".join(["flush chain ip faults cuts", *rules]))


def _get_group_id(process_id: str) -> int:
    return 0 if process_id == "client" else 100_000 + zlib.crc32(process_id.encode()) % 10**9


def _run_nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True)
