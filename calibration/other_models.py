"""Compares simulated quotes for deeper MLPs and boosted trees with real training.

Usage: python -m calibration.other_models CORPUS CACHE

The corpus has no ground truth for these models, so it is computed here, with one seed, and cached.
"""

import zlib
from collections.abc import Sequence
from dataclasses import replace
from itertools import chain
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import typer

from calibration.corpus.market import CorpusMarket
from calibration.corpus.tasks import Training, list_tasks
from calibration.parallel import map_in_parallel
from calibration.simulate import MarketSimulation
from calibration.simulated_runs import get_releases
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.specs import BoostingSpec, Metric, ModelKind, ModelSpec
from lattice_exchange.simulation.evidence import build_simulated_market
from lattice_exchange.simulation.ground_truth import Scores, TrueGain, measure_scores
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.simulated_valuation import SimulatedValuator
from lattice_exchange.valuation.simulation.evidence import SellerReleases
from lattice_exchange.valuation.simulation.other_models import INTERVAL_FACTORS
from lattice_exchange.valuation.simulation.runs import TaskRows
from lattice_exchange.valuation.valuator import Valuator

MARKET_NAMES = (
    "blood-resnet18-cameras0",
    "boundary-cameras0",
    "cifar10-dinov2-cameras0",
    "dermatology-cameras0",
    "dermatology-tall0",
    "factors-cameras0",
    "factors-outliers0",
    "fashion-resnet18-cameras0",
    "gtsrb-resnet18-cameras1",
    "histogram-cameras0",
    "hypercube-shuffled0",
    "manifolds-noisy0",
    "mednist-resnet18-cameras0",
    "modes-cameras0",
    "modes-tall0",
    "parts-few_rows0",
    "plankton-dinov2-cameras1",
    "shells-cameras0",
    "spherical-cameras0",
    "teacher-cameras0",
    "tiny_imagenet-resnet18-noisy0",
    "trees-cameras0",
)

# These bound the time of one real training.
_MAX_MIX_VALUE_COUNT = 40_000_000
_MAX_MIX_ROW_COUNT = 400_000
_MAX_TREE_FEATURE_COUNT = 100_000
_LATER_LAYER_SIZES = ((64,), (128,), (64, 32), (128, 128))


def list_trainings(market: CorpusMarket) -> list[Training]:
    """Return a deeper MLP and boosted trees for two MLP tasks, on the largest affordable mix."""
    random, trainings = np.random.default_rng(zlib.crc32(market.name.encode())), []
    max_row_count = min(_MAX_MIX_ROW_COUNT, _MAX_MIX_VALUE_COUNT / market.width)
    max_iter = int(np.clip(_MAX_TREE_FEATURE_COUNT / market.width / market.class_count, 15, 100))
    for task in list_tasks(market):
        mlp = task.baseline.model
        sizes = {sum(len(market.sellers[x].labels) for x in mix): mix for mix in task.mixes}
        row_count = max((count for count in sizes if count <= max_row_count), default=0)
        if mlp.kind != "mlp" or task.baseline.class_groups or not row_count:
            continue
        layer_sizes = (mlp.hidden_units, *_LATER_LAYER_SIZES[random.integers(4)])
        boosting = BoostingSpec(0.1 if max_iter > 50 else 0.2, max_iter)
        models = [
            msgspec.structs.replace(mlp, hidden_layer_sizes=layer_sizes),
            ModelSpec("gradient_boosting", class_weight=mlp.class_weight, boosting=boosting),
        ]
        trainings += [replace(task.baseline, model=x, source_ids=sizes[row_count]) for x in models]
    return trainings[:4]


def get_true_scores(simulation: MarketSimulation, training: Training) -> Scores:
    """Return the validation scores of `training`."""
    buyer = simulation.market.buyers[training.buyer_id]

    def train_model() -> Scores:
        return measure_scores(
            buyer.train.load_rows(),
            buyer.validation.load_rows(),
            [table.load_rows() for table in training.list_sources(simulation.market)],
            training.model,
            seeds=(0,),
            operating_point=training.operating_point,
        )

    key = f"truth-{zlib.crc32(msgspec.json.encode(training)):08x}"
    return simulation.get_or_compute(key, train_model)


