"""The market cache follows changes incrementally, and a restarted node reuses its profiles."""

import asyncio
import gc
import os
from collections import Counter
from functools import partial
from pathlib import Path
from unittest.mock import AsyncMock

import msgspec
import pytest

from lattice_exchange.exchange.errors import UnconfirmedSellerError, WorkerCrashError
from lattice_exchange.exchange.market import peer_queries
from lattice_exchange.exchange.market.mapped_market import report_missing_profiles
from lattice_exchange.exchange.market.sold_evidence import SoldEvidence
from lattice_exchange.exchange.market.worker_state import load_market
from lattice_exchange.exchange.wiring.node import ExchangeNode
from lattice_exchange.exchange.workers.cache_files import load_object
from lattice_exchange.protocol.api_operator import PartyUpdate
from lattice_exchange.protocol.gateway.seller_messages import Policy
from lattice_exchange.store.base import DamagedStoreError
from tests.exchange.market.harness import BUYER_ID, NO_PILOTS, run_with_market, wait_until
from tests.exchange.market.test_listings import append_segment


def count_jobs(node, crashing_name=None):
    """Run the node's jobs in threads, and return their counts by function name."""
    counts = Counter()

    async def run_job(function, *arguments):
        counts[function.__name__] += 1
        if function.__name__ == crashing_name:
            raise WorkerCrashError("3 workers exited")
        return await asyncio.to_thread(function, *arguments)

    node.workers.run_job = node.workers.run_urgent = run_job
    return counts


async def restart_cache(node):
    """Return a new context on the directory and store of `node`, and its job counts."""
    restarted = ExchangeNode(node.config, node.store, objects=None)
    counts = count_jobs(restarted)
    await restarted.schemas.find_schema()
    await restarted.market_caches.get_cache().refresh_snapshot()
    return restarted, counts


async def load_file(node, seller_id):
    return await (await node.market_caches.get_cache().refresh_snapshot()).load_profile_file(
        seller_id
    )


@report_missing_profiles
def list_class_counts(files):
    return [len(profile.class_row_counts) for profile in load_market(files).profiles.values()]


async def wait_for_selection(node, expected_reasons):
    async def has_expected_reasons():
        await node.directory.refresh_state()
        await node.market_caches.get_cache().refresh_snapshot()
        selection = await node.selector.select_sellers(BUYER_ID, None)
        reasons = {seller.seller_id: seller.reason for seller in selection.omitted}
        return reasons | dict.fromkeys(selection.available_ids) == expected_reasons

    node.presence.is_initialized = True
    await wait_until(has_expected_reasons)


@run_with_market()
async def test_a_restart_rebuilds_only_a_damaged_profile_and_deletes_foreign_files(market):
    for _ in range(3):
        await market.add_listed_seller()
    node = market.nodes[0]
    damaged_path = Path(await load_file(node, "seller-1"))
    await node.market_caches.get_cache().index_builder.published.wait_for_writes()
    await node.market_caches.get_cache().copy_tester.published.wait_for_writes()
    os.truncate(damaged_path, 4_096)
    (damaged_path.parent / "other-code-version").write_bytes(b"")

    restarted, counts = await restart_cache(node)
    snapshot = restarted.market_caches.get_cache().snapshot
    assert counts.keys() == {"write_context", "write_block"}
    run_job = partial(asyncio.to_thread, list_class_counts, snapshot.files)
    class_counts = await snapshot.run_with_profiles(snapshot.profiles, run_job)
    gc.collect()

    assert (class_counts, counts["write_profile"]) == ([2] * 3, 1)
    paths = {Path(await snapshot.load_profile_file(seller_id)) for seller_id in snapshot.profiles}
    assert paths == set(damaged_path.parent.iterdir())
    assert [item.class_indices for item in snapshot.profiles.values()] == [(0, 1)] * 3


@run_with_market()
async def test_a_replaced_commitment_rebuilds_one_profile_and_deletes_the_old_file(market):
    sellers = [await market.add_listed_seller() for _ in range(2)]
    node = market.nodes[0]
    old_path = Path(await load_file(node, "seller-0"))
    counts = count_jobs(node)

    commitment_id = await append_segment(sellers[0])
    snapshot = await node.market_caches.get_cache().refresh_snapshot()
    gc.collect()

    assert counts["write_profile"] == 1
    assert snapshot.listings["seller-0"].commitment_id == commitment_id
    assert old_path not in set(old_path.parent.iterdir())


