"""A buyer does not pay twice for the same sellers on one training set."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator

from lattice_exchange.protocol.api_payments import Payment
from lattice_exchange.protocol.api_quotes import Quote
from testing.faults.checker.escrow_model import Timeline
from testing.faults.checker.violations import Violation
from testing.faults.history import History


def check_repeated_purchases(
    history: History, timeline: Timeline, quotes: dict[str, Quote]
) -> Iterator[Violation]:
    """A quote is refused if, and only if, payments that it did not know cover all its sellers."""
    lineages: dict[tuple[str, str | None], list[Payment]] = defaultdict(list)
    for payment in history.payments:
        if (quote := quotes.get(payment.quote_id)) and quote.lineage_id:
            lineages[quote.buyer_id, quote.lineage_id].append(payment)
    for payments in lineages.values():
        for payment in payments:
            position = timeline.steps[payment.payment_id].get("hold", 0)
            live_payments = (other for other in payments if _is_live(other, timeline, position))
            if _is_covered(quotes[payment.quote_id], live_payments):
                yield Violation("exactly_once", f"{payment.payment_id} repeats a purchase")
    submission_times: dict[str, float] = {}
    for call in history.list_calls("pay"):
        submission_times.setdefault(call.subject, call.start)
    for call in history.list_calls("pay", outcome="refusal"):
        if call.code == "already_purchased":
            quote = quotes[call.subject]
            possible_payments = (
                payment
                for payment in lineages[quote.buyer_id, quote.lineage_id]
                if submission_times.get(payment.quote_id, math.inf) < call.end
            )
            if not _is_covered(quote, possible_payments):
                yield Violation("refusal", f"{call.format_summary()}, but it has a new seller")
    refused_ids = [x.quote_id for x in history.payments if x.void_reason == "purchase_refunded"]
    refused_ids += [x.subject for x in history.list_calls("pay") if x.code == "purchase_refunded"]
    for quote in filter(None, map(quotes.get, refused_ids)):
        payment_ids = {seller.payment_id for seller in quote.purchased_sellers}
        if not any(x.refunded_cents for x in history.payments if x.payment_id in payment_ids):
            yield Violation("refusal", f"{quote.quote_id} builds on no refunded purchase")


def _is_live(payment: Payment, timeline: Timeline, position: int) -> bool:
    """Return whether `payment` was held or settled, and not refunded in full, at `position`."""
    steps = timeline.steps[payment.payment_id]
    last_kind = "refund" if 0 < payment.refunded_cents == payment.amount_cents else "void"
    return steps.get("hold", math.inf) < position < steps.get(last_kind, math.inf)


def _is_covered(quote: Quote, payments: Iterable[Payment]) -> bool:
    purchased_ids = {
        line.seller_id
        for payment in payments
        if payment.payment_id not in quote.known_payment_ids and payment.quote_id != quote.quote_id
        for line in payment.lines
    }
    return all(line.seller_id in purchased_ids for line in quote.lines)
