"""Writes a workload's market as `runner.py` reads it: simulated evidence, and the buyers' rows."""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.load.markets.generation import MARKET_SPECS, WorkloadMarket, create_market
from benchmarks.load.markets.rows import concatenate_rows
from benchmarks.search.runner import convert_rows, load_context
from lattice_exchange.datasets.transform import fit_transform
from lattice_exchange.protocol.gateway.seller_messages import StoredCounts
from lattice_exchange.simulation.evidence import simulate_evidence
from lattice_exchange.simulation.market_directory import format_buyer_id, format_seller_id
from lattice_exchange.simulation.tables import build_table
from testing.caching import load_or_compute

_STORED_COUNT_DEVIATION = 30


def write_seller(market: WorkloadMarket, root: Path, index: int) -> None:
    """Write a sketch and pilots. In `diagnosis` they read one row a patient, beside all counts."""

    def simulate_seller():
        context, stored = load_context(root), None
        rows = concatenate_rows(list(market.iterate_seller_blocks(index)))
        if market.spec.name == "diagnosis":
            counts = np.bincount(rows.labels, minlength=context.class_count).tolist()
            stored = StoredCounts(tuple(counts), (_STORED_COUNT_DEVIATION,) * len(counts))
            rows = rows.select_rows(np.unique(rows.patients, return_index=True)[1])
        table = build_table(context.transform, rows.features, rows.labels.astype(int))
        random = np.random.default_rng(index)
        return *simulate_evidence(context, format_seller_id(index), table, random), stored

    load_or_compute(root / "evidence" / format_seller_id(index), simulate_seller)


def write_buyer(market: WorkloadMarket, root: Path, index: int) -> None:
    """Write the training, validation and test rows."""
    tables = *market.draw_buyer_rows(index), market.draw_test_rows(index)
    load_or_compute(root / "buyers" / format_buyer_id(index), lambda: [x[:2] for x in tables])


def main() -> None:
    """Write what the directory lacks."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=MARKET_SPECS)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--sellers", type=int, default=50)
    parser.add_argument("--seller-rows", type=int, nargs=2, default=(20_000, 200_000))
    parser.add_argument("--train-rows", type=int, nargs=2)
    parser.add_argument("--buyers", type=int, default=6)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()
    market = create_market(
        arguments.workload,
        seller_count=arguments.sellers,
        seller_rows=arguments.seller_rows,
        train_rows=arguments.train_rows or MARKET_SPECS[arguments.workload].train_rows,
        seed=arguments.seed,
    )
    root, reference = arguments.output, convert_rows(market.draw_reference_rows()[:2])
    class_count = int(reference[1].max()) + 1
    load_or_compute(
        root / "reference.pickle", lambda: (fit_transform(*reference), *reference, class_count)
    )
    with ProcessPoolExecutor(arguments.workers) as executor:
        for write, count in ((write_buyer, arguments.buyers), (write_seller, arguments.sellers)):
            list(executor.map(partial(write, market, root), range(count)))


if __name__ == "__main__":
    main()
