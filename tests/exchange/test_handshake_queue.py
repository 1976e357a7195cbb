"""The API paces its TLS handshakes while its event loop is late, on a simulated clock."""

import asyncio
import socket
import sys
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from lattice_exchange.exchange.gateway import token_bucket
from lattice_exchange.exchange.http import handshake_queue
from lattice_exchange.exchange.http.handshake_queue import (
    MAX_BURST_COUNT,
    MIN_HANDSHAKES_PER_SECOND,
)
from lattice_exchange.exchange.http.listener import LimitedListener

CLIENT_COUNT = 100


def send_hello(client):
    client.send(b"hello")


def list_handshake_times(monkeypatch, iteration_seconds, prepare_other_client=None):
    """Connect `CLIENT_COUNT` clients, each after another one if `prepare_other_client` is set."""
    clock, start_times = SimpleNamespace(now=0.0), []
    for module in (handshake_queue, token_bucket):
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: clock.now))

    async def start_handshake(_create_protocol, client, **_options):
        start_times.append(clock.now)
        client.close()
        raise ConnectionResetError

    class Connection:
        transport = None

    async def accept_clients():
        loop = asyncio.get_running_loop()
        loop.connect_accepted_socket, loop.time = start_handshake, lambda: clock.now
        listener = LimitedListener(None, Connection, 1_000)
        with ExitStack() as stack:
            for prepare_client in filter(None, CLIENT_COUNT * [prepare_other_client, send_hello]):
                accepted, client = socket.socketpair()
                prepare_client(stack.enter_context(client))
                listener._add_connection(accepted)
            for _ in range(200):
                await asyncio.sleep(0)
                clock.now += iteration_seconds

    asyncio.run(accept_clients())
    return start_times


def disconnect_client(client):
    send_hello(client)
    client.shutdown(socket.SHUT_WR)


def test_idle_loop_starts_a_large_burst_promptly(monkeypatch):
    start_times = list_handshake_times(monkeypatch, iteration_seconds=0.001)

    assert len(start_times) == CLIENT_COUNT
    assert max(start_times) < 0.05


@pytest.mark.parametrize(
    "prepare_other_client",
    [
        pytest.param(None, id="alone"),
        pytest.param(lambda _: None, id="silent"),
        pytest.param(
            disconnect_client,
            id="disconnected",
            marks=pytest.mark.skipif(sys.platform != "linux", reason="POLLRDHUP needs Linux"),
        ),
    ],
)
def test_late_loop_paces_the_handshakes_of_waiting_clients(monkeypatch, prepare_other_client):
    start_times = list_handshake_times(monkeypatch, 0.1, prepare_other_client)

    expected_seconds = (CLIENT_COUNT - MAX_BURST_COUNT) / MIN_HANDSHAKES_PER_SECOND
    assert len(start_times) == CLIENT_COUNT
    assert start_times[-1] - start_times[0] == pytest.approx(expected_seconds, abs=0.5)
