"""A receipt gives its payment its final state once, whatever the restored ledger made of it."""

import itertools
from functools import partial
from types import SimpleNamespace

import pytest

from lattice_exchange.exchange.settlement.event_feed import EventFeed
from lattice_exchange.ledger.committer import Committer
from lattice_exchange.ledger.payment_rules import HoldPayment
from lattice_exchange.ledger.receipt_rules import ImportReceipt
from lattice_exchange.ledger.types import (
    Account,
    JournalPosition,
    PaymentLine,
    PaymentStatus,
    derive_payment_id,
)
from lattice_exchange.protocol.api_payments import Receipt
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.recovery.ledger_verification import verify_store
from lattice_exchange.recovery.receipt_import import ReceiptImporter, find_lost_receipts
from tests.ledger import test_service
from tests.ledger.test_service import (
    AUDITED_IDS,
    BUYER,
    LINES,
    PAYMENT_ID,
    assert_refused,
    hold_payment,
)

pytestmark = [pytest.mark.anyio, pytest.mark.parametrize("store_config", ["sqlite"], indirect=True)]
ledger = test_service.ledger

POSITION = JournalPosition(99, "lost", 3, 2)


async def import_receipt(store, status, task_id=None, refunds=None):
    hold = HoldPayment("b", "key", "quote", 0.0, 100, LINES, 0.0, task_id)
    command = ImportReceipt(hold, PaymentStatus(status), POSITION, refunds=refunds)
    return await Committer(store, lambda: 50.0).submit_command(command)


@pytest.mark.parametrize("task_id", [None, "task"])
@pytest.mark.parametrize("receipt_status", ["settled", "voided"])
@pytest.mark.parametrize("stored_status", [None, "held", "voided", "settled"])
async def test_receipt_applies_once(ledger, store, stored_status, receipt_status, task_id):
    if stored_status is not None:
        await hold_payment(ledger)
    if stored_status == "voided":
        await ledger.void_payment(PAYMENT_ID, "hold_expired")
    elif stored_status == "settled":
        await ledger.settle_payment(PAYMENT_ID, AUDITED_IDS)
    await ledger.publish_commitment("x", "x2")
    await ledger.set_settlement_paused(True, version=1)

    receipt = SimpleNamespace(payment_id=PAYMENT_ID, status=receipt_status)
    lost_receipts = await find_lost_receipts(store, [receipt])
    results = [await import_receipt(store, receipt_status, task_id) for _ in range(2)]

    is_new = stored_status not in (receipt_status, "settled")
    is_settled = "settled" in (stored_status, receipt_status)
    (payment,) = (await ledger.list_payments("b")).items
    assert results == [is_new, False]
    assert lost_receipts == [receipt] * is_new
    assert payment.status == ("settled" if is_settled else "voided")
    assert payment.imported_receipt == (POSITION if is_new else None)
    assert payment.is_released == (is_new and is_settled and task_id is None)
    assert await ledger.get_account(BUYER) == Account(BUYER, 900 if is_settled else 1000)
    credits = (await ledger.get_credit("b")).cents_by_seller
    assert credits == ({"x": 30, "y": 70} if is_settled else {})
    assert (await verify_store(store)).problems == []


async def test_void_is_imported_after_its_funds_were_spent(ledger, store):
    await ledger.record_withdrawal(BUYER, 901, idempotency_key="withdrawal")

    assert await import_receipt(store, "voided")

    payment = await ledger.get_payment(PAYMENT_ID)
    assert (payment.status, payment.amount_cents, payment.lines) == ("voided", 100, LINES)
    assert await ledger.get_account(BUYER) == Account(BUYER, 99)
    assert (await verify_store(store)).problems == []
    await assert_refused(import_receipt(store, "settled"), ErrorCode.INSUFFICIENT_FUNDS)
    await ledger.record_deposit(BUYER, 1, idempotency_key="repeated")
    assert await import_receipt(store, "settled")
    assert await ledger.get_account(BUYER) == Account(BUYER, 0)
    assert (await verify_store(store)).problems == []


async def test_receipt_waits_for_a_lost_deposit(ledger, store):
    await ledger.record_withdrawal(BUYER, 901, idempotency_key="withdrawal")

    await assert_refused(import_receipt(store, "settled"), ErrorCode.INSUFFICIENT_FUNDS)
    await ledger.record_deposit(BUYER, 1, idempotency_key="repeated")

    assert await import_receipt(store, "settled")
    assert (await verify_store(store)).problems == []


