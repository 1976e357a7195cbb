"""The figures of a history."""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate
from statistics import median

from benchmarks.faults.checker.documents import decode_quote
from benchmarks.faults.history import FaultRecord, History

# Faults after which the other two replicas must elect a leader.
LEADER_LOSS_KINDS = (
    *("kill_leader", "pause_leader", "old_disk", "empty_disk"),
    *("isolated_replica", "one_way_partition_replica", "power_loss_replica"),
)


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
        "payment_count": len(history.payments),
        "payments": Counter(payment.void_reason or payment.status for payment in history.payments),
        "refunded_payment_count": sum(payment.refunded_cents > 0 for payment in history.payments),
        "quotes": Counter(quote.status for quote in quotes),
        "fault_count": len(fault_kinds),
        "faults": dict(sorted(Counter(fault_kinds.values()).items())),
        "failover_seconds": measure_failovers(history),
    }


def measure_failovers(history: History) -> dict[str, dict]:
    """Return, for each loss of the leader, the seconds until settlement had resumed.

    They run from the last settlement before the loss to the first settlement of a payment that was
    submitted after it, so they include that payment's hold and audits.
    """
    submission_times, settlement_times = (
        defaultdict(lambda: math.inf),
        defaultdict(lambda: math.inf),
    )
    for call in history.calls:
        if call.kind == "pay":
            submission_times[call.subject] = min(submission_times[call.subject], call.start)
        if call.payment is not None and call.payment.status == "settled":
            quote_id = call.payment.quote_id
            settlement_times[quote_id] = min(settlement_times[quote_id], call.end)
    payments = sorted((submission_times[key], time) for key, time in settlement_times.items())
    later_settlement_times = [*accumulate((time for _, time in reversed(payments)), min)][::-1]
    sorted_settlement_times = [-math.inf, *sorted(settlement_times.values())]
    seconds_by_kind = defaultdict(list)
    for fault in history.faults:
        if fault.kind in LEADER_LOSS_KINDS and _hits_leader(history, fault):
            index = bisect_left(payments, (fault.start,))
            resume_time = later_settlement_times[index] if index < len(payments) else math.inf
            index = bisect_left(sorted_settlement_times, fault.start) - 1
            seconds_by_kind[fault.kind].append(
                round(resume_time - sorted_settlement_times[index], 2)
            )
    return {
        kind: {"median": median(seconds), "all": seconds}
        for kind, seconds in seconds_by_kind.items()
    }


def _hits_leader(history: History, fault: FaultRecord) -> bool:
    """A fault that was recorded from outside names a host. Look it up in the preceding status."""
    statuses = history.list_calls("get_cluster_status", outcome="success")
    previous = [call.cluster_status for call in statuses if call.end < fault.start][-1:]
    return fault.hits_leader or any(
        replica.state == "primary" and replica.address.startswith(f"{fault.target}:")
        for status in previous
        for replica in status.replicas
    )
