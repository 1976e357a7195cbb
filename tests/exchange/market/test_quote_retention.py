"""A quote reads back for its lifetime, whatever the clock of the node that issued it."""

import asyncio
import dataclasses
import time
from types import SimpleNamespace

from lattice_exchange.exchange.quotes import valuation_jobs
from lattice_exchange.protocol.api_quotes import QuoteRequest, ValuationJobRequest
from tests.exchange.market import purchase_harness
from tests.exchange.market.harness import BUYER_ID, run_with_market

configure_market = purchase_harness.configure_market


@run_with_market()
async def test_quote_of_a_node_whose_clock_is_behind_is_not_purged_early(market):
    (seller,), node = await purchase_harness.add_sellers(market, 1), market.nodes[0]
    task = await market.buyer.create_task(validation_row_count=500)
    slow_service = dataclasses.replace(node.quote_service, clock=lambda: time.time() - 3 * 3600)
    signed = await slow_service.create_quote(
        BUYER_ID, QuoteRequest(task.task_id, [seller.seller_id])
    )

    await node.store.purge_expired(await node.store.read_purge_time())

    page = await slow_service.quote_store.list_quotes(BUYER_ID, None, 10)
    assert page.items == [signed]

    await node.store.purge_expired(time.time() + 2 * 3600 + 1)

    assert (await slow_service.quote_store.list_quotes(BUYER_ID, None, 10)).items == []


@run_with_market()
async def test_job_of_a_node_whose_clock_is_behind_is_not_purged_early(market, monkeypatch):
    (seller,), node = await purchase_harness.add_sellers(market, 1), market.nodes[0]
    task = await market.buyer.create_task(validation_row_count=500)
    clock = SimpleNamespace(time=lambda: time.time() - 2 * 86_400)
    monkeypatch.setattr(valuation_jobs, "time", clock)
    quote_request = QuoteRequest(task.task_id, [seller.seller_id])
    request = ValuationJobRequest(idempotency_key="key", quote=quote_request)
    job = await node.valuation_jobs.submit_job(BUYER_ID, request)
    while job.status == "pending":
        await asyncio.sleep(0.05)
        job = await node.valuation_jobs.get_job(BUYER_ID, job.job_id)

    await node.store.purge_expired(await node.store.read_purge_time())

    assert await node.valuation_jobs.get_job(BUYER_ID, job.job_id) == job
