"""The SDK's quote stream against a node's real server, behind a relay that can drop packets."""

import asyncio
import json
import ssl
from contextlib import asynccontextmanager, suppress
from types import SimpleNamespace

import pytest
import websockets

from lattice_exchange.client.network.connections import ConnectionPool
from lattice_exchange.client.network.messages import Request, Response
from lattice_exchange.exchange.http.connection import MAX_FRAGMENT_COUNT
from lattice_exchange.exchange.http.quote_stream import serve_quote_streams
from lattice_exchange.exchange.http.requests import MAX_JSON_BODY_BYTES
from lattice_exchange.exchange.http.server import ApiServer
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.parties.api_keys import hash_secret
from lattice_exchange.exchange.placement.admission import ValuationAdmission
from lattice_exchange.exchange.traces.recorder import TraceRecorder
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.protocol.api import Identity
from lattice_exchange.protocol.api_operator import Party, Quota
from lattice_exchange.protocol.api_routes import CREATE_QUOTE
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.network.certificates import CertificateAuthority
from lattice_exchange.protocol.quote_stream import QUOTE_STREAM_PATH
from lattice_exchange.protocol.signatures import SignedDocument
from testing.waiting import DEFAULT_TIMEOUT_SECONDS

pytestmark = pytest.mark.anyio

MAX_CONNECTION_COUNT = 16
MAX_PENDING_COUNT = Quota().pending_valuation_count


async def answer_over_http(_scope, receive, send):
    await receive()
    await send({"type": "http.response.start", "status": 200, "headers": []})
    await send({"type": "http.response.body", "body": b'"over HTTP"'})


class StreamingNode:
    """Answers each quote with its task ID. The task `held` waits until `is_released` is set."""

    def __init__(self, directory):
        self.parties = {"key": Party("b", "buyer", "b", "active", admitted_at=0.0)}
        self.cached_parties = dict(self.parties)
        self.is_released, self.events = asyncio.Event(), asyncio.Queue()
        self.connection_count = self.dropped_count = 0
        metrics = NodeMetrics()
        services = SimpleNamespace(
            config=SimpleNamespace(request_timeout_seconds=3_600),
            metrics=metrics,
            traces=TraceRecorder("node", directory / "requests", metrics, 1.0),
            workers=WorkerPool(1, 5.0, metrics),
            directory=self,
            valuations=self,
            owners=SimpleNamespace(get_api_url=lambda key: f"https://owner-of-{key[1]}"),
        )
        services.admission = ValuationAdmission(self, services.workers)
        authority = CertificateAuthority.load_or_create(directory)
        self.files = authority.issue_files(directory / "node", "exchange", "node")
        app = serve_quote_streams(answer_over_http, services)
        self.server = ApiServer(app, ("127.0.0.1", 0), self.files, MAX_CONNECTION_COUNT)

    def find_key_owner(self, api_key):
        return self.cached_parties.get(api_key)

    def get_quota(self, _buyer_id):
        return Quota()

    async def authenticate_key(self, api_key):
        if api_key not in self.parties:
            raise LatticeError(ErrorCode.UNAUTHENTICATED, "revoked")
        return Identity("buyer", "b")

    def require_cached_identity(self, _key_hash):
        return Identity("buyer", "b")

    async def authenticate_key_hash(self, key_hash):
        return await self.authenticate_key("key" if key_hash == hash_secret("key") else "")

    async def create_quote(self, _buyer_id, request):
        if request.task_id == "held":
            self.events.put_nowait("started")
            try:
                await self.is_released.wait()
            except asyncio.CancelledError:
                self.events.put_nowait("cancelled")
                raise
        return SignedDocument(request.task_id, b"", "")

    async def relay_connection(self, client_reader, client_writer):
        async def copy_bytes(reader, writer):
            with suppress(ConnectionError):
                while content := await reader.read(2**16):
                    if index >= self.dropped_count and not writer.is_closing():
                        writer.write(content)
            writer.close()

        index, self.connection_count = self.connection_count, self.connection_count + 1
        reader, writer = await asyncio.open_connection(*self.server.listening_socket.getsockname())
        await asyncio.gather(copy_bytes(client_reader, writer), copy_bytes(reader, client_writer))

    def start_quote(self, task_id):
        request = Request(
            CREATE_QUOTE, CREATE_QUOTE.path, json.dumps({"task_id": task_id}).encode()
        )
        return asyncio.create_task(
            self.pool.send_request(self.api_url, request, 3_600, reuse_connection=True)
        )

    def open_stream(self, api_key="key"):
        return websockets.connect(
            self.api_url.replace("https", "wss") + QUOTE_STREAM_PATH,
            ssl=ssl.create_default_context(cafile=self.files.ca_file),
            additional_headers={"Authorization": f"Bearer {api_key}"},
            proxy=None,
        )


