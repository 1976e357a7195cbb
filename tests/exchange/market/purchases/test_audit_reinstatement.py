"""The operator's latest review of a failed outcome audit decides whether its seller is locked."""

import pytest

from lattice_exchange.exchange.http.seller_routes import review_audit
from lattice_exchange.protocol.api_operator import AuditReview
from lattice_exchange.valuation.pilots import shortfall
from tests.exchange.market.harness import run_with_market
from tests.exchange.market.purchases.test_audit_verdicts import (
    add_piloted_seller,
    count_offered_pilots,
)
from tests.exchange.market.purchases.test_delivery import (
    RELIES_ON_PILOTS,
    create_task,
    wait_for_solo_pilots,
)
from tests.exchange.market.test_listings import list_failures
from tests.exchange.market.test_revoked_callers import call_route


@pytest.fixture(autouse=True)
def allow_audits_on_small_tables(monkeypatch):
    monkeypatch.setattr(shortfall, "_MIN_EFFECTIVE_SIZE", 0)


async def send_review(market, audit_id, decision):
    node, api_key = market.nodes[0], market.keys.operator_api_key
    await call_route(node, api_key, review_audit, audit_id=audit_id, data=AuditReview(decision))


async def add_reinstated_seller(market):
    """Return the seller, the fields of a quote for its pilots, and the reinstated audit's ID."""
    seller, quote_fields = await add_piloted_seller(market, is_honest=False)
    await market.pay_quote([seller], **quote_fields)
    if (state := (await market.get_status(seller)).state) != "locked":
        pytest.fail(f"the failed audit has left the seller in {state=}")
    (report,) = await list_failures(market)
    await send_review(market, report.audit_id, "reinstate")
    return seller, quote_fields, report.audit_id


@run_with_market(outcome_audit_share=1.0)
async def test_reinstated_audit_does_not_lock_its_seller_again(market):
    seller, quote_fields, _ = await add_reinstated_seller(market)
    seller.logistic_step, seller.commitment_id = -seller.logistic_step, None
    await seller.publish_segments(seller.segments)
    await market.wait_for_reason(seller, None)

    payment = await market.pay_quote([seller], **quote_fields)

    assert (payment.void_reason, (await market.get_status(seller)).state) == (None, "listed")


@run_with_market(outcome_audit_share=1.0)
async def test_upholding_a_reinstated_audit_locks_its_seller_again(market):
    seller, _, audit_id = await add_reinstated_seller(market)
    seller.commitment_id = None
    await seller.publish_segments(seller.segments)

    await send_review(market, audit_id, "uphold")

    assert (await market.get_status(seller)).state == "locked"
    assert not (await market.ledger.get_listing(seller.seller_id)).is_listed


@run_with_market(outcome_audit_share=1.0)
async def test_reinstatement_offers_the_pilots_that_a_useless_audit_has_withheld(market):
    seller, task_id = await market.add_listed_seller(), await create_task(market)
    await wait_for_solo_pilots(market, seller)
    honest_step, seller.logistic_step = seller.logistic_step, 0.0
    await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)
    (report,) = await list_failures(market)
    seller.logistic_step = honest_step

    await send_review(market, report.audit_id, "reinstate")

    assert await count_offered_pilots(market, seller) == 2
    payment = await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)
    assert payment.status == "settled"


@run_with_market(outcome_audit_share=1.0)
async def test_upholding_a_reinstated_useless_audit_withholds_the_pilots_again(market):
    seller, task_id = await market.add_listed_seller(), await create_task(market)
    await wait_for_solo_pilots(market, seller)
    seller.logistic_step = 0.0
    await market.pay_quote([seller], task_id=task_id, **RELIES_ON_PILOTS)
    (report,) = await list_failures(market)
    await send_review(market, report.audit_id, "reinstate")

    await send_review(market, report.audit_id, "uphold")

    assert await count_offered_pilots(market, seller) == 0
