"""Expiry, purge and retention of stored tasks."""

import asyncio
import time
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from lattice_exchange.exchange.tasks.storage_quota import BYTES_PER_DAILY_TASK, StorageQuota
from lattice_exchange.exchange.tasks.task_store import LOST_PREFIX, TaskStore, write_request
from lattice_exchange.protocol.api_operator import Quota
from lattice_exchange.protocol.api_quotes import TaskSpelling
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.groups.group_store import FINGERPRINT_KEY, PIECE_BYTES
from lattice_exchange.store.groups.records import build_record_key, parse_group_id
from testing.archives import describe_broken_references
from testing.groups import collect_all_groups, open_group_store, publish_content
from testing.stores import anyio_backend
from testing.tasks import PURGE_DELAY_SECONDS, build_task, read_request, save_task

__all__ = ["anyio_backend"]

pytestmark = pytest.mark.anyio

REQUEST = b"rows" * PIECE_BYTES


@pytest.fixture
async def groups(tmp_path):
    async with open_group_store(tmp_path) as groups:
        yield groups


@pytest.fixture
def tasks(groups):
    return TaskStore(groups.store, PURGE_DELAY_SECONDS)


async def test_unsold_task_outlives_any_hold_and_is_then_purged_completely(groups, tasks):
    task = await save_task(groups, build_task(100), REQUEST)

    await collect_all_groups(groups, task.expires_at + PURGE_DELAY_SECONDS - 1)
    assert await read_request(groups, task) == REQUEST

    await collect_all_groups(groups, task.expires_at + 1e8)
    assert [x.key for x in await groups.store.scan_documents("")] == [FINGERPRINT_KEY]
    assert await groups.objects.list_objects() == []
    with pytest.raises(LatticeError) as error:
        await tasks.retain_task("buyer", "task")
    assert error.value.code is ErrorCode.NOT_FOUND


@pytest.mark.parametrize("lifetime_seconds", [100, -100])
async def test_retained_task_survives_a_recreation_and_every_purge(groups, tasks, lifetime_seconds):
    await save_task(groups, build_task(lifetime_seconds), REQUEST)
    expected_names = await groups.objects.list_objects()
    await asyncio.gather(*(tasks.retain_task("buyer", "task") for _ in range(2)))
    retained = await save_task(groups, build_task(100), REQUEST)

    await collect_all_groups(groups, time.time() + 1e9)

    assert retained.expires_at is None
    assert (await tasks.list_tasks("buyer", None, 10)).items == [retained]
    assert await read_request(groups, retained) == REQUEST
    assert await groups.objects.list_objects() == expected_names


async def test_only_an_expired_task_is_replaced(groups, tasks):
    expired = await save_task(groups, build_task(-100), REQUEST)
    renewed = await save_task(groups, build_task(1_000), REQUEST)

    assert renewed.expires_at > expired.expires_at
    assert await save_task(groups, build_task(2_000), REQUEST) == renewed
    assert (await tasks.list_tasks("buyer", None, 10)).items == [renewed]
    await collect_all_groups(groups, expired.expires_at + PURGE_DELAY_SECONDS)
    assert await read_request(groups, renewed) == REQUEST
    assert len(await groups.objects.list_objects("keys/")) == 1


async def test_chunk_lasts_as_long_as_its_latest_task(groups, tasks):
    names = [await publish_content(groups, b"rows", x) for x in ("unused", "unsold", "shared")]
    group_ids = list(map(parse_group_id, names))
    await save_task(groups, build_task(100), b"request", group_ids[2:])
    other = build_task(2_000, "other")

    await asyncio.gather(
        tasks.retain_task("buyer", "task"), save_task(groups, other, b"request", group_ids[1:])
    )
    await save_task(groups, build_task(50, "short"), b"request", group_ids[1:])

    await collect_all_groups(groups, other.expires_at)
    assert (await groups.get_groups(group_ids)).keys() == set(group_ids[1:])
    with pytest.raises(LatticeError, match="were deleted"):
        await save_task(groups, replace(other, task_id="late"), b"request", group_ids)
    assert await tasks.find_task("buyer", "late") is None
    await collect_all_groups(groups, time.time() + 1e9)
    assert list(await groups.get_groups(group_ids)) == group_ids[2:]
    assert await groups.read_object(names[2]) == b"rows"


@pytest.mark.parametrize("lost_index", [0, 1])
async def test_sold_task_without_a_group_is_found_and_is_not_sold_again(groups, tasks, lost_index):
    chunk_group_id = parse_group_id(await publish_content(groups, b"rows"))
    await save_task(groups, build_task(100), b"request", [chunk_group_id])
    await tasks.update_spelling("buyer", "task", TaskSpelling(has_text_labels=True))
    await tasks.retain_task("buyer", "task")
    assert await describe_broken_references(groups.store) == []

    key = build_record_key((await tasks.get_task("buyer", "task")).group_ids[lost_index])
    await groups.store.delete_document(key)

    assert [key in problem for problem in await describe_broken_references(groups.store)] == [True]
    with pytest.raises(LatticeError, match="not_found"):
        await tasks.retain_task("buyer", "task")


async def test_upload_of_a_sold_task_that_a_restore_has_lost_is_permanent(groups):
    await groups.store.put_document(f"{LOST_PREFIX}task/buyer/task", b"")

    task = await save_task(groups, build_task(100), b"request")
    await collect_all_groups(groups, time.time() + 1e9)

    assert (task.expires_at, await read_request(groups, task)) == (None, b"request")


async def test_replacement_of_its_objects_does_not_bring_a_removed_task_back(groups, tasks):
    task = await save_task(groups, build_task(100), b"request")
    stored = await tasks.get_task("buyer", "task")
    await groups.store.delete_document("task/buyer/task")

    with pytest.raises(LatticeError, match="deleted meanwhile"):
        await tasks.commit_task(
            task, await write_request(groups, task, b"request", 100), (), stored
        )

    assert await tasks.find_task("buyer", "task") is None


async def test_nodes_share_a_buyers_storage_quota_until_its_uploads_expire(groups):
    directory, clock = Mock(get_quota=lambda _: Quota(tasks_per_day=6)), Mock(return_value=10.0)
    first, second = (
        StorageQuota(groups.store, groups.objects, directory, 300.0, clock) for _ in range(2)
    )
    await first.charge_bytes("buyer", 5 * BYTES_PER_DAILY_TASK)

    clock.return_value = 309.0
    with pytest.raises(LatticeError, match="tasks_per_day=6"):
        await second.charge_bytes("buyer", BYTES_PER_DAILY_TASK)
    await second.charge_bytes("other", 5 * BYTES_PER_DAILY_TASK)
    clock.return_value = 310.0
    await second.charge_bytes("buyer", 5 * BYTES_PER_DAILY_TASK)
