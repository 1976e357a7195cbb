"""Linearizability of the calls that read or move funds or credits.

The journal gives the order of all writes, so no search is needed. It remains to give each call a
position at which the model returns what the call saw, and which is not before the position of any
call that had already ended. Taking calls by start time and giving each its lowest such position
finds an assignment whenever one exists. Each entry also needs a call that could have caused it,
and that began before any call saw it.
"""

import heapq
import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import accumulate
from typing import NamedTuple

from lattice_exchange.protocol.api_payments import Payment
from lattice_exchange.protocol.api_quotes import Quote
from testing.faults.checker.credits import CreditModel
from testing.faults.checker.escrow_model import TRANSFER_KINDS, Balance, Timeline
from testing.faults.checker.named_keys import SpendingModel
from testing.faults.checker.quotes import decode_quote
from testing.faults.checker.violations import Violation
from testing.faults.history import Call, History

PositionFinder = Callable[[int], int | None]


class _Operation(NamedTuple):
    """`find_position(floor)` returns the lowest position from `floor` that explains `call`."""

    start: float
    end: float
    call: Call
    find_position: PositionFinder


@dataclass(frozen=True)
class Linearization:
    """The violations, and for each position the bounds on the time at which its entry applied."""

    timeline: Timeline
    violations: list[Violation]
    earliest_times: list[float]
    latest_times: list[float]

    def iterate_step_windows(self, payment_id: str) -> Iterator[tuple[str, float, float]]:
        """Yield (kind, earliest time, latest time) for each entry of a payment."""
        for kind, position in self.timeline.steps[payment_id].items():
            yield kind, self.earliest_times[position], self.latest_times[position]


def linearize_calls(
    history: History, timeline: Timeline, quotes: dict[str, Quote]
) -> Linearization:
    """Check that the calls of `history` agree with `timeline` and with their real-time order."""
    builder = _OperationBuilder(history, timeline, quotes)
    operations = sorted(builder.iterate_operations(), key=lambda operation: operation.start)
    violations = builder.violations
    latest_times = [math.inf] * len(timeline.journal_sequences)
    unfinished: list[tuple[float, int, int]] = []
    floor, floor_call = 0, None
    for index, operation in enumerate(operations):
        while unfinished and unfinished[0][0] < operation.start:
            _, position, finished_index = heapq.heappop(unfinished)
            if position > floor:
                floor, floor_call = position, operations[finished_index].call
        position = operation.find_position(floor)
        if position is not None:
            heapq.heappush(unfinished, (operation.end, position, index))
            latest_times[position] = min(latest_times[position], operation.end)
        elif floor_call is None or operation.find_position(0) is None:
            call = operation.call
            message = f"no state of the journal explains {call.format_summary()}"
            violations.append(Violation("durability", f"{message}: {call.account or call.payment}"))
        else:
            message = (
                f"{operation.call.format_summary()} precedes journal entry "
                f"{timeline.journal_sequences[floor]}, which {floor_call.format_summary()} had seen"
            )
            violations.append(Violation("linearizability", message))
    return Linearization(
        timeline,
        violations,
        earliest_times=list(accumulate(builder.earliest_times, max)),
        latest_times=list(accumulate(reversed(latest_times), min))[::-1],
    )


