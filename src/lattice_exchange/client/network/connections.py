"""The HTTPS connections to the exchange nodes. Each request here is a single attempt."""

import asyncio
import io
import math
import secrets
import socket
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Sequence
from contextlib import asynccontextmanager, nullcontext, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import aiohttp
from yarl import URL

from lattice_exchange.client.errors import InputError, classify_errors
from lattice_exchange.client.network.event_loop import get_loop_time
from lattice_exchange.client.network.messages import (
    Failure,
    Request,
    Response,
    decode_failure,
    find_body_failure,
)
from lattice_exchange.client.network.quote_stream import (
    QuoteStream,
    UnansweredStreamError,
    WebSocket,
)
from lattice_exchange.protocol.api import (
    ATTEMPT_HEADER,
    MESSAGEPACK_MEDIA_TYPE,
    TASK_NODE_HEADER,
    TIMEOUT_HEADER,
)
from lattice_exchange.protocol.api_routes import CREATE_QUOTE, GET_READINESS
from lattice_exchange.protocol.api_traces import REQUEST_ID_HEADER, TRACE_PARENT_HEADER
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.network.proxies import find_proxy_url
from lattice_exchange.protocol.quote_stream import MAX_STREAMED_BODY_BYTES, QUOTE_STREAM_PATH

CONNECT_TIMEOUT_SECONDS = 5.0
# Below the idle timeouts of the exchange and of common NAT gateways.
IDLE_TIMEOUT_SECONDS = 25.0
# Without a limit, every call opens another connection once a node's handshakes fall behind.
MAX_HANDSHAKE_COUNT = 8
# Twice a buyer's default quota of pending requests at one node. Further calls wait in the client.
MAX_REQUESTS_PER_NODE = 128
# After a node or a proxy has refused a quote stream, quotes use HTTP for this long.
_STREAM_RETRY_SECONDS = 30.0
_STREAM_CLOSE_TIMEOUT = aiohttp.ClientWSTimeout(ws_close=0.1)
# The kernel ends a connection whose peer has vanished. macOS names the first option TCP_KEEPALIVE.
_KEEPALIVE_OPTIONS = {"TCP_KEEPIDLE": 5, "TCP_KEEPALIVE": 5, "TCP_KEEPINTVL": 2, "TCP_KEEPCNT": 5}
PROBE_REQUEST = Request(GET_READINESS, GET_READINESS.path)
_UNSENT_ERRORS = (
    aiohttp.ClientConnectorError,
    aiohttp.ClientHttpProxyError,
    aiohttp.ConnectionTimeoutError,
)


class _UpgradeDroppedError(Exception):
    """A WebSocket or its upgrade got no response from an address that answers HTTP requests."""


class _SessionKey(NamedTuple):
    api_url: str
    is_probe: bool


class _NodeSession:
    """The pooled connections to one node. Each new connection adds one of the `request_slots`."""

    def __init__(self, tls_context: ssl.SSLContext) -> None:
        self.request_count = 0
        self.request_slots = asyncio.Semaphore(MAX_HANDSHAKE_COUNT)
        self._slot_count = MAX_HANDSHAKE_COUNT
        tracing = aiohttp.TraceConfig()
        tracing.on_connection_create_end.append(self._add_request_slot)
        tracing.on_request_chunk_sent.append(_report_progress)
        tracing.on_request_redirect.append(_refuse_redirect)
        self.http = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(
                ssl=tls_context,
                limit=0,
                keepalive_timeout=IDLE_TIMEOUT_SECONDS,
                socket_factory=_create_socket,
            ),
            timeout=aiohttp.ClientTimeout(connect=CONNECT_TIMEOUT_SECONDS),
            cookie_jar=aiohttp.DummyCookieJar(),
            trace_configs=[tracing],
        )

    async def _add_request_slot(self, *_trace_arguments: object) -> None:
        if self._slot_count < MAX_REQUESTS_PER_NODE:
            self._slot_count += 1
            self.request_slots.release()


