"""Starts TLS on an accepted connection only when the event loop has time for it.

A handshake and a greeting cost milliseconds. If thousands of sellers dial at once and the loop
serves them all, it spends its time on connections that time out before they are greeted, and they
all dial again. Here the excess is closed before its handshake, which costs almost nothing.
"""

import asyncio
import socket
import ssl
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from typing import cast

from lattice_exchange.exchange.keyed_tasks import KeyedTasks

_PROBE_SECONDS = 0.002
_MAX_PROBE_LAG_SECONDS = 0.002
# A node that is busy with other work still starts handshakes at this interval.
_MAX_HANDSHAKE_INTERVAL_SECONDS = 0.05
# Half of a seller's open timeout, so that a handshake that starts can also finish.
_MAX_QUEUE_SECONDS = 2.5
_MAX_QUEUED_COUNT = 1_024
_MAX_UNAUTHENTICATED_COUNT = 512
_HANDSHAKE_TIMEOUT_SECONDS = 10.0
_SHUTDOWN_TIMEOUT_SECONDS = 1.0


class TlsAcceptor:
    """Paces the handshakes of a plain TCP listener, and bounds its unauthenticated connections."""

    def __init__(self, context: ssl.SSLContext) -> None:
        self._context = context
        self._pacing_lock = asyncio.Lock()
        self._queued_count = 0
        self._unauthenticated: dict[asyncio.Protocol, socket.socket] = {}
        self._handshakes: KeyedTasks[None] = KeyedTasks("TLS handshake")

    def wrap_protocol(self, protocol: asyncio.Protocol) -> asyncio.Protocol:
        """Return a protocol for a TCP transport, which connects `protocol` after the handshake."""
        return _SocketHandoff(partial(self._queue_handshake, protocol))

    def mark_authenticated(self, protocol: asyncio.Protocol) -> None:
        """Exempt the connection of `protocol` from `_MAX_UNAUTHENTICATED_COUNT`."""
        self._unauthenticated.pop(protocol, None)

    async def close(self) -> None:
        """Abort the unfinished handshakes."""
        await self._handshakes.close()

    def _queue_handshake(self, protocol: asyncio.Protocol, client: socket.socket) -> None:
        if self._queued_count >= _MAX_QUEUED_COUNT:
            client.close()
            return
        self._queued_count += 1
        self._handshakes.start_task(protocol, self._run_handshake, protocol, client)

    async def _run_handshake(self, protocol: asyncio.Protocol, client: socket.socket) -> None:
        with suppress(OSError), ExitStack() as ownership:
            ownership.enter_context(client)
            await self._wait_in_queue()
            self._track_unauthenticated(protocol, client)
            ownership.pop_all()  # The transport closes the socket, also after a failed handshake.
            await asyncio.get_running_loop().connect_accepted_socket(
                lambda: protocol,
                client,
                ssl=self._context,
                ssl_handshake_timeout=_HANDSHAKE_TIMEOUT_SECONDS,
                ssl_shutdown_timeout=_SHUTDOWN_TIMEOUT_SECONDS,
            )

    async def _wait_in_queue(self) -> None:
        try:
            async with asyncio.timeout(_MAX_QUEUE_SECONDS) as timeout, self._pacing_lock:
                timeout.reschedule(None)
                await wait_for_idle_loop()
        finally:
            self._queued_count -= 1

    def _track_unauthenticated(self, protocol: asyncio.Protocol, client: socket.socket) -> None:
        """Evict the oldest connection at the limit, so that silent ones cannot exclude a seller."""
        self._unauthenticated[protocol] = client
        if len(self._unauthenticated) > _MAX_UNAUTHENTICATED_COUNT:
            oldest = self._unauthenticated.pop(next(iter(self._unauthenticated)))
            with suppress(OSError):  # It may be closed already.
                oldest.shutdown(socket.SHUT_RDWR)


class _SocketHandoff(asyncio.Protocol):
    """Takes an accepted socket from its transport before any byte is read.

    Pausing the transport is not enough: uvloop starts reading after `connection_made` regardless.
    """

    def __init__(self, accept_socket: Callable[[socket.socket], None]) -> None:
        self._accept_socket = accept_socket

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        with suppress(OSError):  # No file descriptor is free.
            self._accept_socket(transport.get_extra_info("socket").dup())
        cast(asyncio.Transport, transport).abort()


async def wait_for_idle_loop() -> None:
    """Return once a short timer has fired on time, or after `_MAX_HANDSHAKE_INTERVAL_SECONDS`."""
    deadline = time.monotonic() + _MAX_HANDSHAKE_INTERVAL_SECONDS
    while (started_at := time.monotonic()) < deadline:
        await asyncio.sleep(_PROBE_SECONDS)
        if time.monotonic() - started_at < _PROBE_SECONDS + _MAX_PROBE_LAG_SECONDS:
            return
