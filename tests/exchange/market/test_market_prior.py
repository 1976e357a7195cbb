"""The market prior averages only segments that are still on sale."""

from tests.exchange.market.harness import run_with_market
from tests.exchange.market.test_listings import append_segment, erase_row, publish_erasure


async def get_sample_id(node):
    return (await node.market_caches.get_cache().refresh_snapshot()).index.prior.sample_id


@run_with_market(node_count=2)
async def test_withdrawn_sketch_leaves_the_market_prior(market):
    seller, _ = [await market.add_listed_seller() for _ in range(2)]
    sample_id = await get_sample_id(market.nodes[0])

    await seller.publish_segments(())

    first_id, second_id = [await get_sample_id(node) for node in market.nodes]
    assert first_id == second_id != sample_id


@run_with_market()
async def test_prior_is_refitted_only_without_a_segment_that_it_averaged(market):
    seller, node = await market.add_listed_seller(), market.nodes[0]
    sample_id = await get_sample_id(node)

    await append_segment(seller)
    await erase_row(seller)
    await publish_erasure(seller)
    assert await get_sample_id(node) == sample_id

    await seller.publish_segments(seller.segments[1:])
    assert await get_sample_id(node) != sample_id


@run_with_market(node_count=2)
async def test_nodes_agree_on_the_prior_if_a_withdrawal_makes_its_sample_too_small(market):
    sellers = [await market.add_listed_seller() for _ in range(4)]
    sample_id = await get_sample_id(market.nodes[0])
    await market.add_listed_seller()
    assert [await get_sample_id(node) for node in market.nodes] == [sample_id] * 2

    await sellers[0].publish_segments(())

    first_id, second_id = [await get_sample_id(node) for node in market.nodes]
    assert first_id == second_id != sample_id
