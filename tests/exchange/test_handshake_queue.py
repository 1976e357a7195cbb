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
    HANDSHAKES_PER_CPU_SECOND,
    MAX_BURST_COUNT,
    MIN_HANDSHAKES_PER_SECOND,
    HandshakeQueue,
)
from lattice_exchange.exchange.http.listener import LimitedListener

CLIENT_COUNT = 100


def send_hello(client):
    client.send(b"hello")


def create_time_module(clock, cpu_share):
    return SimpleNamespace(monotonic=lambda: clock.now, thread_time=lambda: cpu_share * clock.now)


def list_handshake_times(monkeypatch, iteration_seconds, prepare_other_client=None):
    """Connect `CLIENT_COUNT` clients, each after another one if `prepare_other_client` is set."""
    clock, start_times = SimpleNamespace(now=0.0), []
    for module in (handshake_queue, token_bucket):
        monkeypatch.setattr(module, "time", create_time_module(clock, cpu_share=0.05))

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
                listener._add_connection(accepted, "192.0.2.1")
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


def run_health_checks(monkeypatch, flood_rate, get_address):
    """Saturate a loop for 12 s, while other clients open `flood_rate` connections a second.

    Returns:
        The number of 10 health checks that started within 2 s, and that of all handshakes.
    """
    clock, step_seconds = SimpleNamespace(now=0.0), 0.02
    for module in (handshake_queue, token_bucket):
        monkeypatch.setattr(module, "time", create_time_module(clock, cpu_share=1.0))
    monkeypatch.setattr(handshake_queue, "_wait_until_readable", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(handshake_queue, "_is_disconnected", lambda _: False)

    async def connect_clients():
        asyncio.get_running_loop().time = lambda: clock.now
        queue, checks, others = HandshakeQueue(), [], []

        async def measure_wait(address):
            start_time = clock.now
            await queue.wait_for_admission(None, address, 10)
            return clock.now - start_time

        for index in range(600):
            if index % 50 == 49 and len(checks) < 10:
                checks.append(asyncio.create_task(measure_wait("192.0.2.1")))
            while len(others) < MAX_BURST_COUNT + flood_rate * clock.now:
                others.append(asyncio.create_task(measure_wait(get_address(len(others)))))
            await asyncio.sleep(0)
            clock.now += step_seconds
        prompt_count = sum(check.done() and check.result() < 2 for check in checks)
        return prompt_count, sum(task.done() for task in checks + others)

    return asyncio.run(connect_clients())


@pytest.mark.parametrize(
    ("flood_rate", "get_address"),
    [
        pytest.param(20, lambda _: "192.0.2.1", id="same_address"),
        pytest.param(500, lambda _: "192.0.2.2", id="other_address"),
        pytest.param(500, lambda index: f"198.51.100.{index % 20}", id="20_addresses"),
        pytest.param(
            500,
            lambda _: "192.0.2.1",
            id="same_address_above_the_rate",
            marks=pytest.mark.xfail(
                raises=AssertionError, strict=True, reason="TLS precedes authentication"
            ),
        ),
        pytest.param(
            200,
            lambda index: f"198.51.100.{index % 200}",
            id="many_addresses_above_the_rate",
            marks=pytest.mark.xfail(
                raises=AssertionError, strict=True, reason="each new address comes first"
            ),
        ),
    ],
)
def test_health_checks_reach_a_saturated_node(monkeypatch, flood_rate, get_address):
    prompt_count, handshake_count = run_health_checks(monkeypatch, flood_rate, get_address)

    assert prompt_count == 10
    assert handshake_count <= MAX_BURST_COUNT + 12 * HANDSHAKES_PER_CPU_SECOND


def test_time_slices_on_a_shared_core_do_not_raise_the_rate(monkeypatch):
    clock = SimpleNamespace(wall_time=0.0, cpu_time=0.0)
    time_module = SimpleNamespace(
        monotonic=lambda: clock.wall_time, thread_time=lambda: clock.cpu_time
    )
    monkeypatch.setattr(handshake_queue, "time", time_module)
    read_clock = handshake_queue._PacingClock()

    for index in range(6_000):
        clock.wall_time += 0.01
        clock.cpu_time += 0.01 * (index % 8 == 0)
        seconds = read_clock()

    assert seconds == pytest.approx(60, rel=0.01)
