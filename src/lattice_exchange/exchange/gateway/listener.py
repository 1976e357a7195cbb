"""A TLS listener that accepts a connection only when the event loop has time for it.

A handshake and a greeting cost milliseconds. If thousands of sellers dial at once and the loop
accepts freely, it spends its time on connections that time out before they are greeted, and they
all dial again. Here the excess waits in the clients' SYN retransmissions, which cost nothing.
"""

import asyncio
import socket
import ssl
import time
from collections.abc import Callable
from contextlib import suppress

from lattice_exchange.exchange.keyed_tasks import KeyedTasks

_PROBE_SECONDS = 0.002
_MAX_PROBE_LAG_SECONDS = 0.002
# A node that is busy with other work still accepts at this interval.
_MAX_ACCEPT_INTERVAL_SECONDS = 0.05
# At that interval, a full queue drains well within a seller's open timeout.
_BACKLOG = 32
_HANDSHAKE_TIMEOUT_SECONDS = 10.0
_SHUTDOWN_TIMEOUT_SECONDS = 1.0


class PacedListener:
    """Has the part of the interface of `asyncio.Server` that the websockets library uses."""

    def __init__(
        self,
        address: tuple[str, int],
        context: ssl.SSLContext,
        create_protocol: Callable[[], asyncio.Protocol],
    ) -> None:
        family = socket.AF_INET6 if ":" in address[0] else socket.AF_INET
        self._socket = socket.create_server(address, family=family, backlog=_BACKLOG)
        self._socket.setblocking(False)
        self._context = context
        self._create_protocol = create_protocol
        self._handshakes: KeyedTasks[None] = KeyedTasks("TLS handshake")
        self._accept_task = asyncio.create_task(self._accept_connections())
        self.sockets = (self._socket,)
        self.get_loop = self._accept_task.get_loop

    def is_serving(self) -> bool:
        """Return whether `close` has not been called."""
        return not self._accept_task.cancelling()

    def close(self) -> None:
        """Stop accepting connections."""
        self._accept_task.cancel()

    async def wait_closed(self) -> None:
        """Release the port, and abort the unfinished handshakes."""
        await asyncio.wait([self._accept_task])
        self._socket.close()
        await self._handshakes.close()

    async def _accept_connections(self) -> None:
        while True:
            with suppress(OSError):  # The client has left, or no file descriptor is free.
                client, _ = await self.get_loop().sock_accept(self._socket)
                self._handshakes.start_task(client, self._run_handshake, client)
            await wait_for_idle_loop()

    async def _run_handshake(self, client: socket.socket) -> None:
        with suppress(OSError):
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        with suppress(OSError):
            await self.get_loop().connect_accepted_socket(
                self._create_protocol,
                client,
                ssl=self._context,
                ssl_handshake_timeout=_HANDSHAKE_TIMEOUT_SECONDS,
                ssl_shutdown_timeout=_SHUTDOWN_TIMEOUT_SECONDS,
            )


async def wait_for_idle_loop() -> None:
    """Return once a short timer has fired on time, or after `_MAX_ACCEPT_INTERVAL_SECONDS`."""
    deadline = time.monotonic() + _MAX_ACCEPT_INTERVAL_SECONDS
    while (started_at := time.monotonic()) < deadline:
        await asyncio.sleep(_PROBE_SECONDS)
        if time.monotonic() - started_at < _PROBE_SECONDS + _MAX_PROBE_LAG_SECONDS:
            return
