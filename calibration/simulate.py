"""What an exchange would hold for a corpus market: sellers' evidence and buyers' own models.

Both are costly and independent of the estimator, so they are cached in a directory.
"""

import functools
import zlib
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Literal, TypeVar, cast

import msgspec
import numpy as np

from calibration.corpus.catalogue import load_market
from calibration.corpus.market import LARGE_SELLER_ROW_COUNT, CorpusMarket, Split
from calibration.corpus.tasks import Training
from lattice_exchange.datasets.transform import fit_transform
from lattice_exchange.privacy.sketch_budget import get_published_rho
from lattice_exchange.protocol.arrays import IntArray
from lattice_exchange.simulation.evidence import (
    PILOT_RHO,
    SellerEvidence,
    simulate_pilot,
    simulate_sketch,
)
from lattice_exchange.simulation.tables import Table, build_table
from lattice_exchange.valuation.pilots.coordinator import PilotResult
from lattice_exchange.valuation.pilots.planning import (
    PilotCandidate,
    build_architecture,
    plan_solo_pilots,
)
from lattice_exchange.valuation.pilots.start import initialize_plan
from lattice_exchange.valuation.statistics.context import MarketContext, build_context
from lattice_exchange.valuation.statistics.segments import add_sketches
from lattice_exchange.valuation.tasks.baseline import FreeModel, TrainedNetworks
from lattice_exchange.valuation.tasks.free_alternative import TaskFit, list_task_fits, run_task_fit
from lattice_exchange.valuation.tasks.task import PreparedTask, prepare_task
from lattice_exchange.valuation.types import ReleasedSketch, TaskData
from testing.caching import load_or_compute

EvidenceLevel = Literal["full", "projected", "sketch"]
"""`projected` pilots are those of format 1: without the dropped columns and label counts."""

_Value = TypeVar("_Value")
_SEGMENT_COUNT = 3
_SEGMENTED_SELLER_SHARE = 0.2
_VARIED_DIMENSIONS, _MAX_RHO_FACTOR = (24, 32, 48, 64), 4


