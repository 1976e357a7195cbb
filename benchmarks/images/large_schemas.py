"""Times a market with many features or classes, from enrollment to a delivered model.

python -m benchmarks.images.large_schemas DIRECTORY --features 6144 --classes 8
python -m benchmarks.images.large_schemas DIRECTORY --features 768 --classes 390 --rows 100000

Each line has a step's seconds, and the peak memory of the largest process of each role so far.
"""

import argparse
import json
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from threading import Thread

import numpy as np
import psutil

from benchmarks.load.resources import read_peak_rss_bytes
from benchmarks.load.workload import MODELS, read_rows
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster, processes
from lattice_exchange.simulation.ground_truth import measure_true_gain
from lattice_exchange.simulation.market_directory import MarketDirectory, write_table

BUYER_ID, SELLER_IDS = "b0000", ["s0000", "s0001"]
_LATENT_WIDTH = 96
_TIMEOUT_SECONDS = 1_800


def write_market(market: MarketDirectory, width: int, class_count: int, row_count: int) -> None:
    """Write Gaussian classes with Zipf shares, and a buyer with few rows of each."""
    rng = np.random.default_rng(0)
    means = rng.normal(0, 0.03 * np.log(class_count) + 0.1, (class_count, _LATENT_WIDTH))
    mixing = rng.standard_normal((_LATENT_WIDTH, width), np.float32) / _LATENT_WIDTH**0.5
    shares = np.arange(1, class_count + 1) ** -0.5
    row_counts = {
        market.reference_path: max(4 * class_count, 1_000),
        market.get_buyer_path(BUYER_ID, "train"): max(4 * class_count, 500),
        market.get_buyer_path(BUYER_ID, "validation"): 4_000,
        **dict.fromkeys(map(market.get_seller_path, SELLER_IDS), row_count),
    }
    for path, count in row_counts.items():
        labels = rng.choice(class_count, count, p=shares / shares.sum())
        labels[:class_count] = np.arange(class_count)
        latents = (means[labels] + rng.standard_normal((count, _LATENT_WIDTH))).astype(np.float32)
        features = latents @ mixing + 0.3 * rng.standard_normal((count, width), np.float32)
        write_table(path, [(features, labels)], shape=features.shape, dtype="float16")


class StepTimer:
    """Prints the duration of each step, and follows the memory of a cluster's processes."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster, self._peak_mebibytes = cluster, Counter()
        Thread(target=self._sample_memory, daemon=True).start()

    @contextmanager
    def time_step(self, name: str) -> Iterator[dict]:
        """Yield a dictionary for the step's further figures."""
        started_at, figures = time.monotonic(), {}
        yield figures
        seconds = round(time.monotonic() - started_at, 1)
        print(json.dumps({name: seconds, **figures, "peak_mib": self._peak_mebibytes}), flush=True)

    def _sample_memory(self) -> None:
        while True:
            time.sleep(1)
            with suppress(psutil.Error, OSError, AttributeError):
                for record in self._cluster.state.processes:
                    for process in processes.list_live_processes([record]):
                        size = read_peak_rss_bytes(process) >> 20
                        self._peak_mebibytes |= Counter({record.role: size})


def buy_models(cluster: LocalCluster, timer: StepTimer) -> None:
    """Quote, pay for and score both kinds of model, and compare each quote with real training."""
    market, client = cluster.market, cluster.create_client(BUYER_ID)
    splits = [read_rows(market.get_buyer_path(BUYER_ID, x)) for x in ("train", "validation")]
    sellers = [read_rows(market.get_seller_path(x)) for x in SELLER_IDS]
    for model in MODELS:
        with timer.time_step(f"{model.kind} task"):
            task = client.create_task(train=splits[0], validation=splits[1], model=model)
        with timer.time_step("quote") as figures:
            quote = client.request_quote(task, seller_ids=SELLER_IDS)
            names = "predicted_gain", "gain_interval", "free_score", "delivered_score"
            figures |= {name: getattr(quote, name) for name in names}
        if quote.lines:
            with timer.time_step("payment") as figures:
                payment = client.settle_quote(quote)
                figures["status"] = payment.status
            with timer.time_step("delivery") as figures:
                client.wait_for_delivery(payment, timeout_seconds=_TIMEOUT_SECONDS)
                estimator = client.fetch_estimator(payment)
                figures["score"] = round(100 * estimator.score(*splits[1]), 1)
        with timer.time_step("real training") as figures:
            gain = measure_true_gain(*splits, sellers, model).get_gain("accuracy")
            figures["true_gain"] = round(gain, 1)


def main() -> None:
    """Run one market."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--features", type=int, required=True)
    parser.add_argument("--classes", type=int, required=True)
    parser.add_argument("--rows", type=int, default=20_000, help="of each seller")
    arguments = parser.parse_args()
    directories = arguments.directory / "market", arguments.directory / "state"
    market = MarketDirectory(directories[0])
    write_market(market, arguments.features, arguments.classes, arguments.rows)
    cluster = LocalCluster(*directories, ClusterOptions(node_count=1))
    timer = StepTimer(cluster)
    try:
        with timer.time_step("enrollment and pilots"):
            cluster.start()
        buy_models(cluster, timer)
    finally:
        cluster.stop()


if __name__ == "__main__":
    main()
