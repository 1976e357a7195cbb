"""The requests of one run and their answers. Any release's interpreter can import this module."""

from pathlib import Path
from typing import Any

import msgspec

Mix = tuple[str, ...]


class BenchmarkTask(msgspec.Struct, frozen=True, kw_only=True):
    """One task on the exchange, and its requests.

    Attributes:
        corpus_index: Index into the corpus market's tasks.
        split: The stem of the buyer's validation file.
        model: The arguments of `ModelSpec`.
        options: Further arguments of `create_task`.
        candidate_ids: The sellers that searches choose from, if there are searches.
        max_seller_count: The seller limit of those searches.
        purchased_mix: The mix to buy, if any.
    """

    corpus_index: int
    buyer_id: str
    split: str
    metric: str
    model: dict[str, Any]
    options: dict[str, Any]
    mixes: tuple[Mix, ...]
    candidate_ids: Mix = ()
    max_seller_count: int = 0
    purchased_mix: Mix = ()


class QuoteRecord(msgspec.Struct, frozen=True, kw_only=True):
    """One quote.

    Attributes:
        seller_ids: The mix that `predicted_gain` describes.
        sold_weights: Share of the loss, by the ID of each seller that has a line.
        budget_cents: The budget of a search.
    """

    seller_ids: Mix
    sold_weights: dict[str, float] = {}
    predicted_gain: float
    gain_interval: tuple[float, float]
    price_cents: int = 0
    budget_cents: int | None = None


class PurchaseRecord(msgspec.Struct, frozen=True):
    """A quote's promise for new rows, and the delivered model's score on the test rows."""

    deliverable_interval: tuple[float, float] | None
    test_score: float


class TaskRecord(msgspec.Struct):
    """Everything that a cluster answered for one task.

    Attributes:
        rankings: A ranking's entry for each seller that is a mix of `task` by itself.
        distances: The quoted distance to each candidate.
        purchase: None if nothing was sold.
        failures: Each refused request and voided payment.
    """

    task: BenchmarkTask
    quotes: list[QuoteRecord] = []
    searches: list[QuoteRecord] = []
    rankings: list[QuoteRecord] = []
    distances: dict[str, float] = {}
    purchase: PurchaseRecord | None = None
    failures: list[str] = []


def read_run(path: Path) -> list[TaskRecord]:
    """Load the records of one market's run, or none if it has not been run."""
    return msgspec.json.decode(path.read_bytes(), type=list[TaskRecord]) if path.exists() else []
