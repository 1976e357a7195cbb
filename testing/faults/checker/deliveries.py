"""Delivered models and refunds."""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping

from lattice_exchange.protocol.api_payments import Delivery, Payment
from lattice_exchange.protocol.api_quotes import Quote
from testing.faults.checker.escrow_model import Timeline
from testing.faults.checker.quotes import decode_quote
from testing.faults.checker.violations import Violation
from testing.faults.history import FAILING_TASK_NAME, WEAKENED_TASK_NAME, Call, History

REFUND_THRESHOLD_POINTS = 0.1
# At most three figures enter a comparison, and a buyer sees each rounded to 0.1 points.
ROUNDING_TOLERANCE_POINTS = 0.15


def check_deliveries(
    history: History, timeline: Timeline, quotes: dict[str, Quote]
) -> Iterator[Violation]:
    """Each settled payment has one model, which has the stated gain, and refunds its shortfall.

    No fault is a reason for the status `failed`. A revoked buyer may never have seen its delivery.
    """
    revoked_ids = {party.party_id for party in history.parties if party.status == "revoked"}
    failing_ids = {task.task_id for task in history.tasks if task.name == FAILING_TASK_NAME}
    deliveries, downloads = defaultdict(list), defaultdict(list)
    for call in history.list_calls("get_delivery", outcome="success"):
        is_final = call.delivery.status in ("delivered", "failed")
        if is_final and call.delivery not in deliveries[call.subject]:
            deliveries[call.subject].append(call.delivery)
    for call in history.list_calls("get_model", outcome="success"):
        downloads[call.subject].append(call)
    for payment in history.payments:
        results, calls = deliveries[payment.payment_id], downloads[payment.payment_id]
        digests, is_settled = {call.value for call in calls}, payment.status == "settled"
        is_missing = is_settled and not results and payment.buyer_id not in revoked_ids
        if is_missing or max(len(results), len(digests)) > is_settled:
            message = f"{payment.status} {payment.payment_id} has {results=} and {digests=}"
            yield Violation("delivery", message)
        elif results and payment.task_id in failing_ids:
            outcome = (results[0].status, results[0].refunded_cents, payment.refunded_cents)
            if digests or outcome != ("failed", payment.amount_cents, payment.amount_cents):
                yield Violation("refund", f"{payment} cannot be built, but has {results=}")
        elif results and (quote := quotes.get(payment.quote_id)):
            refunds = timeline.refunds[payment.payment_id]
            yield from _check_delivery(*results, payment, quote, calls, refunds)


def check_deliverable_gains(history: History, quotes: dict[str, Quote]) -> Iterator[Violation]:
    """A logistic model has its deliverable gain, if a later quote shows the same evidence.

    The deliverable gain of an MLP is an estimate, so only its refund is checked.
    """
    task_ids = {
        task.task_id
        for task in history.tasks
        if task.model.kind == "logistic_regression" and task.name != WEAKENED_TASK_NAME
    }
    last_request_times = {
        _identify_offer(decode_quote(call)): call.start
        for call in history.list_calls("request_quote", outcome="success")
    }
    quote_ids = {payment.payment_id: payment.quote_id for payment in history.payments}
    for call in history.list_calls("get_delivery", outcome="success"):
        quote, gain = quotes.get(quote_ids.get(call.subject)), call.delivery.realized_gain
        if quote is None or gain is None or quote.task_id not in task_ids:
            continue
        is_evidence_unchanged = last_request_times.get(_identify_offer(quote), 0.0) > call.end
        if is_evidence_unchanged and gain < quote.deliverable_gain - ROUNDING_TOLERANCE_POINTS:
            yield Violation("delivery", f"{call.delivery} lacks its deliverable gain")


def _identify_offer(quote: Quote) -> tuple:
    return quote.task_id, frozenset(line.seller_id for line in quote.lines), quote.deliverable_gain


def _check_delivery(
    delivery: Delivery,
    payment: Payment,
    quote: Quote,
    downloads: list[Call],
    refunds: Mapping[str, int],
) -> Iterator[Violation]:
    if delivery.realized_gain is None:
        yield Violation("delivery", f"{delivery} is final without a model")
        return
    if not _is_refund_correct(delivery, payment, quote, refunds):
        yield Violation("refund", f"{delivery} has {refunds=} for {quote}")
    if not _is_free_gain_correct(delivery, quote):
        yield Violation("refund", f"{delivery} misstates the free alternative of {quote}")
    for call in downloads:
        gain = call.score - quote.baseline_score
        if abs(gain - delivery.realized_gain) > ROUNDING_TOLERANCE_POINTS:
            yield Violation("delivery", f"the model of {delivery} gains {gain:.2f} points")


def _is_free_gain_correct(delivery: Delivery, quote: Quote) -> bool:
    if delivery.free_gain not in (None, quote.free_gain):
        return False
    is_free_model = abs(delivery.realized_gain - quote.free_gain) <= ROUNDING_TOLERANCE_POINTS
    return is_free_model or delivery.model_source != "free_alternative"


def _is_refund_correct(
    delivery: Delivery,
    payment: Payment,
    quote: Quote,
    refunds: Mapping[str, int],
) -> bool:
    """`refunds` are cents by seller ID."""
    if payment.refunded_cents != delivery.refunded_cents:
        return False
    paid_cents = payment.amount_cents - payment.refunded_cents
    if delivery.model_source == "free_alternative":
        return paid_cents == 0
    free_gain = quote.free_gain if delivery.free_gain is None else delivery.free_gain
    shortfall = quote.priced_gain - (delivery.realized_gain - free_gain)
    min_refunds = [*map(math.floor, _compute_refunds(quote, shortfall - ROUNDING_TOLERANCE_POINTS))]
    max_refunds = map(math.ceil, _compute_refunds(quote, shortfall + ROUNDING_TOLERANCE_POINTS))
    return all(
        min_cents <= refunds.get(line.seller_id, 0) <= max_cents
        for line, min_cents, max_cents in zip(quote.lines, min_refunds, max_refunds, strict=True)
    )


def _compute_refunds(quote: Quote, shortfall: float) -> list[float]:
    """Return the unrounded cents that each line refunds for `shortfall` points."""
    is_refunded = shortfall > REFUND_THRESHOLD_POINTS
    share = shortfall / max(quote.priced_gain, shortfall) if is_refunded else 0.0
    share *= quote.list_price_cents / max(quote.price_cents, 1)
    return [min(share * x.amount_cents, x.amount_cents - x.reserve_cents) for x in quote.lines]
