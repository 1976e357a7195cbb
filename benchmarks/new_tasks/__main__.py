"""Runs `measurement.py` in an earlier release and in this one, alternately, and compares them."""

import argparse
import json
import subprocess
import sys
from pathlib import Path

import numpy as np

from lattice_exchange.exchange.workers.fork_server import build_worker_environment


def run_measurement(python: str, arguments: list[str]) -> list[dict]:
    """Return the results of `measurement.py` under the interpreter `python`."""
    command = [python, "-P", str(Path(__file__).with_name("measurement.py")), *arguments]
    output = subprocess.check_output(command, env=build_worker_environment(), text=True)
    return list(map(json.loads, output.splitlines()))


def print_comparison(old_results: list[dict], new_results: list[dict]) -> None:
    """Print each task's totals and scores, and then the means of each model kind."""
    pairs = list(zip(old_results, new_results, strict=True))
    for old, new in pairs:
        totals = [f"{sum(result['seconds'].values()):.2f}" for result in (old, new)]
        scores = (f"{old['scores'][x]:.2f} > {new['scores'][x]:.2f}" for x in old["scores"])
        defects = "" if old["defect"] == new["defect"] else f"{old['defect']} > {new['defect']}"
        print(f"{old['task']} {old['kind'][:8]:8} {old['row_counts']}", end=" ")
        print(" > ".join(totals), "s;", "; ".join(scores), defects)
    for kind in dict.fromkeys(result["kind"] for result in old_results):
        selected = [pair for pair in pairs if pair[0]["kind"] == kind]
        print(f"\n{kind}, {len(selected)} tasks")
        stages = list(selected[0][0]["seconds"])
        seconds = np.mean([[[x["seconds"][y] for y in stages] for x in z] for z in selected], 0)
        rows = [*zip(stages, seconds.T, strict=True), ("total", seconds.sum(axis=1))]
        for stage, (old_seconds, new_seconds) in rows:
            ratio = new_seconds / old_seconds
            print(f"  {stage:17} {old_seconds:6.2f} > {new_seconds:5.2f} s, ratio {ratio:.2f}")
        peaks = (max(pair[index]["peak_mib"] for pair in selected) for index in range(2))
        print("  peak MiB, with the request and mapped files: {} > {}".format(*peaks))
        for name in selected[0][0]["scores"]:
            changes = np.array([new["scores"][name] - old["scores"][name] for old, new in selected])
            error = changes.std() / np.sqrt(max(len(changes) - 1, 1))
            print(f"  {name:17} {changes.mean():+.2f} ± {error:.2f} points,", end=" ")
            print(f"from {changes.min():+.2f} to {changes.max():+.2f}")


def main() -> None:
    """Pass all further arguments to `measurement.py`."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--old-python", required=True, help="the earlier release's interpreter")
    parser.add_argument("--rounds", type=int, default=1)
    arguments, other_arguments = parser.parse_known_args()
    for _ in range(arguments.rounds):
        pythons = arguments.old_python, sys.executable
        print_comparison(*(run_measurement(python, other_arguments) for python in pythons))


if __name__ == "__main__":
    main()
