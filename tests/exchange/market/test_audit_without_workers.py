"""Payments to a node's sellers do not depend on that node's workers."""

from unittest.mock import AsyncMock

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from tests.exchange.market.harness import run_with_market


@run_with_market(node_count=2)
async def test_payment_settles_while_the_sellers_node_has_no_worker(market):
    seller = await market.add_listed_seller(node_index=0)
    outage = LatticeError(ErrorCode.UNAVAILABLE, "no worker")
    market.nodes[0].workers.run_urgent = AsyncMock(side_effect=outage)

    assert (await market.pay_quote([seller], node_index=1)).status == "settled"
