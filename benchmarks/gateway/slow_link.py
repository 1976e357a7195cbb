"""Lists a real clinic over a slow link with resets, and buys from it while its evidence arrives.

Run it as `python -m benchmarks.gateway.slow_link`.
"""

import argparse
import json
import math
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np

from lattice_exchange import LatticeError
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from testing.clusters import admit_new_buyer, create_buyer_task
from testing.link_proxy import LinkProxy

CLASS_COUNT = 8
SELLER_COMMAND = [sys.executable, "-m", "lattice_exchange", "seller"]


def write_rows(path: Path, row_count: int, width: int, seed: int) -> None:
    """Write Gaussian classes whose means span few directions, as those of embeddings do."""
    basis = np.random.default_rng(0).standard_normal((32, width), np.float32)
    means = np.random.default_rng(1).standard_normal((CLASS_COUNT, 32), np.float32) * 0.4
    random = np.random.default_rng(seed)
    labels = random.integers(CLASS_COUNT, size=row_count)
    features = (means[labels] + random.standard_normal((row_count, 32), np.float32)) @ basis
    features += random.standard_normal((row_count, width), np.float32)
    path.parent.mkdir(parents=True, exist_ok=True)
    np.savez(path, features=features, labels=labels, record_id=np.arange(row_count))


def buy_from_clinic(cluster: LocalCluster, stop: threading.Event) -> list[tuple[str, float]]:
    """Pay as one new buyer after another. Return each payment's outcome and seconds."""
    outcomes = []
    while not stop.wait(5):
        with cluster.create_client(admit_new_buyer(cluster)) as client:
            task = create_buyer_task(cluster, client)
            try:
                quote = client.request_quote(task, seller_ids=["clinic"])
                started_at = time.monotonic()
                payment = client.settle_quote(quote)
            except LatticeError as error:
                outcomes.append((f"refused: {error.code}", math.nan))
            else:
                outcome = payment.void_reason or payment.status
                outcomes.append((str(outcome), time.monotonic() - started_at))
    return outcomes


def observe_clinic(cluster: LocalCluster, proxy: LinkProxy, options: argparse.Namespace) -> dict:
    """Reset the link and sample the clinic's status, until its evidence is complete."""
    started_at, reset_count, samples = time.monotonic(), 0, []
    listed_seconds = piloted_seconds = purchases = None
    stop = threading.Event()
    with cluster.create_operator_client() as operator, ThreadPoolExecutor(1) as pool:
        while (seconds := time.monotonic() - started_at) < options.timeout_seconds:
            time.sleep(0.5)
            if seconds > (reset_count + 1) * options.reset_seconds:
                reset_count += 1
                proxy.reset_connections()
            (status,) = operator.get_cluster_status().sellers
            if purchases is None and status.quotable:
                listed_seconds, purchases = seconds, pool.submit(buy_from_clinic, cluster, stop)
            elif purchases is not None:
                samples.append(status.quotable)
                if status.quotable and not status.pending_pilot_count:
                    piloted_seconds = seconds
                    break
        stop.set()
        outcomes = purchases.result() if purchases else []
    return {
        "listed_seconds": listed_seconds,
        "piloted_seconds": piloted_seconds,
        "reset_count": reset_count,
        "quotable_share": np.mean(samples) if samples else None,
        "payments": Counter(outcome for outcome, _ in outcomes),
        "settlement_seconds": sorted(round(x, 1) for key, x in outcomes if key == "settled"),
        "byte_counts": proxy.byte_counts,
    }


def measure_link(directory: Path, options: argparse.Namespace) -> dict:
    row_counts = {"market/reference": 300, "records": options.row_count}
    row_counts |= {"market/buyers/b0000/train": 100, "market/buyers/b0000/validation": 2_000}
    for seed, (name, row_count) in enumerate(row_counts.items(), 2):
        write_rows(directory / f"{name}.npz", row_count, options.width, seed)

    def run_seller(*arguments: str) -> bytes:
        return subprocess.check_output([*SELLER_COMMAND, *arguments], cwd=directory)

    cluster_options = ClusterOptions(node_count=1, replica_count=1, worker_count=2)
    with LocalCluster(directory / "market", directory / "state", cluster_options) as cluster:
        port = urlsplit(cluster.state.gateway_urls[0]).port
        proxy = LinkProxy(port, options.kbit * 125, options.round_trip_ms / 1_000)
        with cluster.create_operator_client() as operator:
            token = operator.admit_party("clinic", "seller").join_token
        gateway_options = ["--gateway-url", f"wss://127.0.0.1:{proxy.port}"]
        run_seller("join", "--token", token, "--ca-file", cluster.state.ca_file, *gateway_options)
        run_seller("add", "records.npz", "--without-patients")
        with subprocess.Popen([*SELLER_COMMAND, "run"], cwd=directory) as node:
            try:
                run_seller("commit", "--no-wait")
                report = observe_clinic(cluster, proxy, options)
            finally:
                node.terminate()
    messages = json.loads(run_seller("sent", "--limit", "10000", "--json"))
    return report | {
        "largest_messages": sorted({(x["byte_count"], x["message_type"]) for x in messages})[::-1][
            :8
        ]
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kbit", type=float, default=256)
    parser.add_argument("--round-trip-ms", type=float, default=300)
    parser.add_argument("--reset-seconds", type=float, default=45)
    parser.add_argument("--width", type=int, default=768)
    parser.add_argument("--row-count", type=int, default=20_000)
    parser.add_argument("--timeout-seconds", type=float, default=1_800)
    with tempfile.TemporaryDirectory() as name:
        print(json.dumps(measure_link(Path(name), parser.parse_args())))
