"""Simulates many nodes under the load's traffic, through overload and faults.

The SDK's dispatchers and the nodes' placement and scheduling are the real ones, on a virtual clock.
Jobs have the scripted costs of `testing.simulated_nodes`. The store is never a bottleneck.
"""

import argparse
import asyncio
import itertools
import json
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace

import numpy as np

from benchmarks.load.markets.patients import compute_zipf_weights
from lattice_exchange.client.network.dispatcher import Dispatcher
from lattice_exchange.client.network.event_loop import get_loop_time
from lattice_exchange.client.network.messages import Failure, Request, Response
from lattice_exchange.exchange.background import map_concurrently
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api_quotes import QuoteRequest, RankingRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from testing.open_loop import start_scheduled_calls
from testing.simulated_nodes import Costs, SimulatedCluster, SimulatedNode, run_cluster
from testing.virtual_time import VirtualTimeLoop

BURST_PERIOD_SECONDS, BURST_SECONDS, BURST_FACTOR = 30.0, 2.0, 2.0
WARM_UP_SECONDS = 30.0
TASKS_PER_BUYER = 2
# Afterwards, an unfinished call is a miss.
DRAIN_SECONDS = 30.0


@dataclass(frozen=True)
class Period:
    """`load` is a share of the cores' capacity. The first `faulty_count` nodes are in `state`."""

    load: float
    seconds: float
    faulty_count: int = 0
    state: str = "up"


@dataclass(frozen=True)
class Scenario:
    """With `quotes_per_task=0` no task is replaced. `has_proxy` hides the nodes behind one URL."""

    periods: tuple[Period, ...]
    node_count: int = 18
    worker_count: int = 3
    buyer_count: int = 120
    quotes_per_task: int = 40
    has_proxy: bool = False
    retry_seconds: float = 30.0
    costs: Costs = field(default_factory=Costs)

    def compute_capacity(self) -> float:
        """Return the quotes a second at which the cores are full, if no work is repeated."""
        costs = self.costs
        task_seconds = costs.loading_seconds + costs.training_seconds + costs.ranking_seconds
        task_seconds += 2 * costs.cold_seconds + costs.quote_seconds
        seconds = costs.quote_seconds + task_seconds / (self.quotes_per_task or np.inf)
        return self.node_count * self.worker_count / seconds


_STEADY = Scenario((Period(0.6, 60), Period(0.8, 60), Period(0.9, 60)))
_OVERLOAD = Scenario((Period(2.0, 300), Period(0.6, 30), Period(0.6, 30)))
# About 0.4 core-seconds a quote, of which new tasks are half, as in a market of thousands.
_LARGE_MARKET_COSTS = Costs(
    quote_seconds=0.2,
    cold_seconds=0.8,
    ranking_seconds=2.0,
    loading_seconds=1.2,
    training_seconds=3.0,
)
_LARGE_MARKET = Scenario((Period(0.6, 60, 4, "paused"),), 12, 6, 135, costs=_LARGE_MARKET_COSTS)
SCENARIOS = {
    "steady": _STEADY,
    "proxy": replace(_STEADY, has_proxy=True),
    "overload": _OVERLOAD,
    "fixed_tasks": Scenario((Period(0.7, 30),), quotes_per_task=0),
    "fixed_tasks_overload": replace(_OVERLOAD, node_count=3, quotes_per_task=0),
    "short_retries": replace(_OVERLOAD, node_count=3, quotes_per_task=0, retry_seconds=3.0),
    "paused_node": Scenario((Period(0.8, 60, 1, "paused"), Period(0.8, 30))),
    "lost_site": Scenario((Period(0.6, 60, 6, "paused"), Period(0.6, 30))),
    "large_lost_site": _LARGE_MARKET,
    "large_lost_site_68": replace(_LARGE_MARKET, periods=(Period(0.68, 60, 4, "paused"),)),
    "large_overload": Scenario(_OVERLOAD.periods, 4, 4, 30, costs=_LARGE_MARKET_COSTS),
}


