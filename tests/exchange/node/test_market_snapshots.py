"""Incremental snapshots equal full ones, on a market of several blocks."""

from dataclasses import replace

import numpy as np
import psutil
import pytest
from cachetools import LRUCache

from lattice_exchange.exchange.market import mapped_market
from lattice_exchange.exchange.market.worker_state import load_market
from lattice_exchange.valuation.estimation.seller_features import (
    DISTANCE,
    FeatureBuilder,
    SellerFeatures,
)
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.market import build_market
from lattice_exchange.valuation.market.profile_blocks import BLOCK_SIZE
from testing.cheating.populations import Population
from testing.synthetic_cache import SyntheticCache

SELLER_COUNT = 2 * BLOCK_SIZE + 20


@pytest.fixture
def cache(tmp_path):
    return SyntheticCache(tmp_path, Population("teacher", seed=0), site_count=4)


def draw_profiles(cache):
    return {profile.seller_id: profile for profile in map(cache.draw_profile, range(SELLER_COUNT))}


def save_profiles(cache, profiles):
    return {seller_id: cache.save_profile(profile) for seller_id, profile in profiles.items()}


def copy_profile(cache, source, index):
    return replace(
        cache.draw_profile(index), fingerprint=source.fingerprint, embedding=source.embedding
    )


def test_random_changes_give_the_summary_and_features_of_a_full_build(cache):
    random, profiles, task = np.random.default_rng(0), draw_profiles(cache), cache.prepare_task()
    cached, session = save_profiles(cache, profiles), TaskSession(task)
    builder = FeatureBuilder(session)
    snapshot, copy_counts = cache.build_snapshot(None, cached), []
    # Few sellers change, so that copies are also replaced and removed.
    indices = random.choice(SELLER_COUNT + 40, 12, replace=False)
    for _ in range(40):
        index, source_index = map(int, random.choice(indices, 2, replace=False))
        seller_id, cached = f"s{index:05d}", dict(cached)
        source, action = profiles.get(f"s{source_index:05d}"), random.random()
        if action < 0.2:
            profiles.pop(seller_id, None)
            cached.pop(seller_id, None)
        else:
            is_copy = source is not None and action < 0.8
            profile = copy_profile(cache, source, index) if is_copy else cache.draw_profile(index)
            profiles[seller_id], cached[seller_id] = profile, cache.save_profile(profile)
        snapshot = cache.build_snapshot(snapshot, cached)

        market, expected = load_market(snapshot.files), build_market(profiles.values())
        assert market.summary == expected.summary
        assert sorted(market.seller_ids) == sorted(profiles)
        seller_ids = [key for key in profiles if random.random() < 0.8]
        features, expected_features = (
            SellerFeatures.select_sellers(list(map(builder.get_features, x.blocks)), seller_ids)
            for x in (market, expected)
        )
        np.testing.assert_allclose(features.values, expected_features.values, atol=1e-3)
        assert features.sample_keys.tolist() == expected_features.sample_keys.tolist()
        distances = [session.get_distance(profiles[key]) for key in seller_ids]
        np.testing.assert_allclose(features.values[:, DISTANCE], distances, rtol=1e-6)
        copy_counts.append(len(market.summary.original_ids))
    assert cache.build_snapshot(None, cached).copy_pairs == snapshot.copy_pairs != frozenset()
    assert max(copy_counts) > 2
    assert min(np.diff(copy_counts)) < 0


def test_one_change_rebuilds_its_own_block_and_the_partial_one(cache):
    cached = save_profiles(cache, draw_profiles(cache))
    first = cache.build_snapshot(None, cached)
    cache.workers.job_counts.clear()

    unchanged = cache.build_snapshot(first, dict(cached))
    assert (unchanged.version, cache.workers.job_counts["write_block"]) == (first.version, 0)
    changed = cache.build_snapshot(
        first, cached | {"s00000": cache.save_profile(cache.draw_profile(0))}
    )

    assert (changed.version, cache.workers.job_counts["write_block"]) == (first.version + 1, 2)
    assert changed.blocks[0] is first.blocks[1]


def test_a_worker_holds_a_bounded_number_of_descriptors(cache, monkeypatch):
    monkeypatch.setattr(mapped_market, "_mapped_profiles", LRUCache(16))
    snapshot = cache.build_snapshot(None, save_profiles(cache, draw_profiles(cache)))
    market = load_market(snapshot.files)
    descriptor_count = psutil.Process().num_fds()

    assert all(profile.seller_id == key for key, profile in market.profiles.items())

    assert psutil.Process().num_fds() <= descriptor_count + 16
