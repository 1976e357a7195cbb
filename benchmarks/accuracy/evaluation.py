"""Joins quotes with ground truth, and computes the benchmark's statistics."""

from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

import numpy as np
from scipy.stats import spearmanr

from benchmarks.accuracy.records import QuoteRecord, RunRecord
from benchmarks.accuracy.workload import (
    LARGE_SELLER_ROW_COUNT,
    SEARCH_SELLER_LIMIT,
    BenchmarkTask,
    list_subsets,
)
from lattice_exchange.protocol.specs import Metric, ModelKind
from lattice_exchange.simulation.truth_cache import TruthCache

HARMFUL_GAIN = -1.0
Mix = tuple[str, ...]


@dataclass(frozen=True)
class Estimate:
    """One prediction beside its true value, in points."""

    task_index: int
    kind: ModelKind
    metric: Metric
    seller_ids: Mix
    has_large_seller: bool
    true_gain: float
    predicted_gain: float
    gain_interval: tuple[float, float] | None = None


@dataclass(frozen=True)
class ErrorSummary:
    """Statistics of a set of estimates. A statistic that does not apply is None."""

    count: int
    mean_absolute_error: float
    bias: float
    rank_correlation: float | None
    coverage: float | None
    mean_width: float | None


@dataclass(frozen=True)
class SearchRegret:
    """Points of true gain lost against exhaustive search, within the same limits."""

    kind: ModelKind
    has_budget: bool
    search: float
    largest_first: float
    nearest_first: float


class MarketEvaluation:
    """The ground truth of one market's tasks, applied to the quotes of a run."""

    def __init__(self, tasks: Sequence[BenchmarkTask], truth: TruthCache) -> None:
        self.tasks, self.truth = tasks, truth
        sellers = truth.market.read_manifest().sellers
        self._row_counts = {key: seller.row_count for key, seller in sellers.items()}

    def get_true_gain(self, task_index: int, mix: Mix, metric: Metric, weights=None) -> float:
        """Return the true gain of `mix` on a task."""
        task = self.tasks[task_index]
        return self.truth.get_true_gain(task.buyer_id, mix, task.model, weights).get_gain(metric)

    def build_estimate(self, task_index: int, metric: Metric, mix: Mix, gain: float) -> Estimate:
        """Pair the predicted `gain` of a pooled `mix` with its true value."""
        return Estimate(
            task_index=task_index,
            kind=self.tasks[task_index].model.kind,
            metric=metric,
            seller_ids=mix,
            has_large_seller=any(self._row_counts[key] > LARGE_SELLER_ROW_COUNT for key in mix),
            true_gain=self.get_true_gain(task_index, mix, metric),
            predicted_gain=gain,
        )

    def list_estimates(self, run: RunRecord, request: str = "mix") -> list[Estimate]:
        """Return the estimates of the quotes of one `request` type whose mix is known."""
        estimates = []
        for quote in run.quotes:
            if quote.request != request or not has_known_mix(quote):
                continue
            key = (quote.task_index, quote.seller_ids, quote.metric)
            estimate = self.build_estimate(key[0], quote.metric, key[1], quote.predicted_gain)
            true_gain = self.get_true_gain(*key, get_weights(quote))
            estimates.append(
                replace(estimate, true_gain=true_gain, gain_interval=quote.gain_interval)
            )
        return estimates

    def list_sold_gains(self, run: RunRecord, request: str) -> list[float]:
        """Return the true accuracy gain, alone, of each candidate that has a line in a quote."""
        return [
            self.get_true_gain(quote.task_index, (seller_id,), "accuracy")
            for quote in run.quotes
            if quote.request == request and quote.metric == "accuracy"
            for seller_id in quote.sold_weights
            if seller_id in self.tasks[quote.task_index].candidate_ids
        ]

    def list_marginal_gains(self, run: RunRecord) -> list[float]:
        """Return what each line adds to the other, in named mixes that sold one or two sellers."""
        return [
            self.get_true_gain(quote.task_index, sold_ids, quote.metric)
            - self.get_true_gain(quote.task_index, tuple(set(sold_ids) - {key}), quote.metric)
            for quote in run.quotes
            if (quote.request, quote.metric) == ("mix", "accuracy")
            and len(sold_ids := tuple(sorted(quote.sold_weights))) <= SEARCH_SELLER_LIMIT
            and set(sold_ids) <= set(self.tasks[quote.task_index].candidate_ids)
            for key in sold_ids
        ]

    def list_regrets(self, run: RunRecord, metric: Metric) -> list[SearchRegret]:
        """Compare each search for `metric` with the simple strategies."""
        quotes = [quote for quote in run.quotes if quote.metric == metric]
        prices = defaultdict(dict)
        for quote in quotes:
            # A quote that leaves a named seller unsold is no price for that mix.
            if quote.request == "mix" and len(quote.sold_weights) == len(quote.seller_ids):
                prices[quote.task_index][quote.seller_ids] = quote.price_cents
        return [
            self._compute_regret(quote, prices[quote.task_index], run.distances[quote.task_index])
            for quote in quotes
            if quote.request == "search"
        ]

    def _compute_regret(
        self, search: QuoteRecord, prices: dict[Mix, int], distances: dict[str, float]
    ) -> SearchRegret:
        task = self.tasks[search.task_index]

        def is_affordable(mix: Mix) -> bool:
            return search.budget_cents is None or prices.get(mix, np.inf) <= search.budget_cents

        def get_gain(mix: Mix) -> float:
            return self.get_true_gain(search.task_index, mix, search.metric)

        affordable = filter(is_affordable, list_subsets(task.candidate_ids))
        best_gain = max(map(get_gain, [(), search.seller_ids, *affordable]))
        largest = sorted(task.candidate_ids, key=self._row_counts.get, reverse=True)
        nearest = sorted(distances, key=distances.get)
        return SearchRegret(
            kind=task.model.kind,
            has_budget=search.budget_cents is not None,
            search=best_gain - get_gain(search.seller_ids),
            largest_first=best_gain - get_gain(choose_in_order(largest, is_affordable)),
            nearest_first=best_gain - get_gain(choose_in_order(nearest, is_affordable)),
        )


