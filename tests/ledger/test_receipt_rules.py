"""A receipt gives its payment its final state once, whatever the restored ledger made of it."""

from types import SimpleNamespace

import pytest

from lattice_exchange.exchange.recovery.receipt_import import find_lost_receipts
from lattice_exchange.ledger.committer import Committer
from lattice_exchange.ledger.payment_rules import HoldPayment
from lattice_exchange.ledger.receipt_rules import ImportReceipt
from lattice_exchange.ledger.types import Account, JournalPosition, PaymentStatus
from lattice_exchange.ledger.verification import verify_store
from lattice_exchange.protocol.errors import ErrorCode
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


async def import_receipt(store, status, task_id=None):
    hold = HoldPayment("b", "key", "quote", 0.0, 100, LINES, 0.0, task_id)
    command = ImportReceipt(hold, PaymentStatus(status), POSITION)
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