@run_with_market()
async def test_a_profile_keeps_its_pilots_after_a_reissue_of_its_commitment(market):
    node, seller = market.nodes[0], await market.add_listed_seller(policy=Policy())
    await wait_until(lambda: len(node.evidence.get_solo_pilot_ids(seller.commitment_id)) == 2)
    purchased = SoldEvidence(
        *(seller.seller_id, seller.commitment_id),
        tuple(node.evidence.get_segment_ids(seller.commitment_id)),
        node.evidence.get_solo_pilot_ids(seller.commitment_id),
    )
    await seller.publish_segments(seller.segments)

    snapshot = await node.market_caches.get_cache().refresh_snapshot()
    files = await node.market_caches.get_cache().load_profile_files([purchased], snapshot)

    assert files[seller.seller_id] is await snapshot.load_profile_file(seller.seller_id)
    profile = load_object(files[seller.seller_id])
    assert None not in (profile.pilots.linear, profile.pilots.mlp)


@run_with_market()
async def test_a_profile_that_crashes_workers_is_omitted_and_retried(market, monkeypatch):
    monkeypatch.setattr(
        "lattice_exchange.exchange.market.market_index._CRASH_RETRY_DELAY_SECONDS", 0
    )
    node = market.nodes[0]
    # A fifth seller is too little growth to refit the prior, which would rebuild every profile.
    expected = dict.fromkeys([(await market.add_listed_seller()).seller_id for _ in range(4)])
    await node.market_caches.get_cache().refresh_snapshot()
    count_jobs(node, crashing_name="write_profile")
    await market.add_listed_seller()

    await wait_for_selection(node, expected | {"seller-4": "evidence_pending"})
    with pytest.raises(UnconfirmedSellerError, match="evidence_pending"):
        await node.selector.select_sellers(BUYER_ID, ["seller-4"])
    count_jobs(node)
    await wait_for_selection(node, expected | {"seller-4": None})


@run_with_market()
async def test_a_search_follows_presence_policies_and_the_operator(market):
    node = market.nodes[0]
    _, second, third = [await market.add_listed_seller() for _ in range(3)]
    expected = dict.fromkeys(["seller-0", "seller-1", "seller-2"])
    await wait_for_selection(node, expected)

    await second.close_connection()
    await wait_for_selection(node, expected | {"seller-1": "offline"})
    await second.connect_to_gateway()
    third.policy = msgspec.structs.replace(NO_PILOTS, approved_buyer_ids=("other",))
    await wait_for_selection(node, expected | {"seller-2": "buyer_not_approved"})
    approved = await node.selector.select_sellers("other", None, {"seller-0"})
    assert (approved.available_ids, approved.omitted) == (("seller-1", "seller-2"), [])

    third.policy = NO_PILOTS
    await node.directory.update_party("seller-1", PartyUpdate(paused=True))
    await wait_for_selection(node, expected | {"seller-1": "paused_by_operator"})


@run_with_market()
async def test_a_reissue_runs_no_job_and_keeps_every_file(market):
    node, seller = market.nodes[0], await market.add_listed_seller()
    before, counts = await node.market_caches.get_cache().refresh_snapshot(), count_jobs(node)

    commitment_id = await seller.publish_segments(seller.segments)
    await market.wait_for_reason(seller, None)
    selection = await node.selector.select_sellers(BUYER_ID, [seller.seller_id])

    assert before.listings[seller.seller_id].commitment_id != commitment_id
    assert selection.get_commitment_id(seller.seller_id) == commitment_id
    assert (selection.snapshot.files, counts) == (before.files, {})


def disable_timeouts(monkeypatch):
    monkeypatch.setattr(peer_queries, "_URGENT_TIMEOUT_SECONDS", 1e6)
    monkeypatch.setattr(peer_queries, "_MAX_URGENT_POLL_COUNT", 10**6)


async def replace_shared_table(market):
    """Extend a table once all nodes share profiles. Return the nodes, its owner first."""
    seller, _ = [await market.add_listed_seller() for _ in range(2)]
    for node in market.nodes:
        await node.market_caches.get_cache().refresh_snapshot()
    version, key = market.nodes[0].peer_cache.cache_version, seller.seller_id
    await wait_until(
        lambda: (
            {len(x.presence.rank_nodes(key, version)) for x in market.nodes} == {len(market.nodes)}
        )
    )
    for node in market.nodes:  # On a busy machine, a probe can fail and move the ownership.
        node.peer_cache.is_suspected = lambda _url: False
    await append_segment(seller)
    urls = market.nodes[0].presence.rank_nodes(key)
    return sorted(market.nodes, key=lambda node: urls.index(node.config.gateway_url))


