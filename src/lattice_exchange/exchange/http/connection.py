"""One HTTP connection, with limits on the time and the size of a request's headers."""

import asyncio
from typing import cast

from uvicorn.config import Config
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol
from uvicorn.protocols.websockets.websockets_sansio_impl import WebSocketsSansIOProtocol
from uvicorn.server import ServerState
from websockets.frames import Frame

from lattice_exchange.protocol.api import Identity

HEADER_TIMEOUT_SECONDS = 10.0
MAX_HEADER_BYTES = 64 * 2**10
MAX_FRAGMENT_COUNT = 1_024
# In a scope's state, the tasks of the requests that the connection's WebSocket is serving.
STREAM_REQUESTS_KEY = "stream_requests"
_CLOSED_EVENT_KEY = "connection_closed"


class HttpConnection(HttpToolsProtocol):
    """Uvicorn times a connection out only between a response and the next byte that arrives.

    Attributes:
        closed: Set once the connection has ended, also after an upgrade to a WebSocket.
    """

    def __init__(self, config: Config, server_state: ServerState) -> None:
        self.closed = asyncio.Event()
        self._stream_requests: dict[int, asyncio.Task[None]] = {}
        state = {STREAM_REQUESTS_KEY: self._stream_requests, _CLOSED_EVENT_KEY: self.closed}
        super().__init__(config, server_state, state)
        self._header_timer: asyncio.TimerHandle | None = None
        self._header_byte_count = 0
        self._was_authenticated = False

    @property
    def is_serving(self) -> bool:
        """Whether a request has begun to arrive, and its response is not complete."""
        has_http_request = self.cycle is not None and not self.cycle.response_complete
        return has_http_request or bool(self._stream_requests)

    @property
    def is_authenticated(self) -> bool:
        """Whether any request on this connection had a valid API key."""
        return self._was_authenticated or (self.cycle is not None and "user" in self.cycle.scope)

    @property
    def identity(self) -> Identity | None:
        """The party that sent the latest HTTP request, if it is authenticated."""
        caller = cast(Identity | None, self.cycle and self.cycle.scope.get("user"))
        return caller and caller.owner

    def handle_websocket_upgrade(self) -> None:
        self._was_authenticated = True  # The application closes a WebSocket without a valid key.
        super().handle_websocket_upgrade()

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        self._start_header_timer()

    def connection_lost(self, exc: Exception | None) -> None:
        self._stop_header_timer()
        self.closed.set()
        super().connection_lost(exc)

    def data_received(self, data: bytes | memoryview) -> None:
        is_body = self.cycle is not None and self.cycle.scope is self.scope
        if not self.is_serving:
            self._start_header_timer()
        self._header_byte_count += 0 if is_body else len(data)
        super().data_received(data)
        if self._header_byte_count > MAX_HEADER_BYTES:
            self.transport.abort()

    def on_headers_complete(self) -> None:
        self._was_authenticated = self.is_authenticated
        self._header_byte_count = 0
        self._stop_header_timer()
        super().on_headers_complete()

    def _start_header_timer(self) -> None:
        if self._header_timer is None:
            self._header_timer = self.loop.call_later(HEADER_TIMEOUT_SECONDS, self.transport.abort)

    def _stop_header_timer(self) -> None:
        if self._header_timer is not None:
            self._header_timer.cancel()
            self._header_timer = None


class StreamConnection(WebSocketsSansIOProtocol):
    """An `HttpConnection` after its upgrade to a WebSocket."""

    def handle_ping(self) -> None:
        """Uvicorn would buffer any number of pongs for a client that does not read."""
        if self.writable.is_set():
            super().handle_ping()
        else:
            self.conn.data_to_send()

    def handle_cont(self, event: Frame) -> None:
        """Empty fragments use memory, but do not count towards the size limit of a message."""
        if len(self.frames) < MAX_FRAGMENT_COUNT:
            super().handle_cont(event)
        else:
            self.transport.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self.app_state[_CLOSED_EVENT_KEY].set()
        super().connection_lost(exc)
