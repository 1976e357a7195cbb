"""Who must be refused and who must not: suspended parties, minority sides, and error codes."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import combinations
from typing import NamedTuple

from benchmarks.faults.checker.documents import FINAL_REFUSAL_CODES, decode_quote
from benchmarks.faults.checker.linearizability import Linearization
from benchmarks.faults.checker.violations import Violation
from benchmarks.faults.history import NOT_SENT, Call, History
from lattice_exchange.protocol.api_payments import Payment
from lattice_exchange.protocol.api_quotes import Quote

# Bounds the difference between the client's clock and that of a host that records a fault.
CLOCK_MARGIN_SECONDS = 0.25
BUYER_CALL_KINDS = ("request_quote", "get_quote", "pay", "get_delivery", "get_model")
# `get_cluster_status` is missing because an operator needs it most during an outage.
MAJORITY_CALL_KINDS = (*BUYER_CALL_KINDS, "deposit", "withdrawal", "get_account", "get_payment")
SUSPENSION_CODES = ("account_suspended", "forbidden", "unauthenticated")
TRANSIENT_CODES = (NOT_SENT, "no_response", "unavailable", "outcome_unknown", "rate_limited")
EXPECTED_CODES = {
    "request_quote": ("seller_unavailable",),
    "pay": (*FINAL_REFUSAL_CODES, "idempotency_conflict"),
    "withdrawal": ("insufficient_funds",),
}


class _StatusWrite(NamedTuple):
    is_active: bool
    start: float
    overwritten_by: float


class _PartyStatuses:
    """Each party's status as a register, which starts `active`. A revocation is never undone."""

    def __init__(self, history: History) -> None:
        self._writes: dict[str, list[_StatusWrite]] = {}
        calls_by_party = defaultdict(list)
        for call in history.list_calls("set_status"):
            if call.outcome != "refusal":
                calls_by_party[call.party_id].append(call)
        for party_id, calls in calls_by_party.items():
            confirmed = [call for call in calls if call.outcome == "success"]
            revoked_by = min((c.end for c in confirmed if c.subject == "revoked"), default=math.inf)
            first_end = min((call.end for call in confirmed), default=math.inf)
            writes = self._writes[party_id] = [_StatusWrite(True, -math.inf, first_end)]
            for call in calls:
                is_final = call.subject == "revoked" or call.outcome == "unknown"
                later_ends = [c.end for c in confirmed if c.start > call.end and not is_final]
                end = min(later_ends, default=math.inf)
                is_active = call.subject == "active"
                if not (is_active and call.start > revoked_by):
                    end = min(end, revoked_by) if is_active else end
                    writes.append(_StatusWrite(is_active, call.start, end))

    def list_inactive_parties(
        self, party_ids: Iterable[str], start: float, end: float
    ) -> list[str]:
        """Return those of `party_ids` that were certainly inactive for all of [start, end]."""
        return [key for key in party_ids if not self._may_have_status(key, True, start, end)]

    def may_be_inactive(self, party_ids: Iterable[str], start: float, end: float) -> bool:
        """Return whether one of `party_ids` may have been inactive at some time in [start, end]."""
        return any(self._may_have_status(key, False, start, end) for key in party_ids)

    def _may_have_status(self, party_id: str, is_active: bool, start: float, end: float) -> bool:
        if party_id not in self._writes:
            return is_active
        return any(
            write.is_active == is_active and write.start <= end and write.overwritten_by >= start
            for write in self._writes[party_id]
        )


