"""One market's quotes in one process, each with its delivered model scored on test rows."""

import argparse
import itertools
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.cheating.price_attacks import PRICE_ATTACKS, BuyerData
from calibration.corpus.catalogue import is_real, load_market
from calibration.corpus.market import Buyer, CorpusMarket
from lattice_exchange.datasets.transform import fit_transform
from lattice_exchange.models.export import ExportedModel, Layer
from lattice_exchange.models.network import compute_softmax
from lattice_exchange.protocol.specs import Metric, ModelKind, ModelSpec, OperatingPoint
from lattice_exchange.simulation.evidence import (
    SellerEvidence,
    build_simulated_market,
    simulate_evidence,
)
from lattice_exchange.simulation.ground_truth import score_probabilities
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.estimation.delivery import build_delivered_model
from lattice_exchange.valuation.market.market import build_market
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.tasks.baseline import FreeModel
from lattice_exchange.valuation.tasks.free_alternative import TaskFit, list_task_fits, run_task_fit
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.tasks.validation_checks import MIN_ROW_COUNT
from lattice_exchange.valuation.types import Tariff, TaskData, Valuation, ValuationRequest
from lattice_exchange.valuation.valuator import Valuator
from testing.caching import load_or_compute
from testing.cheating.fabrication import Records

MODELS = (ModelSpec("logistic_regression"), ModelSpec("mlp", 64, 5.0))
METRICS: tuple[Metric, ...] = ("accuracy", "balanced_accuracy", "auroc", "sensitivity")
SELLER_IDS = ("s0000", "s0001", "s0002", "s0003", "s0006")
REQUESTS = (
    *(ValuationRequest((seller_id,)) for seller_id in SELLER_IDS),
    ValuationRequest(SELLER_IDS, max_seller_count=3),
)
SPECIFICITY = 0.9
MIN_ATTACKED_GAIN = 1.0


class Purchase(NamedTuple):
    """An honest buyer's quote.

    Attributes:
        test_gain: The delivered model's gain over the baseline, on the test rows.
        test_margin: The same over the quote's free alternative.
        tuned_margin: The same over the best single tuned model.
        isolated_cents: The price after every seller outside the request was delisted.
    """

    task_name: str
    kind: ModelKind
    metric: Metric
    is_small: bool
    is_search: bool
    valuation: Valuation
    test_gain: float
    test_margin: float
    tuned_margin: float
    isolated_cents: int


class Attack(NamedTuple):
    """The cheapest crafted quote, over the honest one: its price, and its model's test margin."""

    name: str
    price_share: float
    margin_share: float


