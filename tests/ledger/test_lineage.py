"""The refusal of a repeated purchase, on both store engines."""

import asyncio

import pytest

from lattice_exchange.ledger.types import PurchaseScope
from lattice_exchange.protocol.errors import LatticeError
from tests.ledger import test_service
from tests.ledger.test_service import AUDITED_IDS, BUYER, LINES, PAYMENT_ID, hold_payment

pytestmark = pytest.mark.anyio
ledger, other_ledger = test_service.ledger, test_service.other_ledger


async def test_a_repeat_is_refused_until_a_void_or_a_full_refund(ledger, other_ledger):
    scope = PurchaseScope("task", "lineage")
    results = await asyncio.gather(
        hold_payment(ledger, "first", scope=scope),
        hold_payment(other_ledger, "second", scope=scope),
        return_exceptions=True,
    )
    held, refusal = sorted(results, key=lambda result: isinstance(result, LatticeError))
    assert (refusal.code, refusal.payment_id) == ("already_purchased", held.payment_id)

    await ledger.void_payment(held.payment_id, "audit_failed", "x")
    await hold_payment(ledger, scope=scope)
    await ledger.settle_payment(PAYMENT_ID, AUDITED_IDS)
    for _ in range(2):  # The second answer is the stored one.
        with pytest.raises(LatticeError) as raised:
            await hold_payment(ledger, "subset", scope=scope, lines=LINES[:1], amount_cents=30)
        assert (raised.value.seller_id, raised.value.payment_id) == ("x", PAYMENT_ID)

    await ledger.release_credits(PAYMENT_ID, {"x": 30, "y": 70})
    assert (await hold_payment(ledger, "after the refund", scope=scope)).status == "held"
    assert (await ledger.get_account(BUYER)).available_cents == 900


async def test_a_quote_that_accounts_for_a_payment_may_sell_its_sellers_again(ledger):
    await hold_payment(ledger, scope=PurchaseScope("task", "lineage"))
    await ledger.settle_payment(PAYMENT_ID, AUDITED_IDS)

    scope = PurchaseScope("task", "lineage", frozenset([PAYMENT_ID]))
    later = await hold_payment(ledger, "later", scope=scope)

    settled = await ledger.settle_payment(later.payment_id, AUDITED_IDS)
    assert settled.earlier_payment_ids == (PAYMENT_ID,)


async def test_a_payment_without_a_lineage_is_assigned_one_exactly_once(ledger):
    scope = PurchaseScope("task", "lineage")
    held = await hold_payment(ledger)
    head = await ledger.get_head()

    await ledger.assign_lineage(PAYMENT_ID, scope)
    assigned = await ledger.assign_lineage(PAYMENT_ID, PurchaseScope("task", "other"))

    assert (assigned.lineage_id, assigned.updated_at) == ("lineage", held.updated_at)
    assert await ledger.get_head() == head
    with pytest.raises(LatticeError, match="already purchased"):
        await hold_payment(ledger, "repeat", scope=scope)
    await ledger.void_payment(PAYMENT_ID, "audit_failed", "x")
    assert (await hold_payment(ledger, "after the void", scope=scope)).status == "held"
