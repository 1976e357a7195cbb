"""Silent connections cannot lock clients out, and abandoned valuations are cancelled."""

import asyncio
import itertools
import logging
import ssl
from contextlib import asynccontextmanager, suppress
from unittest.mock import patch

import pytest

from lattice_exchange.exchange.http import connection, listener, server
from lattice_exchange.exchange.http.deadlines import cancel_abandoned_valuations
from lattice_exchange.exchange.http.server import ApiServer
from lattice_exchange.protocol.api import TIMEOUT_HEADER, Identity
from lattice_exchange.protocol.api_routes import CREATE_PAYMENT, CREATE_QUOTE, GET_ACCOUNT
from lattice_exchange.protocol.network.certificates import CertificateAuthority
from testing.waiting import DEFAULT_TIMEOUT_SECONDS

pytestmark = pytest.mark.anyio

MAX_CONNECTION_COUNT = 16


class RunningServer:
    """Authenticates every request, and holds each POST until `is_released` is set."""

    def __init__(self, directory):
        authority = CertificateAuthority.load_or_create(directory)
        files = authority.issue_files(directory / "node", "exchange", "node")
        app = cancel_abandoned_valuations(self.run_app)
        self.server = ApiServer(app, ("127.0.0.1", 0), files, MAX_CONNECTION_COUNT)
        self.tls_context = ssl.create_default_context(cafile=files.ca_file)
        self.is_released = asyncio.Event()
        self.events = asyncio.Queue()
        self.writers = []
        self.request_indices = itertools.count()

    async def run_app(self, scope, receive, send):
        # Each party has its protected share of the connections.
        scope["user"] = Identity("buyer", f"buyer-{next(self.request_indices) // 2}")
        await receive()
        if scope["method"] == "POST":
            self.events.put_nowait("started")
            try:
                await self.is_released.wait()
            finally:
                self.events.put_nowait("finished" if self.is_released.is_set() else "cancelled")
        await send({"type": "http.response.start", "status": 204, "headers": []})
        await send({"type": "http.response.body"})

    async def open_connection(self, content=b"", use_tls=True):
        address = self.server.listening_socket.getsockname()
        context = self.tls_context if use_tls else None
        reader, writer = await asyncio.open_connection(*address, ssl=context)
        self.writers.append(writer)
        writer.write(content)
        return reader, writer


@pytest.fixture
def anyio_backend():
    return "asyncio", {"use_uvloop": True}


@asynccontextmanager
async def run_server(directory):
    running = RunningServer(directory)
    task = asyncio.create_task(running.server.serve())
    await asyncio.sleep(0)
    try:
        async with asyncio.timeout(DEFAULT_TIMEOUT_SECONDS):
            yield running
    finally:
        running.is_released.set()
        for writer in running.writers:
            writer.transport.abort()
        running.server.should_exit = True
        await task


def encode_request(route, extra_header="Accept: */*"):
    return f"{route.method} {route.path} HTTP/1.1\r\nHost: node\r\n{extra_header}\r\n\r\n".encode()


async def read_status(reader):
    return int((await reader.readuntil(b"\r\n\r\n")).split()[1])


async def wait_until_closed(reader):
    with suppress(ConnectionError):
        assert await reader.read() == b""


@pytest.mark.parametrize("use_tls", [False, True])
async def test_silent_connections_are_evicted_and_clients_are_served(
    tmp_path, monkeypatch, use_tls
):
    for module in (connection, listener):
        monkeypatch.setattr(module, "HEADER_TIMEOUT_SECONDS", 3_600.0)
    async with run_server(tmp_path) as server:
        idle_reader, idle_writer = await server.open_connection(encode_request(GET_ACCOUNT))
        await read_status(idle_reader)

        silent = [await server.open_connection(use_tls=use_tls) for _ in range(100)]

        for reader, _ in silent[:-MAX_CONNECTION_COUNT]:
            await wait_until_closed(reader)
        new_reader, _ = await server.open_connection(encode_request(GET_ACCOUNT))
        idle_writer.write(encode_request(GET_ACCOUNT))
        assert (await read_status(new_reader), await read_status(idle_reader)) == (204, 204)


