"""The ledger itself refuses to settle an expired hold."""

import pytest

from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import PaymentLine
from lattice_exchange.store.config import SqliteConfig

pytestmark = pytest.mark.anyio


@pytest.fixture
def store_config(tmp_path):
    return SqliteConfig(str(tmp_path / "store.sqlite3"))


@pytest.mark.parametrize(("now", "void_reason"), [(9.9, None), (10.0, "hold_expired")])
async def test_settlement_voids_an_expired_hold(store, now, void_reason):
    ledger = Ledger(store, clock=lambda: 0.0)
    await ledger.record_deposit("buyer:b", 5, idempotency_key="wire")
    await ledger.publish_commitment("s", "c")
    held = await ledger.hold_payment(
        buyer_id="b",
        idempotency_key="order",
        quote_id="quote",
        quote_expires_at=100,
        amount_cents=5,
        lines=[PaymentLine("s", "c", 5)],
        hold_seconds=10,
    )

    payment = await Ledger(store, clock=lambda: now).settle_payment(held.payment_id, ["c"])

    assert payment.void_reason == void_reason
    assert (await ledger.get_account("buyer:b")).available_cents == (5 if void_reason else 0)
