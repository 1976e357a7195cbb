"""Delivered models and refunds."""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

from lattice_exchange.protocol.api_payments import Delivery, Payment
from lattice_exchange.protocol.api_quotes import Quote
from testing.faults.checker.escrow_model import Timeline
from testing.faults.checker.quotes import decode_quote
from testing.faults.checker.repricing import ROUNDING_TOLERANCE_POINTS, RepricingBounds
from testing.faults.checker.violations import Violation
from testing.faults.history import Call, History

REFUND_THRESHOLD_POINTS = 0.1


def check_deliveries(
    history: History, timeline: Timeline, quotes: dict[str, Quote]
) -> Iterator[Violation]:
    """Each settled payment has one model, which has the stated gain, and refunds its shortfall.

    No fault is a reason for the status `failed`. A revoked buyer may never have seen its delivery.
    """
    revoked_ids = {party.party_id for party in history.parties if party.status == "revoked"}
    deliveries, downloads = defaultdict(set), defaultdict(list)
    for call in history.list_calls("get_delivery", outcome="success"):
        if call.delivery.status in ("delivered", "failed"):
            deliveries[call.subject].add(call.delivery)
    for call in history.list_calls("get_model", outcome="success"):
        downloads[call.subject].append(call)
    # By task ID and payment ID: the gains of the delivered models.
    lineages, model_gains = defaultdict(set), defaultdict(dict)
    for payment in history.payments:
        if payment.status == "settled" and (quote := quotes.get(payment.quote_id)):
            lineages[quote.buyer_id, quote.lineage_id].add(payment.payment_id)
            for delivery in deliveries[payment.payment_id]:
                model_gains[quote.task_id][payment.payment_id] = delivery.realized_gain
    refunded_ids = {x.payment_id for x in history.payments if x.refunded_cents == x.amount_cents}
    unpurchased_gains = {
        quote.task_id: quote.free_gain
        for quote in quotes.values()
        if quote.free_alternative and quote.free_alternative.payment_id is None
    }
    bounds = RepricingBounds(history, quotes, timeline.refunds)
    for payment in history.payments:
        results, calls = deliveries[payment.payment_id], downloads[payment.payment_id]
        digests, is_settled = {call.value for call in calls}, payment.status == "settled"
        is_missing = is_settled and not results and payment.buyer_id not in revoked_ids
        if is_missing or max(len(results), len(digests)) > is_settled:
            message = f"{payment.status} {payment.payment_id} has {results=} and {digests=}"
            yield Violation("delivery", message)
        elif results and (quote := quotes.get(payment.quote_id)):
            position = timeline.steps[payment.payment_id].get("settlement", math.inf)
            other_ids = {
                key
                for key in lineages[quote.buyer_id, quote.lineage_id]
                if timeline.steps[key].get("settlement", math.inf) < position
            }
            owned_ids = sorted(
                other_ids - refunded_ids, key=lambda key: timeline.steps[key]["settlement"]
            )
            is_outdated = not {*owned_ids, *quote.known_payment_ids}.issubset(
                quote.delivered_payment_ids
            )
            min_cents = bounds.compute_min_cents(*results, owned_ids) if is_outdated else None
            refunds = timeline.refunds[payment.payment_id]
            yield from _check_delivery(*results, payment, quote, calls, min_cents, refunds)
            if seller_ids := bounds.list_repeated_seller_ids(payment.payment_id, owned_ids):
                yield Violation("refund", f"{payment.payment_id} pays {seller_ids=} again")
            gains = [
                unpurchased_gains.get(quote.task_id),
                *map(model_gains[quote.task_id].get, owned_ids),
            ]
            if not _is_free_gain_correct(*results, quote, other_ids) or (
                is_outdated and not _is_revised_free_gain_correct(*results, gains)
            ):
                yield Violation("refund", f"{results} misstates the free alternative of {quote}")


def check_deliverable_gains(history: History, quotes: dict[str, Quote]) -> Iterator[Violation]:
    """A logistic model has its deliverable gain, if a later quote shows the same evidence.

    The deliverable gain of an MLP is an estimate, so only its refund is checked.
    """
    task_ids = {task.task_id for task in history.tasks if task.model.kind == "logistic_regression"}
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
    sellers = [*quote.lines, *quote.purchased_sellers]
    return quote.task_id, frozenset(seller.seller_id for seller in sellers), quote.deliverable_gain


