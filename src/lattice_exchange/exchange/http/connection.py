"""One HTTP connection, with limits on the time and the size of a request's headers."""

import asyncio
from functools import cached_property

from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol

HEADER_TIMEOUT_SECONDS = 10.0
MAX_HEADER_BYTES = 64 * 2**10


class HttpConnection(HttpToolsProtocol):
    """Uvicorn times a connection out only between a response and the next byte that arrives."""

    _header_timer: asyncio.TimerHandle | None = None
    _header_byte_count = 0
    _was_authenticated = False

    @cached_property
    def closed(self) -> asyncio.Event:
        """Set once the connection has ended."""
        return asyncio.Event()

    @property
    def is_serving(self) -> bool:
        """Whether a request's headers have arrived, and its response is not complete."""
        return self.cycle is not None and not self.cycle.response_complete

    @property
    def is_authenticated(self) -> bool:
        """Whether any request on this connection had a valid API key."""
        return self._was_authenticated or (self.cycle is not None and "user" in self.cycle.scope)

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
