"""What the cheats that segments permit earn, over an honest twin with the same real records."""

import argparse

import joblib
import numpy as np

from lattice_exchange.simulation.generation import MarketSpec
from testing.changing_tables.cheats import STRATEGIES, run_trial
from testing.cheating.summaries import compute_ratio_interval


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(911, 923))
    parser.add_argument("--real-row-count", type=int, default=20_000)
    parser.add_argument("--process-count", type=int, default=4)
    arguments = parser.parse_args()
    specs = [
        MarketSpec(seed=seed, seller_count=4, max_seller_rows=40_000, buyer_count=4)
        for seed in arguments.seeds
    ]
    trials = joblib.Parallel(arguments.process_count)(
        joblib.delayed(run_trial)(spec, arguments.real_row_count, STRATEGIES) for spec in specs
    )
    twin_cents, *earnings = np.transpose(trials)
    print(f"The twin earns {twin_cents.mean():,.0f} cents a quote.")
    print("| Strategy | Earnings over the twin's | 95% interval |\n" + "| --- " * 3 + "|")
    for name, cents in zip(STRATEGIES, earnings, strict=True):
        lower, upper = compute_ratio_interval(cents, twin_cents)
        print(f"| {name} | {cents.sum() / twin_cents.sum():.2f} | {lower:.2f} to {upper:.2f} |")


if __name__ == "__main__":
    main()
