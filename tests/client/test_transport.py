"""Failover, retries and error classification of the SDK, against a scripted network."""

import json
import math
import threading
from types import SimpleNamespace

import httpx
import msgspec
import pytest

from lattice_exchange import Client, ErrorCode, OperatorClient
from lattice_exchange.client import (
    AccessError,
    InputError,
    OutcomeUnknownError,
    PaymentError,
    RateLimitError,
    UnavailableError,
    buyer,
    connections,
    transport,
)
from lattice_exchange.protocol.api_operator import SettingsUpdate
from lattice_exchange.protocol.api_payments import Delivery, Payment
from lattice_exchange.protocol.signatures import SignedDocument

API_URLS = ["https://localhost:1", "https://localhost:2", "https://localhost:3"]
ACCOUNT = {"account_id": "buyer/b", "available_cents": 5, "held_cents": 0}
SIGNED_QUOTE = SignedDocument("{}", b"signature", "key")
CONNECTION_REFUSED = httpx.ConnectError("refused")
ROWS = ([[0.0], [1.0]], [0, 1])
RESPONSE_LOST = httpx.ReadError("reset")


class ScriptedNetwork:
    """Gives each request the next outcome, and repeats the last. Also a simulated clock."""

    def __init__(self):
        self.outcomes = []
        self.requests = []
        self.now = 1.0

    def handle_request(self, request):
        outcome = self.outcomes[min(len(self.requests), len(self.outcomes) - 1)]
        self.requests.append(request)
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    def monotonic(self):
        return self.now

    def sleep(self, seconds):
        self.now += seconds

    def create_client(self, *outcomes, client_type=Client, api_urls=API_URLS, **options):
        self.outcomes = outcomes
        http_transport = httpx.MockTransport(self.handle_request)
        return client_type(api_urls, api_key="key", http_transport=http_transport, **options)


@pytest.fixture
def network(monkeypatch):
    network = ScriptedNetwork()
    monkeypatch.setattr(transport, "time", network)
    monkeypatch.setattr(connections, "PROBE_INTERVAL_SECONDS", None)  # Scripts hold no probes.
    return network


def build_refusal(status_code, code, **headers):
    return httpx.Response(status_code, json={"code": code, "message": "text"}, headers=headers)


def build_payment(status):
    payment = Payment(
        payment_id="p",
        quote_id="q",
        buyer_id="b",
        status=status,
        amount_cents=5,
        lines=[],
        created_at=0.0,
    )
    return httpx.Response(200, content=msgspec.json.encode(payment))


def test_failed_delivery_ends_the_wait_and_has_no_model(network):
    gains = {"predicted_gain": 1.0, "deliverable_gain": 1.0, "priced_gain": 1.0}
    failed = Delivery(payment_id="p", status="failed", refunded_cents=5, **gains)
    response = httpx.Response(200, content=msgspec.json.encode(failed))
    client = network.create_client(response, response, build_refusal(404, "not_found"))

    assert client.wait_for_delivery("p", timeout_seconds=0) == failed
    with pytest.raises(AccessError):
        client.fetch_estimator("p")


@pytest.mark.parametrize("delivery_seconds", [1.7, 3.2, 9.0])
def test_wait_ends_within_a_tenth_of_its_length(network, monkeypatch, delivery_seconds):
    monkeypatch.setattr(buyer, "time", network)
    client, delivery_time = network.create_client(), network.now + delivery_seconds
    client.get_delivery = lambda _: SimpleNamespace(
        status="delivered" if network.now >= delivery_time else "training"
    )

    client.wait_for_delivery("p")

    assert 0 <= network.now - delivery_time <= delivery_seconds / 10


def test_fails_over_without_delay_and_stays_with_the_working_node(network):
    client = network.create_client(
        CONNECTION_REFUSED, build_refusal(503, "unavailable"), httpx.Response(200, json=ACCOUNT)
    )

    assert client.get_account().available_cents == 5
    client.get_account()

    ports = [request.url.port for request in network.requests]
    assert sorted(ports[:3]) == [1, 2, 3]
    assert ports[3] == ports[2]
    assert network.now == 1.0


def test_every_client_sends_one_task_to_one_node_and_tasks_spread_over_all(network):
    ports_by_task = {f"task_{index}": set() for index in range(30)}
    for api_urls in (API_URLS, " ".join(API_URLS[::-1])):
        client = network.create_client(build_refusal(404, "not_found"), api_urls=api_urls)
        for task_id, ports in ports_by_task.items():
            with pytest.raises(AccessError):
                client.request_quote(task_id)
            ports.add(network.requests[-1].url.port)

    assert {tuple(ports) for ports in ports_by_task.values()} == {(1,), (2,), (3,)}


