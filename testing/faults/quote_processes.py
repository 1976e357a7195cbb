"""Runs a `QuoteLoad` in each of several processes, so that the driver does not limit the rate."""

import asyncio
import gc
import multiprocessing
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any

import uvloop

from lattice_exchange.simulation.cluster import LocalCluster
from testing.faults.quote_load import QuoteLoad, QuoteSample
from testing.faults.record_log import RecordLog, iterate_records

# The state of one child process.
_load: QuoteLoad
_stop_event: Event


class QuoteProcesses:
    """Each process has its own share of the buyers."""

    def __init__(self, cluster: LocalCluster, seed: int, process_count: int) -> None:
        context = multiprocessing.get_context("spawn")
        self.stop_event = context.Event()
        self._executors = [
            ProcessPoolExecutor(
                1, context, _create_load, (cluster, seed, index, process_count, self.stop_event)
            )
            for index in range(process_count)
        ]

    async def measure_throughput(self, caller_count: int, seconds: float) -> float:
        """Return the quotes a second that `caller_count` callers get in a closed loop."""
        count = caller_count // len(self._executors)
        return sum(await self._call_in_each_process(_count_quotes, count, seconds)) / seconds

    async def send_quotes(self, rate: float, run_directory: Path) -> None:
        """Start `rate` calls a second until `stop_event` is set, and log them."""
        await self._call_in_each_process(_send_quotes, rate / len(self._executors), run_directory)

    def close(self) -> None:
        """End the processes."""
        self.stop_event.set()
        for executor in self._executors:
            executor.shutdown()

    async def _call_in_each_process(self, function: Callable[..., Any], *arguments: Any) -> list:
        futures = (executor.submit(function, *arguments) for executor in self._executors)
        return await asyncio.gather(*map(asyncio.wrap_future, futures))


def read_quote_samples(run_directory: Path) -> list[QuoteSample]:
    """Return the calls that `QuoteProcesses.send_quotes` has logged so far."""
    paths = run_directory.glob("quotes-*.jsonl.gz")
    return [sample for path in paths for sample in iterate_records(path, QuoteSample)]


def _create_load(
    cluster: LocalCluster, seed: int, shard_index: int, shard_count: int, stop_event: Event
) -> None:
    global _load, _stop_event
    _load, _stop_event = QuoteLoad(cluster, seed, shard_index, shard_count), stop_event
    gc.freeze()


def _count_quotes(caller_count: int, seconds: float) -> int:
    return uvloop.run(_load.count_quotes(caller_count, seconds))


def _send_quotes(rate: float, run_directory: Path) -> None:
    with closing(RecordLog(run_directory / f"quotes-{_load.shard_index}.jsonl.gz")) as log:
        uvloop.run(_load.send_quotes(rate, log, _stop_event.is_set))
