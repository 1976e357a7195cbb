"""A training job runs and is delivered only for lines that are sold with their pilots."""

import asyncio
import itertools

import pytest

from lattice_exchange.exchange.settlement import model_building, training_jobs
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.training_messages import OpenTraining
from lattice_exchange.valuation.pilots import planning
from tests.exchange.market import purchase_harness
from tests.exchange.market.harness import run_with_market, wait_until
from tests.exchange.market.purchase_harness import (
    FIRST_ID,
    SECOND_ID,
    add_sellers,
    publish_segments,
    run_pilots,
    set_policy,
    set_tariff,
)

configure_market = purchase_harness.configure_market
ALL_PURPOSES = ("pilot", "training")
TRAINING_ONLY = messages.Policy(approved_purposes=("training",))


@pytest.fixture(autouse=True)
def plan_every_job(monkeypatch):
    monkeypatch.setattr(planning, "_MIN_JOB_SIZE_RATIO", 0.0)
    monkeypatch.setattr(training_jobs, "_MIN_JOB_HEADROOM", -100.0)


@pytest.fixture
def scored_job_ids(monkeypatch):
    """The IDs of the jobs that the latest delivery has scored."""
    job_ids, select_model = [], model_building.select_model

    def record_job_ids(*arguments):
        job_ids[:] = [result.pilot_id for result in arguments[-1]]
        return select_model(*arguments)

    monkeypatch.setattr(model_building, "select_model", record_job_ids)
    return job_ids


async def erase_class_rows(market, seller, class_row_count):
    (segment,) = seller.segments
    sizes = segment.version.header.class_sizes
    starts = itertools.accumulate(sizes[:-1], initial=0)
    indices = [start + offset for start in starts for offset in range(class_row_count)]
    segment = await asyncio.to_thread(segment.erase_rows, indices, (class_row_count,) * len(sizes))
    await seller.send_request(messages.SegmentUpdate(segment.update))
    await publish_segments(market, seller, [segment])


def list_trained_job_ids(seller):
    return sorted({key for key, _ in seller.computed_rounds if key.startswith("job-")})


@pytest.mark.parametrize(("class_row_count", "is_outdated"), [(10, False), (170, True)])
@run_with_market(outcome_audit_share=0.0)
async def test_large_erasure_outdates_a_job(market, scored_job_ids, class_row_count, is_outdated):
    (seller,), buyer = await add_sellers(market, 1), market.buyer
    await run_pilots(market, seller, ALL_PURPOSES)
    await buyer.purchase_sellers(await buyer.create_task(), FIRST_ID)
    first_job_ids = list_trained_job_ids(seller)
    assert scored_job_ids == first_job_ids != []

    await erase_class_rows(market, seller, class_row_count)
    await run_pilots(market, seller, ALL_PURPOSES)

    # The second purchase reuses any job of the first.
    for train_seed in (4, 5):
        await set_tariff(market, 10 ** (train_seed + 1))  # A free line would join no job.
        await buyer.purchase_sellers(await buyer.create_task(train_seed), FIRST_ID)
        assert len(scored_job_ids) == 1
        assert (scored_job_ids != first_job_ids) == is_outdated
    assert len(list_trained_job_ids(seller)) == 1 + is_outdated


@run_with_market(outcome_audit_share=0.0)
async def test_quote_without_the_outdated_pilots_gets_no_job(market, scored_job_ids):
    (seller,), buyer = await add_sellers(market, 1), market.buyer
    await run_pilots(market, seller, ALL_PURPOSES)
    await buyer.purchase_sellers(await buyer.create_task(), FIRST_ID)
    await set_policy(market, seller, TRAINING_ONLY)
    await erase_class_rows(market, seller, 170)
    await set_tariff(market, 100_000)
    quote = await buyer.request_quote(await buyer.create_task(4), FIRST_ID)

    delivery, _ = await buyer.purchase_quote(quote)

    assert (quote.lines[0].pilot_ids, delivery.round_count, scored_job_ids) == ((), 0, [])


@run_with_market()
async def test_seller_that_never_ran_pilots_trains_no_job(market):
    (seller,), buyer = await add_sellers(market, 1), market.buyer
    await set_policy(market, seller, TRAINING_ONLY)
    presence = market.nodes[0].presence
    await wait_until(lambda: presence.sellers[FIRST_ID].heartbeat.policy == TRAINING_ONLY)

    delivery, _ = await buyer.purchase_sellers(await buyer.create_task(), FIRST_ID)

    assert (delivery.round_count, list_trained_job_ids(seller)) == (0, [])


@run_with_market(outcome_audit_share=0.0)
async def test_free_line_is_audited_and_spends_no_budget(market):
    (free_seller, paid_seller), buyer = await add_sellers(market, 2), market.buyer
    task = await buyer.create_task()
    await buyer.purchase_sellers(task, FIRST_ID)
    await set_tariff(market, 1_000)
    for seller in market.sellers:
        await run_pilots(market, seller, ALL_PURPOSES)
    free_seller.requests.clear()

    delivery, credits = await buyer.purchase_sellers(task, FIRST_ID, SECOND_ID)

    assert buyer.included_evidence[delivery.payment_id].keys() == {FIRST_ID, SECOND_ID}
    assert (credits.keys(), len(list_trained_job_ids(paid_seller))) == ({SECOND_ID}, 1)
    assert free_seller.list_requests(messages.PossessionChallenge)
    assert not free_seller.list_requests(OpenTraining)
