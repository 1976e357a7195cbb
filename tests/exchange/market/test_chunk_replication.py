"""Chunks on the nodes' disks, while nodes stop and their disks are emptied, damaged or full."""

import asyncio
import math
import os
import shutil
import time
from unittest.mock import AsyncMock, Mock

import pytest

from lattice_exchange.exchange.errors import RateLimitError
from lattice_exchange.exchange.tasks import (
    chunk_cache,
    chunk_holders,
    chunk_repair,
    chunk_replication,
    store_budget,
    store_space,
)
from lattice_exchange.exchange.tasks.chunk_directory import ChunkDirectory, ChunkId
from lattice_exchange.exchange.tasks.chunk_store import LOCATION_PREFIX, TASK_CHUNK_PREFIX
from lattice_exchange.exchange.tasks.task_store import TaskStore
from lattice_exchange.protocol.api_operator import AdmissionRequest
from lattice_exchange.protocol.chunks import hash_chunk
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, suppress_error
from lattice_exchange.recovery.stored_references import ReferenceChecker
from tests.exchange.market.harness import BUYER_ID, run_with_market, wait_until
from tests.exchange.node.test_task_store import build_task

CONTENT = b"features" * 100_000
CHUNK = ChunkId(BUYER_ID, hash_chunk(CONTENT))
BUDGET_SETTINGS = {"store_upload_bytes_per_second": 2**21}


@pytest.fixture(autouse=True)
def set_budget_bytes(monkeypatch):
    """Give the store no budget, unless a test calls the result."""

    def set_bytes(byte_count):
        monkeypatch.setattr(store_budget, "BURST_SECONDS", byte_count / 2**21)

    set_bytes(0)
    return set_bytes


async def start_holders(market, *domains, settings=BUDGET_SETTINGS):
    """Return the new nodes, named after `domains`, once the first node, no holder, sees them."""
    market.nodes[0].chunk_replicator.budget._bytes_per_second = 2**21
    for index, domain in enumerate(domains):
        await market.start_node(f"{domain}-{index}", failure_domain=domain, **settings)
    nodes = market.nodes[-len(domains) :]
    for node in (market.nodes[0], *nodes):
        await wait_for_holders(node, nodes)
    return nodes


async def wait_for_holders(node, holders):
    def list_urls():
        peers = (node.presence, *node.presence.peer_announcements.values())
        return {peer.gateway_url for peer in peers}

    await wait_until(lambda: {holder.config.gateway_url for holder in holders} <= list_urls())


async def destroy_node(market, node):
    await market.crash_node(market.nodes.index(node))
    shutil.rmtree(node.config.data_directory)


async def upload_chunk(node, content=CONTENT):
    return await node.tasks.chunks.receive_chunk(BUYER_ID, content, write_behind=False)


def get_path(market, node, chunk=CHUNK):
    return market.directory.joinpath(node.config.node_id, "data", "chunks", *chunk)


def list_holders(market, nodes):
    return [node for node in nodes if get_path(market, node).exists()]


async def list_stored_expiries(market):
    return [x.expires_at for x in await market.nodes[0].store.scan_documents(TASK_CHUNK_PREFIX)]


async def find_missing(node):
    return await node.tasks.chunks.find_missing_chunks(BUYER_ID, [CHUNK.chunk_hash])


async def read_chunk(node):
    """Return None while the node has yet to connect to a holder."""
    with suppress_error(ErrorCode.UNAVAILABLE):
        return await node.chunk_replicator.read_chunk(CHUNK)
    return None


@run_with_market()
async def test_two_nodes_of_one_failure_domain_leave_chunks_in_the_store(market):
    holders = await start_holders(market, "east", "east")

    await upload_chunk(holders[0])

    assert (list_holders(market, holders), len(await list_stored_expiries(market))) == ([], 1)
    assert await read_chunk(market.nodes[0]) == CONTENT


