"""Expiry, purge and retention of stored tasks."""

import asyncio
import math
import time
from unittest.mock import Mock, patch

import pytest
from msgspec.structs import replace

from lattice_exchange.exchange.tasks.chunk_store import ChunkStore, build_chunk_key
from lattice_exchange.exchange.tasks.storage_quota import BYTES_PER_DAILY_TASK, StorageQuota
from lattice_exchange.exchange.tasks.task_store import TaskStore
from lattice_exchange.protocol.api_operator import Quota
from lattice_exchange.protocol.api_quotes import Task, TaskSpelling
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.store.blobs import CHUNK_BYTES
from lattice_exchange.store.config import SqliteConfig, open_store
from testing.archives import describe_broken_references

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
            await scenario(store, TaskStore(store, PURGE_DELAY_SECONDS))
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


async def insert_chunks(store, names, expires_at):
    chunks = ChunkStore(store)
    for name in names:
        await chunks.write_content("buyer", name, name.encode(), expires_at)
    return chunks


def test_chunk_lasts_as_long_as_its_latest_task(tmp_path):
    async def share_chunks(store, tasks):
        names, now = ["unused", "unsold", "shared"], time.time()
        chunks = await insert_chunks(store, names, now)
        await tasks.save_task(build_task(100), b"request", ["shared"])
        other = replace(build_task(200), task_id="other")

        await asyncio.gather(
            tasks.retain_task("buyer", "task"), tasks.save_task(other, b"request", names[1:])
        )
        await tasks.save_task(replace(build_task(50), task_id="short"), b"request", names[1:])
        await insert_chunks(store, names, now)
        await store.purge_expired(now)

        expected = [-math.inf, other.expires_at + PURGE_DELAY_SECONDS, math.inf]
        assert [x.expiry for x in (await chunks.get_records("buyer", names)).values()] == expected
        assert await chunks.find_content("buyer", "shared") == b"shared"
        with pytest.raises(LatticeError, match="has no chunk unused"):
            await tasks.save_task(replace(other, task_id="late"), b"request", names)
        assert await tasks.find_task("buyer", "late") is None

    run_with_store(tmp_path, share_chunks)


@pytest.mark.parametrize("has_expiring_copy", [True, False])
def test_sold_task_without_a_permanent_chunk_is_found(tmp_path, has_expiring_copy):
    async def lose_chunk(store, tasks):
        await insert_chunks(store, ["rows"], time.time())
        await tasks.save_task(build_task(100), b"request", ["rows"])
        await tasks.update_spelling("buyer", "task", TaskSpelling(has_text_labels=True))
        await tasks.retain_task("buyer", "task")
        assert await describe_broken_references(store) == []
        await store.delete_document(key := build_chunk_key("buyer", "rows"))
        await insert_chunks(store, ["rows"] * has_expiring_copy, time.time())
        assert [key in problem for problem in await describe_broken_references(store)] == [True]

    run_with_store(tmp_path, lose_chunk)


def test_nodes_share_a_buyers_storage_quota_until_its_uploads_expire(tmp_path):
    async def exhaust_quota(store, _):
        directory, clock = Mock(get_quota=lambda _: Quota(tasks_per_day=6)), Mock(return_value=10.0)
        first, second = (StorageQuota(store, directory, 300.0, clock) for _ in range(2))
        await first.charge_bytes("buyer", 5 * BYTES_PER_DAILY_TASK)

        clock.return_value = 309.0
        with pytest.raises(LatticeError, match="tasks_per_day=6"):
            await second.charge_bytes("buyer", BYTES_PER_DAILY_TASK)
        await second.charge_bytes("other", 5 * BYTES_PER_DAILY_TASK)
        clock.return_value = 310.0
        await second.charge_bytes("buyer", 5 * BYTES_PER_DAILY_TASK)

    run_with_store(tmp_path, exhaust_quota)
