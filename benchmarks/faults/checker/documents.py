"""The content of quotes, payments, receipts and deliveries, and the use of idempotency keys."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

import msgspec

from benchmarks.faults.checker.escrow_model import Timeline
from benchmarks.faults.checker.violations import Violation
from benchmarks.faults.history import Call, History
from lattice_exchange.protocol.api_payments import Delivery, Payment, PaymentLine, Receipt
from lattice_exchange.protocol.api_quotes import Quote, QuoteRequest, Task
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.signatures import SignedDocument, decode_document, verify_document

# The reasons for an omission that make a quote `partial`, from docs/api.md.
UNAVAILABILITY_REASONS = frozenset(
    {
        *("offline", "unresponsive", "paused", "buyer_not_approved", "paused_by_operator"),
        *("suspended", "revoked", "not_listed", "audit_overdue", "commitment_changing"),
        *("evidence_pending", "evidence_invalid"),
    }
)
# Refusals of the ledger that are final for their idempotency key.
FINAL_REFUSAL_CODES = ("insufficient_funds", "commitment_replaced", "quote_expired")
REFUND_THRESHOLD_POINTS = 0.1
# Three gains enter a shortfall, and a buyer sees each rounded to 0.1 points.
ROUNDING_TOLERANCE_POINTS = 0.15


def decode_quote(call: Call) -> Quote:
    """Return the quote that `call` received."""
    return decode_document(call.quote, Quote)


def index_quotes(history: History) -> dict[str, Quote]:
    """Return the issued quotes by ID."""
    quotes = map(decode_quote, history.list_calls("request_quote", outcome="success"))
    return {quote.quote_id: quote for quote in quotes}


def check_quotes(history: History, quotes: dict[str, Quote]) -> Iterator[Violation]:
    """Each quote is signed, answers its request, and reads back unchanged from any node."""
    for call in history.list_calls("request_quote", outcome="success"):
        quote = decode_quote(call)
        requirements = _evaluate_quote(call.quote_request, quote) | {
            "is signed": _is_signed(call.quote, Quote, history.public_key),
            "names its buyer": quote.buyer_id == call.party_id,
            "has an ID of its own": quotes[quote.quote_id] == quote,
        }
        for requirement in (text for text, is_met in requirements.items() if not is_met):
            yield Violation("quote", f"{call.describe()}: expected a quote that {requirement}")
    for call in history.list_calls("get_quote"):
        has_changed = call.quote is not None and decode_quote(call) != quotes[call.subject]
        if has_changed or call.code == "not_found":
            yield Violation("durability", f"{call.describe()} does not return the issued quote")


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
            yield Violation("exactly_once", f"{call.describe()} returned {call.payment.quote_id}")


def check_idempotency_keys(history: History) -> Iterator[Violation]:
    """A key pays for one quote, conflicts only if reused, and keeps a refusal of the ledger."""
    calls_by_key = defaultdict(list)
    for call in history.list_calls("pay"):
        calls_by_key[call.party_id, call.idempotency_key].append(call)
    payable_quote_ids = set()
    for key, calls in calls_by_key.items():
        paid_quote_ids = {call.subject for call in calls if call.outcome == "success"}
        if len(paid_quote_ids) > 1:
            yield Violation("exactly_once", f"key {key} paid for {sorted(paid_quote_ids)}")
        refused_quote_ids = {call.subject for call in calls if call.code in FINAL_REFUSAL_CODES}
        payable_quote_ids |= {call.subject for call in calls} - refused_quote_ids
        for call in calls:
            is_reused = any(o.subject != call.subject and o.start < call.end for o in calls)
            if call.code == "idempotency_conflict" and not is_reused:
                yield Violation("refusal", f"{call.describe()}, but its key was not reused")
    for payment in history.payments:
        if payment.quote_id not in payable_quote_ids:
            yield Violation("refusal", f"{payment.payment_id} exists, but each key was refused")


def check_deliveries(history: History, quotes: dict[str, Quote]) -> Iterator[Violation]:
    """Each settled payment has one final delivery and one model, and refunds its shortfall."""
    lowest_prices = _find_lowest_prices(history.tasks, quotes.values())
    deliveries, model_digests = defaultdict(set), defaultdict(set)
    for call in history.list_calls("get_delivery", outcome="success"):
        if call.delivery.status == "delivered":
            deliveries[call.subject].add(call.delivery)
    for call in history.list_calls("get_model", outcome="success"):
        model_digests[call.subject].add(call.value)
    for payment in history.payments:
        payment_id, results = payment.payment_id, deliveries[payment.payment_id]
        is_settled = payment.status == "settled"
        if len(results) != is_settled or len(model_digests[payment_id]) > is_settled:
            message = f"{payment.status} {payment_id} has {results}, {model_digests[payment_id]}"
            yield Violation("delivery", message)
        elif is_settled and (quote := quotes.get(payment.quote_id)):
            [delivery] = results
            if not _is_refund_correct(delivery, payment, quote, lowest_prices[quote.task_id]):
                message = f"{delivery} refunds {payment.refunded_cents} cents for {quote}"
                yield Violation("delivery", message)
    for call in history.list_calls("get_model"):
        if call.code == "not_found":
            yield Violation("durability", f"{call.describe()} after its delivery")


def _evaluate_quote(request: QuoteRequest, quote: Quote) -> dict[str, bool]:
    sold_ids = [line.seller_id for line in quote.lines]
    named_ids = sold_ids + [seller.seller_id for seller in quote.omitted]
    has_unavailable = any(seller.reason in UNAVAILABILITY_REASONS for seller in quote.omitted)
    low, high = quote.gain_interval
    budget_cents = math.inf if request.budget_cents is None else request.budget_cents
    return {
        "names its task": quote.task_id == request.task_id,
        "has lines that sum to its price": (
            sum(line.amount_cents for line in quote.lines) == quote.price_cents
        ),
        "has no negative line": all(line.amount_cents >= 0 for line in quote.lines),
        "names each seller once": len(named_ids) == len(set(named_ids)),
        "accounts for each requested seller": (
            request.is_search or set(named_ids) == set(request.seller_ids)
        ),
        "sells only requested sellers": set(sold_ids) <= set(request.seller_ids or sold_ids),
        "keeps to the seller limit": len(sold_ids) <= (request.max_seller_count or math.inf),
        "keeps to the budget": quote.price_cents <= budget_cents,
        "is partial if and only if a seller is unavailable": (
            (quote.status == "partial") == has_unavailable
        ),
        "is complete under require_all": not (request.require_all and has_unavailable),
        "has its predicted gain in its interval": low <= quote.predicted_gain <= high,
    }


def _get_payment_terms(payment: Payment | Receipt) -> tuple:
    return payment.quote_id, payment.buyer_id, payment.amount_cents, set(payment.lines)


def _get_quote_terms(quote: Quote) -> tuple:
    lines = {PaymentLine(x.seller_id, x.commitment_id, x.amount_cents) for x in quote.lines}
    return quote.quote_id, quote.buyer_id, quote.price_cents, lines


def _has_valid_receipt(payment: Payment, history: History, timeline: Timeline) -> bool:
    kind = "settlement" if payment.status == "settled" else "void"
    position = timeline.steps[payment.payment_id].get(kind)
    if position is None or not _is_signed(payment.receipt, Receipt, history.public_key):
        return False
    receipt = decode_document(payment.receipt, Receipt)
    return (
        (receipt.payment_id, receipt.status) == (payment.payment_id, payment.status)
        and _get_payment_terms(receipt) == _get_payment_terms(payment)
        and receipt.journal_sequence == timeline.journal_sequences[position]
        and receipt.replica_count == history.replica_count
    )


def _find_lowest_prices(tasks: list[Task], quotes: Iterable[Quote]) -> dict[str, dict[str, float]]:
    """Return, by task, each seller's cheapest line for that kind of model.

    It bounds the seller's reserve, which is secret.
    """
    prices_by_kind = defaultdict(lambda: defaultdict(lambda: math.inf))
    kinds = {task.task_id: task.model.kind for task in tasks}
    prices_by_task = {}
    for quote in quotes:
        prices = prices_by_task[quote.task_id] = prices_by_kind[kinds.get(quote.task_id)]
        for line in quote.lines:
            prices[line.seller_id] = min(prices[line.seller_id], line.amount_cents)
    return prices_by_task


def _is_refund_correct(
    delivery: Delivery, payment: Payment, quote: Quote, lowest_prices: dict[str, float]
) -> bool:
    shortfall = quote.priced_gain + max(quote.reference_gain, 0.0) - delivery.realized_gain

    def compute_share(points: float) -> float:
        return points / max(quote.priced_gain, points) if points > REFUND_THRESHOLD_POINTS else 0.0

    least_share = compute_share(shortfall - ROUNDING_TOLERANCE_POINTS)
    most_share = compute_share(shortfall + ROUNDING_TOLERANCE_POINTS)
    least_cents = sum(
        min(int(least_share * line.amount_cents), line.amount_cents - lowest_prices[line.seller_id])
        for line in quote.lines
    )
    most_cents = sum(math.ceil(most_share * line.amount_cents) for line in quote.lines)
    return least_cents <= payment.refunded_cents == delivery.refunded_cents <= most_cents


def _is_signed(
    document: SignedDocument | None, document_type: type[msgspec.Struct], public_key: bytes
) -> bool:
    try:
        return document is not None and bool(verify_document(document, document_type, public_key))
    except LatticeError:
        return False
