"""Payments to a node's sellers do not depend on that node's workers."""

import asyncio
from unittest.mock import AsyncMock

from lattice_exchange.exchange.audits import challenges
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from tests.exchange.market.harness import run_with_market


@run_with_market(node_count=2)
async def test_payment_settles_while_the_sellers_node_has_no_worker(market):
    seller = await market.add_listed_seller(node_index=0)
    outage = LatticeError(ErrorCode.UNAVAILABLE, "no worker")
    market.nodes[0].workers.run_urgent = AsyncMock(side_effect=outage)

    assert (await market.pay_quote([seller], node_index=1)).status == "settled"


@run_with_market(node_count=2)
async def test_payment_settles_while_another_job_holds_the_worker_of_the_sellers_node(
    market, monkeypatch
):
    async def wait_for_worker(*_arguments):
        await asyncio.Event().wait()

    monkeypatch.setattr(challenges, "_WORKER_TIMEOUT_SECONDS", 0.05)
    seller = await market.add_listed_seller(node_index=0)
    market.nodes[0].workers.run_urgent = wait_for_worker

    assert (await market.pay_quote([seller], node_index=1)).status == "settled"
