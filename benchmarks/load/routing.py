"""Simulates the SDK's routing and the nodes' scheduling under faults and overload.

The dispatchers and the worker pools are the real ones, on a virtual clock. A valuation takes a
fixed time, and more for each seller whose results for the task are not in the node's cache.
"""

import argparse
import asyncio
import itertools
import json
import random
from collections import Counter
from contextlib import AsyncExitStack, nullcontext
from dataclasses import dataclass, replace
from types import SimpleNamespace
from unittest import mock

import numpy as np
from cachetools import LRUCache

from benchmarks.load.workload import QUOTES_PER_TASK, iterate_arrival_times
from lattice_exchange.client.dispatcher import Dispatcher
from lattice_exchange.client.event_loop import get_loop_time
from lattice_exchange.client.messages import Failure, Request, Response
from lattice_exchange.exchange.errors import RateLimitError
from lattice_exchange.exchange.http.load_shedding import ValuationAdmission
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.workers import worker_pool
from lattice_exchange.protocol.api_operator import Quota
from lattice_exchange.protocol.api_routes import CREATE_QUOTE
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from testing.open_loop import start_scheduled_calls
from testing.virtual_time import VirtualTimeLoop

WARM_UP_SECONDS = 20.0
MEASURED_SECONDS = 40.0
MAX_QUEUE_SECONDS = 2.5
STORE_SECONDS = 0.02
PREPARATION_SECONDS = 0.3
JOB_TIME_SIGMA = 0.6


@dataclass(frozen=True)
class Scenario:
    """The defaults resemble the fault campaign at 80% load.

    Attributes:
        skew: The Zipf exponent of buyers and sellers. A skewed load also has bursts and new tasks.
        cached_pair_count: The pairs of a task and a seller that one node's cache holds.
        outage: After the warm-up, this many nodes are down for this many seconds.
        pause_seconds: After the warm-up, no request reaches a worker for this long.
    """

    rate: float = 140.0
    node_count: int = 6
    worker_count: int = 3
    buyer_count: int = 11
    tasks_per_buyer: int = 6
    seller_count: int = 30
    mix_size: int = 6
    skew: float = 0.0
    job_seconds: float = 0.1
    pair_seconds: float = 0.02
    cached_pair_count: int = 620
    retry_seconds: float = 30.0
    outage: tuple[int, float] = (0, 0.0)
    pause_seconds: float = 0.0


_SKEWED = Scenario(250.0, 3, 10, 60, 2, 400, 10, 1.0, 0.05, 0.01, 2_800, 0.0)
SCENARIOS = {
    "steady": Scenario(),
    "lost_node": Scenario(outage=(1, 12.0)),
    "lost_site": Scenario(outage=(2, 15.0)),
    "pause": Scenario(pause_seconds=2.5),
    "long_pause": Scenario(pause_seconds=25.0),
    "skewed": _SKEWED,
    "many_nodes": replace(
        _SKEWED, rate=1_972.0, node_count=34, worker_count=7, buyer_count=600, retry_seconds=30.0
    ),
    "saturated": replace(_SKEWED, rate=500.0),
    "overload": replace(_SKEWED, rate=3_500.0),
}


class SimulatedNode:
    """A worker pool whose workers sleep."""

    def __init__(self, scenario: Scenario, generator: random.Random) -> None:
        self._scenario, self._random = scenario, generator
        self.pool = worker_pool.WorkerPool(scenario.worker_count, MAX_QUEUE_SECONDS, NodeMetrics())
        self.cache: LRUCache[tuple[str, int], bool] = LRUCache(scenario.cached_pair_count)
        self.prepared_task_ids: set[str] = set()
        self._admission = ValuationAdmission(
            SimpleNamespace(get_quota=lambda _: Quota()), self.pool
        )
        self.is_down = False
        self.busy_seconds = 0.0

    async def start_worker(self) -> SimpleNamespace:
        """Return an object with the methods of `WorkerProcess`."""
        return SimpleNamespace(call_function=self._run_job, stop_on_error=nullcontext)

    async def value_request(self, buyer_id: str, request: Request) -> Response | Failure:
        """Admit and run the valuation of the sellers in `request.content`."""
        try:
            with self._admission.admit_valuation(buyer_id):
                await self.pool.run_for_buyer(buyer_id, request.task_id, id, request)
            return Response(b"", self.pool.estimate_queue_seconds(buyer_id))
        except RateLimitError as error:
            failure = Failure(error.code, "", retry_after_seconds=error.retry_after_seconds)
            return replace(failure, queue_seconds=self.pool.estimate_queue_seconds(buyer_id))

    async def _run_job(self, _function: object, arguments: tuple[Request]) -> None:
        (request,) = arguments
        keys = {(request.task_id, seller) for seller in json.loads(request.content)}
        missing_keys = [key for key in sorted(keys) if not self.cache.get(key)]
        seconds = self._scenario.job_seconds + self._scenario.pair_seconds * len(missing_keys)
        seconds += PREPARATION_SECONDS * (request.task_id not in self.prepared_task_ids)
        self.prepared_task_ids.add(request.task_id)
        seconds *= self._random.lognormvariate(-(JOB_TIME_SIGMA**2) / 2, JOB_TIME_SIGMA)
        self.busy_seconds += seconds * (get_loop_time() > WARM_UP_SECONDS)
        await asyncio.sleep(seconds)
        self.cache.update(dict.fromkeys(missing_keys, True))


