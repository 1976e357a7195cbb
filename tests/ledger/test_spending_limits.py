"""Keys' monthly limits and the approval threshold, through two ledgers on one store."""

import asyncio
import itertools

import msgspec
import pytest

from lattice_exchange.exchange.settlement.issued_documents import build_receipt
from lattice_exchange.ledger import keys
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.spending_rules import get_monthly_spending
from lattice_exchange.ledger.types import PaymentLine, WithdrawalWindow
from lattice_exchange.recovery.ledger_verification import verify_store
from lattice_exchange.recovery.receipt_import import ReceiptImporter
from lattice_exchange.store.base import RowChanges
from lattice_exchange.store.sqlite import SqliteStore
from testing.archives import restore_backup, write_backup
from tests.ledger.test_service import RawChanges

pytestmark = pytest.mark.anyio

HOUR_SECONDS = 3_600
FEBRUARY_START = 31 * 24 * HOUR_SECONDS
SELLER_IDS = [f"s{index}" for index in range(12)]


class Market:
    """A buyer with 10,000 cents, and one seller for each payment. Calls alternate between nodes."""

    def __init__(self, *stores):
        self.now = 0.0
        self._ledgers = itertools.cycle([Ledger(store, lambda: self.now) for store in stores])
        self._indices = itertools.count()

    @property
    def ledger(self):
        return next(self._ledgers)

    async def pay(self, amount_cents, **limits):
        seller_id = SELLER_IDS[next(self._indices)]
        return await self.ledger.hold_payment(
            buyer_id="b",
            idempotency_key=seller_id,
            quote_id=seller_id,
            quote_expires_at=1e9,
            amount_cents=amount_cents,
            lines=[PaymentLine(seller_id, "c", amount_cents)],
            key_name=next(iter(limits)),
            monthly_limits=limits,
        )

    async def withdraw(self, amount_cents, key=None, **options):
        key = key or f"wire-{next(self._indices)}"
        return await self.ledger.record_withdrawal(
            "buyer:b", amount_cents, idempotency_key=key, threshold_cents=100, **options
        )

    async def get_spending(self):
        return (await self.ledger.get_activity("b")).spent_cents_by_key


@pytest.fixture
async def market(store, other_store):
    market = Market(store, other_store)
    await market.ledger.record_deposit("buyer:b", 10_000, idempotency_key="funding")
    await asyncio.gather(*(market.ledger.publish_commitment(x, "c") for x in SELLER_IDS))
    return market


async def list_refusals(calls):
    results = await asyncio.gather(*calls, return_exceptions=True)
    return [result.code for result in results if isinstance(result, BaseException)]


async def test_concurrent_payments_of_sibling_keys_stay_within_their_creators_limit(market, store):
    payments = [market.pay(30, **{f"key{index % 3}": 100, "lead": 100}) for index in range(12)]

    assert await list_refusals(payments) == ["spending_limit_exceeded"] * 9

    assert (await market.get_spending())["lead"] == 90
    assert (await market.ledger.get_account("buyer:b")).held_cents == 90
    assert (await verify_store(store)).problems == []


async def test_voids_and_refunds_return_to_the_limit_of_their_own_month(market, store):
    voided, refunded, late = [await market.pay(cents, alice=100) for cents in (50, 40, 10)]
    await market.ledger.void_payment(voided.payment_id, "test")
    await market.ledger.settle_payment(refunded.payment_id, ["c"])
    await market.ledger.release_credits(refunded.payment_id, {refunded.seller_ids[0]: 15})
    assert await market.get_spending() == {"alice": 35}

    market.now = FEBRUARY_START - 1
    assert await list_refusals([market.pay(66, alice=100)]) == ["spending_limit_exceeded"]
    market.now = FEBRUARY_START
    await market.pay(100, alice=100)
    await market.ledger.void_payment(late.payment_id, "test")
    market.now = FEBRUARY_START - 1  # Another node's clock is behind.

    assert await list_refusals([market.pay(1, alice=100)]) == ["spending_limit_exceeded"]
    assert await market.get_spending() == {"alice": 100}
    assert (await verify_store(store)).problems == []


