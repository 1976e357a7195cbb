"""The disruptions that a period can include. Each returns the durations that it measured."""

import asyncio
import math
import shutil
import time
from collections.abc import Set

from benchmarks.load.multi_host.layout import Host, NodeAddress
from benchmarks.load.multi_host.results import read_metrics
from benchmarks.load.runner.faults import SellerFaults, pause_processes
from lattice_exchange.client import Client
from lattice_exchange.simulation.cluster import ClusterState, processes
from lattice_exchange.simulation.cluster.state import write_state

EVENTS = ("none", "replace-nodes", "restart-sellers", "lose-site", "lose-half", "recovery")

_REPLACED_NODE_SHARE = 0.1
_START_SHARE, _OUTAGE_SHARE = 0.15, 0.6
_NODE_DOWNTIME_SECONDS = 15.0
_POLL_INTERVAL_SECONDS = 1.0
_DISCONNECTION_REASONS = frozenset({"offline", "presence_unconfirmed"})


async def run_event(
    event: str, duration_seconds: float, host: Host, state: ClusterState, faults: SellerFaults
) -> dict[str, float]:
    """Do this host's part of `event`, after `_START_SHARE` of the period."""
    await asyncio.sleep(_START_SHARE * duration_seconds)
    figures = {}
    if event == "replace-nodes":
        nodes = host.layout.list_nodes()
        nodes = nodes[-math.ceil(_REPLACED_NODE_SHARE * len(nodes)) :]
        replacements = [_replace_node(state, node) for node in nodes if node.host == host.name]
        if delays := await asyncio.gather(*replacements):
            figures["first_quote_of_empty_node"] = max(delays)
    elif event == "restart-sellers":
        restart = asyncio.create_task(asyncio.to_thread(_restart_sellers, state, faults))
        if host.name == host.layout.driver_hosts[0]:
            figures = await measure_reconnection(state, faults.faulty_ids)
        await restart
    elif event == "lose-site" and host.name in host.layout.site_hosts:
        servers = [*state.list_processes("exchange"), *state.list_processes("replica")]
        await pause_processes(servers, _OUTAGE_SHARE * duration_seconds)
    elif event == "lose-half":
        nodes = host.layout.list_nodes()
        servers = [
            state.get_process(x.node_id) for x in nodes[len(nodes) // 2 :] if x.host == host.name
        ]
        await pause_processes(servers, _OUTAGE_SHARE * duration_seconds)
    write_state(host.directory, state)
    return figures


async def _replace_node(state: ClusterState, node: NodeAddress) -> float:
    """Kill `node`, start it with an empty disk, and return the seconds until its first quote."""
    record = state.get_process(node.node_id)
    await asyncio.to_thread(processes.kill_processes, [record])
    await asyncio.gather(
        asyncio.to_thread(shutil.rmtree, record.data_directory),
        asyncio.sleep(_NODE_DOWNTIME_SECONDS),
    )
    started_at = time.monotonic()
    processes.start_process(record, None, {})
    while not await asyncio.to_thread(read_metrics, state, node, "lattice_quotes_total"):  # noqa: ASYNC110
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)
    return time.monotonic() - started_at


def _restart_sellers(state: ClusterState, faults: SellerFaults) -> None:
    records = [x for x in state.list_processes("seller") if x.id not in faults.faulty_ids]
    processes.kill_processes(records)
    for record in records:
        processes.start_process(record, None, {})


async def measure_reconnection(state: ClusterState, faulty_ids: Set[str]) -> dict[str, float]:
    """Return the seconds until the catalogue has offered each healthy seller again.

    A seller counts once, because in a large market some seller is always replacing its commitment.
    The other figures tell until when each reason applied to a seller that had not returned.
    """
    started_at, api_key = time.monotonic(), next(iter(state.buyer_api_keys.values()))
    figures, absent_ids, returned_ids, has_outage_begun = {}, set(), set(), False
    with Client(state.api_urls, api_key=api_key, ca_file=state.ca_file) as client:
        while absent_ids or not has_outage_begun:
            await asyncio.sleep(_POLL_INTERVAL_SECONDS / 4)
            entries = await asyncio.to_thread(client.list_sellers)
            reasons = {
                x.seller_id: x.unavailable_reason
                for x in entries
                if x.unavailable_reason and x.seller_id not in faulty_ids
            }
            if has_outage_begun:
                returned_ids |= absent_ids - reasons.keys()
            has_outage_begun |= not _DISCONNECTION_REASONS.isdisjoint(reasons.values())
            absent_ids, seconds = reasons.keys() - returned_ids, time.monotonic() - started_at
            figures |= {f"last_{reasons[seller_id]}": seconds for seller_id in absent_ids}
    return figures | {"all_sellers_quotable": seconds}
