"""What excuses a seller from its outcome audit, or from a lower score in it."""

import asyncio

import pytest
from msgspec.structs import replace

from lattice_exchange.exchange.audits import audit_jobs
from lattice_exchange.protocol.gateway.seller_messages import (
    ListingState,
    PublishListing,
    StoredCounts,
    TrainingRevision,
)
from lattice_exchange.valuation.pilots import shortfall
from tests.audit.harness import generate_records
from tests.exchange.market import harness
from tests.exchange.market.harness import build_references, run_with_market
from tests.exchange.market.purchases.test_audit_verdicts import count_offered_pilots
from tests.exchange.market.purchases.test_delivery import (
    JOB_LABELS,
    RELIES_ON_PILOTS,
    build_step,
    create_task,
    wait_for_heartbeat,
    wait_for_solo_pilots,
)
from tests.exchange.market.test_listings import append_segment, list_failures, publish_erasure
from tests.exchange.market.test_revisions import publish_revision

UNPROVEN_UNITS = pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="no proof covers the patients after a revision"
)


@pytest.mark.parametrize(
    "change", [None, "append", "erasure", pytest.param("revision", marks=UNPROVEN_UNITS)]
)
@run_with_market(outcome_audit_share=1.0)
async def test_low_reported_budget_waives_no_audit(market, monkeypatch, change):
    # An audit of this table has a size of at most 18 by the report, and about 60 by the sketch.
    monkeypatch.setattr(shortfall, "_MIN_EFFECTIVE_SIZE", 25)
    budget = replace(harness.BUDGET, pilot_rho=0.02, fresh_pilot_rho=0.02, unit_count=200)
    monkeypatch.setattr(harness, "BUDGET", budget)
    seller, task_id = await market.add_listed_seller(), await create_task(market)
    if change == "append":
        await append_segment(seller)
    if change == "erasure":
        seller.segments = [await asyncio.to_thread(seller.segments[0].erase_rows, [], (40, 40))]
        await publish_erasure(seller)
    if change == "revision":
        await publish_revision(seller, TrainingRevision("first", ()))
    await wait_for_solo_pilots(market, seller)

    payment = await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)

    assert payment.void_reason == "outcome_audit_failed"


@pytest.mark.parametrize("has_erasure", [False, True])
@run_with_market(outcome_audit_share=1.0)
async def test_lowered_ceiling_withholds_pilots_without_a_failed_report(
    market, monkeypatch, has_erasure
):
    monkeypatch.setattr(shortfall, "_MIN_EFFECTIVE_SIZE", 25)
    seller, task_id = await market.add_listed_seller(), await create_task(market)
    if not has_erasure:
        await wait_for_solo_pilots(market, seller)
    budget = replace(harness.BUDGET, pilot_rho=0.02, fresh_pilot_rho=0.02, unit_count=200)
    monkeypatch.setattr(harness, "BUDGET", budget)
    await wait_for_heartbeat(market, seller)
    if has_erasure:
        seller.segments = [await asyncio.to_thread(seller.segments[0].erase_rows, [], (40, 40))]
        await publish_erasure(seller)
        await wait_for_solo_pilots(market, seller)

    payment = await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)

    assert payment.status == "voided"
    assert await list_failures(market) == []
    await market.nodes[0].market_caches.get_cache().refresh_snapshot()
    assert await count_offered_pilots(market, seller) == 0


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="no proof covers a clinic's ceiling")
@run_with_market(outcome_audit_share=1.0)
async def test_quote_after_a_lowered_ceiling_is_settled(market, monkeypatch):
    monkeypatch.setattr(shortfall, "_MIN_EFFECTIVE_SIZE", 25)
    seller, task_id = await market.add_listed_seller(), await create_task(market)
    await wait_for_solo_pilots(market, seller)
    budget = replace(harness.BUDGET, pilot_rho=0.02, fresh_pilot_rho=0.02, unit_count=200)
    monkeypatch.setattr(harness, "BUDGET", budget)
    quote_fields = RELIES_ON_PILOTS if await count_offered_pilots(market, seller) else {}

    payment = await market.pay_quote([seller], task_id=task_id, **quote_fields)

    assert payment.status == "settled"


@pytest.mark.parametrize(
    ("erased_counts", "expected_reason"),
    [(None, "outcome_audit_failed"), ((0, 0), None), ((20, 20), None)],
    ids=["no erasure", "uncounted erasure", "counted erasure"],
)
@run_with_market(outcome_audit_share=1.0)
async def test_erasure_excuses_a_loss_on_other_rows_than_the_sketch_has(
    market, monkeypatch, erased_counts, expected_reason
):
    monkeypatch.setattr(shortfall, "_MIN_EFFECTIVE_SIZE", 0)
    # Only the rows that are erased taught the solo pilot this task.
    seller, task_id = await market.add_listed_seller(), await create_task(market, JOB_LABELS)
    seller.logistic_step = 30 * build_step(market, JOB_LABELS)
    await wait_for_solo_pilots(market, seller)
    seller.logistic_step = 30 * build_step(market)
    if erased_counts is not None:
        seller.segments = [
            await asyncio.to_thread(seller.segments[0].erase_rows, [], erased_counts)
        ]
        await publish_erasure(seller)

    payment = await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)

    assert payment.void_reason == expected_reason


@pytest.mark.parametrize(
    ("offset", "has_sketch_shortfall", "expected_status"),
    [(0.0, False, "voided"), (60.0, False, "settled"), (60.0, True, "voided")],
)
@run_with_market(outcome_audit_share=1.0)
async def test_shifted_table_excuses_a_loss_on_other_rows_than_the_sketch_has(
    market, monkeypatch, offset, has_sketch_shortfall, expected_status
):
    def generate_shifted_records(*arguments, **options):
        features, labels = generate_records(*arguments, **options)
        return features + offset, labels

    monkeypatch.setattr(shortfall, "_MIN_EFFECTIVE_SIZE", 0)
    # The unseeded noise of so small a sketch would decide the scores.
    monkeypatch.setattr(audit_jobs, "has_shortfall", lambda *_: True)
    monkeypatch.setattr(audit_jobs, "has_sketch_shortfall", lambda *_: has_sketch_shortfall)
    task_id = await create_task(market)
    monkeypatch.setattr(harness, "generate_records", generate_shifted_records)
    seller = await market.add_listed_seller()
    seller.logistic_step = 30 * build_step(market)
    await wait_for_solo_pilots(market, seller)

    payment = await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)

    assert payment.status == expected_status


@run_with_market(outcome_audit_share=1.0)
async def test_training_only_rows_excuse_a_loss_on_other_rows_than_the_sketch_has(
    market, monkeypatch
):
    monkeypatch.setattr(shortfall, "_MIN_EFFECTIVE_SIZE", 0)
    seller, task_id = await market.add_listed_seller(), await create_task(market, JOB_LABELS)
    counts = StoredCounts((250, 250), (10, 10))
    request = PublishListing(seller.commitment_id, build_references(seller.segments), counts)
    seller.commitment_id = (await seller.send_request(request, ListingState)).commitment_id
    seller.logistic_step = 30 * build_step(market, JOB_LABELS)
    await wait_for_solo_pilots(market, seller)
    seller.logistic_step = 30 * build_step(market)

    payment = await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)

    assert payment.status == "settled"
