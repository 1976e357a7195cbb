"""Evidence is priced while it is valid, and is neither delivered nor owned if it is not priced."""

import pytest

from lattice_exchange.exchange.settlement import training_jobs
from lattice_exchange.exchange.workers.cache_files import load_object
from lattice_exchange.protocol.gateway.training_messages import OpenTraining
from lattice_exchange.valuation.market import profile as profile_module
from lattice_exchange.valuation.pilots import planning
from tests.exchange.market import purchase_harness
from tests.exchange.market.harness import run_with_market
from tests.exchange.market.purchase_harness import FIRST_ID, add_sellers, append_segment, run_pilots

configure_market = purchase_harness.configure_market
BOTH_PURPOSES = ("pilot", "training")


@pytest.fixture(autouse=True)
def plan_every_job(monkeypatch):
    monkeypatch.setattr(planning, "_MIN_JOB_SIZE_RATIO", 0.0)
    monkeypatch.setattr(training_jobs, "_MIN_JOB_HEADROOM", -100.0)


async def get_share_errors(market):
    snapshot = await market.nodes[0].market_caches.get_cache().refresh_snapshot()
    return load_object(await snapshot.load_profile_file(FIRST_ID)).pilot_share_errors


@run_with_market()
async def test_append_of_other_classes_leaves_the_share_errors_of_earlier_pilots(market):
    (seller,) = await add_sellers(market, 1)
    await run_pilots(market, seller)
    expected_errors = await get_share_errors(market)
    seller.block_requests(OpenTraining)

    await append_segment(market, seller)

    assert len(expected_errors) == 2
    assert await get_share_errors(market) == pytest.approx(expected_errors)


@run_with_market(outcome_audit_share=0.0)
async def test_pilots_that_contradict_their_sketch_are_not_delivered(market, monkeypatch):
    monkeypatch.setattr(profile_module, "compute_share_error", lambda *_: 0.5)
    (seller,), buyer = await add_sellers(market, 1), market.buyer
    await run_pilots(market, seller, BOTH_PURPOSES)
    task = await buyer.create_task(validation_row_count=1_000)  # No score needs rounding.
    quote = await buyer.request_quote(task, FIRST_ID)

    delivery, _ = await buyer.purchase_quote(quote)

    assert not buyer.included_evidence[delivery.payment_id][FIRST_ID].has_pilots
    assert (quote.lines[0].pilot_ids, delivery.round_count) == ((), 0)
    assert delivery.realized_gain == quote.deliverable_gain
    assert (await buyer.request_quote(task, FIRST_ID)).price_cents == 0
