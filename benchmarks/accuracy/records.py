"""What one run of the benchmark stores, and where."""

from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec

from lattice_exchange.protocol.specs import Metric
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.simulation.truth_cache import TruthCache

CURRENT_LABEL = "current"


class QuoteRecord(msgspec.Struct, frozen=True, kw_only=True):
    """One request and its quote.

    Attributes:
        task_index: Index into the market's `BenchmarkTask` list.
        request: A pooled named mix, a search, or a named mix with optimized weighting.
        seller_ids: The mix that `predicted_gain` describes.
        sold_weights: Share of the loss, by the id of each seller that has a line.
        budget_cents: The budget of a search.
        delivered_gain: If the quote was bought, the delivered model's score minus the true
            baseline score.
    """

    task_index: int
    metric: Metric
    request: Literal["mix", "search", "optimized"]
    seller_ids: tuple[str, ...]
    sold_weights: dict[str, float]
    baseline_score: float
    predicted_gain: float
    gain_interval: tuple[float, float]
    surrogate_gain: float
    deliverable_gain: float
    priced_gain: float
    reference_gain: float = 0.0
    price_cents: int
    budget_cents: int | None = None
    delivered_gain: float | None = None


class RunRecord(msgspec.Struct, kw_only=True):
    """Everything that one cluster answered.

    Attributes:
        distances: For each task, the quoted distance by seller id.
        purchases: Quotes that were paid for, after all other quotes.
        failures: Each refused request, partial quote and voided payment.
    """

    format_version: int = 1
    quotes: list[QuoteRecord] = []
    distances: list[dict[str, float]] = []
    purchases: list[QuoteRecord] = []
    failures: list[str] = []


@dataclass(frozen=True)
class Workspace:
    """The files of one market inside the benchmark's work directory."""

    work_directory: Path
    name: str

    @property
    def market(self) -> MarketDirectory:
        """The market's tables and requests."""
        return MarketDirectory(self.work_directory / self.name / "market")

    @property
    def truth(self) -> TruthCache:
        """The ground truth, in a cache that all markets share."""
        return TruthCache(self.market, self.work_directory / "truth")

    def get_state_directory(self, label: str) -> Path:
        """Return the state directory of the cluster that the run `label` starts."""
        return self.work_directory / self.name / f"state-{label}"

    def write_run(self, label: str, run: RunRecord) -> None:
        """Store `run` under `label`."""
        self._get_run_path(label).write_bytes(msgspec.json.encode(run))

    def read_run(self, label: str) -> RunRecord | None:
        """Load the run stored under `label`, if there is one."""
        path = self._get_run_path(label)
        return msgspec.json.decode(path.read_bytes(), type=RunRecord) if path.exists() else None

    def _get_run_path(self, label: str) -> Path:
        return self.work_directory / self.name / f"run-{label}.json"