def create_slow_node_client(handle_probe, handle_first_request):
    """Return a client whose first request goes to `handle_first_request`, and the ports it uses."""
    ports = []

    def handle_request(request):
        if request.url.path == "/health":
            return handle_probe()
        ports.append(request.url.port)
        if len(ports) == 1:
            handle_first_request()
        return httpx.Response(200, json=ACCOUNT)

    http_transport = httpx.MockTransport(handle_request)
    return Client(API_URLS, api_key="key", http_transport=http_transport), ports


def test_request_fails_over_while_its_node_is_still_paused():
    is_resumed = threading.Event()

    def time_out_probe():
        raise httpx.ReadTimeout("paused")

    client, ports = create_slow_node_client(time_out_probe, lambda: is_resumed.wait(60))
    with client:
        client.get_account()
    is_resumed.set()

    assert len(set(ports)) == len(ports) == 2


def test_slow_request_stays_at_a_node_that_answers_probes():
    probes = threading.Semaphore(0)
    observed_probes = []

    def answer_probe():
        probes.release()
        return httpx.Response(200)

    def wait_for_two_probes():
        observed_probes.extend(probes.acquire(timeout=60) for _ in range(2))

    client, ports = create_slow_node_client(answer_probe, wait_for_two_probes)
    client.get_account()

    assert (observed_probes, len(ports)) == ([True, True], 1)


def test_upload_is_sent_only_to_a_node_that_answered_a_probe(network):
    outcomes = (httpx.ReadTimeout("paused"), httpx.Response(200), build_refusal(400, "wrong_width"))

    with pytest.raises(InputError):
        network.create_client(*outcomes, timeout_seconds=99).create_task(
            train=ROWS, validation=ROWS
        )

    failed_probe, answered_probe, request = network.requests
    assert (failed_probe.url.path, answered_probe.url.path) == ("/health", "/health")
    assert failed_probe.url.port != answered_probe.url.port == request.url.port
    assert request.extensions["timeout"]["read"] == 99


def test_operator_change_whose_response_was_lost_is_repeated_under_a_new_version(network):
    versions = [httpx.Response(200, json={"version": version}) for version in (7, 8)]
    outcomes = [versions[0], RESPONSE_LOST, build_refusal(409, "version_conflict"), versions[1]]
    client = network.create_client(
        *outcomes, httpx.Response(200, json={}), client_type=OperatorClient
    )

    client.update_settings(SettingsUpdate(settlement_paused=True))

    changes = [request for request in network.requests if request.method == "PATCH"]
    assert [request.url.params["directory_version"] for request in changes] == ["7", "7", "8"]


def test_audit_review_whose_response_was_lost_is_repeated_under_a_new_review_count(network):
    report = dict.fromkeys(
        ("audit_id", "seller_id", "commitment_id", "kind", "outcome", "reason"), ""
    )
    unreviewed, reviewed = (
        httpx.Response(200, json=report | {"created_at": 0, "review_count": count})
        for count in (0, 1)
    )
    outcomes = [
        unreviewed,
        RESPONSE_LOST,
        build_refusal(409, "version_conflict"),
        reviewed,
        reviewed,
    ]

    network.create_client(*outcomes, client_type=OperatorClient).review_audit("a", "uphold")

    reviews = [request for request in network.requests if request.method == "POST"]
    assert [request.url.params["review_count"] for request in reviews] == ["0", "0", "1"]


def test_lost_response_is_retried_with_the_same_generated_key(network):
    client = network.create_client(RESPONSE_LOST, build_payment("settled"))

    assert client.settle_quote(SIGNED_QUOTE).status == "settled"

    first_key, second_key = (json.loads(r.content)["idempotency_key"] for r in network.requests)
    assert first_key == second_key


@pytest.mark.parametrize(
    ("outcomes", "expected_type"),
    [
        ([CONNECTION_REFUSED], UnavailableError),
        ([RESPONSE_LOST, CONNECTION_REFUSED], OutcomeUnknownError),
        ([RESPONSE_LOST, build_refusal(429, "rate_limited")], OutcomeUnknownError),
        ([RESPONSE_LOST, build_refusal(401, "unauthenticated")], OutcomeUnknownError),
        ([build_refusal(500, "internal_error")], OutcomeUnknownError),
        ([httpx.Response(502, text="<h1>Bad Gateway</h1>")], OutcomeUnknownError),
        ([RESPONSE_LOST, build_refusal(402, "insufficient_funds")], PaymentError),
        ([build_payment("held"), CONNECTION_REFUSED], OutcomeUnknownError),
    ],
)
def test_payment_is_reported_as_refused_only_if_no_attempt_can_have_succeeded(
    network, outcomes, expected_type
):
    with pytest.raises(expected_type):
        network.create_client(*outcomes).settle_quote(SIGNED_QUOTE, "key")


