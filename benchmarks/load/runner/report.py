"""Summarizes one period of load."""

import math
from collections import Counter

import numpy as np

from benchmarks.load.resources import NODE_METRICS, ResourceUsage
from benchmarks.load.runner.driver import Observations


def summarize_latencies(latencies: dict[str, list[float]]) -> dict[str, list[int]]:
    """Return each label's count, and its median, 99th percentile and maximum in milliseconds."""
    return {
        label: [len(values), *(round(1e3 * x) for x in np.percentile(values, [50, 99, 100]))]
        for label, values in sorted(latencies.items())
    }


def summarize_period(
    observations: Observations, duration_seconds: float, before: ResourceUsage, after: ResourceUsage
) -> dict:
    """Return JSON-compatible figures. Throughput counts the quotes received within the period."""
    latencies, counts = observations.latencies, observations.counts
    quote_count = max(1, len(latencies.get("quote", ())) + len(latencies.get("flood", ())))
    node_seconds = {kind: Counter() for kind in NODE_METRICS.values()}
    for (_, kind, name), seconds in (after.node_seconds - before.node_seconds).items():
        node_seconds[kind][name] += seconds
    return {
        "offered_per_hour": round(3_600 * counts["quote_sent"] / duration_seconds),
        "quotes_per_hour": round(3_600 * counts["quote_in_period"] / duration_seconds),
        "new_tasks_per_hour": round(3_600 * counts["new_task_in_period"] / duration_seconds),
        "misses": dict(observations.misses),
        "p99_with_misses_ms": _compute_p99_with_misses(observations),
        "count_p50_p99_max_ms": summarize_latencies(latencies),
        "core_ms_per_quote": _divide_seconds(after.cpu_seconds - before.cpu_seconds, quote_count),
        **{
            f"{kind}_ms_per_quote": _divide_seconds(seconds, quote_count)
            for kind, seconds in node_seconds.items()
        },
        "memory_mib": {role: round(size) for role, size in after.memory_mib.items()},
        "seller_p50_max_mib": [
            round(size) for size in np.percentile(after.seller_memory_mib or [0], [50, 100])
        ],
        "store_mib": round(after.store_mib),
    }


def _compute_p99_with_misses(observations: Observations) -> int | None:
    """Count a refused or unfinished quote as infinitely slow. Return None if over 1% are."""
    miss_count = sum(x for key, x in observations.misses.items() if key.startswith("quote:"))
    latencies = [*observations.latencies.get("quote", ()), *[math.inf] * miss_count]
    seconds = np.percentile(latencies or [math.inf], 99, method="higher")
    return round(1e3 * seconds) if math.isfinite(seconds) else None


def _divide_seconds(seconds_by_name: Counter[str], quote_count: int) -> dict[str, float]:
    return {name: round(1e3 * total / quote_count, 1) for name, total in seconds_by_name.items()}