def has_known_mix(quote: QuoteRecord) -> bool:
    """Return False for an empty mix, and for an optimized mix that omits a seller's weight."""
    is_weighted = quote.request != "optimized" or set(quote.sold_weights) == set(quote.seller_ids)
    return bool(quote.seller_ids) and is_weighted


def get_weights(quote: QuoteRecord) -> list[float] | None:
    """Return the sellers' shares of the loss if `quote` has optimized weighting."""
    if quote.request != "optimized":
        return None
    return [quote.sold_weights[seller_id] for seller_id in quote.seller_ids]


def choose_in_order(seller_ids: Sequence[str], is_affordable: Callable[[Mix], bool]) -> Mix:
    """Add each of `seller_ids` that keeps the mix affordable, up to the seller limit."""
    mix: Mix = ()
    for seller_id in seller_ids:
        extended = tuple(sorted((*mix, seller_id)))
        if len(extended) <= SEARCH_SELLER_LIMIT and is_affordable(extended):
            mix = extended
    return mix


def predict_best_constants(estimates: Sequence[Estimate]) -> list[Estimate]:
    """Predict each task's median true gain, which is the constant with the least error."""
    return [
        replace(estimate, predicted_gain=median, gain_interval=None)
        for group in _group_by_task(estimates)
        for median in [float(np.median([estimate.true_gain for estimate in group]))]
        for estimate in group
    ]


def summarize_errors(estimates: Sequence[Estimate]) -> ErrorSummary:
    """Summarize non-empty `estimates`. The rank correlation is the mean over tasks."""
    errors = np.array([estimate.predicted_gain - estimate.true_gain for estimate in estimates])
    correlations = []
    for group in _group_by_task(estimates):
        gains = np.array([(estimate.predicted_gain, estimate.true_gain) for estimate in group])
        if len(group) >= 5:
            correlations.append(spearmanr(gains).statistic if np.ptp(gains, axis=0).all() else 0.0)
    bounded = [(*e.gain_interval, e.true_gain) for e in estimates if e.gain_interval is not None]
    return ErrorSummary(
        count=len(estimates),
        mean_absolute_error=float(np.abs(errors).mean()),
        bias=float(errors.mean()),
        rank_correlation=compute_mean(correlations),
        coverage=compute_mean([low <= gain <= high for low, high, gain in bounded]),
        mean_width=compute_mean([high - low for low, high, _ in bounded]),
    )


def compute_mean(values: Sequence[float]) -> float | None:
    """Return the mean of `values`, or None if there are none."""
    return float(np.mean(values)) if len(values) else None


def _group_by_task(estimates: Sequence[Estimate]) -> list[list[Estimate]]:
    groups = defaultdict(list)
    for estimate in estimates:
        groups[estimate.task_index, estimate.metric].append(estimate)
    return list(groups.values())
