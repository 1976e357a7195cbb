"""A client whose copy of a log, or whose clock, disagrees with the store."""

import asyncio
from types import SimpleNamespace

import pytest
from pymongo import WriteConcern

from lattice_exchange.store import logs, purge_clock
from lattice_exchange.store.base import Put, StoreError
from lattice_exchange.store.config import SqliteConfig
from lattice_exchange.store.mongodb_store.client import (
    COLLECTION_NAME,
    DATABASE_NAME,
    REPLICA_SET_NAME,
    create_client,
)

pytestmark = pytest.mark.anyio


async def lose_document(store, store_config, key):
    """Delete `key` from every replica, as a restore does. A deletion waits only for a majority."""
    if isinstance(store_config, SqliteConfig):
        await store.delete_document(key)
        return
    options = {"replicaSet": REPLICA_SET_NAME}
    async with create_client(store_config.addresses, store_config.tls, **options) as client:
        database = client.get_database(DATABASE_NAME, write_concern=WriteConcern(w=3))
        assert (await database[COLLECTION_NAME].delete_one({"_id": key})).deleted_count == 1


@pytest.mark.parametrize("sees_shorter_log", [True, False])
async def test_follower_refuses_a_log_that_lost_its_end_and_grew_again(
    store, store_config, sees_shorter_log
):
    documents, prefix = [], f"log-{sees_shorter_log}/"
    follower = logs.LogFollower(store, prefix, documents.extend)
    await store.put_many([Put(f"{prefix}1", b"kept"), Put(f"{prefix}2", b"lost")])
    await follower.apply_all()
    await lose_document(store, store_config, f"{prefix}2")
    if sees_shorter_log:
        with pytest.raises(StoreError):
            await follower.apply_all()
    else:
        await asyncio.sleep(2.1)

    for key in (f"{prefix}2", f"{prefix}3"):
        await store.put_document(key, b"revocation")
        with pytest.raises(StoreError, match="restart this node"):
            await follower.apply_all()

    assert [document.value for document in documents] == [b"kept", b"lost"]
    await follower.close()


@pytest.mark.parametrize("store_config", ["sqlite"], indirect=True)
async def test_follower_refuses_a_sparse_log_that_lost_its_end_and_grew_again(store):
    follower = logs.LogFollower(store, "log/", lambda _: None)
    await store.put_many([Put("log/1", b"kept"), Put("log/2", b"lost")])
    await follower.apply_all()
    await store.delete_document("log/2")
    (error,) = await asyncio.gather(follower.apply_all(), return_exceptions=True)
    assert isinstance(error, StoreError)

    await store.put_document("log/5", b"later")

    try:
        with pytest.raises(StoreError):
            await follower.apply_all()
    finally:
        await follower.close()


@pytest.mark.parametrize("store_config", ["sqlite"], indirect=True)
@pytest.mark.parametrize("is_lost_during_read", [False, True])
async def test_follower_refuses_an_equal_last_value_after_a_lost_document(
    store, is_lost_during_read, monkeypatch
):
    monkeypatch.setattr(logs, "time", clock := SimpleNamespace(monotonic=lambda: 0.0))
    documents, read_log_tail = [], store.read_log_tail
    follower = logs.LogFollower(store, "log/", documents.extend)
    await store.put_many([Put("log/1", b"lost"), Put("log/2", b"repeated")])
    await follower.apply_all()
    await store.put_document("log/3", b"later")

    async def rewrite_log():
        await store.put_many([Put("log/1", b"revocation"), Put("log/2", b"repeated")])
        clock.monotonic = lambda: 60.0

    async def read_rewritten_tail(*arguments):
        await rewrite_log()
        return await read_log_tail(*arguments)

    if is_lost_during_read:
        monkeypatch.setattr(store, "read_log_tail", read_rewritten_tail)
    else:
        await rewrite_log()

    with pytest.raises(StoreError, match="restart this node"):
        await follower.apply_all()
    assert len(documents) == 2
    await follower.close()


def test_purge_clock_follows_a_step_that_lasts(monkeypatch):
    clock = SimpleNamespace(time=lambda: 0.0, monotonic=lambda: 0.0)
    monkeypatch.setattr(purge_clock, "time", clock)
    reader = purge_clock.PurgeClock(lambda: clock.time())

    clock.time = lambda: 1e6 + clock.monotonic()
    assert reader.read_time() == 0
    clock.monotonic = lambda: 86_400.0
    assert reader.read_time() == 1e6 + 86_400


def test_purge_clock_confirms_a_second_step_separately(monkeypatch):
    clock = SimpleNamespace(time=lambda: 0.0, monotonic=lambda: 0.0)
    monkeypatch.setattr(purge_clock, "time", clock)
    reader = purge_clock.PurgeClock(lambda: clock.time())
    clock.time = lambda: 120 + clock.monotonic()
    assert reader.read_time() == 0

    clock.time, clock.monotonic = lambda: 1e6 + clock.monotonic(), lambda: 6 * 3600.0
    assert reader.read_time() <= 120 + 6 * 3600
    clock.monotonic = lambda: 12 * 3600.0
    assert reader.read_time() == 1e6 + 12 * 3600
