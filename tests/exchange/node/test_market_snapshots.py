"""Snapshots equal a full build in memory, whichever nodes indexed, tested and cached what."""

import asyncio
import errno
import functools
import gc
import inspect
import itertools
import os
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import psutil
import pytest
from cachetools import LRUCache

from lattice_exchange.exchange.market import mapped_market, market_index
from lattice_exchange.exchange.market.profile_prefetch import ProfilePrefetcher
from lattice_exchange.exchange.market.worker_state import load_market
from lattice_exchange.exchange.quotes import quote_jobs
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.store.sqlite import SqliteStore
from lattice_exchange.valuation.estimation.seller_features import (
    DISTANCE,
    FeatureBuilder,
    SellerFeatures,
)
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.market import build_market
from lattice_exchange.valuation.market.profile_blocks import BLOCK_SIZE
from lattice_exchange.valuation.types import Tariff, ValuationRequest
from lattice_exchange.valuation.valuator import Valuator
from testing.cheating.populations import Population
from testing.synthetic_cache import (
    ProfileGenerator,
    SyntheticListings,
    SyntheticNode,
    prepare_site_task,
    simulate_templates,
)

SELLER_COUNT = 2 * BLOCK_SIZE + 20
ORIGINAL_ID, COPY_ID = "s00010", "s00011"


@functools.cache
def simulate_population():
    population = Population("teacher", seed=0)
    return simulate_templates(population, 4), prepare_site_task(population)


class Cluster(SyntheticListings):
    def __init__(self, store, directory):
        super().__init__()
        self._store, self._directories = store, (directory / str(x) for x in itertools.count())
        templates, self.task = simulate_population()
        generator = ProfileGenerator(templates, np.random.default_rng(0))
        self.draw_profile, self.draw_copy = generator.draw_profile, generator.draw_copy

    def add_sellers(self, count):
        self.list_profiles(*map(self.draw_profile, range(count)))

    def start_node(self, owner=None, **options):
        node = SyntheticNode(self, self._store, next(self._directories), **options)
        node.owner = owner
        return node


def run_with_cluster(test):
    @functools.wraps(test)
    def run_test(tmp_path, **arguments):
        async def run_with_store():
            store = await SqliteStore.open(tmp_path / "store.db")
            try:
                await test(Cluster(store, tmp_path), **arguments)
            finally:
                await store.close()

        asyncio.run(run_with_store())

    cluster, *others = inspect.signature(test).parameters.values()
    run_test.__signature__ = inspect.Signature([cluster.replace(name="tmp_path"), *others])
    return run_test


async def get_original_ids(node, catalogue=None):
    return (await node.refresh_snapshot(catalogue)).summary.original_ids


def change_listing(cluster, random, indices):
    """Remove, reissue, revert, copy or replace the table of one of the sellers `indices`."""
    index, source_index = map(int, random.choice(indices, 2, replace=False))
    seller_id, action = f"s{index:05d}", random.random()
    listed = {profile.seller_id: profile for profile in cluster.get_listed_profiles()}
    earlier = [profile for profile in cluster.profiles.values() if profile.seller_id == seller_id]
    if action < 0.15:
        cluster.delist_seller(seller_id)
    elif action < 0.4 and earlier:
        cluster.list_profiles(earlier[-2:][random.integers(len(earlier[-2:]))])
    elif action < 0.85 and (source := listed.get(f"s{source_index:05d}")):
        cluster.list_profiles(cluster.draw_copy(source, index))
    else:
        cluster.list_profiles(cluster.draw_profile(index))


