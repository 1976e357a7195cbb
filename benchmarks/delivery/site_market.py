"""An in-process market from one table of embeddings, with test rows that no party has."""

from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import get_args

import numpy as np

from lattice_exchange.protocol.specs import Metric, ModelSpec, OperatingPoint
from lattice_exchange.simulation.evidence import select_enrolled_rows, simulate_pilot
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.pilots import planning
from lattice_exchange.valuation.pilots.coordinator import PilotResult
from lattice_exchange.valuation.pilots.models import select_best_result
from lattice_exchange.valuation.pilots.start import continue_plan, initialize_plan
from lattice_exchange.valuation.types import TaskData
from testing.in_process_market import InProcessMarket

MODELS = (ModelSpec("logistic_regression"), ModelSpec("mlp", 64, 5.0))
TEST_ROW_COUNT = 3_000
REFERENCE_ROW_COUNT = 1_000
# The training and validation rows of a buyer. The seed chooses one pair.
BUYER_ROW_COUNTS = ((300, 2_000), (1_000, 1_000), (500, 3_000))
SELLER_SHARES = {"large": 0.6, "medium": 0.25, "small": 0.15}
GROUP_COUNT = 4
# A record's lifetime budget for training jobs at the default ceiling.
TRAINING_RHO = 0.22


class SiteMarket:
    """One buyer and three sellers. Subgroups are sites, or ranges of a feature if there are none.

    For an odd `seed`, the buyer's classes are up to 10 times as unequal as the table's.
    """

    def __init__(self, path: Path, seed: int) -> None:
        self._rng = np.random.default_rng(seed)
        with np.load(path) as table:
            self.features = table["features"].astype(np.float32)
            self.labels = np.unique(table["labels"], return_inverse=True)[1]
            ranks = self.features[:, 0].argsort().argsort()
            sites = table.get("site", GROUP_COUNT * ranks // len(ranks))
        self.groups = np.unique(sites, return_inverse=True)[1] % GROUP_COUNT
        class_weights = 10 ** (seed % 2 * self._rng.random(self.labels.max() + 1))
        keys = self._rng.exponential(size=len(self.labels)) / class_weights[self.labels]
        row_counts = [*BUYER_ROW_COUNTS[seed % len(BUYER_ROW_COUNTS)], TEST_ROW_COUNT]
        buyer, others = map(self._rng.permutation, np.split(keys.argsort(), [sum(row_counts)]))
        self.train, self.validation, self.test = np.split(buyer, np.cumsum(row_counts[:2]))
        reference, others = np.split(others, [REFERENCE_ROW_COUNT])
        ends = (len(others) * np.cumsum(list(SELLER_SHARES.values()))[:-1]).astype(int)
        self._sellers = dict(zip(SELLER_SHARES, np.split(others, ends), strict=True))
        self.market = InProcessMarket(self.get_rows(reference), seed)
        self.market.add_sellers(**{key: self.get_rows(x) for key, x in self._sellers.items()})
        self._jobs: dict[tuple[object, ...], list[PilotResult]] = {}

    def get_rows(self, indices: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        return self.features[indices], self.labels[indices]

    def iterate_tasks(self) -> Iterator[TaskData]:
        """Yield each model and metric. Sensitivity is that of the most frequent class.

        Each task divides `validation` and `test` anew, so that its sampling error is its own.
        """
        held_out = np.concatenate([self.validation, self.test])
        point = OperatingPoint(int(np.bincount(self.labels[held_out]).argmax()), 0.95)
        for model in MODELS:
            for metric in get_args(Metric):
                self.validation, self.test = np.split(
                    self._rng.permutation(held_out), [len(self.validation)]
                )
                rows = *self.get_rows(self.train), *self.get_rows(self.validation)
                groups = self.groups[self.validation]
                yield TaskData(
                    *rows, model, metric, validation_groups=groups, operating_point=point
                )

    def get_job_results(self, seller_ids: Sequence[str], model: ModelSpec) -> list[PilotResult]:
        """Return the training job of `seller_ids`, unless they cannot afford one."""
        if (key := (model, *seller_ids)) not in self._jobs:
            self._jobs[key] = self._run_job(seller_ids, model)
        return self._jobs[key]

    def _run_job(self, seller_ids: Sequence[str], model: ModelSpec) -> list[PilotResult]:
        context, evidence = self.market.context, {x: self.market.evidence[x] for x in seller_ids}
        candidates = [
            planning.PilotCandidate(key, key, sketch.credited_row_count, TRAINING_RHO)
            for key, (sketch, _) in evidence.items()
        ]
        architecture = planning.build_architecture(
            context.transform, context.class_count, planning.get_pilot_width(model)
        )
        job_id = "-".join([model.kind, *seller_ids])
        if (plan := planning.plan_training_job(job_id, candidates, architecture)) is None:
            return []
        sketch, pilots = evidence[seller_ids[0]] if len(seller_ids) == 1 else (None, [])
        plan = initialize_plan(context, plan, sketch)
        if previous := select_best_result(pilots, is_mlp=model.kind == "mlp"):
            plan = continue_plan(plan, previous)
        tables = {
            key: select_enrolled_rows(
                build_table(context.transform, *self.get_rows(self._sellers[key])), sketch
            )
            for key, (sketch, _) in evidence.items()
        }
        return [simulate_pilot(plan, tables, self._rng)]