class ConnectionPool:
    """Sends requests on the event loop that first uses it.

    Attributes:
        is_overload_suspected: Returns whether overload can explain a quote stream's silence.
    """

    def __init__(self, api_urls: Sequence[str], api_key: str, ca_file: str | Path | None) -> None:
        api_key = api_key.strip() if isinstance(api_key, str) else ""
        if not (api_key and api_key.isascii() and api_key.isprintable()):
            raise InputError(ErrorCode.INVALID_REQUEST, "api_key must be printable ASCII text")
        try:
            self._tls_context = ssl.create_default_context(cafile=ca_file)
        except OSError as error:
            raise InputError(ErrorCode.INVALID_FILE, f"ca_file {ca_file}: {error}") from None
        self.is_overload_suspected: Callable[[], bool] = lambda: False
        self._authorization = f"Bearer {api_key}"
        with classify_errors():
            self._proxy_urls = {api_url: find_proxy_url(api_url) for api_url in api_urls}
        # Probes have their own session. Behind a backlog, they would wait for a new connection.
        self._reusable_sessions: dict[_SessionKey, _NodeSession] = {}
        self._streams: dict[str, QuoteStream] = {}
        self._stream_retry_times = dict.fromkeys(api_urls, -math.inf)
        self._closing_tasks: set[asyncio.Task[None]] = set()

    async def send_request(
        self, api_url: str, request: Request, timeout_seconds: float, *, reuse_connection: bool
    ) -> Response | Failure:
        """Return the successful response, or else the failure."""
        key = _SessionKey(api_url, is_probe=request.route is GET_READINESS)

        def restart_timeout() -> None:
            if request.route.is_upload:
                request.upload_progress.record_chunk(get_loop_time())
                with suppress(RuntimeError):  # The attempt has ended.
                    timeout.reschedule(get_loop_time() + timeout_seconds)

        try:
            async with asyncio.timeout(timeout_seconds) as timeout:
                if result := await self._send_on_stream(api_url, request, timeout_seconds):
                    return result
                async with (
                    self._use_session(key, reuse_connection) as session,
                    nullcontext() if key.is_probe else session.request_slots,
                ):
                    fetch = partial(
                        self._fetch_response,
                        session.http,
                        api_url,
                        timeout_seconds=timeout_seconds,
                        report_progress=restart_timeout,
                    )
                    if request.route.may_apply_on_failure:
                        return await _send_change(fetch, request)
                    return await fetch(request)
        except aiohttp.ClientConnectorCertificateError as error:
            message = (
                f"cannot verify {api_url}; ca_file must be the market's root certificate: "
                f"{error.certificate_error}"
            )
            return Failure(ErrorCode.UNAVAILABLE, message, is_certificate_error=True)
        except (aiohttp.ClientError, OSError) as error:
            message = f"no response from {api_url}: {_describe_error(error, timeout_seconds)}"
            was_sent = not isinstance(error, _UNSENT_ERRORS)
            return Failure(ErrorCode.UNAVAILABLE, message, is_ambiguous=was_sent, is_silent=True)

    def discard_connections(self, api_url: str) -> None:
        """Reuse none of the present connections to `api_url`. Their requests continue."""
        if stream := self._streams.pop(api_url, None):
            self._start_closing(stream.close())
        for is_probe in (False, True):
            if session := self._reusable_sessions.pop(_SessionKey(api_url, is_probe), None):
                self._close_unused_session(session)

    async def close(self) -> None:
        """Close the idle connections now, and the others when their requests end."""
        for api_url in self._proxy_urls:
            self.discard_connections(api_url)
        await asyncio.gather(*self._closing_tasks)

    @asynccontextmanager
    async def _use_session(self, key: _SessionKey, is_shared: bool) -> AsyncIterator[_NodeSession]:
        session = self._reusable_sessions.get(key) if is_shared else None
        session = session or _NodeSession(self._tls_context)
        if is_shared:
            self._reusable_sessions[key] = session
        session.request_count += 1
        try:
            yield session
        finally:
            session.request_count -= 1
            if self._reusable_sessions.get(key) is not session:
                self._close_unused_session(session)

    def _close_unused_session(self, session: _NodeSession) -> None:
        if not session.request_count:
            self._start_closing(session.http.close())

    def _start_closing(self, closing: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(closing)
        self._closing_tasks.add(task)
        task.add_done_callback(self._closing_tasks.discard)

    async def _send_on_stream(
        self, api_url: str, request: Request, timeout_seconds: float
    ) -> Response | Failure | None:
        """Return None if `request` must use HTTP."""
        if request.route is not CREATE_QUOTE or get_loop_time() < self._stream_retry_times[api_url]:
            return None
        if not request.content or len(request.content) > MAX_STREAMED_BODY_BYTES:
            return None
        if api_url not in self._streams:
            connect = partial(self._open_websocket, api_url)
            self._streams[api_url] = QuoteStream(
                connect, IDLE_TIMEOUT_SECONDS, self.is_overload_suspected
            )
        try:
            response = await self._streams[api_url].request_quote(
                request.content,
                x_request_id=request.request_id,
                traceparent=request.trace_parent,
                timeout_seconds=max(timeout_seconds, 0.0),
            )
        except (aiohttp.WSServerHandshakeError, _UpgradeDroppedError):
            self._stream_retry_times[api_url] = get_loop_time() + _STREAM_RETRY_SECONDS
            return None
        return _build_result(
            api_url,
            response.status,
            bytes(response.body),
            response.retry_after,
            response.task_node,
        )

    @asynccontextmanager
    async def _open_websocket(self, api_url: str) -> AsyncIterator[WebSocket]:
        async with _NodeSession(self._tls_context).http as http:
            async with (
                self._detect_dropped_upgrade(api_url),
                asyncio.timeout(2 * CONNECT_TIMEOUT_SECONDS),
            ):
                websocket = await http.ws_connect(
                    api_url + QUOTE_STREAM_PATH,
                    headers={"Authorization": self._authorization},
                    proxy=self._proxy_urls[api_url],
                    timeout=_STREAM_CLOSE_TIMEOUT,
                    autoping=False,
                )
            try:
                async with websocket:
                    yield websocket
            except UnansweredStreamError:
                async with self._detect_dropped_upgrade(api_url):
                    raise

    @asynccontextmanager
    async def _detect_dropped_upgrade(self, api_url: str) -> AsyncIterator[None]:
        """A probe on a new connection tells a filtering proxy from a failed or overloaded node."""
        try:
            yield
        except _UNSENT_ERRORS:
            raise
        except (aiohttp.ClientConnectionError, OSError) as error:
            if isinstance(error, TimeoutError) and self.is_overload_suspected():
                raise
            result = await self.send_request(
                api_url, PROBE_REQUEST, CONNECT_TIMEOUT_SECONDS, reuse_connection=False
            )
            if isinstance(result, Response):
                raise _UpgradeDroppedError from None
            raise

    async def _fetch_response(
        self,
        http: aiohttp.ClientSession,
        api_url: str,
        request: Request,
        attempt_id: str | None = None,
        *,
        timeout_seconds: float,
        report_progress: Callable[[], None],
    ) -> Response | Failure:
        headers = {"Authorization": self._authorization, TIMEOUT_HEADER: f"{timeout_seconds:.3f}"}
        if request.request_id:
            headers[REQUEST_ID_HEADER] = request.request_id
        if request.trace_parent:
            headers[TRACE_PARENT_HEADER] = request.trace_parent
        if attempt_id is not None:
            headers[ATTEMPT_HEADER] = attempt_id
        body: bytes | io.BytesIO | None = request.content
        if request.content and request.route.is_upload:
            # aiohttp writes a stream in chunks, so that encrypting it does not block the loop.
            headers["Content-Type"], body = MESSAGEPACK_MEDIA_TYPE, io.BytesIO(request.content)
        elif request.content:
            headers["Content-Type"] = "application/json"
        async with http.request(
            request.route.method,
            URL(api_url + request.target, encoded=True),
            data=body,
            headers=headers,
            proxy=self._proxy_urls[api_url],
            allow_redirects=False,
            trace_request_ctx={"report_progress": report_progress},
        ) as response:
            content = await response.read()
        is_success = response.status // 100 == 2
        if is_success and (failure := find_body_failure(api_url, request.route, content)):
            return failure
        task_node_url = response.headers.get(TASK_NODE_HEADER, "")
        retry_after = response.headers.get("Retry-After", "")
        return _build_result(api_url, response.status, content, retry_after, task_node_url)


async def _send_change(
    fetch: Callable[..., Awaitable[Response | Failure]], request: Request
) -> Response | Failure:
    """Mark a refusal as foreign unless it repeats the attempt's ID."""
    attempt_id = secrets.token_hex(16)
    result = await fetch(request, attempt_id)
    if isinstance(result, Response) or result.is_foreign or result.attempt_id in (attempt_id, ""):
        return result
    return result if result.is_ambiguous else replace(result, is_foreign=True)


async def _report_progress(_session: object, context: Any, _chunk: object) -> None:
    if context.trace_request_ctx:
        context.trace_request_ctx["report_progress"]()


async def _refuse_redirect(
    _session: object, _context: object, redirect: aiohttp.TraceRequestRedirectParams
) -> None:
    """`ws_connect` has no `allow_redirects`, and would follow one even to a plain HTTP URL."""
    response = redirect.response
    response.close()
    raise aiohttp.WSServerHandshakeError(response.request_info, (), status=response.status)


def _build_result(
    api_url: str, status: int, content: bytes, retry_after: str, task_node_url: str
) -> Response | Failure:
    if status // 100 == 2:
        return Response(content, task_node_url)
    failure = decode_failure(api_url, status, content, retry_after)
    return replace(failure, task_node_url=task_node_url)


def _describe_error(error: Exception, timeout_seconds: float) -> str:
    """Omit the proxy's URL, which can hold a password."""
    if isinstance(error, aiohttp.ClientHttpProxyError):
        return f"the proxy answered HTTP {error.status}"
    return f"{type(error).__name__}: {str(error) or f'{timeout_seconds:.3g} s elapsed'}"


def _create_socket(address: aiohttp.AddrInfoType) -> socket.socket:
    connection = socket.socket(*address[:3])
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
    for name, value in _KEEPALIVE_OPTIONS.items():
        with suppress(AttributeError, OSError):  # The platform lacks the option.
            connection.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
    return connection