class _OperationBuilder:
    def __init__(self, history: History, timeline: Timeline, quotes: dict[str, Quote]) -> None:
        self.violations: list[Violation] = []
        self.earliest_times = [-math.inf] * len(timeline.journal_sequences)
        self._history = history
        self._timeline = timeline
        self._quotes = quotes
        self._credits = CreditModel(history.payments, timeline)
        self._spending = SpendingModel(history, timeline)
        self._failed_ids = {
            call.subject
            for call in history.calls
            if call.delivery and call.delivery.status == "failed"
        }
        self._payments_by_quote = {payment.quote_id: payment for payment in history.payments}
        self._statements = {
            party_id: sorted(lines, key=lambda line: line.journal_sequence)
            for party_id, lines in history.statements.items()
        }
        self._first_start_times: dict[tuple, float] = defaultdict(lambda: math.inf)
        for call in history.list_calls("pay", *TRANSFER_KINDS):
            request = _identify_request(call)
            self._first_start_times[request] = min(self._first_start_times[request], call.start)

    def iterate_operations(self) -> Iterator[_Operation]:
        yield from self._iterate_causes()
        for call in self._history.calls:
            if call.code == "insufficient_funds":
                # A repeated key returns the stored refusal of its first attempt.
                start = self._first_start_times[_identify_request(call)]
                yield _Operation(start, call.end, call, partial(self._find_shortage, call))
            elif call.code == "quote_outdated":
                start = self._first_start_times[_identify_request(call)]
                find = partial(self._credits.find_outdated_position, self._quotes[call.subject])
                yield _Operation(start, call.end, call, find)
            elif call.code == "spending_limit_exceeded":
                start = self._first_start_times[_identify_request(call)]
                price_cents = self._quotes[call.subject].price_cents
                find = partial(self._spending.find_excess_position, call.key_name, price_cents)
                yield _Operation(start, call.end, call, find)
            elif find_position := self._select_finder(call):
                yield _Operation(call.start, call.end, call, find_position)

    def _select_finder(self, call: Call) -> PositionFinder | None:
        if call.kind == "request_quote" and call.outcome == "success":
            return partial(self._credits.find_issue_position, decode_quote(call))
        if call.payment is not None:
            return self._build_payment_finder(call, call.payment)
        if call.account is not None:
            find = self._find_transfer if call.kind in TRANSFER_KINDS else self._find_balance
            return partial(find, call)
        if call.kind == "get_payment" and call.code == "not_found":
            hold_position = self._timeline.steps[call.subject].get("hold", math.inf)
            return partial(_find_in_range, 0, hold_position)
        if call.statement is not None:
            return self._build_statement_finder(call)
        if call.delivery is not None or call.kind == "get_model":
            return self._build_delivery_finder(call)
        return None

    def _build_statement_finder(self, call: Call) -> PositionFinder:
        """A page must be part of the final statement, and ends before the party's next line."""
        lines = self._statements[call.party_id]
        newest_sequence = call.statement[0].journal_sequence if call.statement else 0
        count = bisect_left(lines, newest_sequence + 1, key=lambda line: line.journal_sequence)
        if lines[max(0, count - len(call.statement)) : count] != call.statement[::-1]:
            return lambda _: None
        end_sequence = lines[count].journal_sequence if count < len(lines) else math.inf
        find_position = partial(bisect_left, self._timeline.journal_sequences)
        return partial(_find_in_range, find_position(newest_sequence), find_position(end_sequence))

    def _build_delivery_finder(self, call: Call) -> PositionFinder | None:
        """Credits unlock exactly when a delivery is final, and never before its model exists."""
        steps = defaultdict(lambda: math.inf, self._timeline.steps[call.subject])
        if call.kind == "get_model" and call.outcome == "success":
            return partial(_find_in_range, steps["settlement"], math.inf)
        if call.kind == "get_model" and (
            call.code != "not_found" or call.subject in self._failed_ids
        ):
            return None
        if call.delivery is not None and call.delivery.status in ("delivered", "failed"):
            return partial(_find_in_range, steps["release"], math.inf)
        return partial(_find_in_range, 0, steps["release"])

    def _iterate_causes(self) -> Iterator[_Operation]:
        """Yield, for each hold and transfer, the first call that could have caused it."""
        causes: dict[object, Call] = {}
        for call in sorted(self._history.calls, key=lambda call: call.start):
            if call.kind == "pay" and call.outcome != "refusal":
                causes.setdefault(call.subject, call)
            elif call.kind in TRANSFER_KINDS and call.outcome != "refusal":
                transfer = (call.kind, call.party_id, call.idempotency_key)
                causes.setdefault((transfer, call.amount_cents), call)
        effects = [
            ((transfer, amount_cents), position)
            for transfer, (position, amount_cents) in self._timeline.transfers.items()
        ] + [
            (payment.quote_id, self._timeline.steps[payment.payment_id]["hold"])
            for payment in self._history.payments
            if "hold" in self._timeline.steps[payment.payment_id]
        ]
        for request, position in effects:
            if (call := causes.get(request)) is None:
                message = f"{request} moved funds, but was refused or never requested"
                self.violations.append(Violation("refusal", message))
                continue
            self._raise_earliest_time(position, call.start)
            yield _Operation(call.start, math.inf, call, partial(_find_in_range, 0, position))

    def _build_payment_finder(self, call: Call, payment: Payment) -> PositionFinder:
        steps = defaultdict(lambda: math.inf, self._timeline.steps[payment.payment_id])
        if payment.status == "held":
            first, end = steps["hold"], min(steps["settlement"], steps["void"])
            if end != math.inf:
                self._raise_earliest_time(end, call.start)
        elif payment.status == "voided":
            first, end = steps["void"], math.inf
        elif payment.refunded_cents:
            first, end = steps["refund"], math.inf
        else:
            first, end = steps["settlement"], steps["refund"]
        return partial(_find_in_range, first, end)

    def _find_balance(self, call: Call, floor: int) -> int | None:
        observed = Balance.from_wire(call.account)
        balances = self._timeline.iterate_balances(call.party_id, floor)
        return next((position for position, balance in balances if balance == observed), None)

    def _find_transfer(self, call: Call, floor: int) -> int | None:
        """A transfer and its repeats return the balance directly after its entry."""
        entry = self._timeline.transfers.get((call.kind, call.party_id, call.idempotency_key))
        if entry is None or entry[1] != call.amount_cents:
            return None
        position, balance = next(self._timeline.iterate_balances(call.party_id, entry[0]))
        return max(floor, position) if balance == Balance.from_wire(call.account) else None

    def _find_shortage(self, call: Call, floor: int) -> int | None:
        """Return a position at which the funds were short and the request was not yet applied."""
        if call.kind == "pay":
            amount_cents = self._quotes[call.subject].price_cents
            payment = self._payments_by_quote.get(call.subject)
            end = self._timeline.steps[payment and payment.payment_id].get("hold", math.inf)
        else:
            amount_cents = call.amount_cents
            transfer = (call.kind, call.party_id, call.idempotency_key)
            end = self._timeline.transfers.get(transfer, (math.inf,))[0]
        for position, balance in self._timeline.iterate_balances(call.party_id, floor):
            if balance.available < amount_cents:
                return position if position < end else None
        return None

    def _raise_earliest_time(self, position: int, time: float) -> None:
        self.earliest_times[position] = max(self.earliest_times[position], time)


def _identify_request(call: Call) -> tuple:
    return call.kind, call.party_id, call.idempotency_key, call.subject


def _find_in_range(first: float, end: float, floor: int) -> int | None:
    position = max(first, floor)
    return int(position) if position < end else None
