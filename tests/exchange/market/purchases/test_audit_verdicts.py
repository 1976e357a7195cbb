"""Nothing that a seller reports waives an audit, and an honest seller's absence fails none."""

import asyncio
from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec.structs import replace

from lattice_exchange.exchange.audits import outcome
from lattice_exchange.exchange.gateway.relay_messages import AuditRequest
from lattice_exchange.exchange.market import evidence
from lattice_exchange.exchange.training import reservations, solo_pilots
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.seller_channel import RefusedError
from lattice_exchange.protocol.gateway.seller_messages import (
    PossessionChallenge,
    Refusal,
    RefusalCode,
)
from lattice_exchange.protocol.gateway.training_messages import (
    CloseTraining,
    OpenTraining,
    TrainingRound,
)
from lattice_exchange.store.base import StoreError
from lattice_exchange.valuation.pilots import planning, shortfall
from tests.exchange.market import harness
from tests.exchange.market.harness import BUYER_ID, reply_with, run_with_market, wait_until
from tests.exchange.market.purchases.test_delivery import (
    JOB_LABELS,
    LABELS,
    NEEDS_A_JOB,
    RELIES_ON_PILOTS,
    TRAINING_ONLY,
    build_step,
    create_task,
    wait_for_delivery,
    wait_for_heartbeat,
    wait_for_solo_pilots,
)
from tests.exchange.market.test_listings import append_segment, list_failures, publish_erasure

EMPTY_BUDGET = replace(harness.BUDGET, pilot_rho=0.0, fresh_pilot_rho=0.0)


@pytest.fixture(autouse=True)
def allow_jobs_and_audits_on_small_tables(monkeypatch):
    monkeypatch.setattr(planning, "_MIN_JOB_SIZE_RATIO", 0.0)
    monkeypatch.setattr(shortfall, "_MIN_EFFECTIVE_SIZE", 0)


async def add_piloted_seller(market, *, is_honest=True):
    """Return a seller with solo pilots, and the fields of a quote that relies on them."""
    seller, task_id = await market.add_listed_seller(), await create_task(market)
    seller.logistic_step = 30 * build_step(market)
    await wait_for_solo_pilots(market, seller)
    seller.logistic_step *= 1 if is_honest else -1
    return seller, RELIES_ON_PILOTS | {"task_id": task_id}


async def wait_for_audit_round(seller, round_index=0):
    await wait_until(
        lambda: any(
            request.pilot_id.startswith("outcome") and request.round_index == round_index
            for request in seller.list_requests(TrainingRound)
        )
    )


@run_with_market(node_count=2, outcome_audit_share=1.0)
async def test_empty_budget_during_an_audit_lets_no_node_settle(market, monkeypatch):
    seller, quote_fields = await add_piloted_seller(market, is_honest=False)
    rounds_allowed = seller.block_requests(TrainingRound)
    for node in market.nodes:
        node.payments.sweep_payments = AsyncMock()
    payment = await market.hold_payment([seller], node_index=0, **quote_fields)
    await wait_for_audit_round(seller)
    monkeypatch.setattr(harness, "BUDGET", EMPTY_BUDGET)
    other = market.nodes[1]
    await wait_until(
        lambda: other.presence.sellers[seller.seller_id].heartbeat.budget == EMPTY_BUDGET
    )
    other.runner.run_job = AsyncMock(wraps=other.runner.run_job)

    other.payments.start_settlement(payment)
    await wait_until(lambda: other.runner.run_job.called or not other.payments._settlements)
    rounds_allowed.set()

    assert (await market.wait_for_payment(payment)).void_reason == "outcome_audit_failed"
    assert (await market.get_status(seller)).state == "locked"


