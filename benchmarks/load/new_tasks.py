"""Times the jobs that prepare a task with new training rows, one after another in one process."""

import argparse
import os
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from benchmarks.load import workload
from benchmarks.load.replay import convert_rows, load_context
from lattice_exchange.exchange.workers.fork_server import build_worker_environment
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.tasks.baseline import TrainedNetworks
from lattice_exchange.valuation.tasks.free_alternative import group_task_fits
from lattice_exchange.valuation.tasks.standardized_task import standardize_task
from lattice_exchange.valuation.tasks.task import prepare_task, train_networks
from lattice_exchange.valuation.types import TaskData


def time_jobs(context: MarketContext, data: TaskData) -> list[float]:
    """Return each job's CPU seconds. A node runs all but the first and the last in parallel."""
    cpu_seconds: list[float] = []

    @contextmanager
    def record_time() -> Iterator[None]:
        started_at = time.process_time()
        yield
        cpu_seconds.append(time.process_time() - started_at)

    with record_time():
        task, networks = standardize_task(context, data), TrainedNetworks()
    for fits in group_task_fits(data.model, context.transform.input_width):
        with record_time():
            networks |= train_networks(task, fits)
    with record_time():
        prepare_task(context, task, networks=networks)
    return cpu_seconds


def main() -> None:
    """Print each task's total and longest path, and the mean total at the workload's rates."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--market", type=Path, required=True)
    parser.add_argument("--buyers", nargs="+", help="each has two tasks; default: the first six")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    directory, random = MarketDirectory(arguments.market), np.random.default_rng(arguments.seed)
    context, buyer_ids = load_context(directory), arguments.buyers or directory.list_buyer_ids()[:6]
    slots, totals = workload.create_slots(directory, buyer_ids, random), []
    for slot in slots:
        version = slot.draw_task("wide")
        rows = (*convert_rows(version.train), *convert_rows(version.validation))
        seconds = time_jobs(context, TaskData(*rows, slot.model, version.metric))
        totals.append(sum(seconds))
        print(
            f"{slot.model.kind:19} {version.metric:17} {len(rows[1]):6} rows: {totals[-1]:.2f} s,",
            f"longest path {seconds[0] + max(seconds[1:-1]) + seconds[-1]:.2f} s,",
            f"jobs {np.round(seconds, 2)}",
        )
    print(f"mean: {np.average(totals, weights=[slot.weight for slot in slots]):.2f} s")


if __name__ == "__main__":
    if (environment := build_worker_environment()) != os.environ:
        os.execve(sys.executable, sys.orig_argv, environment)
    main()
