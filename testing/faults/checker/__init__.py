"""Checks a history against the promises in docs/concepts/guarantees.md.

This package was written from the manuals and the wire types, and imports nothing else of the
product. Keep it so: a checker that shares logic with the ledger shares its bugs.
"""

from itertools import chain

from testing.faults.checker import (
    access,
    commitments,
    consent,
    credits,
    deletions,
    deliveries,
    events,
    named_keys,
    payments,
    quotes,
    recovery,
    schemas,
    sellers,
    signing,
    tables,
    timestamps,
)
from testing.faults.checker.escrow_model import replay_statements
from testing.faults.checker.linearizability import linearize_calls
from testing.faults.checker.operator_actions import OperatorActionChecker, check_action_log
from testing.faults.checker.restores import forget_unarchived_results
from testing.faults.checker.violations import Violation
from testing.faults.history import History

__all__ = ["Violation", "check_history"]


def check_history(history: History) -> list[Violation]:
    """Return every violation in `history`."""
    history = forget_unarchived_results(history)
    quotes_by_id = quotes.index_quotes(history)
    timeline = replay_statements(history)
    linearization = linearize_calls(history, timeline, quotes_by_id)
    return list(
        chain(
            timeline.violations,
            linearization.violations,
            quotes.check_quotes(history, quotes_by_id),
            quotes.check_jobs(history),
            payments.check_payments(history, timeline, quotes_by_id),
            payments.check_idempotency_keys(history),
            credits.check_credits(history, timeline, quotes_by_id),
            deliveries.check_deliveries(history, timeline, quotes_by_id),
            deliveries.check_deliverable_gains(history, quotes_by_id),
            deletions.check_deletions(history, quotes_by_id),
            commitments.check_commitments(history, linearization, quotes_by_id),
            OperatorActionChecker(history, linearization, quotes_by_id).iterate_violations(),
            check_action_log(history, timeline),
            access.check_minority_refusals(history),
            access.check_isolation(history),
            access.check_refusal_codes(history, quotes_by_id),
            recovery.check_final_state(history, timeline),
            sellers.check_audits(history, linearization),
            sellers.check_sellers(history),
            sellers.check_outcome_audits(history, quotes_by_id),
            consent.check_consent(history, quotes_by_id),
            tables.check_table_changes(history),
            timestamps.check_timestamps(history),
            named_keys.check_named_keys(history, timeline),
            events.check_events(history, linearization),
            signing.check_signing_keys(history),
            signing.check_provenances(history),
            schemas.check_schemas(history, linearization, quotes_by_id),
        )
    )
