"""Times simulated quotes in one process, and compares them with training on the real tables.

Any release's interpreter runs it, as for `measurement.py`. The first run stores the evidence and
the true scores in the market directory, and later runs share them.
"""

import argparse
import pickle
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from measurement import build_market_context, read_rows

from lattice_exchange.privacy.cost_division import divide_generation_budget
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation import evidence
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.market.market import Market
from lattice_exchange.valuation.simulated_valuation import SimulatedValuator
from lattice_exchange.valuation.simulation.evidence import SellerReleases
from lattice_exchange.valuation.simulation.runs import TaskRows
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.tasks.baseline import build_free_rows, train_baseline
from lattice_exchange.valuation.tasks.scaler import Scaler
from lattice_exchange.valuation.tasks.standardized_task import standardize_task
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import TaskData, Valuation
from lattice_exchange.valuation.valuator import Valuator

# Named and sold sellers. As in the workloads, half of the quotes sell only some.
_SELLER_COUNTS = ((1, 1), (2, 2), (3, 1), (4, 3))


def load_or_compute(path: Path, compute_value: Callable[[], object]):
    """Return the value that `path` stores. `testing` is not importable in an installed release."""
    if not path.exists():
        path.write_bytes(pickle.dumps(compute_value()))
    return pickle.loads(path.read_bytes())


def release_evidence(context: MarketContext, path: Path) -> tuple:
    """Return a seller's sketch and pilots, and its mixture."""
    table, rng = build_table(context.transform, *read_rows(path)), np.random.default_rng(0)
    rho = evidence.PILOT_RHO * divide_generation_budget(len(table[1]), 1.0).mixture
    released = evidence.simulate_evidence(context, path.stem, table, rng)
    return released, evidence.simulate_mixture(context, table, rho, rng)


def train_on_tables(context: MarketContext, data: TaskData, paths: list[Path]) -> float:
    """Return the score of the buyer's model on its rows and those at `paths`."""
    tables = [(data.train_features, data.train_labels), *map(read_rows, paths)]
    features, labels = map(np.concatenate, zip(*tables, strict=True))
    scaler, task = Scaler.from_features(data.train_features), standardize_task(context, data)
    scores = scaler.standardize_features(features)
    task = replace(task, features=scores, labels=labels)
    return train_baseline(build_free_rows(task, {})[True], data.model, seed=0).score


def load_market(context: MarketContext, paths: list[Path]) -> tuple[Market, dict]:
    """Return the market of the sellers at `paths`, and their `SellerReleases` by ID."""
    stored = {
        x.stem: load_or_compute(x.with_suffix(".pickle"), partial(release_evidence, context, x))
        for x in paths
    }
    market = evidence.build_simulated_market(context, {x: y[0] for x, y in stored.items()})
    return market, {x: SellerReleases(y[0], (z,) if z else ()) for x, (y, z) in stored.items()}


def measure_quotes(directory: Path, model: ModelSpec, metric: str) -> None:
    """Print the mean CPU time of a quote, and the errors of its two gains."""
    context, paths = build_market_context(directory), sorted(directory.glob("sellers/*.npz"))
    (market, releases), rng = load_market(context, paths), np.random.default_rng(0)
    setup_seconds, quote_seconds, errors = [], [], []
    for buyer in sorted(directory.glob("buyers/*")):
        tables = (read_rows(buyer / f"{name}.npz") for name in ("train", "validation"))
        data = TaskData(*(z for x, y in tables for z in (x.astype(np.float32), y)), model, metric)
        valuator, started_at = Valuator(prepare_task(context, data)), time.process_time()
        rows, baseline = TaskRows.from_task(context, data), valuator.session.task.baseline_score
        setup_seconds.append(time.process_time() - started_at)
        for named_count, sold_count in _SELLER_COUNTS:
            named = [paths[index] for index in sorted(rng.permutation(len(paths))[:named_count])]
            mixes = [[market.profiles[x.stem] for x in named[:y]] for y in (None, sold_count)]
            for profiles in mixes:
                valuator.session.estimate_mix(profiles, is_final=True)
            lines = tuple(SimpleNamespace(seller_id=x.seller_id) for x in mixes[1])
            simulator = SimulatedValuator(valuator, rows, model, lambda x: releases[x.seller_id])
            valuation, started_at = Valuation(baseline, 0.0, None, lines=lines), time.process_time()
            valuation = simulator.simulate_valuation(valuation, mixes[0], lambda _: None)
            quote_seconds.append(time.process_time() - started_at)
            gains = {named_count: valuation.predicted_gain, sold_count: valuation.offered_gain}
            for count, gain in gains.items():
                path = buyer / "-".join([model.kind, *(x.stem for x in named[:count])])
                score = load_or_compute(
                    path, partial(train_on_tables, context, data, named[:count])
                )
                errors.append(baseline + gain - score)
    print(f"{model.kind}: {np.mean(quote_seconds):.2f} s a quote,", end=" ")
    print(f"{np.mean(setup_seconds):.2f} s a task; bias {np.mean(errors):+.2f},", end=" ")
    print(f"MAE {np.mean(np.abs(errors)):.2f};", np.round(errors, 1).tolist(), flush=True)


def main() -> None:
    """Measure both model kinds."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("market", type=Path)
    parser.add_argument("--metric", default="accuracy")
    parser.add_argument("--class-weight", choices=["balanced"])
    arguments = parser.parse_args()
    for kind, l2_penalty in (("logistic_regression", 1.0), ("mlp", 5.0)):
        model = ModelSpec(kind, l2_penalty=l2_penalty, class_weight=arguments.class_weight)
        measure_quotes(arguments.market, model, arguments.metric)


if __name__ == "__main__":
    main()