class Outcome(NamedTuple):
    """A simulated and a true gain, in points."""

    market_name: str
    kind: ModelKind
    metric: Metric
    true_gain: float
    predicted_gain: float
    gain_interval: tuple[float, float]
    nearest_fast_gain: float

    @property
    def required_factor(self) -> float:
        """The smallest value in `INTERVAL_FACTORS` whose interval would contain `true_gain`."""
        error = self.true_gain - self.predicted_gain
        margin = abs(self.gain_interval[int(error > 0)] - self.predicted_gain)
        return INTERVAL_FACTORS[self.kind] * abs(error) / max(margin, 1e-6)


def simulate_training(
    simulation: MarketSimulation, training: Training, metrics: Sequence[Metric]
) -> list[Outcome]:
    """Return the outcome of `training` for each of `metrics`."""
    context, nearest_model = simulation.context, training.model.get_nearest_fast_model()
    baseline = replace(training, source_ids=())
    evidence = {key: simulation.get_evidence(key) for key in training.source_ids}
    profiles = list(build_simulated_market(context, evidence).profiles.values())
    task = simulation.prepare_task(replace(baseline, model=nearest_model), "validation")
    truth = TrueGain(*(get_true_scores(simulation, x) for x in (baseline, training)))

    def load_releases(profile: SellerProfile) -> SellerReleases:
        return get_releases(simulation, profile.seller_id)

    data = simulation.build_task_data(baseline)
    task_rows, outcomes = TaskRows.from_task(context, data), []
    for metric in metrics:
        point = training.operating_point if metric == "sensitivity" else None
        scorer = Scorer.from_sorted_labels(task.scorer.labels, metric, point)
        score = float(np.mean([*map(scorer.compute_score, task.baseline_probabilities)]))
        valuator = Valuator(replace(task, scorer=scorer, baseline_score=score))
        simulator = SimulatedValuator(valuator, task_rows, data.model, load_releases)
        estimate = simulator.simulate_mix(profiles, lambda _: None)
        fast = valuator.session.estimate_mix(profiles, is_final=True).estimate
        outcomes.append(
            Outcome(
                simulation.name,
                training.model.kind,
                metric,
                truth.get_gain(metric),
                estimate.predicted_gain,
                estimate.gain_interval,
                fast.predicted_gain,
            )
        )
    return outcomes


def format_outcomes(outcomes: Sequence[Outcome]) -> str:
    """Return a table by model and metric. `held out` uses the factor of the other sources."""
    lines = [
        "| Model | Metric | Quotes | MAE | Bias | Nearest fast MAE | Coverage | Width "
        "| Required factor | Coverage, held out |",
        "| --- " * 10 + "|",
    ]
    for kind, metric in sorted({(x.kind, x.metric) for x in outcomes}):
        rows = [x for x in outcomes if (x.kind, x.metric) == (kind, metric)]
        errors = np.array([x.predicted_gain - x.true_gain for x in rows])
        factors = np.array([x.required_factor for x in rows])
        sources = np.array([x.market_name.partition("-")[0] for x in rows])
        held_out = [np.quantile(factors[sources != source], 0.9) for source in sources]
        lines.append(
            f"| {kind} | {metric} | {len(rows)} | {np.abs(errors).mean():.2f} "
            f"| {errors.mean():+.2f} "
            f"| {np.mean([abs(x.nearest_fast_gain - x.true_gain) for x in rows]):.2f} "
            f"| {np.mean(factors <= INTERVAL_FACTORS[kind]):.0%} "
            f"| {np.mean([np.ptp(x.gain_interval) for x in rows]):.1f} "
            f"| {np.quantile(factors, 0.9):.2f} | {np.mean(factors <= held_out):.0%} |"
        )
    return "\n".join(lines)


def main(corpus_directory: Path, cache_directory: Path, metric: Metric = "accuracy") -> None:
    """Print the errors, and the factors with which 90% of the intervals hold."""

    def simulate_market(name: str) -> list[Outcome]:
        simulation = MarketSimulation(corpus_directory, cache_directory, name)
        trainings = list_trainings(simulation.market)
        return [
            outcome for x in trainings for outcome in simulate_training(simulation, x, [metric])
        ]

    print(format_outcomes([*chain.from_iterable(map_in_parallel(simulate_market, MARKET_NAMES))]))


if __name__ == "__main__":
    typer.run(main)
