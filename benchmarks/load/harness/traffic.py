"""The seeded plan of a run: when each session starts, and its distinct requests.

The plan depends on no answer, so two commits get the same requests at the same times.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from benchmarks.load.harness.workloads import FIRST_SEARCH_SELLER_COUNT, QuoteKind, Workload
from benchmarks.load.markets.patients import compute_zipf_weights

MAX_SEARCH_SELLER_COUNT = 8
# At the default tariff, from half a point to ten points.
_BUDGET_CENTS = (5_000, 100_000)
_TARGET_MARGINS = (0.3, 4.0)
_MAX_ATTEMPT_COUNT = 100
_SERIES_PER_RUN = 2**16


@dataclass(frozen=True)
class QuoteRequest:
    """The arguments of a quote.

    Attributes:
        seller_ids: The sorted mix, or None for a search.
        target_margin: The points above the free model's score that a target demands.
    """

    kind: QuoteKind
    seller_ids: tuple[str, ...] | None = None
    max_seller_count: int | None = None
    excluded_seller_ids: frozenset[str] = frozenset()
    budget_cents: int | None = None
    target_margin: float | None = None

    @property
    def is_search(self) -> bool:
        """Whether the exchange chooses the sellers."""
        return self.seller_ids is None

    def get_arguments(self, free_score: float) -> dict[str, Any]:
        """Return the keyword arguments of `Client.request_quote`."""
        margin = self.target_margin
        return {
            "seller_ids": self.seller_ids,
            "max_seller_count": self.max_seller_count,
            "excluded_seller_ids": self.excluded_seller_ids,
            "budget_cents": self.budget_cents,
            "target_score": None if margin is None else round(min(100, free_score + margin), 1),
            "estimate": "simulated" if self.kind == "simulated" else "fast",
        }


@dataclass(frozen=True)
class SessionPlan:
    """One new task and its requests.

    Attributes:
        series_index: The buyer's series of tasks, in which this task replaces the previous one.
        quotes: Each further quote, with its seconds after the first answer.
    """

    index: int
    start_seconds: float
    buyer_index: int
    series_index: int
    first_search: QuoteRequest
    quotes: Sequence[tuple[float, QuoteRequest]]
    has_purchase: bool


class RequestGenerator:
    """Draws requests for sellers whose popularity is Zipf, in the order of `seller_ids`."""

    def __init__(
        self, workload: Workload, seller_ids: Sequence[str], random: np.random.Generator
    ) -> None:
        self._workload = workload
        self._seller_ids = np.array(seller_ids)
        self._weights = compute_zipf_weights(len(seller_ids))
        self._max_size = max(1, min(workload.max_mix_size, len(seller_ids) * 4 // 5))
        self._random = random

    def draw_first_search(self) -> QuoteRequest:
        """Return the search of a first answer."""
        return QuoteRequest(
            "budget", max_seller_count=FIRST_SEARCH_SELLER_COUNT, budget_cents=self._draw_budget()
        )

    def draw_requests(self, count: int) -> list[QuoteRequest]:
        """Return `count` different requests for one task.

        Raises:
            ValueError: The market has too few sellers for that many.
        """
        requests: dict[QuoteRequest, None] = {}
        kinds, shares = zip(*self._workload.quote_shares.items(), strict=True)
        for _ in range(count):
            attempts = self._random.choice(len(kinds), _MAX_ATTEMPT_COUNT, p=shares)
            candidates = (x for index in attempts for x in self._iterate_requests(kinds[index]))
            if (request := next((x for x in candidates if x not in requests), None)) is None:
                seller_count, request_count = len(self._seller_ids), len(requests)
                raise ValueError(f"{seller_count=} allows no new request after {request_count=}")
            requests[request] = None
        return list(requests)

    def _iterate_requests(self, kind: QuoteKind) -> Iterator[QuoteRequest]:
        """Yield a request, and substitutes in case it is a repeat.

        A mix has a log-uniform size, and each substitute is one larger. A search's substitutes
        exclude more and more sellers.
        """
        random = self._random
        if kind in ("mix", "simulated"):
            for size in range(int((self._max_size + 1) ** random.random()), self._max_size + 1):
                yield QuoteRequest(kind, tuple(sorted(self._draw_sellers(size))))
            return
        limit = int(random.integers(1, MAX_SEARCH_SELLER_COUNT + 1))
        budget_cents = self._draw_budget() if kind == "budget" else None
        margin = round(random.uniform(*_TARGET_MARGINS), 1) if kind == "target" else None
        for size in range(self._max_size // 2 + 1):
            excluded_ids = frozenset(self._draw_sellers(size))
            yield QuoteRequest(kind, None, limit, excluded_ids, budget_cents, margin)

    def _draw_budget(self) -> int:
        low, high = _BUDGET_CENTS
        return round(low * (high / low) ** self._random.random())

    def _draw_sellers(self, count: int) -> list[str]:
        return self._random.choice(self._seller_ids, count, False, self._weights).tolist()


def get_sample_series_index(run_index: int) -> int:
    """Return the series of a run's sampled tasks. Its sessions use the following ones."""
    return run_index * _SERIES_PER_RUN


def plan_sessions(
    workload: Workload,
    seller_ids: Sequence[str],
    buyer_count: int,
    periods: Sequence[tuple[float, float]],
    run_index: int,
) -> list[SessionPlan]:
    """Return the sessions of consecutive `periods`, given as sessions an hour and seconds.

    Arrivals are Poisson, conditioned on each period's count. Buyers are Zipf. A session continues
    its buyer's series that has been idle longest, if that began half a session ago or earlier.
    Otherwise it begins another series, as a second member of the team would.
    """
    random = np.random.default_rng(run_index)
    generator = RequestGenerator(workload, seller_ids, random)
    period_starts = itertools.accumulate((seconds for _, seconds in periods), initial=0.0)
    start_times = [
        period_start + offset
        for period_start, (rate, seconds) in zip(period_starts, periods, strict=False)
        for offset in np.sort(random.uniform(0, seconds, round(rate * seconds / 3_600))).tolist()
    ]
    last_starts: dict[int, dict[int, float]] = defaultdict(dict)
    plans, buyer_weights = [], compute_zipf_weights(buyer_count)
    for index, start_seconds in enumerate(start_times):
        buyer_index = int(random.choice(buyer_count, p=buyer_weights))
        series = last_starts[buyer_index]
        series_index = min(series, key=series.__getitem__, default=None)
        if not series or start_seconds - series[series_index] < workload.session_seconds / 2:
            series_index = get_sample_series_index(run_index) + 1 + len(series)
        series[series_index] = start_seconds
        offsets = np.sort(random.uniform(0, workload.session_seconds, workload.quote_count))
        quotes = zip(offsets.tolist(), generator.draw_requests(workload.quote_count), strict=True)
        # Evenly spaced, so that a short run has its share too.
        share = workload.purchase_share
        has_purchase = int((index + 1) * share + 0.5) > int(index * share + 0.5)
        search = generator.draw_first_search()
        plans.append(
            SessionPlan(
                index, start_seconds, buyer_index, series_index, search, list(quotes), has_purchase
            )
        )
    return plans
