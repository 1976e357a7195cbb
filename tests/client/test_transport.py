"""Failover, retries and error classification of the SDK, against a scripted network."""

import asyncio
import json
import math
import threading
from types import SimpleNamespace

import msgspec
import pytest
from yarl import URL

from lattice_exchange import Client, ErrorCode, LatticeError, OperatorClient
from lattice_exchange.client import (
    AccessError,
    InputError,
    OutcomeUnknownError,
    PaymentError,
    RateLimitError,
    UnavailableError,
    buyer,
    chunk_upload,
    polling,
)
from lattice_exchange.client.network import connections, transport
from lattice_exchange.client.network.messages import Failure, Request, Response, decode_failure
from lattice_exchange.exchange.http.middleware import UPLOAD_GRACE_SECONDS
from lattice_exchange.protocol.api import MIN_UPLOAD_BYTES_PER_SECOND, UPLOAD_CHUNK_BYTES
from lattice_exchange.protocol.api_operator import SettingsUpdate
from lattice_exchange.protocol.api_payments import Delivery, Payment
from lattice_exchange.protocol.api_routes import CREATE_TASK, GET_READINESS, UPLOAD_TASK_CHUNK
from lattice_exchange.protocol.signatures import SignedDocument
from testing.cli import call_lattice
from testing.virtual_time import VirtualTimeLoop

API_URLS = ["https://localhost:1", "https://localhost:2", "https://localhost:3"]
ACCOUNT = {"account_id": "buyer/b", "available_cents": 5, "held_cents": 0}
SIGNED_QUOTE = SignedDocument("{}", b"signature", "key")
CONNECTION_REFUSED = Failure(ErrorCode.UNAVAILABLE, "refused", is_silent=True)
RESPONSE_LOST = Failure(ErrorCode.UNAVAILABLE, "reset", is_ambiguous=True, is_silent=True)
TIMED_OUT = Failure(ErrorCode.UNAVAILABLE, "timeout", is_ambiguous=True, is_silent=True)


class ScriptedNetwork:
    """Gives each request the next outcome, and repeats the last. Every probe succeeds."""

    def __init__(self):
        self.outcomes = []
        self.requests = []
        self.clients = []
        self.loop = VirtualTimeLoop()
        self.monotonic = self.loop.time

    async def send_request(self, api_url, request, timeout_seconds, *, reuse_connection):
        if request.route is GET_READINESS:
            return Response(b"")
        outcome = self.outcomes[min(len(self.requests), len(self.outcomes) - 1)]
        url, method = URL(api_url + request.target, encoded=True), request.route.method
        self.requests.append(SimpleNamespace(url=url, method=method, content=request.content))
        if outcome is TIMED_OUT:
            await asyncio.sleep(timeout_seconds)
        if isinstance(outcome, Failure):
            return outcome
        return Response(outcome if isinstance(outcome, bytes) else msgspec.json.encode(outcome))

    def sleep(self, seconds):
        asyncio.run_coroutine_threadsafe(asyncio.sleep(seconds), self.loop).result()

    def create_client(self, *outcomes, client_type=Client, api_urls=API_URLS, **options):
        self.outcomes = outcomes
        self.clients.append(client_type(api_urls, api_key="key", **options))
        return self.clients[-1]


@pytest.fixture
def network(monkeypatch):
    network = ScriptedNetwork()
    monkeypatch.setattr(transport, "get_background_loop", lambda: network.loop)
    monkeypatch.setattr(transport, "time", network)
    monkeypatch.setattr(buyer, "time", network)
    monkeypatch.setattr(polling, "time", network)
    monkeypatch.setattr(connections.ConnectionPool, "send_request", network.send_request)
    thread = threading.Thread(target=network.loop.run_forever)
    thread.start()
    yield network
    for client in network.clients:
        client.close()
    network.loop.call_soon_threadsafe(network.loop.stop)
    thread.join()
    network.loop.close()


def build_refusal(status, code, retry_after=""):
    content = json.dumps({"code": code, "message": "text"}).encode()
    return decode_failure(API_URLS[0], status, content, retry_after)


def build_payment(status):
    return Payment(
        payment_id="p",
        quote_id="q",
        buyer_id="b",
        status=status,
        amount_cents=5,
        lines=[],
        created_at=0.0,
    )


def test_failed_delivery_ends_the_wait_and_has_no_model(network):
    gains = {"predicted_gain": 1.0, "deliverable_gain": 1.0, "priced_gain": 1.0}
    failed = Delivery(payment_id="p", status="failed", refunded_cents=5, **gains)
    client = network.create_client(failed, failed, build_refusal(404, "not_found"))

    assert client.wait_for_delivery("p", timeout_seconds=0) == failed
    with pytest.raises(AccessError):
        client.fetch_estimator("p")


