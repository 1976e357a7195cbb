"""A seller's node that runs modified code, for the demo, the system tests and the benchmarks.

`python -m lattice_exchange.simulation.dishonest_seller CHEAT CONFIG` replaces
`python -m lattice_exchange.seller CONFIG`. docs/measurements/cheating.md lists each outcome.
"""

import argparse
import os
from pathlib import Path

from lattice_exchange.migrations.seller.directory import load_migrated_config
from lattice_exchange.seller.node.node import run_node
from lattice_exchange.simulation import dishonest_engines as engines

ENGINES_BY_CHEAT = {
    "false-sketch": engines.FalseSketchEngine,
    "inflated-count": engines.InflatedCountEngine,
    "repeated-record": engines.RepeatedRecordEngine,
    "exact-copies": engines.ExactCopiesEngine,
    "four-copies": engines.FourCopiesEngine,
    "twenty-copies": engines.TwentyCopiesEngine,
    "swapped-table": engines.SwappedTableEngine,
    "absent-noise": engines.AbsentNoiseEngine,
    "concentrated-noise": engines.ConcentratedNoiseEngine,
    "forged-updates": engines.ForgedUpdatesEngine,
    "borrowed-updates": engines.BorrowedUpdatesEngine,
    "masked-updates": engines.MaskedUpdatesEngine,
    "replayed-updates": engines.ReplayedUpdatesEngine,
    "poisoned-updates": engines.PoisonedUpdatesEngine,
}


def build_command(cheat: str, donor_file: Path | None = None) -> list[str]:
    """Return the `ClusterOptions.commands` entry of a seller that runs `cheat`."""
    if cheat not in ENGINES_BY_CHEAT:
        raise ValueError(f"cheat must be one of {', '.join(ENGINES_BY_CHEAT)}, got {cheat!r}")
    options = ["--donor-file", str(donor_file.resolve())] if donor_file else []
    return ["-m", __name__, *options, cheat]


def main() -> None:
    """Run a node with the engine that the command line selects."""
    parser = argparse.ArgumentParser(description="Run a seller's node that cheats.")
    parser.add_argument("--donor-file", help="the table that borrowed-updates trains on")
    parser.add_argument("cheat", choices=ENGINES_BY_CHEAT)
    parser.add_argument("config", type=Path)
    arguments = parser.parse_args()
    if arguments.donor_file:
        os.environ[engines.DONOR_FILE_VARIABLE] = arguments.donor_file
    engine = ENGINES_BY_CHEAT[arguments.cheat]
    config = load_migrated_config(arguments.config)
    run_node(config, engine_name=f"{engine.__module__}:{engine.__name__}")


if __name__ == "__main__":
    main()
