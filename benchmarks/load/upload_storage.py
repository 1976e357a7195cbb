"""What new tasks cost each kind of process, in CPU time and in written bytes.

python -m benchmarks.load.upload_storage DIRECTORY [--tasks N] [--chunk-rate MEGABYTES_PER_SECOND]

A buyer creates tasks of 1,024 features and 82 MB on two nodes, three replicas and an archive, while
the operator makes deposits, which wait for the store and the archive. With `--chunk-rate`, buyers
upload only chunks, so that nothing is trained. Each run has a new cluster in DIRECTORY, and prints
one JSON line. The idle cluster's use is subtracted. To compare releases, run this file with the
other release's interpreter, from its repository.
"""

import argparse
import json
import os
import shutil
import time
import uuid
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np
import psutil

from lattice_exchange.client.chunk_upload import upload_chunks
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import UPLOAD_CHUNK_BYTES, ChunkList
from lattice_exchange.protocol.chunks import hash_chunk
from lattice_exchange.simulation.cluster import LocalCluster
from testing import markets
from testing.clusters import create_test_cluster

WIDTH = 1_024
TRAIN_ROW_COUNT, VALIDATION_ROW_COUNT = 36_000, 4_000
UPLOADER_COUNT = 4
CHUNKS_PER_UPLOAD = 40
IDLE_SECONDS = 10.0
# Replicas write a checkpoint, and nodes evict their files of chunks, within this time.
SETTLING_SECONDS = 65.0
ROLES_BY_MODULE = {
    "mongod": "replicas",
    "object_server": "object_servers",
    "store.replication": "replicas",
    "recovery": "archiver",
}


def create_tasks(cluster: LocalCluster, task_count: int) -> int:
    """Return the number of uploaded bytes."""
    random, row_count = np.random.default_rng(0), TRAIN_ROW_COUNT + VALIDATION_ROW_COUNT
    labels = random.integers(2, size=row_count)
    features = random.standard_normal((row_count, WIDTH), np.float32).astype(np.float16)
    features[:, markets.PUBLIC_SITE] += labels
    with cluster.create_client("b0000") as client:
        for _ in range(task_count):
            features[:, 0] = random.standard_normal(row_count)  # It changes every chunk.
            client.create_task(
                train=(features[:TRAIN_ROW_COUNT], labels[:TRAIN_ROW_COUNT]),
                validation=(features[TRAIN_ROW_COUNT:], labels[TRAIN_ROW_COUNT:]),
            )
    return task_count * features.nbytes


def send_chunks(cluster: LocalCluster, index: int, bytes_per_second: float, seconds: float) -> int:
    """Return the number of uploaded bytes. A late upload delays the next."""
    content, byte_count, start_time = os.urandom(UPLOAD_CHUNK_BYTES - 16), 0, time.monotonic()
    url = cluster.state.api_urls[index % len(cluster.state.api_urls)]

    def wait_for_turn(chunk: memoryview) -> memoryview:
        nonlocal byte_count
        time.sleep(max(0.0, start_time + byte_count / bytes_per_second - time.monotonic()))
        byte_count += len(chunk)
        return chunk

    with cluster.create_client(f"b{index:04d}", api_urls=url) as client:
        while time.monotonic() < start_time + seconds:
            chunks = [memoryview(os.urandom(16) + content) for _ in range(CHUNKS_PER_UPLOAD)]
            hashes, transport = ChunkList(list(map(hash_chunk, chunks))), client._transport
            transport.call_route(api_routes.FIND_MISSING_CHUNKS, hashes)
            route, query = api_routes.UPLOAD_TASK_CHUNK, {"write_behind": "true"}
            upload_chunks(transport, route, map(wait_for_turn, chunks), query)
            transport.call_route(api_routes.FIND_MISSING_CHUNKS, hashes)
    return byte_count


def measure_deposits(cluster: LocalCluster, is_finished: Callable[[], bool]) -> list[float]:
    """Return the median and the 99th percentile of their seconds."""
    durations = []
    with cluster.create_operator_client() as operator:
        while not is_finished():
            start_time = time.monotonic()
            operator.record_deposit("b0000", 1, idempotency_key=uuid.uuid4().hex)
            durations.append(time.monotonic() - start_time)
            time.sleep(0.1)
    return np.quantile(durations, [0.5, 0.99]).round(3).tolist()


