"""Purchases in a simulated corpus market, with each delivered model scored on test rows."""

import hashlib
import pickle
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import get_args

import numpy as np

from calibration.corpus.market import Buyer
from calibration.simulate import MarketSimulation
from lattice_exchange.models.network import Layer, apply_layers, compute_softmax
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import Metric, ModelSpec, OperatingPoint
from lattice_exchange.simulation.evidence import build_simulated_market
from lattice_exchange.simulation.ground_truth import LabelledRows, score_probabilities
from lattice_exchange.valuation.estimation.fusion.delivery import build_delivered_model
from lattice_exchange.valuation.estimation.fusion.task_fusion import Fusion
from lattice_exchange.valuation.market.market import Market
from lattice_exchange.valuation.pricing.offers import select_free_alternative
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.tasks.baseline import FreeModel, TrainedNetworks
from lattice_exchange.valuation.tasks.free_alternative import list_task_fits, run_task_fits
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.tasks.validation_checks import MIN_ROW_COUNT
from lattice_exchange.valuation.types import TaskData
from lattice_exchange.valuation.valuator import Valuator
from testing.caching import load_or_compute

MODELS = (ModelSpec("logistic_regression"), ModelSpec("mlp", 64, 5.0))
SELLER_IDS = ("s0000", "s0001", "s0002", "s0003", "s0006")


@dataclass(frozen=True)
class SimulatedTask:
    """A buyer's task in `market`. Its scores are on `test_rows`."""

    context: MarketContext
    market: Market
    data: TaskData
    valuator: Valuator
    baselines: Sequence[FreeModel]
    test_rows: LabelledRows
    cache_directory: Path

    @cached_property
    def baseline_score(self) -> float:
        """The mean over the seeds of the untuned model."""
        return float(np.mean([self.score_layers(model.layers) for model in self.baselines]))

    @cached_property
    def tuned_score(self) -> float:
        """That of the best single free model."""
        return self.score_layers(self.valuator.session.task.free_model.layers)

    @cached_property
    def free_score(self) -> float:
        """That of a quote's free alternative."""
        free = select_free_alternative(self.valuator.session.task, self._fuse_sellers(()))
        return self.score_purchase(()) if free.is_ensemble else self.tuned_score

    def deliver_model(self, seller_ids: Iterable[str]) -> tuple[Layer, ...]:
        """Return the model that a purchase of `seller_ids` delivers from stored evidence."""
        task_fusion, fusion = self.valuator.session.fusion, self._fuse_sellers(seller_ids)
        return build_delivered_model(self.context, self.data, task_fusion, fusion).layers

    def score_purchase(self, seller_ids: Sequence[str]) -> float:
        """Score `deliver_model`. A distillation takes seconds, so it is cached by its teacher.

        Delete the directories `scores` after a change to the distillation.
        """
        digest = hashlib.sha256(self._fuse_sellers(seller_ids).logits.tobytes()).hexdigest()
        path = self.cache_directory / "scores" / f"{self.data.metric}-{digest[:16]}.pickle"
        return load_or_compute(path, lambda: self.score_layers(self.deliver_model(seller_ids)))

    def score_layers(self, layers: Sequence[Layer]) -> float:
        """Score a model on the encoder's original features."""
        return self.score_logits(apply_layers(layers, self.test_rows[0]))

    def score_logits(self, logits: FloatArray) -> float:
        """Score `logits` of shape (class_count, row_count)."""
        classes, point = np.arange(len(logits)), self.data.operating_point
        scores = score_probabilities(compute_softmax(logits).T, classes, self.test_rows[1], point)
        return scores.get_score(self.data.metric)

    def _fuse_sellers(self, seller_ids: Iterable[str]) -> Fusion:
        profiles = (self.market.profiles[seller_id] for seller_id in seller_ids)
        return self.valuator.session.fusion.fuse_sellers(profiles)


class PurchaseSimulation:
    """The market of those `seller_ids` that have a listed class."""

    def __init__(
        self, simulation: MarketSimulation, seller_ids: Iterable[str] = SELLER_IDS
    ) -> None:
        self._context, self.buyers = simulation.context, simulation.market.buyers
        self._cache_directory = simulation.cache_directory / simulation.name / "purchases"
        evidence = {seller_id: simulation.get_evidence(seller_id) for seller_id in seller_ids}
        listed = {key: item for key, item in evidence.items() if item[0].counts.any()}
        self.market = build_simulated_market(self._context, listed)

    def iterate_honest_tasks(self) -> Iterator[SimulatedTask]:
        """Yield each model and metric on a whole validation set, and on the smallest honest one."""
        buyers = list(self.buyers.values())
        for model_index, model in enumerate(MODELS):
            for index, metric in enumerate(get_args(Metric), model_index):
                yield self.create_task(buyers[index % 2], model, metric)
                buyer = buyers[1 - index % 2]
                rows = buyer.validation.take_first_rows(MIN_ROW_COUNT).load_rows()
                yield self.create_task(buyer, model, metric, rows)

    def create_task(
        self, buyer: Buyer, model: ModelSpec, metric: Metric, validation: LabelledRows | None = None
    ) -> SimulatedTask:
        """Prepare a task as the exchange does. The positive class is the second most frequent."""
        features, labels = validation or buyer.validation.load_rows()
        point = OperatingPoint(int(np.argsort(np.bincount(labels))[-2]), 0.9)
        data = TaskData(
            *buyer.train.load_rows(), features, labels, model, metric, operating_point=point
        )
        digest = hashlib.sha256(repr((buyer.train.fingerprint, model)).encode()).hexdigest()
        path = self._cache_directory / f"networks-{digest[:16]}.pickle"
        networks: TrainedNetworks = load_or_compute(path, dict)
        stored_count, context = len(networks), self._context
        models = run_task_fits(context, data, list_task_fits(model, features.shape[1]), networks)
        valuator = Valuator(prepare_task(context, data, models, networks))
        if len(networks) > stored_count:
            path.write_bytes(pickle.dumps(networks))
        baselines = [x for fit, x in models.items() if not (fit.has_reference or fit.tuned_kind)]
        test_rows = buyer.test.load_rows()
        return SimulatedTask(
            context, self.market, data, valuator, baselines, test_rows, self._cache_directory
        )
