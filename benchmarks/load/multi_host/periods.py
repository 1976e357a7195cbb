"""One host's part in a run: its share of the load and of the faults, and its CPU time."""

import asyncio
import math
import random
import time
from collections.abc import Sequence
from contextlib import AsyncExitStack, closing
from dataclasses import dataclass
from itertools import cycle
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.load.multi_host import events
from benchmarks.load.multi_host.layout import Host
from benchmarks.load.multi_host.results import HostResult, measure_usage
from benchmarks.load.runner.api_client import MarketClients
from benchmarks.load.runner.checks import AnswerChecker
from benchmarks.load.runner.driver import Observations, Rates
from benchmarks.load.runner.faults import (
    SellerFaults,
    list_sellers_by_popularity,
    reissue_commitment,
)
from benchmarks.load.runner.shards import DriverProcess
from benchmarks.load.workload import QUOTES_PER_TASK, compute_zipf_weights
from lattice_exchange.exchange.background import run_in_background
from lattice_exchange.simulation.cluster import ClusterState, ProcessRecord, read_state

# Events an hour in the market of 400 sellers on 32 cores. Here they follow the count of nodes.
_REISSUES_PER_NODE = 240 / 4
_PURCHASES_PER_NODE = 360 / 4
_CONCURRENT_CREATIONS_PER_NODE = 12


@dataclass(frozen=True)
class Period:
    """An interval of load that all hosts start together."""

    start_time: float
    duration_seconds: float
    drain_seconds: float
    quotes_per_hour: float
    event: str
    ranking_size: int


def split_load(weights: dict[str, float], process_count: int) -> list[dict[str, float]]:
    """Return each process's buyers with their shares. A busy buyer gets several processes."""
    max_weight, parts, remaining = sum(weights.values()) / process_count, [], {}
    for buyer_id, weight in weights.items():
        if (count := math.ceil(weight / max_weight)) > 1:
            parts += [{buyer_id: weight / count} for _ in range(count)]
        else:
            remaining[buyer_id] = weight
    groups = [{} for _ in range(math.ceil(sum(remaining.values()) / max_weight))]
    for buyer_id, weight in remaining.items():
        min(groups, key=lambda group: sum(group.values()))[buyer_id] = weight
    return parts + [group for group in groups if group]


class HostDrivers:
    """The driver processes of this host's buyers."""

    def __init__(
        self, host: Host, state: ClusterState, seller_ids: list[str], faulty_share: float, seed: int
    ) -> None:
        self._node_count, self._buyer_count = len(state.api_urls), host.layout.buyer_count
        self._workload = host.layout.workload
        zipf_weights = compute_zipf_weights(self._buyer_count)
        weights = {x: zipf_weights[int(x.removeprefix("b"))] for x in sorted(state.buyer_api_keys)}
        self._parts = split_load(weights, host.layout.driver_process_count) if weights else []
        seeds = random.Random(f"{seed} {host.name}")
        self._processes = [
            DriverProcess(
                msgspec.structs.replace(
                    state, buyer_api_keys={x: state.buyer_api_keys[x] for x in part}
                ),
                *(host.directory / "market", seller_ids, faulty_share, None, seeds.getrandbits(32)),
            )
            for part in self._parts
        ]

    async def create_tasks(self) -> None:
        """Create each process's own tasks, which a later run finds in the store."""
        share = self._node_count * _CONCURRENT_CREATIONS_PER_NODE / self._buyer_count
        await asyncio.gather(
            *(
                process.call_method("create_tasks", f"part-{index}", math.ceil(share * len(part)))
                for index, (process, part) in enumerate(self._list_processes())
            )
        )

    async def run_period(self, period: Period) -> Observations:
        """Send this host's share of the load of `period`."""
        purchase_rate = _PURCHASES_PER_NODE * self._node_count / self._buyer_count / 3_600
        calls = [
            process.call_method(
                "run_period",
                Rates(
                    quotes=period.quotes_per_hour * sum(part.values()) / 3_600,
                    quotes_per_task=QUOTES_PER_TASK[self._workload],
                    workload_name=self._workload,
                    purchases=purchase_rate * len(part),
                    ranking_size=period.ranking_size,
                    has_recovery=period.event == "recovery",
                ),
                period.duration_seconds,
                period.drain_seconds,
            )
            for process, part in self._list_processes()
        ]
        total = Observations()
        for observations in await asyncio.gather(*calls):
            total.add_observations(observations)
        return total

    async def finish_run(self) -> list[AnswerChecker]:
        """Return the checker of each process."""
        return [await process.call_method("finish_run") for process in self._processes]

    def _list_processes(self) -> list[tuple[DriverProcess, dict[str, float]]]:
        return list(zip(self._processes, self._parts, strict=True))


async def run_periods(
    host: Host, periods: Sequence[Period], faulty_share: float, seed: int, output_directory: Path
) -> None:
    """Write one result for each of `periods` as soon as it has ended."""
    state = read_state(host.directory)
    async with AsyncExitStack() as stack:
        clients = stack.enter_context(closing(MarketClients(state)))
        has_parties = bool(state.buyer_api_keys or state.seller_api_keys)
        seller_ids = await list_sellers_by_popularity(clients) if has_parties else []
        faults = SellerFaults(state, seller_ids, faulty_share)
        sellers = [x for x in state.list_processes("seller") if x.id not in faults.faulty_ids]
        checker = AnswerChecker(faults.offline_ids)
        await _observe_catalogue(clients, checker)
        await stack.enter_async_context(faults.apply_faults())
        drivers = HostDrivers(host, state, seller_ids, faulty_share, seed)
        await drivers.create_tasks()
        if sellers:
            rate = _REISSUES_PER_NODE * len(state.api_urls) / len(host.layout.seller_hosts) / 3_600
            await stack.enter_async_context(run_in_background(_reissue_commitments(sellers, rate)))
        for index, period in enumerate(periods):
            await asyncio.sleep(period.start_time - time.time())
            result = HostResult(index, period.duration_seconds, time.time() - period.start_time)
            result.usage, result.event_seconds, observations = await asyncio.gather(
                measure_usage(host, state, period.duration_seconds),
                events.run_event(period.event, period.duration_seconds, host, state, faults),
                drivers.run_period(period),
            )
            result.add_observations(observations)
            await _observe_catalogue(clients, checker)
            if period is periods[-1]:
                for other in await drivers.finish_run():
                    checker.add_checker(other)
                checker.check_commitments()
                result.violations = checker.violations
            result.write_file(output_directory / f"{index}-{host.name}.json")
        if sellers:  # The drivers check for the faulty sellers until their last answer.
            last = periods[-1]
            end_time = last.start_time + last.duration_seconds + last.drain_seconds
            await asyncio.sleep(end_time - time.time())


async def _observe_catalogue(clients: MarketClients, checker: AnswerChecker) -> None:
    if client := next(iter(clients.buyers.values()), None):
        checker.observe_catalogue(await asyncio.to_thread(client.list_sellers))


async def _reissue_commitments(sellers: list[ProcessRecord], rate: float) -> None:
    """The sellers take turns, because a driver reads the catalogue only between periods."""
    generator = np.random.default_rng()
    async with asyncio.TaskGroup() as group:
        for index in cycle(generator.permutation(len(sellers))):
            await asyncio.sleep(generator.exponential(1 / rate))
            group.create_task(reissue_commitment(sellers[index]))
