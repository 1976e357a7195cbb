"""The figures of a history."""

import math
from collections import Counter
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from testing.faults.availability import LEAD_SECONDS, NO_FAULT
from testing.faults.checker import Violation
from testing.faults.checker.escrow_model import replay_statements
from testing.faults.checker.linearizability import linearize_calls
from testing.faults.checker.quotes import decode_quote, index_quotes
from testing.faults.history import FaultRecord, History

# Faults after which the other two replicas must elect a leader.
LEADER_LOSS_KINDS = (
    *("kill_leader", "pause_leader", "old_disk", "empty_disk"),
    *("isolated_leader", "leader_cannot_send", "leader_cannot_receive", "leader_cut_from_nodes"),
    *("long_pause_leader", "kill_leader_and_node", "slow_node_and_paused_leader"),
    *("power_loss_leader", "destroyed_leader", "lost_site_0", "lost_site_1", "lost_site_2"),
)
# A pause of settlement this close to a loss of the leader may lengthen the gap.
PAUSE_MARGIN_SECONDS = 6.0
REPORTED_GAP_COUNT = 5
EXAMPLES_PER_PROMISE = 5


class _Settlement(NamedTuple):
    quote_id: str
    earliest_time: float
    latest_time: float


def print_violations(violations: list[Violation]) -> int:
    """Print some examples for each broken promise and the counts, and return an exit status."""
    counts: Counter[str] = Counter()
    for promise, message in violations:
        counts[promise] += 1
        if counts[promise] <= EXAMPLES_PER_PROMISE:
            print(f"{promise}: {message}")
    print(f"violations: {dict(counts)}")
    return int(bool(counts))


def summarize_history(history: History) -> dict:
    """Return what the run covered, and the time that settlement took to resume."""
    fault_kinds = {fault.fault_id: fault.kind for fault in history.faults}
    quotes = map(decode_quote, history.list_calls("request_quote", outcome="success"))
    errors = Counter(f"{call.kind}: {call.code}" for call in history.calls if call.code)
    return {
        "call_count": len(history.calls),
        "outcomes": Counter(call.outcome for call in history.calls),
        "successes": Counter(call.kind for call in history.calls if call.outcome == "success"),
        "errors": dict(sorted(errors.items())),
        "commitment_replacements": Counter(
            f"{call.subject}: {call.outcome}" for call in history.list_calls("reissue")
        ),
        "payment_count": len(history.payments),
        "payments": Counter(payment.void_reason or payment.status for payment in history.payments),
        "audit_timeouts": _count_audit_timeouts(history),
        "refunded_payment_count": sum(payment.refunded_cents > 0 for payment in history.payments),
        "deliveries": _count_deliveries(history),
        "delivery_seconds": _measure_deliveries(history),
        "drain_seconds": round(history.idle_time - history.load_end_time, 1),
        "final_statuses": Counter(party.status for party in history.parties),
        "quotes": Counter(quote.status for quote in quotes),
        "fault_count": len(fault_kinds),
        "faults": dict(sorted(Counter(fault_kinds.values()).items())),
        "longest_write_gaps": _list_longest_write_gaps(history),
        "failover_seconds": measure_failovers(history),
    }


