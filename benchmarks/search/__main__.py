"""Runs `runner.py` in an earlier checkout and in this one, alternately, and prints each comparison.

Each checkout builds its own profiles and tasks from the same evidence and rows, and keeps them in
the market's directory. Delete `this` there after a change to either.
"""

import argparse
import json
import subprocess
from pathlib import Path

from benchmarks.search.report import format_report
from lattice_exchange.exchange.workers.fork_server import build_worker_environment

_RUNNER = Path(__file__).with_name("runner.py")


def run_checkout(checkout: Path, market: Path, name: str, *options: object) -> list[dict]:
    """Return the records of `checkout`, which has its own `.venv`."""
    output = market / f"{name}.json"
    paths = "--market", market, "--cache", market / name, "--output", output
    command = checkout / ".venv/bin/python", _RUNNER, *paths, *options
    environment = build_worker_environment() | {"PYTHONPATH": str(checkout)}
    subprocess.run(list(map(str, command)), env=environment, check=True)
    return json.loads(output.read_text())


def main() -> None:
    """Print a table for each repetition. Further arguments go to `runner.py`."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("market", type=Path, help="from benchmarks.search.markets")
    parser.add_argument("--earlier", type=Path, required=True, help="the other checkout")
    parser.add_argument("--repeats", type=int, default=3)
    arguments, options = parser.parse_known_args()
    market, reference = arguments.market, ("--reference", arguments.market / "earlier.json")
    for _ in range(arguments.repeats):
        earlier = run_checkout(arguments.earlier, market, "earlier", *options)
        later = run_checkout(_RUNNER.parents[2], market, "this", *reference, *options)
        print(format_report(earlier, later), end="\n\n", flush=True)


if __name__ == "__main__":
    main()
