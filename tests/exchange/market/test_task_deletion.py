"""Deletions of tasks, beside other tasks, uploads, payments and faults."""

import asyncio
import time
from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec.structs import replace

from lattice_exchange.client import verify_deletion_receipt
from lattice_exchange.exchange.tasks import chunk_cache, storage_quota
from lattice_exchange.exchange.tasks.task_deletion import PLAINTEXT_KEY
from lattice_exchange.exchange.tasks.task_store import write_request
from lattice_exchange.objects.base import ObjectUnavailableError
from lattice_exchange.protocol.api_operator import AdmissionRequest
from lattice_exchange.protocol.api_quotes import PLAINTEXT_LOCATIONS, QuoteRequest, RankingRequest
from lattice_exchange.protocol.chunks import split_request
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway.seller_messages import PossessionChallenge
from lattice_exchange.store.groups.collection import collect_groups
from testing.archives import describe_broken_references
from testing.groups import collect_all_groups
from tests.exchange.market.harness import (
    BUYER_ID,
    load_inline_request,
    run_with_market,
    wait_until,
)
from tests.exchange.market.test_task_objects import (
    build_request,
    list_object_files,
    restart_node,
    upload_task,
    wait_for_derived_files,
)


async def delete_task(node, task, buyer_id=BUYER_ID):
    signed = await node.tasks.delete_task(buyer_id, task.task_id)
    return verify_deletion_receipt(signed, node.signer.public_key, None)


def list_plaintext_files(market):
    patterns = ("tasks/*", "cache/chunk-*", "cache/rows-*", "cache/request-*", "cache/networks-*")
    return [path for x in patterns for path in market.directory.glob(f"*/data/{x}")]


def pause_first_call(owner, name):
    """Return the events of the first call's arrival, and of its release."""
    function, arrived, released = getattr(owner, name), asyncio.Event(), asyncio.Event()

    async def call_later(*arguments, **options):
        setattr(owner, name, function)
        arrived.set()
        await released.wait()
        return await function(*arguments, **options)

    setattr(owner, name, call_later)
    return arrived, released


@run_with_market(node_count=2)
async def test_deletion_leaves_no_object_and_no_file_on_any_node(market, monkeypatch):
    first, second = market.nodes
    task, _ = await upload_task(first, build_request())
    await wait_for_derived_files(first, task)
    await second.tasks.load_task(BUYER_ID, task.task_id)
    await second.tasks.load_upload(task)
    assert len(list_plaintext_files(market)) >= 6

    receipt = await delete_task(second, task)

    assert (receipt.buyer_id, receipt.task_id) == (BUYER_ID, task.task_id)
    assert (receipt.remaining_copies, receipt.plaintext_before) == ((), None)
    assert list_object_files(market, "**/*") == []
    assert (await first.tasks.list_tasks(BUYER_ID, None, 10)).items == []
    assert (await delete_task(first, task)).deleted_at == receipt.deleted_at
    monkeypatch.setattr(chunk_cache, "IDLE_SECONDS", 0.0)
    await wait_until(lambda: not list_plaintext_files(market))


@run_with_market(node_count=2)
async def test_node_that_misses_the_event_values_nothing_and_then_evicts_the_task(market):
    first, second = market.nodes
    await market.add_listed_seller()
    task, _ = await upload_task(first, build_request())
    await first.market_caches.get_cache().refresh_snapshot()
    second.events.publish_event = lambda *_: None

    await delete_task(second, task)

    with pytest.raises(LatticeError, match="not_found"):
        await first.quote_service.create_quote(BUYER_ID, QuoteRequest(task.task_id, ["seller-0"]))
    with pytest.raises(LatticeError, match="not_found"):
        await first.quote_service.rank_sellers(BUYER_ID, RankingRequest(task.task_id))
    await first.tasks.prepared_tasks.evict_ended_tasks()
    assert list(market.directory.glob("*/data/tasks/*")) == []


@run_with_market(node_count=2)
async def test_node_that_was_stopped_evicts_the_task_when_it_starts(market):
    task, _ = await upload_task(market.nodes[1], build_request())
    await market.crash_node(1)
    await delete_task(market.nodes[0], task)
    assert list_plaintext_files(market)

    node = await restart_node(market, is_disk_lost=False)

    with pytest.raises(LatticeError, match="not_found"):
        await node.tasks.load_task(BUYER_ID, task.task_id)
    await wait_until(lambda: not list_plaintext_files(market))


