"""Distinct quotes through the SDK with its default settings, and what each caller experienced."""

import asyncio
import itertools
import random
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, suppress

import msgspec
import numpy as np

from lattice_exchange import Client, LatticeError, ModelSpec
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.simulation.cluster import LocalCluster
from testing.faults.checker.quotes import UNAVAILABILITY_REASONS
from testing.faults.history import read_clock
from testing.faults.record_log import RecordLog
from testing.faults.roles import assign_roles
from testing.faults.workload import LOGISTIC_MODEL, MLP_MODEL
from testing.open_loop import start_scheduled_calls

METRICS = ("accuracy", "balanced_accuracy", "auroc")
# Smaller mixes would soon all be cached, and the peak rate would rise during a run.
MIX_SIZES = (4, 5, 6)
SEARCH_SHARE = 0.1
SEARCH_CANDIDATE_COUNT = 12
LARGE_TASK_ROW_COUNT = 200_000
LARGE_TASK_CALLER_COUNT = 32
LARGE_TASK_FILE_NAME = "large-task-id"


class QuoteSample(msgspec.Struct, array_like=True):
    """One call of the SDK, with all of its retries.

    Attributes:
        start: The scheduled arrival, so a late driver counts towards the latency.
        code: The error code, or None for a verified quote.
        unavailable_seller_ids: The sellers that the quote or the error called unavailable.
    """

    start: float
    latency_seconds: float
    code: str | None = None
    unavailable_seller_ids: list[str] = []
    omission_reasons: list[str] = []


class QuoteLoad:
    """Uses only the buyers and sellers that the checked workload never suspends or changes."""

    def __init__(
        self, cluster: LocalCluster, seed: int, shard_index: int, shard_count: int
    ) -> None:
        roles = assign_roles(cluster.market)
        self.shard_index = shard_index
        self._random = random.Random(f"{seed} {shard_index}")
        self._seller_ids = roles.steady_seller_ids[:-1]
        buyer_ids = (roles.poor_buyer_ids + roles.funded_buyer_ids[:-1])[shard_index::shard_count]
        clients = {buyer_id: cluster.create_client(buyer_id) for buyer_id in buyer_ids}

        def create_task(buyer_id: str, model: ModelSpec, metric: Metric) -> tuple[Client, str]:
            files = {x: cluster.market.get_buyer_path(buyer_id, x) for x in ("train", "validation")}
            task = clients[buyer_id].create_task(**files, model=model, metric=metric, name="load")
            return clients[buyer_id], task.task_id

        with ThreadPoolExecutor(len(buyer_ids)) as executor:
            arguments = itertools.product(buyer_ids, (LOGISTIC_MODEL, MLP_MODEL), METRICS)
            self._tasks = list(executor.map(lambda items: create_task(*items), arguments))

    async def count_quotes(self, caller_count: int, seconds: float) -> int:
        """Return how many quotes `caller_count` callers get in a closed loop of `seconds`."""
        end_time = read_clock() + seconds

        async def run_caller() -> int:
            quote_count = 0
            while (start := read_clock()) < end_time:
                sample = await self._request_quote(start)
                quote_count += sample.code is None and read_clock() < end_time
            return quote_count

        return sum(await asyncio.gather(*(run_caller() for _ in range(caller_count))))

    async def send_quotes(
        self, rate: float, log: RecordLog, is_stopped: Callable[[], bool]
    ) -> None:
        """Start `rate` calls a second at Poisson times, however many are outstanding."""

        async def record_quote(start: float) -> None:
            log.append_record(await self._request_quote(start))

        def iterate_start_times() -> Iterator[float]:
            start = read_clock()
            while not is_stopped():
                yield (start := start + self._random.expovariate(rate))

        await start_scheduled_calls(iterate_start_times(), record_quote, read_clock)

    async def _request_quote(self, start: float) -> QuoteSample:
        client, task_id = self._random.choice(self._tasks)
        is_search, size = self._random.random() < SEARCH_SHARE, self._random.choice(MIX_SIZES)
        seller_count = min(SEARCH_CANDIDATE_COUNT if is_search else size, len(self._seller_ids))
        seller_ids = self._random.sample(self._seller_ids, seller_count)
        try:
            quote = await client.request_quote_async(
                task_id, seller_ids, max_seller_count=size if is_search else None
            )
        except LatticeError as error:
            code, omitted_ids = error.code.value, [x for x in seller_ids if x in error.message]
            reasons = []
        else:
            code, reasons = None, [*{x.reason for x in quote.omitted} & UNAVAILABILITY_REASONS]
            omitted_ids = [x.seller_id for x in quote.omitted if x.reason in UNAVAILABILITY_REASONS]
        return QuoteSample(
            round(start, 3), round(read_clock() - start, 3), code, omitted_ids, reasons
        )


@asynccontextmanager
async def quote_large_task(cluster: LocalCluster) -> AsyncIterator[None]:
    """Keep `LARGE_TASK_CALLER_COUNT` searches of one buyer's large task outstanding."""
    roles, generator = assign_roles(cluster.market), random.Random(read_clock())

    async def request_quotes() -> None:
        while True:
            seller_ids = generator.choices(roles.steady_seller_ids, k=SEARCH_CANDIDATE_COUNT)
            with suppress(LatticeError):
                await client.request_quote_async(task, {*seller_ids}, max_seller_count=4)
            await asyncio.sleep(0.1)

    with cluster.create_client(roles.funded_buyer_ids[-1]) as client:
        task = (cluster.state_directory / LARGE_TASK_FILE_NAME).read_text()
        callers = [asyncio.create_task(request_quotes()) for _ in range(LARGE_TASK_CALLER_COUNT)]
        try:
            yield
        finally:
            for caller in callers:
                caller.cancel()
            await asyncio.wait(callers)


def create_large_task(cluster: LocalCluster) -> None:
    """Resample a buyer's validation set with noise, and store the ID for `quote_large_task`."""
    buyer_id, generator = (
        assign_roles(cluster.market).funded_buyer_ids[-1],
        np.random.default_rng(0),
    )
    with np.load(cluster.market.get_buyer_path(buyer_id, "validation")) as arrays:
        indices = generator.integers(len(arrays["labels"]), size=LARGE_TASK_ROW_COUNT)
        features, labels = arrays["features"][indices].astype(float), arrays["labels"][indices]
    features += generator.normal(scale=0.1 * features.std(axis=0), size=features.shape)
    with cluster.create_client(buyer_id) as client:
        train_file = cluster.market.get_buyer_path(buyer_id, "train")
        task = client.create_task(train=train_file, validation=(features, labels), model=MLP_MODEL)
    (cluster.state_directory / LARGE_TASK_FILE_NAME).write_text(task.task_id)