@run_with_market(outcome_audit_share=1.0)
async def test_seller_that_declined_an_audit_is_audited_at_its_next_payment(market):
    seller, quote_fields = await add_piloted_seller(market, is_honest=False)
    seller.overrides[OpenTraining] = reply_with(Refusal(RefusalCode.BUDGET_EXCEEDED))
    await market.pay_quote([seller], **quote_fields)
    market.configure_nodes(outcome_audit_share=0.0)
    seller.overrides = {}

    payment = await market.pay_quote([seller], **quote_fields)

    assert payment.void_reason == "outcome_audit_failed"
    assert (await market.get_status(seller)).state == "locked"


@run_with_market(outcome_audit_share=1.0)
async def test_failure_of_an_owed_audit_outlasts_an_interrupted_void(market):
    # With inverted labels, the shortfall is only on the buyer's task, and delists nobody.
    seller, task_id = await market.add_listed_seller(), await create_task(market, 1 - LABELS)
    seller.logistic_step = 30 * build_step(market, 1 - LABELS)
    await wait_for_solo_pilots(market, seller)
    seller.overrides[OpenTraining] = reply_with(Refusal(RefusalCode.BUDGET_EXCEEDED))
    await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)
    market.configure_nodes(outcome_audit_share=0.0)
    seller.overrides, seller.logistic_step = {}, -seller.logistic_step

    async def fail_once(*_):
        del market.ledger.void_payment
        raise StoreError(ErrorCode.UNAVAILABLE, "injected")

    market.ledger.void_payment = fail_once
    payment = await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)

    assert payment.void_reason == "outcome_audit_failed"


async def count_offered_pilots(market, seller):
    await wait_for_heartbeat(market, seller)
    selection = await market.nodes[0].selector.select_sellers(BUYER_ID, [seller.seller_id])
    return len(selection.snapshot.profiles[seller.seller_id].inputs.solo_pilot_ids)


@run_with_market(outcome_audit_share=1.0)
async def test_seller_that_returns_the_start_is_not_paid_and_sells_only_its_sketch(market):
    # The solo pilot scores as its start does, so the audit has no shortfall.
    seller, task_id = await market.add_listed_seller(), await create_task(market)
    await wait_for_solo_pilots(market, seller)
    seller.logistic_step = 0.0

    drawn = await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)
    market.configure_nodes(outcome_audit_share=0.0)
    undrawn = await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)

    assert drawn.void_reason == undrawn.void_reason == "outcome_audit_failed"
    assert await count_offered_pilots(market, seller) == 0
    assert (await market.get_status(seller)).state == "listed"


@run_with_market(outcome_audit_share=0.0)
async def test_pilots_are_not_sold_without_approval(market):
    seller, quote_fields = await add_piloted_seller(market)
    assert await count_offered_pilots(market, seller) == 2

    seller.policy = harness.NO_PILOTS

    assert await count_offered_pilots(market, seller) == 0
    assert (await market.pay_quote([seller], **quote_fields)).void_reason == "purpose_not_approved"


@run_with_market()
async def test_restored_pilots_are_sold_before_the_fallback_refresh(market):
    """The harness runs no fallback refresh, so only the heartbeat can start the entry's load."""
    (seller, _), node = await add_piloted_seller(market), market.nodes[0]
    cache, update_request = node.market_caches.get_cache(), node._has_market_changed
    seller.policy = harness.NO_PILOTS
    assert await count_offered_pilots(market, seller) == 0
    update_request.clear()

    seller.policy = messages.Policy()

    async with asyncio.timeout(30):
        while not cache.snapshot.profiles[seller.seller_id].inputs.solo_pilot_ids:
            await update_request.wait()
            update_request.clear()
            await cache.update_snapshot()
    assert await count_offered_pilots(market, seller) == 2


@run_with_market()
async def test_finished_job_is_not_delivered_without_approval(market):
    seller, sources = await market.add_listed_seller(policy=TRAINING_ONLY), []
    seller.logistic_step = build_step(market, JOB_LABELS)
    task_id = await create_task(market, JOB_LABELS)

    for policy in (TRAINING_ONLY, harness.NO_PILOTS):
        seller.policy = policy
        await wait_for_heartbeat(market, seller)
        payment = await market.pay_quote([seller], task_id=task_id, **NEEDS_A_JOB)
        sources.append((await wait_for_delivery(market, payment))[0].model_source)

    assert [source == "training_job" for source in sources] == [True, False]