@run_with_market()
async def test_only_the_buyers_own_stored_task_can_be_deleted(market):
    (node,) = market.nodes
    await node.directory.admit_party(AdmissionRequest("other", "buyer"))
    task, _ = await upload_task(node, build_request())

    with pytest.raises(LatticeError, match="not_found"):
        await delete_task(node, task, "other")
    await upload_task(node, build_request(), "other")
    await delete_task(node, task, "other")

    node = await restart_node(market, is_disk_lost=True)
    assert await load_inline_request(node, task) == build_request()


@run_with_market()
async def test_shared_chunk_stays_and_no_object_names_the_other_one(market):
    """Without its hash, the key of a chunk cannot be derived."""
    (node,), kept_request = market.nodes, build_request(validation_seed=2)
    deleted, _ = await upload_task(node, build_request())
    kept, _ = await upload_task(node, kept_request)
    shared_hash, deleted_hash = split_request(build_request())[1]

    await delete_task(node, deleted)

    node = await restart_node(market, is_disk_lost=True)
    assert await load_inline_request(node, kept) == kept_request
    contents = [x.key.encode() + x.value for x in await node.store.scan_documents("")]
    for name in await node.groups.objects.list_objects("groups/"):
        if "/request-" in name or "/cache-" in name:
            contents.append(await node.groups.read_object(name))
        else:
            with pytest.raises(LatticeError, match="cannot decrypt"):
                await node.groups.read_object(name)
    assert any(shared_hash.encode() in content for content in contents)
    assert not any(deleted_hash.encode() in content for content in contents)
    await delete_task(node, kept)
    assert list_object_files(market, "**/*") == []


@run_with_market()
async def test_deletion_erases_the_requests_of_expired_versions_and_interrupted_creations(market):
    await market.start_node(task_lifetime_seconds=1.0)
    node = market.nodes[1]
    await node.directory.refresh_state()
    task, _ = await upload_task(node, build_request())
    await wait_for_derived_files(node, task)
    await node.store.purge_expired(later := time.time() + 86_400)
    await collect_groups(node.store, node.groups.objects, later)
    await write_request(node.groups, task, b"labels", lifetime_seconds=100.0)
    assert len(list_object_files(market, "groups/*/request-*")) == 2

    await delete_task(node, task)

    assert list_object_files(market, "groups/*/request-*") == []
    assert list_object_files(market, "groups/*/cache-*/*") == []


@run_with_market()
async def test_replaced_objects_stay_for_a_restore_until_the_task_is_deleted(market):
    (node,), request = market.nodes, build_request()
    task, _ = await upload_task(node, request)
    features = np.frombuffer(request.train.features, "<f4").astype("<f2").tobytes()
    train = replace(request.train, features=features, dtype="float16")
    assert (await upload_task(node, replace(request, train=train)))[0] == task

    await node.group_upkeep.collect_groups()
    assert len(list_object_files(market, "groups/*/request-*")) == 2
    await delete_task(node, task)

    assert list_object_files(market, "**/*") == []


@run_with_market()
async def test_deletion_returns_the_quota_once(market, monkeypatch):
    for name, value in [("BYTES_PER_DAILY_TASK", 0), ("MIN_LIMIT_BYTES", 1_500_000)]:
        monkeypatch.setattr(storage_quota, name, value)
    for name in ("_PREPAID_BYTES", "_MAX_EXPECTED_BYTES"):
        monkeypatch.setattr(storage_quota, name, 0)
    (node,) = market.nodes
    tasks = [(await upload_task(node, build_request(x, x + 1)))[0] for x in (0, 2)]

    for _ in range(2):
        await delete_task(node, tasks[0])

    await upload_task(node, build_request(4, 5))
    with pytest.raises(LatticeError, match="limit_exceeded"):
        await upload_task(node, build_request(6, 7))


@run_with_market()
async def test_deleted_task_can_be_created_and_deleted_again(market):
    (node,) = market.nodes
    task, _ = await upload_task(node, build_request())
    first_receipt = await delete_task(node, task)

    assert (await upload_task(node, build_request()))[1] == 2
    await node.tasks.confirm_task(BUYER_ID, task.task_id)
    assert (await delete_task(node, task)).deleted_at > first_receipt.deleted_at
    assert list_object_files(market, "**/*") == []


