"""Many sellers that connect at once do not all use the store at once."""

import asyncio

from lattice_exchange.exchange.sellers import requests
from tests.exchange.market.harness import run_with_market, wait_until


@run_with_market()
async def test_greetings_beyond_the_limit_wait_and_are_then_answered(market, monkeypatch):
    limit = requests._MAX_CONCURRENT_WELCOME_COUNT
    sellers = [await market.add_seller() for _ in range(limit + 4)]
    started_ids, is_released = [], asyncio.Event()

    async def get_delayed_checkpoint(_store, seller_id):
        started_ids.append(seller_id)
        await is_released.wait()

    monkeypatch.setattr(requests, "get_checkpoint", get_delayed_checkpoint)
    reconnections = asyncio.gather(*(seller.connect_to_gateway() for seller in sellers))
    await wait_until(lambda: len(started_ids) >= limit)
    # A further greeting would get this far within a few reads of the store.
    for _ in range(50):
        await market.nodes[0].ledger.get_catalogue()
    assert len(started_ids) == limit

    is_released.set()
    await reconnections

    assert sorted(started_ids) == sorted(seller.seller_id for seller in sellers)