class BuyerConnections:
    """Replaces the connection pool of one buyer's dispatcher."""

    def __init__(self, cluster: SimulatedCluster, buyer_id: str) -> None:
        self._cluster, self._buyer_id = cluster, buyer_id

    async def send_request(
        self, api_url: str, request: Request, timeout_seconds: float, **_options: bool
    ) -> Response | Failure:
        """Implement `ConnectionPool.send_request`. An unknown `api_url` is a random node's."""
        nodes = self._cluster.nodes
        node = nodes.get(api_url) or self._cluster.random.choice(list(nodes.values()))
        try:
            async with asyncio.timeout(timeout_seconds):
                await node.receive_message()
                try:
                    return await self._handle_request(node, request)
                finally:
                    if not asyncio.current_task().cancelling():
                        await node.wait_until_running()
        except LatticeError as error:
            return Failure(error.code, error.message, retry_after_seconds=1.0)
        except (ConnectionError, TimeoutError):
            return Failure(ErrorCode.UNAVAILABLE, "no response", is_silent=True)

    def discard_connections(self, _api_url: str) -> None:
        """Implement `ConnectionPool.discard_connections`."""

    async def _handle_request(self, node: SimulatedNode, request: Request) -> Response:
        key = buyer_id, task_id = self._buyer_id, request.task_id
        match request.route:
            case api_routes.CREATE_QUOTE:
                await node.request_valuation("create_quote", buyer_id, QuoteRequest(task_id))
            case api_routes.RANK_SELLERS:
                await node.request_valuation("rank_sellers", buyer_id, RankingRequest(task_id))
            case api_routes.CREATE_TASK:
                await node.create_task(*key)
            case api_routes.PLACE_TASK:
                api_urls = json.loads(request.content)
                return Response(b"", await node.owners.place_upload(key, task_id, api_urls) or "")
            case _:
                await node.require_majority()
        return Response(b"", node.owners.get_api_url(key) or "")