@run_with_market(node_count=2)
async def test_creation_stores_the_chunks_that_a_concurrent_deletion_has_erased(market):
    first, second = market.nodes
    replaced, _ = await upload_task(first, build_request())
    request = build_request(validation_seed=2)
    arrived, released = pause_first_call(second.tasks.task_store, "commit_task")
    creation = asyncio.create_task(second.tasks.create_task(BUYER_ID, request))
    await arrived.wait()

    await delete_task(first, replaced)
    released.set()
    task = await creation

    assert await load_inline_request(await restart_node(market, is_disk_lost=True), task) == request


@run_with_market()
async def test_deletion_is_refused_from_the_hold_until_the_delivery(market):
    (node,), seller = market.nodes, await market.add_listed_seller()
    task, _ = await upload_task(node, build_request())
    is_audit_released = seller.block_requests(PossessionChallenge)
    arrived, released = pause_first_call(node.deliveries.builder, "build_model")
    payment = await market.hold_payment([seller], task_id=task.task_id)

    for event in (is_audit_released, released):
        with pytest.raises(LatticeError, match=f"task_in_use: payment {payment.payment_id}"):
            await delete_task(node, task)
        event.set()
        await arrived.wait()

    async def find_released():
        current = await node.ledger.get_payment(payment.payment_id)
        return current.is_released and current

    payment = await wait_until(find_released)
    expected_model = await node.delivery_reader.export_model(payment)
    await delete_task(node, task)
    await collect_all_groups(node.groups, time.time() + 1e9)
    assert await node.delivery_reader.export_model(payment) == expected_model
    assert await describe_broken_references(node.store) == []


@run_with_market()
async def test_payment_that_settles_during_a_deletion_keeps_its_task(market):
    (node,), seller = market.nodes, await market.add_listed_seller()
    task, _ = await upload_task(node, build_request())
    pause_first_call(node.deliveries.builder, "build_model")
    deleter = node.tasks.deleter
    require_no_payment = deleter._require_no_open_payment

    async def pay_after_the_check(*arguments):
        await require_no_payment(*arguments)
        assert (await market.pay_quote([seller], task_id=task.task_id)).status == "settled"

    deleter._require_no_open_payment = pay_after_the_check
    with pytest.raises(LatticeError, match="task_in_use"):
        await delete_task(node, task)

    assert await load_inline_request(node, task) == build_request()


@run_with_market()
async def test_payment_for_a_deleted_task_is_refused_or_voided(market):
    (node,), seller = market.nodes, await market.add_listed_seller()
    task, _ = await upload_task(node, build_request())
    arrived, released = pause_first_call(node.ledger, "hold_payment")
    hold = asyncio.create_task(market.hold_payment([seller], task_id=task.task_id))
    await arrived.wait()

    await delete_task(node, task)
    released.set()

    assert (await market.wait_for_payment(await hold)).void_reason == "task_lost"
    with pytest.raises(LatticeError, match="not_found"):
        await market.hold_payment([seller], task_id=task.task_id)


@pytest.mark.parametrize("successor", ["retry", "collector"])
@run_with_market()
async def test_interrupted_erasure_gives_no_receipt_and_is_finished(market, monkeypatch, successor):
    (node,) = market.nodes
    task, _ = await upload_task(node, build_request())
    with monkeypatch.context() as patch:
        outage = AsyncMock(side_effect=ObjectUnavailableError("outage"))
        patch.setattr(node.groups.objects, "delete_objects", outage)
        with pytest.raises(LatticeError, match="outcome_unknown"):
            await delete_task(node, task)
        assert list_object_files(market, "keys/*")

    await (delete_task(node, task) if successor == "retry" else node.group_upkeep.collect_groups())

    assert list_object_files(market, "keys/*") == []


@run_with_market()
async def test_receipt_names_the_copies_that_remain(market, monkeypatch):
    (node,) = market.nodes
    task, _ = await upload_task(node, build_request())
    await node.store.put_object(PLAINTEXT_KEY, 1_000.0)

    with monkeypatch.context() as patch:
        patch.setattr(node.groups.objects, "delete_objects", AsyncMock(return_value=False))
        receipt = await delete_task(node, task)

    assert receipt.remaining_copies == ("offline_object_server", *PLAINTEXT_LOCATIONS)
    assert receipt.plaintext_before == 1_000.0
    assert (await delete_task(node, task)).remaining_copies == PLAINTEXT_LOCATIONS
