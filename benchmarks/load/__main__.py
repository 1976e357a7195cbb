"""Runs the load against a cluster that `lattice cluster up` started, and prints JSON lines.

The exit status is 1 if any answer was wrong.
"""

import argparse
import asyncio
import json
import math
import resource
import sys
import time
from collections.abc import Sequence
from contextlib import closing, nullcontext
from pathlib import Path

import numpy as np
import uvloop

from benchmarks.load.resources import measure_resources
from benchmarks.load.runner.api_client import MarketClients
from benchmarks.load.runner.driver import LoadDriver, Rates
from benchmarks.load.runner.faults import (
    SellerFaults,
    kill_server,
    list_sellers_by_popularity,
    pause_site,
)
from benchmarks.load.runner.plan import iterate_periods
from benchmarks.load.runner.priority import set_seller_priority
from benchmarks.load.runner.report import summarize_period
from benchmarks.load.runner.shards import DriverProcess, split_buyers
from benchmarks.load.workload import QUOTES_PER_TASK, compute_zipf_weights
from lattice_exchange.protocol.api_operator import Quota, SettingsUpdate
from lattice_exchange.simulation.cluster import ClusterState, read_state
from lattice_exchange.simulation.market_directory import MarketDirectory

_SITE_START_SHARE, _SITE_OUTAGE_SHARE = 0.15, 0.6


def parse_arguments() -> argparse.Namespace:
    """Read the command line. All rates are events an hour."""
    parser = argparse.ArgumentParser(prog="python -m benchmarks.load", description=__doc__)
    add = parser.add_argument
    add("--market", type=Path, required=True)
    add("--state", type=Path, required=True)
    add("--rate", type=float, nargs="+", required=True, help="quotes an hour; one period each")
    add("--search-periods", type=int, default=0, help="then bisect for a p99 of 1 s")
    add("--load", type=float, nargs="+", default=[], help="then these multiples of the peak")
    add("--seconds", type=float, nargs="+", default=[600.0], help="length of each or all periods")
    add("--drain-seconds", type=float, default=180, help="later answers count as unfinished")
    add("--workload", choices=QUOTES_PER_TASK, default="narrow")
    add("--quotes-per-task", type=int, help="replaces the workload's; 0 never replaces a task")
    add("--retry-seconds", type=float, help="replaces the SDK's default; 0 reports each HTTP 429")
    add("--reissue-rate", type=float, default=240, help="commitments replaced an hour")
    add("--purchase-rate", type=float, default=360, help="purchases an hour")
    add("--flood-rate", type=float, default=2e6, help="one buyer's extra requests in a flood")
    add(
        "--events",
        choices=["none", "flood", "exchange", "leader", "site", "recovery"],
        nargs="+",
        default=[],
        help="for each period: a flood, a server to kill, a site to pause, or a minute at low load",
    )
    add("--estimates", choices=["fast", "simulated"], nargs="+", default=[], help="for each period")
    add("--faulty-share", type=float, default=0.05, help="share of sellers offline or slow")
    add("--truth-samples", type=int, default=0, help="quotes to compare with real training")
    add("--processes", type=int, default=1, help="driver processes, which split the buyers")
    add("--seller-nice", type=int, help="nice value for the sellers; needs an idle Linux machine")
    add("--seed", type=int, default=0)
    add("--task-name", default=f"load-{time.time_ns()}", help="a repeated name reuses the tasks")
    add("--buyers", type=int, help="buyers of all hosts; this driver sends its share of each rate")
    add(
        "--start-at", type=float, nargs="+", help="Unix time at which all drivers start each period"
    )
    add("--output", type=Path, help="directory for each period's raw latencies")
    arguments = parser.parse_args()
    if arguments.quotes_per_task is None:
        arguments.quotes_per_task = QUOTES_PER_TASK[arguments.workload]
    return arguments