@run_with_market(node_count=3)
async def test_only_the_owner_builds_a_profile_and_tests_it_for_copies(market, monkeypatch):
    disable_timeouts(monkeypatch)
    monkeypatch.setattr(peer_queries, "_POLL_SECONDS", 0.002)  # The owner is busy for many polls.
    nodes = await replace_shared_table(market)
    counts = list(map(count_jobs, nodes))

    files = [await load_file(node, "seller-0") for node in reversed(nodes)]

    assert [item["write_profile"] for item in counts] == [1, 0, 0]
    assert [item["screen_copies"] for item in counts] == [1, 0, 0]
    assert len({load_object(file).evidence_id for file in files}) == 1


@run_with_market(node_count=3)
async def test_the_next_node_answers_for_a_suspected_owner(market, monkeypatch):
    disable_timeouts(monkeypatch)
    owner, *nodes = await replace_shared_table(market)
    owner.peer_cache.register_handler(owner_handler := AsyncMock(return_value=None))
    counts = list(map(count_jobs, nodes))
    for node in nodes:
        node.peer_cache.is_suspected = owner.config.gateway_url.__eq__

    await load_file(nodes[1], "seller-0")

    assert [item["write_profile"] for item in counts] == [1, 0]
    owner_handler.assert_not_called()


@pytest.mark.parametrize("fault", ["dead", "silent", "stalled", "damaged", "upgraded"])
@run_with_market(node_count=2)
async def test_a_node_builds_a_profile_that_its_owner_does_not_provide(market, monkeypatch, fault):
    owner, node = await replace_shared_table(market)
    counts = count_jobs(node)
    if fault == "dead":
        await market.crash_node(market.nodes.index(owner))
    elif fault == "silent":
        owner.peer_cache.register_handler(lambda _: asyncio.Event().wait())
    elif fault == "stalled":
        monkeypatch.setattr(peer_queries, "_POLL_SECONDS", 0.01)
        owner.market_caches.peer_answers._answer_request = lambda _: asyncio.Event().wait()
    elif fault == "damaged":
        owner.peer_cache.register_handler(
            AsyncMock(return_value=msgspec.msgpack.encode([[0], b"truncated"]))
        )
    else:
        owner.presence.cache_version = "other code"
        owner.router.transfer_handlers.clear()

    snapshot = await node.market_caches.get_cache().refresh_snapshot()

    assert (counts["write_profile"], snapshot.profiles["seller-0"].class_indices) == (1, (0, 1))


@run_with_market(node_count=2)
async def test_an_owner_without_a_profile_takes_it_from_the_next_node(market, monkeypatch):
    disable_timeouts(monkeypatch)
    owner, node = await replace_shared_table(market)
    await load_file(node, "seller-0")
    os.unlink(await load_file(owner, "seller-0"))
    counts = [count_jobs(owner), count_jobs(node)]

    assert load_object(await load_file(owner, "seller-0")).seller_id == "seller-0"
    assert counts == [{}, {}]


@run_with_market(node_count=3)
async def test_each_seller_has_one_owner_also_after_a_node_stops_offering_its_cache(market):
    nodes, keys = await replace_shared_table(market), list(map(str, range(200)))
    version = nodes[0].peer_cache.cache_version

    for count in (3, 2):
        await wait_until(
            lambda n=count: all(len(x.presence.rank_nodes("", version)) == n for x in nodes[:n])
        )
        ranks = [node.peer_cache.get_ranks(keys) for node in nodes[:count]]
        assert all(0 in node_ranks for node_ranks in ranks)
        assert {tuple(sorted(x)) for x in zip(*ranks, strict=True)} == {tuple(range(count))}
        nodes[-1].presence.cache_version = None


@run_with_market()
async def test_a_failed_read_of_the_evidence_does_not_invalidate_a_seller(market, monkeypatch):
    node, seller = market.nodes[0], await market.add_listed_seller()
    with monkeypatch.context() as patch:
        error = DamagedStoreError("a replica returned other bytes")
        patch.setattr(node.evidence, "get_pilot_results", AsyncMock(side_effect=error))
        with pytest.raises(DamagedStoreError):
            await node.market_caches.get_cache().refresh_snapshot()

    await wait_for_selection(node, {seller.seller_id: None})
