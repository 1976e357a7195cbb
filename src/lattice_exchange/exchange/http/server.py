"""The HTTPS server of a node's API and console."""

import asyncio
import socket
import ssl

import uvicorn
from litestar.types import ASGIApp, Receive, Scope, Send

from lattice_exchange.exchange.http.connection import HttpConnection, StreamConnection
from lattice_exchange.exchange.http.listener import LimitedListener
from lattice_exchange.exchange.http.requests import MAX_JSON_BODY_BYTES
from lattice_exchange.protocol.network.tls import TlsFiles, create_server_context

# Longer than the idle timeout of common clients, so that the client closes a connection first.
_KEEP_ALIVE_SECONDS = 120
_SHUTDOWN_TIMEOUT_SECONDS = 3
_ABORT_DELAY_SECONDS = _SHUTDOWN_TIMEOUT_SECONDS - 0.25
_BACKLOG = 2_048


class ApiServer(uvicorn.Server):
    """Uvicorn behind a `LimitedListener`, with TLS 1.3 only."""

    def __init__(
        self, app: ASGIApp, address: tuple[str, int], tls: TlsFiles, max_connection_count: int
    ) -> None:
        super().__init__(
            uvicorn.Config(
                self._run_app,
                interface="asgi3",
                lifespan="off",
                ws=StreamConnection,
                ws_max_size=MAX_JSON_BODY_BYTES,
                ws_per_message_deflate=False,
                log_level="warning",
                access_log=False,
                server_header=False,
                proxy_headers=False,
                timeout_keep_alive=_KEEP_ALIVE_SECONDS,
                timeout_graceful_shutdown=_SHUTDOWN_TIMEOUT_SECONDS,
            )
        )
        self._app = app
        self._address = address
        self._listener = LimitedListener(
            create_server_context(tls, ssl.CERT_NONE),
            lambda: HttpConnection(self.config, self.server_state),
            max_connection_count,
        )

    async def startup(self, sockets: list[socket.socket] | None = None) -> None:
        """Bind the address, and start accepting."""
        family = socket.AF_INET6 if ":" in self._address[0] else socket.AF_INET
        self.listening_socket = socket.create_server(self._address, family=family, backlog=_BACKLOG)
        self._accept_task = asyncio.create_task(
            self._listener.accept_connections(self.listening_socket)
        )
        await super().startup(sockets=[])

    async def main_loop(self) -> None:
        """Run until the exit is requested, and then stop accepting."""
        with self.listening_socket:
            try:
                await super().main_loop()
            finally:
                self._accept_task.cancel()
                await asyncio.wait([self._accept_task])

    async def shutdown(self, sockets: list[socket.socket] | None = None) -> None:
        """Close the connections of unfinished requests, which Uvicorn would answer with a 500."""
        timer = asyncio.get_running_loop().call_later(_ABORT_DELAY_SECONDS, self._abort_connections)
        try:
            await super().shutdown(sockets)
        finally:
            timer.cancel()

    async def _run_app(self, scope: Scope, receive: Receive, send: Send) -> None:
        """Uvicorn would log a traceback for each request that its own shutdown cancels."""
        try:
            await self._app(scope, receive, send)
        except asyncio.CancelledError:
            if not self.should_exit:
                raise

    def _abort_connections(self) -> None:
        for connection in list(self.server_state.connections):
            connection.transport.abort()