async def test_authenticated_requests_in_progress_are_never_evicted(tmp_path):
    async with run_server(tmp_path) as server:
        readers = []
        for _ in range(MAX_CONNECTION_COUNT):
            readers.append((await server.open_connection(encode_request(CREATE_PAYMENT)))[0])
            await server.events.get()

        await wait_until_closed((await server.open_connection(use_tls=False))[0])

        server.is_released.set()
        assert {await read_status(reader) for reader in readers} == {204}


async def test_connection_without_a_tls_handshake_is_closed(tmp_path, monkeypatch):
    monkeypatch.setattr(listener, "HEADER_TIMEOUT_SECONDS", 0.1)
    async with run_server(tmp_path) as server:
        await wait_until_closed((await server.open_connection(use_tls=False))[0])


@pytest.mark.parametrize("content", [b"", b"GET /health HTTP/1.1\r\nHost"])
async def test_connection_without_complete_headers_is_closed(tmp_path, monkeypatch, content):
    monkeypatch.setattr(connection, "HEADER_TIMEOUT_SECONDS", 0.1)
    async with run_server(tmp_path) as server:
        await wait_until_closed((await server.open_connection(content))[0])


@pytest.mark.parametrize(
    ("content", "timeout_seconds"),
    [(b"GET /", 0.1), (b"GET / HTTP/1.1\r\nAccept: " + b"x" * 2**20, 3_600.0)],
    ids=["incomplete", "oversized"],
)
async def test_headers_of_a_later_request_are_limited(
    tmp_path, monkeypatch, content, timeout_seconds
):
    async with run_server(tmp_path) as server:
        reader, writer = await server.open_connection(encode_request(GET_ACCOUNT))
        await read_status(reader)
        monkeypatch.setattr(connection, "HEADER_TIMEOUT_SECONDS", timeout_seconds)

        writer.write(content)

        await wait_until_closed(reader)


async def test_tls_1_2_is_refused(tmp_path):
    async with run_server(tmp_path) as server:
        server.tls_context.maximum_version = ssl.TLSVersion.TLSv1_2
        with pytest.raises((ssl.SSLError, ConnectionError)):
            await server.open_connection()


async def test_disconnect_cancels_a_quote_but_not_a_payment(tmp_path):
    async with run_server(tmp_path) as server:
        for route in (CREATE_PAYMENT, CREATE_QUOTE):
            _, writer = await server.open_connection(encode_request(route))
            assert await server.events.get() == "started"
            writer.transport.abort()

        assert await server.events.get() == "cancelled"
        server.is_released.set()
        assert await server.events.get() == "finished"


@pytest.mark.parametrize(("value", "expected_status"), [("0.05", 503), ("nan", 400), ("x", 400)])
async def test_quote_ends_at_the_timeout_of_its_caller(tmp_path, value, expected_status):
    async with run_server(tmp_path) as server:
        request = encode_request(CREATE_QUOTE, f"{TIMEOUT_HEADER}: {value}")

        assert await read_status((await server.open_connection(request))[0]) == expected_status


async def test_shutdown_cancels_a_request_without_a_traceback(tmp_path, monkeypatch):
    monkeypatch.setattr(server, "_SHUTDOWN_TIMEOUT_SECONDS", 0.1)
    monkeypatch.setattr(server, "_ABORT_DELAY_SECONDS", 0)
    async with run_server(tmp_path) as running:
        with patch.object(logging.getLogger("uvicorn.error"), "error") as log_error:
            await running.open_connection(encode_request(CREATE_PAYMENT))
            assert await running.events.get() == "started"
            running.server.should_exit = True
            await asyncio.wait(running.server.server_state.tasks)

    assert running.events.get_nowait() == "cancelled"
    assert not [call for call in log_error.call_args_list if "exc_info" in call.kwargs]
