"""Writes the benchmark's market, with 64 features or with 768."""

import argparse
from dataclasses import replace
from pathlib import Path

import numpy as np

from benchmarks.load.markets.wide import WideFamily
from benchmarks.load.workload import KEPT_ROW_SHARE
from lattice_exchange.simulation.families import FAMILIES
from lattice_exchange.simulation.generation import MarketSpec, generate_market

_WIDE_FAMILY = "wide_dermatology"
_WIDE_TRAINING_ROW_COUNTS = (2_000, 20_000)
_DEFAULT_MAX_ROW_COUNTS = {64: 2_000_000, 768: 500_000}
# The workloads upload tens of MB a second, which would delay payments in the store.
UPLOAD_BUDGET_SETTINGS = {"store_upload_bytes_per_second": 2 * 2**20}


def set_wide_sizes(spec: MarketSpec) -> MarketSpec:
    """Give the sellers Pareto sizes over their whole range, and the buyers large training sets."""
    positions = np.log(np.arange(1, spec.seller_count + 1)) / np.log(max(2, spec.seller_count))
    row_counts = spec.max_seller_rows * (spec.min_seller_rows / spec.max_seller_rows) ** positions
    np.random.default_rng(spec.seed).shuffle(row_counts)
    min_count, max_count = (round(count / KEPT_ROW_SHARE) for count in _WIDE_TRAINING_ROW_COUNTS)
    return replace(
        spec,
        seller_row_counts=tuple(map(round, row_counts)),
        min_train_rows=min_count,
        max_train_rows=max_count,
    )


def build_market_spec(feature_count: int, **fields) -> MarketSpec:
    """Return the market of 64 or 768 features with the given `fields` of `MarketSpec`."""
    if feature_count == 64:
        return MarketSpec(**fields)
    FAMILIES[_WIDE_FAMILY] = WideFamily
    return set_wide_sizes(MarketSpec(family=_WIDE_FAMILY, **fields))


def main() -> None:
    """Generate the market that the command line describes."""
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--output", type=Path, required=True)
    add("--features", type=int, choices=(64, 768), default=64)
    add("--sellers", type=int, default=400)
    add("--buyers", type=int, default=60)
    add("--min-rows", type=int, default=20_000)
    add("--max-rows", type=int, help=f"default, by features: {_DEFAULT_MAX_ROW_COUNTS}")
    add("--seed", type=int, default=0)
    arguments = parser.parse_args()
    spec = build_market_spec(
        arguments.features,
        seed=arguments.seed,
        seller_count=arguments.sellers,
        buyer_count=arguments.buyers,
        min_seller_rows=arguments.min_rows,
        max_seller_rows=arguments.max_rows or _DEFAULT_MAX_ROW_COUNTS[arguments.features],
    )
    generate_market(arguments.output, spec)


if __name__ == "__main__":
    main()