@run_with_market()
async def test_each_chunk_is_in_two_failure_domains_and_not_in_the_store(market):
    holders = await start_holders(market, "east", "east", "west")

    for index in range(12):
        chunk_hash = await upload_chunk(market.nodes[index % 4], content := bytes([index]))

        chunk = ChunkId(BUYER_ID, chunk_hash)
        domains = [x.config.failure_domain for x in holders if get_path(market, x, chunk).exists()]
        assert domains == ["east", "west"]
        assert {await node.chunk_replicator.read_chunk(chunk) for node in market.nodes} == {content}
    assert await list_stored_expiries(market) == []
    with pytest.raises(LatticeError, match="not_found"):
        await holders[2].chunk_replicator.read_chunk(ChunkId("other", chunk_hash))


@run_with_market()
async def test_upload_within_the_budget_survives_the_loss_of_all_nodes_disks(
    market, set_budget_bytes
):
    set_budget_bytes(2**28)
    holders = await start_holders(market, "east", "west")

    await upload_chunk(holders[0])

    for holder in holders:
        await destroy_node(market, holder)
    assert await read_chunk(market.nodes[0]) == CONTENT


@run_with_market()
async def test_by_default_every_upload_survives_the_loss_of_all_nodes_disks(
    market, set_budget_bytes
):
    set_budget_bytes(2**16)
    holders = await start_holders(market, "east", "west", settings={})

    await upload_chunk(holders[0])

    for holder in holders:
        await destroy_node(market, holder)
    assert await read_chunk(market.nodes[0]) == CONTENT


@run_with_market()
async def test_upload_beyond_the_budget_reaches_the_store_once_it_has_refilled(
    market, set_budget_bytes
):
    holders = await start_holders(market, "east", "west")
    await upload_chunk(holders[0])
    copy = asyncio.gather(*(holder.chunk_repairer.copy_chunks_to_store() for holder in holders))
    assert not (await asyncio.wait([copy], timeout=0.2))[0]

    set_budget_bytes(2**28)
    await copy

    (location,) = await holders[0].store.scan_documents(LOCATION_PREFIX)
    for holder in holders:
        await destroy_node(market, holder)
    assert await list_stored_expiries(market) == [location.expires_at]
    assert await read_chunk(market.nodes[0]) == CONTENT


@run_with_market()
async def test_nodes_share_the_stores_budget(market, set_budget_bytes):
    set_budget_bytes(100 * 2**21)
    store, clock = market.nodes[0].store, Mock(return_value=1_000.0)
    budgets = [store_budget.StoreBudget(store, 1.0, clock) for _ in range(3)]

    async def count_grants(max_share=1.0):
        calls = (budget.try_take_bytes(10, max_share) for budget in budgets * 5)
        return sum(await asyncio.gather(*calls))

    assert [await count_grants(0.25), await count_grants(), await count_grants()] == [2, 8, 0]
    clock.return_value += 30
    assert await count_grants() == 3
    clock.return_value -= 500
    assert await count_grants() == 10


@run_with_market()
async def test_chunk_survives_the_loss_of_each_disk_in_turn(market, monkeypatch):
    monkeypatch.setattr(chunk_repair, "_RETRY_INTERVAL_SECONDS", 0.0)
    holders = await start_holders(market, "east", "west")
    await upload_chunk(holders[0])

    for node in holders:
        await destroy_node(market, node)
        assert await wait_until(lambda: read_chunk(market.nodes[0])) == CONTENT
        await market.start_node(
            node.config.node_id, failure_domain=node.config.failure_domain, **BUDGET_SETTINGS
        )
        await wait_until(get_path(market, node).exists)

    assert await wait_until(lambda: read_chunk(market.nodes[-1])) == CONTENT


@run_with_market()
async def test_absent_holder_is_replaced_after_a_delay_but_never_by_the_store(market, monkeypatch):
    nodes = await start_holders(market, "east", "west", "north")
    await upload_chunk(survivor := nodes[0])
    await destroy_node(market, list_holders(market, nodes)[1])

    assert await survivor.chunk_repairer.repair_chunks() == 1
    assert list_holders(market, nodes) == [survivor]
    monkeypatch.setattr(chunk_repair, "MAX_ABSENCE_SECONDS", 0.0)
    assert await survivor.chunk_repairer.repair_chunks() == 0
    (_, replacement), expiries = list_holders(market, nodes), await list_stored_expiries(market)
    assert (expiries, await find_missing(survivor)) == ([], [])

    await destroy_node(market, survivor)
    assert await replacement.chunk_repairer.repair_chunks() == 1
    assert (await read_chunk(market.nodes[0]), await list_stored_expiries(market)) == (CONTENT, [])


