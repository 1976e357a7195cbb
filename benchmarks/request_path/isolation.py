"""How buyers' load delays the event loop and the audits of the process that serves the clinics.

Other processes flood one node with quotes and uploads, while a buyer keeps paying.
"""

import argparse
import asyncio
import multiprocessing
import re
import ssl
import time
from contextlib import suppress
from pathlib import Path

import httpx
import numpy as np
from opentelemetry.sdk.trace import TracerProvider

from benchmarks.request_path.event_loops import upload_rows
from benchmarks.request_path.quotes import SELLER_IDS, open_cluster, print_figures, send_quotes
from lattice_exchange import Client, LatticeError
from lattice_exchange.exchange.config import load_config
from lattice_exchange.exchange.process_layout import plan_processes
from testing.clusters import admit_new_buyer, create_buyer_task

PAYMENT_COUNT = 12
FLOOD_RATE = 400


def flood_node(connection, task_id):
    """Send quotes of `task_id`, or uploads without one, until terminated."""
    client = Client(**connection, retry_seconds=1)
    for _ in range(1_000 if task_id else 10):  # The uploads fill 3 GB.
        with suppress(LatticeError):
            if task_id:
                asyncio.run(send_quotes([(client, task_id)], FLOOD_RATE, 2))
            else:
                upload_rows(client)


def read_delay_histogram(cluster, api_url):
    text = httpx.get(
        f"{api_url}/metrics",
        headers={"Authorization": f"Bearer {cluster.state.operator_api_key}"},
        verify=ssl.create_default_context(cafile=cluster.state.ca_file),
        trust_env=False,
        timeout=60,
    ).text
    pattern = r'lattice_event_loop_delay_seconds_(?:sum|count|bucket{le="0.025"}) (\S+)'
    return np.array(re.findall(pattern, text), float)


def measure_payments(cluster, api_url, quotes):
    before, traces = read_delay_histogram(cluster, api_url), []
    operator = cluster.create_operator_client(api_urls=api_url)
    for client, quote in quotes:
        with TracerProvider().get_tracer(__name__).start_as_current_span("payment") as span:
            client.settle_quote(quote)
        traces += operator.find_traces(f"{span.get_span_context().trace_id:032x}").traces
    prompt_count, count, delay_seconds = read_delay_histogram(cluster, api_url) - before
    spans = [span for trace in traces for span in trace.spans]
    audit_seconds = [span.duration_seconds for span in spans if span.name == "audit.run"]
    return {
        "mean_loop_delay_ms": 1e3 * delay_seconds / count,
        "share_over_25_ms": 1 - prompt_count / count,
        "audit_count": len(audit_seconds),
        "median_audit_ms": 1e3 * np.median(audit_seconds),
        "max_audit_ms": 1e3 * max(audit_seconds),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="It must not exist.")
    parser.add_argument("--buyer-processes", type=int, required=True)
    options = parser.parse_args()
    settings = {"market": {"outcome_audit_share": 0}}
    with open_cluster(
        options.directory,
        node_count=1,
        worker_count=2,
        buyer_process_count=options.buyer_processes,
        exchange_settings=settings,
    ) as cluster:
        state, quotes = cluster.state, []
        gateway = plan_processes(load_config(Path(state.get_process("exchange-0").config_file)))[0]
        for index in range(PAYMENT_COUNT):
            client = cluster.create_client(admit_new_buyer(cluster))
            task = create_buyer_task(cluster, client)
            quotes.append((client, client.request_quote(task, [SELLER_IDS[index % 4]])))
        flood_task_id = create_buyer_task(cluster, cluster.create_client("b0000")).task_id
        floods = [
            multiprocessing.get_context("spawn").Process(
                target=flood_node, args=(cluster._get_connection(state.buyer_api_keys[x]), task_id)
            )
            for x, task_id in [("b0000", flood_task_id), ("b0001", None)]
        ]
        for process in floods:
            process.start()
        try:
            time.sleep(5)
            print_figures("flooded", measure_payments(cluster, gateway.api_url, quotes))
        finally:
            for process in floods:
                process.terminate()


if __name__ == "__main__":
    main()
