"""Suspensions, revocations, pauses and new API keys apply on every node before their call returns.

They are not in the statements, so each is checked as a register: against the period of a call, or
the period in which a journal entry can have applied. So a request that overlaps a revocation may
succeed, but one that starts after it may not, and no funds move after it.
"""

import math
from collections import Counter
from collections.abc import Iterator
from operator import attrgetter

from lattice_exchange.protocol.api_payments import Payment
from lattice_exchange.protocol.api_quotes import Quote
from testing.faults.checker.access import (
    BUYER_CALL_KINDS,
    find_first_start_times,
)
from testing.faults.checker.escrow_model import TRANSFER_KINDS, Timeline
from testing.faults.checker.linearizability import Linearization
from testing.faults.checker.quotes import decode_quote
from testing.faults.checker.registers import Registers
from testing.faults.checker.violations import Violation
from testing.faults.history import Call, History

INACTIVE_STATUSES = {"suspended", "revoked"}
# The statuses that justify each code. A revoked party's balance can be withdrawn.
STATUSES_BY_CODE = {
    "forbidden": {"suspended"},
    "unauthenticated": {"revoked"},
    "account_suspended": INACTIVE_STATUSES,
    "invalid_request": {"revoked"},
}


class OperatorActionChecker:
    """Call `iterate_violations`."""

    def __init__(
        self, history: History, linearization: Linearization, quotes: dict[str, Quote]
    ) -> None:
        self._history = history
        self._linearization = linearization
        self._quotes = quotes
        self._first_start_times = find_first_start_times(history)
        self._statuses, self._seller_pauses, self._settlement_pauses = (
            Registers(history.list_calls(kind), attrgetter("subject"))
            for kind in ("set_status", "pause_seller", "pause_settlement")
        )
        self._api_keys = Registers(history.list_calls("issue_key"), attrgetter("api_key"))

    def iterate_violations(self) -> Iterator[Violation]:
        """An inactive party or old key is not served, quoted or paid, and no other is refused."""
        for call in self._history.calls:
            yield from self._check_success(call) if call.code is None else self._check_refusal(call)
        for payment in self._history.payments:
            yield from self._check_payment(payment)
        yield from self._check_final_statuses()

    def _check_success(self, call: Call) -> Iterator[Violation]:
        statuses = self._statuses.list_values(call.party_id, self._get_start(call), call.end)
        if call.kind in BUYER_CALL_KINDS:
            statuses = self._statuses.list_values(call.party_id, call.start, call.end)
            if "active" not in statuses:
                yield Violation("suspension", f"{call.format_summary()} with {statuses=}")
        elif call.kind == "withdrawal" and statuses == {"suspended"}:
            yield Violation("withdrawal", f"{call.format_summary()} during a suspension")
        elif call.kind == "set_status" and call.subject not in statuses:
            yield Violation("suspension", f"{call.format_summary()} after a revocation")
        if call.kind == "use_key" and call.api_key not in self._list_api_keys(call):
            yield Violation("api_key", f"{call.format_summary()} with a replaced key")
        if call.kind == "request_quote":
            yield from self._check_quote(call)

    def _check_quote(self, call: Call) -> Iterator[Violation]:
        quote = decode_quote(call)

        def list_values(registers: Registers, seller_id: str) -> set:
            return registers.list_values(seller_id, call.start, call.end)

        for seller_id in (line.seller_id for line in quote.lines):
            if "active" not in list_values(self._statuses, seller_id):
                yield Violation("suspension", f"{call.format_summary()} sells inactive {seller_id}")
            if "active" not in list_values(self._seller_pauses, seller_id):
                yield Violation("pause", f"{call.format_summary()} sells paused {seller_id}")
        for seller in quote.omitted:
            true_reasons = list_values(self._statuses, seller.seller_id)
            if "paused" in list_values(self._seller_pauses, seller.seller_id):
                true_reasons.add("paused_by_operator")
            if seller.reason in {*INACTIVE_STATUSES, "paused_by_operator"} - true_reasons:
                yield Violation("quote", f"{call.format_summary()} has a false reason: {seller}")

    def _check_refusal(self, call: Call) -> Iterator[Violation]:
        if call.code == "settlement_paused":
            start = self._get_start(call)
            if "paused" not in self._settlement_pauses.list_values("operator", start, call.end):
                yield Violation("refusal", f"{call.format_summary()} without a pause")
        elif call.code in STATUSES_BY_CODE and not self._is_refusal_justified(call):
            yield Violation("refusal", f"{call.format_summary()}, but no status justifies it")

    def _is_refusal_justified(self, call: Call) -> bool:
        if call.kind == "access_foreign" and call.code == "forbidden":
            return True
        if call.kind == "use_named_key":  # `check_named_keys` judges it.
            return True
        is_unknown_key = call.kind == "use_key" and call.code == "unauthenticated"
        if is_unknown_key and self._list_api_keys(call) != {call.api_key}:
            return True
        party_ids, statuses = [call.party_id], STATUSES_BY_CODE[call.code]
        if call.code == "account_suspended" and call.kind == "pay":
            party_ids = _list_parties(self._quotes[call.subject])
        elif call.kind == "withdrawal":
            statuses = {"suspended"}
        return self._may_have_status(party_ids, statuses, self._get_start(call), call.end)

    def _check_payment(self, payment: Payment) -> Iterator[Violation]:
        party_ids, payment_id, hold_time = _list_parties(payment), payment.payment_id, -math.inf
        for kind, earliest, latest in self._linearization.iterate_step_windows(payment_id):
            hold_time = earliest if kind == "hold" else hold_time
            if kind in ("hold", "settlement"):
                for party_id in party_ids:
                    if not self._may_have_status([party_id], {"active"}, earliest, latest):
                        message = f"{party_id} was inactive at the {kind} of {payment_id}"
                        yield Violation("suspension", message)
                if "active" not in self._settlement_pauses.list_values(
                    "operator", earliest, latest
                ):
                    yield Violation("pause", f"the {kind} of {payment_id} was during a pause")
            is_claimed = kind == "void" and payment.void_reason == "account_suspended"
            if is_claimed and not self._may_have_status(
                party_ids, INACTIVE_STATUSES, hold_time, latest
            ):
                yield Violation("refusal", f"{payment_id} was voided, but {party_ids} were active")

    def _check_final_statuses(self) -> Iterator[Violation]:
        """A change of unknown outcome has applied to both the key and the funds, or to neither."""
        calls = sorted(self._history.list_calls("withdrawal"), key=attrgetter("start"))
        last_calls = {call.party_id: call for call in calls if call.start > self._history.idle_time}
        admissions = self._history.list_calls("issue_key", outcome="success")
        final_ids = {party.party_id for party in self._history.parties}
        for party_id in {call.party_id for call in admissions} - final_ids:
            yield Violation("durability", f"the admission of {party_id} is lost")
        for party in self._history.parties:
            if party.status not in self._statuses.list_values(party.party_id, *[math.inf] * 2):
                yield Violation("durability", f"{party.party_id} ends {party.status}")
            call = last_calls.get(party.party_id)
            if call and (call.code == "account_suspended") != (party.status == "suspended"):
                yield Violation("suspension", f"{call.format_summary()}, but it is {party.status}")

    def _may_have_status(
        self, party_ids: list[str], statuses: set, start: float, end: float
    ) -> bool:
        return any(statuses & self._statuses.list_values(key, start, end) for key in party_ids)

    def _list_api_keys(self, call: Call) -> set[str | None]:
        return self._api_keys.list_values(call.party_id, call.start, call.end)

    def _get_start(self, call: Call) -> float:
        return self._first_start_times.get(call.idempotency_key, call.start)


def check_action_log(history: History, timeline: Timeline) -> Iterator[Violation]:
    """The log has one entry for each transfer and each confirmed change, and none for a refusal."""
    logged_counts = Counter(
        (action.action, action.target, action.parameters.get("idempotency_key"))
        for action in history.actions
    )
    least_counts = Counter(
        (f"record_{kind}", party_id, key) for kind, party_id, key in timeline.transfers
    )
    most_counts = least_counts.copy()
    for call in history.list_calls("set_status", "pause_seller"):
        least_counts["update_party", call.party_id, None] += call.outcome == "success"
        most_counts["update_party", call.party_id, None] += call.outcome != "refusal"
    checked_actions = ("update_party", *(f"record_{kind}" for kind in TRANSFER_KINDS))
    for key in logged_counts.keys() | least_counts.keys():
        is_expected = least_counts[key] <= logged_counts[key] <= most_counts[key]
        if key[0] in checked_actions and not is_expected:
            yield Violation("action_log", f"{key} is logged {logged_counts[key]} times")


def _list_parties(document: Quote | Payment) -> list[str]:
    return [document.buyer_id, *(line.seller_id for line in document.lines)]
