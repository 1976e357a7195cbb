"""Runs the load against a cluster that `lattice cluster up` started, and prints JSON lines.

The exit status is 1 if any answer was wrong.
"""

import argparse
import asyncio
import json
import resource
import sys
import time
from contextlib import aclosing
from pathlib import Path

import numpy as np
import uvloop

from benchmarks.load.api_client import ApiClient
from benchmarks.load.driver import LoadDriver, Rates
from benchmarks.load.faults import SellerFaults, kill_server
from benchmarks.load.report import summarize_period
from benchmarks.load.resources import measure_resources
from benchmarks.load.workload import compute_zipf_weights
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api_operator import Quota, SettingsUpdate
from lattice_exchange.simulation.cluster import ClusterState, read_state
from lattice_exchange.simulation.market_directory import MarketDirectory


def parse_arguments() -> argparse.Namespace:
    """Read the command line. All rates are events an hour."""
    parser = argparse.ArgumentParser(prog="python -m benchmarks.load", description=__doc__)
    add = parser.add_argument
    add("--market", type=Path, required=True)
    add("--state", type=Path, required=True)
    add("--rate", type=float, nargs="+", required=True, help="quotes an hour; one period each")
    add("--seconds", type=float, nargs="+", default=[600.0], help="length of each or all periods")
    add("--task-rate", type=float, default=720, help="validation sets replaced an hour")
    add("--reissue-rate", type=float, default=240, help="commitments replaced an hour")
    add("--purchase-rate", type=float, default=360, help="purchases an hour")
    add("--flood-rate", type=float, default=2e6, help="one buyer's extra requests in a flood")
    add(
        "--events",
        choices=["none", "flood", "exchange", "leader"],
        nargs="+",
        default=[],
        help="for each period: a flood, or the server to kill after a third of it",
    )
    add("--faulty-share", type=float, default=0.05, help="share of sellers offline or slow")
    add("--truth-samples", type=int, default=0, help="quotes to compare with real training")
    add("--seed", type=int, default=0)
    add("--task-name", default=f"load-{time.time_ns()}", help="a repeated name reuses the tasks")
    add("--buyers", type=int, help="buyers of all hosts; this driver sends its share of each rate")
    add(
        "--start-at", type=float, nargs="+", help="Unix time at which all drivers start each period"
    )
    add("--output", type=Path, help="directory for each period's raw latencies")
    return parser.parse_args()


async def run_periods(arguments: argparse.Namespace, state: ClusterState) -> LoadDriver:
    """Run one period for each rate, and print its summary."""
    async with aclosing(ApiClient(state)) as client:
        # Repeated runs create more tasks than the default daily quota allows.
        update = SettingsUpdate(default_quota=Quota(tasks_per_day=1_000))
        await client.call_route("operator", api_routes.UPDATE_SETTINGS, update)
        entries = await client.list_items("operator", api_routes.LIST_SELLERS)
        # The order is the popularity rank. It does not depend on --seed, so drivers agree on it.
        seller_ids = np.random.default_rng(0).permutation([item.seller_id for item in entries])
        faults = SellerFaults(state, seller_ids.tolist(), arguments.faulty_share)
        market = MarketDirectory(arguments.market)
        driver = LoadDriver(state, market, client, faults, seller_ids.tolist(), arguments.seed)
        async with faults.apply_faults():
            await driver.create_tasks(
                arguments.task_name, concurrency=min(16, 4 * len(state.api_urls))
            )
            for index in range(len(arguments.rate)):
                summary = await run_period(arguments, state, client, driver, index)
                print(json.dumps(summary, separators=(",", ":")), flush=True)
        await driver.observe_catalogue()
    return driver


async def run_period(
    arguments: argparse.Namespace,
    state: ClusterState,
    client: ApiClient,
    driver: LoadDriver,
    index: int,
) -> dict:
    """Run the period with the given `index` in `--rate`."""
    event = arguments.events[index] if index < len(arguments.events) else "none"
    seconds = arguments.seconds[min(index, len(arguments.seconds) - 1)]

    async def kill_after_a_third() -> None:
        if event in ("exchange", "leader"):
            await asyncio.sleep(seconds / 3)
            await kill_server(state, client, event)

    before, client.transferred_bytes = await measure_resources(state, arguments.state, client), 0
    await asyncio.sleep(arguments.start_at[index] - time.time() if arguments.start_at else 0)
    started_at = round(time.time(), 1)
    rates = compute_rates(arguments, state, index, has_flood=event == "flood")
    observations, _ = await asyncio.gather(driver.run_period(rates, seconds), kill_after_a_third())
    transferred_bytes = client.transferred_bytes
    after = await measure_resources(state, arguments.state, client)
    if arguments.output:
        np.savez(arguments.output / f"latencies-{index}.npz", **observations.latencies)
    summary = summarize_period(observations, seconds, before, after, transferred_bytes)
    return summary | {"started_at": started_at}


def compute_rates(
    arguments: argparse.Namespace, state: ClusterState, index: int, *, has_flood: bool
) -> Rates:
    """Return this driver's share of the rates of one period, in events a second."""
    buyer_count = arguments.buyers or len(state.buyer_api_keys)
    buyer_indices = [int(buyer_id.removeprefix("b")) for buyer_id in state.buyer_api_keys]
    scale = len(buyer_indices) / buyer_count / 3_600
    return Rates(
        quotes=arguments.rate[index]
        * compute_zipf_weights(buyer_count)[buyer_indices].sum()
        / 3_600,
        task_replacements=scale * arguments.task_rate,
        reissues=scale * arguments.reissue_rate,
        purchases=scale * arguments.purchase_rate,
        flood=scale * arguments.flood_rate if has_flood else 0,
    )


def main() -> int:
    """Run the benchmark, and return the exit status."""
    arguments = parse_arguments()
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    state = read_state(arguments.state)
    driver = uvloop.run(run_periods(arguments, state))
    driver.checker.check_commitments()
    result = {"violations": dict(driver.checker.violations)}
    if arguments.truth_samples:
        from benchmarks.load.truth import compare_with_truth

        market, cache_directory = MarketDirectory(arguments.market), arguments.state / "truth"
        result["truth"] = compare_with_truth(
            driver.samples, market, cache_directory, arguments.truth_samples
        )
    print(json.dumps(result))
    return int(bool(driver.checker.violations))


if __name__ == "__main__":
    sys.exit(main())
