"""A quote sells only tables of its task's schema, and a clinic's move ends its old listing."""

from collections.abc import Iterator

from lattice_exchange.protocol.api_quotes import Quote
from testing.faults.checker.linearizability import Linearization
from testing.faults.checker.quotes import decode_quote
from testing.faults.checker.violations import Violation
from testing.faults.history import History


def check_schemas(
    history: History, linearization: Linearization, quotes: dict[str, Quote]
) -> Iterator[Violation]:
    """Each seller starts under schema 1, and moves to schema 2 at most once."""
    moves = {call.party_id: call for call in history.list_calls("change_schema")}
    versions = {task.task_id: task.get_schema_version() for task in history.tasks}
    commitment_versions: dict[str, int] = {}
    for call in history.list_calls("request_quote", outcome="success"):
        quote = decode_quote(call)
        version = versions.get(quote.task_id, 1)
        moved_ids = {key for key, move in moves.items() if move.start < call.end}
        is_wrong = quote.get_schema_version() != version
        for line in quote.lines:
            is_wrong |= commitment_versions.setdefault(line.commitment_id, version) != version
            is_wrong |= version > 1 and line.seller_id not in moved_ids
        is_wrong |= version == 1 and any(
            x.reason == "other_schema" and x.seller_id not in moved_ids for x in quote.omitted
        )
        if is_wrong:
            yield Violation("schema", f"{call.format_summary()} mixes schemas: {quote}")
    for payment in history.payments:
        quote = quotes.get(payment.quote_id)
        if payment.status != "settled" or quote is None or quote.get_schema_version() > 1:
            continue
        # An audit that began after the hold needs the old rows, which the move has destroyed.
        _, hold_time, _ = next(linearization.iterate_step_windows(payment.payment_id), (0, 0, 0))
        for move in filter(None, (moves.get(line.seller_id) for line in payment.lines)):
            if move.outcome == "success" and move.end < hold_time:
                yield Violation("schema", f"{payment.payment_id} sold a table after its move")
