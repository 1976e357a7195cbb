"""The SDK's real connections, against an HTTPS server and a proxy on the loopback interface."""

import asyncio
import contextlib
import json
import ssl
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from lattice_exchange import Client
from lattice_exchange.client import UnavailableError
from lattice_exchange.client.network import connections
from lattice_exchange.client.network.transport import Transport
from lattice_exchange.protocol.api import TIMEOUT_HEADER
from lattice_exchange.protocol.api_routes import GET_ACCOUNT
from lattice_exchange.protocol.network.certificates import CertificateAuthority
from lattice_exchange.protocol.network.proxies import find_proxy_url
from lattice_exchange.protocol.network.tls import create_server_context

ACCOUNT = json.dumps({"account_id": "buyer/b", "available_cents": 5, "held_cents": 0}).encode()
FORKING_PROGRAM = """
import gc, multiprocessing, sys
from lattice_exchange import Client

def print_balance():
    print(client.get_account().available_cents, flush=True)
    gc.collect()

Client(sys.argv[1], api_key="key", ca_file=sys.argv[2]).get_account()
client = Client(sys.argv[1], api_key="key", ca_file=sys.argv[2])
print_balance()
child = multiprocessing.get_context("fork").Process(target=print_balance)
child.start()
child.join()
print_balance()
"""


class AccountHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.server.requests.append((self.client_address, self.headers))
        if self.client_address not in self.server.dropped_addresses:
            self.send_response(200)
            self.send_header("Content-Length", str(len(ACCOUNT)))
            self.end_headers()
            self.wfile.write(ACCOUNT)

    def do_CONNECT(self):
        self.server.requests.append((self.path, self.headers))
        self.send_error(407)

    def log_message(self, *arguments):
        pass


@contextlib.contextmanager
def run_server(tls_context=None):
    with ThreadingHTTPServer(("127.0.0.1", 0), AccountHandler) as server:
        server.requests, server.dropped_addresses = [], set()
        server.socket.listen(128)
        if tls_context:
            server.socket = tls_context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture
def server(tmp_path):
    files = CertificateAuthority.load_or_create(tmp_path).issue_files(
        tmp_path / "node", "exchange", "node"
    )
    with run_server(create_server_context(files, ssl.CERT_NONE)) as server:
        server.api_url, server.ca_file = f"https://127.0.0.1:{server.server_port}", files.ca_file
        yield server


def create_client(server, **options):
    return Client(server.api_url, api_key="key", ca_file=server.ca_file, **options)


def test_call_succeeds_after_its_idle_connection_was_silently_dropped(server):
    with create_client(server, timeout_seconds=3_600) as client:
        client.get_account()
        idle_address = server.requests.pop()[0]
        server.dropped_addresses.add(idle_address)

        assert client.get_account().available_cents == 5

    assert idle_address in [address for address, _ in server.requests]


def test_request_states_its_timeout(server):
    with create_client(server, timeout_seconds=99) as client:
        client.get_account()

    assert 99 in [float(headers[TIMEOUT_HEADER]) for _, headers in server.requests]


def test_asyncio_and_blocking_calls_share_a_transport_inside_a_running_loop(server):
    transport = Transport(
        server.api_url, api_key="key", ca_file=server.ca_file, timeout_seconds=60, retry_seconds=60
    )

    async def get_accounts():
        calls = [transport.call_route_async(GET_ACCOUNT) for _ in range(50)]
        return [transport.call_route(GET_ACCOUNT), *await asyncio.gather(*calls)]

    with contextlib.closing(transport):
        assert [account.available_cents for account in asyncio.run(get_accounts())] == [5] * 51


def test_client_survives_a_fork_and_an_unclosed_one_prints_no_warning(server):
    options = ["-W", "ignore::DeprecationWarning", "-c", FORKING_PROGRAM]
    command = [sys.executable, *options, server.api_url, server.ca_file]

    result = subprocess.run(command, capture_output=True, text=True, timeout=300)

    assert (result.stdout, result.stderr) == ("5\n5\n5\n", "")


def test_untrusted_certificate_is_not_retried_and_names_ca_file(server):
    client = Client(server.api_url, api_key="key", retry_seconds=3_600)

    with client, pytest.raises(UnavailableError, match="ca_file"):
        client.get_account()


def test_ipv6_network_in_no_proxy_is_accepted(server, monkeypatch):
    monkeypatch.setenv("no_proxy", "fd00::/8,.internal")

    with create_client(server) as client:
        assert client.get_account().available_cents == 5


def test_proxy_gets_no_api_key_and_its_refusal_omits_its_password(server, monkeypatch):
    with run_server() as proxy:
        proxy_url = f"http://user:secret@127.0.0.1:{proxy.server_port}"
        monkeypatch.setattr(connections, "find_proxy_url", lambda _: proxy_url)
        client = create_client(server, retry_seconds=0)
        with client, pytest.raises(UnavailableError, match="proxy answered HTTP 407") as error:
            client.get_account()

    target, headers = proxy.requests[0]
    assert f"https://{target}" == server.api_url
    assert ("Proxy-Authorization" in headers, "Authorization" in headers) == (True, False)
    assert "secret" not in str(error.value)


@pytest.mark.parametrize(
    ("host", "is_proxied"),
    [
        ("exchange.example", True),
        ("[2001:db8::1]", True),
        ("exchange.internal", False),
        ("[fd00::1]", False),
        ("192.0.2.7", False),
        ("localhost", False),
        ("127.0.0.1", False),
    ],
)
def test_no_proxy_matches_domains_and_networks(monkeypatch, host, is_proxied):
    monkeypatch.setenv("https_proxy", "proxy.example:3128")
    monkeypatch.setenv("no_proxy", "fd00::/8, 192.0.2.0/24,.internal")

    expected_url = "http://proxy.example:3128" if is_proxied else None
    assert find_proxy_url(f"https://{host}:8443") == expected_url
