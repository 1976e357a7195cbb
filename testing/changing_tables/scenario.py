"""The market of the benchmark, and the true gain of each clinic's table in a given week."""

import shutil
from collections.abc import Mapping, Sequence
from pathlib import Path

import joblib
import numpy as np

from lattice_exchange import ModelSpec
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.simulation.generation import MarketSpec, SyntheticMarket
from lattice_exchange.simulation.ground_truth import measure_true_gain
from lattice_exchange.simulation.market_directory import MarketDirectory, format_buyer_id
from testing.changing_tables.timeline import ClinicSpec, Timeline, draw_timeline

CLINICS = (
    ClinicSpec("small", 20_000),
    ClinicSpec("medium", 40_000),
    ClinicSpec("large", 500_000),
    ClinicSpec("new-camera", 40_000, camera_change_week=78),
)
MODELS = (ModelSpec("logistic_regression"), ModelSpec("mlp", 128, 5.0))
SPLITS = ("train", "validation")

Rows = tuple[FloatArray, IntArray]


class Scenario:
    """Seeded clinics and buyers.

    Attributes:
        tasks: The ID of each buyer of the `MarketSpec`, with each of `MODELS`.
        purchaser_ids: One further buyer for each of a clinic's `purchase_count` purchases.
    """

    def __init__(
        self, directory: Path, spec: MarketSpec, clinics: Sequence[ClinicSpec], purchase_count: int
    ) -> None:
        market = SyntheticMarket(spec)
        self.timelines = {
            clinic.seller_id: draw_timeline(
                clinic, market.family, np.random.default_rng([spec.seed, index])
            )
            for index, clinic in enumerate(clinics)
        }
        buyer_ids = list(
            map(format_buyer_id, range(spec.buyer_count + purchase_count * len(clinics)))
        )
        self.purchaser_ids = buyer_ids[spec.buyer_count :]
        self.tasks = [
            (buyer_id, model) for buyer_id in buyer_ids[: spec.buyer_count] for model in MODELS
        ]
        self._public_market = MarketDirectory(directory / "public")
        market.write_reference(self._public_market)
        for index in range(len(buyer_ids)):
            market.write_buyer(self._public_market, index)
        self._measure_gain = joblib.Memory(directory / "truth", verbose=0).cache(_measure_gain)

    def write_market(self, directory: Path, weeks: Mapping[str, int]) -> Path:
        """Write a market directory with each clinic's table in its week of `weeks`."""
        market = MarketDirectory(shutil.copytree(self._public_market.root, directory))
        for seller_id, week in weeks.items():
            timeline = self.timelines[seller_id]
            write_export(
                market.get_seller_path(seller_id), timeline, week, timeline.get_held_indices(week)
            )
        return market.root

    def measure_true_gains(self, seller_id: str, week: int, process_count: int) -> list[float]:
        """Return the accuracy gain of all rows that the clinic holds, for each of `tasks`."""
        table = self.timelines[seller_id].get_table(week)
        return joblib.Parallel(process_count, max_nbytes=None)(
            joblib.delayed(self._measure_gain)(*self._read_buyer(buyer_id), table, model)
            for buyer_id, model in self.tasks
        )

    def _read_buyer(self, buyer_id: str) -> list[Rows]:
        splits = []
        for split in SPLITS:
            with np.load(self._public_market.get_buyer_path(buyer_id, split)) as arrays:
                splits.append((arrays["features"], arrays["labels"]))
        return splits


def write_export(path: Path, timeline: Timeline, week: int, indices: IntArray) -> Path:
    """Write the rows at `indices` as the clinic exports them in `week`."""
    path.parent.mkdir(parents=True, exist_ok=True)
    np.savez(
        path,
        features=timeline.features[indices],
        labels=timeline.get_labels(week)[indices],
        patient_id=[f"p{index}" for index in indices],
        record_id=[f"r{index}" for index in indices],
    )
    return path


def _measure_gain(train: Rows, validation: Rows, table: Rows, model: ModelSpec) -> float:
    return measure_true_gain(train, validation, [table], model).get_gain("accuracy")