@pytest.mark.parametrize("delivery_seconds", [1.7, 3.2, 9.0])
def test_wait_ends_within_a_tenth_of_its_length(network, delivery_seconds):
    client, delivery_time = network.create_client(), network.monotonic() + delivery_seconds
    client.get_delivery = lambda _: SimpleNamespace(
        status="delivered" if network.monotonic() >= delivery_time else "training"
    )

    client.wait_for_delivery("p")

    assert 0 <= network.monotonic() - delivery_time <= delivery_seconds / 10


def test_fails_over_without_delay_and_stays_with_the_working_node(network):
    client = network.create_client(CONNECTION_REFUSED, build_refusal(503, "unavailable"), ACCOUNT)

    assert client.get_account().available_cents == 5
    client.get_account()

    ports = [request.url.port for request in network.requests]
    assert sorted(ports[:3]) == [1, 2, 3]
    assert ports[3] == ports[2]
    assert network.monotonic() == 0


def test_every_client_sends_one_task_to_one_node_and_tasks_spread_over_all(network):
    ports_by_task = {f"task_{index}": set() for index in range(30)}
    for api_urls in (API_URLS, " ".join(API_URLS[::-1])):
        client = network.create_client(build_refusal(404, "not_found"), api_urls=api_urls)
        for task_id, ports in ports_by_task.items():
            with pytest.raises(AccessError):
                client.request_quote(task_id)
            ports.add(network.requests[-1].url.port)

    assert {tuple(ports) for ports in ports_by_task.values()} == {(1,), (2,), (3,)}


@pytest.mark.parametrize(
    ("method_name", "argument", "expected_type"),
    [
        ("settle_quote", SIGNED_QUOTE, OutcomeUnknownError),
        ("wait_for_delivery", "p", UnavailableError),
        ("wait_for_job", "j", UnavailableError),
    ],
)
def test_timeout_of_a_wait_also_bounds_its_requests(network, method_name, argument, expected_type):
    with pytest.raises(expected_type):
        getattr(network.create_client(TIMED_OUT), method_name)(argument, timeout_seconds=5)

    assert network.monotonic() == pytest.approx(5 + buyer.LAST_RESPONSE_SECONDS)


def test_operator_change_whose_response_was_lost_is_repeated_unchanged(network):
    client = network.create_client({"version": 7}, RESPONSE_LOST, {}, client_type=OperatorClient)

    client.update_settings(SettingsUpdate(settlement_paused=True))

    first, second = [request.url.query for request in network.requests if request.method == "PATCH"]
    assert first == second
    assert (first["directory_version"], len(first["request_id"])) == ("7", 32)


def test_audit_review_whose_response_was_lost_is_repeated_unchanged(network):
    report = dict.fromkeys(
        ("audit_id", "seller_id", "commitment_id", "kind", "outcome", "reason"), ""
    )
    unreviewed, reviewed = (report | {"created_at": 0, "review_count": count} for count in (0, 1))
    outcomes = [unreviewed, RESPONSE_LOST, reviewed]

    network.create_client(*outcomes, client_type=OperatorClient).review_audit("a", "uphold")

    first, second = [request.url.query for request in network.requests if request.method == "POST"]
    assert first == second
    assert (first["review_count"], len(first["request_id"])) == ("0", 32)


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
        ([decode_failure(API_URLS[0], 502, b"<h1>Bad Gateway</h1>", "")], OutcomeUnknownError),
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
    refusal = build_refusal(429, "rate_limited", retry_after="7")
    client = network.create_client(refusal, ACCOUNT, api_urls=API_URLS[0])

    client.get_account()

    assert network.monotonic() > 7


def test_retry_after_beyond_retry_seconds_raises_without_waiting(network):
    client = network.create_client(build_refusal(429, "rate_limited", retry_after="3600"))

    with pytest.raises(RateLimitError):
        client.get_account()
    assert network.monotonic() == 0


def test_refusal_is_typed_and_not_retried(network):
    client = network.create_client(build_refusal(404, "not_found"))

    with pytest.raises(AccessError) as error:
        client.get_task("../account?x")

    assert error.value.code == ErrorCode.NOT_FOUND == "not_found"
    assert [r.url.raw_path for r in network.requests] == ["/v1/tasks/..%2Faccount%3Fx"]


def test_pages_are_requested_lazily_by_cursor(network):
    entry = {"created_at": 0, "kind": "deposit", "amount_cents": 1, "reference": ""}
    client = network.create_client(
        {"items": [entry | {"journal_sequence": 2}], "next_cursor": "c"},
        {"items": [entry | {"journal_sequence": 1}]},
    )
    entries = client.iterate_statement()

    assert next(entries).journal_sequence == 2
    assert len(network.requests) == 1
    assert [entry.journal_sequence for entry in entries] == [1]
    assert network.requests[1].url.query["cursor"] == "c"