def test_deposit_with_a_lost_response_has_an_unknown_outcome(network):
    operator = network.create_client(RESPONSE_LOST, client_type=OperatorClient)

    with pytest.raises(OutcomeUnknownError):
        operator.record_deposit("b", 5, idempotency_key="key")


def test_held_payment_is_polled_until_it_is_final(network):
    client = network.create_client(
        build_payment("held"), build_payment("held"), build_payment("voided")
    )

    assert client.settle_quote(SIGNED_QUOTE, "key").status == "voided"
    assert [request.method for request in network.requests] == ["POST", "GET", "GET"]


def test_retry_after_is_honored(network):
    refusal = build_refusal(429, "rate_limited", **{"Retry-After": "7"})
    client = network.create_client(refusal, httpx.Response(200, json=ACCOUNT), api_urls=API_URLS[0])

    client.get_account()

    assert network.now > 8.0


def test_retry_after_beyond_retry_seconds_raises_without_waiting(network):
    client = network.create_client(build_refusal(429, "rate_limited", **{"Retry-After": "3600"}))

    with pytest.raises(RateLimitError):
        client.get_account()
    assert network.now == 1.0


def test_refusal_is_typed_and_not_retried(network):
    client = network.create_client(build_refusal(404, "not_found"))

    with pytest.raises(AccessError) as error:
        client.get_task("../account?x")

    assert error.value.code == ErrorCode.NOT_FOUND == "not_found"
    assert [r.url.raw_path for r in network.requests] == [b"/v1/tasks/..%2Faccount%3Fx"]


def test_pages_are_requested_lazily_by_cursor(network):
    entry = {"created_at": 0, "kind": "deposit", "amount_cents": 1, "reference": ""}
    client = network.create_client(
        httpx.Response(200, json={"items": [entry | {"journal_sequence": 2}], "next_cursor": "c"}),
        httpx.Response(200, json={"items": [entry | {"journal_sequence": 1}]}),
    )
    entries = client.iterate_statement()

    assert next(entries).journal_sequence == 2
    assert len(network.requests) == 1
    assert [entry.journal_sequence for entry in entries] == [1]
    assert network.requests[1].url.params["cursor"] == "c"


def test_untrusted_certificate_is_tried_once_at_each_node_and_names_ca_file(network):
    client = network.create_client(httpx.ConnectError("[SSL: CERTIFICATE_VERIFY_FAILED]"))

    with pytest.raises(UnavailableError, match="ca_file"):
        client.get_account()
    assert len(network.requests) == len(API_URLS)


def test_payment_with_an_undecodable_response_has_an_unknown_outcome(network):
    client = network.create_client(httpx.Response(200, text="<h1>Sign in</h1>"))

    with pytest.raises(OutcomeUnknownError):
        client.settle_quote(SIGNED_QUOTE, "key")


@pytest.mark.parametrize(
    ("send_request", "parameter"),
    [
        (lambda client: client.request_quote("t", ["s"], budget_cents=math.nan), "budget_cents"),
        (lambda client: client.submit_quote_job("t", ["s"], budget_cents=math.nan), "budget_cents"),
        (lambda client: client.request_quote(None, ["s"]), "task_id"),
        (lambda client: client.request_quote("t", 3), "seller_id"),
        (lambda client: client.get_task(""), "task_id"),
        (lambda client: client.get_payment("."), "payment_id"),
    ],
)
def test_invalid_argument_is_refused_before_any_request(network, send_request, parameter):
    with pytest.raises(InputError, match=parameter):
        send_request(network.create_client())
    assert network.requests == []


@pytest.mark.parametrize(
    "arguments",
    [
        {"api_urls": []},
        {"api_urls": "http://localhost:1"},
        {"api_urls": "localhost:1"},
        {"api_urls": "https://localhost:port"},
        {"api_key": "key\r\nX-Injected: 1"},
        {"api_key": None},
        {"ca_file": "/nonexistent/ca.pem"},
    ],
)
def test_invalid_connection_arguments_are_refused(arguments):
    with pytest.raises(InputError, match=next(iter(arguments))):
        Client(**{"api_urls": API_URLS, "api_key": "key"} | arguments)