@pytest.mark.parametrize("is_voided", [False, True])
async def test_refunded_receipt_needs_only_its_net_price(ledger, store, is_voided):
    if is_voided:
        await hold_payment(ledger)
        await ledger.void_payment(PAYMENT_ID, "hold_expired")
    await ledger.record_withdrawal(BUYER, 941, idempotency_key="withdrawal")
    import_refunded = partial(import_receipt, store, "settled", "task", {"x": 10, "y": 30})

    await assert_refused(import_refunded(), ErrorCode.INSUFFICIENT_FUNDS)
    await ledger.record_deposit(BUYER, 1, idempotency_key="repeated")
    assert [await import_refunded() for _ in range(2)] == [True, False]

    payment = await ledger.get_payment(PAYMENT_ID)
    assert (payment.amount_cents, payment.refunded_cents, payment.is_released) == (100, 40, True)
    assert await ledger.get_account(BUYER) == Account(BUYER, 0)
    assert (await ledger.get_credit("b")).cents_by_seller == {"x": 20, "y": 40}
    assert (await verify_store(store)).problems == []
    feed = EventFeed(store, ledger, SimpleNamespace(is_required=False))
    page = await feed.list_events(SimpleNamespace(role="buyer", party_id="b"), None, 100)
    assert [(event.kind, event.amount_cents) for event in page.items[-4:]] == [
        ("payment.held", 100),
        ("payment.settled", 100),
        ("payment.refunded", 40),
        ("delivery.finished", 60),
    ]


def build_hold(quote_id, credit_cents, list_cents, task_id=None):
    """Return the hold of a quote for seller x alone."""
    lines = (PaymentLine("x", LINES[0].commitment_id, cents := max(list_cents - credit_cents, 0)),)
    return HoldPayment(
        "b", quote_id, quote_id, 4e9, cents, lines, 4e9, task_id, {"x": credit_cents}
    )


async def import_settlement(store, hold):
    command = ImportReceipt(hold, PaymentStatus.SETTLED, POSITION)
    assert await Committer(store, lambda: 50.0).submit_command(command)


async def hold_repurchase(ledger, store, list_cents):
    credit_cents = (await ledger.get_credit("b")).cents_by_seller.get("x", 0)
    hold = build_hold("repurchase", credit_cents, list_cents)
    return (await Committer(store, lambda: 50.0).submit_command(hold)).payment_id


async def assert_total_paid(ledger, store, expected_cents):
    assert await ledger.get_account(BUYER) == Account(BUYER, 1000 - expected_cents)
    assert await ledger.get_account("seller:x") == Account("seller:x", expected_cents)
    assert (await ledger.get_credit("b")).cents_by_seller == {"x": expected_cents}
    assert (await verify_store(store)).problems == []


@pytest.mark.parametrize("list_cents", [0, 120, 200])
@pytest.mark.parametrize("steps", list(itertools.permutations(["first", "second", "repurchase"])))
async def test_lost_payments_and_a_repurchase_cost_the_highest_list_price(
    ledger, store, steps, list_cents
):
    lost_holds = {"first": build_hold("first", 0, 100), "second": build_hold("second", 100, 150)}
    for step in steps:
        if step in lost_holds:
            await import_settlement(store, lost_holds[step])
        else:
            payment_id = await hold_repurchase(ledger, store, list_cents)
            await ledger.settle_payment(payment_id, AUDITED_IDS)
            await ledger.release_credits(payment_id, {})

    await assert_total_paid(ledger, store, max(150, list_cents))


@pytest.mark.parametrize("is_import_released_first", [False, True])
@pytest.mark.parametrize(("refund_cents", "expected_cents"), [(0, 100), (100, 70)])
async def test_repurchase_that_is_held_during_the_import_is_charged_once(
    ledger, store, is_import_released_first, refund_cents, expected_cents
):
    payment_id = await hold_repurchase(ledger, store, 100)
    await import_settlement(store, build_hold("quote", 0, 100, "task"))
    await ledger.settle_payment(payment_id, AUDITED_IDS)

    releases = [(payment_id, {"x": refund_cents}), (PAYMENT_ID, {"x": 30})]
    for release in reversed(releases) if is_import_released_first else releases:
        await ledger.release_credits(*release)

    await assert_total_paid(ledger, store, expected_cents)


async def test_receipts_of_release_0_3_0_add_up_and_cover_a_repurchase(ledger, store):
    payment_id = await hold_repurchase(ledger, store, 150)
    await ledger.settle_payment(payment_id, AUDITED_IDS)
    await ledger.release_credits(payment_id, {})
    receipts = [
        Receipt(
            payment_id=derive_payment_id(quote_id),
            quote_id=quote_id,
            buyer_id="b",
            status="settled",
            amount_cents=100,
            lines=build_hold(quote_id, 0, 100).lines,
            journal_sequence=99,
            journal_hash="lost",
            replica_count=3,
        )
        for quote_id in ("first", "second")
    ]

    await ReceiptImporter(store).import_receipts(receipts)

    await assert_total_paid(ledger, store, 200)