def _check_delivery(
    delivery: Delivery,
    payment: Payment,
    quote: Quote,
    downloads: list[Call],
    min_revised_cents: int | None,
    refunds: Mapping[str, int],
) -> Iterator[Violation]:
    if delivery.realized_gain is None:
        yield Violation("delivery", f"{delivery} is final without a model")
        return
    if not _is_refund_correct(delivery, payment, quote, min_revised_cents, refunds):
        yield Violation("refund", f"{delivery} has {refunds=} for {quote}")
    for call in downloads:
        gain = call.score - quote.baseline_score
        if abs(gain - delivery.realized_gain) > ROUNDING_TOLERANCE_POINTS:
            yield Violation("delivery", f"the model of {delivery} gains {gain:.2f} points")


def _is_free_gain_correct(delivery: Delivery, quote: Quote, other_payment_ids: set[str]) -> bool:
    """Only an earlier purchase that the quote did not see delivered changes its free gain."""
    if set(quote.known_payment_ids) != set(quote.delivered_payment_ids):
        return True  # Its free gain was provisional. See `_is_revised_free_gain_correct`.
    if delivery.free_gain not in (None, quote.free_gain):
        is_overlapping = not other_payment_ids.issubset(quote.known_payment_ids)
        return is_overlapping and delivery.free_gain > quote.free_gain
    if delivery.model_source == "free_alternative" and not other_payment_ids:
        return abs(delivery.realized_gain - quote.free_gain) <= ROUNDING_TOLERANCE_POINTS
    return True


def _is_revised_free_gain_correct(delivery: Delivery, gains: Sequence[float | None]) -> bool:
    """The free gain is the largest of the `gains` of the buyer's models. None was not observed."""
    if delivery.free_gain is None:
        return True
    max_gain = max((gain for gain in gains if gain is not None), default=-math.inf)
    excess = delivery.free_gain - max_gain
    max_excess = math.inf if None in gains else ROUNDING_TOLERANCE_POINTS
    return -ROUNDING_TOLERANCE_POINTS <= excess <= max_excess


def _is_refund_correct(
    delivery: Delivery,
    payment: Payment,
    quote: Quote,
    min_revised_cents: int | None,
    refunds: Mapping[str, int],
) -> bool:
    """`min_revised_cents` is None unless `quote` is outdated. `refunds` are cents by seller ID."""
    if payment.refunded_cents != delivery.refunded_cents:
        return False
    paid_cents = payment.amount_cents - payment.refunded_cents
    if delivery.model_source == "free_alternative":
        return paid_cents == 0
    free_gain = quote.free_gain if delivery.free_gain is None else delivery.free_gain
    shortfall = quote.priced_gain - (delivery.realized_gain - free_gain)
    min_refunds = [*map(math.floor, _compute_refunds(quote, shortfall - ROUNDING_TOLERANCE_POINTS))]
    if min_revised_cents is not None:
        # Repricing changes the sellers' shares, so only the total is bounded.
        min_refunded_cents = sum(min_refunds) - len(quote.lines)
        return payment.refunded_cents >= min_refunded_cents and paid_cents >= min_revised_cents
    max_refunds = map(math.ceil, _compute_refunds(quote, shortfall + ROUNDING_TOLERANCE_POINTS))
    return all(
        min_cents <= refunds.get(line.seller_id, 0) <= max_cents
        for line, min_cents, max_cents in zip(quote.lines, min_refunds, max_refunds, strict=True)
    )


def _compute_refunds(quote: Quote, shortfall: float) -> list[float]:
    """Return the unrounded cents that each line refunds for `shortfall` points."""
    is_refunded = shortfall > REFUND_THRESHOLD_POINTS
    share = shortfall / max(quote.priced_gain, shortfall) if is_refunded else 0.0
    return [min(share * x.amount_cents, x.amount_cents - x.reserve_cents) for x in quote.lines]
