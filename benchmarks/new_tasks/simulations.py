"""Times simulated estimates in one process, and compares them with training on the real tables.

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

import numpy as np
from measurement import build_market_context, read_rows

from lattice_exchange.privacy.cost_division import divide_generation_budget
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation import evidence
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.simulation.evidence import SellerReleases
from lattice_exchange.valuation.simulation.generator import TableGenerator
from lattice_exchange.valuation.simulation.runs import TaskRows
from lattice_exchange.valuation.simulation.simulator import simulate_mix
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.tasks.baseline import build_free_rows, train_baseline
from lattice_exchange.valuation.tasks.scaler import Scaler
from lattice_exchange.valuation.tasks.standardized_task import standardize_task
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import TaskData
from lattice_exchange.valuation.valuator import Valuator

_MIX_SIZES = (1, 2, 4)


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


def main() -> None:
    """Simulate three mixes for each buyer and model kind."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("market", type=Path)
    parser.add_argument("--metric", default="accuracy")
    parser.add_argument("--class-weight", choices=["balanced"])
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    context, paths = (
        build_market_context(arguments.market),
        sorted(arguments.market.glob("sellers/*.npz")),
    )
    stored = {
        path.stem: load_or_compute(
            path.with_suffix(".pickle"), partial(release_evidence, context, path)
        )
        for path in paths
    }
    market = evidence.build_simulated_market(context, {x: y[0] for x, y in stored.items()})
    releases = {x: SellerReleases(y[0], (z,) if z else ()) for x, (y, z) in stored.items()}
    for kind, l2_penalty in (("logistic_regression", 1.0), ("mlp", 5.0)):
        model = ModelSpec(kind, l2_penalty=l2_penalty, class_weight=arguments.class_weight)
        rng, results, setup_seconds = np.random.default_rng(0), [], []
        for buyer in sorted(arguments.market.glob("buyers/*")):
            tables = (read_rows(buyer / f"{name}.npz") for name in ("train", "validation"))
            arrays = (array for x, y in tables for array in (x.astype(np.float32), y))
            data = TaskData(*arrays, model, arguments.metric)
            session, started_at = Valuator(prepare_task(context, data)).session, time.process_time()
            rows = TaskRows.from_task(context, data)
            setup_seconds.append(time.process_time() - started_at)
            for size in _MIX_SIZES:
                mix = [paths[index] for index in sorted(rng.permutation(len(paths))[:size])]
                name = "-".join([kind, *(path.stem for path in mix)])
                true_score = load_or_compute(
                    buyer / name, partial(train_on_tables, context, data, mix)
                )
                profiles = [market.profiles[path.stem] for path in mix]
                simulate = partial(
                    simulate_mix, rows, model, session, profiles, seed=arguments.seed
                )
                session.estimate_mix(profiles, is_final=True)
                started_at = time.process_time()
                estimate = simulate(TableGenerator(rows.public, lambda x: releases[x.seller_id]))
                error = session.task.baseline_score + estimate.predicted_gain - true_score
                results.append((time.process_time() - started_at, error, abs(error)))
        seconds, bias, mean_error = np.mean(results, axis=0)
        print(
            f"{kind}: {seconds:.2f} s, and {np.mean(setup_seconds):.2f} s for each task;", end=" "
        )
        print(f"bias {bias:+.2f}, MAE {mean_error:.2f};", np.round(results, 1)[:, 1], flush=True)


if __name__ == "__main__":
    main()
