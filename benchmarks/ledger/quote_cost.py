"""The replicas' processor time for the store operations of a quote, without any valuation.

Each simulated node reads the directory, reads the catalogue, waits for the valuation, and stores
the quote, with the batching of an exchange node.
"""

import argparse
import asyncio
import json
import random
import tempfile
import time
from pathlib import Path

import numpy as np

from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.store.base import Put
from lattice_exchange.store.batching import Batcher
from lattice_exchange.store.config import StoreConfig, open_store
from testing.replica_set import REPLICA_INDEXES, ReplicaSet, run_replica_set

QUOTE_BYTES = 3000
VALUATION_SECONDS = 0.1


async def run_node(config: StoreConfig, rate: float, seconds: float, seed: int) -> list[float]:
    """Return the time that each quote spent in the store."""
    generator = random.Random(seed)
    store = await open_store(config)
    directory, ledger = Directory(store, operator_key_hash=""), Ledger(store)

    async def write_quotes(puts: list[Put]) -> list[None]:
        await store.put_many(puts)
        return [None] * len(puts)

    quote_writer = Batcher(write_quotes, max_batch_size=256)

    async def serve_quote(delay_seconds: float) -> float:
        await asyncio.sleep(delay_seconds)
        start_time = time.monotonic()
        await directory.refresh_state()
        await ledger.get_catalogue()
        await asyncio.sleep(VALUATION_SECONDS)
        value = generator.randbytes(QUOTE_BYTES // 2).hex().encode()
        await quote_writer.submit_request(
            Put(f"quote/{seed}/{time.time_ns()}", value, time.time() + 3600)
        )
        return time.monotonic() - start_time - VALUATION_SECONDS

    await store.get_document("")
    delays = [generator.uniform(0, seconds) for _ in range(round(rate * seconds))]
    latencies = await asyncio.gather(*map(serve_quote, delays))
    await store.close()
    return latencies


def measure_server_seconds(replica_set: ReplicaSet) -> float:
    servers = [server for index in REPLICA_INDEXES for server in replica_set.list_servers(index)]
    return sum(server.cpu_times().user + server.cpu_times().system for server in servers)


async def measure_quotes(replica_set: ReplicaSet, options: argparse.Namespace) -> dict[str, float]:
    start_seconds, client_start_seconds = measure_server_seconds(replica_set), time.process_time()
    node_rate = options.rate / options.nodes
    nodes = [
        run_node(replica_set.store_config, node_rate, options.seconds, seed)
        for seed in range(options.nodes)
    ]
    latencies = np.concatenate(await asyncio.gather(*nodes))
    milliseconds = {
        "replica_ms": (measure_server_seconds(replica_set) - start_seconds) / len(latencies),
        "client_ms": (time.process_time() - client_start_seconds) / len(latencies),
        "latency_p50_ms": np.quantile(latencies, 0.5),
        "latency_p99_ms": np.quantile(latencies, 0.99),
    }
    return {name: round(1000 * seconds, 1) for name, seconds in milliseconds.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--rate", type=float, default=140.0, help="quotes a second, over all nodes")
    parser.add_argument("--seconds", type=float, default=10.0)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, run_replica_set(Path(directory)) as replicas:
        print(json.dumps(asyncio.run(measure_quotes(replicas, options))))


if __name__ == "__main__":
    main()
