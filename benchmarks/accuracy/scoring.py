"""Collects every method's predictions for one market, beside the true gains."""

import sys
import tempfile
from collections import defaultdict
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple, get_args

import numpy as np

from calibration.corpus.catalogue import load_market
from calibration.corpus.market import CorpusMarket
from lattice_exchange.protocol.specs import EstimateKind
from testing.accuracy.error_statistics import Estimate
from testing.accuracy.evaluation import RANKING_CONDITION, MarketEvaluation
from testing.accuracy.projektor import FORMS
from testing.accuracy.records import BenchmarkTask, read_run
from testing.accuracy.runs import ResultDirectory, run_cluster, run_projektor
from testing.accuracy.workload import build_scored_tasks

ESTIMATE_LABELS: tuple[EstimateKind, ...] = get_args(EstimateKind)
RELEASE_LABEL, RANKING_LABEL, CONSTANT_LABEL = "release", "ranking", "constant"
PROJEKTOR_LABELS = tuple(f"projektor {form}" for form in FORMS)


class MarketScores(NamedTuple):
    """Each method's `estimates` by its label, and the `failures` of all clusters' requests."""

    estimates: dict[str, list[Estimate]]
    failures: list[str]


@dataclass(frozen=True)
class Scoring:
    """The options of one scoring. Runs that `results` already has are not repeated.

    Attributes:
        release_python: The interpreter of an earlier release, which gets a cluster of its own.
        cluster_directory: Keeps the state of the cluster that both estimates share.
    """

    results: ResultDirectory
    release_python: Path | None
    cluster_directory: Path | None
    worker_count: int

    def score_market(self, name: str) -> MarketScores:
        """Run every method on the market `name`, and train the mixes without a true score."""
        market = load_market(self.results.corpus_directory, name)
        tasks, labels = build_scored_tasks(market), list[str](ESTIMATE_LABELS)
        with tempfile.TemporaryDirectory() as temporary_directory:
            directory = self.cluster_directory or Path(temporary_directory)
            for label in ESTIMATE_LABELS:
                self.collect_run(market, label, Path(sys.executable), directory, estimate=label)
        if self.release_python is not None:
            self.collect_run(market, RELEASE_LABEL, self.release_python)
            labels.append(RELEASE_LABEL)
        for task in select_projektor_tasks(market, tasks):
            run_projektor(self.results, name, task)
        return self._evaluate_runs(market, labels)

    def collect_run(
        self,
        market: CorpusMarket,
        label: str,
        interpreter: Path,
        cluster_directory: Path | None = None,
        estimate: EstimateKind = "fast",
    ) -> None:
        """Store the quotes of a cluster under `label`, unless they exist. See `run_cluster`."""
        path, tasks = self.results.get_run_path(label, market.name), build_scored_tasks(market)
        if not path.exists():
            run_cluster(
                market, tasks, path, interpreter, self.worker_count, cluster_directory, estimate
            )

    def _evaluate_runs(self, market: CorpusMarket, labels: list[str]) -> MarketScores:
        runs = {x: read_run(self.results.get_run_path(x, market.name)) for x in labels}
        self.results.train_missing_mixes(market, [x for run in runs.values() for x in run])
        for label, form in zip(PROJEKTOR_LABELS, FORMS, strict=True):
            runs[label] = self.results.read_projektor_run(market.name, form, runs["fast"])
        evaluation = MarketEvaluation(market, self.results.read_scores(market.name))
        estimates, failures = defaultdict(list), []
        for label, run in runs.items():
            for record in run:
                failures += [f"{market.name}, {label}: {text}" for text in record.failures]
                for estimate in evaluation.list_estimates(record):
                    if estimate.condition != RANKING_CONDITION:
                        estimates[label].append(estimate)
                    elif label == "fast":
                        estimates[RANKING_LABEL].append(estimate)
        estimates[CONSTANT_LABEL] = predict_constant_gains(estimates["fast"])
        return MarketScores(dict(estimates), failures)


def select_projektor_tasks(market: CorpusMarket, tasks: list[BenchmarkTask]) -> list[BenchmarkTask]:
    """Return the last accuracy task of each model kind, if `market` is a source's first small one.

    Each task takes 132 trainings, and projektor's regression supports only a few sellers.
    """
    if not market.name.endswith("-cameras0"):
        return []
    return list({x.model["kind"]: x for x in tasks if x.metric == "accuracy"}.values())


def predict_constant_gains(estimates: list[Estimate]) -> list[Estimate]:
    """Replace each prediction for one market by its task's median true gain, in hindsight."""
    true_gains = defaultdict(list)
    for estimate in estimates:
        true_gains[estimate.task_key, estimate.metric].append(estimate.true_gain)
    gains = [float(np.median(true_gains[x.task_key, x.metric])) for x in estimates]
    return [
        replace(estimate, predicted_gain=gain, gain_interval=(gain, gain))
        for estimate, gain in zip(estimates, gains, strict=True)
    ]
