"""The time that an event loop spends on a quote, on a forwarded quote and on an uploaded megabyte.

A forwarded quote enters one node and is valued by another, as if they were an API process and a
valuator. The figures are the CPU time of each node's main thread, above that of an idle one.
"""

import argparse
import asyncio
import os
import time
from pathlib import Path

import numpy as np
import psutil

from benchmarks.request_path.quotes import BUYER_IDS, open_cluster, print_figures, send_quotes
from lattice_exchange.client.chunk_upload import upload_chunks
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import UPLOAD_CHUNK_BYTES, ChunkList
from lattice_exchange.protocol.chunks import hash_chunk
from testing.clusters import create_buyer_task

CHUNK_COUNT = 48


def read_loop_seconds(cluster):
    pids = [record.pid for record in cluster.state.list_processes("exchange")]
    threads = [next(x for x in psutil.Process(pid).threads() if x.id == pid) for pid in pids]
    return np.array([thread.user_time + thread.system_time for thread in threads])


def measure_loops(cluster, function, idle_shares=0.0):
    """Return each node's loop time during `function`, and the elapsed time."""
    before, started_at = read_loop_seconds(cluster), time.monotonic()
    function()
    elapsed_seconds = time.monotonic() - started_at
    return read_loop_seconds(cluster) - before - idle_shares * elapsed_seconds, elapsed_seconds


def upload_rows(client):
    """Send chunks as `create_task` does, and wait until they are stored."""
    chunks = [os.urandom(UPLOAD_CHUNK_BYTES) for _ in range(CHUNK_COUNT)]
    transport, hashes = client._transport, ChunkList(list(map(hash_chunk, chunks)))
    transport.call_route(api_routes.FIND_MISSING_CHUNKS, hashes)
    upload_chunks(transport, api_routes.UPLOAD_TASK_CHUNK, chunks, {"write_behind": "true"})
    assert not transport.call_route(api_routes.FIND_MISSING_CHUNKS, hashes).chunk_hashes


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--rate", type=float, default=150)
    parser.add_argument("--seconds", type=float, default=8)
    options = parser.parse_args()
    quote_count = options.rate * options.seconds
    with open_cluster(options.directory, node_count=2, worker_count=2) as cluster:
        owners, others = (
            [cluster.create_client(buyer_id, api_urls=url) for buyer_id in BUYER_IDS]
            for url in cluster.state.api_urls
        )
        tasks = [create_buyer_task(cluster, *pair) for pair in zip(owners, BUYER_IDS, strict=True)]

        def request_quotes(clients):
            pairs = list(zip(clients, tasks, strict=True))
            return lambda: asyncio.run(send_quotes(pairs, options.rate, options.seconds))

        request_quotes(owners)()
        seconds, elapsed_seconds = measure_loops(cluster, lambda: time.sleep(options.seconds))
        idle_shares = seconds / elapsed_seconds
        print_figures("idle share of a core", dict(enumerate(idle_shares)))
        for _ in range(3):
            direct, _ = measure_loops(cluster, request_quotes(owners), idle_shares)
            forwarded, _ = measure_loops(cluster, request_quotes(others), idle_shares)
            upload, _ = measure_loops(cluster, lambda: upload_rows(owners[0]), idle_shares)
            figures = {
                "direct_quote": direct.sum() / quote_count,
                "forwarded_at_owner": forwarded[0] / quote_count,
                "forwarded_at_entry": forwarded[1] / quote_count,
                "uploaded_megabyte": upload[0] / (CHUNK_COUNT * UPLOAD_CHUNK_BYTES / 1e6),
            }
            print_figures("ms", {name: 1e3 * value for name, value in figures.items()})


if __name__ == "__main__":
    main()
