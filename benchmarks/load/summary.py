"""Prints the driver's JSON lines from standard input as a few readable lines for each period."""

import json
import sys

_LATENCY_LABELS = (
    *("quote", "quote_miss", "new_task", "step_upload", "step_ranking", "step_search"),
    *("ranking", "purchase_settled", "recovering_quote", "recovered_quote", "send_lag"),
)
_MIN_REPORTED_MILLISECONDS = 0.3


def format_period(summary: dict) -> str:
    """Return the rates in thousands an hour, each label's count/p50/p99, and the costs a quote."""
    latencies = summary["count_p50_p99_max_ms"]
    lines = [
        f"offered {summary['offered_per_hour'] // 1_000}k, "
        f"served {summary['quotes_per_hour'] // 1_000}k, "
        f"p99 with misses {summary['p99_with_misses_ms']} ms, "
        f"{sum(summary['memory_mib'].values()) / 1_024:.1f} GiB, misses {summary['misses']}",
        ", ".join(
            f"{label} {'/'.join(map(str, latencies[label][:3]))}"
            for label in _LATENCY_LABELS
            if label in latencies
        ),
    ]
    for kind in ("core", "job", "stage", "settlement"):
        costs = summary[f"{kind}_ms_per_quote"].items()
        parts = (f"{name} {x:g}" for name, x in costs if x >= _MIN_REPORTED_MILLISECONDS)
        lines.append(f"{kind} ms: {', '.join(parts)}")
    return "\n  ".join(lines)


def main() -> None:
    """Copy any other line unchanged."""
    for line in sys.stdin:
        is_period = line.startswith('{"offered_per_hour"')
        print(format_period(json.loads(line)) if is_period else line.rstrip(), flush=True)


if __name__ == "__main__":
    main()
