"""Buyers that request and pay for quotes until they are stopped."""

import random
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field

from lattice_exchange import LatticeError, ModelSpec
from lattice_exchange.protocol.api_payments import Payment
from lattice_exchange.simulation.cluster import LocalCluster
from testing.clusters import create_buyer_task

MAX_MIX_SIZE = 4
QUOTE_INTERVAL_SECONDS = 0.25
PURCHASE_INTERVAL_SECONDS = 10.0


@dataclass
class LoadHistory:
    """What the buyers were told. Times are those of `time.monotonic`."""

    task_ids: dict[str, list[str]] = field(default_factory=dict)
    quote_times: list[float] = field(default_factory=list)
    payments: list[Payment] = field(default_factory=list)
    error_counts: Counter[str] = field(default_factory=Counter)


def create_tasks(cluster: LocalCluster, buyer_id: str) -> list[str]:
    """Return the IDs of one task of each model kind."""
    with cluster.create_client(buyer_id) as client:
        return [
            create_buyer_task(cluster, client, buyer_id, model=ModelSpec(kind=kind)).task_id
            for kind in ("logistic_regression", "mlp")
        ]


@contextmanager
def run_load(cluster: LocalCluster) -> Iterator[LoadHistory]:
    """Run every buyer of `cluster` in a thread while the context is open."""
    history, stop_event = LoadHistory(), threading.Event()
    buyer_ids = list(cluster.state.buyer_api_keys)
    history.task_ids = {buyer_id: create_tasks(cluster, buyer_id) for buyer_id in buyer_ids}
    with ThreadPoolExecutor(len(buyer_ids)) as pool:
        futures = [pool.submit(_run_buyer, cluster, key, history, stop_event) for key in buyer_ids]
        try:
            yield history
        finally:
            stop_event.set()
        for future in futures:
            future.result()


def _run_buyer(
    cluster: LocalCluster, buyer_id: str, history: LoadHistory, stop_event: threading.Event
) -> None:
    rng, seller_ids = random.Random(buyer_id), cluster.market.list_seller_ids()
    purchase_time = time.monotonic() + rng.uniform(0, PURCHASE_INTERVAL_SECONDS)
    with cluster.create_client(buyer_id) as client:
        while not stop_event.wait(QUOTE_INTERVAL_SECONDS):
            mix = rng.sample(seller_ids, rng.randint(1, min(MAX_MIX_SIZE, len(seller_ids))))
            try:
                quote = client.request_quote(rng.choice(history.task_ids[buyer_id]), mix)
                history.quote_times.append(time.monotonic())
                if quote.lines and time.monotonic() > purchase_time:
                    purchase_time = time.monotonic() + PURCHASE_INTERVAL_SECONDS
                    history.payments.append(client.submit_payment(quote))
            except LatticeError as error:
                history.error_counts[str(error.code)] += 1
