"""Simulate small markets, with each seller's evidence and the per-row outcome of real training.

Usage: python -m benchmarks.calibration.simulate OUTPUT_DIRECTORY --real FEATURES.npz
"""

import argparse
import pickle
import tempfile
from dataclasses import dataclass
from multiprocessing import Pool
from pathlib import Path

import numpy as np

from benchmarks.calibration.families import RandomFamily, draw_log_uniform
from lattice_exchange.datasets.transform import MAX_DIMENSION, fit_transform, quantize_rows
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation import sites
from lattice_exchange.simulation.evidence import simulate_evidence
from lattice_exchange.simulation.families import FAMILIES
from lattice_exchange.simulation.families.base import draw_normal
from lattice_exchange.simulation.ground_truth import LabelledRows
from lattice_exchange.valuation.context import MarketContext, build_context
from lattice_exchange.valuation.mix import BUYER_SHARES
from lattice_exchange.valuation.pilots import PilotResult
from lattice_exchange.valuation.task import PreparedTask, prepare_task, train_and_predict
from lattice_exchange.valuation.types import ReleasedSketch, TaskData

# The family of the market with seed i is entry i modulo the length.
FAMILY_CYCLE = (
    *("random", "dermatology", "real", "random", "teacher", "random"),
    *("real", "random", "spherical", "random", "dermatology", "random"),
)
FIRST_SEED = 12_000
# From this seed on, the buyer's rows are up-weighted, as under `optimized` weighting.
FIRST_WEIGHTED_SEED = 12_204
# From this seed on, the public transform drops columns, as it does for wide encoders.
FIRST_PROJECTED_SEED = 12_240
SELLER_COUNT = 5
BUYER_COUNT = 3
MIX_SIZES = (1, 1, 1, 2, 2, 4)


@dataclass(frozen=True)
class Outcome:
    """The validation probabilities of a model trained on one mix, rows sorted by label."""

    seller_ids: tuple[str, ...]
    probabilities: FloatArray
    buyer_share: float | None = None


@dataclass(frozen=True)
class SimulatedMarket:
    """What the exchange would know about one market, and what training really gives."""

    family: str
    context: MarketContext
    evidence: dict[str, tuple[ReleasedSketch, list[PilotResult]]]
    tasks: list[tuple[PreparedTask, list[Outcome]]]


MarketRows = tuple[LabelledRows, list[LabelledRows], list[tuple[LabelledRows, LabelledRows]]]


def draw_synthetic_rows(family_name: str, random: np.random.Generator) -> MarketRows:
    """Draw the reference set, the sellers' tables and the buyers' sets."""
    family = FAMILIES.get(family_name, RandomFamily)(random)
    scale = random.choice([0.25, 1, 1, 1, 3]) * min(1, 80 / family.width)
    sellers = [
        sites.draw_seller_site(family, random).sample_rows(
            int(draw_log_uniform(random, 12_000, 25_000 + 250_000 * scale)), random
        )
        for _ in range(SELLER_COUNT)
    ]
    buyers = [
        (site.sample_rows(_draw_train_size(random), random), site.sample_rows(2_500, random))
        for site in (sites.draw_buyer_site(family, random) for _ in range(BUYER_COUNT))
    ]
    reference_size = int(random.choice([2_000, 2_000, 4_000]))
    reference = sites.draw_reference_site(family, random).sample_rows(reference_size, random)
    return reference, sellers, buyers


def draw_real_rows(path: Path, random: np.random.Generator) -> MarketRows:
    """Cut a market from a file with `features`, `labels` and `site`, at a random width."""
    with np.load(path) as table:
        features = table["features"][:, : random.choice([32, 64, 128, 128])].astype(np.float32)
        labels, site_indices = table["labels"].astype(np.int64), table["site"]
    class_count = labels.max() + 1
    prior = random.permutation(np.arange(1, class_count + 1) ** -random.uniform(0, 1))
    is_free = np.ones(len(labels), dtype=bool)

    def draw_indices(count: int, class_weights: FloatArray) -> np.ndarray:
        site_weights = random.dirichlet(np.full(site_indices.max() + 1, random.uniform(0.15, 1.5)))
        weights = class_weights[labels] * (site_weights[site_indices] + 1e-6) * is_free
        count = min(count, np.count_nonzero(weights))
        return random.choice(len(labels), count, replace=False, p=weights / weights.sum())

    held = []
    for count in (2_000, *(2_500 + _draw_train_size(random) for _ in range(BUYER_COUNT))):
        indices = random.permutation(draw_indices(count, prior**0.5))
        is_free[indices] = False
        held.append((features[indices], labels[indices]))
    sellers = []
    for _ in range(SELLER_COUNT):
        shares = sites.draw_seller_class_probabilities(prior / prior.sum(), random)
        indices = draw_indices(int(draw_log_uniform(random, 4_000, 30_000)), shares)
        errors = sites.draw_seller_label_errors(shares, random)
        sellers.append((features[indices], errors.corrupt_labels(labels[indices], random)))
    buyers = [((x[2_500:], y[2_500:]), (x[:2_500], y[:2_500])) for x, y in held[1:]]
    return held[0], sellers, buyers


