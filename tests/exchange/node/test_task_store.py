"""Expiry, purge and retention of stored tasks."""

import asyncio
import time
from unittest.mock import AsyncMock, patch

import pytest

from lattice_exchange.exchange.tasks.task_store import TaskStore
from lattice_exchange.protocol.api_quotes import Task
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.store.blobs import CHUNK_BYTES
from lattice_exchange.store.config import SqliteConfig, open_store

PURGE_DELAY_SECONDS = 600.0
REQUEST = b"rows" * CHUNK_BYTES


def build_task(lifetime_seconds):
    now = time.time()
    fields = ("task", "buyer", "", ModelSpec(), "accuracy", "pooled", 10, 10, [])
    return Task(*fields, created_at=now, expires_at=now + lifetime_seconds)


def run_with_store(directory, scenario):
    async def run_scenario():
        store = await open_store(SqliteConfig(str(directory / "store.db")))
        try:
            await scenario(store, TaskStore(AsyncMock(return_value=store), PURGE_DELAY_SECONDS))
        finally:
            await store.close()

    asyncio.run(run_scenario())


def test_unsold_task_outlives_any_hold_and_is_then_purged_completely(tmp_path):
    async def purge_task(store, tasks):
        task = await tasks.save_task(build_task(100), REQUEST)

        await store.purge_expired(task.expires_at + PURGE_DELAY_SECONDS - 1)
        assert await tasks.get_request(await tasks.get_task("buyer", "task")) == REQUEST

        await store.purge_expired(task.expires_at + PURGE_DELAY_SECONDS)
        assert await store.scan_documents("") == []
        with pytest.raises(LatticeError) as error:
            await tasks.retain_task("buyer", "task")
        assert error.value.code is ErrorCode.NOT_FOUND

    run_with_store(tmp_path, purge_task)


@pytest.mark.parametrize("lifetime_seconds", [100, -100])
def test_retained_task_survives_a_recreation_and_every_purge(tmp_path, lifetime_seconds):
    async def retain_task(store, tasks):
        await tasks.save_task(build_task(lifetime_seconds), REQUEST)
        await asyncio.gather(*(tasks.retain_task("buyer", "task") for _ in range(2)))
        retained = await tasks.save_task(build_task(100), REQUEST)

        await store.purge_expired(time.time() + 1e9)

        assert retained.expires_at is None
        assert (await tasks.list_tasks("buyer", None, 10)).items == [retained]
        assert await tasks.get_request(await tasks.get_task("buyer", "task")) == REQUEST

    run_with_store(tmp_path, retain_task)


def test_only_an_expired_task_is_replaced(tmp_path):
    async def recreate_task(store, tasks):
        expired = await tasks.save_task(build_task(-100), REQUEST)
        renewed = await tasks.save_task(build_task(1_000), REQUEST)

        assert renewed.expires_at > expired.expires_at
        assert await tasks.save_task(build_task(2_000), REQUEST) == renewed
        assert (await tasks.list_tasks("buyer", None, 10)).items == [renewed]
        await store.purge_expired(expired.expires_at + PURGE_DELAY_SECONDS)
        assert await tasks.get_request(renewed) == REQUEST

    run_with_store(tmp_path, recreate_task)


def test_concurrent_callers_share_one_stale_read_of_a_request(tmp_path):
    async def read_request(store, tasks):
        task = await tasks.save_task(build_task(100), b"rows")

        with patch.object(store, "get_document", wraps=store.get_document) as get_document:
            requests = await asyncio.gather(*(tasks.get_request(task) for _ in range(20)))

        assert requests == [b"rows"] * 20
        assert [call.kwargs for call in get_document.mock_calls] == [{"allow_stale": True}]

    run_with_store(tmp_path, read_request)
