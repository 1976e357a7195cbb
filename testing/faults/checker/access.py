"""Who must be refused and who must not: minority sides, other buyers, and error codes."""

from collections.abc import Iterator
from itertools import combinations

from lattice_exchange.protocol.api_quotes import Quote
from testing.faults.checker.deletions import find_deletion_times, is_refused_for_deletion
from testing.faults.checker.payments import FINAL_REFUSAL_CODES
from testing.faults.checker.violations import Violation
from testing.faults.history import NOT_SENT, Call, History

# Bounds the difference between the client's clock and that of a host that records a fault.
CLOCK_MARGIN_SECONDS = 0.25
BUYER_CALL_KINDS = (
    *("request_quote", "get_quote", "submit_job", "get_job", "delete_task"),
    *("pay", "get_delivery", "get_model", "use_key"),
    *("get_provenance", "use_named_key", "create_named_key", "revoke_named_key"),
)
# `get_cluster_status` is missing because an operator needs it most during an outage.
MAJORITY_CALL_KINDS = (
    *BUYER_CALL_KINDS,
    *("deposit", "withdrawal", "get_account", "get_statement", "get_payment", "list_events"),
    *("set_status", "pause_seller", "pause_settlement", "set_tariff", "issue_key"),
)
SUSPENSION_CODES = ("account_suspended", "forbidden", "unauthenticated")
TRANSIENT_CODES = (NOT_SENT, "no_response", "unavailable", "outcome_unknown", "rate_limited")
# Other checks decide whether the cause that each of these codes states was true.
EXPECTED_CODES = {
    "request_quote": ("seller_unavailable",),
    "pay": (*FINAL_REFUSAL_CODES, "idempotency_conflict"),
    "deposit": ("idempotency_conflict",),
    "withdrawal": ("insufficient_funds", "idempotency_conflict"),
    "delete_task": ("task_in_use",),
    "get_model": ("not_found",),
    "get_provenance": ("not_found",),
    "access_foreign": ("not_found",),
    "set_status": ("invalid_request", "version_conflict"),
    **dict.fromkeys(
        ["pause_seller", "pause_settlement", "set_tariff", "issue_key"], ("version_conflict",)
    ),
}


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
                yield Violation("minority", f"{call.format_summary()} without a majority")


def check_isolation(history: History) -> Iterator[Violation]:
    """No buyer reads or pays for what belongs to another."""
    for call in history.list_calls("access_foreign", outcome="success"):
        yield Violation("isolation", call.format_summary())


def check_refusal_codes(history: History, quotes: dict[str, Quote]) -> Iterator[Violation]:
    """A valid request fails only with a documented code, and a quote does not expire early."""
    deletion_times = find_deletion_times(history)
    for call in history.calls:
        if not (_has_expected_code(call) or is_refused_for_deletion(call, quotes, deletion_times)):
            yield Violation("refusal", f"{call.format_summary()} is not a documented outcome")
        if call.code == "quote_expired" and call.end < quotes[call.subject].expires_at:
            yield Violation("refusal", f"{call.format_summary()} before the quote's expires_at")


def find_first_start_times(history: History) -> dict[str, float]:
    """Return when each idempotency key was first sent. A repeat returns that attempt's refusal."""
    calls = sorted(history.calls, key=lambda call: -call.start)
    return {call.idempotency_key: call.start for call in calls if call.idempotency_key}


def _has_expected_code(call: Call) -> bool:
    codes = (None, *TRANSIENT_CODES, *SUSPENSION_CODES, *EXPECTED_CODES.get(call.kind, ()))
    return call.code in codes
