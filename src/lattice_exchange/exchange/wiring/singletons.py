"""Runs background work on one node of the market at a time."""

import asyncio
from collections.abc import Awaitable, Callable

from lattice_exchange.exchange.background import run_periodically
from lattice_exchange.exchange.wiring.core import CoreServices
from lattice_exchange.store.base import Fence

_LEASE_SECONDS = 3.0
_LEASE_RETRY_SECONDS = 0.5
# A node that gives a lease up waits until every peer has tried to take it.
_LEASE_HANDOVER_SECONDS = 2 * _LEASE_SECONDS
# With more peers, each checks a lease only once in its duration. One still notices a lapse early.
_MAX_EAGER_PEER_COUNT = 8


async def run_on_one_node(
    node: CoreServices, lease_name: str, work: Callable[[Fence], Awaitable[None]]
) -> None:
    """Compete for the lease `lease_name`, and run `work`, which returns to give the lease up."""

    async def compete_for_lease() -> None:
        if await node.leases.run_exclusively(lease_name, work, _LEASE_SECONDS):
            await asyncio.sleep(_LEASE_HANDOVER_SECONDS)
        elif node.presence.count_gateways() - 1 > _MAX_EAGER_PEER_COUNT:
            await asyncio.sleep(_LEASE_SECONDS - _LEASE_RETRY_SECONDS)

    if node.config.process_role != "buyers":  # Its parent competes instead.
        await run_periodically(compete_for_lease, _LEASE_RETRY_SECONDS)
