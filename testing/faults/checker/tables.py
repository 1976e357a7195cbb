"""A reissue, an erasure and an append each change a listing as the clinic's guide says."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from lattice_exchange.protocol.api_operator import SellerStatus
from testing.faults.checker.violations import Violation
from testing.faults.history import Call, History


def check_table_changes(history: History) -> Iterator[Violation]:
    """Each confirmed change lists a new commitment with the right rows, and keeps the pilots."""
    statuses: dict[str | None, list[SellerStatus]] = defaultdict(list)
    for call in history.list_calls("get_cluster_status", outcome="success"):
        for status in call.cluster_status.sellers:
            if status.quotable:
                statuses[status.commitment_id].append(status)
    changes: dict[str, list[Call]] = defaultdict(list)
    for call in history.list_calls("reissue"):
        if call.value and any(call.value == other.value for other in changes[call.party_id]):
            yield Violation("table", f"{call.format_summary()} lists no new commitment")
        changes[call.party_id].append(call)
    for calls in changes.values():
        for previous, call in pairwise(calls):
            if statuses[previous.value] and statuses[call.value]:
                yield from _compare_statuses(
                    call, statuses[previous.value][0], statuses[call.value][-1]
                )


def _compare_statuses(call: Call, before: SellerStatus, after: SellerStatus) -> Iterator[Violation]:
    row_count_change = after.row_count - before.row_count
    # The exchange learns only a coarse upper bound of the erased count.
    is_expected_by_command = {
        "reissue": row_count_change == 0,
        "erase": row_count_change <= 0,
        "commit": row_count_change > 0,
    }
    if not is_expected_by_command[call.subject]:
        yield Violation("table", f"{call.format_summary()} has {row_count_change=}")
    if after.completed_pilot_count < before.completed_pilot_count:
        yield Violation("table", f"{call.format_summary()} loses the seller's pilots")