@dataclass(frozen=True)
class MarketSimulation:
    """The corpus market `name`. Results are cached under `cache_directory`.

    Attributes:
        is_varied: Whether the table's width and the pilots' budgets are drawn at random. The ground
            truth depends on neither, so the fit can tell their effects from those of the source.
    """

    corpus_directory: Path
    cache_directory: Path
    name: str
    is_varied: bool = False

    @functools.cached_property
    def market(self) -> CorpusMarket:
        """The parties' tables."""
        return load_market(self.corpus_directory, self.name)

    @functools.cached_property
    def context(self) -> MarketContext:
        """The public transform and reference set."""
        reference, dimension = self.market.reference.load_rows(), None
        if self.is_varied:
            dimension = _VARIED_DIMENSIONS[zlib.crc32(self.name.encode()) % len(_VARIED_DIMENSIONS)]
        # The axes depend on the processor's rounding, and the cached evidence on the axes.
        transform = self.get_or_compute(
            "transform" + self.suffix, lambda: fit_transform(*reference, max_dimension=dimension)
        )
        return build_context(transform, *reference, self.market.class_count)

    @property
    def suffix(self) -> str:
        """Distinguishes the cache files that depend on `is_varied`."""
        return "-varied" * self.is_varied

    def get_evidence(self, seller_id: str, level: EvidenceLevel = "full") -> SellerEvidence:
        """Return the sketch and pilots of `seller_id`. The sketch may list no class."""
        is_projected = level == "projected" and self.context.transform.has_dropped_columns
        sketch, pilots = self.get_or_compute(
            seller_id + "-projected" * is_projected + self.suffix,
            lambda: self._simulate_seller(seller_id, is_projected=is_projected),
        )
        if level == "projected":
            pilots = [msgspec.structs.replace(pilot, label_counts=None) for pilot in pilots]
        return sketch, [] if level == "sketch" else pilots

    def build_task_data(self, baseline: Training, split: Split = "validation") -> TaskData:
        """Return the task of `baseline` as a buyer would upload it, with accuracy as the metric."""
        buyer = self.market.buyers[baseline.buyer_id]
        train, validation = buyer.train.load_rows(), buyer.get_split(split).load_rows()
        return TaskData(
            train[0],
            baseline.map_labels(train[1]),
            validation[0],
            baseline.map_labels(validation[1]),
            baseline.model,
            class_groups=None if baseline.class_groups is None else np.array(baseline.class_groups),
        )

    def prepare_task(self, baseline: Training, split: Split) -> PreparedTask:
        """Prepare the task of `build_task_data`. See `prepare_task` for the errors."""
        data, models = self.build_task_data(baseline, split), self.get_task_models(baseline, split)

        def train_check_networks() -> TrainedNetworks:
            networks: TrainedNetworks = {}
            prepare_task(self.context, data, models, networks)
            return networks

        key = f"{baseline.buyer_id}-checks" + "-grouped" * bool(baseline.class_groups)
        networks = self.get_or_compute(key, train_check_networks)
        return prepare_task(self.context, data, models, networks)

    def get_task_models(self, baseline: Training, split: Split) -> dict[TaskFit, FreeModel]:
        """Return the argument `models` of `prepare_task`, with only the fits that estimates read.

        The logistic search is tuned for accuracy on all validation rows.
        """
        task = self.build_task_data(baseline)
        row_count = len(self.market.buyers[baseline.buyer_id].get_split(split).labels)
        is_in_split = np.argsort(task.validation_labels, kind="stable") < row_count
        search = TaskFit(has_reference=True, tuned_kind="logistic_regression")
        fits = list_task_fits(baseline.model, self.market.width)
        models = {}
        for fit in (search, *(x for x in fits if not (x.has_reference or x.tuned_kind))):
            # The search depends on no setting of the model, so a buyer's tasks share it.
            settings = None if fit == search else baseline.model
            identity = msgspec.json.encode((baseline.class_groups, settings))
            trained = self.get_or_compute(
                f"{baseline.buyer_id}-{zlib.crc32(identity, fit.seed):08x}",
                functools.partial(run_task_fit, self.context, task, fit),
            )
            models[fit] = replace(trained, logits=trained.logits.compress(is_in_split, axis=1))
        return models | {TaskFit(has_reference=True): models[search]}

    def simulate_pilots(
        self,
        seller_id: str,
        table: Table,
        sketch: ReleasedSketch,
        rho: float,
        random: np.random.Generator,
    ) -> list[PilotResult]:
        """Run one generation of solo pilots on `table`, from `sketch` and with the budget `rho`."""
        if not sketch.counts.any():
            return []
        architecture = build_architecture(self.context.transform, self.context.class_count)
        if len(table) == 2:
            architecture = msgspec.structs.replace(architecture, residual_width=0)
        row_count = min(sketch.credited_row_count, len(table[1]))
        candidate = PilotCandidate(seller_id, seller_id, row_count, rho)
        return [
            simulate_pilot(
                initialize_plan(self.context, plan, sketch),
                {seller_id: table},
                random,
                sketch=sketch,
            )
            for plan in plan_solo_pilots(candidate, architecture)
        ]

    def _simulate_seller(self, seller_id: str, *, is_projected: bool) -> SellerEvidence:
        """Some large sellers have several segments, and pilots on half of their rows.

        With k records a patient, a sketch has 1 / k**2 of the rho, and a step takes one record.
        """
        context, seed = self.context, zlib.crc32(f"{self.name} {seller_id}{self.suffix}".encode())
        random, seller = np.random.default_rng(seed), self.market.sellers[seller_id]
        table = build_table(context.transform, *seller.load_rows())
        segments, sketch_rho = [table], None
        if seller.declares_patients and seller.image_indices is not None:
            patients = np.unique_all(seller.image_indices)
            sketch_rho = get_published_rho(len(patients.counts)) / patients.counts.max() ** 2
            table = select_rows(table, patients.indices)
        elif random.random() < _SEGMENTED_SELLER_SHARE and len(table[1]) >= LARGE_SELLER_ROW_COUNT:
            segments, table = _split_table(table, _SEGMENT_COUNT), _split_table(table, 2)[0]
        sketch = add_sketches(
            [simulate_sketch(x, context.class_count, random, sketch_rho) for x in segments]
        )
        rho = PILOT_RHO * (_MAX_RHO_FACTOR ** random.uniform(-1, 1) if self.is_varied else 1)
        table = table[:2] if is_projected else table
        return sketch, self.simulate_pilots(seller_id, table, sketch, rho, random)

    def get_or_compute(self, key: str, compute_value: Callable[[], _Value]) -> _Value:
        """Return the cached value of `key` for this market."""
        return load_or_compute(self.cache_directory / self.name / f"{key}.pickle", compute_value)


def select_rows(table: Table, indices: IntArray) -> Table:
    """Return the rows of `table` at `indices`."""
    return cast(Table, tuple(column[indices] for column in table))


def _split_table(table: Table, part_count: int) -> list[Table]:
    return list(zip(*(np.array_split(column, part_count) for column in table), strict=True))
