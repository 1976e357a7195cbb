"""Sends the benchmark's requests to a running cluster, through the SDK only."""

import statistics
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import get_args

import msgspec
import numpy as np

from benchmarks.accuracy.records import QuoteRecord, RunRecord
from benchmarks.accuracy.workload import SEARCH_SELLER_LIMIT, BenchmarkTask, list_subsets
from lattice_exchange import Client, LatticeError
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.simulation.cluster import LocalCluster
from lattice_exchange.simulation.truth_cache import TruthCache

METRICS: tuple[Metric, ...] = get_args(Metric)
_OPTIMIZED_MIX_COUNT = 2
_PILOT_TIMEOUT_SECONDS = 1_800
_PILOT_POLL_SECONDS = 3


class TaskSession:
    """One `BenchmarkTask`, as a task on the exchange for each metric and weighting."""

    def __init__(self, index: int, task: BenchmarkTask, client: Client, truth: TruthCache) -> None:
        self.index, self.task, self.client, self.truth = index, task, client, truth
        self.failures: list[str] = []
        train, validation = truth.list_paths(task.buyer_id, ())
        arguments = {"train": train, "validation": validation, "model": task.model}
        self._tasks = {metric: client.create_task(**arguments, metric=metric) for metric in METRICS}
        self._optimized_task = client.create_task(**arguments, weighting="optimized")

    def collect_quotes(self) -> list[QuoteRecord]:
        """Quote every mix and search for each metric, and some mixes with optimized weighting."""
        records = []
        subsets = set(list_subsets(self.task.candidate_ids))
        for metric in METRICS:
            mixes = self._request_records(metric, "mix", self.task.mixes)
            prices = [record.price_cents for record in mixes if record.seller_ids in subsets]
            records += mixes
            # Half of the subsets that have a price are affordable within this budget.
            budget_cents = int(statistics.median([price for price in prices if price] or [0]))
            for budget in (None, budget_cents):
                limits = {"max_seller_count": SEARCH_SELLER_LIMIT, "budget_cents": budget}
                records += self._request_records(
                    metric, "search", [self.task.candidate_ids], **limits
                )
        pairs = [mix for mix in self.task.mixes if len(mix) == 2 and mix in subsets]
        optimized_mixes = pairs[:: max(1, len(pairs) - 1)][:_OPTIMIZED_MIX_COUNT]
        return records + self._request_records("accuracy", "optimized", optimized_mixes)

    def get_distances(self) -> dict[str, float]:
        """Return the distance to each candidate."""
        ranking = self.client.rank_sellers(self._tasks["accuracy"], self.task.candidate_ids)
        return {seller.seller_id: seller.distance for seller in ranking.sellers}

    def buy_best_mix(self) -> QuoteRecord | None:
        """Pay for the mix that a search chooses, and score the model that is delivered."""
        try:
            return self._buy_best_mix()
        except LatticeError as error:
            self.failures.append(f"task {self.index} purchase: {error}")
            return None

    def _buy_best_mix(self) -> QuoteRecord | None:
        quote = self.client.request_quote(
            self._tasks["accuracy"], self.task.candidate_ids, max_seller_count=SEARCH_SELLER_LIMIT
        )
        record = self._build_record(quote, "accuracy", "search", self.task.candidate_ids, None)
        if not quote.lines:
            return None
        payment = self.client.settle_quote(quote)
        if payment.status != "settled":
            self.failures.append(f"task {self.index}: payment voided: {payment.void_reason}")
            return None
        estimator = self.client.fetch_estimator(payment)
        with np.load(self.truth.market.get_buyer_path(self.task.buyer_id, "validation")) as table:
            predictions = estimator.predict(table["features"].astype(np.float32))
            accuracy = 100 * float(np.mean(predictions.astype(str) == table["labels"].astype(str)))
        baseline = self.truth.get_scores(self.task.buyer_id, (), self.task.model)
        return msgspec.structs.replace(record, delivered_gain=accuracy - baseline.accuracy)

    def _request_records(self, metric, request, mixes, **limits) -> list[QuoteRecord]:
        task = self._optimized_task if request == "optimized" else self._tasks[metric]
        records = []
        for seller_ids in mixes:
            try:
                quote = self.client.request_quote(task, seller_ids, require_all=True, **limits)
            except LatticeError as error:
                self.failures.append(f"task {self.index} {metric} {seller_ids}: {error}")
                continue
            budget_cents = limits.get("budget_cents")
            records.append(self._build_record(quote, metric, request, seller_ids, budget_cents))
        return records

    def _build_record(self, quote, metric, request, seller_ids, budget_cents) -> QuoteRecord:
        sold_weights = {line.seller_id: line.weight for line in quote.lines}
        return QuoteRecord(
            task_index=self.index,
            metric=metric,
            request=request,
            seller_ids=tuple(sorted(sold_weights)) if request == "search" else seller_ids,
            sold_weights=sold_weights,
            baseline_score=quote.baseline_score,
            predicted_gain=quote.predicted_gain,
            gain_interval=quote.gain_interval,
            surrogate_gain=quote.surrogate_gain,
            deliverable_gain=quote.deliverable_gain,
            priced_gain=quote.priced_gain,
            reference_gain=quote.reference_gain,
            price_cents=quote.price_cents,
            budget_cents=budget_cents,
        )


def collect_run(
    cluster: LocalCluster,
    tasks: Sequence[BenchmarkTask],
    truth: TruthCache,
    *,
    include_purchases: bool,
) -> RunRecord:
    """Create `tasks`, wait for the pilots that they start, and request their quotes.

    Purchases come last, because their training jobs become evidence for later quotes.
    """
    run = RunRecord()
    with ExitStack() as stack, ThreadPoolExecutor(len(tasks)) as executor:
        clients = [stack.enter_context(cluster.create_client(task.buyer_id)) for task in tasks]
        indices = range(len(tasks))
        sessions = list(executor.map(TaskSession, indices, tasks, clients, [truth] * len(tasks)))
        _wait_for_pilots(cluster)
        for records in executor.map(TaskSession.collect_quotes, sessions):
            run.quotes += records
        run.distances = list(executor.map(TaskSession.get_distances, sessions))
        if include_purchases:
            run.purchases = list(filter(None, executor.map(TaskSession.buy_best_mix, sessions)))
    run.failures = [failure for session in sessions for failure in session.failures]
    return run


def _wait_for_pilots(cluster: LocalCluster) -> None:
    deadline = time.monotonic() + _PILOT_TIMEOUT_SECONDS
    with cluster.create_operator_client() as operator:
        while time.monotonic() < deadline:
            time.sleep(_PILOT_POLL_SECONDS)
            if operator.get_cluster_status().pending_joint_pilot_count == 0:
                return
    raise TimeoutError(f"joint pilots are still pending after {_PILOT_TIMEOUT_SECONDS} s")
