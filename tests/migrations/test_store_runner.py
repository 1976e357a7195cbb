"""Each migration completes once and in order, through concurrent starts and crashes."""

import asyncio
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest

from lattice_exchange.exchange.cluster_version import LATEST_CLUSTER_VERSION, ClusterVersion
from lattice_exchange.ledger.keys import HEAD_KEY
from lattice_exchange.ledger.types import LedgerHead
from lattice_exchange.migrations.store import runner
from lattice_exchange.migrations.store.migration import Migration
from lattice_exchange.protocol.api_operator import NodeStatus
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
        await runner.migrate_store(store, None, migrations[:migration_count])
        return "".join(calls)

    assert await asyncio.gather(*(start_node(2) for _ in range(5))) == ["ab"] * 5
    assert await start_node(3) == "abc"
    with pytest.raises(LatticeError, match="unsupported_version"):
        await start_node(2)


async def test_start_after_a_crash_repeats_only_the_interrupted_migration(store):
    calls = []
    migrations = [build_migration("a", calls), build_migration("b", calls, failure_count=1)]
    with pytest.raises(RuntimeError, match="injected crash"):
        await runner.migrate_store(store, None, migrations)
    assert await LeaseManager(store, "crashed node").try_acquire("migration", 0.2)

    await runner.migrate_store(store, None, migrations)

    assert calls == ["a", "b", "b"]


async def test_migration_waits_until_the_earlier_release_has_stopped(store):
    calls = []

    async def migrate_after_heartbeat(age_seconds):
        status = NodeStatus("old-node", "", "", 1, 0, store.read_time() - age_seconds)
        await store.put_object("node/old-node", status)
        await runner.migrate_store(store, None, [build_migration("a", calls)])

    with pytest.raises(LatticeError, match="still runs on old-node"):
        await migrate_after_heartbeat(-3600)
    assert calls == []
    await migrate_after_heartbeat(60)
    assert calls == ["a"]


async def test_incomplete_restore_is_not_migrated(store):
    class StartRestore:
        def list_required_keys(self, _):
            return []

        def compute_changes(self, _):
            return RowChanges({HEAD_KEY: msgspec.msgpack.encode(LedgerHead(is_restoring=True))})

    await store.run_transaction(StartRestore())
    calls = []

    with pytest.raises(LatticeError, match="incomplete restore"):
        await runner.migrate_store(store, None, [build_migration("a", calls)])

    assert (calls, await store.get_document(runner.PROGRESS_KEY)) == ([], None)


def test_latest_cluster_version_counts_the_migrations():
    assert len(runner.MIGRATIONS) == LATEST_CLUSTER_VERSION


@pytest.mark.parametrize("migration_count", [3, 4])
async def test_first_start_excludes_the_earlier_releases(store, migration_count):
    await runner.migrate_store(store, None, runner.MIGRATIONS[:migration_count])

    assert (await runner.migrate_store(store)).cluster_version == LATEST_CLUSTER_VERSION
    with pytest.raises(LatticeError, match="unsupported_version"):
        await runner.migrate_store(store, None, runner.MIGRATIONS[:migration_count])


def describe_node(node_id, cluster_version, latest_version):
    return NodeStatus(
        node_id, "", "", 1, 0, 0.0, cluster_version=cluster_version, latest_version=latest_version
    )


async def test_online_migration_runs_once_when_every_node_writes_its_format(store, monkeypatch):
    calls = []
    migrations = [build_migration("a", calls), replace(build_migration("b", calls), is_online=True)]
    monkeypatch.setattr(runner, "MIGRATIONS", migrations)
    old_version, *versions = (ClusterVersion(store) for _ in range(4))
    for version in (old_version, *versions):
        version.latest_version = 1 if version is old_version else 2

    async def complete_upgrade(*nodes):
        registry = SimpleNamespace(list_nodes=AsyncMock(return_value=(nodes, [])))
        await asyncio.gather(*(version.refresh_progress() for version in (old_version, *versions)))
        leases = LeaseManager(store, "node")
        await asyncio.gather(
            *(runner.complete_upgrade(store, None, leases, x, registry) for x in versions)
        )
        return "".join(calls)

    for migration_count in (1, 2, 1):  # The previous release can start again.
        await runner.migrate_store(store, None, migrations[:migration_count])
    with pytest.raises(LatticeError, match="old last ran another release"):
        await versions[0].finalize_upgrade([describe_node("old", 1, 1)], [])
    assert await complete_upgrade(describe_node("new", 1, 2)) == "a"
    assert not old_version.is_unsupported.is_set()

    await versions[0].finalize_upgrade([describe_node("new", 1, 2)], [])

    assert await complete_upgrade(describe_node("new", 2, 2), describe_node("late", 1, 2)) == "a"
    assert old_version.is_unsupported.is_set()
    with pytest.raises(LatticeError, match="unsupported_version"):
        await runner.migrate_store(store, None, migrations[:1])
    for _ in range(2):
        assert await complete_upgrade(describe_node("new", 2, 2)) == "ab"


async def test_new_store_starts_at_the_latest_version(store):
    migrations = [replace(build_migration(name, []), is_online=name == "b") for name in "ab"]

    assert (await runner.migrate_store(store, None, migrations)).completed_count == 2
