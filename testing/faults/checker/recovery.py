"""The state after all faults are healed."""

from collections.abc import Iterator

from testing.faults.checker.access import TRANSIENT_CODES
from testing.faults.checker.escrow_model import Timeline
from testing.faults.checker.violations import Violation
from testing.faults.history import SDK_NODE_INDEX, History

FINAL_ENTRY_KINDS = {"settled": "settlement", "voided": "void"}


def check_final_state(history: History, timeline: Timeline) -> Iterator[Violation]:
    """Each node answers, no funds stay held or locked, and each payment is in the journal."""
    last_calls = {
        call.node_index: call for call in sorted(history.calls, key=lambda call: call.start)
    }
    last_calls.pop(SDK_NODE_INDEX, None)
    for call in last_calls.values():
        if call.code in TRANSIENT_CODES:
            yield Violation("recovery", f"a node's last call is {call.format_summary()}")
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
