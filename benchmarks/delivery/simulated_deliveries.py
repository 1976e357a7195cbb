"""The models that a corpus market delivers, built in one process from simulated privacy noise."""

import functools
import zlib
from pathlib import Path

import numpy as np

from calibration.corpus.market import CorpusMarket
from calibration.corpus.tasks import CorpusTask, Mix
from lattice_exchange.datasets.transform import fit_transform
from lattice_exchange.models.network import apply_layers, compute_softmax
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.simulation.evidence import (
    SellerEvidence,
    build_simulated_market,
    simulate_evidence,
)
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.estimation.delivery import build_delivered_model
from lattice_exchange.valuation.estimation.task_fusion import TaskFusion
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.result_cache import LocalResultCache
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.tasks.baseline import FreeModel
from lattice_exchange.valuation.tasks.free_alternative import TaskFit, list_task_fits, run_task_fit
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import TaskData
from testing.caching import load_or_compute


class SimulatedDeliveries:
    """Keeps the sellers' evidence and the buyers' free models in `cache_directory`."""

    def __init__(self, market: CorpusMarket, cache_directory: Path) -> None:
        reference = market.reference.load_rows()
        self._market, self._cache_directory = market, cache_directory / market.name
        self.context = build_context(fit_transform(*reference), *reference, market.class_count)
        self.get_profile = functools.cache(self._build_profile)
        self.get_task_fusion = functools.lru_cache(1)(self._build_task_fusion)

    def predict_test_rows(self, task: CorpusTask, metric: Metric, mix: Mix) -> FloatArray:
        """Return the delivered model's probabilities, of shape (row_count, class_count)."""
        data, task_fusion = self.get_task_fusion(task, metric)
        fusion = task_fusion.fuse_sellers(filter(None, map(self.get_profile, mix)))
        layers = build_delivered_model(self.context, data, task_fusion, fusion).layers
        features, _ = self._market.buyers[task.baseline.buyer_id].test.load_rows()
        return compute_softmax(apply_layers(layers, features)).T

    def _build_profile(self, seller_id: str) -> SellerProfile | None:
        """Return None for a seller whose classes are all too small to be listed."""

        def simulate_seller() -> SellerEvidence:
            rows = self._market.sellers[seller_id].load_rows()
            rng = np.random.default_rng(zlib.crc32(f"{self._market.name}/{seller_id}".encode()))
            table = build_table(self.context.transform, *rows)
            return simulate_evidence(self.context, seller_id, table, rng)

        evidence = load_or_compute(self._cache_directory / f"{seller_id}.pickle", simulate_seller)
        if not evidence[0].credited_row_count:
            return None
        return build_simulated_market(self.context, {seller_id: evidence}).profiles[seller_id]

    def _build_task_fusion(self, task: CorpusTask, metric: Metric) -> tuple[TaskData, TaskFusion]:
        buyer_id, model = task.baseline.buyer_id, task.baseline.model
        buyer = self._market.buyers[buyer_id]
        data = TaskData(*buyer.train.load_rows(), *buyer.validation.load_rows(), model, metric)

        def load_free_model(fit: TaskFit) -> FreeModel:
            name = "-".join(map(str, (buyer_id, metric, fit.tuned_kind or model.kind, *fit)))
            path = self._cache_directory / f"{name}.pickle"
            return load_or_compute(path, lambda: run_task_fit(self.context, data, fit))

        models = {fit: load_free_model(fit) for fit in list_task_fits(model, self._market.width)}
        return data, TaskFusion(prepare_task(self.context, data, models), LocalResultCache())
