"""How far clinics' minimum prices limit crafted tasks, and how many honest sales they decline."""

import argparse
from pathlib import Path

import numpy as np

from benchmarks.pricing.credit_search import PriceTable, build_price_tables, list_purchases
from lattice_exchange.simulation.market_directory import MarketDirectory

MINIMUM_SHARES = (0.0, 0.25, 0.5, 0.75)
# The index of the honest task that the crafted ones imitate.
ATTACKED_TASK_INDEX = -3


def list_solo_prices(table: PriceTable) -> dict[str, int]:
    return {
        mix[0]: lines[0].list_cents for mix, lines in table.items() if len(mix) == len(lines) == 1
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("market_directory", type=Path, help="with about five sellers")
    honest, crafted = build_price_tables(
        MarketDirectory(parser.parse_args().market_directory), tasks_per_attack=None
    )
    prices = list_solo_prices(honest[ATTACKED_TASK_INDEX])
    offers = [table[mix] for table, mix in list_purchases(honest)]
    print(
        "| Minimum over the honest price | Cheat pays | Honest single sales declined "
        "| Honest mixes that lose a line |\n" + "| --- " * 4 + "|"
    )
    for share in MINIMUM_SHARES:
        cheapest = dict(prices)
        for key, cents in (item for table in crafted for item in list_solo_prices(table).items()):
            if key in prices and cents >= share * prices[key]:
                cheapest[key] = min(cheapest[key], cents)
        is_declined = np.array(
            [
                any(x.list_cents < share * prices.get(x.seller_id, 0) for x in lines)
                for lines in offers
            ]
        )
        is_mix = np.array([len(lines) > 1 for lines in offers])
        print(
            f"| {share:.0%} | {sum(cheapest.values()) / sum(prices.values()):.0%} "
            f"| {is_declined[~is_mix].mean():.0%} | {is_declined[is_mix].mean():.0%} |"
        )


if __name__ == "__main__":
    main()
