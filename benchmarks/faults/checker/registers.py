"""The values that a setting may have had in a period, from the calls that wrote it."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import NamedTuple

from benchmarks.faults.history import Call

# A write of unknown outcome is assumed to apply within this time, or never. Without a bound, one
# timeout would excuse its value for the rest of the run. No fault or request lasts half as long.
UNKNOWN_WRITE_SECONDS = 60.0
FINAL_VALUE = "revoked"


class _Write(NamedTuple):
    value: str | None
    start: float
    overwritten_by: float


class Registers:
    """One register for each party. Each starts `active`, and `FINAL_VALUE` is never replaced."""

    def __init__(self, calls: Iterable[Call], get_value: Callable[[Call], str | None]) -> None:
        calls_by_party = defaultdict(list)
        for call in calls:
            if call.outcome != "refusal":
                calls_by_party[call.party_id].append((get_value(call), call))
        self._writes = {key: _list_writes(items) for key, items in calls_by_party.items()}

    def list_values(self, party_id: str, start: float, end: float) -> set[str | None]:
        """Return each value that the party's register may have had at some time in [start, end]."""
        if party_id not in self._writes:
            return {"active"}
        return {
            write.value
            for write in self._writes[party_id]
            if write.start <= end and write.overwritten_by >= start
        }


def _list_writes(calls: list[tuple[str | None, Call]]) -> list[_Write]:
    confirmed = [(value, call) for value, call in calls if call.outcome == "success"]
    final_time = min(
        (call.end for value, call in confirmed if value == FINAL_VALUE), default=math.inf
    )

    def find_overwrite_time(applied_by: float) -> float:
        return min([final_time, *(call.end for _, call in confirmed if call.start > applied_by)])

    writes = [_Write("active", -math.inf, find_overwrite_time(-math.inf))]
    for value, call in calls:
        applied_by = call.end + UNKNOWN_WRITE_SECONDS * (call.outcome == "unknown")
        end = math.inf if value == FINAL_VALUE else find_overwrite_time(applied_by)
        if call.start <= end:
            writes.append(_Write(value, call.start, end))
    return writes
