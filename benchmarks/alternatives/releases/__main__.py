"""Runs the comparisons whose results OUTPUT lacks, and prints the tables. Use one BLAS thread."""

import argparse
import itertools
import json
from pathlib import Path

from benchmarks.alternatives.releases.delivery import deliver_requests, train_pooled_requests
from benchmarks.alternatives.releases.designs import MarketReleases
from benchmarks.alternatives.releases.experiments import simulate_requests
from benchmarks.alternatives.releases.fast_estimate import estimate_requests
from benchmarks.alternatives.releases.report import print_report
from benchmarks.alternatives.releases.scaling import train_at_sizes
from benchmarks.alternatives.releases.workload import (
    MARKET_NAMES,
    describe_request,
    select_requests,
)
from calibration.parallel import map_in_parallel
from calibration.simulate import MarketSimulation

_EXPERIMENTS = {
    "simulated": simulate_requests,
    "fast": estimate_requests,
    "delivered": deliver_requests,
    "pooled": train_pooled_requests,
    "sizes": train_at_sizes,
}
_COMPARISON_RUNS = [
    *(f"{x}:{design}" for x in ("simulated", "delivered") for design in ("today", "A", "B", "C")),
    *("fast:today", "fast:A", "pooled:real"),
]
_SCALING_RUNS = ["sizes:real", "sizes:today", "sizes:B"]


def run_experiment(options, run, market_name, buyer_index):
    """Write one buyer's results of `run`, unless they exist."""
    path = options.output / options.split / run / f"{market_name}-{buyer_index}.json"
    if path.exists():
        return
    simulation = MarketSimulation(options.corpus, options.output / "cache", market_name)
    if requests := select_requests(simulation, options.split, buyer_index):
        experiment, variant = run.split(":")
        results = _EXPERIMENTS[experiment](MarketReleases(simulation), requests, variant)
        records = [
            describe_request(simulation, request) | result
            for request, result in zip(requests, results, strict=True)
        ]
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(json.dumps(records))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus", type=Path, metavar="CORPUS")
    parser.add_argument("output", type=Path, metavar="OUTPUT")
    parser.add_argument("--split", choices=MARKET_NAMES, default="reporting")
    parser.add_argument("--runs", nargs="+", metavar="EXPERIMENT:DESIGN[,SETTING=VALUE...]")
    parser.add_argument("--buyer-count", type=int, default=2)
    options = parser.parse_args()
    if (runs := options.runs) is None:
        runs = _SCALING_RUNS if options.split == "scaling" else _COMPARISON_RUNS

    def run_market(name):
        for run, buyer_index in itertools.product(runs, range(options.buyer_count)):
            run_experiment(options, run, name, buyer_index)

    map_in_parallel(run_market, MARKET_NAMES[options.split].split())
    print_report(options.output / options.split, runs)


if __name__ == "__main__":
    main()
