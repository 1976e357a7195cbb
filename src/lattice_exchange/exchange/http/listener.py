"""Accepts the API's connections, and keeps their number within a limit.

At the limit, a new connection evicts the oldest unauthenticated one, or else an idle one, or else
one of a party that holds more than its share. Refusing it instead would lock every client out.
"""

import asyncio
import resource
import socket
import ssl
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack, suppress

from lattice_exchange.exchange.http.connection import HEADER_TIMEOUT_SECONDS, HttpConnection
from lattice_exchange.exchange.http.handshake_queue import HandshakeQueue

_ACCEPT_BATCH_SIZE = 32
_ACCEPT_RETRY_SECONDS = 0.1
# Each eviction sorts all connections, so it frees this share of the limit at once.
_EVICTED_SHARE = 1 / 16
# A party's running requests are safe from eviction up to this share of the limit.
_PROTECTED_PARTY_SHARE = 1 / 8


class LimitedListener:
    """Counts a connection from before its TLS handshake."""

    def __init__(
        self,
        tls_context: ssl.SSLContext,
        create_connection: Callable[[], HttpConnection],
        max_connection_count: int,
    ) -> None:
        self._tls_context = tls_context
        self._create_connection = create_connection
        # The other half of the file descriptors is for sellers, the store and cache files.
        descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._max_connection_count = min(max_connection_count, descriptor_limit // 2)
        self._tasks: dict[HttpConnection, asyncio.Task[None]] = {}
        self._handshake_queue = HandshakeQueue()

    async def accept_connections(self, listening_socket: socket.socket) -> None:
        """Accept until cancelled. The accepted connections stay open."""
        listening_socket.setblocking(False)
        while True:
            try:
                client, address = await asyncio.get_running_loop().sock_accept(listening_socket)
                self._add_connection(client, address[0])
                for _ in range(_ACCEPT_BATCH_SIZE):
                    client, address = listening_socket.accept()
                    self._add_connection(client, address[0])
            except (BlockingIOError, ConnectionAbortedError):
                await asyncio.sleep(0)
            except OSError:  # No file descriptor is free.
                self._evict_connections()
                await asyncio.sleep(_ACCEPT_RETRY_SECONDS)

    def _add_connection(self, client: socket.socket, peer_address: str) -> None:
        if len(self._tasks) >= self._max_connection_count:
            self._evict_connections()
        if len(self._tasks) >= self._max_connection_count:
            client.close()
            return
        connection = self._create_connection()
        self._tasks[connection] = asyncio.create_task(
            self._run_connection(connection, client, peer_address)
        )

    def _evict_connections(self) -> None:
        candidates = [x for x in self._tasks if not (x.is_authenticated and x.is_serving)]
        candidates.sort(key=lambda connection: (connection.is_authenticated, connection.is_serving))
        candidates = candidates or self._list_excess_connections()
        for connection in candidates[: 1 + int(_EVICTED_SHARE * self._max_connection_count)]:
            # Deferred: a task that is cancelled before its start would not close its socket.
            asyncio.get_running_loop().call_soon(self._tasks.pop(connection).cancel)

    def _list_excess_connections(self) -> list[HttpConnection]:
        """Return the connections of each buyer or seller beyond its protected share."""
        counts: Counter[str] = Counter()
        excess_connections = []
        for connection in self._tasks:
            if (identity := connection.identity) and identity.role != "operator":
                counts[identity.party_id] += 1
                if counts[identity.party_id] > _PROTECTED_PARTY_SHARE * self._max_connection_count:
                    excess_connections.append(connection)
        return excess_connections

    async def _run_connection(
        self, connection: HttpConnection, client: socket.socket, peer_address: str
    ) -> None:
        with suppress(OSError):
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        try:
            with suppress(OSError), ExitStack() as ownership:
                ownership.enter_context(client)
                if not await self._handshake_queue.wait_for_admission(
                    client, peer_address, HEADER_TIMEOUT_SECONDS
                ):
                    return
                ownership.pop_all()  # The transport closes the socket, also after a failure.
                await asyncio.get_running_loop().connect_accepted_socket(
                    lambda: connection,
                    client,
                    ssl=self._tls_context,
                    ssl_handshake_timeout=HEADER_TIMEOUT_SECONDS,
                )
                await connection.closed.wait()
        finally:
            self._tasks.pop(connection, None)
            if connection.transport is not None and not connection.closed.is_set():
                connection.transport.abort()