class Simulation:
    """One run. A task is in use until its successor has been searched."""

    def __init__(self, scenario: Scenario, cluster: SimulatedCluster, seed: int) -> None:
        self._scenario, self._cluster = scenario, cluster
        self._random = np.random.default_rng(seed)
        urls = ["proxy"] if scenario.has_proxy else list(cluster.nodes)
        self._dispatchers = [
            Dispatcher(urls, BuyerConnections(cluster, str(index)), 150.0, scenario.retry_seconds)
            for index in range(scenario.buyer_count)
        ]
        self._task_numbers = itertools.count()
        self._slots = list(itertools.product(range(scenario.buyer_count), range(TASKS_PER_BUYER)))
        weights = np.repeat(compute_zipf_weights(scenario.buyer_count), TASKS_PER_BUYER)
        self._cumulative_weights = np.cumsum(weights) / TASKS_PER_BUYER
        self._task_ids: dict[tuple[int, int], str] = {}
        self._quote_counts = Counter({x: int(self._random.integers(1_000)) for x in self._slots})
        self._calls: set[asyncio.Task[None]] = set()
        self._reports: list[dict[str, list[float]]] = []

    async def run(self) -> list[dict[str, float]]:
        """Return the figures of each period."""
        scenario, cluster = self._scenario, self._cluster
        await map_concurrently(self._replace_task, self._slots, scenario.node_count)
        capacity, counts = scenario.compute_capacity(), []
        periods = [Period(min(0.6, scenario.periods[0].load), WARM_UP_SECONDS), *scenario.periods]
        for period in periods:
            for index, node in enumerate(cluster.nodes.values()):
                node.state = period.state if index < period.faulty_count else "up"
            self._reports.append(defaultdict(list))
            cluster.counts.clear()
            offsets = iterate_arrival_times(period.load * capacity, period.seconds, self._random)
            times = [get_loop_time() + seconds for seconds in offsets]
            await start_scheduled_calls(times, self._start_quote, get_loop_time)
            counts.append(cluster.counts.copy())
        await asyncio.sleep(DRAIN_SECONDS)
        results = zip(periods, self._reports, counts, strict=True)
        return [self._summarize_period(*result, capacity) for result in results][1:]

    def _summarize_period(
        self, period: Period, latencies: dict[str, list[float]], counts: Counter, capacity: float
    ) -> dict[str, float]:
        quote_capacity = capacity * period.seconds
        figures = {
            "load": period.load,
            "served_load": counts["quote"] / quote_capacity,
            "new_task_load": counts["new_task"] * self._scenario.quotes_per_task / quote_capacity,
            "core_ms": 1e3 * counts["core_seconds"] / max(1, counts["quote"]),
            "restorations": counts["restoration"],
            "copies": counts["copy"],
        }
        for name in ("quote", "new_task"):
            figures[f"{name}_misses"] = len(latencies[f"{name}_start"]) - len(latencies[name])
            percentiles = np.percentile(latencies[name] or [0], [50, 99])
            figures[f"{name}_p50"], figures[f"{name}_p99"] = percentiles
        return {name: round(float(value), 2) for name, value in figures.items()}

    async def _start_quote(self, _scheduled_at: float) -> None:
        index = np.searchsorted(self._cumulative_weights[:-1], self._random.random())
        self._start_call("quote", self._request_quote(self._slots[index]))

    def _start_call(self, name: str, call) -> None:
        async def record_call(latencies: dict[str, list[float]]) -> None:
            latencies[f"{name}_start"].append(started_at := get_loop_time())
            try:
                await call
            except LatticeError:
                return
            latencies[name].append(get_loop_time() - started_at)
            self._cluster.counts[name] += 1

        self._calls.add(task := asyncio.create_task(record_call(self._reports[-1])))
        task.add_done_callback(self._calls.discard)

    async def _request_quote(self, slot: tuple[int, int]) -> None:
        request = Request(api_routes.CREATE_QUOTE, "", None, self._task_ids[slot])
        await self._dispatchers[slot[0]].send_request(request)
        self._quote_counts[slot] += 1
        if (count := self._scenario.quotes_per_task) and self._quote_counts[slot] % count == 0:
            self._start_call("new_task", self._replace_task(slot))

    async def _replace_task(self, slot: tuple[int, int]) -> None:
        dispatcher, task_id = self._dispatchers[slot[0]], f"task-{next(self._task_numbers)}"
        if api_urls := dispatcher.list_placement_urls():
            content = json.dumps(list(api_urls)).encode()
            await dispatcher.send_request(Request(api_routes.PLACE_TASK, "", content, task_id))
        await dispatcher.send_request(Request(api_routes.CREATE_TASK, "", None, task_id))
        try:
            for route in (api_routes.RANK_SELLERS, api_routes.CREATE_QUOTE):
                await dispatcher.send_request(Request(route, "", None, task_id))
        finally:
            self._task_ids[slot] = task_id


async def run_scenario(scenario: Scenario, seed: int) -> list[dict[str, float]]:
    """Return the figures of one simulation."""
    async with run_cluster(
        scenario.node_count, scenario.worker_count, scenario.costs, seed
    ) as cluster:
        return await Simulation(scenario, cluster, seed).run()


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


def main() -> None:
    """Print one JSON line for each period of each scenario and seed."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", choices=SCENARIOS, nargs="+", default=list(SCENARIOS))
    parser.add_argument("--seeds", type=int, nargs="+", default=[11, 12, 13])
    arguments = parser.parse_args()
    for name, seed in itertools.product(arguments.scenarios, arguments.seeds):
        with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
            for figures in runner.run(run_scenario(SCENARIOS[name], seed)):
                print(json.dumps({"scenario": name, "seed": seed, **figures}), flush=True)


if __name__ == "__main__":
    main()
