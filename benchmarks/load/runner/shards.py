"""Drivers in further processes, for rates that one event loop cannot send on schedule."""

import asyncio
import multiprocessing
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
import uvloop

from benchmarks.load.runner.api_client import MarketClients
from benchmarks.load.runner.driver import LoadDriver
from benchmarks.load.runner.faults import SellerFaults
from lattice_exchange.simulation.cluster import ClusterState
from lattice_exchange.simulation.market_directory import MarketDirectory

_runner = asyncio.Runner(loop_factory=uvloop.new_event_loop)
_driver: LoadDriver


class DriverProcess:
    """A `LoadDriver` in a child process. It knows the faulty sellers and does not signal them."""

    def __init__(self, *driver_arguments) -> None:
        """Take the arguments of `_create_driver`."""
        self._executor = ProcessPoolExecutor(
            1, multiprocessing.get_context("spawn"), _initialize_process, driver_arguments
        )

    async def call_method(self, method_name: str, *arguments):
        """Return the result of the driver's coroutine method."""
        future = self._executor.submit(_run_method, method_name, *arguments)
        return await asyncio.wrap_future(future)


def split_buyers(state: ClusterState, process_count: int) -> list[ClusterState]:
    """Return a state for each process. The last buyer, which floods, gets a process to itself."""
    if process_count == 1:
        return [state]
    *regular_keys, flooding_key = sorted(state.buyer_api_keys.items())
    groups = [regular_keys[index :: process_count - 1] for index in range(process_count - 1)]
    return [
        msgspec.structs.replace(state, buyer_api_keys=dict(group))
        for group in [*groups, [flooding_key]]
    ]


async def _create_driver(
    state: ClusterState,
    market_directory: Path,
    seller_ids: Sequence[str],
    faulty_share: float,
    retry_seconds: float | None,
    seed: int,
) -> LoadDriver:
    faults = SellerFaults(state, seller_ids, faulty_share)
    market = MarketDirectory(market_directory)
    return LoadDriver(state, market, MarketClients(state, retry_seconds), faults, seller_ids, seed)


def _initialize_process(*driver_arguments) -> None:
    global _driver
    _driver = _runner.run(_create_driver(*driver_arguments))


def _run_method(method_name: str, *arguments):
    return _runner.run(getattr(_driver, method_name)(*arguments))