def test_payment_with_an_undecodable_response_has_an_unknown_outcome(network):
    client = network.create_client(b"<h1>Sign in</h1>")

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


def build_proxy_page(status):
    return decode_failure(API_URLS[0], status, b"<h1>Refused</h1>", "")


@pytest.mark.parametrize("status", [302, 400, 403, 404, 408, 413, 429])
def test_page_of_a_proxy_does_not_resolve_a_lost_response(network, status):
    client = network.create_client(build_proxy_page(502), build_proxy_page(status))

    with pytest.raises(OutcomeUnknownError):
        client.settle_quote(SIGNED_QUOTE, "key")


def test_operator_change_with_lost_responses_has_an_unknown_outcome(network):
    operator = network.create_client({"version": 7}, RESPONSE_LOST, client_type=OperatorClient)

    with pytest.raises(OutcomeUnknownError, match="may have applied"):
        operator.update_party("b", status="revoked")


def test_call_fails_over_from_a_url_whose_proxy_has_no_route(network):
    assert network.create_client(build_proxy_page(404), ACCOUNT).get_account().available_cents == 5


def test_gateway_port_is_named_as_the_cause_of_its_refusal(network):
    with pytest.raises(InputError, match="HTTP 426; use the API's port"):
        network.create_client(build_proxy_page(426)).get_account()


def test_urls_that_all_lead_to_another_server_are_refused_without_waiting(network):
    with pytest.raises(InputError, match="answered HTTP 404"):
        network.create_client(build_proxy_page(404)).get_account()

    assert (len(network.requests), network.monotonic()) == (len(API_URLS), 0)


@pytest.mark.parametrize(
    ("outcome", "expected_status"),
    [(RESPONSE_LOST, 4), (build_refusal(402, "insufficient_funds"), 1)],
)
def test_exit_status_tells_an_unknown_outcome_from_a_refusal(
    network, monkeypatch, outcome, expected_status
):
    monkeypatch.setenv("LATTICE_API_URLS", API_URLS[0])
    monkeypatch.setenv("LATTICE_API_KEY", "key")
    network.outcomes = [outcome]

    result = call_lattice(
        "operator", "withdraw", "b", "--amount-cents", 5, "--idempotency-key", "wire-1"
    )

    assert result.returncode == expected_status


def test_node_with_an_internal_error_is_left(network):
    client = network.create_client(build_refusal(500, "internal_error"), ACCOUNT)

    client.get_account()
    client.get_account()

    first_port, *other_ports = (request.url.port for request in network.requests)
    assert first_port not in other_ports


def test_internal_error_of_every_node_is_raised_after_one_round(network):
    with pytest.raises(LatticeError, match="internal_error"):
        network.create_client(build_refusal(500, "internal_error")).get_account()

    assert len(network.requests) == len(API_URLS)


def test_dead_node_does_not_hide_a_used_up_quota(network):
    refusal = build_refusal(429, "rate_limited", retry_after="86400")
    client = network.create_client(refusal, CONNECTION_REFUSED, api_urls=API_URLS[:2])

    with pytest.raises(RateLimitError):
        client._transport.submit_request(Request(CREATE_TASK, "/", b"task")).result()


@pytest.mark.parametrize("has_slow_probes", [False, True])
@pytest.mark.parametrize("bytes_per_second", [MIN_UPLOAD_BYTES_PER_SECOND, 40_000, 70_000])
def test_chunks_arrive_on_a_link_with_the_minimum_rate(
    network, monkeypatch, bytes_per_second, has_slow_probes
):
    """The bodies share the link, and each node applies its minimum rate to each body."""
    busy_urls = []

    async def send_request(_pool, api_url, request, _timeout_seconds, *, reuse_connection):
        if request.route is GET_READINESS:
            await asyncio.sleep(2 if has_slow_probes and api_url in busy_urls else 0.01)
            return Response(b"")
        busy_urls.append(api_url)
        try:
            received_bytes, deadline = 0, network.monotonic() + UPLOAD_GRACE_SECONDS
            while received_bytes < len(request.content):
                await asyncio.sleep(0.5)
                received_bytes += 0.5 * bytes_per_second / len(busy_urls)
                if network.monotonic() > deadline + received_bytes / MIN_UPLOAD_BYTES_PER_SECOND:
                    return build_refusal(400, "limit_exceeded")
            return Response(b"")
        finally:
            busy_urls.remove(api_url)

    monkeypatch.setattr(connections.ConnectionPool, "send_request", send_request)
    monkeypatch.setattr(chunk_upload, "time", network)
    chunks = iter([memoryview(bytes(UPLOAD_CHUNK_BYTES))] * 4)

    chunk_upload.upload_chunks(network.create_client()._transport, UPLOAD_TASK_CHUNK, chunks)

    assert next(chunks, None) is None
