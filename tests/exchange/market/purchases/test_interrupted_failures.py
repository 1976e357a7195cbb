"""A failed audit is reported, counted and enforced, wherever its verdict is interrupted."""

import pytest

from lattice_exchange.exchange.audits import challenges, outcome
from lattice_exchange.exchange.audits.reports import count_failures
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.gateway.seller_messages import PossessionAnswer, PossessionChallenge
from lattice_exchange.store.base import StoreError
from lattice_exchange.valuation.pilots import shortfall
from tests.exchange.market.harness import reply_with, run_with_market
from tests.exchange.market.purchases.test_audit_verdicts import add_piloted_seller
from tests.exchange.market.test_listings import list_failures


@pytest.mark.parametrize("function_name", ["delist_seller", "write_with_report"])
@run_with_market()
async def test_failure_outlasts_an_error_in_its_verdict(market, monkeypatch, function_name):
    seller, function = await market.add_listed_seller(), getattr(challenges, function_name)
    seller.overrides[PossessionChallenge] = reply_with(PossessionAnswer((b"invalid",)))

    async def fail_once(*_, **__):
        monkeypatch.setattr(challenges, function_name, function)
        seller.overrides = {}  # The seller would pass a repetition.
        raise StoreError(ErrorCode.UNAVAILABLE, "injected")

    monkeypatch.setattr(challenges, function_name, fail_once)
    payment = await market.pay_quote([seller])

    assert payment.void_reason == "audit_failed"
    assert [x.voided_payment_ids for x in await list_failures(market)] == [[payment.payment_id]]
    assert await count_failures(market.nodes[0].store, seller.seller_id) == 1


@run_with_market(outcome_audit_share=1.0)
async def test_lock_outlasts_an_error_after_its_verdict(market, monkeypatch):
    monkeypatch.setattr(shortfall, "_MIN_EFFECTIVE_SIZE", 0)
    seller, quote_fields = await add_piloted_seller(market, is_honest=False)

    async def disconnect_and_fail(*_):
        market.nodes[0].possession_auditor._progress.clear()  # A restart loses its passed audits.
        market.configure_nodes(audit_timeout_seconds=0.5)
        await seller.close_connection()
        raise StoreError(ErrorCode.UNAVAILABLE, "injected")

    monkeypatch.setattr(outcome, "delist_if_locked", disconnect_and_fail)
    payment = await market.pay_quote([seller], **quote_fields)

    assert payment.status == "voided"
    assert not (await market.ledger.get_listing(seller.seller_id)).is_listed