@run_with_market(outcome_audit_share=1.0)
async def test_pilots_are_not_sold_while_the_seller_cannot_repeat_them(market, monkeypatch):
    seller, quote_fields = await add_piloted_seller(market)
    with monkeypatch.context() as patches:
        patches.setattr(harness, "BUDGET", EMPTY_BUDGET)
        await wait_for_heartbeat(market, seller)
        await market.pay_quote([seller], **quote_fields)
        assert await count_offered_pilots(market, seller) == 0

    await wait_for_heartbeat(market, seller)
    await market.nodes[0].market_caches.get_cache().refresh_snapshot()
    assert await count_offered_pilots(market, seller) == 2


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="a seller that repeats a forged pilot passes"
)
@run_with_market(outcome_audit_share=1.0)
async def test_pilot_that_no_table_produced_fails_its_audit(market):
    seller, task_id = await market.add_listed_seller(), await create_task(market, JOB_LABELS)
    # The seller's table has other labels than those that its updates have learned.
    seller.logistic_step = 30 * build_step(market, JOB_LABELS)
    await wait_for_solo_pilots(market, seller)

    payment = await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)

    assert payment.void_reason == "outcome_audit_failed"


@run_with_market(outcome_audit_share=1.0)
async def test_crash_during_an_audit_leaves_no_mark_and_the_pilot_resumes(market):
    seller, quote_fields = await add_piloted_seller(market)

    async def stall_sixth_round(request):
        if request.round_index == 5:
            await asyncio.Future()

    seller.overrides[TrainingRound] = stall_sixth_round
    payment = await market.hold_payment([seller], **quote_fields)
    await wait_for_audit_round(seller, round_index=5)
    await seller.close_connection()
    market.configure_nodes(audit_timeout_seconds=1.0)
    interrupted = await market.wait_for_payment(payment)
    market.configure_nodes(**harness.MARKET_SETTINGS)
    seller.overrides = {}
    await seller.connect_to_gateway()
    resumed = await market.pay_quote([seller], **quote_fields)

    assert (interrupted.void_reason, resumed.status) == ("audit_timeout", "settled")
    assert await list_failures(market) == []
    assert len(seller.opened_sessions) == 3


@run_with_market(outcome_audit_share=1.0)
async def test_sessions_that_a_restore_has_closed_use_up_no_audit(market):
    seller, quote_fields = await add_piloted_seller(market)
    seller.overrides[OpenTraining] = reply_with(Refusal(RefusalCode.UNKNOWN_PILOT))
    refused = await market.pay_quote([seller], **quote_fields)

    async def refuse_once(_):
        seller.overrides = {}
        return Refusal(RefusalCode.UNKNOWN_PILOT)

    seller.overrides[OpenTraining] = refuse_once
    repeated = await market.pay_quote([seller], **quote_fields)

    assert (refused.void_reason, repeated.status) == ("audit_timeout", "settled")
    assert await list_failures(market) == []


@run_with_market(outcome_audit_share=1.0)
async def test_retirement_during_a_failing_audit_does_not_prevent_the_lock(market):
    seller, quote_fields = await add_piloted_seller(market, is_honest=False)
    segments, rounds_allowed = seller.segments, seller.block_requests(TrainingRound)
    payment = await market.hold_payment([seller], **quote_fields)
    await wait_for_audit_round(seller)

    await seller.publish_segments([])
    rounds_allowed.set()
    await market.wait_for_payment(payment)

    with pytest.raises(RefusedError, match="not_approved"):
        await seller.publish_segments(segments)
    assert (await market.get_status(seller)).state == "locked"


