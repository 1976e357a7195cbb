"""The SDK and the commands behind a faulty HTTPS proxy on the loopback interface."""

import contextlib
import json
import ssl
import threading
from base64 import b64encode
from functools import partial
from hashlib import sha1
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import msgspec
import numpy as np
import pytest

from lattice_exchange import Client, LatticeError, OperatorClient, __version__
from lattice_exchange.cli import buyer, operator
from lattice_exchange.client import events
from lattice_exchange.client.network import quote_stream
from lattice_exchange.models.export import ExportedModel, encode_model
from lattice_exchange.protocol.api import ATTEMPT_HEADER
from lattice_exchange.protocol.api_payments import Delivery, Payment
from lattice_exchange.protocol.api_quotes import QuoteRequest
from lattice_exchange.protocol.api_routes import CREATE_QUOTE
from lattice_exchange.protocol.network.certificates import CertificateAuthority
from lattice_exchange.protocol.network.tls import create_server_context
from lattice_exchange.protocol.signatures import SignedDocument
from testing.cli import call_lattice

WEBSOCKET_GUID = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"
SIGNED_QUOTE = SignedDocument("{}", b"signature", "key")
PAYMENT = Payment(
    payment_id="p",
    quote_id="q",
    buyer_id="b",
    status="settled",
    amount_cents=5,
    lines=[],
    created_at=0.0,
)
MODEL_FILE = encode_model(ExportedModel(("a", "b"), ((np.ones((99, 2)), np.ones(2)),)))
REFUSAL = {"code": "insufficient_funds", "message": "text"}
NOT_FOUND = 404, {"code": "not_found", "message": "text"}
FORBIDDEN = 403, {"code": "forbidden", "message": "text"}
UNAUTHENTICATED = 401, {"code": "unauthenticated", "message": "text"}
FAULTS = {
    "timeout code": (504, {"code": "GatewayTimeout", "message": "text"}),
    "refusal code": (403, {"code": "Forbidden", "message": "text"}),
    "code with another status": (502, {"code": "insufficient_funds", "message": "text"}),
    "code and status of the exchange": (402, REFUSAL),
    "refusal of another attempt": (402, REFUSAL | {"attempt_id": "other"}),
    "firewall page": (403, b"<html>Blocked</html>"),
    "no route": (404, b"404 page not found"),
    "size limit": (413, b""),
    "rate limit": (429, b"<html>Slow down</html>"),
    "redirect": (302, b""),
    "maintenance page": (200, b"<html>Down for maintenance</html>"),
}


