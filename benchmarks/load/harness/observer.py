"""Follows the catalogue and the nodes' metrics during a run."""

import ssl
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import httpx
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.load.harness.records import CommitmentChange, NodeSample, append_record
from benchmarks.load.harness.setup import Host
from lattice_exchange import Client, LatticeError

# Release 0.5.0 has the stages, and later ones the spans of each request's critical path.
METRIC_TITLES = {
    "lattice_worker_job_seconds_sum": "Workers' jobs",
    "lattice_worker_queue_seconds_sum": "Waiting for a worker",
    "lattice_quote_stage_seconds_sum": "Quotes' stages",
    "lattice_settlement_stage_seconds_sum": "Payments' stages",
    "lattice_span_seconds_total": "Critical paths",
}
_INTERVAL_SECONDS = 10.0


@contextmanager
def observe_market(host: Host, run_index: int) -> Iterator[None]:
    """Record observations at the start and the end of the context, and periodically within it."""
    is_finished, seen_ids = threading.Event(), set()

    def record_observations(client: Client) -> None:
        with suppress(LatticeError):  # The exchange may be overloaded, or down.
            entries, now = client.list_sellers(), time.time()
            for entry in (x for x in entries if x.commitment_id not in seen_ids):
                seen_ids.add(entry.commitment_id)
                change = CommitmentChange(run_index, entry.seller_id, entry.commitment_id, now)
                append_record(host.results_directory, host.name, change)
        for api_url in host.api_urls if host.is_first_driver else ():
            with suppress(httpx.HTTPError):
                append_record(host.results_directory, host.name, _sample_node(host, api_url))

    def record_periodically(client: Client) -> None:
        while not is_finished.wait(_INTERVAL_SECONDS):
            record_observations(client)

    with host.create_buyer_client(host.list_buyer_indices()[-1]) as client:
        record_observations(client)
        thread = threading.Thread(target=record_periodically, args=(client,), daemon=True)
        thread.start()
        try:
            yield
        finally:
            is_finished.set()
        thread.join()
        record_observations(client)


def _sample_node(host: Host, api_url: str) -> NodeSample:
    response = httpx.get(
        f"{api_url}/metrics",
        headers={"Authorization": f"Bearer {host.operator_api_key}"},
        verify=ssl.create_default_context(cafile=host.ca_file),
        trust_env=False,
    )
    families = text_string_to_metric_families(response.raise_for_status().text)
    counters = {
        " ".join([sample.name, *(y for x, y in sample.labels.items() if x != "kind")]): round(
            sample.value, 3
        )
        for family in families
        for sample in family.samples
        if sample.name in METRIC_TITLES
    }
    return NodeSample(api_url, time.time(), counters)
