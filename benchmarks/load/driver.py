"""Sends requests at their scheduled times, whether or not earlier ones have been answered."""

import asyncio
import itertools
import re
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from itertools import cycle
from typing import Self

import numpy as np

from benchmarks.load import workload
from benchmarks.load.api_client import ApiClient
from benchmarks.load.checks import AnswerChecker
from benchmarks.load.faults import SellerFaults, reissue_commitment
from benchmarks.load.workload import TaskSlot
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api_payments import PaymentRequest
from lattice_exchange.protocol.api_quotes import Quote, QuoteRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import SignedDocument, verify_document
from lattice_exchange.simulation.cluster import ClusterState
from lattice_exchange.simulation.market_directory import MarketDirectory

_MAX_SAMPLE_COUNT = 5_000
_CREATION_RETRY_SECONDS = 2.0


@dataclass(frozen=True)
class Rates:
    """Mean events a second. `flood` is a further stream of quote requests from one buyer."""

    quotes: float
    task_replacements: float = 0.0
    reissues: float = 0.0
    purchases: float = 0.0
    flood: float = 0.0


@dataclass
class Observations:
    """What happened in one period. Latencies run from the scheduled time of each request.

    The latency `send_lag` is the driver's own: from the scheduled time to the start of the request.
    """

    latencies: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    counts: Counter[str] = field(default_factory=Counter)
    misses: Counter[str] = field(default_factory=Counter)

    def add_observations(self, other: Self) -> None:
        """Include the observations of another driver."""
        self.counts += other.counts
        self.misses += other.misses
        for label, values in other.latencies.items():
            self.latencies[label] += values


