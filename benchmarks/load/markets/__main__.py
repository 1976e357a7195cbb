"""Writes the market directory of a workload, with each buyer's first task and its test rows."""

import argparse
from pathlib import Path

from benchmarks.load.markets.generation import MARKET_SPECS, MarketSpec, create_market, write_market


def add_size_options(parser: argparse.ArgumentParser) -> None:
    """Add the options that replace fields of a `MarketSpec`."""
    parser.add_argument("--sellers", dest="seller_count", type=int)
    parser.add_argument("--buyers", dest="buyer_count", type=int)
    parser.add_argument("--seed", type=int)
    for option in ("--seller-rows", "--train-rows", "--validation-rows"):
        parser.add_argument(option, type=int, nargs=2, metavar=("MIN", "MAX"))


def get_size_fields(arguments: argparse.Namespace) -> dict:
    """Return the fields of `MarketSpec` that the command line sets."""
    fields = {name: getattr(arguments, name, None) for name in MarketSpec.__dataclass_fields__}
    return {name: value for name, value in fields.items() if value is not None}


def main() -> None:
    """Write the market that the command line describes. Omitted sizes are the full market's."""
    parser = argparse.ArgumentParser(prog="python -m benchmarks.load.markets", description=__doc__)
    parser.add_argument("name", choices=MARKET_SPECS)
    parser.add_argument("--output", type=Path, required=True)
    add_size_options(parser)
    arguments = parser.parse_args()
    write_market(create_market(**get_size_fields(arguments)), arguments.output)


if __name__ == "__main__":
    main()
