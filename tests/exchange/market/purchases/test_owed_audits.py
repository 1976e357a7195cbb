"""A seller that owes an outcome audit is not paid for its pilots through another open quote."""

import pytest

from lattice_exchange.exchange.audits import outcome, outcome_pilots
from lattice_exchange.exchange.audits.outcome_pilots import MissingPilot, OutcomePilots
from lattice_exchange.exchange.training import runner
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.gateway.seller_messages import Refusal, RefusalCode
from lattice_exchange.protocol.gateway.training_messages import OpenTraining, TrainingRound
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.protocol.text.explanations import describe_void
from lattice_exchange.store.base import StoreError
from lattice_exchange.valuation.pilots import shortfall
from tests.exchange.market import harness
from tests.exchange.market.harness import reply_with, run_with_market, wait_until
from tests.exchange.market.purchases.test_audit_verdicts import EMPTY_BUDGET, add_piloted_seller
from tests.exchange.market.purchases.test_delivery import (
    RELIES_ON_PILOTS,
    create_task,
    wait_for_heartbeat,
    wait_for_solo_pilots,
)
from tests.exchange.market.test_listings import list_failures

# The harness quotes a gain of 5 points.
SMALL_GAIN_AT_RISK = {"surrogate_gain": 4.75}


@pytest.fixture(autouse=True)
def allow_only_linear_audits(monkeypatch):
    """Model a table that can afford the audit of its linear pilot, and not that of its MLP."""
    run_attempt = OutcomePilots._run_attempt

    async def run_linear_attempt(pilots, line, solo):
        if solo.architecture.hidden_units:
            return MissingPilot.TOO_SMALL
        return await run_attempt(pilots, line, solo)

    monkeypatch.setattr(shortfall, "_MIN_EFFECTIVE_SIZE", 0)
    monkeypatch.setattr(OutcomePilots, "_run_attempt", run_linear_attempt)


async def build_mlp_quote_fields(market):
    return RELIES_ON_PILOTS | {"task_id": await create_task(market, model=ModelSpec("mlp", 16))}


async def add_seller_with_unscored_audit(market, monkeypatch, *, is_honest):
    """Return a seller that has answered its linear audit only after that payment's void."""
    seller, quote_fields = await add_piloted_seller(market, is_honest=is_honest)
    monkeypatch.setitem(runner._MAX_ROUND_ATTEMPT_COUNTS, "outcome", 1)
    seller.overrides[TrainingRound] = reply_with(Refusal(RefusalCode.UNAVAILABLE))
    assert (await market.pay_quote([seller], **quote_fields)).void_reason == "audit_timeout"
    market.configure_nodes(outcome_audit_share=0.0)
    seller.overrides = {}
    await wait_until(lambda: market.nodes[0].evidence.has_outcome_pilot(seller.commitment_id))
    return seller


@pytest.mark.parametrize("cause", ["useless updates", "refusal", "lowered ceiling"])
@run_with_market(outcome_audit_share=1.0)
async def test_withheld_pilots_are_not_paid_through_an_open_quote(market, monkeypatch, cause):
    seller, task_id = await market.add_listed_seller(), await create_task(market)
    mlp_fields = await build_mlp_quote_fields(market)
    await wait_for_solo_pilots(market, seller)
    if cause == "useless updates":
        seller.logistic_step = 0.0
    elif cause == "refusal":
        seller.overrides[OpenTraining] = reply_with(Refusal(RefusalCode.BUDGET_EXCEEDED))
        monkeypatch.setattr(outcome_pilots, "_MAX_HEARTBEAT_WAIT_SECONDS", 0.0)
    else:
        monkeypatch.setattr(harness, "BUDGET", EMPTY_BUDGET)
        await wait_for_heartbeat(market, seller)
    drawn = await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)
    market.configure_nodes(outcome_audit_share=0.0)

    other_kind = await market.pay_quote([seller], **mlp_fields)
    small_gain = await market.pay_quote([seller], task_id=task_id, **SMALL_GAIN_AT_RISK)
    sketch_gain = await market.pay_quote([seller], task_id=task_id)

    void_reasons = [x.void_reason for x in (drawn, other_kind, small_gain, sketch_gain)]
    assert void_reasons == ["outcome_audit_failed"] * 3 + [None]
    assert bool(await list_failures(market)) == (cause != "lowered ceiling")


@run_with_market(outcome_audit_share=1.0)
async def test_payment_of_the_other_kind_ends_an_honest_sellers_audit(market, monkeypatch):
    seller = await add_seller_with_unscored_audit(market, monkeypatch, is_honest=True)

    payment = await market.pay_quote([seller], **await build_mlp_quote_fields(market))

    assert payment.status == "settled"
    assert market.nodes[0].evidence.list_due_audits(seller.seller_id) == []
    assert len(seller.opened_sessions) == 3  # Two solo pilots, and one charge for the audit.


@run_with_market(outcome_audit_share=1.0)
async def test_shortfall_of_the_other_kind_outlasts_an_interrupted_verdict(market, monkeypatch):
    seller = await add_seller_with_unscored_audit(market, monkeypatch, is_honest=False)
    write_with_report = outcome.write_with_report

    async def fail_once(*_, **__):
        monkeypatch.setattr(outcome, "write_with_report", write_with_report)
        raise StoreError(ErrorCode.UNAVAILABLE, "injected")

    monkeypatch.setattr(outcome, "write_with_report", fail_once)

    payment = await market.pay_quote([seller], **await build_mlp_quote_fields(market))

    assert payment.void_reason == "outcome_audit_failed"
    assert (await market.get_status(seller)).state == "locked"


@run_with_market(outcome_audit_share=1.0)
async def test_void_for_a_lowered_ceiling_does_not_claim_that_a_pilot_ran(market, monkeypatch):
    seller, quote_fields = await add_piloted_seller(market)
    monkeypatch.setattr(harness, "BUDGET", EMPTY_BUDGET)
    await wait_for_heartbeat(market, seller)

    payment = await market.pay_quote([seller], **quote_fields)

    message = describe_void(payment.void_reason, payment.void_seller_id)
    assert "lacked the budget" in message
    assert "did not reproduce" not in message
