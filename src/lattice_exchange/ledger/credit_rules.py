"""Each buyer's credit with each seller, and the conditions under which a quote may use it.

A price depends on the buyer's credit with the quote's sellers. At most one of a buyer's payments to
a seller is open at a time, so no credit changes between a payment's hold and its settlement.
Only an imported receipt breaks that rule, and `refund_duplicate_charges` corrects for it.
"""

from collections import Counter
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.state import LedgerState
from lattice_exchange.ledger.types import (
    BuyerActivity,
    BuyerCredit,
    Payment,
    PaymentLine,
    PaymentStatus,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.protocol.text.formatting import format_cents

_SECONDS_PER_DAY = 86_400


class FreeDeliveryQuotaError(LatticeError):
    """A buyer has used its quota for the current day in UTC."""

    def __init__(self, buyer_id: str, max_count: int, retry_after_seconds: float) -> None:
        message = f"buyer {buyer_id} has reached its quota of free_deliveries_per_day={max_count}"
        super().__init__(ErrorCode.RATE_LIMITED, message)
        self.retry_after_seconds = retry_after_seconds


def list_credit_keys(buyer_id: str) -> list[str]:
    """Return the keys that the other functions read."""
    return [keys.CREDIT_PREFIX + buyer_id, keys.ACTIVITY_PREFIX + buyer_id]


def list_open_payment_keys(
    rows: Mapping[str, bytes | None], buyer_id: str, lines: Sequence[PaymentLine]
) -> list[str]:
    """Return the further keys that `refund_duplicate_charges` reads, given the `rows` so far."""
    encoded = rows.get(keys.ACTIVITY_PREFIX + buyer_id)
    return _select_open_keys(decode_record(encoded, BuyerActivity), lines) if encoded else []


def find_credit_conflict(
    quoted_credits: Mapping[str, int], credit: BuyerCredit, activity: BuyerActivity
) -> LatticeError | None:
    """Return `quote_outdated` if a seller has an open payment, or other than its quoted credit."""
    for seller_id, quoted_cents in quoted_credits.items():
        if (cents := credit.cents_by_seller.get(seller_id, 0)) != quoted_cents:
            return LatticeError(
                ErrorCode.QUOTE_OUTDATED,
                f"the credit with seller {seller_id} has changed from {format_cents(quoted_cents)} "
                f"to {format_cents(cents)}; no funds moved, request a new quote",
                seller_id,
            )
    for payment_id, seller_ids in activity.open_payments.items():
        if shared_ids := quoted_credits.keys() & seller_ids:
            return LatticeError(
                ErrorCode.QUOTE_OUTDATED,
                f"payment {payment_id} to seller {min(shared_ids)} is not delivered yet; no funds "
                "moved, wait for its delivery and request a new quote",
                min(shared_ids),
                payment_id,
            )
    return None


def require_quoted_credits(
    state: LedgerState, buyer_id: str, lines: Sequence[PaymentLine], credits: Mapping[str, int]
) -> None:
    """Raise the result of `find_credit_conflict`. A seller that `credits` omits has none."""
    quoted_credits = {line.seller_id: credits.get(line.seller_id, 0) for line in lines}
    credit, activity = _get_credit(state, buyer_id), state.get_activity(buyer_id)
    if conflict := find_credit_conflict(quoted_credits, credit, activity):
        raise conflict


def charge_free_delivery(state: LedgerState, buyer_id: str, max_count: int) -> None:
    """Count a hold of zero cents, or raise `FreeDeliveryQuotaError`."""
    activity, day_index = state.get_activity(buyer_id), _get_day_index(state.now)
    count = activity.free_delivery_count if activity.day_index == day_index else 0
    if count >= max_count:
        raise FreeDeliveryQuotaError(
            buyer_id, max_count, (day_index + 1) * _SECONDS_PER_DAY - state.now
        )
    activity = replace(activity, day_index=day_index, free_delivery_count=count + 1)
    state.put_row(keys.ACTIVITY_PREFIX + buyer_id, activity)


def record_payment_change(state: LedgerState, previous: Payment | None, payment: Payment) -> None:
    """Update the buyer's credit and open payments for the change from `previous` to `payment`."""
    stored = _get_credit(state, payment.buyer_id).cents_by_seller
    cents_by_seller = Counter(stored) + Counter(payment.earned_cents)
    cents_by_seller -= Counter(previous.earned_cents if previous else {})
    # An unchanged row is not written, because a quote needs the primary while the row changes.
    if dict(cents_by_seller) != stored:
        credit = BuyerCredit(dict(cents_by_seller), state.head.journal_sequence)
        state.put_row(keys.CREDIT_PREFIX + payment.buyer_id, credit)
    _update_activity(state, payment)


def refund_duplicate_charges(
    state: LedgerState, payment: Payment, refunds: Mapping[str, int]
) -> dict[str, int]:
    """Return `refunds` plus what other payments have paid of `payment`, which is being released.

    A line pays for raising its seller's credit from the quoted value. The seller keeps only what
    the released payments lack of the highest such credit, so the order of releases is irrelevant.
    """
    if payment.quoted_credits is None:
        return dict(refunds)
    activity = state.get_activity(payment.buyer_id)
    released_cents = Counter(_get_credit(state, payment.buyer_id).cents_by_seller)
    for key in _select_open_keys(activity, payment.lines):
        if (open_payment := state.get_row(key, Payment)) is not None:
            released_cents.subtract(open_payment.earned_cents)
    proven_credits, total_refunds = dict(activity.proven_credits), {}
    for line in payment.lines:
        seller_id = line.seller_id
        earned_cents = line.amount_cents - refunds.get(seller_id, 0)
        credit_cents = payment.quoted_credits.get(seller_id, 0) + earned_cents
        credit_cents = max(credit_cents, proven_credits.pop(seller_id, 0))
        unpaid_cents = max(credit_cents - released_cents[seller_id], 0)
        if unpaid_cents > earned_cents:
            proven_credits[seller_id] = credit_cents
        if refund_cents := line.amount_cents - min(earned_cents, unpaid_cents):
            total_refunds[seller_id] = refund_cents
    activity = replace(activity, proven_credits=proven_credits)
    state.put_row(keys.ACTIVITY_PREFIX + payment.buyer_id, activity)
    return total_refunds


def _select_open_keys(activity: BuyerActivity, lines: Sequence[PaymentLine]) -> list[str]:
    line_ids = {line.seller_id for line in lines}
    return [
        keys.PAYMENT_PREFIX + payment_id
        for payment_id, seller_ids in activity.open_payments.items()
        if line_ids.intersection(seller_ids)
    ]


def _update_activity(state: LedgerState, payment: Payment) -> None:
    activity = state.get_activity(payment.buyer_id)
    open_payments = activity.open_payments | {payment.payment_id: payment.seller_ids}
    if not payment.is_open:
        del open_payments[payment.payment_id]
    returns_quota = (
        payment.status is PaymentStatus.VOIDED
        and payment.amount_cents == 0
        and _get_day_index(payment.created_at) == activity.day_index
    )
    count = max(activity.free_delivery_count - returns_quota, 0)
    activity = replace(activity, open_payments=open_payments, free_delivery_count=count)
    state.put_row(keys.ACTIVITY_PREFIX + payment.buyer_id, activity)


def _get_credit(state: LedgerState, buyer_id: str) -> BuyerCredit:
    return state.get_row(keys.CREDIT_PREFIX + buyer_id, BuyerCredit) or BuyerCredit()


def _get_day_index(timestamp: float) -> int:
    return int(timestamp // _SECONDS_PER_DAY)
