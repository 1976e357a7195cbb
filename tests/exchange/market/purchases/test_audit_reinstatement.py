"""The operator's latest review of a failed outcome audit decides whether its seller is locked."""

import pytest

from lattice_exchange.exchange.audits import reports
from lattice_exchange.protocol.api_operator import AuditReview
from lattice_exchange.valuation.pilots import shortfall
from tests.exchange.market.harness import run_with_market
from tests.exchange.market.purchases.test_audit_verdicts import add_piloted_seller
from tests.exchange.market.test_listings import list_failures


@pytest.fixture(autouse=True)
def allow_audits_on_small_tables(monkeypatch):
    monkeypatch.setattr(shortfall, "_MIN_EFFECTIVE_SIZE", 0)


async def add_reinstated_seller(market):
    """Return the seller, the fields of a quote for its pilots, and the reinstated audit's ID."""
    seller, quote_fields = await add_piloted_seller(market, is_honest=False)
    await market.pay_quote([seller], **quote_fields)
    if (state := (await market.get_status(seller)).state) != "locked":
        pytest.fail(f"the failed audit has left the seller in {state=}")
    (report,) = await list_failures(market)
    await reports.review_failure(market.nodes[0].store, report.audit_id, AuditReview("reinstate"))
    return seller, quote_fields, report.audit_id


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the stored pilot is scored again")
@run_with_market(outcome_audit_share=1.0)
async def test_reinstated_audit_does_not_lock_its_seller_again(market):
    seller, quote_fields, _ = await add_reinstated_seller(market)
    seller.logistic_step, seller.commitment_id = -seller.logistic_step, None
    await seller.publish_segments(seller.segments)
    await market.wait_for_reason(seller, None)

    payment = await market.pay_quote([seller], **quote_fields)

    assert (payment.void_reason, (await market.get_status(seller)).state) == (None, "listed")


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="`uphold` counts no failure again")
@run_with_market(outcome_audit_share=1.0)
async def test_upholding_a_reinstated_audit_locks_its_seller_again(market):
    seller, _, audit_id = await add_reinstated_seller(market)

    await reports.review_failure(market.nodes[0].store, audit_id, AuditReview("uphold"))

    assert (await market.get_status(seller)).state == "locked"
