"""The state after all faults are healed. Every seller in a fault run is honest."""

from collections import defaultdict
from collections.abc import Iterator

from benchmarks.faults.checker.access import TRANSIENT_CODES
from benchmarks.faults.checker.escrow_model import Timeline
from benchmarks.faults.checker.violations import Violation
from benchmarks.faults.history import History

FINAL_ENTRY_KINDS = {"settled": "settlement", "voided": "void"}
EPSILON_TOLERANCE = 1e-9


def check_final_state(history: History, timeline: Timeline) -> Iterator[Violation]:
    """Each node answers, no funds stay held or locked, and each payment is in the journal."""
    last_calls = {call.node_index: call for call in sorted(history.calls, key=lambda x: x.start)}
    for call in last_calls.values():
        if call.code in TRANSIENT_CODES:
            yield Violation("recovery", f"a node's last call is {call.describe()}")
    for party_id, changes in timeline.balances.items():
        balance = changes[-1][1]
        if balance.held or balance.pending:
            yield Violation("recovery", f"{party_id} ends with {balance}")
    for payment in history.payments:
        steps = timeline.steps[payment.payment_id]
        if payment.status == "held":
            yield Violation("recovery", f"{payment.payment_id} is still held")
        elif FINAL_ENTRY_KINDS[payment.status] not in steps:
            yield Violation("durability", f"{payment.status} {payment.payment_id} has {steps=}")
        elif bool(payment.refunded_cents) != ("refund" in steps):
            yield Violation("escrow", f"{payment} has {steps=}")


def check_sellers(history: History) -> Iterator[Violation]:
    """No fault counts as fraud, and no seller exceeds its ceiling or regains privacy budget."""
    for payment in history.payments:
        if payment.void_reason == "audit_failed":
            yield Violation("seller", f"{payment.payment_id} was voided for a failed audit")
    for report in history.failed_audits:
        if report.kind != "outcome":  # A seller that was away fails one, with no lasting mark.
            yield Violation("seller", f"an honest seller has {report}")
    spent_epsilons = defaultdict(list)
    for call in history.list_calls("get_cluster_status", outcome="success"):
        for seller in call.cluster_status.sellers:
            if seller.state in ("rejected", "delisted"):
                yield Violation("seller", f"{call.describe()} reports {seller}")
            if budget := seller.remaining_budget:
                spent_epsilons[seller.seller_id].append((call.start, budget["spent_epsilon"]))
                if budget["spent_epsilon"] > budget["ceiling_epsilon"] + EPSILON_TOLERANCE:
                    yield Violation("seller", f"{seller.seller_id} exceeds its ceiling: {budget}")
    for seller_id, samples in spent_epsilons.items():
        final_epsilon, peak_epsilon = max(samples)[1], max(epsilon for _, epsilon in samples)
        if final_epsilon < peak_epsilon - EPSILON_TOLERANCE:
            yield Violation("seller", f"{seller_id} has {final_epsilon=} after {peak_epsilon=}")
