"""The SDK on slow or restrictive links, against an HTTPS server on the loopback interface."""

import asyncio
import contextlib
import ssl
import subprocess
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from lattice_exchange.client.network import dispatcher
from lattice_exchange.client.network.connections import ConnectionPool
from lattice_exchange.client.network.messages import Request
from lattice_exchange.protocol.api_routes import CREATE_QUOTE, CREATE_TASK
from lattice_exchange.protocol.network.certificates import CertificateAuthority
from lattice_exchange.protocol.network.tls import create_server_context

CHUNK_BYTES = 2**20
LATE_THREAD_PROGRAM = """
import asyncio, threading
from lattice_exchange.client.network.event_loop import get_background_loop

def resolve_name():
    loop = get_background_loop()
    print(bool(asyncio.run_coroutine_threadsafe(loop.getaddrinfo("localhost", 1), loop).result()))

resolve_name()
threading.Thread(target=lambda: (threading.main_thread().join(), resolve_name())).start()
"""


class SlowHandler(BaseHTTPRequestHandler):
    """Reads four chunks a second. Each path prefix stands for one node."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        """An upload starves the probes of its node, and a WebSocket upgrade is dropped."""
        if "Upgrade" in self.headers:
            self.close_connection = not self.server.is_silent
        elif self.path[:2] not in self.server.upload_prefixes:
            self.send_success()

    def do_POST(self):
        self.server.upload_prefixes.append(self.path[:2])
        remaining_bytes = int(self.headers["Content-Length"])
        with contextlib.suppress(OSError):
            while chunk := self.rfile.read(min(remaining_bytes, CHUNK_BYTES)):
                remaining_bytes -= len(chunk)
                time.sleep(0.25)
            self.send_success()

    def send_success(self):
        self.send_response(200)
        self.send_header("Content-Length", "2")
        self.end_headers()
        self.wfile.write(b"{}")

    def log_message(self, *arguments):
        pass


@pytest.fixture
def server(tmp_path):
    authority = CertificateAuthority.load_or_create(tmp_path)
    files = authority.issue_files(tmp_path / "node", "exchange", "node")
    with ThreadingHTTPServer(("127.0.0.1", 0), SlowHandler) as server:
        context = create_server_context(files, ssl.CERT_NONE)
        server.socket = context.wrap_socket(server.socket, server_side=True)
        server.upload_prefixes, server.ca_file = [], files.ca_file
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.shutdown()


def call_route(server, route, content, *, node_names="a", timeout_seconds=150):
    async def send_request():
        urls = [f"https://127.0.0.1:{server.server_port}/{name}" for name in node_names]
        pool = ConnectionPool(urls, "key", server.ca_file)
        client = dispatcher.Dispatcher(urls, pool, timeout_seconds, retry_seconds=2)
        try:
            return await client.send_request(Request(route, route.path, content))
        finally:
            await client.close()

    return asyncio.run(send_request())


def test_upload_that_keeps_progressing_outlasts_timeout_seconds(server):
    assert call_route(server, CREATE_TASK, bytes(80 * CHUNK_BYTES), timeout_seconds=15) == b"{}"


def test_upload_that_delays_the_probes_is_sent_once(server, monkeypatch):
    monkeypatch.setattr(dispatcher, "PROBE_TIMEOUT_SECONDS", 1.0)

    call_route(server, CREATE_TASK, bytes(32 * CHUNK_BYTES), node_names="ab")

    assert len(server.upload_prefixes) == 1


@pytest.mark.parametrize("is_silent", [False, True])
def test_quote_uses_http_if_a_proxy_drops_the_websocket_upgrade(server, is_silent):
    server.is_silent = is_silent

    assert call_route(server, CREATE_QUOTE, b"{}") == b"{}"


def test_thread_resolves_names_after_the_main_thread_has_ended():
    command = [sys.executable, "-c", LATE_THREAD_PROGRAM]

    assert subprocess.check_output(command, text=True, timeout=300).split() == ["True", "True"]
