"""What a quote costs besides its valuation: latency when idle, and CPU time by process under load.

The market is tiny and the quotes repeat, so that the valuation hides nothing. It uses only what
release 0.5.0 has too. A second run with the same `--directory` restarts the same cluster.
"""

import argparse
import asyncio
import json
import re
import ssl
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import httpx
import numpy as np
import psutil

from lattice_exchange import LatticeError
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from testing.clusters import create_buyer_task
from testing.markets import generate_test_market

SELLER_IDS = ["s0000", "s0001", "s0002", "s0003"]
BUYER_IDS = ["b0000", "b0001", "b0002", "b0003"]
IDLE_QUOTE_COUNT = 100
IDLE_PAUSE_SECONDS = 0.1


def open_cluster(directory, node_count, worker_count, **options):
    if not (directory / "market").exists():
        counts = {"seller_count": len(SELLER_IDS), "buyer_count": len(BUYER_IDS)}
        generate_test_market(directory / "market", **counts)
    options = ClusterOptions(node_count=node_count, worker_count=worker_count, **options)
    return LocalCluster(directory / "market", directory / "state", options)


def read_cpu_seconds(cluster):
    """Return the CPU time of each role's main processes, and of their descendants."""
    seconds = Counter()
    for record in cluster.state.list_processes():
        process = psutil.Process(record.pid)
        seconds[record.role] += sum(process.cpu_times()[:2])
        for child in process.children(recursive=True):
            with suppress(psutil.Error):
                seconds[f"{record.role}_children"] += sum(child.cpu_times()[:2])
    return seconds


def sum_metric(cluster, pattern):
    headers = {"Authorization": f"Bearer {cluster.state.operator_api_key}"}
    context = ssl.create_default_context(cafile=cluster.state.ca_file)
    text = "".join(
        httpx.get(f"{url}/metrics", headers=headers, verify=context, trust_env=False).text
        for url in cluster.state.api_urls
    )
    return sum(map(float, re.findall(rf"^lattice_{pattern} (\S+)$", text, re.MULTILINE)))


def measure_idle_latency(cluster, client, task):
    """The overhead is the SDK's mean latency minus the mean time in the worker."""
    pattern = 'worker_job_seconds_sum{function="value_request"}'
    job_seconds, latencies = sum_metric(cluster, pattern), []
    for _ in range(IDLE_QUOTE_COUNT):
        time.sleep(IDLE_PAUSE_SECONDS)
        started_at = time.monotonic()
        client.request_quote(task, SELLER_IDS[:2])
        latencies.append(time.monotonic() - started_at)
    valuation_seconds = (sum_metric(cluster, pattern) - job_seconds) / IDLE_QUOTE_COUNT
    return {
        "valuation_ms": 1e3 * valuation_seconds,
        "mean_overhead_ms": 1e3 * (np.mean(latencies) - valuation_seconds),
        "median_overhead_ms": 1e3 * (np.median(latencies) - valuation_seconds),
    }


async def send_quotes(clients_and_tasks, rate, seconds):
    """Return the latencies of Poisson arrivals, which are infinite for a refusal."""

    async def time_quote(index, due_at):
        client, task = clients_and_tasks[index % len(clients_and_tasks)]
        try:
            await client.request_quote_async(task, [SELLER_IDS[index % 3]])
        except LatticeError:
            return np.inf
        return time.monotonic() - due_at

    gaps = np.random.default_rng(0).exponential(1 / rate, round(rate * seconds))
    calls = []
    for index, due_at in enumerate(time.monotonic() + np.cumsum(gaps)):
        await asyncio.sleep(due_at - time.monotonic())
        calls.append(asyncio.create_task(time_quote(index, due_at)))
    return np.array(await asyncio.gather(*calls))


def measure_load(cluster, clients_and_tasks, rate, seconds, idle_cores):
    probe_pattern = 'http_request_seconds_count{[^}]*route="/ready"[^}]*}'
    probe_count, before = sum_metric(cluster, probe_pattern), read_cpu_seconds(cluster)
    started_at = time.monotonic()
    latencies = asyncio.run(send_quotes(clients_and_tasks, rate, seconds))
    elapsed_seconds, used = time.monotonic() - started_at, read_cpu_seconds(cluster) - before
    return {
        "quotes_per_second": np.isfinite(latencies).sum() / elapsed_seconds,
        "p50_ms": 1e3 * np.quantile(latencies, 0.5, method="higher"),
        "p99_ms": 1e3 * np.quantile(latencies, 0.99, method="higher"),
        "probes_per_quote": (sum_metric(cluster, probe_pattern) - probe_count) / len(latencies),
        **{
            f"{role}_ms": 1e3 * (used[role] - idle_cores[role] * elapsed_seconds) / len(latencies)
            for role in ("exchange", "exchange_children", "replica_children")
        },
    }


def print_figures(name, figures):
    print(name, json.dumps({key: round(float(x), 3) for key, x in figures.items()}), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--rates", type=float, nargs="*", default=[20, 100])
    parser.add_argument("--seconds", type=float, default=10)
    options = parser.parse_args()
    with open_cluster(options.directory, options.nodes, options.workers) as cluster:
        clients = [cluster.create_client(buyer_id) for buyer_id in BUYER_IDS]
        tasks = [create_buyer_task(cluster, *pair) for pair in zip(clients, BUYER_IDS, strict=True)]
        clients_and_tasks = list(zip(clients, tasks, strict=True))
        asyncio.run(send_quotes(clients_and_tasks, 10, 3))
        clients[0].request_quote(tasks[0], SELLER_IDS[:2])
        before = read_cpu_seconds(cluster)
        time.sleep(options.seconds)
        used = read_cpu_seconds(cluster) - before
        idle_cores = Counter({role: seconds / options.seconds for role, seconds in used.items()})
        print_figures("idle cores", idle_cores)
        print_figures("idle", measure_idle_latency(cluster, clients[0], tasks[0]))
        for rate in options.rates:
            figures = measure_load(cluster, clients_and_tasks, rate, options.seconds, idle_cores)
            print_figures(f"{rate:g}/s", figures)


if __name__ == "__main__":
    main()
