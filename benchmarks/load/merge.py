"""Combines the results of drivers on several hosts.

Each argument is one driver's `--output` directory, with its standard output saved as `log`.
"""

import argparse
import json
from collections import Counter
from pathlib import Path

import numpy as np

from benchmarks.load.report import summarize_latencies


def merge_period(directories: list[Path], summaries: list[dict], index: int) -> dict:
    """Add up the drivers' counts, and compute percentiles from their raw latencies."""
    latencies, misses, core_milliseconds = {}, Counter(), Counter()
    for directory, summary in zip(directories, summaries, strict=True):
        with np.load(directory / f"latencies-{index}.npz") as arrays:
            for label, values in arrays.items():
                latencies.setdefault(label, []).extend(values)
            quote_count = max(1, len(arrays.get("quote", ())))
        misses.update(summary["misses"])
        for role, milliseconds in summary["core_ms_per_quote"].items():
            core_milliseconds[role] += milliseconds * quote_count
    start_times = [summary["started_at"] for summary in summaries]
    return {
        "start_skew_seconds": round(max(start_times) - min(start_times), 1),
        "offered_per_hour": sum(summary["offered_per_hour"] for summary in summaries),
        "quotes_per_hour": sum(summary["quotes_per_hour"] for summary in summaries),
        "misses": misses,
        "count_p50_p99_max_ms": summarize_latencies(latencies),
        "core_ms_per_quote": {
            role: round(total / len(latencies["quote"]), 1)
            for role, total in core_milliseconds.items()
        },
    }


def main() -> None:
    """Print one JSON line for each period, and one with the violations."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+")
    directories = parser.parse_args().directories
    logs = [map(json.loads, (path / "log").read_text().splitlines()) for path in directories]
    *periods, results = zip(*logs, strict=True)
    for index, summaries in enumerate(periods):
        print(json.dumps(merge_period(directories, list(summaries), index)))
    violations = sum((Counter(result["violations"]) for result in results), Counter())
    print(json.dumps({"violations": violations}))


if __name__ == "__main__":
    main()
