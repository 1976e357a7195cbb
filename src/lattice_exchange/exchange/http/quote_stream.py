"""Serves `POST /v1/quotes` over a WebSocket. Each request is admitted and authenticated alone."""

import asyncio
from contextlib import suppress
from http import HTTPStatus

import msgspec
from litestar.enums import ScopeType
from litestar.status_codes import WS_1008_POLICY_VIOLATION
from litestar.types import ASGIApp, Receive, Scope, Send

from lattice_exchange.exchange.http.buyer_routes import create_quote
from lattice_exchange.exchange.http.connection import STREAM_REQUESTS_KEY
from lattice_exchange.exchange.http.deadlines import enforce_caller_timeout
from lattice_exchange.exchange.http.endpoints import ApiCall
from lattice_exchange.exchange.http.requests import authorize_key, decode_json_body, get_api_key
from lattice_exchange.exchange.http.responses import (
    build_error_headers,
    convert_handler_error,
    describe_error,
)
from lattice_exchange.exchange.http.services import ApiServices
from lattice_exchange.protocol.api import TASK_NODE_HEADER, ErrorResponse
from lattice_exchange.protocol.api_quotes import QuoteRequest
from lattice_exchange.protocol.api_routes import CREATE_QUOTE
from lattice_exchange.protocol.errors import get_http_status
from lattice_exchange.protocol.quote_stream import QUOTE_STREAM_PATH, StreamRequest, StreamResponse
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.tracing.spans import set_request_attributes

# With this many unsent responses, the node stops reading a stream.
_MAX_REQUEST_COUNT = 1_024


def serve_quote_streams(app: ASGIApp, services: ApiServices) -> ASGIApp:
    """Return `app` with the WebSocket at `QUOTE_STREAM_PATH`, which only a buyer can open."""

    async def handle_connection(scope: Scope, receive: Receive, send: Send) -> None:
        if scope["type"] != ScopeType.WEBSOCKET:
            return await app(scope, receive, send)
        await receive()
        api_key = get_api_key(scope) or ""
        buyer_id = services.admission.find_buyer_id(api_key)
        if scope["path"] != QUOTE_STREAM_PATH or buyer_id is None:
            return await _close_stream(send, "forbidden")
        await send({"type": "websocket.accept", "subprotocol": None, "headers": []})
        stream = _QuoteStream(services, buyer_id, api_key, send)
        await stream.serve_requests(receive, scope["state"][STREAM_REQUESTS_KEY])

    return handle_connection


class _QuoteStream:
    def __init__(
        self,
        services: ApiServices,
        buyer_id: str,
        api_key: str,
        send: Send,
    ) -> None:
        self._services = services
        self._admission = services.admission
        self._buyer_id = buyer_id
        self._api_key = api_key
        self._send = send

    async def serve_requests(self, receive: Receive, tasks: dict[int, asyncio.Task[None]]) -> None:
        """Keep each running request in `tasks`, and cancel them all when the stream ends."""
        try:
            while (message := await receive())["type"] == "websocket.receive":
                content = message.get("text") or message.get("bytes") or b""
                request = msgspec.json.decode(content, type=StreamRequest)
                if request.body and request.request_id in tasks:
                    return await _close_stream(self._send, "request_id is in use")
                if request.body:
                    self._start_request(request, tasks)
                elif request.request_id in tasks:
                    tasks[request.request_id].cancel()
                if len(tasks) >= _MAX_REQUEST_COUNT:
                    await asyncio.wait(tasks.values(), return_when=asyncio.FIRST_COMPLETED)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            await _close_stream(self._send, "expected a JSON object with request_id and body")
        finally:
            for task in tasks.values():
                task.cancel()

    def _start_request(self, request: StreamRequest, tasks: dict[int, asyncio.Task[None]]) -> None:
        task = tasks[request.request_id] = asyncio.create_task(self._answer_request(request))
        task.add_done_callback(lambda _: tasks.pop(request.request_id))

    async def _answer_request(self, request: StreamRequest) -> None:
        status, retry_after = HTTPStatus.OK, ""
        body: SignedDocument | ErrorResponse
        headers: dict[str, str] = {}
        traces = self._services.traces
        with traces.trace_request(request.x_request_id, request.traceparent) as outcome:
            outcome.method, outcome.path_template = CREATE_QUOTE.method, CREATE_QUOTE.path
            set_request_attributes(party_id=self._buyer_id)
            try:
                async with enforce_caller_timeout(request.timeout_seconds):
                    body = await self._create_quote(request, headers)
            except Exception as exception:
                error = convert_handler_error(exception, QUOTE_STREAM_PATH)
                body, status = describe_error(error), get_http_status(error.code)
                retry_after = build_error_headers(error).get("Retry-After", "")
            outcome.status = status
        response = StreamResponse(
            request.request_id,
            status.value,
            msgspec.Raw(msgspec.json.encode(body)),
            self._admission.estimate_queue_seconds(self._buyer_id),
            retry_after,
            headers.get(TASK_NODE_HEADER, ""),
            outcome.request_id,
        )
        text = msgspec.json.encode(response).decode()
        with suppress(OSError):  # The client has disconnected.
            await self._send({"type": "websocket.send", "text": text, "bytes": None})

    async def _create_quote(
        self, request: StreamRequest, headers: dict[str, str]
    ) -> SignedDocument:
        data = decode_json_body(bytes(request.body), QuoteRequest)
        with self._admission.admit_valuation(self._buyer_id, data.task_id):
            identity = await authorize_key(
                self._api_key, self._services.directory, CREATE_QUOTE.access, accepts_cache=True
            )
            call = ApiCall(self._services, identity, headers, self._api_key)
            signed: SignedDocument = await create_quote.handler(call, data)
            return signed


async def _close_stream(send: Send, reason: str) -> None:
    await send({"type": "websocket.close", "code": WS_1008_POLICY_VIOLATION, "reason": reason})
