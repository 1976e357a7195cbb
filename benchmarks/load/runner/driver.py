"""Sends requests at their scheduled times, whether or not earlier ones have been answered."""

import asyncio
import gc
import re
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import cycle
from typing import Self

import numpy as np

from benchmarks.load import workload
from benchmarks.load.runner.api_client import MarketClients
from benchmarks.load.runner.checks import AnswerChecker
from benchmarks.load.runner.faults import SellerFaults, reissue_commitment
from benchmarks.load.workload import TaskSlot
from lattice_exchange.client import Quote
from lattice_exchange.protocol.api_quotes import QuoteRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.cluster import ClusterState
from lattice_exchange.simulation.market_directory import MarketDirectory
from testing.open_loop import start_scheduled_calls

Operation = Callable[[], Awaitable[Sequence[str]]]
"""Makes one call, and returns the labels under which to record its latency."""

_MAX_SAMPLE_COUNT = 5_000
_MAX_THREAD_COUNT = 512
_CREATION_RETRY_SECONDS = 2.0
# After twice the peak, this share of the rate is 60% of the peak.
_RECOVERY_RATE_SHARE = 0.3
_RECOVERY_LABELS, _RECOVERY_STAGE_SECONDS = ("recovering_quote", "recovered_quote"), 30.0


@dataclass(frozen=True)
class Rates:
    """Mean events a second. `flood` is a further stream of quote requests from one buyer.

    Attributes:
        quotes_per_task: The served quotes after which a task is replaced; 0 for never.
        ranking_size: The random sellers that a ranking names; 0 for the whole market.
        estimate: That of every quote but a new task's first search.
        has_recovery: Whether quotes continue at a lower rate in the first minute of the drain,
            beside the SDKs' backlog. Each half of that minute has its own label.
    """

    quotes: float
    quotes_per_task: int = 0
    reissues: float = 0.0
    purchases: float = 0.0
    flood: float = 0.0
    ranking_size: int = 0
    workload_name: workload.Workload = "narrow"
    estimate: str = "fast"
    has_recovery: bool = False


@dataclass
class Observations:
    """What happened in one period. Latencies run from the scheduled time of each request.

    The latency `send_lag` is the driver's own: from the scheduled time to the start of the request.
    """

    latencies: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    counts: Counter[str] = field(default_factory=Counter)
    misses: Counter[str] = field(default_factory=Counter)

    @contextmanager
    def record_latency(self, label: str) -> Iterator[None]:
        """Record the duration of the block, unless it raises."""
        started_at = time.monotonic()
        yield
        self.latencies[label].append(time.monotonic() - started_at)

    def add_observations(self, other: Self) -> None:
        """Include the observations of another driver."""
        self.counts += other.counts
        self.misses += other.misses
        for label, values in other.latencies.items():
            self.latencies[label] += values


class _Period:
    """Schedules and records the operations of one period, as tasks of `group`."""

    def __init__(
        self, group: asyncio.TaskGroup, duration_seconds: float, random: np.random.Generator
    ) -> None:
        self._group = group
        self._duration_seconds = duration_seconds
        self._random = random
        self._started_at = time.monotonic()
        self.observations = Observations()

    def start_stream(
        self, name: str, rate: float, operation: Operation, span: tuple[float, float] | None = None
    ) -> None:
        """`span` is the stream's start and duration in seconds, by default those of the period."""
        start_seconds, duration_seconds = span or (0.0, self._duration_seconds)
        offsets = workload.iterate_arrival_times(rate, duration_seconds, self._random)
        times = (self._started_at + start_seconds + seconds for seconds in offsets)
        record_outcome = partial(self._record_outcome, name, operation)
        self._group.create_task(start_scheduled_calls(times, record_outcome, time.monotonic))

    def start_operation(self, name: str, operation: Operation) -> None:
        self._group.create_task(self._record_outcome(name, operation, time.monotonic()))

    async def _record_outcome(self, name: str, operation: Operation, scheduled_at: float) -> None:
        observations = self.observations
        observations.counts[f"{name}_sent"] += 1
        observations.latencies["send_lag"].append(time.monotonic() - scheduled_at)
        try:
            labels = await operation()
        except LatticeError as error:
            observations.misses[":".join([name, *_describe_error(error)])] += 1
            labels = [f"{name}_miss"]
        except asyncio.CancelledError:
            observations.misses[f"{name}:unfinished"] += 1
            raise
        for label in labels:
            observations.latencies[label].append(time.monotonic() - scheduled_at)
        if time.monotonic() <= self._started_at + self._duration_seconds:
            observations.counts.update(f"{label}_in_period" for label in labels[:1])