async def run_periods(arguments: argparse.Namespace, state: ClusterState) -> bool:
    """Print the summary of each period, and then the checks. Return whether all of them passed."""
    with closing(MarketClients(state, arguments.retry_seconds)) as clients:
        # The workload exceeds the default daily quotas, whose fields depend on the release.
        limits = {name: 1_000_000 for name in Quota.__struct_fields__ if name.endswith("_per_day")}
        update = SettingsUpdate(default_quota=Quota(**limits))
        await asyncio.to_thread(clients.operator.update_settings, update)
        seller_ids = await list_sellers_by_popularity(clients)
        faults = SellerFaults(state, seller_ids, arguments.faulty_share)
        market = MarketDirectory(arguments.market)
        own_state, *shard_states = split_buyers(state, arguments.processes)
        driver = LoadDriver(own_state, market, clients, faults, seller_ids, arguments.seed)
        options = arguments.market, seller_ids, arguments.faulty_share, arguments.retry_seconds
        shards = [
            DriverProcess(item, *options, seed)
            for seed, item in enumerate(shard_states, 1_000 * (arguments.seed + 1))
        ]
        # With several hosts, `multi_host faults` applies them for longer than any driver runs.
        async with nullcontext() if arguments.buyers else faults.apply_faults():
            concurrency = math.ceil(min(32, 10 * len(state.api_urls)) / arguments.processes)
            await asyncio.gather(
                driver.create_tasks(arguments.task_name, concurrency),
                *(x.call_method("create_tasks", arguments.task_name, concurrency) for x in shards),
            )
            summaries: list[dict] = []
            for index, period in enumerate(iterate_periods(arguments, summaries)):
                summary = await run_period(arguments, state, clients, driver, shards, index, period)
                summaries.append(summary)
                print(json.dumps(summary, separators=(",", ":")), flush=True)
        await driver.observe_catalogue()
        for shard in shards:
            driver.checker.add_checker(await shard.call_method("finish_run"))
    driver.checker.check_commitments()
    result = {"violations": dict(driver.checker.violations)}
    if arguments.truth_samples:
        from benchmarks.load.runner.truth import compare_with_truth

        result["truth"] = compare_with_truth(
            driver.samples, market, arguments.state / "truth", arguments.truth_samples
        )
    print(json.dumps(result), flush=True)
    return not driver.checker.violations


async def run_period(
    arguments: argparse.Namespace,
    state: ClusterState,
    clients: MarketClients,
    driver: LoadDriver,
    shards: Sequence[DriverProcess],
    index: int,
    period: tuple[float, float],
) -> dict:
    """Run the period number `index`, given its quotes an hour and its seconds."""
    event = arguments.events[index] if index < len(arguments.events) else "none"
    estimate = arguments.estimates[index] if index < len(arguments.estimates) else "fast"
    rate, seconds = period

    async def run_fault() -> None:
        if event == "site":
            await asyncio.sleep(_SITE_START_SHARE * seconds)
            await pause_site(state, clients, _SITE_OUTAGE_SHARE * seconds)
        if event in ("exchange", "leader"):
            await asyncio.sleep(seconds / 3)
            await kill_server(state, clients, event)

    before = await asyncio.to_thread(measure_resources, state, arguments.state)
    await asyncio.sleep(arguments.start_at[index] - time.time() if arguments.start_at else 0)
    started_at = round(time.time(), 1)
    own_rates, *shard_rates = compute_rates(arguments, state, rate, estimate, event)
    _, observations, *shard_observations = await asyncio.gather(
        run_fault(),
        driver.run_period(own_rates, seconds, arguments.drain_seconds),
        *(
            shard.call_method("run_period", rates, seconds, arguments.drain_seconds)
            for shard, rates in zip(shards, shard_rates, strict=True)
        ),
    )
    for item in shard_observations:
        observations.add_observations(item)
    after = await asyncio.to_thread(measure_resources, state, arguments.state)
    if arguments.output:
        np.savez(arguments.output / f"latencies-{index}.npz", **observations.latencies)
    summary = summarize_period(observations, seconds, before, after)
    return summary | {"started_at": started_at}


def compute_rates(
    arguments: argparse.Namespace,
    state: ClusterState,
    rate: float,
    estimate: str,
    event: str,
) -> list[Rates]:
    """Return each driver process's share of the rates of one period, in events a second."""
    buyer_count = arguments.buyers or len(state.buyer_api_keys)
    host_scale = len(state.buyer_api_keys) / buyer_count / 3_600
    weights = compute_zipf_weights(buyer_count) / 3_600
    process_rates = []
    for process_index, item in enumerate(split_buyers(state, arguments.processes)):
        buyer_indices = [int(buyer_id.removeprefix("b")) for buyer_id in item.buyer_api_keys]
        scale = len(buyer_indices) / buyer_count / 3_600
        is_flooding = event == "flood" and process_index == arguments.processes - 1
        rates = Rates(
            quotes=rate * weights[buyer_indices].sum(),
            quotes_per_task=arguments.quotes_per_task,
            reissues=host_scale * arguments.reissue_rate if process_index == 0 else 0,
            purchases=scale * arguments.purchase_rate,
            flood=host_scale * arguments.flood_rate if is_flooding else 0,
            workload_name=arguments.workload,
            estimate=estimate,
            has_recovery=event == "recovery",
        )
        process_rates.append(rates)
    return process_rates


def main() -> int:
    """Run the benchmark, and return the exit status."""
    arguments = parse_arguments()
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    state = read_state(arguments.state)
    if arguments.seller_nice is not None:
        set_seller_priority(state, arguments.seller_nice)
    return 0 if uvloop.run(run_periods(arguments, state)) else 1


if __name__ == "__main__":
    sys.exit(main())