@run_with_cluster
async def test_random_changes_give_the_summary_and_features_of_a_full_build(cluster):
    cluster.add_sellers(SELLER_COUNT)
    random, session, node = (
        np.random.default_rng(0),
        TaskSession(cluster.task),
        cluster.start_node(),
    )
    builder, copy_counts = FeatureBuilder(session), []
    await node.refresh_snapshot()
    # Few sellers change, so that copies are also replaced and removed.
    indices = random.choice(SELLER_COUNT + 40, 12, replace=False)
    for _ in range(40):
        change_listing(cluster, random, indices)
        snapshot = await node.refresh_snapshot()

        market, expected = load_market(snapshot.files), build_market(cluster.get_listed_profiles())
        assert market.summary == expected.summary
        assert sorted(key for x in market.blocks for key in x.seller_ids) == sorted(
            expected.profiles
        )
        seller_ids = [key for key in expected.profiles if random.random() < 0.8]
        features, expected_features = (
            SellerFeatures.select_sellers(builder.list_features(x), seller_ids)
            for x in (market, expected)
        )
        np.testing.assert_allclose(features.values, expected_features.values, atol=1e-3)
        assert features.sample_keys.tolist() == expected_features.sample_keys.tolist()
        distances = [session.get_distance(expected.profiles[key]) for key in seller_ids]
        np.testing.assert_allclose(features.values[:, DISTANCE], distances, rtol=1e-6)
        copy_counts.append(len(market.summary.original_ids))
    assert await get_original_ids(cluster.start_node()) == snapshot.summary.original_ids != {}
    assert max(copy_counts) > 2
    assert min(np.diff(copy_counts)) < 0


@pytest.mark.parametrize("seed", range(3))
@run_with_cluster
async def test_lagging_replaced_and_unreachable_nodes_find_every_current_copy(cluster, seed):
    random, catalogues, copy_count = np.random.default_rng(seed), [cluster.catalogue], 0
    nodes = [cluster.start_node() for _ in range(4)]
    for _ in range(150):
        change_listing(cluster, random, range(6))
        catalogues.append(cluster.catalogue)
        if random.random() < 0.1:
            nodes[random.integers(len(nodes))] = cluster.start_node()
        node, owner = (nodes[index] for index in random.choice(len(nodes), 2, replace=False))
        node.owner, owner.owner = owner if random.random() < 0.7 else None, None
        known_version = node.index.catalogue.version if node.index else 0
        catalogue = catalogues[max(cluster.catalogue.version - random.integers(4), known_version)]

        snapshot = await node.refresh_snapshot(catalogue)

        # A quote sells only the commitments that are still current.
        current = [
            profile
            for profile in cluster.get_listed_profiles()
            if snapshot.find_profile(cluster.catalogue.listings[profile.seller_id])
        ]
        expected_ids = build_market(current).summary.original_ids
        assert expected_ids.keys() <= snapshot.summary.original_ids.keys()
        if catalogue is cluster.catalogue:
            assert snapshot.summary.original_ids == expected_ids
        copy_count += len(expected_ids)
    assert copy_count > 100


@pytest.mark.parametrize("seed", range(4))
@run_with_cluster
async def test_nodes_with_stalled_entries_offer_no_copy_of_an_offered_table(cluster, seed):
    random, held_count = np.random.default_rng(seed), 0
    nodes = [cluster.start_node() for _ in range(3)]
    for step in range(150):
        change_listing(cluster, random, range(6))
        node, owner = (nodes[index] for index in random.choice(len(nodes), 2, replace=False))
        node.owner, owner.owner = owner if random.random() < 0.7 else None, None
        node.stalled_ids = {f"s{x:05d}" for x in range(6) if step % 3 and random.random() < 0.4}

        snapshot = await node.refresh_snapshot()

        listed, listings = cluster.get_listed_profiles(), cluster.catalogue.listings
        offered = [x for x in listed if snapshot.find_profile(listings[x.seller_id])]
        expected_ids = build_market(offered).summary.original_ids
        assert expected_ids.keys() <= snapshot.summary.original_ids.keys()
        if not node.stalled_ids:
            assert (len(offered), snapshot.summary.original_ids) == (len(listed), expected_ids)
        held_count += bool(snapshot.index.held_ids)
    assert held_count > 3


@run_with_cluster
async def test_a_stalled_table_delays_only_later_new_tables(cluster):
    node, original = cluster.start_node(), cluster.draw_profile(10)
    cluster.list_profiles(reissued := cluster.draw_profile(0), cluster.draw_profile(1))
    await node.refresh_snapshot()
    node.stalled_ids = {ORIGINAL_ID}
    cluster.list_profiles(cluster.draw_profile(2), original, cluster.draw_copy(original, 11))
    cluster.list_profiles(reissued)
    cluster.delist_seller("s00001")

    snapshot = await node.refresh_snapshot()

    assert snapshot.listings == {x: cluster.catalogue.listings[x] for x in ("s00000", "s00002")}
    node.stalled_ids = set()
    assert await get_original_ids(node) == {COPY_ID: ORIGINAL_ID}


