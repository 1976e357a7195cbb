"""Payments that are held or undelivered when the ledger is converted to credit."""

import msgspec
import pytest
from msgspec.structs import replace

from lattice_exchange.exchange.settlement.purchases import Purchase
from lattice_exchange.ledger import keys, payment_rules
from lattice_exchange.ledger.idempotency import Outcome
from lattice_exchange.migrations.store.runner import migrate_store
from lattice_exchange.protocol.api_payments import PaymentRequest
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway.seller_messages import PossessionChallenge
from lattice_exchange.recovery.ledger_verification import verify_store
from lattice_exchange.store.base import RowChanges
from tests.exchange.market import purchase_harness
from tests.exchange.market.harness import BUYER_ID, run_with_market
from tests.exchange.market.purchase_harness import (
    FIRST_ID,
    SECOND_ID,
    THIRD_ID,
    IncludedEvidence,
    add_sellers,
    run_pilots,
)
from tests.exchange.market.purchases.test_delivery import block_deliveries
from tests.ledger.test_service import RawChanges

configure_market = purchase_harness.configure_market


async def downgrade_purchase(market, payment, release, purchased_sellers=()):
    """Store the quote of `payment` as `release` issued it."""
    store, key = market.nodes[0].store, f"purchase/{payment.payment_id}"
    purchase = await store.get_object(key, Purchase)
    fields = msgspec.json.decode(purchase.signed_quote.payload)
    fields |= {
        "format_version": 1 if release == "0.1.0" else 2,
        "purchased_sellers": purchased_sellers,
    }
    del fields["list_price_cents"], fields["subset_prices"]
    for line in fields["lines"]:
        del line["list_cents"], line["credit_cents"]
    if release != "0.3.0":
        del fields["cents_per_point"]
        for seller in (*fields["lines"], *purchased_sellers):
            del seller["pilot_ids"]
            seller.pop("segment_ids", None)
    signed = replace(purchase.signed_quote, payload=msgspec.json.encode(fields).decode())
    await store.put_object(key, replace(purchase, signed_quote=signed))


async def downgrade_and_migrate_ledger(market):
    store, head = market.nodes[0].store, replace(await market.ledger.get_head(), format_version=1)
    changes = RowChanges(
        updates={keys.HEAD_KEY: msgspec.msgpack.encode(head)},
        deletes=[keys.CREDIT_PREFIX + BUYER_ID, keys.ACTIVITY_PREFIX + BUYER_ID],
    )
    await store.run_transaction(RawChanges(changes))
    await migrate_store(store)
    assert (await verify_store(store)).problems == []


def describe_purchased_seller(market, payment):
    (line,) = payment.lines
    return {
        "seller_id": line.seller_id,
        "commitment_id": line.commitment_id,
        "payment_id": payment.payment_id,
        "segment_ids": list(market.nodes[0].evidence.get_segment_ids(line.commitment_id)),
        "pilot_ids": [],
    }


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0"])
@run_with_market(outcome_audit_share=0.0)
async def test_undelivered_payment_gets_exactly_its_quoted_evidence(market, release):
    (first, second), buyer = await add_sellers(market, 2), market.buyer
    task = await buyer.create_task()
    earlier = await buyer.settle_quote(await buyer.request_quote(task, FIRST_ID))
    await buyer.deliver_payment(earlier)
    for seller in (first, second):
        await run_pilots(market, seller)
    build_allowed = block_deliveries(market)
    payment = await buyer.settle_quote(await buyer.request_quote(task, SECOND_ID))
    purchased = [] if release == "0.1.0" else [describe_purchased_seller(market, earlier)]
    await downgrade_purchase(market, earlier, release)
    await downgrade_purchase(market, payment, release, purchased)

    await downgrade_and_migrate_ledger(market)

    build_allowed.set()
    _, kept_cents = await buyer.deliver_payment(payment)
    expected_evidence = {FIRST_ID: IncludedEvidence(1)} if purchased else {}
    expected_evidence[SECOND_ID] = IncludedEvidence(1, has_pilots=True)
    assert buyer.included_evidence[payment.payment_id] == expected_evidence
    credit = await market.ledger.get_credit(BUYER_ID)
    assert credit.cents_by_seller == {FIRST_ID: earlier.amount_cents} | kept_cents


@run_with_market()
async def test_held_payment_settles_unless_credit_outdates_it(market, monkeypatch):
    monkeypatch.setattr(payment_rules, "require_quoted_credits", lambda *_: None)
    sellers, buyer = await add_sellers(market, 3), market.buyer
    task = await buyer.create_task()
    seller_ids = (FIRST_ID, FIRST_ID, SECOND_ID, SECOND_ID, THIRD_ID)
    quotes = [await buyer.request_quote(task, seller_id) for seller_id in seller_ids]
    earlier = await buyer.settle_quote(quotes[0])
    await buyer.deliver_payment(earlier)
    audit_events = [seller.block_requests(PossessionChallenge) for seller in sellers]
    held = [await buyer.hold_payment(quote) for quote in quotes[1:]]
    for payment in held:
        purchased = [describe_purchased_seller(market, earlier)] * (payment is held[-1])
        await downgrade_purchase(market, payment, "0.3.0", purchased)
    node, key = market.nodes[0], keys.build_idempotency_key(f"buyer:{BUYER_ID}", "refused")
    refusal = msgspec.msgpack.encode(Outcome(earlier.quote_id, refusal=("already_purchased", "")))
    await node.store.run_transaction(RawChanges(RowChanges({key: refusal})))

    await downgrade_and_migrate_ledger(market)

    for event in audit_events:
        event.set()
    payments = [await market.wait_for_payment(payment) for payment in held]
    outcomes = [payment.void_reason or payment.status for payment in payments]
    assert outcomes == ["quote_outdated", "settled", "quote_outdated", "quote_outdated"]
    request = PaymentRequest(node.signer.sign_document(quotes[0]), "refused")
    with pytest.raises(LatticeError, match="quote_outdated"):
        await node.payments.create_payment(BUYER_ID, request)
