"""Payments a second (hold, settle, release) from one or several processes on a fresh store."""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.ledger.workload import (
    PaymentClient,
    PaymentLog,
    check_ledger,
    open_ledger,
    prepare_market,
)
from lattice_exchange.store.config import SqliteConfig, StoreConfig
from testing.replica_network import CLIENTS, run_replica_network
from testing.replica_set import REPLICA_INDEXES, run_replica_set

PROCESS_START_SECONDS = 3.0


def run_node(config: StoreConfig, options, node_index: int, start_time: float) -> PaymentLog:
    def is_running() -> bool:
        return time.monotonic() < start_time + options.seconds

    async def submit_payments() -> PaymentLog:
        async with open_ledger(config) as ledger:
            client = PaymentClient(ledger, options.seed * 1000 + node_index, options.lines)
            await ledger.get_head()
            await asyncio.sleep(start_time - time.monotonic())
            if options.rate:
                await client.run_open_loop(options.rate / options.nodes, is_running)
            else:
                await client.run_closed_loop(options.concurrency // options.nodes, is_running)
            return client.log

    return asyncio.run(submit_payments())


def measure_throughput(config: StoreConfig, options) -> dict[str, object]:
    asyncio.run(prepare_market(config))
    start_time = time.monotonic() + PROCESS_START_SECONDS
    with ProcessPoolExecutor(options.nodes, multiprocessing.get_context("spawn")) as pool:
        futures = [
            pool.submit(run_node, config, options, node_index, start_time)
            for node_index in range(options.nodes)
        ]
        logs = [future.result() for future in futures]
    asyncio.run(check_ledger(config, [item for log in logs for item in log.payment_ids]))
    end_times = np.concatenate([log.end_times for log in logs])
    latencies_ms = 1000 * (end_times - np.concatenate([log.start_times for log in logs]))
    return {
        "payments_per_second": round(len(end_times) / (end_times.max() - start_time)),
        "p50_ms": round(np.percentile(latencies_ms, 50)),
        "p99_ms": round(np.percentile(latencies_ms, 99)),
        "max_ms": round(latencies_ms.max()),
        "payment_counts": [len(log.payment_ids) for log in logs],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--engine", choices=["mongodb", "sqlite"], default="mongodb")
    parser.add_argument("--nodes", type=int, default=1, help="processes that submit payments")
    parser.add_argument("--rate", type=float, help="open loop at this total rate")
    parser.add_argument("--concurrency", type=int, default=256, help="total, in a closed loop")
    parser.add_argument("--lines", type=int, default=8, help="sellers in each payment")
    parser.add_argument("--round-trip-ms", type=float, help="of every link to a replica")
    parser.add_argument("--seconds", type=float, default=30.0)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        config: StoreConfig = SqliteConfig(str(directory / "store.sqlite3"))
        if options.round_trip_ms:
            network = stack.enter_context(run_replica_network(directory))
            for source in (CLIENTS, *REPLICA_INDEXES):
                network.delay_links(
                    source, *REPLICA_INDEXES, round_trip_seconds=options.round_trip_ms / 1000
                )
            config = network.replica_set.store_config
        elif options.engine == "mongodb":
            config = stack.enter_context(run_replica_set(directory)).store_config
        print(json.dumps({**vars(options), **measure_throughput(config, options)}))


if __name__ == "__main__":
    main()
