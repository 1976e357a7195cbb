"""Simulate small markets, with each seller's evidence and the per-row outcome of real training.

Usage: python -m calibration.simulate OUTPUT_DIRECTORY --real FEATURES.npz

Outcomes do not depend on the estimator, so they are kept in `outcomes/` for later runs.
"""

import argparse
import functools
import pickle
import tempfile
from dataclasses import dataclass
from multiprocessing import Pool
from pathlib import Path

import numpy as np

from calibration.markets import (
    FIRST_SEED,
    LAST_SEED,
    CalibrationMarket,
    Request,
    draw_market,
    is_projected,
)
from calibration.outcomes import train_request
from lattice_exchange.datasets.transform import fit_transform, quantize_rows
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.simulation.evidence import simulate_evidence, simulate_sketch
from lattice_exchange.valuation.market.prior import MarketPrior, fit_market_prior
from lattice_exchange.valuation.pilots.coordinator import PilotResult
from lattice_exchange.valuation.statistics.context import MarketContext, build_context
from lattice_exchange.valuation.tasks.task import PreparedTask, prepare_task
from lattice_exchange.valuation.types import ReleasedSketch


@dataclass(frozen=True)
class SimulatedMarket:
    """What the exchange would know about one market, and the true outcome of each request."""

    family: str
    context: MarketContext
    prior: MarketPrior
    evidence: dict[str, tuple[ReleasedSketch, list[PilotResult]]]
    tasks: list[PreparedTask]
    requests: list[Request]
    outcomes: FloatArray


def simulate_market(seed: int, real_path: Path, outcome_path: Path) -> SimulatedMarket:
    """Simulate the market of `seed`."""
    market = draw_market(seed, real_path)
    if not outcome_path.exists():
        np.save(outcome_path, [train_request(market, request) for request in market.requests])
    transform = fit_transform(*market.reference, max_dimension=market.max_dimension)
    context = build_context(transform, *market.reference, market.class_count)
    random = np.random.default_rng([seed, 1])
    evidence = {
        seller_id: simulate_evidence(
            context, seller_id, (quantize_rows(transform.project_rows(features)), labels), random
        )
        for seller_id, (features, labels) in market.sellers.items()
    }
    prior = simulate_prior(seed, market, context, [sketch for sketch, _ in evidence.values()])
    tasks = [prepare_task(context, task) for task in market.tasks]
    return SimulatedMarket(
        market.family, context, prior, evidence, tasks, market.requests, np.load(outcome_path)
    )


def simulate_prior(
    seed: int, market: CalibrationMarket, context: MarketContext, sketches: list[ReleasedSketch]
) -> MarketPrior:
    """Fit the prior of a market that has too few sellers for one, these, or up to 40 more."""
    random = np.random.default_rng([seed, 2])
    further_count = 0 if is_projected(seed) else random.choice([-1, 0, 0, 8, 16, 20, 24, 40])
    if further_count < 0:
        return fit_market_prior(context, [])
    max_copy_count = random.choice([2, 4, 12])
    for _ in range(further_count):
        features, labels = market.draw_table(12_000)
        rows = quantize_rows(context.transform.project_rows(features))
        # Copies stand in for further rows: privacy noise far exceeds sampling noise at this size.
        indices = np.tile(np.arange(len(rows)), random.integers(2, max_copy_count + 1))
        table = (rows[indices], labels[indices])
        sketches = [*sketches, simulate_sketch(table, market.class_count, random)]
    return fit_market_prior(context, sketches)


def write_market(real_path: Path, output_directory: Path, seed: int) -> None:
    """Simulate one market into `output_directory`, unless it is already there."""
    path = output_directory / f"{seed}.pickle"
    if not path.exists():
        market = simulate_market(seed, real_path, output_directory / "outcomes" / f"{seed}.npy")
        with tempfile.NamedTemporaryFile(dir=output_directory, delete=False) as file:
            pickle.dump(market, file)
        Path(file.name).replace(path)


def main() -> None:
    """Run the command."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--real", type=Path, required=True)
    parser.add_argument("--count", type=int, default=LAST_SEED + 1 - FIRST_SEED)
    parser.add_argument("--processes", type=int)
    options = parser.parse_args()
    (options.output_directory / "outcomes").mkdir(parents=True, exist_ok=True)
    write = functools.partial(write_market, options.real, options.output_directory)
    with Pool(options.processes) as pool:
        pool.map(write, range(FIRST_SEED, FIRST_SEED + options.count), 1)


if __name__ == "__main__":
    # Imported by name, so that the pickled classes resolve outside this script.
    from calibration import simulate

    simulate.main()
