"""Time a simulated quote through each interface, and fast quotes beside simulations."""

import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from itertools import combinations, cycle, islice
from pathlib import Path

import httpx
import numpy as np
import typer

from lattice_exchange import Client, ModelSpec, Quote
from lattice_exchange.client import Task
from lattice_exchange.exchange.quotes.valuation_jobs import MAX_PENDING_SIMULATION_COUNT
from lattice_exchange.protocol.network.tls import create_anonymous_context
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from testing.clusters import create_buyer_task

_BUYER_ID = "b0000"
_FAST_QUOTE_COUNT = 200


def time_call(function: Callable[[], object]) -> float:
    """Return the seconds that `function` takes."""
    start_time = time.perf_counter()
    function()
    return time.perf_counter() - start_time


def build_calls(
    cluster: LocalCluster, client: Client, session: httpx.Client, quote: Quote
) -> dict[str, Callable[[], object]]:
    """Return, by interface, a function that simulates `quote` and waits for the result."""
    state, api_key = cluster.state, cluster.state.buyer_api_keys[_BUYER_ID]
    request = quote.build_simulation_request()
    body = {"task_id": request.task_id, "seller_ids": request.seller_ids, "estimate": "simulated"}
    headers = {"Authorization": f"Bearer {api_key}"}
    command = [sys.executable, "-m", "lattice_exchange", "buyer", "simulate", quote.quote_id]
    environment = os.environ | {
        "LATTICE_API_URLS": " ".join(state.api_urls),
        "LATTICE_API_KEY": api_key,
        "LATTICE_CA_FILE": str(state.ca_file),
    }
    session.post("/console/sign-in", data={"api_key": api_key})
    quote_path = f"/console/quotes/{quote.quote_id}"
    fields = dict(re.findall(r'name="(csrf_token)" value="(\w+)"', session.get(quote_path).text))

    def use_console() -> None:
        response = session.post(f"{quote_path}/simulation", data=fields)
        while 'http-equiv="refresh"' in response.text:
            time.sleep(1)
            response = session.get(response.url)
        if "the simulated gain is" not in response.text:
            raise RuntimeError(f"{response.url} shows no simulated quote")

    return {
        "SDK": lambda: client.simulate_quote(quote),
        "HTTP": lambda: session.post("/v1/quotes", json=body, headers=headers).raise_for_status(),
        "CLI": lambda: subprocess.run(command, env=environment, capture_output=True, check=True),
        "Console": use_console,
    }


def time_fast_quotes(client: Client, task: Task, simulation_count: int) -> str:
    """Describe the latency of fast quotes after `simulation_count` simulations are submitted."""
    mixes = list(combinations([seller.seller_id for seller in client.list_sellers()[:6]], 2))
    jobs = [
        client.submit_quote_job(task, mix, estimate="simulated")
        for mix in islice(cycle(mixes), simulation_count)
    ]
    seconds = [
        time_call(partial(client.request_quote, task, mix))
        for mix in islice(cycle(mixes), _FAST_QUOTE_COUNT)
    ]
    pending_count = sum(client.cancel_job(job).status == "cancelled" for job in reversed(jobs))
    median, p99 = 1e3 * np.quantile(seconds, [0.5, 0.99])
    return f"median {median:.1f} ms, p99 {p99:.1f} ms beside {pending_count} unfinished simulations"


def main(market_directory: Path, workers: int = 2, repeats: int = 3) -> None:
    """Start one node on the market. Give it as many `workers` as it has cores, at most 24."""
    options = ClusterOptions(replica_count=1, node_count=1, worker_count=workers)
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(market_directory, Path(directory), options) as cluster,
        cluster.create_client(_BUYER_ID) as client,
        httpx.Client(
            base_url=cluster.state.api_urls[0],
            headers={"Origin": cluster.state.api_urls[0]},
            verify=create_anonymous_context(cluster.state.ca_file),
            follow_redirects=True,
            timeout=600,
        ) as session,
    ):
        seller_ids = [seller.seller_id for seller in client.list_sellers()[:2]]
        for model in (ModelSpec(), ModelSpec("mlp")):
            task = create_buyer_task(cluster, client, _BUYER_ID, model=model)
            calls = build_calls(cluster, client, session, client.request_quote(task, seller_ids))
            rounds = [list(map(time_call, calls.values())) for _ in range(repeats)]
            for name, seconds in zip(calls, zip(*rounds, strict=True), strict=True):
                median = statistics.median(seconds)
                print(f"{model.kind}, {name}: median {median:.2f} s, slowest {max(seconds):.2f} s")
        time_fast_quotes(client, task, 0)  # Fills the caches.
        for simulation_count in repeats * [0, MAX_PENDING_SIMULATION_COUNT]:
            print(f"Repeated fast quotes: {time_fast_quotes(client, task, simulation_count)}")


if __name__ == "__main__":
    typer.run(main)
