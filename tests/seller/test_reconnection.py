"""The delays between a node's rounds of connection attempts, on a simulated clock."""

import asyncio
import socket
import ssl
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest

from lattice_exchange.exchange.background import run_in_background
from lattice_exchange.seller.node import dialer as dialer_module
from lattice_exchange.seller.node.outbox import open_outbox
from testing.virtual_time import VirtualTimeLoop
from testing.waiting import await_with_timeout


def test_only_a_lasting_session_resets_the_backoff(node, state, monkeypatch):
    clock, delays = [0.0], []

    async def fail_after_five_seconds(_):
        clock[0] += 5
        raise TimeoutError

    async def dial_gateway(url):
        is_greeted = len(delays) == 12
        return AsyncMock(gateway_url=url, has_sent_heartbeat=is_greeted, get_gateway_time=time.time)

    async def record_delay(delay_seconds):
        delays.append(delay_seconds)
        if len(delays) == 13:
            raise asyncio.CancelledError

    dialer = dialer_module.Dialer(node.config, state, fail_after_five_seconds)
    monkeypatch.setattr(dialer, "_dial_gateway", dial_gateway)
    monkeypatch.setattr(dialer_module, "time", SimpleNamespace(monotonic=lambda: clock[0]))
    monkeypatch.setattr(asyncio, "sleep", record_delay)

    with pytest.raises(asyncio.CancelledError):
        asyncio.run(dialer.keep_connected())

    assert max(delays[0], delays[12]) <= 0.1
    assert delays[11] >= 1.5


@pytest.mark.parametrize(
    ("proxy_url", "expected_url"),
    [
        (None, "http://user:a%23b@proxy.test:3128"),
        ("", None),
        ("other.test:80", "http://other.test:80"),
    ],
)
def test_setting_overrides_the_proxy_of_the_environment(node, monkeypatch, proxy_url, expected_url):
    monkeypatch.setenv("https_proxy", "user:a#b@proxy.test:3128")
    monkeypatch.setenv("no_proxy", "fd00::/8")
    config = msgspec.structs.replace(node.config, proxy_url=proxy_url)

    assert config.find_proxy_url("wss://exchange.test:8444") == expected_url


@pytest.mark.parametrize("has_interrupted_upload", [False, True])
def test_silent_gateway_delays_no_other_and_a_failed_one_is_dialled_last_unless_it_has_an_upload(
    node, state, monkeypatch, has_interrupted_upload
):
    config = msgspec.structs.replace(node.config, gateway_urls=("wss://a", "wss://b", "wss://c"))
    dialled_urls, session_urls = [], []

    async def dial_gateway(url):
        dialled_urls.append(url)
        if url == dialled_urls[0]:
            await asyncio.Future()
        pieces = AsyncMock(has_interrupted_message=has_interrupted_upload)
        return AsyncMock(gateway_url=url, get_gateway_time=time.time, pieces=pieces)

    async def run_session(outbox):
        session_urls.append(outbox.gateway_url)
        raise ConnectionError if len(session_urls) == 1 else asyncio.CancelledError

    dialer = dialer_module.Dialer(config, state, run_session)
    monkeypatch.setattr(dialer, "_dial_gateway", dial_gateway)
    monkeypatch.setattr(dialer_module, "_DIAL_STAGGER_SECONDS", 0.2)

    with pytest.raises(asyncio.CancelledError):
        asyncio.run(dialer.keep_connected())

    assert len({dialled_urls[0], *session_urls}) == (2 if has_interrupted_upload else 3)


@pytest.mark.parametrize("is_accepting", [False, True])
def test_next_gateway_is_dialled_sooner_if_no_machine_accepts_the_connection(
    node, state, monkeypatch, is_accepting
):
    """A busy gateway accepts at once, and more connections would only make it busier."""
    config = msgspec.structs.replace(node.config, gateway_urls=tuple(f"wss://{x}" for x in "abcd"))
    dial_times = []

    async def open_silent_outbox(_config, _state, _url, _context, on_tcp_connection):
        dial_times.append(asyncio.get_running_loop().time())
        if is_accepting:
            on_tcp_connection()
        await asyncio.Future()

    async def dial_gateways():
        async with run_in_background(dialer_module.Dialer(config, state, None).keep_connected()):
            await asyncio.sleep(10)

    monkeypatch.setattr(dialer_module, "create_client_context", lambda _: None)
    monkeypatch.setattr(dialer_module, "open_outbox", open_silent_outbox)
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        runner.run(dial_gateways())

    assert dial_times == pytest.approx(
        [index * (1.5 if is_accepting else 0.4) for index in range(4)]
    )


def test_tcp_connection_is_reported_before_the_tls_handshake(node, state):
    async def dial_silent_server():
        has_connected, context = asyncio.Event(), ssl.create_default_context()
        with socket.create_server(("127.0.0.1", 0)) as server:
            url = f"wss://127.0.0.1:{server.getsockname()[1]}"
            config = msgspec.structs.replace(node.config, proxy_url="")
            async with run_in_background(
                open_outbox(config, state, url, context, has_connected.set)
            ):
                return await await_with_timeout(has_connected.wait())

    assert asyncio.run(dial_silent_server())