def silence_node(node):
    """Leave all calls of other nodes unanswered, as a paused node does."""
    handlers = node.router.transfer_handlers
    handlers.update(dict.fromkeys(handlers, lambda *_: asyncio.Event().wait()))


@pytest.mark.parametrize("silent_index", range(2))
@run_with_market()
async def test_read_leaves_a_silent_holder_before_its_timeout(market, monkeypatch, silent_index):
    holders, node = await start_holders(market, "east", "west"), market.nodes[0]
    await upload_chunk(holders[0])
    monkeypatch.setattr(chunk_holders, "_TIMEOUT_SECONDS", 3_600.0)

    silence_node(holders[silent_index])

    async with asyncio.timeout(60):
        assert await node.chunk_replicator.read_chunk(CHUNK) == CONTENT


@pytest.mark.parametrize("silent_index", [1, 2])
@run_with_market()
async def test_write_leaves_a_silent_holder_before_its_timeout(market, monkeypatch, silent_index):
    holders = await start_holders(market, "east", "west", "north")
    monkeypatch.setattr(chunk_holders, "_TIMEOUT_SECONDS", 3_600.0)

    silence_node(holders[silent_index])

    async with asyncio.timeout(60):
        await upload_chunk(holders[0])
    assert list_holders(market, holders) == [holders[0], holders[3 - silent_index]]


@run_with_market()
async def test_damaged_copy_is_not_served_and_is_replaced(market, monkeypatch):
    monkeypatch.setattr(chunk_repair, "_SCRUB_SECONDS_PER_CHUNK", 0.0)
    first, second = await start_holders(market, "east", "west")
    await upload_chunk(first)

    for detect_damage in (lambda: read_chunk(first), first.chunk_repairer.scrub_chunks):
        get_path(market, first).write_bytes(CONTENT[:-1] + b"x")
        assert await detect_damage() in (CONTENT, None)
        await second.chunk_repairer.repair_chunks()

        assert get_path(market, first).read_bytes() == CONTENT


@run_with_market()
async def test_chunk_without_running_holders_is_unavailable_until_another_upload(market):
    holders, node = await start_holders(market, "east", "west"), market.nodes[0]
    await upload_chunk(node)
    for holder in holders:
        await destroy_node(market, holder)

    assert (await read_chunk(node), await find_missing(node)) == (None, [CHUNK.chunk_hash])
    await upload_chunk(node)

    assert (await read_chunk(node), await find_missing(node)) == (CONTENT, [])


@pytest.mark.parametrize("is_offline", [False, True])
@run_with_market()
async def test_sold_chunk_is_copied_to_the_store(market, is_offline):
    holders, node = await start_holders(market, "east", "west"), market.nodes[0]
    await upload_chunk(node)
    tasks = TaskStore(node.store, 0.0)
    await tasks.save_task(build_task(100), b"request", [CHUNK.chunk_hash])

    await (tasks if is_offline else node.tasks._task_store).retain_task(BUYER_ID, "task")

    checker = ReferenceChecker()
    for document in await node.store.scan_documents(""):
        checker.add_document(document)
    assert list(checker.iterate_problems()) == []
    checker.close()
    if is_offline:
        await holders[0].chunk_repairer.repair_chunks()
    for holder in holders:
        await destroy_node(market, holder)
    assert (await list_stored_expiries(market), await read_chunk(node)) == ([None], CONTENT)


@pytest.mark.parametrize(("max_unpaced_count", "expected_wait_count"), [(2, 0), (1, 2)])
@run_with_market()
async def test_only_a_large_sale_waits_for_the_archivers_backlog(
    market, monkeypatch, max_unpaced_count, expected_wait_count
):
    await start_holders(market, "east", "west")
    node = market.nodes[0]
    chunk_hashes = [await upload_chunk(node, content) for content in (b"first", b"second")]
    monkeypatch.setattr(chunk_replication, "MAX_UNPACED_CHUNK_COUNT", max_unpaced_count)
    monkeypatch.setattr(node.chunk_replicator._archive, "wait_for_capacity", wait := AsyncMock())

    await node.chunk_replicator.retain_chunks(BUYER_ID, chunk_hashes)

    assert wait.await_count == expected_wait_count
    assert await list_stored_expiries(market) == [None, None]


