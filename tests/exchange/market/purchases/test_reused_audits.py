"""What a stored or owed outcome audit does to later payments."""

from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from lattice_exchange.exchange.audits import audit_jobs, outcome_pilots
from lattice_exchange.exchange.audits.outcome import OutcomeAuditor
from lattice_exchange.protocol.gateway.training_messages import TrainingRound
from lattice_exchange.valuation.pilots import alignment
from tests.exchange.market import harness
from tests.exchange.market.harness import run_with_market
from tests.exchange.market.purchases import test_audit_challenge
from tests.exchange.market.purchases.test_audit_challenge import (
    answer_challenge,
)
from tests.exchange.market.purchases.test_audit_verdicts import (
    add_piloted_seller,
    count_offered_pilots,
)
from tests.exchange.market.purchases.test_owed_audits import build_mlp_quote_fields

allow_challenges_on_small_tables = test_audit_challenge.allow_challenges_on_small_tables


@run_with_market(outcome_audit_share=1.0)
async def test_failed_audit_near_chance_stays_failed_on_a_small_task(market, monkeypatch):
    monkeypatch.setattr(alignment, "_MIN_PARAMETER_COUNT", 0)
    monkeypatch.setattr(alignment, "_compute_error", lambda *_: 0.5)
    monkeypatch.setattr(alignment, "measure_alignment", lambda *_: 0.0)
    monkeypatch.setattr(audit_jobs, "has_shortfall", lambda *_: True)
    monkeypatch.setattr(audit_jobs, "has_sketch_shortfall", lambda *_: False)
    monkeypatch.setattr(OutcomeAuditor, "_may_have_erasures", AsyncMock(return_value=True))
    seller, quote_fields = await add_piloted_seller(market)
    seller.overrides[TrainingRound] = answer_challenge
    first = await market.pay_quote([seller], **quote_fields)
    monkeypatch.setattr(audit_jobs, "has_shortfall", lambda *_: False)  # Too few rows show none.

    second = await market.pay_quote([seller], **quote_fields)

    assert (first.status, second.status) == ("voided", "voided")


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="any higher budget offers the pilots")
@run_with_market(outcome_audit_share=1.0)
async def test_logistic_quote_is_settled_while_an_owed_mlp_audit_is_unaffordable(
    market, monkeypatch
):
    # After a lowered ceiling, the budget pays only for the linear audit, and excuses no other.
    monkeypatch.setattr(outcome_pilots.OutcomePilots, "_is_excused", lambda *_: False)
    plan_pilot = outcome_pilots._plan_pilot
    monkeypatch.setattr(
        outcome_pilots,
        "_plan_pilot",
        lambda candidate, solo: (
            plan_pilot(candidate, solo)[0],
            not solo.architecture.hidden_units,
        ),
    )
    seller, quote_fields = await add_piloted_seller(market)
    await market.pay_quote([seller], **await build_mlp_quote_fields(market))
    budget = replace(harness.BUDGET, fresh_pilot_rho=2 * harness.BUDGET.fresh_pilot_rho)
    monkeypatch.setattr(harness, "BUDGET", budget)
    if not await count_offered_pilots(market, seller):
        del quote_fields["surrogate_gain"]

    payment = await market.pay_quote([seller], **quote_fields)

    assert payment.void_reason is None