def measure_failovers(history: History) -> list[dict]:
    """Return the seconds without settlement at each loss of the leader.

    Both figures start at the last settlement seen before the loss. `any_payment` ends when a client
    has seen a settlement that the journal orders after the loss. `new_payment` ends when it has
    seen that of a payment first submitted after the loss, so it includes a hold and its audits.
    `before_loss` is the part of both that had passed when the leader was lost.
    """
    timeline = replay_statements(history)
    linearization = linearize_calls(history, timeline, index_quotes(history))
    settlements = []
    for payment in history.payments:
        windows = linearization.iterate_step_windows(payment.payment_id)
        bounds = {kind: (earliest, latest) for kind, earliest, latest in windows}
        if "settlement" in bounds:
            settlements.append(_Settlement(payment.quote_id, *bounds["settlement"]))
    submission_times: dict[str, float] = {}
    for call in history.list_calls("pay"):
        submission_times.setdefault(call.subject, call.start)

    def measure_failover(fault: FaultRecord) -> dict:
        previous = [item.latest_time for item in settlements if item.latest_time < fault.start]
        later = [item for item in settlements if item.earliest_time > fault.start]
        new = [item for item in later if submission_times[item.quote_id] > fault.start]
        start = max(previous, default=fault.start)
        return {
            "kind": fault.kind,
            "overlaps_pause": any(
                start - PAUSE_MARGIN_SECONDS < call.end
                and call.start < start + PAUSE_MARGIN_SECONDS
                for call in history.list_calls("pause_settlement")
            ),
            "before_loss": round(fault.start - start, 2),
            "any_payment": round(
                min((item.latest_time for item in later), default=math.inf) - start, 2
            ),
            "new_payment": round(
                min((item.latest_time for item in new), default=math.inf) - start, 2
            ),
        }

    return [
        measure_failover(fault)
        for fault in sorted(history.faults, key=lambda fault: fault.kind)
        if fault.hits_leader
        and (
            fault.kind in LEADER_LOSS_KINDS
            or (fault.kind == "bridge_then_dead_leader" and fault.stops_replica)
        )
    ]


def _count_audit_timeouts(history: History) -> Counter[str]:
    """Count the payments voided as `audit_timeout`, by the latest fault before their hold."""
    faults = sorted(history.faults, key=lambda fault: -fault.start)
    return Counter(
        next((x.kind for x in faults if x.start - LEAD_SECONDS < payment.created_at), NO_FAULT)
        for payment in history.payments
        if payment.void_reason == "audit_timeout"
    )


def _count_deliveries(history: History) -> Counter[str]:
    """Count the final deliveries by what they exercised."""
    quotes, counts = index_quotes(history), Counter()
    deliveries = {call.subject: call.delivery for call in history.calls if call.delivery}
    for payment in history.payments:
        if delivery := deliveries.get(payment.payment_id):
            quote, refunded_cents = quotes[payment.quote_id], payment.refunded_cents
            counts[delivery.model_source or delivery.status] += 1
            counts["ran a training job"] += delivery.round_count > 0
            counts["partly refunded"] += 0 < refunded_cents < payment.amount_cents
            counts["fully refunded"] += 0 < refunded_cents == payment.amount_cents
            counts["simulated"] += quote.estimate == "simulated"
            counts["second schema"] += quote.get_schema_version() > 1
    return counts


def _measure_deliveries(history: History) -> dict:
    """Return percentiles of the time from a polled delivery's settlement to its end.

    A delivery that outlasted the load counts until the ledger was idle.
    """
    start_times, end_times = {}, {}
    for call in history.list_calls("get_model", "get_delivery"):
        if call.start < history.load_end_time:
            start_times.setdefault(call.subject, call.start)
            if call.kind == "get_delivery" and call.code in ("forbidden", "unauthenticated"):
                end_times.setdefault(call.subject, math.nan)
            elif call.delivery and call.delivery.status in ("delivered", "failed"):
                end_times.setdefault(call.subject, call.end)
    seconds = [end_times.get(key, history.idle_time) - start for key, start in start_times.items()]
    return {f"p{rank}": round(float(np.nanpercentile(seconds, rank)), 1) for rank in (50, 99, 100)}


def _list_longest_write_gaps(history: History) -> list[dict]:
    """Return the longest periods without a confirmed deposit, and the faults that overlap each."""
    calls = history.list_calls("deposit", outcome="success")
    times = sorted(call.end for call in calls if call.start < history.load_end_time)
    load_start_time = min(call.start for call in history.list_calls("pay"))
    gaps = sorted(
        pairwise(time for time in times if time > load_start_time), key=lambda gap: gap[0] - gap[1]
    )
    return [
        {
            "seconds": round(end - start, 1),
            "faults": sorted(
                {fault.kind for fault in history.faults if fault.start < end and start < fault.end}
            ),
        }
        for start, end in gaps[:REPORTED_GAP_COUNT]
    ]