def check_suspensions(
    history: History, linearization: Linearization, quotes: dict[str, Quote]
) -> Iterator[Violation]:
    """An inactive party is not served, quoted or paid, and an active one is not refused."""
    statuses = _PartyStatuses(history)
    for call in history.list_calls(*BUYER_CALL_KINDS, outcome="success"):
        is_new_quote = call.kind == "request_quote"
        party_ids = _list_parties(decode_quote(call)) if is_new_quote else [call.party_id]
        if inactive_ids := statuses.list_inactive_parties(party_ids, call.start, call.end):
            yield Violation("suspension", f"{call.describe()}, but {inactive_ids} were inactive")
    first_start_times: dict[tuple, float] = {}
    for call in sorted(history.calls, key=lambda call: call.start):
        start = call.start
        if call.idempotency_key is not None:  # A repeated key returns the stored refusal.
            start = first_start_times.setdefault((call.party_id, call.idempotency_key), start)
        if call.code in SUSPENSION_CODES:
            is_payment = call.kind == "pay"
            party_ids = _list_parties(quotes[call.subject]) if is_payment else [call.party_id]
            if not statuses.may_be_inactive(party_ids, start, call.end):
                yield Violation("refusal", f"{call.describe()}, but {party_ids} were active")
    for payment in history.payments:
        yield from _check_payment_parties(payment, statuses, linearization)


def check_minority_refusals(history: History) -> Iterator[Violation]:
    """A node answers no call that lies within a period in which it could not reach a majority."""
    periods = [(fault.start, fault.end, fault.minority_node_indices) for fault in history.faults]
    stopped_replicas = [fault for fault in history.faults if fault.stops_replica]
    periods += [
        (max(first.start, second.start), min(first.end, second.end), range(history.node_count))
        for first, second in combinations(stopped_replicas, 2)
        if first.target != second.target
    ]
    answered_calls = [
        call
        for call in history.list_calls(*MAJORITY_CALL_KINDS)
        if call.outcome == "success" or call.code in FINAL_REFUSAL_CODES
    ]
    for start, end, node_indices in periods:
        start, end = start + CLOCK_MARGIN_SECONDS, end - CLOCK_MARGIN_SECONDS
        for call in answered_calls if start < end and node_indices else ():
            if start < call.start and call.end < end and call.node_index in node_indices:
                yield Violation("minority", f"{call.describe()} without a majority")


def check_refusal_codes(history: History, quotes: dict[str, Quote]) -> Iterator[Violation]:
    """A valid request fails only with a documented code, and a quote does not expire early."""
    has_clock_skew = any(fault.kind.startswith("clock") for fault in history.faults)
    for call in history.calls:
        if not _has_expected_code(call):
            yield Violation("refusal", f"{call.describe()} is not a documented outcome")
        is_early = call.code == "quote_expired" and call.end < quotes[call.subject].expires_at
        if is_early and not has_clock_skew:
            yield Violation("refusal", f"{call.describe()} before the quote's expires_at")


def _has_expected_code(call: Call) -> bool:
    if call.kind == "set_status" and call.outcome == "refusal" and call.subject == "active":
        return True  # A revoked party cannot be reactivated.
    codes = (None, *TRANSIENT_CODES, *SUSPENSION_CODES, *EXPECTED_CODES.get(call.kind, ()))
    return call.code in codes


def _check_payment_parties(
    payment: Payment, statuses: _PartyStatuses, linearization: Linearization
) -> Iterator[Violation]:
    party_ids, hold_time = _list_parties(payment), -math.inf
    for kind, earliest, latest in linearization.iterate_step_windows(payment.payment_id):
        hold_time = earliest if kind == "hold" else hold_time
        inactive_ids = statuses.list_inactive_parties(party_ids, earliest, latest)
        if kind in ("hold", "settlement") and inactive_ids:
            message = f"{inactive_ids} were inactive at the {kind} of {payment.payment_id}"
            yield Violation("suspension", message)
        is_claimed = kind == "void" and payment.void_reason == "account_suspended"
        if is_claimed and not statuses.may_be_inactive(party_ids, hold_time, latest):
            message = f"{payment.payment_id} was voided, but {party_ids} were active"
            yield Violation("refusal", message)


def _list_parties(document: Quote | Payment) -> list[str]:
    return [document.buyer_id, *(line.seller_id for line in document.lines)]
