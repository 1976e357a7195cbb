"""The content of payments and receipts, and the use of idempotency keys."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from lattice_exchange.protocol.api_payments import Payment, PaymentLine, Receipt
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.protocol.signatures import SignedDocument, decode_document
from testing.faults.checker.escrow_model import TRANSFER_KINDS, Timeline
from testing.faults.checker.quotes import is_signed
from testing.faults.checker.violations import Violation
from testing.faults.history import Call, History

# Refusals of the ledger that are final for their idempotency key.
FINAL_REFUSAL_CODES = (
    *("insufficient_funds", "commitment_replaced", "quote_expired"),
    *("account_suspended", "settlement_paused", "quote_outdated", "spending_limit_exceeded"),
)


def check_payments(
    history: History, timeline: Timeline, quotes: dict[str, Quote]
) -> Iterator[Violation]:
    """Each quote has one payment, on its own terms, with one signed receipt for its entry."""
    for quote_id, count in Counter(payment.quote_id for payment in history.payments).items():
        if count > 1:
            yield Violation("exactly_once", f"{quote_id} has {count} payments")
    observed = [call.payment for call in history.calls if call.payment is not None]
    receipts: dict[str, SignedDocument] = {}
    for payment in history.payments + observed:
        quote = quotes.get(payment.quote_id)
        if quote is None or _get_payment_terms(payment) != _get_quote_terms(quote):
            yield Violation("escrow", f"{payment} does not match {quote}")
        if payment.status == "held":
            continue
        if payment.payment_id in receipts:
            if payment.receipt != receipts[payment.payment_id]:
                yield Violation("receipt", f"{payment.payment_id} has two different receipts")
        elif not _has_valid_receipt(payment, history, timeline):
            yield Violation("receipt", f"the receipt does not match the journal: {payment}")
        receipts.setdefault(payment.payment_id, payment.receipt)
    for call in history.list_calls("pay", outcome="success"):
        if call.payment.quote_id != call.subject:
            yield Violation(
                "exactly_once", f"{call.format_summary()} returned {call.payment.quote_id}"
            )


def check_idempotency_keys(history: History) -> Iterator[Violation]:
    """A key serves one request, conflicts only if reused, and keeps a refusal of the ledger."""
    calls_by_key = defaultdict(list)
    for call in history.list_calls("pay", *TRANSFER_KINDS):
        calls_by_key[call.kind == "pay", call.party_id, call.idempotency_key].append(call)
    payable_quote_ids = set()
    for key, calls in calls_by_key.items():
        accepted = {_identify_request(call) for call in calls if call.outcome == "success"}
        refused = {_identify_request(call) for call in calls if call.code in FINAL_REFUSAL_CODES}
        if len(accepted) > 1:
            yield Violation("exactly_once", f"key {key} was accepted for {sorted(accepted)}")
        if accepted & refused:
            yield Violation("refusal", f"key {key} was both refused and accepted")
        payable_quote_ids |= {
            call.subject for call in calls if _identify_request(call) not in refused
        }
        for call in calls:
            earlier = {_identify_request(other) for other in calls if other.start < call.end}
            if call.code == "idempotency_conflict" and len(earlier) == 1:
                yield Violation("refusal", f"{call.format_summary()}, but its key was not reused")
    for payment in history.payments:
        if payment.quote_id not in payable_quote_ids:
            yield Violation("refusal", f"{payment.payment_id} exists, but each key was refused")


def _identify_request(call: Call) -> tuple:
    return call.kind, call.subject, call.amount_cents


def _get_payment_terms(payment: Payment | Receipt) -> tuple:
    return payment.quote_id, payment.buyer_id, payment.amount_cents, set(payment.lines)


def _get_quote_terms(quote: Quote) -> tuple:
    lines = {
        PaymentLine(line.seller_id, line.commitment_id, line.amount_cents) for line in quote.lines
    }
    return quote.quote_id, quote.buyer_id, quote.price_cents, lines


def _has_valid_receipt(payment: Payment, history: History, timeline: Timeline) -> bool:
    kind = "settlement" if payment.status == "settled" else "void"
    position = timeline.steps[payment.payment_id].get(kind)
    if position is None or not is_signed(payment.receipt, Receipt, history.public_key):
        return False
    receipt = decode_document(payment.receipt, Receipt)
    return (
        (receipt.payment_id, receipt.status) == (payment.payment_id, payment.status)
        and _get_payment_terms(receipt) == _get_payment_terms(payment)
        and receipt.journal_sequence == timeline.journal_sequences[position]
        and receipt.replica_count == history.replica_count
    )