@pytest.mark.parametrize(
    ("status", "import_time", "expected_spending"),
    [("settled", 0, {"alice": 60, "lead": 60}), ("voided", 0, {}), ("settled", FEBRUARY_START, {})],
)
async def test_imported_receipt_counts_against_its_keys_in_its_own_month(
    market, store, tmp_path, status, import_time, expected_spending
):
    await write_backup(store, tmp_path / "backup")
    payment_id = (await market.pay(60, alice=100, lead=None)).payment_id
    if status == "settled":
        await market.ledger.settle_payment(payment_id, ["c"])
    else:
        await market.ledger.void_payment(payment_id, "test")
    receipt = build_receipt(await market.ledger.get_payment(payment_id))
    restored_store = await SqliteStore.open(tmp_path / "restored.sqlite3")
    await restore_backup(restored_store, tmp_path / "backup")
    restored = Market(restored_store)
    restored.now = import_time

    await ReceiptImporter(restored_store).import_receipts([receipt])

    payment, activity = (
        await restored.ledger.get_payment(payment_id),
        await restored.ledger.get_activity("b"),
    )
    assert (payment.key_name, build_receipt(payment)) == ("alice", receipt)
    assert get_monthly_spending(activity, import_time)[1] == expected_spending
    assert (await verify_store(restored_store)).problems == []
    await restored_store.close()


async def test_divided_withdrawal_needs_approval_for_24_hours(market, store):
    market.now = HOUR_SECONDS - 1
    assert await list_refusals(market.withdraw(30) for _ in range(8)) == ["approval_required"] * 5

    market.now += 24 * HOUR_SECONDS
    assert await list_refusals([market.withdraw(11, "large")]) == ["approval_required"]
    approved = await market.withdraw(11, "large", key_name="alice", approved_by="bob")
    assert await market.withdraw(11, "large") == approved
    await market.withdraw(10)
    market.now += 1
    await market.withdraw(90)

    assert (await market.ledger.get_head()).withdrawn_cents == 90 + 11 + 10 + 90
    assert (await verify_store(store)).problems == []


async def test_restored_backup_keeps_both_limits(market, store, tmp_path):
    await market.pay(100, alice=100)
    await market.withdraw(100)
    await write_backup(store, tmp_path / "backup")
    restored_store = await SqliteStore.open(tmp_path / "restored.sqlite3")

    await restore_backup(restored_store, tmp_path / "backup")

    market._ledgers = itertools.repeat(Ledger(restored_store, lambda: market.now))
    refusals = await list_refusals([market.pay(1, alice=100), market.withdraw(1)])
    await restored_store.close()
    assert refusals == ["spending_limit_exceeded", "approval_required"]


async def test_verification_finds_changed_spending_and_key_names(market, store):
    payment = await market.pay(100, alice=100)
    await market.withdraw(100)
    activity = await market.ledger.get_activity("b")
    rows = {
        keys.ACTIVITY_PREFIX + "b": msgspec.structs.replace(activity, spent_cents_by_key={}),
        keys.PAYMENT_PREFIX + payment.payment_id: msgspec.structs.replace(payment, key_name="bob"),
        keys.WITHDRAWAL_WINDOW_KEY: WithdrawalWindow(),
    }
    updates = {key: msgspec.msgpack.encode(row) for key, row in rows.items()}

    await store.run_transaction(RawChanges(RowChanges(updates=updates)))

    assert (await verify_store(store)).problems == [
        f"payment {payment.payment_id} differs from the journal in ['key_name']",
        "the spending in ledger/activity/b differs from its payments",
        "ledger/withdrawal-window differs from the journal",
    ]
