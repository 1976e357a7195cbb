"""Five years of weekly appends, monthly erasures, corrected labels and purchases.

WORK_DIRECTORY keeps the ground truth and each seed's latest quotes. The report pools all of them.
"""

import argparse
import sys
import tempfile
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec

from lattice_exchange.simulation.generation import MarketSpec
from testing.changing_tables import comparison
from testing.changing_tables.quoting import Estimate
from testing.changing_tables.replay import ClinicRun
from testing.changing_tables.scenario import CLINICS, Scenario

CHECKPOINT_WEEKS = {"Year 1": 52, "Year 3": 156, "Year 5": 260}
CONTROL_CHECKPOINT = "Year 3"


class Observation(msgspec.Struct, frozen=True):
    """One task's quotes of a changed listing and of a fresh enrollment, and their true gain."""

    checkpoint: str
    seller_id: str
    changed: Estimate
    fresh: Estimate
    true_gain: float


def measure_scenario(scenario: Scenario, directory: Path, process_count: int) -> list[Observation]:
    """Replay the clinics, while the fresh enrollments and the ground truth run beside them."""
    weeks = {name: dict.fromkeys(scenario.timelines, x) for name, x in CHECKPOINT_WEEKS.items()}
    quote_fresh = partial(comparison.quote_fresh_enrollments, scenario, directory)

    def measure_truth(name: str) -> dict[str, list[float]]:
        items = weeks[name].items()
        return {key: scenario.measure_true_gains(key, week, process_count) for key, week in items}

    with ThreadPoolExecutor(1) as executor:
        log = partial(print, file=sys.stderr)
        replay = executor.submit(comparison.replay_clinics, scenario, directory / "cluster", log)
        fresh = {name: quote_fresh(weeks[name]) for name in weeks}
        control = quote_fresh(weeks[CONTROL_CHECKPOINT])
        truth = {name: measure_truth(name) for name in weeks}
        runs, failure_count = replay.result()
        print_runs(runs, failure_count)
        name = "Before a pilot"
        weeks[name] = {key: comparison.find_week_before_pilot(run) for key, run in runs.items()}
        fresh_quotes = executor.submit(quote_fresh, weeks[name])
        truth[name], fresh[name] = measure_truth(name), fresh_quotes.result()
    comparisons = [
        (name, name, {key: runs[key].snapshots[week].estimates for key, week in by_seller.items()})
        for name, by_seller in weeks.items()
    ]
    return [
        Observation(title, key, *values)
        for title, name, changed in [*comparisons, ("Fresh again", CONTROL_CHECKPOINT, control)]
        for key in changed
        for values in zip(changed[key], fresh[name][key], truth[name][key], strict=True)
    ]


def print_runs(runs: dict[str, ClinicRun], failure_count: int) -> None:
    """Print the final state of each clinic."""
    print(f"{failure_count} failed audits")
    for seller_id, run in runs.items():
        last = run.snapshots[-1]
        print(
            f"{seller_id}: {last.credited_row_count:,} of {run.record_count:,} rows credited, "
            f"{last.segment_count} segments, {last.pilot_count} pilots, "
            f"epsilon {run.spent_epsilon:.2f} of {run.ceiling_epsilon:g}, {run.purchase_counts}"
        )


def print_report(observations: Sequence[Observation]) -> None:
    """Print each clinic's figures at each checkpoint, and then those of all clinics."""
    print("| When | Clinic | Quotes | MAE / fresh | Ratio | Coverage / fresh | Price over fresh |")
    print("| --- " * 7 + "|")
    for checkpoint in dict.fromkeys(item.checkpoint for item in observations):
        pooled = [item for item in observations if item.checkpoint == checkpoint]
        for name in [*dict.fromkeys(item.seller_id for item in pooled), "all"]:
            items = [item for item in pooled if name in (item.seller_id, "all")]
            true_gains = [item.true_gain for item in items]
            changed = comparison.summarize_estimates([item.changed for item in items], true_gains)
            fresh = comparison.summarize_estimates([item.fresh for item in items], true_gains)
            print(
                f"| {checkpoint} | {name} | {len(items)} "
                f"| {changed.absolute_error:.2f} / {fresh.absolute_error:.2f} "
                f"| {changed.absolute_error / fresh.absolute_error:.2f} "
                f"| {changed.coverage:.0%} / {fresh.coverage:.0%} "
                f"| {changed.price_cents / fresh.price_cents:.0%} |"
            )


def main() -> None:
    clinics = {clinic.seller_id: clinic for clinic in CLINICS}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("--seeds", type=int, nargs="*", default=[901], help="none to only report")
    parser.add_argument("--clinics", nargs="+", choices=clinics, default=clinics)
    parser.add_argument("--buyer-count", type=int, default=6)
    parser.add_argument("--purchase-count", type=int, default=11, help="for each clinic")
    parser.add_argument("--process-count", type=int, default=3, help="for the ground truth")
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        directory = arguments.work_directory.resolve() / str(seed)
        spec = MarketSpec(seed=seed, buyer_count=arguments.buyer_count)
        selected = [clinics[name] for name in arguments.clinics]
        scenario = Scenario(directory, spec, selected, arguments.purchase_count)
        with tempfile.TemporaryDirectory(dir=directory) as name:
            observations = measure_scenario(scenario, Path(name), arguments.process_count)
        (directory / "observations.json").write_bytes(msgspec.json.encode(observations))
    decoder = msgspec.json.Decoder(list[Observation])
    paths = sorted(arguments.work_directory.glob("*/observations.json"))
    print_report([item for path in paths for item in decoder.decode(path.read_bytes())])


if __name__ == "__main__":
    main()