def widen_rows(market: MarketRows, random: np.random.Generator) -> MarketRows:
    """Pass narrow features through a wider random layer. Tables are cut, to bound the cost."""
    reference, sellers, buyers = market
    sellers = [(features[:50_000], labels[:50_000]) for features, labels in sellers]
    width = reference[0].shape[1]
    if width > 64 and random.random() < 0.7:
        return reference, sellers, buyers
    center, deviations = reference[0].mean(axis=0), reference[0].std(axis=0).mean()
    weights = draw_normal(random, width, int(random.choice([192, 384, 512])), scale=width**-0.5)
    bias, noise = random.uniform(0, 2.5), draw_log_uniform(random, 0.05, 0.5)

    def widen(rows: LabelledRows) -> LabelledRows:
        features = np.maximum((rows[0] - center) / deviations @ weights + bias, 0)
        return features + draw_normal(random, *features.shape, scale=noise), rows[1]

    return widen(reference), [*map(widen, sellers)], [(widen(a), widen(b)) for a, b in buyers]


def _draw_train_size(random: np.random.Generator) -> int:
    return int(draw_log_uniform(random, 250, 2_000))


def simulate_market(seed: int, real_path: Path) -> SimulatedMarket:
    """Simulate the market of `seed`."""
    random = np.random.default_rng(seed)
    family = FAMILY_CYCLE[seed % len(FAMILY_CYCLE)]
    reference, seller_rows, buyers = (
        draw_real_rows(real_path, random)
        if family == "real"
        else draw_synthetic_rows(family, random)
    )
    max_dimension = MAX_DIMENSION
    if seed >= FIRST_PROJECTED_SEED:
        reference, seller_rows, buyers = widen_rows((reference, seller_rows, buyers), random)
        max_dimension = min(int(reference[0].shape[1] / random.uniform(1.5, 4)), 128)
    class_count = int(max(labels.max() for _, labels in (reference, *seller_rows))) + 1
    context = build_context(
        fit_transform(*reference, max_dimension=max_dimension), *reference, class_count
    )
    sellers = {f"s{index}": rows for index, rows in enumerate(seller_rows)}
    evidence = {
        seller_id: simulate_evidence(
            seller_id, (quantize_rows(context.transform.project_rows(x)), y), class_count, random
        )
        for seller_id, (x, y) in sellers.items()
    }
    tasks = []
    for train, validation in buyers:
        hidden_units = int(random.choice([24, 48, 64, 64, 128, 128, 128, 256]))
        for kind in ("mlp", "logistic_regression"):
            model = ModelSpec(kind, hidden_units, draw_log_uniform(random, 0.2, 30))
            task = TaskData(*train, *validation, model)
            mix_sizes = MIX_SIZES if kind == "mlp" else MIX_SIZES[1:4]
            outcomes = _train(
                task, sellers, mix_sizes, FIRST_WEIGHTED_SEED <= seed < FIRST_PROJECTED_SEED, random
            )
            tasks.append((prepare_task(context, task), outcomes))
    return SimulatedMarket(family, context, evidence, tasks)


def _train(
    task: TaskData,
    sellers: dict[str, LabelledRows],
    mix_sizes: tuple[int, ...],
    is_weighted: bool,
    random: np.random.Generator,
) -> list[Outcome]:
    center, deviations = task.train_features.mean(axis=0), task.train_features.std(axis=0)
    deviations[deviations == 0] = 1
    validation = task.validation_features[np.argsort(task.validation_labels, kind="stable")]
    class_count = max(int(labels.max()) for _, labels in sellers.values()) + 1
    seller_ids = random.permutation(sorted(sellers)).tolist()
    outcomes = []
    for index, size in enumerate(mix_sizes):
        mix = tuple(np.roll(seller_ids, -index)[:size].tolist())
        sources = [(task.train_features, task.train_labels), *(sellers[key] for key in mix)]
        buyer_share, row_weights = None, None
        if is_weighted:
            buyer_share = float(random.choice(BUYER_SHARES))
            counts = np.array([len(task.train_labels), sum(len(y) for _, y in sources[1:])])
            weights = np.array([buyer_share, 1 - buyer_share]) * counts.sum() / counts
            row_weights = np.repeat(weights, counts).astype(np.float32)
        probabilities = train_and_predict(
            task.model,
            (np.concatenate([x for x, _ in sources]) - center) / deviations,
            np.concatenate([y for _, y in sources]),
            (validation - center) / deviations,
            class_count=max(
                class_count, task.validation_labels.max() + 1, task.train_labels.max() + 1
            ),
            seed_count=1,
            row_weights=row_weights,
        )
        outcomes.append(Outcome(mix, probabilities[0], buyer_share))
    return outcomes


def write_market(arguments: tuple[int, Path, Path]) -> None:
    """Simulate one market into the output directory, unless it is already there."""
    seed, real_path, output_directory = arguments
    path = output_directory / f"{seed}.pickle"
    if not path.exists():
        market = simulate_market(seed, real_path)
        with tempfile.NamedTemporaryFile(dir=output_directory, delete=False) as file:
            pickle.dump(market, file)
        Path(file.name).replace(path)


def main() -> None:
    """Run the command."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--real", type=Path, required=True)
    parser.add_argument("--count", type=int, default=288)
    parser.add_argument("--processes", type=int)
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    seeds = range(FIRST_SEED, FIRST_SEED + options.count)
    with Pool(options.processes) as pool:
        pool.map(
            write_market, [(seed, options.real, options.output_directory) for seed in seeds], 1
        )


if __name__ == "__main__":
    # Imported by name, so that the pickled classes resolve outside this script.
    from benchmarks.calibration import simulate

    simulate.main()
