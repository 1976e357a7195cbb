"""The market prior averages only segments that are still on sale, and no quote waits for it."""

import asyncio

import pytest

from lattice_exchange.exchange.market import market_priors
from tests.exchange.market.harness import BUYER_ID, run_with_market, wait_until
from tests.exchange.market.test_listings import append_segment, erase_row, publish_erasure
from tests.exchange.market.test_market_cache import count_jobs, restart_cache


@pytest.fixture
def immediate_refits(monkeypatch):
    monkeypatch.setattr(market_priors, "_WITHDRAWAL_DELAY_SECONDS", 0.0)


async def get_sample_id(node):
    cache = node.market_caches.get_cache()
    await cache.update_snapshot()
    return (await cache.refresh_snapshot()).index.prior.sample_id


async def list_sellers(market, count=4):
    """Four sellers are the smallest sample, and a fifth is too little growth for a refit."""
    sellers = []
    for _ in range(count):
        sellers.append(await market.add_listed_seller())
        for node in market.nodes:
            await get_sample_id(node)
    return sellers


def block_builds(node):
    """Return an event that the node's profile builds wait for, and their seller IDs."""
    is_released, seller_ids = asyncio.Event(), []

    async def run_job(function, *arguments):
        if function.__name__ == "write_profile":
            seller_ids.append(arguments[0].seller_id)
            await is_released.wait()
        return await asyncio.to_thread(function, *arguments)

    node.workers.run_job = node.workers.run_urgent = run_job
    return is_released, seller_ids


async def get_offered_commitment_id(market, node, seller):
    await market.wait_for_reason(seller, None)
    selection = await node.selector.select_sellers(BUYER_ID, [seller.seller_id])
    return selection.get_commitment_id(seller.seller_id)


@run_with_market(node_count=2)
async def test_withdrawn_sketch_leaves_the_market_prior_after_the_delay(market, monkeypatch):
    seller, *_ = await list_sellers(market)
    sample_id, counts = await get_sample_id(market.nodes[0]), list(map(count_jobs, market.nodes))

    await seller.publish_segments(())

    assert [await get_sample_id(node) for node in market.nodes] == [sample_id] * 2
    assert not any(item["write_profile"] for item in counts)
    key, store = market_priors.SAMPLE_KEY, market.nodes[0].store
    refit_at = (await store.get_object(key, market_priors._PriorSample)).refit_at
    assert refit_at <= store.read_time() + 600
    for node in market.nodes:
        monkeypatch.setattr(node.market_caches.get_cache()._priors, "_store", LateStore(store))
    first_id, second_id = [await get_sample_id(node) for node in market.nodes]
    assert first_id == second_id != sample_id


class LateStore:
    def __init__(self, store):
        self.get_object, self.update_object = store.get_object, store.update_object
        self.read_time = lambda: store.read_time() + 600


@pytest.mark.usefixtures("immediate_refits")
@run_with_market()
async def test_prior_is_refitted_only_without_a_segment_that_it_averaged(market):
    (seller, *_), node = await list_sellers(market), market.nodes[0]
    sample_id = await get_sample_id(node)

    await append_segment(seller)
    await erase_row(seller)
    await publish_erasure(seller)
    assert await get_sample_id(node) == sample_id

    await seller.publish_segments(seller.segments[1:])
    assert await get_sample_id(node) != sample_id


@pytest.mark.usefixtures("immediate_refits")
@run_with_market(node_count=2)
async def test_nodes_agree_on_the_prior_if_a_withdrawal_makes_its_sample_too_small(market):
    sellers = await list_sellers(market)
    sample_id = await get_sample_id(market.nodes[0])
    await market.add_listed_seller()
    assert [await get_sample_id(node) for node in market.nodes] == [sample_id] * 2

    await sellers[0].publish_segments(())

    first_id, second_id = [await get_sample_id(node) for node in market.nodes]
    assert first_id == second_id != sample_id


@pytest.mark.usefixtures("immediate_refits")
@run_with_market()
async def test_changed_seller_does_not_wait_for_a_refit(market):
    (retired, seller, *_), node = await list_sellers(market, 6), market.nodes[0]
    cache, sample_id = node.market_caches.get_cache(), await get_sample_id(node)
    is_released, built_ids = block_builds(node)
    await retired.publish_segments(())
    for _ in range(2):  # The first update schedules the refit.
        await cache.update_snapshot()
    await wait_until(lambda: built_ids)

    await erase_row(seller)
    await publish_erasure(seller)

    assert await get_offered_commitment_id(market, node, seller) == seller.commitment_id
    assert (cache.snapshot.index.prior.sample_id, len(built_ids)) == (sample_id, 1)
    counts = count_jobs(node)
    is_released.set()
    assert await get_sample_id(node) != sample_id
    assert (counts["write_profile"], counts["screen_copies"]) == (4, 0)
    await cache.index_builder.published.wait_for_writes()
    await cache.copy_tester.published.wait_for_writes()
    assert "write_profile" not in (await restart_cache(node))[1]


@run_with_market()
async def test_new_seller_is_offered_before_its_refit_and_then_reported_as_quotable(market):
    await list_sellers(market, 3)
    node, is_fitted = market.nodes[0], asyncio.Event()
    sample_id, run_job = await get_sample_id(node), node.workers.run_job

    async def delay_prior(function, *arguments):
        if function.__name__ == "write_prior" and arguments[1]:
            await is_fitted.wait()
        return await run_job(function, *arguments)

    node.workers.run_job = delay_prior
    seller = await market.add_listed_seller()
    listing = await node.ledger.get_listing(seller.seller_id)

    assert await get_offered_commitment_id(market, node, seller) == seller.commitment_id
    assert not node.selector.is_quotable(listing)
    is_fitted.set()
    assert await get_sample_id(node) != sample_id
    assert node.selector.is_quotable(listing)


@run_with_market()
async def test_small_erasure_builds_nothing_and_waits_for_no_other_seller(market):
    (appender, seller), node = await list_sellers(market, 2), market.nodes[0]
    is_released, built_ids = block_builds(node)
    await append_segment(appender)
    await node.market_caches.get_cache().update_snapshot()
    await wait_until(lambda: built_ids)

    await erase_row(seller)
    await publish_erasure(seller)

    assert await get_offered_commitment_id(market, node, seller) == seller.commitment_id
    assert built_ids == [appender.seller_id]
    is_released.set()
    assert await get_offered_commitment_id(market, node, appender) == appender.commitment_id
