"""A buyer's credit, and the holds that it outdates, on both store engines."""

import asyncio

import msgspec
import pytest

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.types import BuyerActivity, BuyerCredit, PaymentLine
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.recovery.ledger_verification import verify_store
from lattice_exchange.store.base import RowChanges
from tests.ledger import test_service
from tests.ledger.test_service import AUDITED_IDS, LINES, PAYMENT_ID, RawChanges, hold_payment

pytestmark = pytest.mark.anyio
ledger, other_ledger = test_service.ledger, test_service.other_ledger
AMOUNTS = {line.seller_id: line.amount_cents for line in LINES}


async def test_one_of_two_concurrent_holds_for_a_seller_is_outdated(ledger, other_ledger):
    results = await asyncio.gather(
        hold_payment(ledger, "first"), hold_payment(other_ledger, "second"), return_exceptions=True
    )

    held, refusal = sorted(results, key=lambda result: isinstance(result, LatticeError))
    assert (refusal.code, refusal.payment_id) == ("quote_outdated", held.payment_id)
    await ledger.void_payment(held.payment_id, "audit_failed", "x")
    assert (await hold_payment(ledger)).status == "held"


async def test_hold_needs_the_current_credit_and_the_earlier_delivery(ledger, store):
    await hold_payment(ledger)
    await ledger.settle_payment(PAYMENT_ID, AUDITED_IDS)
    assert (await ledger.get_credit("b")).cents_by_seller == AMOUNTS
    with pytest.raises(LatticeError, match=r"quote_outdated.*not delivered yet"):
        await hold_payment(ledger, "early", credits=AMOUNTS)

    await ledger.release_credits(PAYMENT_ID, {"x": AMOUNTS["x"], "y": 1})

    expected_credits = {"y": AMOUNTS["y"] - 1}
    assert (await ledger.get_credit("b")).cents_by_seller == expected_credits
    for quote_id, credits in [("before the payment", {}), ("before the refund", AMOUNTS)]:
        with pytest.raises(LatticeError, match=r"quote_outdated.*has changed"):
            await hold_payment(ledger, quote_id, credits=credits)
    assert (await hold_payment(ledger, "current", credits=expected_credits)).status == "held"
    assert (await verify_store(store)).problems == []


async def test_holds_with_disjoint_sellers_are_independent(ledger):
    for line in LINES:
        held = await hold_payment(
            ledger, line.seller_id, lines=[line], amount_cents=line.amount_cents
        )
        await ledger.settle_payment(held.payment_id, AUDITED_IDS)

    assert (await ledger.get_credit("b")).cents_by_seller == AMOUNTS


async def test_free_deliveries_have_a_quota_that_a_void_returns(ledger):
    def hold_free_payment(line):
        lines = [PaymentLine(line.seller_id, line.commitment_id, 0)]
        return hold_payment(
            ledger, line.seller_id, lines=lines, amount_cents=0, free_deliveries_per_day=1
        )

    held = await hold_free_payment(LINES[0])

    with pytest.raises(LatticeError, match=r"rate_limited.*free_deliveries_per_day=1"):
        await hold_free_payment(LINES[1])
    assert await hold_free_payment(LINES[0]) == held
    await ledger.void_payment(held.payment_id, "audit_timeout")
    assert (await hold_free_payment(LINES[1])).status == "held"


@pytest.mark.parametrize("store_config", ["sqlite"], indirect=True)
@pytest.mark.parametrize(
    ("prefix", "row"),
    [
        (keys.CREDIT_PREFIX, BuyerCredit(AMOUNTS | {"x": 1})),
        (keys.CREDIT_PREFIX, BuyerCredit(AMOUNTS | {"z": 1})),
        (keys.CREDIT_PREFIX, None),
        (keys.ACTIVITY_PREFIX, BuyerActivity({PAYMENT_ID: ("x",)})),
        (keys.ACTIVITY_PREFIX, None),
    ],
)
async def test_verification_compares_the_buyers_rows_with_its_payments(ledger, store, prefix, row):
    await hold_payment(ledger)
    await ledger.settle_payment(PAYMENT_ID, AUDITED_IDS)
    key = f"{prefix}b"
    changes = (
        RowChanges(updates={key: msgspec.msgpack.encode(row)}) if row else RowChanges(deletes=[key])
    )

    await store.run_transaction(RawChanges(changes))

    assert (await verify_store(store)).problems == [f"{key} differs from its payments"]
