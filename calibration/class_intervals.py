"""Fit or score the intervals of the classes' pooled gains, on synthetic markets."""

import random
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pandas as pd
import typer
from scipy.optimize import minimize
from threadpoolctl import threadpool_limits

from calibration.corpus import catalogue
from calibration.corpus.tasks import list_tasks
from calibration.parallel import map_in_parallel
from calibration.simulate import MarketSimulation
from lattice_exchange.simulation.ground_truth import measure_true_gain
from lattice_exchange.valuation.estimation import class_intervals
from testing.caching import load_or_compute
from testing.in_process_market import InProcessMarket

# Of a seller's table, times a tenth of its classes. Real training on larger ones takes minutes.
MAX_VALUE_COUNT = 2e7
TAIL_PROBABILITY = 0.05


def iterate_classes(simulation: MarketSimulation) -> Iterator[dict[str, object]]:
    """Quote the smallest seller and the next two for three tasks, and really train on them."""
    corpus = simulation.market
    seller_ids = sorted(corpus.sellers, key=lambda key: len(corpus.sellers[key].labels))[:3]
    value_count = corpus.width * len(corpus.sellers[seller_ids[-1]].labels)
    if value_count * max(1, corpus.class_count / 10) > MAX_VALUE_COUNT:
        return
    tables = {key: corpus.sellers[key].load_rows() for key in seller_ids}
    market = InProcessMarket(corpus.reference.load_rows()).add_sellers(**tables)
    seller_ids = [key for key in seller_ids if key in market.snapshot.profiles]
    tasks = [x for x in list_tasks(corpus) if not (x.baseline.class_groups or x.buyer_share)]
    for task in tasks[:2] + tasks[-2:-1]:
        data = simulation.build_task_data(task.baseline)
        valuator = market.create_valuator(data)
        for mix_ids in filter(None, (seller_ids[:1], seller_ids[1:])):
            profiles = [market.snapshot.profiles[key] for key in mix_ids]
            estimate, mix = valuator.estimate_breakdown(profiles)
            shares = class_intervals.estimate_unlisted_shares(valuator.session.task, mix)
            truth = measure_true_gain(
                (data.train_features, data.train_labels),
                (data.validation_features, data.validation_labels),
                [tables[key] for key in mix_ids],
                data.model,
            )
            breakdown = valuator.breakdown
            gains = breakdown.measure_pooled_gains(estimate)
            for index, (_, key, rows) in enumerate(breakdown.scorer.subsets):
                true_gain = truth.combined.class_recalls[key] - truth.baseline.class_recalls[key]
                yield {
                    "market": simulation.name,
                    "baseline": breakdown.baseline_row_means[index],
                    "gain": gains[index],
                    "row_count": len(rows),
                    "unlisted_share": shares[key],
                    "true_gain": true_gain,
                }


def compute_ends(table: pd.DataFrame, weights: np.ndarray) -> np.ndarray:
    columns = table[["baseline", "gain", "row_count", "unlisted_share"]].to_numpy(float).T
    terms = class_intervals.compute_error_terms(*columns)
    return class_intervals.compute_interval_ends(*columns[:2], terms, weights.reshape(2, -1))


def fit_weights(table: pd.DataFrame) -> np.ndarray:
    """Minimize the pinball loss of both ends. A market counts as the root of its class count."""
    row_weights = table.groupby("market").gain.transform("size").to_numpy() ** -0.5

    def compute_loss(weights: np.ndarray) -> float:
        misses = (table.true_gain.to_numpy() - compute_ends(table, weights)) * [[-1], [1]]
        return float((np.maximum(misses, 0) - TAIL_PROBABILITY * misses).sum(0) @ row_weights)

    start = np.full(class_intervals.TERM_WEIGHTS.size, 0.3)
    return np.abs(minimize(compute_loss, start, method="Powell").x).reshape(2, -1)


def report_intervals(cache_directory: Path, held_out: bool = False, per_layout: int = 3) -> None:
    """Print the shipped intervals' coverage by layout and, unless --held-out, refitted weights."""

    def describe_market(name: str) -> list[dict[str, object]]:
        simulation = MarketSimulation(cache_directory, cache_directory, name)
        path = cache_directory / "class-gains" / f"{name}.pickle"
        return load_or_compute(path, lambda: list(iterate_classes(simulation)))

    names = catalogue.list_held_out_names() if held_out else catalogue.list_market_names()
    names = pd.Series([name for name in names if not catalogue.is_real(name)])
    names = names.iloc[random.Random(0).sample(range(len(names)), len(names))]
    names = list(names.groupby(names.map(catalogue.get_layout)).head(per_layout))
    table = pd.DataFrame(row for rows in map_in_parallel(describe_market, names) for row in rows)
    lower, upper = compute_ends(table, class_intervals.TERM_WEIGHTS)
    table["width"] = np.ceil(upper) - np.floor(lower)
    table["coverage"] = table.true_gain.between(np.floor(lower), np.ceil(upper))
    table["has_point"] = table.width <= class_intervals.MAX_INFORMATIVE_WIDTH
    table["error"] = (table.true_gain - table.gain).abs()
    table["point_error"] = table.error.where(table.has_point)
    figures = table[["coverage", "width", "error", "has_point", "point_error"]]
    print(figures.groupby(table.market.map(catalogue.get_layout)).mean().round(2).to_string())
    print(f"{table.market.nunique()} markets, {len(table)} classes:", figures.mean().to_dict())
    print("Largest errors:", figures[["error", "point_error"]].quantile([0.99, 1]).to_dict())
    if not held_out:
        print("TERM_WEIGHTS:", fit_weights(table).round(2).tolist())


if __name__ == "__main__":
    with threadpool_limits(1):
        typer.run(report_intervals)
