"""Tasks in the object store, on several nodes, while objects are lost and disks are full."""

import asyncio
import shutil
import time
from collections import Counter
from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec.structs import replace

from lattice_exchange.exchange.errors import RateLimitError
from lattice_exchange.exchange.tasks import chunk_writer, store_space
from lattice_exchange.protocol.api import UPLOAD_CHUNK_BYTES, encode_dataset
from lattice_exchange.protocol.api_operator import AdmissionRequest
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.chunks import hash_chunk, split_request
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, suppress_error
from lattice_exchange.store.groups.records import CACHE_PREFIX
from testing.groups import collect_all_groups
from tests.exchange.market.harness import (
    BUYER_ID,
    DIMENSION,
    load_inline_request,
    run_with_market,
    wait_until,
)

CONTENT = b"features" * 100_000
CHUNK_HASH = hash_chunk(CONTENT)


def build_dataset(seed, row_count):
    labels = np.arange(row_count) % 2
    features = np.random.default_rng(seed).normal(labels[:, None], size=(row_count, DIMENSION))
    return encode_dataset(features.astype(np.float16), labels)


def build_request(train_seed=0, validation_seed=1):
    """Each dataset is one chunk."""
    return TaskRequest(build_dataset(train_seed, 9_000), build_dataset(validation_seed, 9_000))


async def upload_task(node, request, buyer_id=BUYER_ID):
    """Call `node` as the SDK does. Return the task, and the number of chunks that were sent."""
    (chunked, chunks), sent_count = split_request(request), 0
    while True:
        for chunk_hash in await node.tasks.find_missing_chunks(buyer_id, list(chunks)):
            content, sent_count = bytes(chunks[chunk_hash]), sent_count + 1
            await node.tasks.chunks.receive_chunk(buyer_id, content, write_behind=True)
        with suppress_error(ErrorCode.NOT_FOUND):
            return await node.tasks.create_task(buyer_id, chunked), sent_count


async def upload_chunk(node, content=CONTENT, buyer_id=BUYER_ID):
    return await node.tasks.chunks.receive_chunk(buyer_id, content, write_behind=False)


async def find_missing(node):
    return await node.tasks.find_missing_chunks(BUYER_ID, [CHUNK_HASH])


async def wait_for_derived_files(node, task):
    stored = await node.tasks.task_store.get_task(task.buyer_id, task.task_id)
    await wait_until(lambda: node.store.get_document(CACHE_PREFIX + stored.group_ids[0]))


async def restart_node(market, *, is_disk_lost):
    """Return the successor of the latest node."""
    config = market.nodes[-1].config
    await market.crash_node(len(market.nodes) - 1)
    if is_disk_lost:
        shutil.rmtree(config.data_directory)
    await market.start_node(config.node_id)
    await market.nodes[-1].directory.refresh_state()
    return market.nodes[-1]


def record_jobs(node):
    names, run_job = [], node.workers.run_upload_job

    def record_job(buyer_id, function, *arguments, **options):
        names.append(function.__name__)
        return run_job(buyer_id, function, *arguments, **options)

    node.workers.run_upload_job = record_job
    return names


def list_object_files(market, pattern):
    paths = (market.directory / "store.db.objects" / "live").glob(pattern)
    return [path for path in paths if path.is_file()]


@run_with_market(node_count=2)
async def test_acknowledged_chunk_is_found_by_another_node_and_is_stored_once(market):
    first, second = market.nodes
    assert await find_missing(first) == [CHUNK_HASH]

    for node in (first, first, second):
        await upload_chunk(node)
        assert await find_missing(second) == []

    assert len(list_object_files(market, "groups/*/*")) == 1


@run_with_market(node_count=2)
async def test_chunk_that_is_written_behind_is_published_without_a_further_request(market):
    first, second = market.nodes
    await first.tasks.find_missing_chunks(BUYER_ID, [CHUNK_HASH, "0" * 64])

    await first.tasks.chunks.receive_chunk(BUYER_ID, CONTENT, write_behind=True)

    await wait_until(lambda: second.tasks.chunks.writer.find_chunks(BUYER_ID, [CHUNK_HASH]))


@run_with_market()
async def test_store_holds_only_small_documents_of_a_task_and_a_sale_writes_no_object(market):
    (node,), request = market.nodes, build_request()
    earlier_keys = {x.key for x in await node.store.scan_documents("")}
    task, _ = await upload_task(node, request)
    await wait_for_derived_files(node, task)
    expected_names = await node.groups.objects.list_objects()

    await node.tasks.retain_task(BUYER_ID, task.task_id)

    documents = [x for x in await node.store.scan_documents("") if x.key not in earlier_keys]
    assert max(len(x.value) for x in documents if x.key.startswith(("task", "group"))) < 1_000
    assert not [x.key for x in documents if x.key.startswith("blob")]
    assert await node.groups.objects.list_objects() == expected_names