@pytest.mark.parametrize(
    ("erased_share", "expected"),
    [
        (0.05, ("outcome_audit_failed", "locked")),
        (0.36, ("outcome_audit_failed", "listed")),
        (1.0, (None, "listed")),
    ],
)
@run_with_market(outcome_audit_share=1.0)
async def test_only_a_large_erasure_excuses_a_class(market, monkeypatch, erased_share, expected):
    if erased_share == 1:  # One of two classes would otherwise outdate the pilots.
        monkeypatch.setattr(evidence, "MAX_ERASED_SHARE", 1.0)
    seller, quote_fields = await add_piloted_seller(market)
    (segment,) = seller.segments
    tested_counts = np.array(segment.version.header.tested_counts)
    is_erased = np.arange(2) == tested_counts.argmin()
    erased_counts = tuple((erased_share * tested_counts * is_erased).astype(int).tolist())
    seller.segments = [await asyncio.to_thread(segment.erase_rows, [], erased_counts)]
    # The audit's pilot changes only the intercepts, and never predicts that class.
    seller.logistic_step = np.append(np.zeros(2 * harness.DIMENSION), np.where(is_erased, -30, 30))
    await publish_erasure(seller)

    payment = await market.pay_quote([seller], **quote_fields)

    assert (payment.void_reason, (await market.get_status(seller)).state) == expected


@run_with_market(outcome_audit_share=1.0)
async def test_erasure_before_the_solo_pilot_excuses_no_class(market):
    seller, task_id = await market.add_listed_seller(), await create_task(market)
    (segment,) = seller.segments
    erased_counts = tuple(int(0.4 * count) for count in segment.version.header.tested_counts)
    seller.segments = [await asyncio.to_thread(segment.erase_rows, [], erased_counts)]
    await publish_erasure(seller)
    seller.logistic_step = 30 * build_step(market)
    await wait_for_solo_pilots(market, seller)
    seller.logistic_step = -seller.logistic_step

    payment = await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)

    assert payment.void_reason == "outcome_audit_failed"
    assert (await market.get_status(seller)).state == "locked"


@run_with_market(outcome_audit_share=1.0)
async def test_large_erasure_during_an_audit_marks_nobody(market):
    seller, quote_fields = await add_piloted_seller(market, is_honest=False)
    rounds_allowed = seller.block_requests(TrainingRound)
    payment = await market.hold_payment([seller], **quote_fields)
    await wait_for_audit_round(seller)

    seller.segments = [await asyncio.to_thread(seller.segments[0].erase_rows, [], (40, 40))]
    await publish_erasure(seller)
    rounds_allowed.set()

    assert (await market.wait_for_payment(payment)).void_reason == "commitment_replaced"
    assert (await market.get_status(seller)).state == "listed"
    assert await list_failures(market) == []


@pytest.mark.parametrize("code", [RefusalCode.UNKNOWN_PILOT, RefusalCode.BUDGET_EXCEEDED])
@run_with_market(outcome_audit_share=1.0)
async def test_retirement_during_an_audit_is_no_refusal_or_timeout(market, code):
    seller, quote_fields = await add_piloted_seller(market)
    consents = market.nodes[0].presence.consents

    async def retire_and_refuse(_):
        seller.commitment_id = None
        await wait_until(lambda: consents[seller.seller_id].heartbeat.commitment_id is None)
        return Refusal(code)

    seller.overrides[TrainingRound] = retire_and_refuse

    payment = await market.pay_quote([seller], **quote_fields)

    assert payment.void_reason == "commitment_replaced"
    assert await list_failures(market) == []
    assert market.nodes[0].evidence.list_due_audits(seller.seller_id)


async def append_to_table(market, seller):
    """Return the ID of the table before the append."""
    table_id = market.nodes[0].evidence.get_table_id(seller.commitment_id)
    await append_segment(seller)
    await market.wait_for_reason(seller, None)
    return table_id


