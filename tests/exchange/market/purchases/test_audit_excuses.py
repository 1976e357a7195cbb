"""Whether a seller can avoid its outcome audit by reporting little budget before its pilots."""

import pytest
from msgspec.structs import replace

from lattice_exchange.protocol.gateway.seller_messages import TrainingRevision
from lattice_exchange.valuation.pilots import shortfall
from tests.exchange.market import harness
from tests.exchange.market.harness import run_with_market
from tests.exchange.market.purchases.test_delivery import (
    RELIES_ON_PILOTS,
    create_task,
    wait_for_solo_pilots,
)
from tests.exchange.market.test_revisions import publish_revision

UNPROVEN_UNITS = pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="no proof covers the patients after a revision"
)


@pytest.mark.parametrize("is_revised", [False, pytest.param(True, marks=UNPROVEN_UNITS)])
@run_with_market(outcome_audit_share=1.0)
async def test_low_reported_budget_waives_no_audit(market, monkeypatch, is_revised):
    # An audit of this table has a size of at most 32 by the report, and about 100 by the sketch.
    monkeypatch.setattr(shortfall, "_MIN_EFFECTIVE_SIZE", 40)
    budget = replace(harness.BUDGET, pilot_rho=0.03, fresh_pilot_rho=0.03)
    monkeypatch.setattr(harness, "BUDGET", budget)
    seller, task_id = await market.add_listed_seller(), await create_task(market)
    if is_revised:
        await publish_revision(seller, TrainingRevision("first", ()))
    await wait_for_solo_pilots(market, seller)

    payment = await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)

    assert payment.void_reason == "outcome_audit_failed"
