"""Enroll tables of several sizes, each in a new process so that its one-time costs are included."""

import argparse
import multiprocessing
import os
import statistics
from concurrent.futures import ProcessPoolExecutor

from benchmarks.enrollment.measurement import measure_enrollment

DEFAULT_ROW_COUNTS = (2_000, 5_000, 20_000, 200_000, 2_000_000)


def format_figure(values: list[float]) -> str:
    """Return the median, and the worst value if it differs."""
    median, maximum = f"{statistics.median(values):.3g}", f"{max(values):.3g}"
    return median if median == maximum else f"{median} ({maximum})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--family", default="dermatology")
    parser.add_argument("--row-counts", type=int, nargs="+", default=DEFAULT_ROW_COUNTS)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--worker-count", type=int, default=1)
    arguments = parser.parse_args()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(arguments.worker_count, context, max_tasks_per_child=1) as pool:
        for index, row_count in enumerate(arguments.row_counts):
            futures = [
                pool.submit(measure_enrollment, arguments.family, row_count, seed)
                for seed in range(arguments.repeat_count)
            ]
            runs = [future.result() for future in futures]
            if index == 0:
                print(f"| rows | {' | '.join(runs[0])} |\n|{' --- |' * (len(runs[0]) + 1)}")
            cells = [format_figure([run[name] for run in runs]) for name in runs[0]]
            print(f"| {row_count:,} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