@run_with_cluster
async def test_a_reissued_copy_stays_a_duplicate_while_its_original_is_stalled(cluster):
    node, original = cluster.start_node(), cluster.draw_profile(10)
    cluster.list_profiles(original, copy := cluster.draw_copy(original, 11))
    await node.refresh_snapshot()
    node.stalled_ids = {ORIGINAL_ID}
    cluster.list_profiles(cluster.draw_profile(10), copy)

    assert await get_original_ids(node) == {COPY_ID: ORIGINAL_ID}
    node.stalled_ids = set()
    assert await get_original_ids(node) == {}


@run_with_cluster
async def test_a_copy_is_found_if_the_original_was_tested_before_it_was_listed(cluster):
    first, second = cluster.start_node(), cluster.start_node()
    cluster.list_profiles(cluster.draw_copy(original := cluster.draw_profile(10), 11))
    earlier_catalogue = cluster.catalogue
    cluster.list_profiles(original)

    assert await get_original_ids(second) == {COPY_ID: ORIGINAL_ID}
    assert await get_original_ids(first, earlier_catalogue) == {}
    assert await get_original_ids(cluster.start_node()) == {COPY_ID: ORIGINAL_ID}


@run_with_cluster
async def test_a_table_that_crashed_the_workers_is_compared_once_it_is_built(cluster, monkeypatch):
    monkeypatch.setattr(market_index, "_CRASH_RETRY_DELAY_SECONDS", 0)
    healthy, failing = cluster.start_node(), cluster.start_node()
    await failing.refresh_snapshot()
    cluster.list_profiles(original := cluster.draw_profile(10))
    earlier_catalogue, failing.crashing_ids = cluster.catalogue, {ORIGINAL_ID}
    cluster.list_profiles(cluster.draw_copy(original, 11))
    assert await get_original_ids(failing) == {}
    await healthy.refresh_snapshot(earlier_catalogue)

    assert await get_original_ids(cluster.start_node()) == {COPY_ID: ORIGINAL_ID}


@run_with_cluster
async def test_only_the_owner_builds_and_tests_and_an_empty_node_does_neither(cluster):
    cluster.add_sellers(8)
    owner = cluster.start_node()
    await owner.refresh_snapshot()
    nodes = [cluster.start_node(owner) for _ in range(3)]
    for node in nodes:
        await node.refresh_snapshot()
    owner.workers.job_counts.clear()
    cluster.list_profiles(original := cluster.draw_profile(10), cluster.draw_copy(original, 11))

    for node in [*nodes, empty_node := cluster.start_node()]:
        assert await get_original_ids(node) == {COPY_ID: ORIGINAL_ID}

    assert {name for x in [*nodes, empty_node] for name in x.workers.job_counts} == {"write_block"}
    assert [owner.workers.job_counts[x] for x in ("write_profile", "screen_copies")] == [2, 2]


@run_with_cluster
async def test_one_change_rebuilds_its_own_block_and_the_partial_one(cluster):
    cluster.add_sellers(SELLER_COUNT)
    node = cluster.start_node()
    first = await node.refresh_snapshot()
    node.workers.job_counts.clear()

    unchanged = await node.refresh_snapshot()
    assert (unchanged.files, node.workers.job_counts) == (first.files, {})
    cluster.list_profiles(cluster.draw_profile(0))
    changed = await node.refresh_snapshot()

    assert node.workers.job_counts["write_block"] == 2
    assert len(set(changed.blocks) & set(first.blocks)) == 1


@run_with_cluster
async def test_a_lost_block_is_rebuilt_from_the_store(cluster):
    cluster.add_sellers(8)
    node = cluster.start_node()
    os.unlink((await node.refresh_snapshot()).blocks[0].file)
    node.workers.job_counts.clear()

    (block,) = load_market((await node.refresh_snapshot()).files).blocks

    assert (len(block.seller_ids), node.workers.job_counts) == (8, {"write_block": 1})


