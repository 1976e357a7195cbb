"""The steps of a fault that act on a machine's traffic, and not on one of its processes."""

import asyncio
import random
from contextlib import AbstractAsyncContextManager, nullcontext

from lattice_exchange.simulation.cluster import LocalCluster
from testing.faults.history import FaultRecord, read_clock
from testing.faults.layout import API_PORT, Layout
from testing.faults.network import build_new_connection_filter, drop_packet, intercept_packets
from testing.faults.quote_load import quote_large_task
from testing.faults.schedule import Fault, Step
from testing.faults.silent_connections import hold_silent_connections

PARTITION_ACTIONS = ("partition", "drop_outgoing", "drop_incoming")
TRAFFIC_ACTIONS = (
    *PARTITION_ACTIONS,
    *("delay", "lose_packets", "drop_connections", "silent_connections", "large_task"),
)
PACKET_LOSS_SHARE = 0.05


async def run_traffic_step(
    cluster: LocalCluster,
    layout: Layout,
    fault: Fault,
    step: Step,
    target_ids: list[str],
    peer_ids: list[str],
) -> FaultRecord | None:
    """Apply this machine's side of `step`. Return its record if the machine is a target."""
    hosts = layout.index_hosts()
    local_id = next(key for key, host in hosts.items() if host == layout.local_host)
    peer_ids = [key for key in peer_ids if key not in target_ids]
    end_time = read_clock() + step.end
    await asyncio.sleep(step.start)
    if local_id in peer_ids and step.action in ("partition", "drop_incoming"):
        async with intercept_packets([hosts[key] for key in target_ids], drop_packet):
            await asyncio.sleep(end_time - read_clock())
    if local_id not in target_ids:
        return None
    async with _apply_to_target(cluster, step, [hosts[key] for key in peer_ids]):
        start = read_clock()
        await asyncio.sleep(end_time - start)
    role, _, index = local_id.partition("-")
    is_minority = (
        role == "exchange"
        and step.action in PARTITION_ACTIONS
        and sum(key.startswith("replica") for key in peer_ids) >= 2
    )
    return FaultRecord(
        fault_id=fault.fault_id,
        kind=fault.kind,
        target=local_id,
        start=start,
        end=end_time,
        minority_node_indices=[int(index)] if is_minority else [],
    )


def _apply_to_target(
    cluster: LocalCluster, step: Step, peer_hosts: list[str]
) -> AbstractAsyncContextManager[None]:
    match step.action:
        case "partition" | "drop_outgoing":
            return intercept_packets(peer_hosts, drop_packet)
        case "delay":
            return intercept_packets(peer_hosts, lambda _: True, step.delay_seconds)
        case "lose_packets":
            return intercept_packets(peer_hosts, lambda _: random.random() >= PACKET_LOSS_SHARE)
        case "drop_connections":
            return intercept_packets(peer_hosts, build_new_connection_filter())
        case "silent_connections":
            return hold_silent_connections((peer_hosts[0], API_PORT))
        case "large_task":
            return quote_large_task(cluster)
    return nullcontext()
