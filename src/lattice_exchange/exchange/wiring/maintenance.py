"""The upkeep of the store, which one node does for the market."""

import asyncio

from lattice_exchange.exchange.background import run_periodically
from lattice_exchange.exchange.parties.transfer_log import reconcile_transfer_log
from lattice_exchange.exchange.settlement import suspensions
from lattice_exchange.exchange.tasks.group_upkeep import REPAIR_INTERVAL_SECONDS
from lattice_exchange.exchange.training import reservations, runner
from lattice_exchange.exchange.wiring.settlement import SettlementServices
from lattice_exchange.ledger.keys import HEAD_KEY
from lattice_exchange.store import leases
from lattice_exchange.store.base import Document, Fence, Store
from lattice_exchange.store.groups.collection import COLLECTION_INTERVAL_SECONDS

_PURGE_INTERVAL_SECONDS = 10.0


async def run_maintenance(node: SettlementServices, _: Fence) -> None:
    """Complete the operator's changes, end reservations and purge, until cancelled."""

    logged_head: Document | None = None

    async def release_reservations() -> None:
        await reservations.release_reservations(node.store, node.ledger, node.router)

    async def log_transfers() -> None:
        nonlocal logged_head
        if (head := await node.store.get_monotonic(HEAD_KEY)) != logged_head:
            await reconcile_transfer_log(node.store, node.directory)
            logged_head = head

    reconcile = node.suspensions.reconcile_suspensions
    await asyncio.gather(
        run_periodically(reconcile, suspensions.RECONCILE_INTERVAL_SECONDS),
        run_periodically(release_reservations, reservations.RELEASE_INTERVAL_SECONDS),
        run_periodically(log_transfers, suspensions.RECONCILE_INTERVAL_SECONDS),
        run_periodically(
            node.withdrawals.reconcile_approvals, suspensions.RECONCILE_INTERVAL_SECONDS
        ),
        run_periodically(node.runner.delete_ended_jobs, runner.SWEEP_INTERVAL_SECONDS),
        run_periodically(node.group_upkeep.collect_groups, COLLECTION_INTERVAL_SECONDS),
        run_periodically(node.group_upkeep.repair_groups, REPAIR_INTERVAL_SECONDS),
        run_periodically(node.leases.delete_abandoned_leases, leases.SWEEP_INTERVAL_SECONDS),
        _run_purges(node.store),
    )


async def _run_purges(store: Store) -> None:
    async def purge_expired_documents() -> None:
        await store.purge_expired(await store.read_purge_time())

    await run_periodically(purge_expired_documents, _PURGE_INTERVAL_SECONDS)
