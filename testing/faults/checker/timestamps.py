"""Quotes and ledger entries carry the true time, although one machine's clock may be wrong."""

from collections.abc import Iterator
from itertools import chain

from testing.faults.checker.quotes import decode_quote
from testing.faults.checker.violations import Violation
from testing.faults.history import History

# Bounds the delay with which a node measures the replicas' clocks.
MAX_ERROR_SECONDS = 2.0


def check_timestamps(history: History) -> Iterator[Violation]:
    """A quote is dated within its call, and each payment and statement line within the run."""
    for call in history.list_calls("request_quote", outcome="success"):
        if not _is_within(issued_at := decode_quote(call).issued_at, call.start, call.end):
            yield Violation("clock", f"{call.format_summary()} has {issued_at=}")
    start = min(call.start for call in history.calls)
    end = max(history.idle_time, *(call.end for call in history.calls))
    for record in chain(history.payments, *history.statements.values()):
        if not _is_within(record.created_at, start, end):
            yield Violation("clock", f"{record} is dated outside the run")


def _is_within(timestamp: float, start: float, end: float) -> bool:
    return start - MAX_ERROR_SECONDS <= timestamp <= end + MAX_ERROR_SECONDS
