"""What storing uploaded chunks costs in the store and on the nodes' disks, in alternation.

python -m benchmarks.load.upload_storage DIRECTORY [--megabytes-per-second N] [--seconds N]

Four buyers upload random chunks to three nodes on three replicas with an archive, and train
nothing. Meanwhile the operator makes deposits, which wait for the store and the archive. Each run
has a new cluster in DIRECTORY, and prints one JSON line. It is first measured idle.
"""

import argparse
import itertools
import json
import os
import shutil
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.load.resources import measure_host
from lattice_exchange.client.chunk_upload import upload_chunks
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import UPLOAD_CHUNK_BYTES
from lattice_exchange.simulation.cluster import LocalCluster
from lattice_exchange.simulation.cluster.processes import list_archivers
from testing.clusters import create_test_cluster

BUYER_COUNT = 4
NODE_COUNT = 3
CHUNKS_PER_UPLOAD = 8


def run_uploads(
    cluster: LocalCluster, index: int, interval_seconds: float, end: float
) -> list[float]:
    """Return the duration of each upload. A late one delays the next."""
    content, durations = os.urandom(UPLOAD_CHUNK_BYTES - 16), []
    url = cluster.state.api_urls[index % NODE_COUNT]
    with cluster.create_client(f"b{index:04d}", api_urls=url) as client:
        for due in itertools.count(
            time.monotonic() + interval_seconds * index / BUYER_COUNT, interval_seconds
        ):
            if max(due, time.monotonic()) > end:
                break
            time.sleep(max(0.0, due - time.monotonic()))
            started_at = time.monotonic()
            chunks = (memoryview(os.urandom(16) + content) for _ in range(CHUNKS_PER_UPLOAD))
            upload_chunks(client._transport, api_routes.UPLOAD_TASK_CHUNK, chunks)
            durations.append(time.monotonic() - started_at)
    return durations


def run_deposits(cluster: LocalCluster, end: float) -> list[float]:
    durations = []
    with cluster.create_operator_client() as operator:
        while (started_at := time.monotonic()) < end:
            operator.record_deposit("b0000", 1, idempotency_key=uuid.uuid4().hex)
            durations.append(time.monotonic() - started_at)
            time.sleep(0.1)
    return durations


def measure_disk_bytes(directory: Path) -> int:
    """Omit the nodes' caches, which have a fixed bound."""
    files = (path for path in directory.rglob("*") if "cache" not in path.parts and path.is_file())
    return sum(path.stat().st_size for path in files)


def measure_cpu_seconds(cluster: LocalCluster) -> dict[str, float]:
    archiver_times = [sum(x.cpu_times()[:2]) for x in list_archivers(cluster.state.processes)]
    usage = measure_host(cluster.state, cluster.state_directory)
    return {**usage.cpu_seconds, "archiver": sum(archiver_times)}


def summarize_durations(durations: list[float]) -> list[float]:
    return np.quantile(durations or [0.0], [0.5, 0.99, 1.0]).round(2).tolist()


def measure_run(
    cluster: LocalCluster, megabytes_per_second: float, seconds: float
) -> dict[str, object]:
    upload_megabytes = CHUNKS_PER_UPLOAD * UPLOAD_CHUNK_BYTES / 1e6
    disk_bytes, before = (
        measure_disk_bytes(cluster.state_directory),
        measure_cpu_seconds(cluster),
    )
    started_at = time.monotonic()
    with ThreadPoolExecutor(BUYER_COUNT) as executor:
        uploads = [
            executor.submit(
                run_uploads,
                cluster,
                index,
                BUYER_COUNT * upload_megabytes / megabytes_per_second,
                started_at + seconds,
            )
            for index in range(BUYER_COUNT if megabytes_per_second else 0)
        ]
        deposit_durations = run_deposits(cluster, started_at + seconds)
        upload_durations = [duration for upload in uploads for duration in upload.result()]
    elapsed_seconds, after = time.monotonic() - started_at, measure_cpu_seconds(cluster)
    return {
        "megabytes_per_second": round(len(upload_durations) * upload_megabytes / elapsed_seconds),
        "upload_seconds_p50_p99_max": summarize_durations(upload_durations),
        "deposit_seconds_p50_p99_max": summarize_durations(deposit_durations),
        "cores": {
            role: round((after[role] - before[role]) / elapsed_seconds, 2)
            for role in ("exchange", "replica", "archiver")
        },
        "disk_megabytes": round((measure_disk_bytes(cluster.state_directory) - disk_bytes) / 1e6),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--megabytes-per-second", type=float, default=55.0)
    parser.add_argument("--seconds", type=float, default=12.0)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for _ in range(options.repeats):
        directory = options.directory.resolve() / uuid.uuid4().hex
        with create_test_cluster(
            directory,
            seller_count=1,
            buyer_count=BUYER_COUNT,
            replica_count=3,
            node_count=NODE_COUNT,
            worker_count=1,
        ) as cluster:
            for rate in (0.0, options.megabytes_per_second):
                figures = measure_run(cluster, rate, options.seconds)
                print(json.dumps(figures), flush=True)
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
