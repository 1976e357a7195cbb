"""Prices, checks and delivered intervals for honest buyers, and the prices that cheats reach."""

import argparse
import functools
import itertools
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.cheating.price_attacks import PRICE_ATTACKS
from benchmarks.pricing.trials import (
    METRICS,
    MODELS,
    Attack,
    Purchase,
    measure_market,
)
from calibration.corpus.catalogue import is_real
from lattice_exchange.valuation.types import Tariff


def format_purchases(name: str, purchases: list[Purchase]) -> str:
    defects = {x.task_name: x.valuation.validation_defect for x in purchases}
    sold = [x for x in purchases if x.valuation.lines]
    cents, isolated_cents, priced_gains, gains, margins, lower, upper = np.transpose(
        [
            (
                v.price_cents,
                x.isolated_cents,
                v.priced_gain,
                x.test_gain,
                x.test_margin,
                *v.deliverable_interval,
            )
            for x, v in ((x, x.valuation) for x in sold)
        ]
    )
    surcharges = cents / np.round(Tariff().cents_per_point * priced_gains)
    cells = [
        name,
        f"{sum(map(bool, defects.values()))} of {len(defects)}",
        f"{len(sold)} of {len(purchases)}",
        f"{np.median(surcharges):.2f}; {np.mean(surcharges > 1):.1%}",
        f"{np.abs(isolated_cents / cents - 1).max():.0%}",
        f"{1 / np.median(margins / priced_gains):.2f}",
        f"{1 / np.median([x.tuned_margin for x in sold] / priced_gains):.2f}",
        f"{np.mean((lower <= gains) & (gains <= upper)):.0%}",
        f"{np.mean(upper - lower):.1f}",
        f"{np.mean((lower + upper) / 2 - gains):+.1f}",
    ]
    return f"| {' | '.join(cells)} |"


def print_purchases(purchases: list[Purchase]) -> None:
    groups = {
        "All": purchases,
        "Real": [x for x in purchases if is_real(x.task_name)],
        "Synthetic": [x for x in purchases if not is_real(x.task_name)],
        "500 rows": [x for x in purchases if x.is_small],
        "2,000 rows or more": [x for x in purchases if not x.is_small],
        "Searches": [x for x in purchases if x.is_search],
    }
    for model, metric in itertools.product(MODELS, METRICS):
        key = (model.kind, metric)
        groups[", ".join(key)] = [x for x in purchases if (x.kind, x.metric) == key]
    print(
        "| Honest buyers | Flagged tasks | Sold | Price over tariff: median; share above 1 "
        "| Largest move by delisting | Priced over delivered | Net of one tuned model "
        "| Interval on new rows: coverage | Width | Bias |\n" + "| --- " * 9 + "|"
    )
    for name, group in groups.items():
        if any(x.valuation.lines for x in group):
            print(format_purchases(name, group))


def print_attacks(attacks_by_origin: dict[str, list[Attack]]) -> None:
    print("\n| Attack | Markets | Buyers | Share of the price | Share of the margin |")
    print("| --- " * 5 + "|")
    for name, (origin, attacks) in itertools.product(PRICE_ATTACKS, attacks_by_origin.items()):
        if shares := [(x.price_share, x.margin_share) for x in attacks if x.name == name]:
            price_share, margin_share = np.mean(shares, axis=0)
            print(f"| {name} | {origin} | {len(shares)} | {price_share:.0%} | {margin_share:.0%} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("markets", nargs="+")
    parser.add_argument("--corpus-directory", type=Path, required=True)
    parser.add_argument("--cache-directory", type=Path, required=True)
    parser.add_argument("--attacks", action="store_true", help="also craft validation sets")
    parser.add_argument("--worker-count", type=int, default=4)
    arguments = parser.parse_args()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    purchases, attacks = [], {"real, logistic": [], "synthetic, MLP": []}
    with ProcessPoolExecutor(arguments.worker_count, multiprocessing.get_context("spawn")) as pool:
        results = pool.map(
            functools.partial(measure_market, arguments=arguments), arguments.markets
        )
        for name, result in zip(arguments.markets, results, strict=True):
            purchases += result[0]
            attacks["real, logistic" if is_real(name) else "synthetic, MLP"] += result[1]
    print_purchases(purchases)
    if arguments.attacks:
        print_attacks(attacks)


if __name__ == "__main__":
    main()
