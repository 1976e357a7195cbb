"""The values that a setting may have had in a period, from the calls that wrote it.

A write of unknown outcome may apply at any later time, but not after a later write was confirmed.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import NamedTuple

from testing.faults.history import Call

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

    def find_overwrite_time(write_end: float) -> float:
        return min([final_time, *(call.end for _, call in confirmed if call.start > write_end)])

    writes = [_Write("active", -math.inf, find_overwrite_time(-math.inf))]
    for value, call in calls:
        end = math.inf if value == FINAL_VALUE else find_overwrite_time(call.end)
        if call.start <= end:
            writes.append(_Write(value, call.start, end))
    return writes
