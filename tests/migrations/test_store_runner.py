"""Each migration completes once and in order, through concurrent starts and crashes."""

import asyncio

import msgspec
import pytest

from lattice_exchange.ledger.keys import HEAD_KEY
from lattice_exchange.ledger.types import LedgerHead
from lattice_exchange.migrations.store import runner
from lattice_exchange.migrations.store.migration import Migration
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.store.base import RowChanges
from lattice_exchange.store.leases import LeaseManager
from lattice_exchange.store.sqlite import SqliteStore
from testing.stores import anyio_backend

__all__ = ["anyio_backend"]
pytestmark = pytest.mark.anyio


@pytest.fixture
async def store(tmp_path):
    opened_store = await SqliteStore.open(tmp_path / "store.sqlite3")
    yield opened_store
    await opened_store.close()


def build_migration(name, calls, failure_count=0):
    async def convert_store(_):
        calls.append(name)
        await asyncio.sleep(0.01)
        if calls.count(name) <= failure_count:
            raise RuntimeError("injected crash")

    return Migration(name, convert_store)


async def test_concurrent_starts_apply_each_migration_once_and_all_wait_for_the_last(store):
    calls = []
    migrations = [build_migration(name, calls) for name in "abc"]

    async def start_node(migration_count):
        await runner.migrate_stores(store, (), migrations[:migration_count])
        return "".join(calls)

    assert await asyncio.gather(*(start_node(2) for _ in range(5))) == ["ab"] * 5
    assert await start_node(3) == "abc"
    with pytest.raises(LatticeError, match="unsupported_version"):
        await start_node(2)


async def test_start_after_a_crash_repeats_only_the_interrupted_migration(store):
    calls = []
    migrations = [build_migration("a", calls), build_migration("b", calls, failure_count=1)]
    with pytest.raises(RuntimeError, match="injected crash"):
        await runner.migrate_stores(store, (), migrations)
    assert await LeaseManager(store, "crashed node").try_acquire("migration", 0.2)

    await runner.migrate_stores(store, (), migrations)

    assert calls == ["a", "b", "b"]


async def test_buyer_conversion_runs_on_every_store_and_again_after_a_restore(store):
    converted_stores, buyer_store = [], object()

    async def convert_store(target):
        converted_stores.append(target)

    migrations = [Migration("a", convert_buyer_store=convert_store)]
    for _ in range(2):
        await runner.migrate_stores(store, [buyer_store], migrations)
    await runner.migrate_restored_buyer_store(buyer_store, migrations)

    assert converted_stores == [store, buyer_store, buyer_store]


async def test_incomplete_restore_is_not_migrated(store):
    class StartRestore:
        def list_required_keys(self, _):
            return []

        def compute_changes(self, _):
            return RowChanges({HEAD_KEY: msgspec.msgpack.encode(LedgerHead(is_restoring=True))})

    await store.run_transaction(StartRestore())
    calls = []

    with pytest.raises(LatticeError, match="incomplete restore"):
        await runner.migrate_stores(store, (), [build_migration("a", calls)])

    assert (calls, await store.get_document(runner.PROGRESS_KEY)) == ([], None)
