"""The rate and length of each period. Later rates depend on what earlier periods have measured."""

import argparse
from collections.abc import Iterator, Sequence

MAX_P99_MILLISECONDS = 1_000
# The shares of the peak throughput between which the search bisects.
SEARCH_BOUNDS = (0.4, 0.9)


def iterate_periods(
    arguments: argparse.Namespace, summaries: Sequence[dict]
) -> Iterator[tuple[float, float]]:
    """Yield quotes an hour and seconds. The caller appends each period's result to `summaries`."""
    for index, rate in enumerate(_iterate_rates(arguments, summaries)):
        yield rate, arguments.seconds[min(index, len(arguments.seconds) - 1)]


def meets_latency_target(summary: dict) -> bool:
    """Return whether 99% of a period's requests got their quote within the limit."""
    return summary["p99_with_misses_ms"] is not None and (
        summary["p99_with_misses_ms"] < MAX_P99_MILLISECONDS
    )


def _iterate_rates(arguments: argparse.Namespace, summaries: Sequence[dict]) -> Iterator[float]:
    yield from arguments.rate
    peak_rate = max(summary["quotes_per_hour"] for summary in summaries)
    lower_rate, upper_rate = (share * peak_rate for share in SEARCH_BOUNDS)
    for _ in range(arguments.search_periods):
        yield (rate := (lower_rate + upper_rate) / 2)
        if meets_latency_target(summaries[-1]):
            lower_rate = rate
        else:
            upper_rate = rate
    yield from (load * peak_rate for load in arguments.load)