class ProxyHandler(BaseHTTPRequestHandler):
    """Sends `server.responses` in turn, and repeats the last. It tunnels no WebSocket."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if "Upgrade" in self.headers:
            return self.relay_handshake()
        status, content = 200, self.server.health
        if self.path not in ("/ready", "/health"):
            self.server.bodies.append(body)
            responses = self.server.responses
            status, content = responses.pop(0) if len(responses) > 1 else responses[0]
        if callable(content):
            content = content(self.headers[ATTEMPT_HEADER])
        content = content if isinstance(content, bytes) else msgspec.json.encode(content)
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    def do_POST(self):
        self.do_GET()

    def relay_handshake(self):
        digest = sha1((self.headers["Sec-WebSocket-Key"] + WEBSOCKET_GUID).encode()).digest()
        self.send_response(101)
        self.send_header("Upgrade", "websocket")
        self.send_header("Connection", "Upgrade")
        self.send_header("Sec-WebSocket-Accept", b64encode(digest).decode())
        self.end_headers()
        self.close_connection = True
        with contextlib.suppress(OSError):
            while self.server.is_silent and self.rfile.read(1):
                pass

    def log_message(self, *arguments):
        pass


@pytest.fixture
def proxy(tmp_path):
    authority = CertificateAuthority.load_or_create(tmp_path)
    files = authority.issue_files(tmp_path / "node", "exchange", "node")
    with (
        ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as server,
        contextlib.ExitStack() as clients,
    ):
        context = create_server_context(files, ssl.CERT_NONE)
        server.socket = context.wrap_socket(server.socket, server_side=True)
        server.health = {"node_id": "node", "version": __version__}
        server.bodies, url = [], f"https://127.0.0.1:{server.server_port}"
        server.connect_client = lambda client_type=Client, **options: clients.enter_context(
            client_type(url, api_key="key", ca_file=files.ca_file, **options)
        )
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("command", ["pay", "deposit", "withdraw"])
def test_answer_of_a_proxy_is_never_a_refusal(proxy, monkeypatch, command, fault):
    """The client cannot tell whether the proxy has forwarded the request."""
    client = proxy.connect_client(Client if command == "pay" else OperatorClient, retry_seconds=0)
    monkeypatch.setattr(client, "get_quote", lambda _: SIGNED_QUOTE, raising=False)
    for module in (buyer, operator):
        monkeypatch.setattr(module, "connect_client", lambda *_: client)
    proxy.responses = [FAULTS[fault]]
    arguments = ["operator", command, "b", "--amount-cents", 5]

    result = call_lattice(
        *(["buyer", "pay", "q"] if command == "pay" else arguments), "--idempotency-key", "key"
    )

    assert result.returncode == 4


@pytest.mark.parametrize("fault", FAULTS)
def test_payment_is_repeated_with_its_key_after_the_answer_of_a_proxy(proxy, fault):
    proxy.responses = [FAULTS[fault], (200, PAYMENT)]

    assert proxy.connect_client().settle_quote(SIGNED_QUOTE) == PAYMENT
    assert len({json.loads(body)["idempotency_key"] for body in proxy.bodies}) == 1


@pytest.mark.parametrize(("status", "code"), [(404, "not_found"), (400, "invalid_request")])
def test_common_code_after_a_timeout_leaves_the_payment_in_doubt(proxy, status, code):
    """A gateway that has lost its route may use the same code as the exchange."""
    proxy.responses = [FAULTS["timeout code"], (status, {"code": code, "message": "text"})]

    with pytest.raises(LatticeError, match="outcome_unknown"):
        proxy.connect_client().settle_quote(SIGNED_QUOTE)


@pytest.mark.parametrize("is_header_forwarded", [True, False])
def test_refusal_that_repeats_its_attempt_id_is_final(proxy, is_header_forwarded):
    proxy.responses = [(402, lambda x: REFUSAL | {"attempt_id": x if is_header_forwarded else ""})]

    with pytest.raises(LatticeError, match=r"^insufficient_funds"):
        proxy.connect_client().settle_quote(SIGNED_QUOTE)

    assert len(proxy.bodies) == 1


@pytest.mark.parametrize("refusal", [(402, REFUSAL), FORBIDDEN, UNAUTHENTICATED])
def test_repeated_refusal_without_the_attempt_id_leaves_a_transfer_in_doubt(proxy, refusal):
    proxy.responses = [refusal]
    client = proxy.connect_client(OperatorClient, retry_seconds=0)

    with pytest.raises(LatticeError) as error:
        client.record_withdrawal("b", 5, idempotency_key="key")

    assert error.value.code == "outcome_unknown"


def test_proxy_with_a_code_and_status_of_the_exchange_cannot_refuse(proxy):
    proxy.responses = [(403, {"code": "forbidden", "message": "blocked by the firewall"})]

    with pytest.raises(LatticeError) as error:
        proxy.connect_client(retry_seconds=0).settle_quote(SIGNED_QUOTE)

    assert error.value.code == "outcome_unknown"


@pytest.mark.parametrize(
    "content",
    [MODEL_FILE[:2_000], b"<html>Down</html>", MODEL_FILE.replace(b"\xf0?", b"\xf0@", 1)],
    ids=["truncated", "page", "damaged"],
)
def test_download_replaces_its_file_only_with_an_intact_model(proxy, tmp_path, content):
    gains = {"predicted_gain": 1.0, "deliverable_gain": 1.0, "priced_gain": 1.0}
    delivery = 200, Delivery(payment_id="p", status="delivered", **gains)
    (path := tmp_path / "model.npz").write_bytes(b"earlier model")

    proxy.responses = [delivery, (200, content)]
    with pytest.raises(LatticeError, match="unavailable"):
        proxy.connect_client(retry_seconds=0).download_model("p", path)
    assert path.read_bytes() == b"earlier model"

    proxy.responses = [delivery, (200, content), (200, MODEL_FILE)]
    proxy.connect_client().download_model("p", path)
    assert path.read_bytes() == MODEL_FILE


@pytest.mark.parametrize(
    "fault", [*(x for x in FAULTS.values() if x[0] not in (402, 413)), (200, {"status": "down"})]
)
def test_follower_survives_the_answer_of_a_proxy(proxy, monkeypatch, fault):
    monkeypatch.setattr(events, "POLL_INTERVAL_SECONDS", 0)
    build_page = partial(dict, next_cursor="c", has_more=False)
    event = {"cursor": "c", "kind": "funds.deposited", "created_at": 0}
    proxy.responses = [(200, build_page(items=[])), fault, (200, build_page(items=[event]))]

    assert next(proxy.connect_client(retry_seconds=0).iterate_events(follow=True)).cursor == "c"


@pytest.mark.parametrize("is_silent", [False, True])
def test_quote_uses_http_if_a_proxy_relays_only_the_handshake(proxy, monkeypatch, is_silent):
    monkeypatch.setattr(quote_stream, "MIN_PONG_TIMEOUT_SECONDS", 0.01)
    proxy.responses, proxy.is_silent = [(200, SIGNED_QUOTE)], is_silent

    transport = proxy.connect_client(retry_seconds=0, timeout_seconds=60)._transport

    assert transport.call_route(CREATE_QUOTE, QuoteRequest("task")) == SIGNED_QUOTE