class LoadDriver:
    """Drives the buyers in `state`, and the local sellers' commitments.

    Attributes:
        samples: Quotes on unchanged validation sets, for comparison with the ground truth.
    """

    def __init__(
        self,
        state: ClusterState,
        market: MarketDirectory,
        client: ApiClient,
        faults: SellerFaults,
        seller_ids: Sequence[str],
        seed: int,
    ) -> None:
        self._market = market
        self._client = client
        self._faults = faults
        self._name = ""
        self._random = np.random.default_rng(seed)
        self._generator = workload.RequestGenerator(seller_ids, self._random)
        buyer_ids = sorted(state.buyer_api_keys)
        self._slots = [TaskSlot(key, model) for key in buyer_ids for model in workload.MODELS]
        self._slot_weights = np.empty(0)
        self._replacement_order = itertools.cycle(self._random.permutation(len(self._slots)))
        self._healthy_sellers = [
            item for item in state.list_processes("seller") if item.id not in faults.faulty_ids
        ]
        self._reissue_indices = cycle(self._random.permutation(len(self._healthy_sellers)))
        self._public_key = b""
        self._payable: tuple[str, SignedDocument, Quote] | None = None
        self._reissue_lock = asyncio.Lock()
        self._observations = Observations()
        self.checker = AnswerChecker(faults.offline_ids)
        self.samples: list[tuple[TaskSlot, QuoteRequest, Quote]] = []

    async def create_tasks(self, name: str, concurrency: int) -> None:
        """Create every buyer's tasks and quote each once, so that they count as known tasks."""
        self._name = name
        self._public_key = (
            await self._client.call_route("operator", api_routes.GET_SIGNING_KEY)
        ).public_key
        await self.observe_catalogue()
        semaphore = asyncio.Semaphore(concurrency)

        async def create_task(slot: TaskSlot) -> None:
            async with semaphore:
                await self._create_initial_task(slot)

        for model in workload.MODELS:
            await asyncio.gather(*(create_task(s) for s in self._slots if s.model == model))

    async def observe_catalogue(self) -> None:
        """Show the checker the current commitments."""
        async with self._reissue_lock:
            entries = await self._client.list_items("operator", api_routes.LIST_SELLERS)
            self.checker.observe_catalogue(entries)

    async def run_period(self, rates: Rates, duration_seconds: float) -> Observations:
        """Send all streams for `duration_seconds`, and wait for the last answer."""
        self._observations, self._client.transferred_bytes = Observations(), 0
        weights = np.array([workload.get_buyer_weight(slot.buyer_id) for slot in self._slots])
        quote_rate = rates.quotes / weights.sum()
        if rates.flood:
            # The regular stream then measures the other buyers only.
            weights[-len(workload.MODELS) :] = 0
        quote_rate *= weights.sum()
        self._slot_weights = weights / (weights.sum() or 1)
        await asyncio.gather(
            self._send_stream("quote", quote_rate, duration_seconds, self._send_quote),
            self._send_stream("flood", rates.flood, duration_seconds, self._send_flood_quote),
            self._send_stream(
                "new_task", rates.task_replacements, duration_seconds, self._replace_task
            ),
            self._send_stream(
                "reissue", rates.reissues, duration_seconds, self._reissue_commitment
            ),
            self._send_stream("purchase", rates.purchases, duration_seconds, self._purchase_quote),
        )
        self._observations.counts["transferred_bytes"] = self._client.transferred_bytes
        return self._observations

    async def finish_run(self) -> AnswerChecker:
        """Close the client, and return the checker."""
        await self._client.aclose()
        return self.checker

    async def _create_initial_task(self, slot: TaskSlot) -> None:
        """Create and quote the task of `slot`, and retry after HTTP 429."""
        while True:
            try:
                slot.task_id = await self._upload_task(slot, random=None)
                await self._request_quote(slot, QuoteRequest(slot.task_id, max_seller_count=9))
                return
            except LatticeError as error:
                if error.code is not ErrorCode.RATE_LIMITED:
                    raise
            await asyncio.sleep(_CREATION_RETRY_SECONDS)

    async def _send_stream(
        self,
        name: str,
        rate: float,
        duration_seconds: float,
        send: Callable[[], Awaitable[Sequence[str]]],
    ) -> None:
        """Call `send` at each arrival, and record its latency under each label that it returns."""
        observations, started_at = self._observations, time.monotonic()

        async def record_outcome(scheduled_at: float) -> None:
            observations.counts[f"{name}_sent"] += 1
            observations.latencies["send_lag"].append(time.monotonic() - scheduled_at)
            try:
                labels = await send()
            except LatticeError as error:
                observations.misses[":".join([name, *_describe_error(error)])] += 1
                observations.latencies[f"{name}_miss"].append(time.monotonic() - scheduled_at)
                return
            for label in labels:
                observations.latencies[label].append(time.monotonic() - scheduled_at)
            if time.monotonic() <= started_at + duration_seconds:
                observations.counts.update(f"{label}_in_period" for label in labels[:1])

        async with asyncio.TaskGroup() as group:
            for seconds in workload.iterate_arrival_times(rate, duration_seconds, self._random):
                if (delay_seconds := started_at + seconds - time.monotonic()) > 0:
                    await asyncio.sleep(delay_seconds)
                group.create_task(record_outcome(started_at + seconds))

    async def _send_quote(self) -> list[str]:
        slot = self._slots[self._random.choice(len(self._slots), p=self._slot_weights)]
        request = self._generator.draw_request(slot)
        try:
            await self._request_quote(slot, request)
        except LatticeError as error:
            are_all_faulty = self._faults.faulty_ids.issuperset(request.seller_ids or [None])
            if error.code is ErrorCode.SELLER_UNAVAILABLE and are_all_faulty:
                return ["correct_refusal"]
            raise
        labels = ["quote", f"{slot.model.kind}_{'search' if request.is_search else 'mix'}"]
        if request.seller_ids and self._faults.faulty_ids.isdisjoint(request.seller_ids):
            labels.append("healthy_mix")
        return labels

    async def _send_flood_quote(self) -> list[str]:
        """Send a request of the least active buyer, which has 0.4% of the regular stream."""
        slot = self._slots[-1 - int(self._random.integers(len(workload.MODELS)))]
        await self._request_quote(slot, self._generator.draw_request(slot))
        return ["flood"]

    async def _replace_task(self) -> list[str]:
        """Upload a new validation set. The latency covers the upload and a first search."""
        index = next(self._replacement_order)
        slot = TaskSlot(self._slots[index].buyer_id, self._slots[index].model, "", False)
        slot.task_id = await self._upload_task(slot, self._random)
        await self._request_quote(slot, QuoteRequest(slot.task_id, max_seller_count=9))
        self._slots[index] = slot
        return ["new_task"]

    async def _reissue_commitment(self) -> list[str]:
        # Sellers take turns: another host's checker cannot see a commitment that is soon replaced.
        seller = self._healthy_sellers[next(self._reissue_indices)]
        if not await reissue_commitment(seller):
            raise LatticeError(ErrorCode.UNAVAILABLE, f"{seller.id} did not reissue")
        await self.observe_catalogue()
        return ["reissue"]

    async def _purchase_quote(self) -> list[str]:
        """Pay for the latest quote that has a price, and wait for the payment's final state."""
        if self._payable is None:
            return []
        (buyer_id, signed, quote), self._payable = self._payable, None
        request = PaymentRequest(signed, idempotency_key=quote.quote_id)
        payment = None
        while payment is None or payment.status == "held":
            payment = await self._client.call_route(
                buyer_id, api_routes.CREATE_PAYMENT, request, query={"wait_seconds": 30}
            )
        amounts = {payment.amount_cents, sum(line.amount_cents for line in payment.lines)}
        if amounts != {quote.price_cents}:
            self.checker.violations["wrong_payment_amount"] += 1
        is_healthy = self._faults.faulty_ids.isdisjoint(line.seller_id for line in quote.lines)
        return [f"purchase_{payment.void_reason or payment.status}{'' if is_healthy else '_slow'}"]

    async def _upload_task(self, slot: TaskSlot, random: np.random.Generator | None) -> str:
        request = slot.build_task_request(self._market, self._name, random)
        return (
            await self._client.call_route(slot.buyer_id, api_routes.CREATE_TASK, request)
        ).task_id

    async def _request_quote(self, slot: TaskSlot, request: QuoteRequest) -> None:
        requested_at = time.monotonic()
        signed = await self._client.call_route(slot.buyer_id, api_routes.CREATE_QUOTE, request)
        quote = verify_document(signed, Quote, self._public_key)
        self.checker.check_quote(slot.buyer_id, request, quote, requested_at)
        if quote.lines:
            self._payable = (slot.buyer_id, signed, quote)
        if slot.has_original_validation and len(self.samples) < _MAX_SAMPLE_COUNT:
            self.samples.append((slot, request, quote))


def _describe_error(error: LatticeError) -> list[str]:
    """Return the code of `error`, and the reasons that it gives for unavailable sellers."""
    is_seller_error = error.code is ErrorCode.SELLER_UNAVAILABLE
    reasons = re.findall(r"\((\w+)\)", error.message) if is_seller_error else []
    return [error.code, *sorted(set(reasons))]