@run_with_market()
async def test_tasks_share_their_unchanged_chunks(market):
    (node,) = market.nodes

    sent_counts = [(await upload_task(node, build_request(0, x)))[1] for x in (1, 2, 1)]

    assert sent_counts == [2, 1, 0]


async def load_after_restart(market, task, *, is_disk_lost):
    """Return the jobs that the restarted node has run for `task`, and the size of its file."""
    node = await restart_node(market, is_disk_lost=is_disk_lost)
    job_names = record_jobs(node)
    await node.tasks.load_task(BUYER_ID, task.task_id)
    await wait_until(lambda: not node.tasks.preparer.derived_files._publications)
    (path,) = market.directory.glob("node-0/data/tasks/*")
    return job_names, path.stat().st_size


@run_with_market()
async def test_restarted_node_never_trains_a_stored_task_and_prepares_it_at_most_once(market):
    task, _ = await upload_task(market.nodes[0], build_request())
    await wait_for_derived_files(market.nodes[0], task)

    results = [await load_after_restart(market, task, is_disk_lost=x) for x in (False, True, True)]

    job_names, sizes = zip(*results, strict=True)
    assert job_names == ([], ["write_standardized_task", "write_task"], [])
    assert len(set(sizes)) == 1


@run_with_market()
async def test_damaged_copies_of_a_prepared_task_are_replaced_without_training(market):
    task, _ = await upload_task(market.nodes[0], build_request())
    await wait_for_derived_files(market.nodes[0], task)
    expected = await load_after_restart(market, task, is_disk_lost=True)
    paths = list_object_files(market, "groups/*/cache-*/task-*")
    for path in (*market.directory.glob("node-0/data/tasks/*"), *paths):
        path.write_bytes(path.read_bytes()[:-9])

    assert await load_after_restart(market, task, is_disk_lost=False) == expected
    assert paths
    assert not any(path.exists() for path in paths)


@run_with_market()
async def test_networks_survive_their_node_for_another_validation_set(market):
    task, _ = await upload_task(market.nodes[0], build_request())
    await wait_for_derived_files(market.nodes[0], task)
    node = await restart_node(market, is_disk_lost=True)
    job_names = record_jobs(node)

    await upload_task(node, build_request(validation_seed=2))

    assert Counter(job_names) == {"hash_upload": 1, "write_standardized_task": 1, "write_task": 1}


@pytest.mark.parametrize("upload", ["chunks", "inline", "other_dtype"])
@pytest.mark.parametrize("pattern", ["groups/*/[0-9a-f]*", "groups/*/request-*", "keys/*"])
@run_with_market()
async def test_upload_replaces_the_lost_objects_of_a_sold_task(market, pattern, upload):
    request = build_request()
    task, _ = await upload_task(market.nodes[0], request)
    await market.nodes[0].tasks.retain_task(BUYER_ID, task.task_id)
    await wait_for_derived_files(market.nodes[0], task)
    node = await restart_node(market, is_disk_lost=True)
    for path in list_object_files(market, pattern):
        if "cache-" not in str(path):
            path.unlink()
    with pytest.raises(LatticeError, match="not_found"):
        await node.tasks.load_upload(task)

    if upload == "other_dtype":
        features = np.frombuffer(request.train.features, "<f4").astype("<f2").tobytes()
        request = replace(request, train=replace(request.train, features=features, dtype="float16"))
    if upload == "inline":
        restored = await node.tasks.create_task(BUYER_ID, request)
    else:
        restored, _ = await upload_task(node, request)
    await collect_all_groups(node.groups, time.time() + 1e9)

    node = await restart_node(market, is_disk_lost=True)
    assert restored == replace(task, expires_at=None)
    assert await load_inline_request(node, task) == request


@run_with_market()
async def test_task_whose_objects_a_restore_has_not_copied_is_not_sold(market):
    task, _ = await upload_task(market.nodes[0], build_request())
    list_object_files(market, "keys/*")[0].unlink()
    await restart_node(market, is_disk_lost=False)
    seller = await market.add_seller(node_index=1)
    await seller.enroll_table()
    await market.wait_for_reason(seller, None, [1])

    payment = await market.pay_quote([seller], node_index=1, task_id=task.task_id)

    assert payment.void_reason == "task_lost"


@run_with_market()
async def test_chunk_list_of_a_task_above_the_limit_is_refused(market):
    await market.start_node(max_task_bytes=4 * UPLOAD_CHUNK_BYTES)
    tasks, hashes = market.nodes[1].tasks, [f"{index:064x}" for index in range(7)]

    assert await tasks.find_missing_chunks(BUYER_ID, hashes[:6]) == hashes[:6]
    with pytest.raises(LatticeError, match="limit_exceeded"):
        await tasks.find_missing_chunks(BUYER_ID, hashes)


