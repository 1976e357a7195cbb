"""A failed possession audit is reported and counted, wherever its verdict is interrupted."""

import pytest

from lattice_exchange.exchange.audits import challenges
from lattice_exchange.exchange.audits.reports import count_failures
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.gateway.seller_messages import PossessionAnswer, PossessionChallenge
from lattice_exchange.store.base import StoreError
from tests.exchange.market.harness import reply_with, run_with_market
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
