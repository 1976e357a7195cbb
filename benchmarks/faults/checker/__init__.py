"""Checks a history against the promises in docs/guarantees.md.

This package was written from the manuals and the wire types, and imports nothing else of the
product. Keep it so: a checker that shares logic with the ledger shares its bugs.
"""

from itertools import chain

from benchmarks.faults.checker import access, commitments, documents, recovery
from benchmarks.faults.checker.escrow_model import replay_statements
from benchmarks.faults.checker.linearizability import linearize_calls
from benchmarks.faults.checker.violations import Violation
from benchmarks.faults.history import History

__all__ = ["Violation", "check_history"]


def check_history(history: History) -> list[Violation]:
    """Return every violation in `history`."""
    quotes = documents.index_quotes(history)
    timeline = replay_statements(history)
    linearization = linearize_calls(history, timeline, quotes)
    return list(
        chain(
            timeline.violations,
            linearization.violations,
            documents.check_quotes(history, quotes),
            documents.check_payments(history, timeline, quotes),
            documents.check_idempotency_keys(history),
            documents.check_deliveries(history, quotes),
            commitments.check_commitments(history, linearization, quotes),
            access.check_suspensions(history, linearization, quotes),
            access.check_minority_refusals(history),
            access.check_refusal_codes(history, quotes),
            recovery.check_final_state(history, timeline),
            recovery.check_sellers(history),
        )
    )
