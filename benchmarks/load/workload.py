"""Seeded arrival times, tasks and distinct requests, skewed towards a few buyers and sellers."""

import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import numpy as np

from lattice_exchange.protocol.api_quotes import QuoteRequest
from lattice_exchange.protocol.specs import Metric, ModelSpec, Weighting
from lattice_exchange.simulation.market_directory import MarketDirectory

Rows = tuple[np.ndarray, np.ndarray]
Workload = Literal["narrow", "wide"]

QUOTES_PER_TASK = {"narrow": 83, "wide": 40}
# In the narrow workload, of this many new tasks one has new training rows, and another gets a
# ranking of all sellers. In the wide workload, every task has both.
TASK_CYCLE_LENGTH = 10
ZIPF_EXPONENT = 1.0
SEARCH_SHARE = 0.25
MAX_SEARCH_LIMIT = 8
MAX_MIX_SIZE = 36
MAX_ATTEMPT_COUNT = 100
BURST_PERIOD_SECONDS = 30.0
BURST_SECONDS = 2.0
BURST_FACTOR = 2.0
KEPT_ROW_SHARE = 0.9
MODELS = (ModelSpec("logistic_regression"), ModelSpec("mlp", hidden_units=128, l2_penalty=5.0))

_OBJECTIVES = list(
    itertools.product(("accuracy", "balanced_accuracy", "auroc"), ("pooled", "optimized"))
)


@dataclass(frozen=True)
class TaskVersion:
    """The tables and the objective of one task."""

    train: Rows
    validation: Rows
    metric: Metric
    weighting: Weighting
    has_new_training_rows: bool = False
    is_ranked: bool = False


class TaskSlot:
    """One buyer's series of tasks for one model. Each series starts at a random phase.

    Attributes:
        weight: The relative request rate. A buyer's rank is the number in its generated ID.
        used_request_keys: The requests already made for the current task.
    """

    def __init__(
        self, market: MarketDirectory, buyer_id: str, model: ModelSpec, random: np.random.Generator
    ) -> None:
        rank = 1 + int(buyer_id.removeprefix("b"))
        self.buyer_id, self.model, self.weight = buyer_id, model, rank**-ZIPF_EXPONENT
        self.task_id = ""
        self.used_request_keys: set[object] = set()
        self._random = random
        self._all_train = self._train = read_rows(market.get_buyer_path(buyer_id, "train"))
        self._all_validation = read_rows(market.get_buyer_path(buyer_id, "validation"))
        self._objective_index = (rank + 3 * MODELS.index(model)) % len(_OBJECTIVES)
        self._quote_count = int(random.integers(2**31))
        self._task_count = int(random.integers(TASK_CYCLE_LENGTH))

    def set_task(self, task_id: str) -> None:
        """Send later requests for `task_id`."""
        self.task_id, self.used_request_keys = task_id, set()

    def count_quote(self, quotes_per_task: int) -> bool:
        """Count one served quote, and return whether the next task is due."""
        self._quote_count += 1
        return quotes_per_task > 0 and self._quote_count % quotes_per_task == 0

    def release_request(self, request: QuoteRequest) -> None:
        """Let a refused `request` be drawn again. Overload would otherwise enlarge the mixes."""
        seller_ids = frozenset(request.seller_ids or request.excluded_seller_ids)
        if request.task_id == self.task_id:
            self.used_request_keys.discard((request.max_seller_count, seller_ids))

    def get_initial_task(self) -> TaskVersion:
        """Return the task on the buyer's whole tables, which is the same for every seed."""
        objective = _OBJECTIVES[self._objective_index]
        return TaskVersion(self._all_train, self._all_validation, *objective)

    def draw_task(self, workload: Workload) -> TaskVersion:
        """Return a task with the next objective, on a new random subset of the validation set."""
        self._task_count += 1
        phase = self._task_count % TASK_CYCLE_LENGTH
        if has_new_training_rows := workload == "wide" or phase == 0:
            self._train = self._draw_subset(self._all_train)
        return TaskVersion(
            self._train,
            self._draw_subset(self._all_validation),
            *_OBJECTIVES[(self._objective_index + self._task_count) % len(_OBJECTIVES)],
            has_new_training_rows=has_new_training_rows,
            is_ranked=workload == "wide" or phase == TASK_CYCLE_LENGTH // 2,
        )

    def _draw_subset(self, rows: Rows) -> Rows:
        """Shuffle the rows too, so that no part of an upload equals an earlier one."""
        indices = self._random.permutation(len(rows[1]))[: round(KEPT_ROW_SHARE * len(rows[1]))]
        return rows[0][indices], rows[1][indices]


