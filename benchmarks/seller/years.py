"""What years of nightly exports cost a clinic's first patients, against yearly ones."""

import argparse
import tempfile
from pathlib import Path

import numpy as np

from testing.clinic_years import Outcome, Workload, replay_workload

DAYS_PER_YEAR = 365
TIMED_EXPORT_COUNT = 100


def format_outcome(interval_days: int, outcome: Outcome) -> str:
    shares = outcome.listed_shares[DAYS_PER_YEAR // interval_days :]
    seconds = outcome.add_cpu_seconds[1:]
    window = max(1, min(TIMED_EXPORT_COUNT, len(seconds) // 2))
    cells = [
        f"{interval_days}",
        "; ".join(f"{rho:.3f}" for rho in outcome.spent_rhos[:: DAYS_PER_YEAR // interval_days]),
        f"{outcome.spent_epsilon:.2f}",
        f"{outcome.batch_count}; {outcome.segment_count}",
        f"{outcome.checkpoint_byte_count / 1000:.1f}",
        f"{np.median(seconds[:window]):.3f}; {np.median(seconds[-window:]):.3f}",
        f"{np.mean(shares):.0%}; {min(shares):.0%}",
    ]
    return f"| {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--years", type=int, default=10)
    parser.add_argument("--interval-days", type=int, nargs="+", default=[DAYS_PER_YEAR, 1])
    parser.add_argument("--initial-rows", type=int, default=20_000)
    parser.add_argument("--daily-rows", type=int, default=35)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    print(
        "| Days between exports | Spent rho, by year from 0 | Epsilon | Batches; segments "
        "| Checkpoint, kB | CPU s of the first; last `add` | Rows in listed batches: mean; least |"
    )
    print("| --- " * 7 + "|")
    for interval_days in arguments.interval_days:
        workload = Workload(
            arguments.years * DAYS_PER_YEAR,
            interval_days,
            arguments.initial_rows,
            arguments.daily_rows,
            seed=arguments.seed,
        )
        with tempfile.TemporaryDirectory() as directory:
            print(
                format_outcome(interval_days, replay_workload(workload, Path(directory))),
                flush=True,
            )


if __name__ == "__main__":
    main()
