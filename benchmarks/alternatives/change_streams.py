"""The replicas' processor time for one change stream a node, while quotes are being stored.

No quote matches the streams' filter. journal/change-propagation.md has the results.
"""

import argparse
import asyncio
import json
import secrets
import tempfile
import time
from pathlib import Path

from benchmarks.ledger.quote_cost import QUOTE_BYTES, measure_server_seconds
from lattice_exchange.exchange.background import run_in_background
from lattice_exchange.store.base import Put
from lattice_exchange.store.config import open_store
from lattice_exchange.store.mongodb_store.client import (
    COLLECTION_NAME,
    DATABASE_NAME,
    REPLICA_SET_NAME,
    create_client,
)
from testing.replica_set import ReplicaSet, run_replica_set

BATCH_INTERVAL_SECONDS = 0.02
WARM_UP_SECONDS = 4.0
MEASUREMENT_SECONDS = 5.0


async def measure_streams(replica_set: ReplicaSet, stream_count: int, quote_rate: int) -> float:
    """Return the cores that the three replicas use."""
    config = replica_set.store_config
    options = {"replicaSet": REPLICA_SET_NAME, "readPreference": "secondary", "maxPoolSize": None}
    client, store = create_client(config.addresses, config.tls, **options), await open_store(config)
    value = secrets.token_hex(QUOTE_BYTES // 2).encode()

    async def follow_changes() -> None:
        pipeline = [{"$match": {"documentKey._id": {"$gte": "presence/", "$lt": "presence0"}}}]
        async for _ in await client[DATABASE_NAME][COLLECTION_NAME].watch(pipeline):
            pass

    async def store_quotes() -> None:
        batch_size, due_time = round(quote_rate * BATCH_INTERVAL_SECONDS), time.monotonic()
        async with asyncio.TaskGroup() as tasks:
            while True:
                puts = [Put(f"quote/{secrets.token_hex(8)}", value) for _ in range(batch_size)]
                tasks.create_task(store.put_many(puts))
                due_time += BATCH_INTERVAL_SECONDS
                await asyncio.sleep(due_time - time.monotonic())

    async with run_in_background(store_quotes(), *[follow_changes() for _ in range(stream_count)]):
        await asyncio.sleep(WARM_UP_SECONDS)
        start_seconds = measure_server_seconds(replica_set).sum()
        await asyncio.sleep(MEASUREMENT_SECONDS)
        used_seconds = measure_server_seconds(replica_set).sum() - start_seconds
    await asyncio.gather(store.close(), client.close())
    return round(used_seconds / MEASUREMENT_SECONDS, 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--streams", type=int, nargs="+", default=[0, 25, 100])
    parser.add_argument("--rates", type=int, nargs="+", default=[0, 2000], help="quotes a second")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, run_replica_set(Path(directory)) as replicas:
        for rate in options.rates:
            for count in options.streams:
                cores = asyncio.run(measure_streams(replicas, count, rate))
                print(json.dumps({"quote_rate": rate, "stream_count": count, "cores": cores}))


if __name__ == "__main__":
    main()