@pytest.mark.parametrize("budget_cents", [None, 0, 60_000])
@run_with_cluster
async def test_a_search_does_not_depend_on_the_cached_profiles(cluster, monkeypatch, budget_cents):
    cluster.add_sellers(60)
    owner = cluster.start_node()
    profile_bytes = (await owner.refresh_snapshot()).profiles["s00000"].size_bytes
    node = cluster.start_node(owner, capacity_bytes=3 * profile_bytes)
    snapshot, valuator = await node.refresh_snapshot(), Valuator(cluster.task)
    request = ValuationRequest(tuple(snapshot.profiles), 3, budget_cents, is_whole_market=True)
    monkeypatch.setattr(quote_jobs, "load_valuator", lambda _: valuator)
    monkeypatch.setattr(mapped_market, "_mapped_profiles", LRUCache(2))
    job = quote_jobs.value_request, snapshot.files, "task", request, Tariff()

    # Over `MAX_MIX_SIZE` sellers, nothing is loaded in advance.
    valuation = await snapshot.run_with_profiles((), functools.partial(node.workers.run_job, *job))

    market = build_market(cluster.get_listed_profiles())
    assert valuation == Valuator(cluster.task).value_request(market, request, Tariff())
    assert 2 < node.workers.job_counts["value_request"] < 12
    assert node.workers.job_counts["write_profile"] == 0
    await asyncio.sleep(0)
    gc.collect()
    directory = os.path.dirname(node.profile_cache.get_path(""))
    assert 0 < sum(file.stat().st_size for file in os.scandir(directory)) <= 3 * profile_bytes


@pytest.mark.parametrize(
    ("capacity", "owned_count", "expected_count"), [(12, 4, 12), (10, 2, 4), (6, 4, 4), (6, 6, 0)]
)
@run_with_cluster
async def test_a_node_prefetches_and_keeps_its_share_or_the_whole_market(
    cluster, capacity, owned_count, expected_count
):
    cluster.add_sellers(12)
    profiles = (await cluster.start_node().refresh_snapshot()).profiles
    profile_bytes = max(profile.size_bytes for profile in profiles.values())
    node = cluster.start_node(capacity_bytes=capacity * profile_bytes)
    snapshot = await node.refresh_snapshot()
    node.ranks = {key: index // owned_count for index, key in enumerate(profiles)}
    expected_ids = {x.profile_id for x in list(profiles.values())[:expected_count]}

    await ProfilePrefetcher(node.profile_cache, lambda: snapshot).start_prefetch()
    assert node.profile_cache.retained.list_keys() == expected_ids
    for seller_id in profiles:
        await snapshot.load_profile_file(seller_id)

    assert len(node.profile_cache.retained.list_keys()) == capacity
    assert node.profile_cache.retained.list_keys() >= {
        *expected_ids,
        profiles[seller_id].profile_id,
    }


@run_with_cluster
async def test_a_full_disk_makes_a_cache_miss_unavailable(cluster, monkeypatch):
    cluster.add_sellers(1)
    await (owner := cluster.start_node()).refresh_snapshot()
    snapshot = await cluster.start_node(owner).refresh_snapshot()
    monkeypatch.setattr(Path, "write_bytes", Mock(side_effect=OSError(errno.ENOSPC, "no space")))

    with pytest.raises(LatticeError, match=r"^unavailable.*no space"):
        await snapshot.load_profile_file("s00000")


@run_with_cluster
async def test_a_worker_holds_a_bounded_number_of_descriptors(cluster, monkeypatch):
    monkeypatch.setattr(mapped_market, "_mapped_profiles", LRUCache(16))
    cluster.add_sellers(64)
    market = load_market((await cluster.start_node().refresh_snapshot()).files)
    descriptor_count = psutil.Process().num_fds()

    assert all(profile.seller_id == key for key, profile in market.profiles.items())

    assert psutil.Process().num_fds() <= descriptor_count + 16
