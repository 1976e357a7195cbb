"""Solo pilots run when a listing starts and after each append."""

from lattice_exchange.protocol.gateway.seller_messages import Policy, Refusal, RefusalCode
from lattice_exchange.protocol.gateway.training_messages import OpenTraining
from tests.exchange.market.harness import reply_with, run_with_market, wait_until


@run_with_market()
async def test_pilots_survive_changes_of_the_listing_and_continue_after_an_append(market):
    seller, node = await market.add_seller(policy=Policy()), market.nodes[0]
    segments = [
        await seller.enroll_segment(seller.commit_table(rows))
        for rows in (slice(9_000), slice(9_000, 14_500), slice(14_500, 20_000))
    ]

    async def publish_and_list_pilots(segment_count):
        commitment_id = await seller.publish_segments(segments[:segment_count])
        await wait_until(
            lambda: node.presence.sellers[seller.seller_id].piloted_commitment_id == commitment_id
        )
        return node.evidence.get_solo_pilot_ids(commitment_id)

    first, reissued, appended, last, withdrawn = [
        await publish_and_list_pilots(segment_count) for segment_count in (1, 1, 2, 3, 2)
    ]

    assert first == reissued == appended[:2]
    assert appended == last[:4] == withdrawn
    assert (len(first), len(last), len(seller.opened_sessions)) == (2, 6, 6)
    results = await node.evidence.get_pilot_results(last[1::2])
    sizes = [result.checkpoints[-1].effective_size for result in results]
    # Without the earlier generations, a size grows no faster than the squared row count.
    assert sizes[2] / sizes[0] > 1.2 * (results[2].row_count / results[0].row_count) ** 2


@run_with_market()
async def test_pilots_that_a_retirement_ended_run_when_the_segment_is_listed_again(market):
    seller, node = await market.add_seller(policy=Policy()), market.nodes[0]
    seller.overrides[OpenTraining] = reply_with(Refusal(RefusalCode.UNKNOWN_COMMITMENT))

    async def count_pilots():
        await market.wait_for_reason(seller, None)
        await wait_until(lambda: not node.presence.sellers[seller.seller_id].has_pilots_due)
        return len(node.evidence.get_solo_pilot_ids(seller.commitment_id))

    await seller.enroll_table()
    assert await count_pilots() == 0
    seller.overrides.clear()
    await seller.publish_segments(seller.segments)
    assert await count_pilots() == 2
