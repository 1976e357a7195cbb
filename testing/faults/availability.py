"""What the callers of the SDK experienced during each fault."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np

from testing.faults.history import FaultRecord
from testing.faults.quote_load import QuoteSample

WINDOW_SECONDS = 60.0
# A fault is recorded once it is in force, and it also delays the calls that were outstanding then.
LEAD_SECONDS = 1.0
NO_FAULT = "no_fault"


class Availability(msgspec.Struct):
    """The calls that arrived in the minute from a fault's start, or until the next fault.

    Attributes:
        longest_gap_seconds: The longest time in which no caller received a quote.
        wrong_omission_count: Calls that lacked a seller which no fault had hit.
    """

    kind: str
    start: float
    call_count: int
    longest_gap_seconds: float
    p99_seconds: float
    failure_counts: dict[str, int]
    wrong_omission_count: int


def measure_availability(
    samples: Sequence[QuoteSample], records: Sequence[FaultRecord]
) -> list[Availability]:
    """Return the figures of the time before the first fault, and of each fault under load."""
    first_start = min(sample.start for sample in samples) + LEAD_SECONDS
    faults = defaultdict(list)
    faults[NO_FAULT].append(
        FaultRecord(fault_id=NO_FAULT, kind=NO_FAULT, target="", start=first_start, end=first_start)
    )
    for record in sorted(records, key=lambda record: record.start):
        faults[record.fault_id].append(record)
    starts = [parts[0].start - LEAD_SECONDS for parts in faults.values()]
    quote_times = np.sort([x.start + x.latency_seconds for x in samples if x.code is None])
    results = []
    for parts, start, next_start in zip(
        faults.values(), starts, [*starts[1:], math.inf], strict=True
    ):
        end = min(next_start, max(start + WINDOW_SECONDS, *(part.end for part in parts)))
        if calls := [sample for sample in samples if start <= sample.start < end]:
            results.append(_measure_window(parts, calls, quote_times, records))
    return results


def format_worst_runs(results: Iterable[Availability]) -> str:
    """Return a Markdown table with the worst value of each figure, for each kind of fault."""
    runs_by_kind = defaultdict(list)
    for result in results:
        runs_by_kind[result.kind].append(result)
    lines = [
        "| Fault | Runs | Longest gap, s | p99, s | Failed quotes | Wrong omissions |",
        "| --- | ---: | ---: | ---: | ---: | ---: |",
    ]
    lines += [
        f"| `{kind}` | {len(runs)} | {max(run.longest_gap_seconds for run in runs):.1f} "
        f"| {max(run.p99_seconds for run in runs):.1f} "
        f"| {max(sum(run.failure_counts.values()) for run in runs)} "
        f"| {max(run.wrong_omission_count for run in runs)} |"
        for kind, runs in sorted(runs_by_kind.items())
    ]
    return "\n".join(lines)


def _measure_window(
    parts: list[FaultRecord],
    calls: list[QuoteSample],
    quote_times: np.ndarray,
    records: Sequence[FaultRecord],
) -> Availability:
    start, end = min(call.start for call in calls), max(call.start for call in calls)
    first_index, last_index = np.searchsorted(quote_times, [start, end])
    # A gap that is open at the end of the window lasts until the next quote.
    times = [start, *quote_times[first_index : last_index + 1]]

    def has_wrong_omission(call: QuoteSample) -> bool:
        call_end = max(end, call.start + call.latency_seconds)
        return not all(
            any(x.target == seller_id and start <= x.start <= call_end for x in records)
            for seller_id in call.unavailable_seller_ids
        )

    return Availability(
        kind=parts[0].kind,
        start=parts[0].start,
        call_count=len(calls),
        longest_gap_seconds=round(float(np.diff([*times, end]).max()), 3),
        p99_seconds=round(float(np.percentile([call.latency_seconds for call in calls], 99)), 3),
        failure_counts=dict(Counter(call.code for call in calls if call.code)),
        wrong_omission_count=sum(map(has_wrong_omission, calls)),
    )
