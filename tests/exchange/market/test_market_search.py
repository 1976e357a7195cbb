"""Which sellers a search of the whole market covers."""

from lattice_exchange.protocol.api_operator import PartyUpdate
from lattice_exchange.protocol.api_quotes import OmittedSeller
from tests.exchange.market.harness import BUYER_ID, run_with_market


@run_with_market()
async def test_revoked_seller_is_reported_as_unavailable_only_if_it_is_named(market):
    active_id, revoked_id = [(await market.add_listed_seller()).seller_id for _ in range(2)]
    node = market.nodes[0]
    await node.directory.update_party(revoked_id, PartyUpdate("revoked"))
    await node.market_caches.get_cache().refresh_snapshot()

    whole_market = await node.selector.select_sellers(BUYER_ID, None)
    named = await node.selector.select_sellers(BUYER_ID, [active_id, revoked_id])

    assert whole_market.available_ids == named.available_ids == (active_id,)
    assert (whole_market.omitted, named.omitted) == ([], [OmittedSeller(revoked_id, "revoked")])
