"""Run each seller cheat beside its honest twin, and print the figures against their limits."""

import argparse
import functools
import hashlib
import itertools
import multiprocessing
import os
import tempfile
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.cheating.seller_report import format_report
from lattice_exchange.simulation.generation import MarketSpec
from testing.caching import load_or_compute
from testing.cheating.catalogue import CHEATS_BY_NAME, INFLATION_FACTOR, Cheat
from testing.cheating.markets import build_scenarios
from testing.cheating.offers import Trial
from testing.cheating.seller_trials import run_scenario, submit_true_gains
from testing.cheating.simulated_evidence import simulate_trial_evidence
from testing.cheating.simulated_trials import price_trial


def run_trial(
    spec: MarketSpec,
    cheats: Sequence[Cheat],
    *,
    real_row_count: int,
    truth_directory: Path,
    worker_count: int,
) -> Trial:
    """Measure both markets of `spec`, and the ground truth of the real records."""
    with (
        tempfile.TemporaryDirectory(prefix="lattice-cheating-") as directory_name,
        ProcessPoolExecutor(worker_count, multiprocessing.get_context("spawn")) as pool,
    ):
        directory = Path(directory_name)
        honest, dishonest = build_scenarios(directory, spec, cheats, real_row_count)
        outcomes = [
            run_scenario(scenario, scenario.market.root / "state", worker_count)
            for scenario in (honest, dishonest)
        ]
        true_gains = {
            name: [future.result().get_gain("accuracy") for future in futures]
            for name, futures in submit_true_gains(honest, truth_directory, pool).items()
        }
    return Trial(f"{spec.family}-{spec.seed}", *outcomes, true_gains)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--output",
        type=Path,
        required=True,
        help="one directory for each set of options; the report covers all trials in it",
    )
    parser.add_argument("--in-process", action="store_true", help="no cluster and no audits")
    parser.add_argument(
        "--cache-directory",
        type=Path,
        help="keeps ground truth and simulated evidence for a rerun; default: OUTPUT/cache",
    )
    parser.add_argument("--families", nargs="+", default=["dermatology"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[102, 103, 104])
    parser.add_argument("--cheats", nargs="+", choices=CHEATS_BY_NAME, default=list(CHEATS_BY_NAME))
    parser.add_argument("--real-row-count", type=int, default=20_000)
    parser.add_argument("--reference-row-count", type=int, default=2_000)
    parser.add_argument("--bystander-count", type=int, default=8)
    parser.add_argument("--buyer-count", type=int, default=4)
    parser.add_argument("--worker-count", type=int, default=6)
    return parser.parse_args()


def write_trial(arguments: argparse.Namespace, family: str, seed: int) -> None:
    """Run one trial into the output directory, unless it is already there."""
    path = arguments.output / f"{family}-{seed}.json"
    if path.exists():
        return
    real_row_count = arguments.real_row_count
    spec = MarketSpec(
        family=family,
        seed=seed,
        seller_count=arguments.bystander_count,
        seller_row_counts=(INFLATION_FACTOR * real_row_count,),
        min_seller_rows=real_row_count,
        max_seller_rows=INFLATION_FACTOR * real_row_count,
        reference_rows=arguments.reference_row_count,
        buyer_count=arguments.buyer_count,
    )
    cheats = [CHEATS_BY_NAME[name] for name in arguments.cheats]
    cache_directory = arguments.cache_directory or arguments.output / "cache"
    if arguments.in_process:
        digest = hashlib.sha256(repr((spec, arguments.cheats)).encode()).hexdigest()
        evidence = load_or_compute(
            cache_directory / f"{family}-{seed}-{digest[:12]}.pickle",
            lambda: simulate_trial_evidence(
                spec,
                cheats,
                real_row_count=real_row_count,
                record_generator=np.random.default_rng([seed, 2]),
            ),
        )
        trial = price_trial(evidence)
    else:
        trial = run_trial(
            spec,
            cheats,
            real_row_count=real_row_count,
            truth_directory=cache_directory,
            worker_count=arguments.worker_count,
        )
    path.write_bytes(msgspec.json.encode(trial))


def main() -> None:
    arguments = parse_arguments()
    arguments.output.mkdir(parents=True, exist_ok=True)
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    seeds, families = zip(*itertools.product(arguments.seeds, arguments.families), strict=True)
    # A cluster trial uses the workers itself.
    process_count = arguments.worker_count if arguments.in_process else 1
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as pool:
        list(pool.map(functools.partial(write_trial, arguments), families, seeds))
    paths = sorted(arguments.output.glob("*.json"))
    print(format_report([msgspec.json.decode(path.read_bytes(), type=Trial) for path in paths]))


if __name__ == "__main__":
    main()
