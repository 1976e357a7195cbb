"""How often an outcome audit fails an honest seller, and how often it catches each cheat."""

import argparse
import functools
import itertools
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from lattice_exchange.simulation.families import FAMILIES
from lattice_exchange.simulation.generation import MarketSpec
from testing.cheating.outcome_audits import VALIDATION_ROW_COUNTS, audit_market, format_report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache-directory", type=Path, required=True, help="keeps the pilots")
    parser.add_argument("--families", nargs="+", default=list(FAMILIES))
    parser.add_argument("--seeds", nargs="+", type=int, default=list(range(301, 306)))
    parser.add_argument("--seller-count", type=int, default=5)
    parser.add_argument("--min-seller-rows", type=int, default=20_000)
    parser.add_argument("--max-seller-rows", type=int, default=250_000)
    parser.add_argument("--worker-count", type=int, default=6)
    arguments = parser.parse_args()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    specs = [
        MarketSpec(
            family=family,
            seed=seed,
            seller_count=arguments.seller_count,
            min_seller_rows=arguments.min_seller_rows,
            max_seller_rows=arguments.max_seller_rows,
            validation_rows=max(VALIDATION_ROW_COUNTS),
        )
        for seed, family in itertools.product(arguments.seeds, arguments.families)
    ]
    run_market = functools.partial(audit_market, cache_directory=arguments.cache_directory)
    with ProcessPoolExecutor(arguments.worker_count, multiprocessing.get_context("spawn")) as pool:
        print(format_report(list(pool.map(run_market, specs))))


if __name__ == "__main__":
    main()