@run_with_market()
async def test_backlog_of_writes_refuses_only_buyers_that_have_one(market, monkeypatch):
    monkeypatch.setattr(chunk_writer, "MAX_TOTAL_PENDING_WRITE_COUNT", 2)
    node, is_released = market.nodes[0], asyncio.Event()
    monkeypatch.setattr(node.groups.objects, "put_object", lambda *_: is_released.wait())
    receive_chunk = node.tasks.chunks.receive_chunk
    for content in (b"first", b"second"):
        await receive_chunk(BUYER_ID, content, write_behind=True)
    await asyncio.sleep(0)

    with pytest.raises(RateLimitError, match="yet to store 2"):
        await receive_chunk(BUYER_ID, CONTENT, write_behind=True)
    assert await receive_chunk("other", CONTENT, write_behind=True) == CHUNK_HASH


async def start_measured_node(market, monkeypatch, measure_spare_bytes):
    monkeypatch.setattr(store_space, "_MAX_READING_AGE_SECONDS", 0.0)
    await market.start_node()
    node = market.nodes[1]
    await node.directory.refresh_state()
    node.groups.objects.measure_spare_bytes = AsyncMock(side_effect=measure_spare_bytes)
    return node, node.tasks.creator.storage_quota


@run_with_market()
async def test_uploads_are_refused_while_the_object_store_lacks_disk_space(market, monkeypatch):
    spare_bytes = 0
    node, _ = await start_measured_node(market, monkeypatch, lambda: spare_bytes)
    seller = await market.add_listed_seller()

    with pytest.raises(RateLimitError, match="the store has no disk space"):
        await upload_chunk(node)
    assert await node.groups.objects.list_objects() == []
    assert (await market.pay_quote([seller], node_index=1)).status == "settled"
    spare_bytes = None
    await upload_chunk(node)

    assert await find_missing(node) == []


@run_with_market()
async def test_space_of_a_deleted_task_is_offered_again_on_a_full_disk(market, monkeypatch):
    def count_bytes():
        return sum(path.stat().st_size for path in list_object_files(market, "**/*"))

    disk_bytes = 2**30
    node, _ = await start_measured_node(market, monkeypatch, lambda: disk_bytes - count_bytes())
    task, _ = await upload_task(node, build_request())
    await wait_for_derived_files(node, task)
    disk_bytes = count_bytes()
    with pytest.raises(RateLimitError, match="no disk space"):
        await upload_chunk(node, b"rows")

    await node.tasks.delete_task(BUYER_ID, task.task_id)

    await upload_chunk(node, b"rows")


@run_with_market()
async def test_only_buyer_of_a_store_can_use_all_of_its_spare_space(market, monkeypatch):
    node, quota = await start_measured_node(market, monkeypatch, lambda: len(CONTENT))
    await node.directory.admit_party(AdmissionRequest("clinic", "seller"))
    await quota.charge_bytes(BUYER_ID, 2**30)

    await upload_chunk(node)

    assert await find_missing(node) == []


async def fill_disk(market, monkeypatch, other_buyer_ids):
    """Return the node, and the share of its disk that `BUYER_ID` could use."""
    disk_bytes, task_bytes, used_bytes = 2**31, 2**27, 0
    node, quota = await start_measured_node(market, monkeypatch, lambda: disk_bytes - used_bytes)
    for buyer_id in other_buyer_ids:
        await node.directory.admit_party(AdmissionRequest(buyer_id, "buyer"))
    with suppress_error(ErrorCode.RATE_LIMITED):
        while True:
            async with quota.reserve_bytes(BUYER_ID, "content", task_bytes):
                used_bytes += task_bytes
    return node, used_bytes / disk_bytes


@run_with_market()
async def test_one_buyer_leaves_store_space_to_the_others(market, monkeypatch):
    node, used_share = await fill_disk(market, monkeypatch, ["other"])

    assert used_share == 0.5
    await upload_chunk(node, buyer_id="other")


@pytest.mark.xfail(raises=RateLimitError, strict=True, reason="an only buyer leaves no headroom")
@run_with_market()
async def test_buyer_that_is_admitted_later_finds_store_space(market, monkeypatch):
    node, _ = await fill_disk(market, monkeypatch, [])

    await node.directory.admit_party(AdmissionRequest("later", "buyer"))

    await upload_chunk(node, buyer_id="later")


@run_with_market()
async def test_buyer_leaves_at_most_a_fixed_headroom(market, monkeypatch):
    spare_bytes = store_space.MAX_HEADROOM_BYTES + len(CONTENT)
    node, quota = await start_measured_node(market, monkeypatch, lambda: spare_bytes)
    await node.directory.admit_party(AdmissionRequest("other", "buyer"))
    await quota.charge_bytes(BUYER_ID, 3 * store_space.MAX_HEADROOM_BYTES)

    await upload_chunk(node)

    with pytest.raises(RateLimitError, match="is kept for other buyers"):
        await upload_chunk(node, CONTENT + b"0")
