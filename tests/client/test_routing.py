"""How the nodes' reported load changes the order in which a client tries them."""

from types import SimpleNamespace

import httpx
import pytest

from lattice_exchange.client import AccessError, Client, routing
from lattice_exchange.protocol.api import NODE_LOAD_HEADER

API_URLS = ["https://localhost:1", "https://localhost:2", "https://localhost:3"]


@pytest.fixture(autouse=True)
def clock(monkeypatch):
    clock = SimpleNamespace(now=1.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(routing, "time", clock)
    return clock


@pytest.mark.parametrize(
    ("loads", "expected_index"),
    [(["0.5", "0"], 0), (["1"], 1), (["2", "1.5"], 1), (["2", "3", "0"], 0), (["text"], 0)],
)
def test_task_moves_only_from_a_saturated_node_to_its_less_loaded_second(loads, expected_index):
    router = routing.NodeRouter(API_URLS)
    api_urls = router.order_nodes("task")

    for api_url, load in zip(api_urls, loads, strict=False):
        router.record_load(api_url, {NODE_LOAD_HEADER: load})

    assert router.order_nodes("task")[0] == api_urls[expected_index]


def test_task_does_not_move_to_a_failed_node():
    router = routing.NodeRouter(API_URLS[:2])
    first_url, second_url = router.order_nodes("task")

    router.record_failure(second_url)
    router.record_load(first_url, {NODE_LOAD_HEADER: "2"})

    assert router.order_nodes("task") == [first_url, second_url]


def test_client_leaves_a_saturated_node_until_the_report_expires(clock):
    ports = []

    def handle_request(request):
        if request.url.path == "/health":
            return httpx.Response(200)
        ports.append(request.url.port)
        headers = {NODE_LOAD_HEADER: "2" if len(ports) == 1 else "0"}
        return httpx.Response(404, json={"code": "not_found", "message": "text"}, headers=headers)

    client = Client(API_URLS, api_key="key", http_transport=httpx.MockTransport(handle_request))
    for elapsed_seconds in (0, 0, routing.LOAD_LIFETIME_SECONDS):
        clock.now += elapsed_seconds
        with pytest.raises(AccessError):
            client.request_quote("task")

    assert ports[0] == ports[2] != ports[1]
