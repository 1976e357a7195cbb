"""The store's share of a quote, in latency and processor time, without and with a replica fault.

Each simulated node is a process that authenticates, reads the catalogue, waits for the valuation
and stores the quote. Meanwhile commitments are replaced and payments settle. The run fails if a
quote saw a replaced commitment or cannot be read back.
"""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import random
import secrets
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import uvloop

from benchmarks.ledger.workload import PaymentClient, open_ledger, prepare_market, retry_until_known
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.store.base import Put, StoreError
from lattice_exchange.store.config import MongoConfig, open_store
from testing.replica_network import CLIENTS, ReplicaNetwork, run_replica_network
from testing.replica_set import REPLICA_INDEXES, ReplicaSet, run_replica_set

QUOTE_BYTES = 3000
VALUATION_SECONDS = 0.1
CHANGE_INTERVAL_SECONDS = 0.5
START_DELAY_SECONDS = 5.0
CHANGING_SELLER_ID = "changing"
PROCESS_FAULTS = ("none", "kill", "pause")
NETWORK_FAULTS = ("cut_from_nodes", "slow")


class QuoteRecord(NamedTuple):
    """One quote. `catalogue_version` is None if it omitted the changing seller."""

    start_time: float
    store_seconds: float
    catalogue_version: int | None
    is_failed: bool = False