@run_with_market()
async def test_file_is_deleted_only_after_its_expiry_and_the_purge_of_its_location(
    market, monkeypatch
):
    monkeypatch.setattr(chunk_repair.ChunkRepairer, "repair_if_due", AsyncMock())
    first, second = holders = await start_holders(market, "east", "west")
    await upload_chunk(first)
    (location,) = await first.store.scan_documents(LOCATION_PREFIX)
    os.utime(get_path(market, first), (0, 0))  # As after a later task has extended the location.
    await first.chunk_repairer.repair_chunks()

    await first.store.delete_document(location.key)
    os.utime(get_path(market, second), (0, time.time() - 1))
    for holder in holders:
        await holder.chunk_repairer.repair_chunks()

    assert list_holders(market, holders) == [first]
    assert get_path(market, first).stat().st_mtime == pytest.approx(location.expires_at, abs=1e-3)


@run_with_market()
async def test_location_expiry_never_moves_earlier(market):
    store = market.nodes[0].chunk_repairer.store

    await asyncio.gather(*(store.write_location(*CHUNK, ["a"], x) for x in (30.0, 10.0, 20.0)))
    await store.write_location(*CHUNK, ["b"], 5.0)

    record = (await store.get_records(BUYER_ID, [CHUNK.chunk_hash]))[CHUNK.chunk_hash]
    assert record == (-math.inf, 30.0, ("b",))


@run_with_market()
async def test_uploads_are_refused_when_two_disks_are_full_but_not_one(market, monkeypatch):
    first, second = await start_holders(market, "east", "west")
    monkeypatch.setattr(second.chunk_repairer.directory, "write_chunk", lambda *_: False)
    await upload_chunk(first)

    monkeypatch.setattr("lattice_exchange.exchange.tasks.chunk_directory.MIN_FREE_BYTES", 2**62)
    with pytest.raises(RateLimitError, match="no disk space"):
        await upload_chunk(first, b"other")

    assert len(await list_stored_expiries(market)) == 1


@run_with_market()
async def test_backlog_of_writes_refuses_only_buyers_that_have_one(market, monkeypatch):
    monkeypatch.setattr(chunk_cache, "MAX_TOTAL_PENDING_WRITE_COUNT", 2)
    node, is_released = market.nodes[0], asyncio.Event()
    monkeypatch.setattr(node.chunk_replicator, "write_chunk", lambda *_: is_released.wait())
    receive_chunk = node.tasks.chunks.receive_chunk
    for content in (b"first", b"second"):
        await receive_chunk(BUYER_ID, content, write_behind=True)
    await asyncio.sleep(0)

    with pytest.raises(RateLimitError, match="yet to store 2"):
        await receive_chunk(BUYER_ID, CONTENT, write_behind=True)
    assert await receive_chunk("other", CONTENT, write_behind=True) == CHUNK.chunk_hash
    await node.tasks.close()


def test_interrupted_write_leaves_no_file_after_a_restart(tmp_path, monkeypatch):
    directory = ChunkDirectory(tmp_path / "chunks")
    monkeypatch.setattr(os, "replace", Mock(side_effect=KeyboardInterrupt))
    with pytest.raises(KeyboardInterrupt):
        directory.write_chunk(CHUNK, CONTENT, 0.0)
    assert (directory.has_chunk(CHUNK), list(directory.iterate_batches(1))) == (False, [])

    ChunkDirectory(tmp_path / "chunks")

    assert [path for path in tmp_path.rglob("*") if path.is_file()] == []