def list_audited_table_ids(seller):
    requests = seller.list_requests(OpenTraining)
    return [x.commitment_id for x in requests if x.pilot_id.startswith("outcome")]


@run_with_market(outcome_audit_share=1.0)
async def test_audit_after_an_append_trains_on_the_piloted_table(market, monkeypatch):
    monkeypatch.setattr(solo_pilots, "GENERATION_GROWTH", 1e9)
    seller, quote_fields = await add_piloted_seller(market, is_honest=False)
    table_id = await append_to_table(market, seller)

    payment = await market.pay_quote([seller], **quote_fields)

    assert list_audited_table_ids(seller) == [table_id]
    assert payment.void_reason == "outcome_audit_failed"
    assert (await market.get_status(seller)).state == "locked"


@run_with_market(outcome_audit_share=1.0)
async def test_shortfall_with_appended_rows_neither_marks_nor_pays_a_seller(market, monkeypatch):
    # The scripted updates must be a mere shortfall, which appended rows could explain.
    monkeypatch.setattr(outcome, "is_audit_useless", lambda *_: False)
    monkeypatch.setattr(solo_pilots, "GENERATION_GROWTH", 1e9)
    # With this budget, the seller still owes the audit after another generation.
    monkeypatch.setattr(harness, "BUDGET", replace(harness.BUDGET, fresh_pilot_rho=8.0))
    seller, quote_fields = await add_piloted_seller(market, is_honest=False)
    first_segments = seller.segments
    table_id = await append_to_table(market, seller)
    budget = harness.BUDGET
    monkeypatch.setattr(harness, "BUDGET", replace(budget, pilot_rho=0.0))
    await wait_for_budget(market, seller)

    void_reasons = [(await market.pay_quote([seller], **quote_fields)).void_reason]
    market.configure_nodes(outcome_audit_share=0.0)
    void_reasons.append((await market.pay_quote([seller], **quote_fields)).void_reason)

    assert void_reasons == ["outcome_audit_failed"] * 2
    assert await list_failures(market) == []
    assert (await market.get_status(seller)).state == "listed"

    monkeypatch.setattr(harness, "BUDGET", budget)
    seller.logistic_step = -seller.logistic_step
    await seller.publish_segments(first_segments)
    await wait_for_budget(market, seller)

    assert (await market.pay_quote([seller], **quote_fields)).status == "settled"
    assert list_audited_table_ids(seller)[1:] == [table_id]


async def wait_for_budget(market, seller):
    consents = market.nodes[0].presence.consents
    await wait_until(lambda: consents[seller.seller_id].heartbeat.budget == harness.BUDGET)


@run_with_market(outcome_audit_share=1.0)
async def test_pilot_after_a_large_erasure_is_not_judged_by_an_earlier_audit(market):
    seller, task_id = await market.add_listed_seller(), await create_task(market)
    seller.logistic_step = -30 * build_step(market)
    await wait_for_solo_pilots(market, seller)
    before = await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)
    seller.logistic_step = -seller.logistic_step
    seller.segments = [await asyncio.to_thread(seller.segments[0].erase_rows, [], (40, 40))]
    await publish_erasure(seller)
    await wait_for_solo_pilots(market, seller)

    after = await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)

    assert (before.status, after.status) == ("settled", "settled")


@run_with_market()
async def test_reissue_before_each_invalid_proof_does_not_prevent_the_lock(market):
    seller = await market.add_listed_seller()

    async def reissue_and_fail(_):
        await seller.publish_segments(seller.segments)
        return messages.PossessionAnswer((b"invalid",))

    async def is_locked():
        return (await market.get_status(seller)).state == "locked"

    seller.overrides[PossessionChallenge] = reissue_and_fail
    await market.pay_quote([seller])
    assert (await market.get_status(seller)).state == "delisted"

    seller.commitment_id = None
    await seller.publish_segments(seller.segments)

    await wait_until(is_locked)