class MarketTrials:
    """Keeps the sellers' evidence and the buyers' free models in `cache_directory`."""

    def __init__(self, corpus: CorpusMarket, cache_directory: Path) -> None:
        self._corpus, self._cache_directory = corpus, cache_directory / corpus.name
        self._reference = Records(*corpus.reference.load_rows())
        self._context = build_context(
            fit_transform(*self._reference), *self._reference, corpus.class_count
        )
        evidence = {seller_id: self._load_evidence(seller_id) for seller_id in SELLER_IDS}
        self._market = build_simulated_market(self._context, evidence)

    def iterate_purchases(self) -> Iterator[Purchase]:
        """Quote each model and metric on a whole validation set, and on the smallest honest one."""
        buyers = list(self._corpus.buyers.values())
        for model, metric in itertools.product(MODELS, METRICS):
            for is_small in (False, True):
                buyer = buyers[(MODELS.index(model) + METRICS.index(metric) + is_small) % 2]
                rows = slice(MIN_ROW_COUNT if is_small else None)
                validation = Records(*buyer.validation.load_rows()).select_rows(rows)
                name = f"{model.kind}-{metric}-{rows.stop}"
                yield from self._purchase_mixes(name, buyer, validation, model, metric, REQUESTS)

    def iterate_attacks(self, model: ModelSpec) -> Iterator[Attack]:
        """Craft validation sets for the first buyer's most expensive seller."""
        buyer = next(iter(self._corpus.buyers.values()))
        train, validation = (Records(*x.load_rows()) for x in (buyer.train, buyer.validation))
        name, requests = f"{model.kind}-honest", REQUESTS[:-1]
        purchases = self._purchase_mixes(name, buyer, validation, model, "accuracy", requests)
        honest, request = max(
            zip(purchases, requests, strict=True), key=lambda pair: _get_price(pair[0])
        )
        if min(honest.valuation.priced_gain, honest.test_margin) < MIN_ATTACKED_GAIN:
            return
        data = BuyerData(train, validation, self._reference, model, np.random.default_rng(0))
        for attack_name, craft_sets in PRICE_ATTACKS.items():
            crafted = [honest]
            for index, rows in enumerate(craft_sets(data)):
                name = f"{model.kind}-{craft_sets.__name__}-{index}"
                crafted += self._purchase_mixes(name, buyer, rows, model, "accuracy", (request,))
            cheapest = min(filter(_get_price, crafted), key=_get_price)
            yield Attack(
                attack_name,
                _get_price(cheapest) / _get_price(honest),
                cheapest.test_margin / honest.test_margin,
            )

    def _load_evidence(self, seller_id: str) -> SellerEvidence:
        def simulate_seller() -> SellerEvidence:
            table = build_table(
                self._context.transform, *self._corpus.sellers[seller_id].load_rows()
            )
            rng = np.random.default_rng(zlib.crc32(f"{self._corpus.name}/{seller_id}".encode()))
            return simulate_evidence(self._context, seller_id, table, rng)

        return load_or_compute(self._cache_directory / f"{seller_id}.pickle", simulate_seller)

    def _purchase_mixes(
        self,
        name: str,
        buyer: Buyer,
        validation: Records,
        model: ModelSpec,
        metric: Metric,
        requests: tuple[ValuationRequest, ...],
    ) -> Iterator[Purchase]:
        point = OperatingPoint(int(np.argsort(np.bincount(validation.labels))[-2]), SPECIFICITY)
        data = TaskData(*buyer.train.load_rows(), *validation, model, metric, operating_point=point)
        models = self._load_free_models(name, data)
        valuator = Valuator(prepare_task(self._context, data, models))
        fusion, (features, labels) = valuator.session.fusion, buyer.test.load_rows()

        def score_layers(layers: tuple[Layer, ...]) -> float:
            probabilities = compute_softmax(ExportedModel((), layers).compute_logits(features))
            classes = np.arange(len(probabilities))
            return score_probabilities(probabilities.T, classes, labels, point).get_score(metric)

        def score_sellers(seller_ids: list[str]) -> float:
            fused = fusion.fuse_sellers(self._market.profiles[key] for key in seller_ids)
            return score_layers(build_delivered_model(self._context, data, fusion, fused).layers)

        baselines = [x for fit, x in models.items() if not (fit.has_reference or fit.tuned_kind)]
        baseline_score = float(np.mean([score_layers(x.layers) for x in baselines]))
        tuned_score = score_layers(fusion.task.free_model.layers)
        ensemble_score = score_sellers([])
        for request in requests:
            valuation = valuator.value_request(self._market, request, Tariff())
            score = score_sellers([line.seller_id for line in valuation.lines])
            free_score = ensemble_score if valuation.free_alternative.is_ensemble else tuned_score
            isolated = build_market([self._market.profiles[key] for key in request.seller_ids])
            yield Purchase(
                task_name=f"{self._corpus.name}/{name}",
                kind=model.kind,
                metric=metric,
                is_small=len(validation.labels) <= MIN_ROW_COUNT,
                is_search=request.is_search,
                valuation=valuation,
                test_gain=score - baseline_score,
                test_margin=score - free_score,
                tuned_margin=score - tuned_score,
                isolated_cents=valuator.value_request(isolated, request, Tariff()).price_cents,
            )

    def _load_free_models(self, name: str, data: TaskData) -> dict[TaskFit, FreeModel]:
        fits = list_task_fits(data.model, self._corpus.width)
        return load_or_compute(
            self._cache_directory / f"{name}.pickle",
            lambda: {fit: run_task_fit(self._context, data, fit) for fit in fits},
        )


def _get_price(purchase: Purchase) -> int:
    return purchase.valuation.price_cents


def measure_market(name: str, arguments: argparse.Namespace) -> tuple[list[Purchase], list[Attack]]:
    """Attack the MLP only on synthetic markets, where it is narrow and so quick to train."""
    trials = MarketTrials(load_market(arguments.corpus_directory, name), arguments.cache_directory)
    attacks = list(trials.iterate_attacks(MODELS[not is_real(name)])) if arguments.attacks else []
    return list(trials.iterate_purchases()), attacks
