"""The metric that an operator waits for, and repairs from full, damaged and unreadable disks."""

import errno
import os
from pathlib import Path
from unittest.mock import Mock

import pytest

from lattice_exchange.exchange.http.health_metrics import collect_health_metrics
from lattice_exchange.exchange.tasks import chunk_repair, store_budget
from lattice_exchange.exchange.tasks.chunk_directory import ChunkId
from tests.exchange.market.harness import BUYER_ID, run_with_market, wait_until
from tests.exchange.market.test_chunk_replication import (
    CHUNK,
    CONTENT,
    destroy_node,
    get_path,
    start_holders,
    upload_chunk,
)

repair_if_due = chunk_repair.ChunkRepairer.repair_if_due


@pytest.fixture(autouse=True)
def disable_budget_and_background_repair(monkeypatch):
    async def skip_repair(_repairer):
        pass

    monkeypatch.setattr(store_budget, "BURST_SECONDS", 0.0)
    monkeypatch.setattr(chunk_repair.ChunkRepairer, "repair_if_due", skip_repair)


async def read_degraded_count(node):
    registries = (await collect_health_metrics(node.build_api_services()), node.metrics.registry)
    values = (registry.get_sample_value("lattice_degraded_chunks") for registry in registries)
    (value,) = (value for value in values if value is not None)
    return value


async def repair_until_replicated(node):
    """Repeat the pass, because a peer is unreachable until this node has connected to it."""

    async def is_replicated():
        await node.chunk_repairer.repair_chunks()
        return await read_degraded_count(node) == 0

    await wait_until(is_replicated)


@pytest.mark.parametrize("is_uploaded_after_pass", [False, True])
@run_with_market()
async def test_metric_is_positive_as_soon_as_the_other_holder_has_stopped(
    market, is_uploaded_after_pass
):
    survivor, other = await start_holders(market, "east", "west")
    await repair_until_replicated(survivor)
    await upload_chunk(survivor)
    if not is_uploaded_after_pass:
        await repair_until_replicated(survivor)

    await destroy_node(market, other)

    assert await read_degraded_count(survivor) == 1


@run_with_market()
async def test_metric_is_positive_after_a_restart_that_is_not_yet_announced(market, monkeypatch):
    survivor, other = await start_holders(market, "east", "west")
    await upload_chunk(survivor)
    await repair_until_replicated(survivor)

    get_path(market, other).unlink()
    monkeypatch.setattr(other.chunk_repairer.holders, "_process_token", b"restarted")

    assert await read_degraded_count(survivor) == 1
    await repair_until_replicated(survivor)
    assert get_path(market, other).read_bytes() == CONTENT


@run_with_market()
async def test_metric_is_positive_before_the_first_pass(market):
    assert await read_degraded_count(market.nodes[0]) > 0
    await repair_until_replicated(market.nodes[0])


@pytest.mark.parametrize("is_read_only", [False, True])
@run_with_market()
async def test_holder_that_cannot_write_repairs_all_chunks_in_one_pass(
    market, monkeypatch, is_read_only
):
    survivor, other = await start_holders(market, "east", "west")
    chunks = [ChunkId(BUYER_ID, await upload_chunk(survivor, bytes([x]))) for x in range(4)]
    await repair_until_replicated(survivor)
    for chunk in chunks:
        get_path(market, other, chunk).unlink()
    directory, fail = survivor.chunk_repairer.directory, Mock(side_effect=OSError(errno.EROFS, ""))
    monkeypatch.setattr(directory, "write_chunk", fail if is_read_only else lambda *_: False)
    if is_read_only:
        monkeypatch.setattr(directory, "postpone_deletion", fail)

    assert await survivor.chunk_repairer.repair_chunks() == 0
    assert all(get_path(market, other, chunk).exists() for chunk in chunks)


@pytest.mark.parametrize("is_mtime_preserved", [False, True])
@run_with_market()
async def test_holder_replaces_its_own_damaged_copy(market, monkeypatch, is_mtime_preserved):
    monkeypatch.setattr(chunk_repair, "_SCRUB_SECONDS_PER_CHUNK", 0.0)
    first, _ = await start_holders(market, "east", "west")
    await upload_chunk(first)
    await repair_until_replicated(first)
    await repair_if_due(first.chunk_repairer)
    status = (path := get_path(market, first)).stat()

    path.write_bytes(CONTENT[:-1] + b"x")
    if is_mtime_preserved:
        os.utime(path, (status.st_atime, status.st_mtime))
        await first.chunk_repairer.scrub_chunks()
        assert await read_degraded_count(first) == 1
        await repair_if_due(first.chunk_repairer)
    else:
        await first.chunk_repairer.repair_chunks()

    assert path.read_bytes() == CONTENT


@run_with_market()
async def test_unreadable_buyer_directory_is_degraded_and_hides_no_other(market, monkeypatch):
    survivor, other = await start_holders(market, "east", "west")
    await upload_chunk(survivor)
    await repair_until_replicated(survivor)
    get_path(market, other).unlink()
    get_path(market, survivor, ChunkId("a", CHUNK.chunk_hash)).parent.mkdir()
    list_directory = os.listdir

    def list_damaged_disk(path):
        if Path(path).name == "a":
            raise OSError(errno.EIO, "")
        return list_directory(path)

    monkeypatch.setattr(os, "listdir", list_damaged_disk)

    assert await survivor.chunk_repairer.repair_chunks() == 1
    assert (await read_degraded_count(survivor), get_path(market, other).exists()) == (1, True)


@run_with_market()
async def test_full_budget_admits_one_background_write_beyond_its_share(market, monkeypatch):
    monkeypatch.setattr(store_budget, "BURST_SECONDS", 128.0)
    budget = store_budget.StoreBudget(market.nodes[0].store, 2**15, lambda: 1_000.0)

    assert [await budget.try_take_bytes(2**21, 0.25) for _ in range(2)] == [True, False]


@run_with_market()
async def test_holder_repairs_a_restored_location_that_names_former_holders(market):
    nodes = await start_holders(market, "east", "west", "north", "south")
    await repair_until_replicated(nodes[0])
    await upload_chunk(nodes[0])
    former = [node for node in nodes if not get_path(market, node).exists()]
    store = nodes[0].chunk_repairer.store
    await store.write_location(*CHUNK, [node.config.node_id for node in former], 0.0)

    await repair_until_replicated(nodes[0])

    replicator = nodes[0].chunk_repairer.replicator
    assert await replicator.find_missing_chunks(BUYER_ID, [CHUNK.chunk_hash]) == []
    assert await replicator.read_chunk(CHUNK) == CONTENT
