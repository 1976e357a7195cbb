"""From a request's ID, its trace names the worker, replica or clinic that delayed it."""

import json
import re
import signal
import ssl
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import httpx
import psutil
import pytest
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest
from opentelemetry.sdk.trace import TracerProvider

from lattice_exchange import LatticeError
from lattice_exchange.protocol.gateway.seller_messages import PossessionChallenge
from lattice_exchange.store.replication.config import load_replica_config
from testing.cli import run_lattice
from testing.clusters import create_buyer_task, create_test_cluster, get_seller_status
from testing.prometheus import DEPLOY_DIRECTORY
from testing.waiting import wait_until

DELAY_SECONDS = 3.0


@pytest.fixture(scope="module")
def collector():
    """An OTLP/HTTP server, which keeps the received `spans`."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            content = self.rfile.read(int(self.headers["Content-Length"]))
            for resource in ExportTraceServiceRequest.FromString(content).resource_spans:
                server.spans += [span for scope in resource.scope_spans for span in scope.spans]
            self.send_response(200)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.spans = []
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, collector):
    endpoint = f"http://127.0.0.1:{collector.server_port}/v1/traces"
    with create_test_cluster(
        tmp_path_factory.mktemp("tracing"),
        seller_count=2,
        replica_count=3,
        node_count=2,
        worker_count=1,
        exchange_settings={"trace_endpoint": endpoint, "market": {"outcome_audit_share": 0}},
    ) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def operator(cluster):
    with cluster.create_operator_client() as client:
        yield client


@pytest.fixture(scope="module")
def task(cluster):
    with cluster.create_client("b0000") as buyer:
        task = create_buyer_task(cluster, buyer)
        buyer.request_quote(task, ["s0000"])
        return task


def send_request(cluster, node_index, path, body=None, api_key=None):
    api_key = api_key or cluster.state.buyer_api_keys["b0000"]
    return httpx.request(
        "GET" if body is None else "POST",
        cluster.state.api_urls[node_index] + path,
        json=body,
        headers={"Authorization": f"Bearer {api_key}"},
        verify=ssl.create_default_context(cafile=cluster.state.ca_file),
        trust_env=False,
        timeout=120,
    )


def trace_delayed_request(operator, send_signal, *arguments):
    """Pause processes for `DELAY_SECONDS` of a request, and return the trace of its ID."""
    with ThreadPoolExecutor(1) as pool:
        send_signal(signal.SIGSTOP)
        try:
            future = pool.submit(send_request, *arguments)
            time.sleep(DELAY_SECONDS)
        finally:
            send_signal(signal.SIGCONT)
    request_id = future.result().raise_for_status().headers["X-Request-ID"]
    (trace,) = wait_until(lambda: operator.find_traces(request_id).traces, "the trace has ended")
    return trace


def find_other_node_index(cluster, task):
    """Return a node that forwards the quotes of `task`."""
    response = send_request(cluster, 0, "/v1/quotes", build_quote_request(task))
    return 1 - cluster.state.api_urls.index(response.headers["Lattice-Task-Node"])


def build_quote_request(task):
    return {"task_id": task.task_id, "seller_ids": ["s0000"]}


def test_trace_names_a_paused_worker_of_another_node(cluster, operator, task):
    node_index = find_other_node_index(cluster, task)
    owner = cluster.state.list_processes("exchange")[1 - node_index]

    def signal_workers(signal_number):
        for process in psutil.Process(owner.pid).children(recursive=True):
            process.send_signal(signal_number)

    arguments = cluster, node_index, "/v1/quotes", build_quote_request(task)
    trace = trace_delayed_request(operator, signal_workers, *arguments)

    span = trace.dominant_span
    assert (span.name, span.kind) in [("worker.run", "work"), ("worker.queue", "queue")]
    assert {"node_id": owner.id} in [x.attributes for x in trace.spans if x.name == "node.serve"]
    assert (trace.request.route, trace.request.party_id) == ("POST /v1/quotes", "b0000")
    assert trace in operator.find_traces(limit=100).traces
    state = cluster.state
    arguments = "operator", "--api-url", state.api_urls[0], "--ca-file", state.ca_file
    arguments += "--api-key", state.operator_api_key, "trace"
    assert f"s in {span.name}" in run_lattice(*arguments, trace.request.request_id).stdout
    assert trace.request.request_id in run_lattice(*arguments).stdout


@pytest.mark.parametrize("is_forwarded", [False, True])
def test_trace_names_a_paused_clinic(cluster, operator, task, is_forwarded):
    seller_id = f"s000{int(is_forwarded)}"
    node_ids = [record.id for record in cluster.state.list_processes("exchange")]
    node_index = node_ids.index(get_seller_status(cluster, seller_id).node_id) ^ is_forwarded
    request = {"task_id": task.task_id, "seller_ids": [seller_id]}
    body = {
        "quote": send_request(cluster, node_index, "/v1/quotes", request).json(),
        "idempotency_key": seller_id,
    }

    def signal_clinic(signal_number):
        cluster.signal_process(seller_id, signal_number)

    # The response precedes the settlement, which the trace still follows.
    trace = trace_delayed_request(
        operator, signal_clinic, cluster, node_index, "/v1/payments", body
    )

    span = trace.dominant_span
    assert (span.name, span.attributes) == ("clinic.proof", {"seller_id": seller_id})
    assert any(x.name == "node.serve" for x in trace.spans) >= is_forwarded


def test_a_clinics_challenge_has_no_field_for_a_buyers_context():
    fields = "commitment_id", "audit_id", "seed", "segments"

    assert PossessionChallenge.__struct_fields__ == fields


def test_quote_makes_one_read_and_one_write(cluster, operator, task):
    owner_index = 1 - find_other_node_index(cluster, task)

    def count_store_calls():
        response = send_request(cluster, owner_index, "/v1/quotes", build_quote_request(task))
        (trace,) = operator.find_traces(response.headers["X-Request-ID"]).traces
        return Counter(span.name for span in trace.spans if span.kind == "remote")

    # After a pause, a node also checks that the store has not been restored.
    expected_counts = {"client.body": 1, "store.replica": 2, "store.write": 1}
    wait_until(lambda: count_store_calls() == expected_counts, "two replicas get one query each")


def test_error_of_the_sdk_leads_to_a_trace_without_the_requests_values(cluster, operator, task):
    with cluster.create_client("b0000") as buyer, pytest.raises(LatticeError) as refusal:
        buyer.request_quote(task, ["secret-value"])

    (trace,) = operator.find_traces(refusal.value.request_id).traces

    assert "secret-value" in refusal.value.message
    assert (trace.request.status, trace.request.code) == (400, "unknown_seller")
    logs = [path.read_text() for path in cluster.state_directory.rglob("requests/*.jsonl")]
    assert sum(refusal.value.request_id in text for text in logs) == 2
    assert not any("secret-value" in text for text in logs)


def test_error_body_has_the_request_id_and_a_buyer_reads_no_trace(cluster):
    response = send_request(cluster, 0, "/v1/operator/traces")

    assert response.json()["code"] == "forbidden"
    assert response.json()["request_id"] == response.headers["X-Request-ID"]


def test_collector_gets_the_spans_under_the_callers_span(cluster, operator, task, collector):
    api_url = cluster.state.api_urls[find_other_node_index(cluster, task)]
    with (
        cluster.create_client("b0000", api_urls=api_url) as buyer,
        TracerProvider().get_tracer("buyer").start_as_current_span("purchase") as span,
    ):
        buyer.request_quote(task, ["s0000"])
    context = span.get_span_context()

    def list_ancestors():
        spans = {x.span_id: x for x in collector.spans if x.trace_id == trace_id}
        chain = [x for x in spans.values() if x.name == "worker.run"][:1]
        while chain and chain[-1].parent_span_id in spans:
            chain.append(spans[chain[-1].parent_span_id])
        return chain

    trace_id = context.trace_id.to_bytes(16)
    ancestors = wait_until(list_ancestors, "the collector has the worker's span")

    assert {"node.serve", "node.call"} <= {x.name for x in ancestors}
    assert ancestors[-1].name == "POST /v1/quotes"
    assert ancestors[-1].parent_span_id == context.span_id.to_bytes(8)
    assert operator.find_traces(trace_id.hex()).traces


def test_trace_of_a_new_task_has_its_workers_and_object_servers(cluster, operator):
    with (
        cluster.create_client("b0001") as buyer,
        TracerProvider().get_tracer("buyer").start_as_current_span("upload") as span,
    ):
        create_buyer_task(cluster, buyer, "b0001")

    traces = operator.find_traces(f"{span.get_span_context().trace_id:032x}").traces

    names = {span.name for trace in traces for span in trace.spans}
    assert {"client.body", "worker.queue", "worker.run", "objects.request", "store.write"} <= names


def test_dashboard_uses_only_metrics_that_a_node_has(cluster, task):
    metrics = send_request(cluster, 0, "/metrics", api_key=cluster.state.operator_api_key).text
    panels = json.loads((DEPLOY_DIRECTORY / "grafana/lattice.json").read_text())["panels"]
    names = set(re.findall(r"lattice_\w+", str(panels)))

    assert len(names) >= len(panels)
    assert {x for x in names if not re.search(rf"^{x}[ {{]", metrics, re.MULTILINE)} == set()
    assert re.search(r'^lattice_listed_sellers{state="offline"} 0', metrics, re.MULTILINE)


def test_trace_names_a_paused_replica(cluster, operator):
    (address,) = [x.address for x in operator.get_cluster_status().replicas if x.state == "primary"]
    (replica,) = [
        record
        for record in cluster.state.list_processes("replica")
        if load_replica_config(Path(record.config_file)).endpoint.database_address == address
    ]

    def signal_replica(signal_number):
        cluster.signal_process(replica.id, signal_number)

    body = {"party_id": "b0001", "amount_cents": 1, "idempotency_key": "traced"}
    arguments = cluster, 0, "/v1/operator/deposits", body, cluster.state.operator_api_key
    span = trace_delayed_request(operator, signal_replica, *arguments).dominant_span

    assert (span.name.partition(".")[0], span.attributes["address"]) == ("store", address)


def test_sdk_and_idle_seller_load_no_opentelemetry():
    program = (
        "import sys, lattice_exchange.client, lattice_exchange.seller.__main__;"
        "sys.exit('opentelemetry' in sys.modules)"
    )

    assert subprocess.run([sys.executable, "-c", program]).returncode == 0
