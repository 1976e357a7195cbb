"""The delivered model's margin over the free alternative, beside that of tuned pooled training.

All scores are on test rows that no party used. The free alternative and pooled training are the
corpus's ground truth: scikit-learn, with the penalty and class weights tuned on validation rows.
"""

import argparse
import functools
import itertools
import multiprocessing
import os
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np

from calibration.corpus.catalogue import get_source, is_real
from calibration.corpus.tasks import list_tasks
from calibration.corpus.truth import TrueScores
from calibration.purchases import PurchaseSimulation
from calibration.simulate import MarketSimulation
from lattice_exchange.protocol.specs import Metric

METRICS: tuple[Metric, ...] = ("accuracy", "balanced_accuracy")
LARGE_BUYER_ROW_COUNT = 10_000


class Margins(NamedTuple):
    """Points over the free alternative, for one task and one mix."""

    market_name: str
    case: str
    column: str
    delivered: float
    pooled: float


def measure_market(name: str, arguments: argparse.Namespace) -> list[Margins]:
    """Deliver every mix of the market for which tuned pooled training is known."""
    simulation = MarketSimulation(arguments.corpus_directory, arguments.cache_directory, name)
    market, truth, margins = simulation.market, TrueScores(), []
    tasks = [task for task in list_tasks(market) if task.tuned_mixes]
    purchases = PurchaseSimulation(simulation, itertools.chain(*tasks[0].tuned_mixes))
    for task, metric in itertools.product(tasks, METRICS):
        buyer = market.buyers[task.baseline.buyer_id]
        simulated = purchases.create_task(buyer, task.baseline.model, metric)
        for mix in task.tuned_mixes:
            score = simulated.score_purchase([x for x in mix if x in purchases.market.profiles])
            free, pooled = (truth.get_tuned_score(market, task, x, metric) for x in ((), mix))
            case = "one large seller" if len(mix) == 1 else "four small sellers"
            if len(buyer.train.labels) >= LARGE_BUYER_ROW_COUNT:
                case = "large buyer"
            column = f"{'MLP' if task.baseline.model.kind == 'mlp' else 'Logistic'}, {metric}"
            margins.append(Margins(name, case, column, score - free, pooled - free))
    return margins


def format_ratio(margins: list[Margins]) -> str:
    """A buyer with the sellers' rows would keep the free model where pooling harms."""
    delivered = np.mean([margin.delivered for margin in margins])
    pooled = np.mean([max(margin.pooled, 0) for margin in margins])
    ratio = f" = {delivered / pooled:.2f}" if pooled > 0 else ""
    return f"{delivered:.1f} / {pooled:.1f}{ratio}"


def format_report(margins: list[Margins]) -> str:
    """Return the mean margins of each source's large seller, and of each case over all sources."""
    rows: dict[str, dict[str, list[Margins]]] = defaultdict(lambda: defaultdict(list))
    for margin in margins:
        origin = "All real" if is_real(margin.market_name) else "All synthetic"
        rows[f"{origin}, {margin.case}"][margin.column].append(margin)
        if margin.case == "one large seller":
            rows[get_source(margin.market_name)][margin.column].append(margin)
    columns = sorted({margin.column for margin in margins})
    lines = [f"| Delivered / pooled | {' | '.join(columns)} |", "| --- " * (len(columns) + 1) + "|"]
    for name, row in sorted(rows.items()):
        lines.append(f"| {name} | {' | '.join(format_ratio(row[key]) for key in columns)} |")
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("markets", nargs="+")
    parser.add_argument("--corpus-directory", type=Path, required=True)
    parser.add_argument("--cache-directory", type=Path, required=True)
    parser.add_argument("--worker-count", type=int, default=6)
    arguments = parser.parse_args()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    run_market = functools.partial(measure_market, arguments=arguments)
    with ProcessPoolExecutor(arguments.worker_count, multiprocessing.get_context("spawn")) as pool:
        margins = [x for market in pool.map(run_market, arguments.markets) for x in market]
    print(format_report(margins))


if __name__ == "__main__":
    main()
