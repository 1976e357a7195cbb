"""Time of queries with many payments stored."""

import argparse
import asyncio
import json
import tempfile
import time
from pathlib import Path

from benchmarks.ledger.workload import PaymentClient, prepare_market
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.store.config import StoreConfig, open_store
from testing.replica_set import run_replica_set


async def measure_history(config: StoreConfig, payment_count: int) -> dict:
    await prepare_market(config)
    store = await open_store(config)
    ledger = Ledger(store)
    client = PaymentClient(ledger, seed=1, line_count=8)
    await client.run_closed_loop(256, lambda: len(client.log.payment_ids) < payment_count)
    await ledger.get_catalogue()
    operations = {
        "get_catalogue": ledger.get_catalogue,
        "get_statement": lambda: ledger.get_statement("seller:s0"),
        "list_payments": lambda: ledger.list_payments("b0"),
    }
    figures = {"payment_count": len(client.log.payment_ids)}
    for name, operation in operations.items():
        start_time = time.monotonic()
        await operation()
        figures[f"{name}_ms"] = round(1000 * (time.monotonic() - start_time))
    await store.close()
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--payments", type=int, default=100_000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, run_replica_set(Path(name)) as replica_set:
        measurement = measure_history(replica_set.store_config, options.payments)
        print(json.dumps(asyncio.run(measurement)))


if __name__ == "__main__":
    main()