@run_with_market()
async def test_failed_self_check_is_not_recorded_as_a_retirement(market):
    seller, retirements = await market.add_listed_seller(), []

    async def refuse_and_retire(_):
        retirements.append(asyncio.create_task(seller.publish_segments([])))
        return Refusal(RefusalCode.SELF_CHECK_FAILED)

    seller.overrides[PossessionChallenge] = refuse_and_retire
    payment = await market.pay_quote([seller])
    await asyncio.gather(*retirements)

    status = await market.get_status(seller)
    assert (payment.void_reason, status.reason) == ("audit_failed", "audit_failed")


@run_with_market()
async def test_seller_that_skips_its_greeting_stays_overdue(market):
    seller, node = await market.add_listed_seller(), market.nodes[0]
    seller.block_requests(PossessionChallenge)
    audit = await node.challenger.store_seed(seller.seller_id, seller.commitment_id, "random")
    node.challenger.clock = lambda: audit.pending.due_at + 1
    node.outages.measure_recovery = lambda *_: float("inf")
    await seller.close_connection()
    await market.wait_for_reason(seller, "offline")
    seller.send_request = AsyncMock()

    await seller.connect_to_gateway()

    assert (await wait_until(lambda: node.presence.sellers.get(seller.seller_id))).is_audit_overdue


@run_with_market()
async def test_audit_under_another_sellers_commitment_id_does_not_decide_its_payment(market):
    honest, other = await market.add_listed_seller(), await market.add_listed_seller()
    auditor = market.nodes[0].possession_auditor
    requests = [AuditRequest(x.seller_id, honest.commitment_id, 1) for x in (other, honest)]

    outcomes = [x.outcome for x in await asyncio.gather(*map(auditor.audit_for_payment, requests))]

    assert outcomes == ["replaced", "passed"]


@run_with_market()
async def test_void_frees_the_budget_of_a_seller_that_was_offline(market):
    seller, node = await market.add_listed_seller(policy=TRAINING_ONLY), market.nodes[0]
    seller.block_requests(PossessionChallenge)
    payment = await market.hold_payment([seller], task_id=await create_task(market), **NEEDS_A_JOB)
    (pilot_id,) = await wait_until(lambda: seller.opened_sessions)
    await seller.close_connection()
    await node.payments.void_payment(payment.payment_id, "audit_timeout")
    await reservations.release_reservations(node.store, node.ledger, node.router)

    await seller.connect_to_gateway()

    assert (await wait_until(lambda: seller.list_requests(CloseTraining)))[0].pilot_id == pilot_id


@pytest.mark.parametrize(
    "checkpoint",
    [
        messages.Checkpoint(2**53, 0, ()),
        messages.Checkpoint(1, 0, (messages.Spending(1, "pilot", (1.0,)),)),
    ],
)
@run_with_market()
async def test_checkpoint_that_the_clinic_could_not_adopt_is_not_stored(market, checkpoint):
    seller = await market.add_seller()

    with pytest.raises(RefusedError, match="invalid_request"):
        await seller.send_request(checkpoint, messages.Checkpoint)

    assert (await seller.send_request(messages.Hello(), messages.Welcome)).checkpoint is None


@run_with_market(node_count=2)
async def test_seed_that_a_former_gateway_stores_is_sent_before_the_next_greeting(market):
    seller, former = await market.add_listed_seller(node_index=1), market.nodes[0]
    # A write that a partition has delayed until after the seller's failover.
    audit = await former.challenger.store_seed(seller.seller_id, seller.commitment_id, "payment")

    async def is_answered():
        return await former.store.get_document(f"audit/pending/{seller.seller_id}") is None

    await wait_until(is_answered)
    former.challenger.clock = lambda: audit.pending.due_at + 1
    former.outages.measure_recovery = lambda *_: float("inf")
    await seller.connect_to_gateway(node_index=0)

    assert seller.list_requests(PossessionChallenge)[0].seed == audit.pending.challenge.seed
    assert not former.router.sessions[seller.seller_id].is_audit_overdue