@pytest.fixture
def anyio_backend():
    return "asyncio", {"use_uvloop": True}


@asynccontextmanager
async def run_node(directory):
    node = StreamingNode(directory)
    task = asyncio.create_task(node.server.serve())
    relay = await asyncio.start_server(node.relay_connection, "127.0.0.1", 0)
    node.api_url = f"https://127.0.0.1:{relay.sockets[0].getsockname()[1]}"
    node.pool = ConnectionPool([node.api_url], "key", node.files.ca_file)
    try:
        async with asyncio.timeout(DEFAULT_TIMEOUT_SECONDS):
            yield node
    finally:
        await node.pool.close()
        relay.close()
        node.server.should_exit = True
        await task


@pytest.fixture
def without_reconnections(monkeypatch):
    monkeypatch.setattr(
        "lattice_exchange.client.network.quote_stream.MIN_PONG_TIMEOUT_SECONDS", 3_600
    )


def get_task_id(response):
    return json.loads(response.content)["payload"]


@pytest.mark.usefixtures("without_reconnections")
async def test_concurrent_quotes_share_one_connection_and_none_waits_for_another(tmp_path):
    async with run_node(tmp_path) as node:
        held = node.start_quote("held")
        task_ids = [f"task-{index}" for index in range(50)]

        responses = await asyncio.gather(*map(node.start_quote, task_ids))
        node.is_released.set()

        assert list(map(get_task_id, [*responses, await held])) == [*task_ids, "held"]
        assert node.connection_count == 1
        assert responses[0].task_node_url == "https://owner-of-task-0"


@pytest.mark.usefixtures("without_reconnections")
async def test_each_request_is_validated_admitted_and_authenticated(tmp_path):
    async with run_node(tmp_path) as node:
        invalid = await node.start_quote(5)
        held = [node.start_quote("held") for _ in range(MAX_PENDING_COUNT)]
        excess = await node.start_quote("task")
        node.is_released.set()
        assert all(isinstance(response, Response) for response in await asyncio.gather(*held))
        node.parties.clear()
        revoked = await node.start_quote("task")

    assert (invalid.code, "task_id" in invalid.message) == ("invalid_request", True)
    assert (excess.code, excess.retry_after_seconds) == ("rate_limited", 1)
    assert (revoked.code, node.connection_count) == ("unauthenticated", 1)


@pytest.mark.usefixtures("without_reconnections")
async def test_cancelled_quote_is_abandoned_and_the_stream_continues(tmp_path):
    async with run_node(tmp_path) as node:
        held = node.start_quote("held")
        assert await node.events.get() == "started"

        held.cancel()

        assert await node.events.get() == "cancelled"
        assert (get_task_id(await node.start_quote("next")), node.connection_count) == ("next", 1)


async def test_quote_is_abandoned_at_its_timeout_although_its_caller_is_silent(tmp_path):
    async with run_node(tmp_path) as node, node.open_stream() as stream:
        request = {"request_id": 1, "body": {"task_id": "held"}, "timeout_seconds": 0.05}
        await stream.send(json.dumps(request))

        response = json.loads(await stream.recv())

        assert (response["status"], response["body"]["code"]) == (503, "unavailable")
        assert [node.events.get_nowait() for _ in range(2)] == ["started", "cancelled"]


