"""Searches for sequences of purchases that reach a model for less than its direct price.

A buyer has made one honest purchase, or none, and wants another. It may first buy up to two other
mixes, for honest or crafted tasks, and have each refunded down to its reserve.
"""

import argparse
import itertools
import random
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.alternatives.credit_formulas import compute_line_price, compute_pooled_price
from benchmarks.cheating.price_attacks import PRICE_ATTACKS, BuyerData
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.valuation.pricing import credit
from lattice_exchange.valuation.types import TaskData, ValuationLine
from testing.cheating.fabrication import Records
from testing.in_process_market import InProcessMarket

PriceTable = dict[tuple[str, ...], tuple[ValuationLine, ...]]
"""One task's lines without credit, by the named sellers."""
Purchase = tuple[PriceTable, tuple[str, ...]]

FORMULAS = {
    "Pooled credit": compute_pooled_price,
    "Adopted": credit.compute_price,
    "Line by line": compute_line_price,
}
BEAM_WIDTH = 3


def read_records(path: Path) -> Records:
    with np.load(path) as arrays:
        return Records(arrays["features"].astype(np.float32), arrays["labels"].astype(np.int64))


def build_price_tables(
    directory: MarketDirectory, tasks_per_attack: int | None = 2
) -> tuple[list[PriceTable], list[PriceTable]]:
    """Quote every subset of the sellers, for honest tasks and then for crafted ones."""
    reference, seller_ids = read_records(directory.reference_path), directory.list_seller_ids()
    market = InProcessMarket(reference).add_sellers(
        **{key: read_records(directory.get_seller_path(key)) for key in seller_ids}
    )
    sizes = range(1, len(seller_ids) + 1)
    mixes = [mix for size in sizes for mix in itertools.combinations(seller_ids, size)]

    def build_table(task: TaskData) -> PriceTable:
        valuator = market.create_valuator(task)
        return {mix: market.request_quote(valuator, mix).lines for mix in mixes}

    honest, crafted, logistic = [], [], ModelSpec()
    for buyer_id in directory.list_buyer_ids()[:2]:
        train, validation = (
            read_records(directory.get_buyer_path(buyer_id, x)) for x in ("train", "validation")
        )
        honest += [
            TaskData(*train, *validation, model, metric)
            for model, metric in [
                (logistic, "accuracy"),
                (logistic, "auroc"),
                (ModelSpec("mlp", 64, 5.0), "accuracy"),
            ]
        ]
    data = BuyerData(train, validation, reference, logistic, np.random.default_rng(0))
    for craft_rows in PRICE_ATTACKS.values():
        crafted += [
            TaskData(*train, *rows, logistic)
            for rows in itertools.islice(craft_rows(data), tasks_per_attack)
        ]
    return list(map(build_table, honest)), list(map(build_table, crafted))


def list_purchases(tables: list[PriceTable]) -> list[Purchase]:
    return [
        (table, mix) for table in tables for mix, lines in table.items() if len(lines) == len(mix)
    ]


def price_lines(purchase: Purchase, credits: Counter[str]) -> tuple[ValuationLine, ...]:
    table, mix = purchase
    return credit.apply_credits(
        table[mix], credits, lambda ids: sum(x.list_cents for x in table[ids])
    )


def add_purchase(purchase: Purchase, credits: Counter[str]) -> Counter[str]:
    return credits + Counter({x.seller_id: x.amount_cents for x in price_lines(purchase, credits)})


def iterate_successors(purchases: list[Purchase], credits: Counter[str]) -> Iterator[Counter[str]]:
    for purchase in purchases:
        lines = price_lines(purchase, credits)
        for field_name in ("amount_cents", "reserve_cents"):
            if paid_cents := +Counter({x.seller_id: getattr(x, field_name) for x in lines}):
                yield credits + paid_cents


def measure_saving(purchases: list[Purchase], credits: Counter[str], target: Purchase) -> float:
    """Return the share of the list price of `target` that the best sequence saves."""

    def compute_total_cents(state: Counter[str]) -> int:
        return add_purchase(target, state).total()

    beam, totals = [credits], [compute_total_cents(credits)]
    for _ in range(2):
        states = (x for state in beam for x in iterate_successors(purchases, state))
        beam = sorted(states, key=compute_total_cents)[:BEAM_WIDTH]
        totals += map(compute_total_cents, beam[:1])
    return (totals[0] - min(totals)) / add_purchase(target, Counter()).total()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("market_directory", type=Path, help="with about five sellers")
    parser.add_argument("--pair-count", type=int, default=400)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    honest, crafted = map(
        list_purchases, build_price_tables(MarketDirectory(arguments.market_directory))
    )
    generator = random.Random(arguments.seed)
    pairs = [generator.sample(honest, 2) for _ in range(arguments.pair_count)]
    print(f"{len(honest)} honest and {len(crafted)} crafted purchases")
    print(
        "| Formula | Second purchase over its list price | Pairs that save over 5% "
        "| Mean saving | Largest | Largest without credit |\n" + "| --- " * 6 + "|"
    )
    for name, compute_price in FORMULAS.items():
        with patch.object(credit, "compute_price", compute_price):
            cases = [(add_purchase(first, Counter()), target) for first, target in pairs]
            paid_cents = sum(add_purchase(target, x).total() - x.total() for x, target in cases)
            list_cents = sum(add_purchase(target, Counter()).total() for _, target in cases)
            savings = np.array([measure_saving(honest + crafted, *case) for case in cases])
            first_saving = max(measure_saving(honest + crafted, Counter(), x) for x in honest)
        print(
            f"| {name} | {paid_cents / list_cents:.0%} | {np.mean(savings > 0.05):.1%} "
            f"| {savings.mean():.1%} | {savings.max():.0%} | {first_saving:.0%} |",
            flush=True,
        )


if __name__ == "__main__":
    main()
