"""The pilots of a withdrawn append have spent budget that an outcome audit would need."""

import pytest
from msgspec.structs import replace

from lattice_exchange.exchange.training import solo_pilots
from lattice_exchange.valuation.pilots import planning, shortfall
from tests.exchange.market import harness
from tests.exchange.market.harness import run_with_market, wait_until
from tests.exchange.market.purchases.test_audit_verdicts import EMPTY_BUDGET, add_piloted_seller
from tests.exchange.market.purchases.test_delivery import wait_for_heartbeat
from tests.exchange.market.test_listings import append_segment


@pytest.mark.parametrize(
    ("pilot_rho", "has_withdrawal", "expected_void_reason"),
    [(1.0, True, None), (1.0, False, "outcome_audit_failed"), (24.0, True, "outcome_audit_failed")],
)
@run_with_market(outcome_audit_share=1.0)
async def test_only_recorded_spending_excuses_an_empty_budget(
    market, monkeypatch, pilot_rho, has_withdrawal, expected_void_reason
):
    # Any table can then be audited, if it has a remaining rho of 0.075.
    monkeypatch.setattr(shortfall, "_MIN_EFFECTIVE_SIZE", 0)
    monkeypatch.setattr(planning, "MIN_RHO", 0.03)
    monkeypatch.setattr(harness, "BUDGET", replace(harness.BUDGET, fresh_pilot_rho=pilot_rho))
    seller, quote_fields = await add_piloted_seller(market)
    if has_withdrawal:
        commitment_id, evidence = await append_segment(seller), market.nodes[0].evidence
        await wait_until(lambda: len(evidence.get_solo_pilot_ids(commitment_id)) == 4)
        await seller.publish_segments(seller.segments[:1])
    monkeypatch.setattr(harness, "BUDGET", EMPTY_BUDGET)
    await wait_for_heartbeat(market, seller)

    payment = await market.pay_quote([seller], **quote_fields)

    assert payment.void_reason == expected_void_reason


@run_with_market(outcome_audit_share=1.0)
async def test_append_that_uses_up_the_audit_budget_excuses_the_earlier_pilot(market, monkeypatch):
    monkeypatch.setattr(shortfall, "_MIN_EFFECTIVE_SIZE", 0)
    monkeypatch.setattr(planning, "MIN_RHO", 0.03)
    monkeypatch.setattr(harness, "BUDGET", replace(harness.BUDGET, fresh_pilot_rho=1.5))
    seller, quote_fields = await add_piloted_seller(market, is_honest=False)
    monkeypatch.setattr(solo_pilots, "GENERATION_GROWTH", 1e9)  # The append's pilots never end.
    monkeypatch.setattr(harness, "BUDGET", replace(harness.BUDGET, pilot_rho=0.05))
    await append_segment(seller)
    await wait_for_heartbeat(market, seller)

    payment = await market.pay_quote([seller], **quote_fields)

    assert payment.status == "settled"
    assert market.nodes[0].evidence.list_due_audits(seller.seller_id) == []
