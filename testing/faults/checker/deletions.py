"""A deleted task is neither valued nor sold, and nothing is refused for a deletion without one."""

import math
from collections import defaultdict
from collections.abc import Iterator

from lattice_exchange.protocol.api_quotes import DeletionReceipt, Quote
from lattice_exchange.protocol.signatures import decode_document
from testing.faults.checker.quotes import is_signed
from testing.faults.checker.violations import Violation
from testing.faults.history import RESTORE_KIND, Call, History


def check_deletions(history: History, quotes: dict[str, Quote]) -> Iterator[Violation]:
    """The workload never creates a deleted task again. `deliveries` requires each sold model."""
    end_times = defaultdict(lambda: math.inf)
    receipts: dict[str, DeletionReceipt] = {}
    for call in history.list_calls("delete_task", outcome="success"):
        end_times[call.subject] = min(end_times[call.subject], call.end)
        if not is_signed(call.deletion, DeletionReceipt, history.public_key):
            yield Violation("deletion", f"{call.format_summary()} has no signed receipt")
            continue
        receipt = decode_document(call.deletion, DeletionReceipt)
        first = receipts.setdefault(call.subject, receipt)
        expected = call.party_id, call.subject, first.deleted_at
        if (receipt.buyer_id, receipt.task_id, receipt.deleted_at) != expected:
            yield Violation("deletion", f"{call.format_summary()} has {receipt}")
    for call in history.list_calls("request_quote", outcome="success"):
        if call.start > end_times[call.quote_request.task_id]:
            yield Violation("deletion", f"{call.format_summary()} values a deleted task")
    pay_times = defaultdict(lambda: math.inf)
    for call in history.list_calls("pay"):
        pay_times[call.subject] = min(pay_times[call.subject], call.start)
    yield from _check_payments(history, quotes, end_times, pay_times)
    for call in history.list_calls("delete_task"):
        if call.code == "task_in_use" and not any(
            quote_id in quotes and quotes[quote_id].task_id == call.subject and start < call.end
            for quote_id, start in pay_times.items()
        ):
            yield Violation("deletion", f"{call.format_summary()} without a payment")


def find_deletion_times(history: History) -> dict[str, float]:
    """Return the earliest time at which each task can have been deleted."""
    calls = sorted(history.list_calls("delete_task"), key=lambda call: -call.start)
    return {call.subject: call.start for call in calls if call.outcome != "refusal"}


def is_refused_for_deletion(
    call: Call, quotes: dict[str, Quote], deletion_times: dict[str, float]
) -> bool:
    """Return whether `call` got `not_found` for a task that may have been deleted by then."""
    if call.code != "not_found" or call.kind not in ("request_quote", "pay"):
        return False
    subject = call.quote_request if call.kind == "request_quote" else quotes[call.subject]
    return deletion_times.get(subject.task_id, math.inf) < call.end


def _check_payments(
    history: History,
    quotes: dict[str, Quote],
    end_times: dict[str, float],
    pay_times: dict[str, float],
) -> Iterator[Violation]:
    deletion_times = find_deletion_times(history)
    restore_time = min(
        (x.start for x in history.faults if x.kind == RESTORE_KIND), default=math.inf
    )
    void_times = defaultdict(lambda: math.inf)
    for call in (x for x in history.calls if x.payment and x.payment.status == "voided"):
        void_times[call.payment.payment_id] = min(void_times[call.payment.payment_id], call.end)
    for payment in (x for x in history.payments if x.quote_id in quotes):
        task_id, start = quotes[payment.quote_id].task_id, pay_times[payment.quote_id]
        if payment.status == "settled" and end_times[task_id] < start < math.inf:
            yield Violation("deletion", f"{payment.payment_id} has bought a deleted task")
        loss_time = min(restore_time, deletion_times.get(task_id, math.inf))
        if payment.void_reason == "task_lost" and loss_time >= void_times[payment.payment_id]:
            yield Violation("deletion", f"{payment.payment_id} has a false {payment.void_reason=}")