async def run_node(
    config: MongoConfig, prefix: str, rate: float, start_time: float, end_time: float
) -> tuple[list[QuoteRecord], float]:
    """Serve Poisson arrivals. Return their records and this process's processor seconds."""
    store = await open_store(config)
    directory, ledger = Directory(store, operator_key_hash=""), Ledger(store)

    async def serve_quote(arrival_time: float) -> QuoteRecord:
        put = Put(f"{prefix}{secrets.token_hex(8)}", secrets.token_hex(QUOTE_BYTES // 2).encode())
        try:
            await directory.refresh_state()
            (catalogue, changing_ids), _ = await asyncio.gather(
                ledger.get_partial_catalogue(),
                store.get_monotonic(f"ledger/credit/{random.randrange(600)}"),
            )
            await asyncio.sleep(VALUATION_SECONDS)
            await store.insert_immutable(put)
        except StoreError:
            return QuoteRecord(arrival_time, time.monotonic() - arrival_time, None, is_failed=True)
        store_seconds = time.monotonic() - arrival_time - VALUATION_SECONDS
        return QuoteRecord(arrival_time, store_seconds, None if changing_ids else catalogue.version)

    await serve_quote(time.monotonic())
    await asyncio.sleep(start_time - time.monotonic())
    quotes, arrival_time, start_seconds = [], start_time, time.process_time()
    while (arrival_time := arrival_time + random.expovariate(rate)) < end_time:
        if arrival_time > time.monotonic():
            await asyncio.sleep(arrival_time - time.monotonic())
        quotes.append(asyncio.create_task(serve_quote(min(arrival_time, time.monotonic()))))
    records = await asyncio.gather(*quotes)
    processor_seconds = time.process_time() - start_seconds
    await store.close()
    return records, processor_seconds


def run_node_process(*arguments: object) -> tuple[list[QuoteRecord], float]:
    return uvloop.run(run_node(*arguments))


async def replace_commitments(ledger: Ledger, end_time: float) -> list[tuple[float, int]]:
    """Return the time of each acknowledgement and the catalogue's version after it."""
    changes = [(0.0, 0)]
    while time.monotonic() < end_time:
        commitment_id = secrets.token_hex(32)
        listing = await retry_until_known(
            lambda key=commitment_id: ledger.publish_commitment(CHANGING_SELLER_ID, key)
        )
        changes.append((time.monotonic(), listing.change_sequence))
        await asyncio.sleep(random.expovariate(1 / CHANGE_INTERVAL_SECONDS))
    return changes


async def check_quotes(
    config: MongoConfig, prefix: str, quotes: list[QuoteRecord], changes: list[tuple[float, int]]
) -> None:
    """Fail unless each quote saw all earlier changes and is stored."""
    change_times, versions = zip(*changes, strict=True)
    indexes = np.searchsorted(change_times, [quote.start_time for quote in quotes]) - 1
    for quote, index in zip(quotes, indexes, strict=True):
        if quote.catalogue_version is not None and quote.catalogue_version < versions[index]:
            raise SystemExit(f"{quote} missed catalogue version {versions[index]}")
    store = await open_store(config)
    await store.flush_insertions()
    stored_count = sum([1 async for _ in store.iterate_documents(prefix)])
    await store.close()
    if stored_count < (issued_count := sum(not quote.is_failed for quote in quotes)):
        raise SystemExit(f"{stored_count=} is below {issued_count=}")


def inject_fault(network: ReplicaNetwork, fault: str, start_time: float, end_time: float) -> None:
    """Apply `fault` to the primary between the two times."""
    replica_set = network.replica_set
    leader = replica_set.wait_for_primary()
    time.sleep(start_time - time.monotonic())
    if fault == "kill":
        replica_set.kill_replicas(leader)
    elif fault == "pause":
        replica_set.pause_replicas(leader)
    elif fault == "cut_from_nodes":
        network.cut_links(CLIENTS, leader)
    elif fault == "slow":
        network.delay_links(leader, CLIENTS, *{*REPLICA_INDEXES} - {leader}, round_trip_seconds=0.3)
    time.sleep(end_time - time.monotonic())
    network.heal_links()
    if fault == "kill":
        replica_set.start_replicas(leader)
    elif fault == "pause":
        replica_set.resume_replicas(leader)


def measure_server_seconds(replica_set: ReplicaSet) -> np.ndarray:
    servers = [replica_set.list_servers(index)[0] for index in REPLICA_INDEXES]
    return np.array([server.cpu_times().user + server.cpu_times().system for server in servers])


async def measure_quotes(
    network: ReplicaNetwork, config: MongoConfig, fault: str, options: argparse.Namespace
) -> dict[str, float]:
    prefix, loop = f"quote/{secrets.token_hex(4)}/", asyncio.get_running_loop()
    leader = await asyncio.to_thread(network.replica_set.wait_for_primary)
    start_time = time.monotonic() + START_DELAY_SECONDS
    end_time = start_time + options.seconds
    arguments = (config, prefix, options.rate / options.nodes, start_time, end_time)
    with ProcessPoolExecutor(options.nodes, multiprocessing.get_context("spawn")) as pool:
        nodes = [
            loop.run_in_executor(pool, run_node_process, *arguments) for _ in range(options.nodes)
        ]
        async with open_ledger(config) as ledger:
            await asyncio.sleep(start_time - time.monotonic())
            payments = PaymentClient(ledger, random.getrandbits(32), line_count=8)
            start_seconds = measure_server_seconds(network.replica_set)
            changes, *_ = await asyncio.gather(
                replace_commitments(ledger, end_time - 1),
                payments.run_open_loop(options.payment_rate, lambda: time.monotonic() < end_time),
                asyncio.to_thread(inject_fault, network, fault, start_time + 2, end_time),
            )
            results = await asyncio.gather(*nodes)
    quotes = [quote for records, _ in results for quote in records]
    latencies = [quote.store_seconds for quote in quotes]
    seconds = {
        "p50_ms": np.quantile(latencies, 0.5),
        "p99_ms": np.quantile(latencies, 0.99),
        "max_ms": max(latencies),
        "slowest_payment_ms": max(np.subtract(payments.log.end_times, payments.log.start_times)),
    }
    if fault == "none":
        server_seconds = (measure_server_seconds(network.replica_set) - start_seconds) / len(quotes)
        seconds["replicas_core_ms"] = server_seconds.sum()
        seconds["primary_core_ms"] = server_seconds[leader]
        seconds["node_core_ms"] = sum(node_seconds for _, node_seconds in results) / len(quotes)
    await check_quotes(config, prefix, quotes, changes)
    milliseconds = {name: round(1000 * value, 2) for name, value in seconds.items()}
    return {"failed_count": sum(quote.is_failed for quote in quotes), **milliseconds}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--rate", type=float, default=140.0, help="quotes a second, over all nodes")
    parser.add_argument("--payment-rate", type=float, default=5.0)
    parser.add_argument("--seconds", type=float, default=12.0, help="a fault starts after 2")
    parser.add_argument(
        "--faults", nargs="+", choices=PROCESS_FAULTS + NETWORK_FAULTS, default=["none"]
    )
    parser.add_argument("--designs", nargs="+", choices=["primary", "quorum"], default=["quorum"])
    parser.add_argument("--repeats", type=int, default=1)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        if set(options.faults) & set(NETWORK_FAULTS):
            network = stack.enter_context(run_replica_network(directory))
        else:
            network = ReplicaNetwork(stack.enter_context(run_replica_set(directory)))
        store_config = network.replica_set.store_config
        asyncio.run(prepare_market(store_config))
        for fault in options.faults * options.repeats:
            for design in options.designs:
                network.replica_set.wait_until_healthy()
                config = msgspec.structs.replace(store_config, primary_only=design == "primary")
                result = asyncio.run(measure_quotes(network, config, fault, options))
                print(json.dumps({"fault": fault, "design": design, **result}), flush=True)


if __name__ == "__main__":
    main()