@run_with_market()
async def test_uploads_are_refused_while_the_store_lacks_disk_space(market, monkeypatch):
    monkeypatch.setattr(store_space, "_MAX_READING_AGE_SECONDS", 0.0)
    await market.start_node()
    node, seller = market.nodes[1], await market.add_listed_seller()

    with monkeypatch.context() as patch:
        patch.setattr(node.store, "read_spare_bytes", AsyncMock(return_value=0))
        with pytest.raises(RateLimitError, match="the store has no disk space"):
            await upload_chunk(node)
        with pytest.raises(RateLimitError, match="the store has no disk space"):
            await node.chunk_replicator.budget.take_spare_bytes(BUYER_ID, len(CONTENT))
        assert await list_stored_expiries(market) == []
        assert (await market.pay_quote([seller], node_index=1)).status == "settled"
    await upload_chunk(node)

    assert await read_chunk(node) == CONTENT


@run_with_market()
async def test_only_buyer_of_a_store_can_use_all_of_its_spare_space(market, monkeypatch):
    await market.start_node()
    node, byte_count = market.nodes[1], len(CONTENT)
    await node.directory.admit_party(AdmissionRequest("clinic", "seller"))
    await node.tasks._storage_quota.charge_bytes(BUYER_ID, 2**30)
    monkeypatch.setattr(node.store, "read_spare_bytes", AsyncMock(return_value=byte_count))

    await node.chunk_replicator.budget._space.require_space(BUYER_ID, byte_count)
    await upload_chunk(node)

    assert await read_chunk(node) == CONTENT


@run_with_market()
async def test_one_buyer_leaves_store_space_to_the_others(market, monkeypatch):
    monkeypatch.setattr(store_space, "_MAX_READING_AGE_SECONDS", 0.0)
    await market.start_node()
    node, disk_bytes, task_bytes, used_bytes = market.nodes[1], 2**31, 2**27, 0
    await node.directory.admit_party(AdmissionRequest("other", "buyer"))
    quota, budget = node.tasks._storage_quota, node.chunk_replicator.budget
    monkeypatch.setattr(
        node.store, "read_spare_bytes", AsyncMock(side_effect=lambda: disk_bytes - used_bytes)
    )
    with suppress_error(ErrorCode.RATE_LIMITED):
        while True:
            async with quota.reserve_bytes(BUYER_ID, "content", task_bytes):
                used_bytes += task_bytes

    assert used_bytes == disk_bytes // 2
    with pytest.raises(RateLimitError, match="is kept for other buyers"):
        await budget.take_spare_bytes(BUYER_ID, task_bytes)
    await node.tasks.chunks.receive_chunk("other", CONTENT, write_behind=False)


@pytest.mark.xfail(raises=RateLimitError, strict=True, reason="an only buyer leaves no headroom")
@run_with_market()
async def test_buyer_that_is_admitted_later_finds_store_space(market, monkeypatch):
    monkeypatch.setattr(store_space, "_MAX_READING_AGE_SECONDS", 0.0)
    await market.start_node()
    node, disk_bytes, task_bytes, used_bytes = market.nodes[1], 2**31, 2**27, 0
    await node.directory.refresh_state()
    monkeypatch.setattr(
        node.store, "read_spare_bytes", AsyncMock(side_effect=lambda: disk_bytes - used_bytes)
    )
    with suppress_error(ErrorCode.RATE_LIMITED):
        while True:
            async with node.tasks._storage_quota.reserve_bytes(BUYER_ID, "content", task_bytes):
                used_bytes += task_bytes

    await node.directory.admit_party(AdmissionRequest("later", "buyer"))

    await node.tasks.chunks.receive_chunk("later", CONTENT, write_behind=False)


@run_with_market()
async def test_buyer_leaves_at_most_a_fixed_headroom(market, monkeypatch):
    await market.start_node()
    node, byte_count = market.nodes[1], len(CONTENT)
    await node.directory.admit_party(AdmissionRequest("other", "buyer"))
    await node.tasks._storage_quota.charge_bytes(BUYER_ID, 3 * store_space.MAX_HEADROOM_BYTES)
    spare_bytes = store_space.MAX_HEADROOM_BYTES + byte_count
    monkeypatch.setattr(node.store, "read_spare_bytes", AsyncMock(return_value=spare_bytes))

    await upload_chunk(node)

    with pytest.raises(RateLimitError, match="is kept for other buyers"):
        await upload_chunk(node, CONTENT + b"0")