def create_slots(
    market: MarketDirectory, buyer_ids: Sequence[str], random: np.random.Generator
) -> list[TaskSlot]:
    """Return a slot for each of `buyer_ids` and `MODELS`."""
    pairs = itertools.product(buyer_ids, MODELS)
    return [TaskSlot(market, buyer_id, model, random.spawn(1)[0]) for buyer_id, model in pairs]


def build_first_request(task_id: str) -> QuoteRequest:
    """Return the search that follows a task's creation. `RequestGenerator` never repeats it."""
    return QuoteRequest(task_id, max_seller_count=MAX_SEARCH_LIMIT + 1)


def read_rows(path: Path) -> Rows:
    """Return the features and labels of one table."""
    with np.load(path) as table:
        return table["features"], table["labels"]


def compute_zipf_weights(count: int) -> np.ndarray:
    """Return the probabilities of ranks 1 to `count`."""
    weights = np.arange(1, count + 1) ** -ZIPF_EXPONENT
    return weights / weights.sum()


def iterate_arrival_times(
    mean_rate: float, duration_seconds: float, random: np.random.Generator
) -> Iterator[float]:
    """Yield Poisson arrivals at `mean_rate` a second, with a burst at the end of every period."""
    burst_share = BURST_SECONDS / BURST_PERIOD_SECONDS
    peak_rate = BURST_FACTOR * mean_rate / (1 + (BURST_FACTOR - 1) * burst_share)
    seconds = 0.0
    while mean_rate and (seconds := seconds + random.exponential(1 / peak_rate)) < duration_seconds:
        is_burst = seconds % BURST_PERIOD_SECONDS >= BURST_PERIOD_SECONDS - BURST_SECONDS
        if is_burst or random.random() < 1 / BURST_FACTOR:
            yield seconds


class RequestGenerator:
    """Draws requests of which no two have the same task, seller set and seller limit."""

    def __init__(self, seller_ids: Sequence[str], random: np.random.Generator) -> None:
        self._seller_ids = np.array(seller_ids)
        self._cumulative_weights = np.cumsum(compute_zipf_weights(len(seller_ids)))
        self._random = random

    def draw_request(self, slot: TaskSlot) -> QuoteRequest:
        """Return a search of the market, or a named mix whose size is log-uniform.

        A repeated search excludes a few sellers, and a repeated mix is drawn again one larger.
        A small market runs out of mixes, and then gets more searches.

        Raises:
            ValueError: The task has used almost all distinct requests.
        """
        key = next((x for x in self._iterate_keys() if x not in slot.used_request_keys), None)
        if key is None:
            seller_count, request_count = len(self._seller_ids), len(slot.used_request_keys)
            raise ValueError(f"{seller_count=} allows no new request after {request_count=}")
        slot.used_request_keys.add(key)
        limit, seller_ids = key
        if limit is None:
            return QuoteRequest(slot.task_id, sorted(seller_ids))
        return QuoteRequest(slot.task_id, max_seller_count=limit, excluded_seller_ids=seller_ids)

    def _iterate_keys(self) -> Iterator[tuple[int | None, frozenset[str]]]:
        for _ in range(MAX_ATTEMPT_COUNT):
            is_search = self._random.random() < SEARCH_SHARE
            limit = int(self._random.integers(1, MAX_SEARCH_LIMIT + 1)) if is_search else None
            min_size = 0 if is_search else int((MAX_MIX_SIZE + 1) ** self._random.random())
            for size in range(min_size, MAX_MIX_SIZE + 1):
                yield limit, self._draw_sellers(size)

    def _draw_sellers(self, count: int) -> frozenset[str]:
        indices = set()
        count = min(count, MAX_MIX_SIZE, len(self._seller_ids) // 2)
        while len(indices) < count:
            draws = self._random.random(count - len(indices))
            indices.update(np.searchsorted(self._cumulative_weights[:-1], draws).tolist())
        return frozenset(self._seller_ids[list(indices)].tolist())
