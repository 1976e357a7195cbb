"""Each price follows from the buyer's credit, and no payment uses a credit that has changed."""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator

from lattice_exchange.protocol.api_payments import Payment
from lattice_exchange.protocol.api_quotes import Quote, QuoteLine
from testing.faults.checker.escrow_model import Timeline
from testing.faults.checker.violations import Violation
from testing.faults.history import History


class CreditModel:
    """Each buyer's credits and open payments at every position, from the statements alone."""

    def __init__(self, payments: list[Payment], timeline: Timeline) -> None:
        # By buyer ID: each position of a change, the credits, and the sellers of open payments.
        self._states = defaultdict(lambda: [(0, Counter(), Counter())])
        steps = [
            (position, kind, payment)
            for payment in payments
            for kind, position in timeline.steps[payment.payment_id].items()
        ]
        for position, kind, payment in sorted(steps, key=lambda step: step[0]):
            states = self._states[payment.buyer_id]
            credits, open_counts = (counter.copy() for counter in states[-1][1:])
            amounts = {line.seller_id: line.amount_cents for line in payment.lines}
            if kind == "hold":
                open_counts.update(list(amounts))
            elif kind == "settlement":
                credits.update(amounts)
            elif kind == "refund":
                credits.subtract(timeline.refunds[payment.payment_id])
            else:
                open_counts.subtract(list(amounts))
            states.append((position, credits, open_counts))

    def find_issue_position(self, quote: Quote, floor: int) -> int | None:
        """Return the first position from `floor` with the credits that `quote` states."""
        return next((x for x, is_equal, _ in self._compare_states(quote, floor) if is_equal), None)

    def find_outdated_position(self, quote: Quote, floor: int) -> int | None:
        """Return the first position from `floor` at which `quote` must be refused."""
        comparisons = self._compare_states(quote, floor)
        return next((x for x, is_equal, is_open in comparisons if is_open or not is_equal), None)

    def _compare_states(self, quote: Quote, floor: int) -> Iterator[tuple[int, bool, bool]]:
        states = self._states[quote.buyer_id]
        for index in range(bisect_right(states, floor, key=lambda x: x[0]) - 1, len(states)):
            position, credits, open_counts = states[index]
            yield (
                max(position, floor),
                all(credits[line.seller_id] == line.credit_cents for line in quote.lines),
                any(open_counts[line.seller_id] for line in quote.lines),
            )


def check_credits(
    history: History, timeline: Timeline, quotes: dict[str, Quote]
) -> Iterator[Violation]:
    """Check the formula and the holds. `linearize_calls` checks stated credits and refusals."""
    for quote in quotes.values():
        if not has_correct_price(quote):
            yield Violation("credit", f"the price does not follow from the credits: {quote}")
    model = CreditModel(history.payments, timeline)
    for payment in history.payments:
        position = timeline.steps[payment.payment_id].get("hold", 0) - 1
        quote = quotes.get(payment.quote_id)
        if quote and position >= 0 and model.find_outdated_position(quote, position) == position:
            yield Violation("credit", f"{payment.payment_id} was held for an outdated quote")


def has_correct_price(quote: Quote) -> bool:
    """Return whether the price and its split follow the formula of docs/concepts/credit.md."""
    price_cents, lines = quote.price_cents, quote.lines
    if sum(line.list_cents for line in lines) != quote.list_price_cents:
        return False
    shares = [max(line.list_cents - line.credit_cents, 0) for line in lines]
    if not any(shares):
        return price_cents == 0
    return price_cents == max(quote.list_price_cents - _compute_discount(quote), 0) and all(
        abs(line.amount_cents - price_cents * share / sum(shares)) <= len(lines) * bool(share)
        for line, share in zip(lines, shares, strict=True)
    )


def _compute_discount(quote: Quote) -> float:
    """Return minus infinity if `quote` lacks a list price that the formula needs."""
    prices = {frozenset(x.seller_ids): x.list_price_cents for x in quote.subset_prices}
    prices |= {frozenset(): 0, frozenset(x.seller_id for x in quote.lines): quote.list_price_cents}

    def get_list_price(lines: list[QuoteLine]) -> int:
        return prices[frozenset(line.seller_id for line in lines)]

    def compute_limit(lines: list[QuoteLine]) -> int:
        return max(get_list_price(lines), sum(line.list_cents for line in lines))

    credited = [line for line in quote.lines if line.credit_cents]
    surplus = [line for line in credited if line.credit_cents > line.list_cents]
    try:
        cents = sum(min(line.credit_cents, compute_limit([line])) for line in surplus)
        cents = min(cents, compute_limit(surplus))
        cents += sum(line.credit_cents for line in credited if line not in surplus)
        return min(cents, compute_limit(credited)) if surplus else cents
    except KeyError:
        return -math.inf
