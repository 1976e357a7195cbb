"""Sends the benchmark's requests to a cluster, through the SDK only.

Usage: python -m testing.accuracy.collection MARKET_DIRECTORY TASKS.json OUTPUT.json WORKER_COUNT
    ESTIMATE

It imports nothing of the corpus, so that an earlier release's interpreter can run it.
"""

import statistics
import sys
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import msgspec
import numpy as np
from sklearn.metrics import recall_score

from lattice_exchange import Client, LatticeError, ModelSpec
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from testing.accuracy.records import BenchmarkTask, Mix, PurchaseRecord, QuoteRecord, TaskRecord

_TIMEOUT_SECONDS = 1_800


class TaskSession:
    """Sends one task's requests, and fills `record`."""

    def __init__(
        self, task: BenchmarkTask, client: Client, train_path: Path, estimate: str = "fast"
    ) -> None:
        self.record = TaskRecord(task)
        self.task_id: str | None = None
        self._task, self._client, self._train_path = task, client, train_path
        # An earlier release's SDK has no such argument.
        self._options = {} if estimate == "fast" else {"estimate": estimate}

    def create_task(self) -> None:
        """Upload the task, and set `task_id` unless it is refused."""
        with self._record_failure("create_task"):
            self.task_id = self._client.create_task(
                train=self._train_path,
                validation=self._train_path.with_stem(self._task.split),
                model=ModelSpec(**self._task.model),
                metric=self._task.metric,
                **self._task.options,
            ).task_id

    def collect_quotes(self) -> None:
        """Quote every mix, rank the single sellers, and search without and with a budget."""
        for mix in self._task.mixes:
            with self._record_failure("request_quote"):
                self.record.quotes.append(self._request_quote(mix))
        if seller_ids := [mix[0] for mix in self._task.mixes if len(mix) == 1]:
            with self._record_failure("rank_sellers"):
                self._rank_sellers(sorted(set(seller_ids)))
        if self._task.candidate_ids:
            with self._record_failure("search"):
                self._search_candidates(self._task.candidate_ids, self._task.max_seller_count)

    def buy_mix(self) -> None:
        """Pay for `purchased_mix` if it is sold, and score the delivered model on the test rows."""
        with self._record_failure("purchase"):
            quote = self._client.request_quote(self.task_id, self._task.purchased_mix)
            if not quote.lines:
                return
            payment = self._client.settle_quote(quote, timeout_seconds=_TIMEOUT_SECONDS)
            if payment.status != "settled":
                self.record.failures.append(f"purchase: voided: {payment.void_reason}")
                return
            estimator = self._client.fetch_estimator(payment)
            with np.load(self._train_path.with_stem("test")) as table:
                labels = table["labels"].astype(str)
                predictions = estimator.predict(table["features"].astype(np.float32)).astype(str)
            average = {"accuracy": "weighted", "balanced_accuracy": "macro"}[self._task.metric]
            score = recall_score(labels, predictions, labels=np.unique(labels), average=average)
            self.record.purchase = PurchaseRecord(quote.deliverable_interval, 100 * float(score))

    def _rank_sellers(self, seller_ids: Sequence[str]) -> None:
        self.record.rankings = [
            QuoteRecord(
                seller_ids=(entry.seller_id,),
                predicted_gain=entry.predicted_gain,
                gain_interval=entry.gain_interval,
            )
            for entry in self._client.rank_sellers(self.task_id, seller_ids).sellers
        ]

    def _search_candidates(self, candidate_ids: Mix, max_seller_count: int) -> None:
        prices = [
            quote.price_cents
            for quote in self.record.quotes
            if quote.price_cents and set(quote.seller_ids) <= set(candidate_ids)
        ]
        for budget_cents in (None, int(statistics.median(prices or [0]))):
            limits = {"max_seller_count": max_seller_count, "budget_cents": budget_cents}
            self.record.searches.append(self._request_quote(candidate_ids, **limits))
        ranking = self._client.rank_sellers(self.task_id, candidate_ids)
        self.record.distances = {seller.seller_id: seller.distance for seller in ranking.sellers}

    def _request_quote(self, seller_ids: Mix, **limits: int | None) -> QuoteRecord:
        quote = self._client.request_quote(
            self.task_id, seller_ids, require_all=True, **limits, **self._options
        )
        sold_weights = {line.seller_id: line.weight for line in quote.lines}
        return QuoteRecord(
            seller_ids=tuple(sorted(sold_weights)) if limits else seller_ids,
            sold_weights=sold_weights,
            predicted_gain=quote.predicted_gain,
            gain_interval=quote.gain_interval,
            price_cents=quote.price_cents,
            budget_cents=limits.get("budget_cents"),
        )

    @contextmanager
    def _record_failure(self, operation: str) -> Iterator[None]:
        try:
            yield
        except LatticeError as error:
            self.record.failures.append(f"{operation}: {error}")


def collect_run(
    cluster: LocalCluster, tasks: Sequence[BenchmarkTask], concurrency: int, estimate: str = "fast"
) -> list[TaskRecord]:
    """Create `tasks`, and request their quotes.

    Purchases come last, because they change later quotes.
    """
    with ExitStack() as stack, ThreadPoolExecutor(concurrency) as executor:
        sessions = [
            TaskSession(
                task,
                stack.enter_context(
                    cluster.create_client(task.buyer_id, retry_seconds=_TIMEOUT_SECONDS)
                ),
                cluster.market.get_buyer_path(task.buyer_id, "train"),
                estimate,
            )
            for task in tasks
        ]
        list(executor.map(TaskSession.create_task, sessions))
        accepted = [session for session in sessions if session.task_id is not None]
        list(executor.map(TaskSession.collect_quotes, accepted))
        buying = [session for session in accepted if session.record.task.purchased_mix]
        list(executor.map(TaskSession.buy_mix, buying))
    return [session.record for session in sessions]


def main() -> None:
    market_directory, tasks_path, output_path = map(Path, sys.argv[1:4])
    worker_count = int(sys.argv[4])
    tasks = msgspec.json.decode(tasks_path.read_bytes(), type=list[BenchmarkTask])
    options = ClusterOptions(replica_count=1, node_count=1, worker_count=worker_count)
    with LocalCluster(market_directory, market_directory / "state", options) as cluster:
        run = collect_run(cluster, tasks, worker_count, estimate=sys.argv[5])
        output_path.write_bytes(msgspec.json.encode(run))


if __name__ == "__main__":
    main()
