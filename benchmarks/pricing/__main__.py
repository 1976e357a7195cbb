"""Prices, checks and delivered intervals for honest buyers, and the prices that cheats reach."""

import argparse
import functools
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.pricing.attacks import Attack
from benchmarks.pricing.trials import Purchase, measure_market
from calibration.corpus.catalogue import is_real
from lattice_exchange.valuation.types import Tariff

MAX_SURCHARGE = 1.25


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
    task_names = np.array([x.task_name for x in sold])
    task_medians = np.array([np.median(surcharges[task_names == x]) for x in set(task_names)])
    cells = [
        name,
        f"{sum(map(bool, defects.values()))} of {len(defects)}",
        f"{len(sold)} of {len(purchases)}",
        f"{np.median(surcharges):.2f}; {np.average(surcharges, weights=priced_gains):.2f}",
        f"{np.mean(surcharges > MAX_SURCHARGE):.0%}; {np.mean(task_medians > MAX_SURCHARGE):.0%}",
        f"{cents.sum() / Tariff().cents_per_point / margins.sum():.2f}",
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
    for key in dict.fromkeys((x.kind, x.metric) for x in purchases):
        groups[", ".join(key)] = [x for x in purchases if (x.kind, x.metric) == key]
    print(
        "| Honest buyers | Flagged tasks | Sold | Price over tariff: median; total "
        f"| Above {MAX_SURCHARGE}: offers; tasks' medians | Paid over delivered: total "
        "| Largest move by delisting | Priced over delivered | Net of one tuned model "
        "| Interval on new rows: coverage | Width | Bias |\n" + "| --- " * 12 + "|"
    )
    for name, group in groups.items():
        if any(x.valuation.lines for x in group):
            print(format_purchases(name, group))


def print_attacks(attacks_by_origin: dict[str, list[Attack]]) -> None:
    print("\n| Attack | Markets | Buyers | Share of the price | Of the margin | After a refit |")
    print("| --- " * 6 + "|")
    for origin, attacks in attacks_by_origin.items():
        for name in dict.fromkeys(attack.name for attack in attacks):
            shares = [attack[1:] for attack in attacks if attack.name == name]
            cells = " | ".join(f"{share:.0%}" for share in np.mean(shares, axis=0))
            print(f"| {name} | {origin} | {len(shares)} | {cells} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("markets", nargs="+")
    parser.add_argument("--corpus-directory", type=Path, required=True)
    parser.add_argument("--cache-directory", type=Path, required=True)
    parser.add_argument("--attacks", action="store_true", help="also craft tasks")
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
