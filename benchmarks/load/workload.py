"""Seeded arrival times and distinct quote requests, skewed towards a few buyers and sellers."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

import numpy as np

from lattice_exchange.protocol.api import encode_dataset
from lattice_exchange.protocol.api_quotes import QuoteRequest, TaskRequest
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.market_directory import MarketDirectory

ZIPF_EXPONENT = 1.0
SEARCH_SHARE = 0.25
MAX_SEARCH_LIMIT = 8
MAX_MIX_SIZE = 36
BURST_PERIOD_SECONDS = 30.0
BURST_SECONDS = 2.0
BURST_FACTOR = 2.0
MODELS = (ModelSpec("logistic_regression"), ModelSpec("mlp", hidden_units=128, l2_penalty=5.0))

_REPLACED_VALIDATION_SHARE = 0.9


@dataclass
class TaskSlot:
    """One buyer's current task for one model, and the requests already made for it."""

    buyer_id: str
    model: ModelSpec
    task_id: str = ""
    has_original_validation: bool = True
    used_request_keys: set = field(default_factory=set)

    def build_task_request(
        self, market: MarketDirectory, name: str, random: np.random.Generator | None = None
    ) -> TaskRequest:
        """Return the buyer's task. With `random`, its validation set is a new random subset."""
        with np.load(market.get_buyer_path(self.buyer_id, "train")) as table:
            train = encode_dataset(table["features"], table["labels"])
        with np.load(market.get_buyer_path(self.buyer_id, "validation")) as table:
            features, labels = table["features"], table["labels"]
        if random is not None:
            is_kept = random.random(len(labels)) < _REPLACED_VALIDATION_SHARE
            features, labels = features[is_kept], labels[is_kept]
        return TaskRequest(train, encode_dataset(features, labels), self.model, name=name)


def compute_zipf_weights(count: int) -> np.ndarray:
    """Return the probabilities of ranks 1 to `count`."""
    weights = np.arange(1, count + 1) ** -ZIPF_EXPONENT
    return weights / weights.sum()


def get_buyer_weight(buyer_id: str) -> float:
    """Return a buyer's relative request rate. Its rank is the number in its generated ID."""
    return (1 + int(buyer_id.removeprefix("b"))) ** -ZIPF_EXPONENT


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
        """
        is_search = self._random.random() < SEARCH_SHARE
        limit = int(self._random.integers(1, MAX_SEARCH_LIMIT + 1)) if is_search else None
        size = 0 if is_search else int((MAX_MIX_SIZE + 1) ** self._random.random())
        while (key := (limit, self._draw_sellers(size))) in slot.used_request_keys:
            size += 1
        slot.used_request_keys.add(key)
        if is_search:
            return QuoteRequest(slot.task_id, max_seller_count=limit, excluded_seller_ids=key[1])
        return QuoteRequest(slot.task_id, sorted(key[1]))

    def _draw_sellers(self, count: int) -> frozenset[str]:
        indices = set()
        count = min(count, MAX_MIX_SIZE, len(self._seller_ids) // 2)
        while len(indices) < count:
            draws = self._random.random(count - len(indices))
            indices.update(np.searchsorted(self._cumulative_weights[:-1], draws).tolist())
        return frozenset(self._seller_ids[list(indices)].tolist())
