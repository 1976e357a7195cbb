"""Joins a run's quotes with the corpus's ground truth."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

from calibration.corpus.market import LARGE_SELLER_ROW_COUNT, CorpusMarket
from calibration.corpus.tasks import SEARCH_SELLER_LIMIT, CorpusTask, list_subsets, list_tasks
from calibration.corpus.truth import TrueScores
from testing.accuracy.error_statistics import Estimate
from testing.accuracy.records import BenchmarkTask, Mix, QuoteRecord, TaskRecord

MAIN_CONDITION = "Sellers of 20,000 rows or more"
RANKING_CONDITION = "Rankings"
_MIN_DOZENS_SIZE = 12


@dataclass(frozen=True)
class SearchRegret:
    """Points of true gain lost against exhaustive search, within the same limits."""

    search: float
    largest_first: float
    nearest_first: float


@dataclass(frozen=True)
class DeliveredValue:
    """Test scores over the tuned free alternative's.

    Attributes:
        delivered_margin: 0 if the exchange sold nothing.
        pooled_margin: None if pooled training loses on the validation rows, so has no margin.
        is_covered: Whether the quote's interval for new rows held, if it sold one with an interval.
    """

    is_sold: bool
    delivered_margin: float
    pooled_margin: float | None
    is_covered: bool | None


class MarketEvaluation:
    """The ground truth of one market."""

    def __init__(self, market: CorpusMarket, scores: TrueScores) -> None:
        self.market, self._scores, self._tasks = market, scores, list_tasks(market)
        self._row_counts = {key: len(table.labels) for key, table in market.sellers.items()}

    def find_corpus_task(self, task: BenchmarkTask, quote: QuoteRecord) -> CorpusTask | None:
        """Return what `quote` predicts, or None if it omits a seller's optimized weight."""
        if task.options.get("weighting") != "optimized":
            return self._tasks[task.corpus_index]
        if set(quote.sold_weights) != set(quote.seller_ids):
            return None
        buyer_share = round(1 - sum(quote.sold_weights.values()), 3)
        return replace(self._tasks[task.corpus_index], buyer_share=buyer_share)

    def list_estimates(self, record: TaskRecord) -> list[Estimate]:
        """Return the estimate of each quote of `record` that describes a known training."""
        task, estimates = record.task, []
        quotes = [
            (quote, self._classify_request(task, quote.seller_ids)) for quote in record.quotes
        ]
        quotes += [(quote, "Chosen by a search") for quote in record.searches if quote.seller_ids]
        quotes += [(entry, RANKING_CONDITION) for entry in record.rankings]
        for quote, condition in quotes:
            if (corpus_task := self.find_corpus_task(task, quote)) is not None:
                estimate = Estimate(
                    market_name=self.market.name,
                    task_key=(task.corpus_index, task.split),
                    kind=task.model["kind"],
                    metric=task.metric,
                    condition=condition,
                    row_count=sum(self._row_counts[key] for key in quote.seller_ids),
                    true_gain=self._scores.get_gain(
                        self.market, corpus_task, quote.seller_ids, task.metric, task.split
                    ),
                    predicted_gain=quote.predicted_gain,
                    gain_interval=quote.gain_interval,
                )
                estimates.append(estimate)
        return estimates

    def list_regrets(self, record: TaskRecord) -> list[SearchRegret]:
        """Compare each search of `record` with the simple strategies."""
        task = self._tasks[record.task.corpus_index]
        gains = {
            mix: self._scores.get_gain(self.market, task, mix, record.task.metric)
            for mix in [(), *list_subsets(record.task.candidate_ids)]
        }
        return [compute_regret(record, quote, gains, self._row_counts) for quote in record.searches]

    def measure_value(self, record: TaskRecord) -> DeliveredValue:
        """Compare the purchase of `record` with tuned pooled training on the same sellers."""
        task, metric = self._tasks[record.task.corpus_index], record.task.metric
        free_validation_score, free_score = self._tune_model(task, (), metric)
        pooled_validation_score, pooled_score = self._tune_model(
            task, record.task.purchased_mix, metric
        )
        is_useful = pooled_validation_score > free_validation_score
        pooled_margin = pooled_score - free_score if is_useful else None
        if record.purchase is None:
            return DeliveredValue(False, 0.0, pooled_margin, None)
        score, interval = record.purchase.test_score, record.purchase.deliverable_interval
        gain = score - self._scores.get_score(self.market, task.baseline, metric, "test")
        is_covered = interval and interval[0] <= gain <= interval[1]
        return DeliveredValue(True, score - free_score, pooled_margin, is_covered)

    def _tune_model(self, task: CorpusTask, mix: Mix, metric: str) -> list[float]:
        """Return the best model's validation and test score. It may be linear for an MLP task."""
        return max(
            [
                self._scores.get_tuned_score(self.market, other, mix, metric, split)
                for split in ("validation", "test")
            ]
            for other in self._tasks
            if other.tuned_mixes
            and other.baseline.buyer_id == task.baseline.buyer_id
            and other.baseline.model.kind in (task.baseline.model.kind, "logistic_regression")
        )

    def _classify_request(self, task: BenchmarkTask, mix: Mix) -> str:
        row_counts = [self._row_counts[seller_id] for seller_id in mix]
        train_row_count = len(self.market.buyers[task.buyer_id].train.labels)
        conditions = {
            "Optimized weighting": "weighting" in task.options,
            "Balanced class weights": "class_weight" in task.model,
            "Label groups": "label_groups" in task.options,
            "600 validation rows": task.split == "small_validation",
            f"Buyer of {train_row_count:,} rows": train_row_count >= 10_000,
            "Mixes of 12 or more": len(mix) >= _MIN_DOZENS_SIZE,
            "One seller of 1,000 rows": sum(row_counts) <= 1_000,
            "Sellers of 1,000 to 6,000 rows": max(row_counts) < LARGE_SELLER_ROW_COUNT,
            "Large and small sellers": min(row_counts) < LARGE_SELLER_ROW_COUNT,
        }
        return next((name for name, applies in conditions.items() if applies), MAIN_CONDITION)


def compute_regret(
    record: TaskRecord, search: QuoteRecord, gains: dict[Mix, float], row_counts: dict[str, int]
) -> SearchRegret:
    """Return the regrets within the limits of `search`, given each subset's true gain."""
    # A quote that leaves a named seller unsold is no price for that mix.
    prices = {
        quote.seller_ids: quote.price_cents
        for quote in record.quotes
        if len(quote.sold_weights) == len(quote.seller_ids)
    }

    def is_affordable(mix: Mix) -> bool:
        return search.budget_cents is None or prices.get(mix, float("inf")) <= search.budget_cents

    best_gain = max(gains[mix] for mix in [(), search.seller_ids, *filter(is_affordable, gains)])
    largest = sorted(record.task.candidate_ids, key=row_counts.__getitem__, reverse=True)
    nearest = sorted(record.distances, key=record.distances.__getitem__)
    return SearchRegret(
        search=best_gain - gains[search.seller_ids],
        largest_first=best_gain - gains[_choose_in_order(largest, is_affordable)],
        nearest_first=best_gain - gains[_choose_in_order(nearest, is_affordable)],
    )


def _choose_in_order(seller_ids: Sequence[str], is_affordable: Callable[[Mix], bool]) -> Mix:
    """Add each of `seller_ids` that keeps the mix affordable, up to the seller limit."""
    mix: Mix = ()
    for seller_id in seller_ids:
        extended = tuple(sorted((*mix, seller_id)))
        if len(extended) <= SEARCH_SELLER_LIMIT and is_affordable(extended):
            mix = extended
    return mix
