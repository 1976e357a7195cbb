"""The index of a buyer's purchases by lineage, which makes the refusal of a repeat atomic.

A repeat is defined by sellers and not by commitments, because a reissue, an append or an erasure
replaces a commitment and keeps its evidence. Only a quote that was priced with an earlier payment
in view can sell that payment's sellers again.
"""

from collections.abc import Sequence

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.state import LedgerState
from lattice_exchange.ledger.types import (
    Lineage,
    LineageEntry,
    Payment,
    PaymentLine,
    PaymentStatus,
    PurchaseScope,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError


def list_lineage_keys(buyer_id: str, lineage_id: str | None) -> list[str]:
    """Return the keys that the other functions read."""
    return [] if lineage_id is None else [keys.build_lineage_key(buyer_id, lineage_id)]


def get_lineage(state: LedgerState, buyer_id: str, lineage_id: str | None) -> Lineage:
    """Return the lineage, which is empty before its first hold."""
    if lineage_id is None:
        return Lineage()
    return state.get_row(keys.build_lineage_key(buyer_id, lineage_id), Lineage) or Lineage()


def list_scope_keys(buyer_id: str, scope: PurchaseScope | None) -> list[str]:
    """Return the keys of the lineages and the listings that `scope` names."""
    if scope is None:
        return []
    lineage_ids = (*scope.joined_lineage_ids, scope.lineage_id)
    return [
        *(keys.build_lineage_key(buyer_id, lineage_id) for lineage_id in lineage_ids),
        *(keys.LISTING_PREFIX + seller_id for seller_id in scope.purchased_commitment_ids),
    ]


def get_joined_lineage(state: LedgerState, buyer_id: str, scope: PurchaseScope) -> Lineage:
    """Return the entries of all lineages of `scope`."""
    lineage_ids = (*scope.joined_lineage_ids, scope.lineage_id)
    lineages = (get_lineage(state, buyer_id, lineage_id) for lineage_id in lineage_ids)
    return Lineage(tuple(entry for lineage in lineages for entry in lineage.entries))


def list_refunded_ids(entries: Sequence[LineageEntry], scope: PurchaseScope) -> list[str]:
    """Return the sellers that `scope` builds on, and that have refunded their latest purchase.

    An earlier purchase of the same seller does not suffice, because it may own less evidence.
    """
    owned_ids = {entry.payment_id: entry.seller_ids for entry in entries if entry.is_settled}
    return sorted(
        seller_id
        for seller_id, payment_id in scope.purchased_payment_ids.items()
        if seller_id not in owned_ids.get(payment_id, ())
    )


def find_repeated_payment_id(
    entries: Sequence[LineageEntry], scope: PurchaseScope, seller_ids: Sequence[str]
) -> str | None:
    """Return the first seller's payment, if entries unknown to `scope` cover all `seller_ids`."""
    payment_ids = {
        seller_id: entry.payment_id
        for entry in entries
        if entry.payment_id not in scope.known_payment_ids
        for seller_id in entry.seller_ids
    }
    return payment_ids[seller_ids[0]] if payment_ids.keys() >= set(seller_ids) else None


def require_purchased_sellers(state: LedgerState, buyer_id: str, scope: PurchaseScope) -> None:
    """Raise `purchase_refunded` if the quote includes a seller that has since been refunded."""
    if seller_ids := list_refunded_ids(get_joined_lineage(state, buyer_id, scope).entries, scope):
        raise LatticeError(
            ErrorCode.PURCHASE_REFUNDED,
            f"the quote builds on a purchase of seller {seller_ids[0]} that was refunded; no funds "
            "moved, request a new quote",
            seller_ids[0],
        )


def require_new_seller(
    state: LedgerState, buyer_id: str, scope: PurchaseScope, lines: Sequence[PaymentLine]
) -> None:
    """Raise `already_purchased` if payments that the quote did not know cover all of `lines`."""
    entries = get_joined_lineage(state, buyer_id, scope).entries
    if payment_id := find_repeated_payment_id(entries, scope, [line.seller_id for line in lines]):
        raise build_repeat_error(lines[0].seller_id, payment_id)


def build_repeat_error(seller_id: str, payment_id: str) -> LatticeError:
    """Return the refusal of a quote that has no seller beyond those already purchased."""
    return LatticeError(
        ErrorCode.ALREADY_PURCHASED,
        f"payment {payment_id} already purchased seller {seller_id} for this training set, and "
        "the quote adds no other seller; no funds moved",
        seller_id,
        payment_id,
    )


def is_refunded_in_full(amount_cents: int, refund_cents: int) -> bool:
    """Return whether a line's refund leaves its buyer without the seller's evidence."""
    return 0 < amount_cents == refund_cents


def build_lineage_entry(payment: Payment) -> LineageEntry | None:
    """Return the entry of `payment`, or None after a void or a full refund."""
    is_refunded = is_refunded_in_full(payment.amount_cents, payment.refunded_cents)
    if payment.status is PaymentStatus.VOIDED or is_refunded:
        return None
    seller_ids = tuple(
        line.seller_id
        for line in payment.lines
        if not is_refunded_in_full(line.amount_cents, payment.refunds.get(line.seller_id, 0))
    )
    return LineageEntry(payment.payment_id, seller_ids, payment.status is PaymentStatus.SETTLED)


def update_lineage(state: LedgerState, payment: Payment) -> None:
    """Index the current state of `payment`. A void or a full refund removes it."""
    if payment.lineage_id is None:
        return
    lineage = get_lineage(state, payment.buyer_id, payment.lineage_id)
    entries = {entry.payment_id: entry for entry in lineage.entries}
    if (entry := build_lineage_entry(payment)) is None:
        entries.pop(payment.payment_id, None)
    else:
        entries[payment.payment_id] = entry
    key = keys.build_lineage_key(payment.buyer_id, payment.lineage_id)
    state.put_row(key, Lineage(tuple(entries.values()), state.head.journal_sequence))