class LoadDriver:
    """Drives the buyers in `state`, and the local sellers' commitments. It needs a running loop.

    Attributes:
        samples: Quotes on the buyers' unchanged tables, for comparison with the ground truth.
    """

    def __init__(
        self,
        state: ClusterState,
        market: MarketDirectory,
        clients: MarketClients,
        faults: SellerFaults,
        seller_ids: Sequence[str],
        seed: int,
    ) -> None:
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_MAX_THREAD_COUNT))
        self._clients = clients
        self._faults = faults
        self._seller_ids = seller_ids
        self._name = ""
        self._random = np.random.default_rng(seed)
        self._generator = workload.RequestGenerator(seller_ids, self._random)
        self._slots = workload.create_slots(market, sorted(state.buyer_api_keys), self._random)
        self._healthy_sellers = [
            item for item in state.list_processes("seller") if item.id not in faults.faulty_ids
        ]
        self._reissue_indices = cycle(self._random.permutation(len(self._healthy_sellers)))
        self._payable_quote: Quote | None = None
        self._reissue_lock = asyncio.Lock()
        self._sampled_task_ids: set[str] = set()
        self.checker = AnswerChecker(faults.offline_ids)
        self.samples: list[tuple[ModelSpec, QuoteRequest, Quote]] = []

    async def create_tasks(self, name: str, concurrency: int) -> None:
        """Create every buyer's tasks and quote each once, so that they count as known tasks."""
        self._name = name
        await self.observe_catalogue()
        semaphore = asyncio.Semaphore(concurrency)

        async def create_task(slot: TaskSlot) -> None:
            async with semaphore:
                await self._create_initial_task(slot)

        await asyncio.gather(*map(create_task, self._slots))
        gc.freeze()  # A full collection would delay the requests that are due meanwhile.

    async def observe_catalogue(self) -> None:
        """Show the checker the current commitments."""
        async with self._reissue_lock:
            client = next(iter(self._clients.buyers.values()))
            self.checker.observe_catalogue(await asyncio.to_thread(client.list_sellers))

    async def run_period(
        self, rates: Rates, duration_seconds: float, drain_seconds: float
    ) -> Observations:
        """Send all streams for `duration_seconds`, and wait up to `drain_seconds` for answers."""
        weights = np.array([slot.weight for slot in self._slots])
        quote_rate = rates.quotes / weights.sum()
        is_flooding = np.array([slot.buyer_id == self._slots[-1].buyer_id for slot in self._slots])
        if rates.flood:
            # The regular stream then measures the other buyers only.
            weights[is_flooding] = 0
        quote_rate *= weights.sum()

        async def send_quote(slot_weights: np.ndarray) -> list[str]:
            index = self._random.choice(len(self._slots), p=slot_weights / slot_weights.sum())
            slot = self._slots[index]
            labels = await self._send_quote(slot, rates.estimate)
            if slot.count_quote(rates.quotes_per_task):
                period.start_operation("new_task", partial(self._replace_task, slot, period, rates))
            return labels

        async def send_labelled_quote(slot_weights: np.ndarray, label: str) -> list[str]:
            await send_quote(slot_weights)
            return [label]

        timeout = asyncio.timeout(duration_seconds + drain_seconds)
        with suppress(TimeoutError):
            async with timeout, asyncio.TaskGroup() as group:
                period = _Period(group, duration_seconds, self._random)
                period.start_stream("quote", quote_rate, partial(send_quote, weights))
                send_flood_quote = partial(send_labelled_quote, is_flooding, "flood")
                period.start_stream("flood", rates.flood, send_flood_quote)
                for index, label in enumerate(_RECOVERY_LABELS if rates.has_recovery else ()):
                    start_seconds = duration_seconds + index * _RECOVERY_STAGE_SECONDS
                    period.start_stream(
                        label,
                        _RECOVERY_RATE_SHARE * quote_rate,
                        partial(send_labelled_quote, weights, label),
                        (start_seconds, _RECOVERY_STAGE_SECONDS),
                    )
                period.start_stream("reissue", rates.reissues, self._reissue_commitment)
                period.start_stream("purchase", rates.purchases, self._purchase_quote)
        return period.observations

    async def finish_run(self) -> AnswerChecker:
        """Close the clients, and return the checker."""
        self._clients.close()
        return self.checker

    async def _create_initial_task(self, slot: TaskSlot) -> None:
        """Create and quote the task of `slot`, and retry after HTTP 429."""
        task = slot.get_initial_task()
        while not slot.task_id:
            try:
                await self._search_new_task(slot, await self._upload_task(slot, task))
            except LatticeError as error:
                if error.code is not ErrorCode.RATE_LIMITED:
                    raise
                await asyncio.sleep(_CREATION_RETRY_SECONDS)
        if task.weighting == "pooled":
            self._sampled_task_ids.add(slot.task_id)

    async def _replace_task(self, slot: TaskSlot, period: _Period, rates: Rates) -> list[str]:
        task = await asyncio.to_thread(slot.draw_task, rates.workload_name)
        if rates.workload_name == "wide":
            await self._request_first_answer(slot, task, period.observations)
            return ["new_task", f"{slot.model.kind}_new_task"]
        await self._search_new_task(slot, await self._upload_task(slot, task))
        if task.is_ranked:
            rank_sellers = partial(self._rank_sellers, slot, slot.task_id, rates.ranking_size)
            period.start_operation("ranking", rank_sellers)
        return ["new_task", *(["new_training_rows"] if task.has_new_training_rows else [])]

    async def _request_first_answer(
        self, slot: TaskSlot, task: workload.TaskVersion, observations: Observations
    ) -> None:
        """Upload `task`, rank the whole market and search it, each after the previous answer."""
        with observations.record_latency("step_upload"):
            task_id = await self._upload_task(slot, task)
        try:
            with observations.record_latency("step_ranking"):
                await self._rank_sellers(slot, task_id, 0)
        except LatticeError:
            slot.set_task(task_id)
            raise
        with observations.record_latency("step_search"):
            await self._search_new_task(slot, task_id)

    async def _upload_task(self, slot: TaskSlot, task: workload.TaskVersion) -> str:
        created = await asyncio.to_thread(
            self._clients.buyers[slot.buyer_id].create_task,
            train=task.train,
            validation=task.validation,
            model=slot.model,
            metric=task.metric,
            weighting=task.weighting,
            name=self._name,
        )
        return created.task_id

    async def _search_new_task(self, slot: TaskSlot, task_id: str) -> None:
        """Search the market once, and make `task_id` the task of `slot`."""
        try:
            await self._request_quote(slot, workload.build_first_request(task_id))
        finally:  # Keeping the old task after a refusal would flatter the caches under overload.
            slot.set_task(task_id)

    async def _send_quote(self, slot: TaskSlot, estimate: str) -> list[str]:
        request = self._generator.draw_request(slot)
        try:
            await self._request_quote(slot, request, estimate)
        except LatticeError as error:
            are_all_faulty = self._faults.faulty_ids.issuperset(request.seller_ids or [None])
            if error.code is ErrorCode.SELLER_UNAVAILABLE and are_all_faulty:
                return ["correct_refusal"]
            slot.release_request(request)
            raise
        labels = ["quote", f"{slot.model.kind}_{'search' if request.is_search else 'mix'}"]
        if request.seller_ids and self._faults.faulty_ids.isdisjoint(request.seller_ids):
            labels.append("healthy_mix")
        return labels

    async def _rank_sellers(self, slot: TaskSlot, task_id: str, size: int) -> list[str]:
        client = self._clients.buyers[slot.buyer_id]
        seller_ids = self._random.permutation(self._seller_ids)[:size].tolist() if size else None
        ranking = await asyncio.to_thread(client.rank_sellers, task_id, seller_ids)
        self.checker.check_ranking(task_id, ranking, seller_ids)
        return ["ranking"]

    async def _reissue_commitment(self) -> list[str]:
        # Sellers take turns: another host's checker cannot see a commitment that is soon replaced.
        seller = self._healthy_sellers[next(self._reissue_indices)]
        if not await reissue_commitment(seller):
            raise LatticeError(ErrorCode.UNAVAILABLE, f"{seller.id} did not reissue")
        await self.observe_catalogue()
        return ["reissue"]

    async def _purchase_quote(self) -> list[str]:
        """Pay for the latest quote that has a price, and wait for the payment's final state."""
        quote, self._payable_quote = self._payable_quote, None
        if quote is None:
            return []
        client = self._clients.buyers[quote.buyer_id]
        self.checker.record_purchase(quote)
        try:
            payment = await asyncio.to_thread(client.settle_quote, quote)
        except LatticeError as error:
            if error.code == "quote_outdated" and self.checker.has_other_purchase(quote):
                return ["purchase_repeated"]
            raise
        self.checker.check_payment(quote, payment)
        is_healthy = self._faults.faulty_ids.isdisjoint(line.seller_id for line in quote.lines)
        return [f"purchase_{payment.void_reason or payment.status}{'' if is_healthy else '_slow'}"]

    async def _request_quote(
        self, slot: TaskSlot, request: QuoteRequest, estimate: str = "fast"
    ) -> None:
        requested_at = time.monotonic()
        quote = await self._clients.request_quote(slot.buyer_id, request, estimate)
        if estimate != "fast" and quote.estimate != estimate:
            self.checker.violations["wrong_estimate"] += 1
        self.checker.check_quote(slot.buyer_id, request, quote, requested_at)
        if quote.lines:
            self._payable_quote = quote
        if request.task_id in self._sampled_task_ids and len(self.samples) < _MAX_SAMPLE_COUNT:
            self.samples.append((slot.model, request, quote))


def _describe_error(error: LatticeError) -> list[str]:
    """Return the code of `error`, and the reasons that it gives for unavailable sellers."""
    is_seller_error = error.code is ErrorCode.SELLER_UNAVAILABLE
    reasons = re.findall(r"\((\w+)\)", error.message) if is_seller_error else []
    return [error.code, *sorted(set(reasons))]
