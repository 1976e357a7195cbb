"""Work that has ended leaves no lease, job or state, even if its node failed to delete them."""

import asyncio
import time
from unittest.mock import patch

import pytest

from lattice_exchange.exchange.wiring import maintenance
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store import leases
from lattice_exchange.store.base import LeaseLostError, StoreError
from lattice_exchange.store.leases import LeaseManager
from lattice_exchange.store.sqlite import SqliteStore
from tests.exchange.market.harness import run_with_market
from tests.exchange.market.purchases.test_training import build_job

OUTAGE = StoreError(ErrorCode.UNAVAILABLE, "outage")
# Three rounds suffice, but the node's own sweep can restart the observation of a lease.
MAINTENANCE_ROUND_COUNT = 8


def test_only_a_lease_that_stays_unrenewed_on_a_working_store_is_deleted(tmp_path):
    async def sweep_leases(store):
        holder, now = LeaseManager(store, "holder"), 0.0
        sweeper = LeaseManager(store, "sweeper", lambda: now)
        live, dead = await holder.try_acquire("live"), await holder.try_acquire("dead")
        await sweeper.delete_abandoned_leases()
        now += leases.ABANDONMENT_SECONDS
        with patch.object(store, "scan_documents", side_effect=OUTAGE), pytest.raises(StoreError):
            await sweeper.delete_abandoned_leases()
        await sweeper.delete_abandoned_leases()
        assert len(await store.scan_documents("lease/")) == 2

        await holder.renew_lease(live)
        now += leases.ABANDONMENT_SECONDS
        await sweeper.delete_abandoned_leases()

        keys = [document.key for document in await store.scan_documents("")]
        assert [key for key in keys if "lease/" in key] == ["heartbeat-of-lease/live", "lease/live"]
        with pytest.raises(LeaseLostError):
            await holder.renew_lease(dead)

    async def run_on_new_store():
        store = await SqliteStore.open(tmp_path / "store.sqlite3")
        try:
            await sweep_leases(store)
        finally:
            await store.close()

    asyncio.run(run_on_new_store())


@run_with_market()
async def test_maintenance_deletes_what_ended_work_has_left(market):
    node, seller = market.nodes[0], await market.add_listed_seller()
    store, job = node.store, build_job([seller], 1)
    write_documents = store.write_documents

    async def refuse_deletion(puts=(), deletes=(), **options):
        if job.key in deletes or "lease/pilot/p" in deletes:
            raise OUTAGE
        return await write_documents(puts, deletes, **options)

    async def call_once(function, _):
        await function()

    await LeaseManager(store, "dead").try_acquire("delivery/finished", 1.0)
    with patch.object(store, "write_documents", refuse_deletion):
        await node.runner.run_job(await node.runner.submit_job(job))
        assert await store.get_document(job.key)

    start_time = time.monotonic()
    for round_index in range(MAINTENANCE_ROUND_COUNT):
        now = start_time + round_index * 2 * leases.ABANDONMENT_SECONDS
        with (
            patch.object(maintenance, "run_periodically", call_once),
            patch.object(node.leases, "_clock", return_value=now),
        ):
            await maintenance.run_maintenance(node, None)

    keys = [job.key, "pilot/state/p", "lease/pilot/p", "lease/delivery/finished"]
    assert list(await store.get_many(keys)) == []