def measure_usage(cluster: LocalCluster) -> Counter[tuple[str, str]]:
    """Return CPU seconds and written bytes by role. A file that is deleted early is not written."""
    state, usage = cluster.state, Counter[tuple[str, str]]()
    records = [
        x for x in (*state.processes, *getattr(state, "archivers", ())) if x.role != "seller"
    ]
    for root in (psutil.Process(record.pid) for record in records):
        for process in (root, *root.children(recursive=True)):
            with suppress(psutil.Error, OSError):
                command = " ".join(process.cmdline()[:4])
                default_role = "nodes" if process == root else "workers"
                role = next(
                    (x for key, x in ROLES_BY_MODULE.items() if key in command), default_role
                )
                lines = Path(f"/proc/{process.pid}/io").read_text().splitlines()
                io = {name: int(value) for name, value in (line.split(": ") for line in lines)}
                usage["cpu", role] += sum(process.cpu_times()[:4])
                # Nodes delete the files that their workers write.
                written_role = "nodes" if role == "workers" else role
                usage["written", written_role] += io["write_bytes"] - io["cancelled_write_bytes"]
    return usage


def measure_run(cluster: LocalCluster, uploaders: list[Callable[[], int]]) -> dict[str, object]:
    def measure_idle_deposits(seconds: float) -> list[float]:
        end_time = time.monotonic() + seconds
        return measure_deposits(cluster, lambda: time.monotonic() > end_time)

    idle_start, idle_deposits = measure_usage(cluster), measure_idle_deposits(IDLE_SECONDS)
    before, start_time = measure_usage(cluster), time.monotonic()
    with ThreadPoolExecutor(len(uploaders)) as executor:
        uploads: list[Future[int]] = list(map(executor.submit, uploaders))
        deposits = measure_deposits(cluster, lambda: all(upload.done() for upload in uploads))
        byte_count = sum(upload.result() for upload in uploads)
    upload_seconds = time.monotonic() - start_time
    measure_idle_deposits(IDLE_SECONDS / 2)  # The archiver catches up.
    cpu_after, cpu_seconds = measure_usage(cluster), time.monotonic() - start_time
    time.sleep(SETTLING_SECONDS)
    after = measure_usage(cluster)
    idle_share = cpu_seconds / IDLE_SECONDS
    used = {
        key: (cpu_after if key[0] == "cpu" else after)[key]
        - before[key]
        - idle_share * (before[key] - idle_start[key])
        for key in sorted(after)
    }
    return {
        "megabytes_per_second": round(byte_count / upload_seconds / 1e6, 1),
        "cpu_seconds_per_gigabyte": {
            role: round(x / byte_count * 1e9, 1)
            for (kind, role), x in used.items()
            if kind == "cpu"
        },
        "written_bytes_per_byte": {
            role: round(x / byte_count, 2) for (kind, role), x in used.items() if kind == "written"
        },
        "deposit_seconds_p50_p99": {"idle": idle_deposits, "uploading": deposits},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--tasks", type=int, default=8)
    parser.add_argument("--chunk-rate", type=float)
    parser.add_argument("--seconds", type=float, default=15.0, help="With --chunk-rate.")
    options = parser.parse_args()
    directory = options.directory.resolve() / uuid.uuid4().hex
    sizes = {"node_count": 2, "replica_count": 3, "worker_count": 1, "buyer_count": UPLOADER_COUNT}
    with patch.object(markets, "WIDTH", WIDTH):
        cluster = create_test_cluster(directory, seller_count=1, **sizes)
    with cluster:
        if options.chunk_rate:
            rate = options.chunk_rate * 1e6 / UPLOADER_COUNT
            uploaders = [
                partial(send_chunks, cluster, x, rate, options.seconds)
                for x in range(UPLOADER_COUNT)
            ]
        else:
            uploaders = [partial(create_tasks, cluster, options.tasks)]
        print(json.dumps(measure_run(cluster, uploaders)), flush=True)
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
