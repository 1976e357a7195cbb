"""A quote or task lasts its lifetime, even if the clock of the node that wrote it is behind."""

import dataclasses
import time
from types import SimpleNamespace

import pytest

from lattice_exchange.exchange.tasks import task_service, task_store
from lattice_exchange.protocol.api_quotes import Quote, QuoteRequest
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.signatures import decode_document
from tests.exchange.market import purchase_harness
from tests.exchange.market.harness import BUYER_ID, run_with_market

configure_market = purchase_harness.configure_market


def read_lagging_time():
    return time.time() - 3 * 3600


@pytest.mark.xfail(raises=LatticeError, strict=True, reason="the issuer's clock sets `expires_at`")
@run_with_market()
async def test_quote_of_a_node_whose_clock_is_behind_can_be_paid(market):
    (seller,), node = await purchase_harness.add_sellers(market, 1), market.nodes[0]
    task = await market.buyer.create_task()
    lagging_service = dataclasses.replace(node.quote_service, clock=read_lagging_time)
    await node.market_cache.refresh_snapshot()
    request = QuoteRequest(task.task_id, [seller.seller_id])
    quote = decode_document(await lagging_service.create_quote(BUYER_ID, request), Quote)

    payment = await market.buyer.hold_payment(quote)

    assert (await market.wait_for_payment(payment)).status == "settled"


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="`expires_at` omits the clock lag")
@run_with_market()
async def test_task_of_a_node_whose_clock_is_behind_lasts_its_lifetime(market, monkeypatch):
    earlier_task = await market.buyer.create_task(train_seed=3, validation_row_count=500)
    clock = SimpleNamespace(time=read_lagging_time, monotonic=time.monotonic)
    for module in (task_service, task_store):
        monkeypatch.setattr(module, "time", clock)

    task = await market.buyer.create_task(train_seed=4, validation_row_count=500)

    assert task.expires_at == pytest.approx(earlier_task.expires_at, abs=600)