async def test_requests_of_a_silently_dropped_stream_are_repeated_on_a_new_one(tmp_path):
    async with run_node(tmp_path) as node:
        held = node.start_quote("held")
        await node.events.get()
        node.dropped_count = node.connection_count
        node.is_released.set()

        responses = await asyncio.gather(held, node.start_quote("unsent"))

    assert list(map(get_task_id, responses)) == ["held", "unsent"]


async def test_quote_uses_http_if_the_stream_is_refused(tmp_path):
    async with run_node(tmp_path) as node:
        node.cached_parties.clear()
        with pytest.raises(websockets.InvalidStatus, match="403"):
            await node.open_stream()

        assert (await node.start_quote("task")).content == b'"over HTTP"'


@pytest.mark.parametrize(
    "message", ["", "[]", b"\xff", '{"request_id": -1}', '{"request_id": 1, "body": {}}']
)
async def test_invalid_message_closes_the_stream_and_abandons_its_requests(tmp_path, message):
    async with run_node(tmp_path) as node, node.open_stream() as stream:
        await stream.send(json.dumps({"request_id": 1, "body": {"task_id": "held"}}))
        await node.events.get()

        await stream.send(message)

        with pytest.raises(websockets.ConnectionClosedError, match="request_id"):
            await stream.recv()
        assert await node.events.get() == "cancelled"


@pytest.mark.usefixtures("without_reconnections")
async def test_idle_streams_are_evicted_at_the_limit_and_a_busy_one_is_not(tmp_path):
    async with run_node(tmp_path) as node:
        held = node.start_quote("held")
        await node.events.get()

        streams = [await node.open_stream() for _ in range(2 * MAX_CONNECTION_COUNT)]
        await asyncio.gather(*(x.wait_closed() for x in streams[:MAX_CONNECTION_COUNT]))
        node.is_released.set()

        assert get_task_id(await held) == "held"
        await asyncio.gather(*(stream.close() for stream in streams))


async def test_redirect_of_the_stream_is_not_followed(tmp_path, monkeypatch):
    paths = []

    async def redirect_streams(scope, receive, send):
        paths.append(scope["path"])
        if scope["type"] == "http":
            return await answer_over_http(scope, receive, send)
        headers = [(b"location", b"/elsewhere")]
        await send({"type": "websocket.http.response.start", "status": 307, "headers": headers})
        return await send({"type": "websocket.http.response.body", "body": b""})

    monkeypatch.setitem(globals(), "serve_quote_streams", lambda *_: redirect_streams)
    async with run_node(tmp_path) as node:
        assert (await node.start_quote("task")).content == b'"over HTTP"'

    assert paths == [QUOTE_STREAM_PATH, CREATE_QUOTE.path]


@pytest.mark.parametrize(
    "padding", [[""] * MAX_FRAGMENT_COUNT, [" " * MAX_JSON_BODY_BYTES]], ids=["fragments", "bytes"]
)
async def test_message_over_a_limit_closes_the_stream(tmp_path, padding):
    message = json.dumps({"request_id": 1, "body": {"task_id": "task"}})
    async with run_node(tmp_path) as node, node.open_stream() as stream:
        with suppress(websockets.ConnectionClosedError):
            await stream.send([message, *padding])

        with pytest.raises(websockets.ConnectionClosedError):
            await stream.recv()


async def test_no_pong_is_buffered_while_the_write_buffer_is_full(tmp_path):
    async with run_node(tmp_path) as node, node.open_stream() as stream:
        (connection,) = node.server.server_state.connections
        connection.pause_writing()
        pong = await stream.ping()
        await stream.send(json.dumps({"request_id": 1, "body": {"task_id": "held"}}))
        await node.events.get()
        connection.resume_writing()
        node.is_released.set()

        await stream.recv()

        assert not pong.done()
        await (await stream.ping())
