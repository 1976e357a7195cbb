"""Checks of answers against their requests, the catalogue's history and the ledger.

Each function returns the names of the conditions that failed. The SDK verifies the signatures.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Any

from benchmarks.load.harness.records import CommitmentChange, Purchase, Request
from lattice_exchange.client import OperatorClient, Quote
from lattice_exchange.protocol.api_payments import Delivery, Payment
from lattice_exchange.protocol.api_quotes import DEFAULT_EXACT_COUNT, Ranking, Task


def check_task(task: Task, arguments: Mapping[str, Any]) -> list[str]:
    """Check a task against the arguments of `Client.create_task`."""
    row_counts = tuple(len(arguments[name]["labels"]) for name in ("train", "validation"))
    return _list_failures(
        wrong_row_count=(task.train_row_count, task.validation_row_count) == row_counts,
        wrong_objective=(task.model, task.metric) == (arguments["model"], arguments["metric"]),
    )


def check_ranking(ranking: Ranking, task: Task, seller_ids: Collection[str]) -> list[str]:
    """Check a ranking of the whole market, whose sellers are `seller_ids`."""
    sellers = ranking.sellers
    gains, flags = [x.predicted_gain for x in sellers], [x.is_approximate for x in sellers]
    reported_ids = [seller.seller_id for seller in (*sellers, *ranking.omitted)]
    return _list_failures(
        wrong_owner=ranking.task_id == task.task_id,
        wrong_order=gains == sorted(gains, reverse=True),
        wrong_sellers=sorted(reported_ids) == sorted(seller_ids),
        wrong_interval=all(
            x.gain_interval[0] <= x.predicted_gain <= x.gain_interval[1] for x in sellers
        ),
        too_few_exact=not any(flags[:DEFAULT_EXACT_COUNT]),
        approximate_before_exact=flags == sorted(flags),
        wrong_price=all(
            x.price_cents is None if x.is_approximate else 0 <= x.price_cents <= x.list_price_cents
            for x in sellers
        ),
    )


def check_quote(
    quote: Quote, task: Task, arguments: Mapping[str, Any], offline_ids: Collection[str]
) -> list[str]:
    """Check a quote against the arguments of `Client.request_quote`."""
    sold_ids = {line.seller_id for line in quote.lines}
    reported_ids = sorted(item.seller_id for item in (*quote.lines, *quote.omitted))
    named_ids, target_score = arguments["seller_ids"], arguments["target_score"]
    lower_gain, upper_gain = quote.gain_interval
    return _list_failures(
        wrong_owner=(quote.buyer_id, quote.task_id) == (task.buyer_id, task.task_id),
        wrong_sum=sum(line.amount_cents for line in quote.lines) == quote.price_cents,
        negative_amount=all(line.amount_cents >= 0 for line in quote.lines),
        wrong_interval=-100 <= lower_gain <= quote.predicted_gain <= upper_gain <= 100,
        wrong_distance=all(0 < line.distance < math.inf for line in quote.lines),
        wrong_estimate=quote.estimate == arguments["estimate"],
        offline_seller_sold=sold_ids.isdisjoint(offline_ids),
        excluded_seller_sold=sold_ids.isdisjoint(arguments["excluded_seller_ids"]),
        over_seller_limit=len(quote.lines) <= (arguments["max_seller_count"] or math.inf),
        over_budget=quote.price_cents <= (arguments["budget_cents"] or math.inf),
        below_target=not (sold_ids and target_score) or quote.delivered_score >= target_score,
        wrong_sellers=named_ids is None or reported_ids == list(named_ids),
        not_partial=quote.status == "partial" or set(named_ids or ()).isdisjoint(offline_ids),
    )


def check_payment(payment: Payment, quote: Quote) -> list[str]:
    """Check that a payment has the price and the lines of `quote`."""
    lines = [
        sorted((x.seller_id, x.commitment_id, x.amount_cents) for x in item.lines)
        for item in (payment, quote)
    ]
    return _list_failures(
        wrong_payment_amount=payment.amount_cents == quote.price_cents,
        wrong_payment_lines=lines[0] == lines[1],
    )


def check_delivery(delivery: Delivery, payment: Payment) -> list[str]:
    """Check a finished delivery's refund."""
    min_refund_cents = payment.amount_cents if delivery.status == "failed" else 0
    return _list_failures(
        wrong_refund=min_refund_cents <= delivery.refunded_cents <= payment.amount_cents
    )


def check_commitments(
    requests: Iterable[Request], changes: Iterable[CommitmentChange]
) -> list[str]:
    """Find sold commitments that were never listed, or were replaced before the request."""
    first_seen_times: dict[str, dict[str, float]] = defaultdict(dict)
    for change in sorted(changes, key=lambda change: change.time):
        first_seen_times[change.seller_id].setdefault(change.commitment_id, change.time)
    violations = []
    for request in requests:
        sent_at = request.scheduled_at + request.send_lag_seconds
        for seller_id, commitment_id in request.commitments:
            times = first_seen_times[seller_id]
            if commitment_id not in times:
                violations.append("unknown_commitment")
            elif any(times[commitment_id] < seen_at < sent_at for seen_at in times.values()):
                violations.append("stale_commitment")
    return violations


def check_ledger(
    operator: OperatorClient,
    purchases: Sequence[Purchase],
    payments: Sequence[Payment],
) -> list[str]:
    """Compare all attempted `purchases` with their buyers' stored `payments` and the statements."""
    attempted_ids = {purchase.quote_id for purchase in purchases}
    counts = Counter(payment.quote_id for payment in payments)
    violations = _list_failures(
        unrequested_payment=attempted_ids.issuperset(counts),
        repeated_payment=all(count == 1 for count in counts.values()),
    )
    party_ids = {x.buyer_id for x in payments} | {y.seller_id for x in payments for y in x.lines}
    amounts: dict[str, Counter[str]] = defaultdict(Counter)
    for party_id in party_ids:
        for entry in operator.iterate_statement(party_id):
            amounts[entry.reference][party_id] += entry.amount_cents
    stored = {payment.payment_id: payment for payment in payments}
    for purchase in (item for item in purchases if item.payment_id):
        if (payment := stored.get(purchase.payment_id)) is None:
            violations.append("lost_payment")
            continue
        entries = amounts[payment.payment_id]
        debit_cents = -entries.pop(payment.buyer_id, 0)
        # An unfinished delivery can refund between the readings of the payment and the statements.
        refunds = payment.refunded_cents, operator.get_payment(payment.payment_id).refunded_cents
        paid_cents = purchase.price_cents if purchase.status == "settled" else 0
        is_final = refunds[0] == refunds[1]
        violations += _list_failures(
            changed_payment=(payment.status, payment.amount_cents)
            == (purchase.status, purchase.price_cents),
            wrong_debit=not is_final or debit_cents == max(0, paid_cents - refunds[0]),
            unbalanced_payment=not is_final or debit_cents == entries.total(),
        )
    return violations


def _list_failures(**conditions: bool) -> list[str]:
    return [name for name, is_met in conditions.items() if not is_met]
