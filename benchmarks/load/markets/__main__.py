"""Writes the market directory of a workload, with each buyer's first task and its test rows."""

import argparse
from pathlib import Path

from benchmarks.load.markets.generation import MARKET_SPECS, create_market, write_market


def main() -> None:
    """Write the market that the command line describes. Omitted sizes are the full market's."""
    parser = argparse.ArgumentParser(prog="python -m benchmarks.load.markets", description=__doc__)
    add = parser.add_argument
    add("name", choices=MARKET_SPECS)
    add("--output", type=Path, required=True)
    add("--sellers", dest="seller_count", type=int)
    add("--buyers", dest="buyer_count", type=int)
    add("--seed", type=int)
    for option in ("--seller-rows", "--train-rows", "--validation-rows"):
        add(option, type=int, nargs=2, metavar=("MIN", "MAX"))
    fields = {name: value for name, value in vars(parser.parse_args()).items() if value is not None}
    output_directory = fields.pop("output")
    write_market(create_market(**fields), output_directory)


if __name__ == "__main__":
    main()