class Simulation:
    """One run. It replaces the connection pool of every dispatcher."""

    def __init__(self, scenario: Scenario, seed: int) -> None:
        self._scenario, self._seed, self._random = scenario, seed, random.Random(seed)
        self._nodes = {
            f"node-{index}": SimulatedNode(scenario, self._random)
            for index in range(scenario.node_count)
        }
        self._dispatchers = [
            Dispatcher(list(self._nodes), self, 150.0, scenario.retry_seconds)
            for _ in range(scenario.buyer_count)
        ]
        ranks = range(1, 1 + max(scenario.buyer_count, scenario.seller_count))
        self._cumulative_weights = list(itertools.accumulate(x**-scenario.skew for x in ranks))
        self._quote_counts: Counter[tuple[int, int]] = Counter()
        self._served_count = 0
        self._latencies: dict[str, list[float]] = {"quote": [], "refusal": []}

    async def send_request(
        self, api_url: str, request: Request, _timeout_seconds: float, **_options: bool
    ) -> Response | Failure:
        """Implement `ConnectionPool.send_request`. `request.target` holds the buyer's ID."""
        node, result = self._nodes[api_url], Response(b"")
        remaining_seconds = WARM_UP_SECONDS + self._scenario.pause_seconds - get_loop_time()
        is_paused = 0 < remaining_seconds < self._scenario.pause_seconds
        await asyncio.sleep(STORE_SECONDS + is_paused * remaining_seconds)
        if request.route is CREATE_QUOTE and not node.is_down:
            result = await node.value_request(request.target, request)
        return Failure(ErrorCode.UNAVAILABLE, "", is_silent=True) if node.is_down else result

    def discard_connections(self, _api_url: str) -> None:
        """Implement `ConnectionPool.discard_connections`."""

    async def run(self) -> dict[str, float]:
        """Return the figures of the calls that start after the warm-up."""
        async with AsyncExitStack() as stack:
            for node in self._nodes.values():
                await stack.enter_async_context(node.pool.supervise_workers(node.start_worker))
            calls = start_scheduled_calls(self._list_arrivals(), self._make_call, get_loop_time)
            await asyncio.gather(calls, self._inject_outage())
        quotes, refusals = self._latencies.values()
        busy_seconds = sum(node.busy_seconds for node in self._nodes.values())
        return {
            "quotes_per_second": self._served_count / MEASURED_SECONDS,
            "worker_ms": 1e3 * busy_seconds / len(quotes),
            "p50_seconds": np.percentile(quotes, 50),
            "p99_seconds": np.percentile(quotes, 99),
            "refusal_count": len(refusals),
            "refusal_p99_seconds": np.percentile(refusals or [0], 99),
        }

    def _list_arrivals(self) -> list[float]:
        """The rate rises during the first half of the warm-up, while the caches are cold."""
        rate, seconds = self._scenario.rate, WARM_UP_SECONDS + MEASURED_SECONDS
        generator = np.random.default_rng(self._seed)
        if self._scenario.skew:
            times = list(iterate_arrival_times(rate, seconds, generator))
        else:
            times = sorted(generator.uniform(0, seconds, int(rate * seconds)).tolist())
        return [x for x in times if self._random.random() < 2 * x / WARM_UP_SECONDS]

    async def _inject_outage(self) -> None:
        node_count, seconds = self._scenario.outage
        for delay_seconds, is_down in ((WARM_UP_SECONDS, True), (seconds, False)):
            await asyncio.sleep(delay_seconds)
            for node in list(self._nodes.values())[:node_count]:
                node.is_down = is_down
                node.cache.clear()
                node.prepared_task_ids.clear()

    def _draw_indices(self, population_size: int, count: int) -> list[int]:
        weights = self._cumulative_weights[:population_size]
        return self._random.choices(range(population_size), cum_weights=weights, k=count)

    async def _make_call(self, start_time: float) -> None:
        scenario = self._scenario
        (buyer_index,) = self._draw_indices(scenario.buyer_count, 1)
        slot = buyer_index, self._random.randrange(scenario.tasks_per_buyer)
        quote_count = self._quote_counts[slot] + hash(slot)
        version = quote_count // QUOTES_PER_TASK["narrow"] if scenario.skew else 0
        content = json.dumps(self._draw_indices(scenario.seller_count, scenario.mix_size)).encode()
        request = Request(CREATE_QUOTE, str(buyer_index), content, f"{self._seed} {slot} {version}")
        try:
            await self._dispatchers[buyer_index].send_request(request)
        except LatticeError:
            outcome = "refusal"
        else:
            outcome = "quote"
            self._quote_counts[slot] += 1
            self._served_count += 0 < get_loop_time() - WARM_UP_SECONDS < MEASURED_SECONDS
        if start_time > WARM_UP_SECONDS:
            self._latencies[outcome].append(get_loop_time() - start_time)


def run_scenario(scenario: Scenario, seed: int) -> dict[str, float]:
    """Return the figures of one simulation."""
    with (
        mock.patch.object(worker_pool, "time", SimpleNamespace(monotonic=get_loop_time)),
        asyncio.Runner(loop_factory=VirtualTimeLoop) as runner,
    ):
        return runner.run(Simulation(scenario, seed).run())


def main() -> None:
    """Print one JSON line for each scenario, with each figure for each seed."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", choices=SCENARIOS, nargs="+", default=list(SCENARIOS))
    parser.add_argument("--seeds", type=int, nargs="+", default=[11, 12, 13])
    arguments = parser.parse_args()
    for name in arguments.scenarios:
        runs = [run_scenario(SCENARIOS[name], seed) for seed in arguments.seeds]
        figures = {key: [round(run[key], 2) for run in runs] for key in runs[0]}
        print(json.dumps({"scenario": name, **figures}), flush=True)


if __name__ == "__main__":
    main()
