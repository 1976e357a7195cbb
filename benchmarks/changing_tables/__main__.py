"""Five years of weekly appends, monthly erasures, corrected labels and purchases.

WORK_DIRECTORY keeps the ground truth and the finished replay, which a second run reuses.
"""

import argparse
import functools
import shutil
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from benchmarks.changing_tables import comparison
from benchmarks.changing_tables.quoting import Estimate
from benchmarks.changing_tables.replay import ClinicRun
from benchmarks.changing_tables.scenario import CLINICS, MODELS, Scenario
from lattice_exchange.simulation.generation import MarketSpec

WEEKS_PER_YEAR = 52
REPORTED_YEARS = (1, 3, 5)

# The changed listing's quote, the fresh enrollment's quote, and the true gain.
Observation = tuple[Estimate, Estimate, float]


def load_or_replay(scenario: Scenario, directory: Path) -> tuple[dict[str, ClinicRun], int]:
    """Return the stored result of `replay_clinics`, which runs if there is none."""
    path, cluster_directory = directory / "replay.json", directory / "cluster"
    if not path.exists():
        shutil.rmtree(cluster_directory, ignore_errors=True)
        result = comparison.replay_clinics(
            scenario, cluster_directory, lambda line: print(line, file=sys.stderr)
        )
        path.write_bytes(msgspec.json.encode(result))
    return msgspec.json.decode(path.read_bytes(), type=tuple[dict[str, ClinicRun], int])


def print_row(checkpoint: str, name: str, observations: Sequence[Observation]) -> None:
    """Print the figures of the changed listing beside those of the fresh one."""
    *estimates, true_gains = zip(*observations, strict=True)
    changed, fresh = (comparison.summarize_estimates(item, true_gains) for item in estimates)
    print(
        f"| {checkpoint} | {name} | {changed.absolute_error:.2f} / {fresh.absolute_error:.2f} "
        f"| {changed.coverage:.0%} / {fresh.coverage:.0%} "
        f"| {changed.price_cents:,.0f} / {fresh.price_cents:,.0f} |",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("--seed", type=int, default=901)
    parser.add_argument("--buyer-count", type=int, default=6)
    parser.add_argument("--purchase-count", type=int, default=11, help="for each clinic")
    parser.add_argument("--process-count", type=int, default=6, help="for the ground truth")
    arguments = parser.parse_args()
    directory = arguments.work_directory.resolve() / f"{arguments.seed}-{arguments.buyer_count}"
    spec = MarketSpec(seed=arguments.seed, buyer_count=arguments.buyer_count)
    scenario = Scenario(directory, spec, CLINICS, arguments.purchase_count)
    checkpoints = {
        f"Year {n}": dict.fromkeys(scenario.timelines, n * WEEKS_PER_YEAR) for n in REPORTED_YEARS
    }
    quote_fresh = functools.partial(comparison.quote_fresh_enrollments, scenario, directory)
    with ThreadPoolExecutor(1) as executor:
        replay = executor.submit(load_or_replay, scenario, directory)
        fresh_estimates = {name: quote_fresh(weeks) for name, weeks in checkpoints.items()}
        runs, failure_count = replay.result()
    print(f"{failure_count} failed audits")
    for seller_id, run in runs.items():
        last = run.snapshots[-1]
        print(
            f"{seller_id}: {last.credited_row_count:,} of {run.record_count:,} rows credited, "
            f"{last.segment_count} segments, {last.pilot_count} pilots, "
            f"epsilon {run.spent_epsilon:.2f} of {run.ceiling_epsilon:g}, {run.purchase_counts}"
        )
    checkpoints["Before a pilot"] = {
        key: comparison.find_week_before_pilot(run) for key, run in runs.items()
    }
    print(
        "| When | Quotes | MAE, changed / fresh | Coverage | Price, cents |\n" + "| --- " * 5 + "|"
    )
    for checkpoint, weeks in checkpoints.items():
        fresh = fresh_estimates.get(checkpoint) or quote_fresh(weeks)
        pooled: list[Observation] = []
        for seller_id, week in weeks.items():
            true_gains = scenario.measure_true_gains(seller_id, week, arguments.process_count)
            changed = runs[seller_id].snapshots[week].estimates
            observations = list(zip(changed, fresh[seller_id], true_gains, strict=True))
            print_row(checkpoint, f"{seller_id}, week {week}", observations)
            pooled += observations
        for index, model in enumerate(MODELS):
            print_row(checkpoint, model.kind, pooled[index :: len(MODELS)])


if __name__ == "__main__":
    main()
