"""Starts TLS on an accepted connection only when the event loop has time for it.

A handshake and a greeting cost milliseconds. If thousands of sellers dial at once and the loop
serves them all, it spends its time on connections that time out before they are greeted, and they
all dial again. Here the excess is closed before its handshake, which costs almost nothing.
"""

import asyncio
import ssl
import time
from contextlib import suppress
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
        self._unauthenticated: dict[asyncio.Protocol, asyncio.Transport] = {}
        self._handshakes: KeyedTasks[None] = KeyedTasks("TLS handshake")

    def wrap_protocol(self, protocol: asyncio.Protocol) -> asyncio.Protocol:
        """Return a protocol for a TCP transport, which connects `protocol` after the handshake."""
        return _PendingConnection(self, protocol)

    def mark_authenticated(self, protocol: asyncio.Protocol) -> None:
        """Exempt the connection of `protocol` from `_MAX_UNAUTHENTICATED_COUNT`."""
        self._unauthenticated.pop(protocol, None)

    def queue_handshake(self, pending: "_PendingConnection", transport: asyncio.Transport) -> None:
        """Start TLS on `transport` in its turn, or abort it if the queue is full."""
        if self._queued_count >= _MAX_QUEUED_COUNT:
            transport.abort()
            return
        self._queued_count += 1
        transport.pause_reading()
        self._handshakes.start_task(pending, self._run_handshake, pending, transport)

    async def close(self) -> None:
        """Abort the unfinished handshakes."""
        await self._handshakes.close()

    async def _run_handshake(
        self, pending: "_PendingConnection", transport: asyncio.Transport
    ) -> None:
        # uvloop starts reading after `connection_made`, even if that method has paused it.
        transport.pause_reading()
        tls_transport = None
        try:
            with suppress(OSError):
                await self._wait_in_queue()
                self._track_unauthenticated(pending.protocol, transport)
                tls_transport = await asyncio.get_running_loop().start_tls(
                    transport,
                    pending,
                    self._context,
                    server_side=True,
                    ssl_handshake_timeout=_HANDSHAKE_TIMEOUT_SECONDS,
                    ssl_shutdown_timeout=_SHUTDOWN_TIMEOUT_SECONDS,
                )
        finally:
            if tls_transport is None or transport.is_closing():
                transport.abort()
            else:
                pending.connect_protocol(tls_transport)

    async def _wait_in_queue(self) -> None:
        try:
            async with asyncio.timeout(_MAX_QUEUE_SECONDS) as timeout, self._pacing_lock:
                timeout.reschedule(None)
                await wait_for_idle_loop()
        finally:
            self._queued_count -= 1

    def _track_unauthenticated(
        self, protocol: asyncio.Protocol, transport: asyncio.Transport
    ) -> None:
        """Evict the oldest connection at the limit, so that silent ones cannot exclude a seller."""
        self._unauthenticated[protocol] = transport
        if len(self._unauthenticated) > _MAX_UNAUTHENTICATED_COUNT:
            self._unauthenticated.pop(next(iter(self._unauthenticated))).abort()


class _PendingConnection(asyncio.Protocol):
    """Stands in for `protocol` until the handshake ends, and buffers data that arrives with it."""

    def __init__(self, acceptor: TlsAcceptor, protocol: asyncio.Protocol) -> None:
        self._acceptor = acceptor
        self.protocol = protocol
        self._early_data = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._acceptor.queue_handshake(self, cast(asyncio.Transport, transport))

    def data_received(self, data: bytes) -> None:
        self._early_data += data

    def connect_protocol(self, tls_transport: asyncio.Transport) -> None:
        tls_transport.set_protocol(self.protocol)
        self.protocol.connection_made(tls_transport)
        if self._early_data:
            self.protocol.data_received(self._early_data)


async def wait_for_idle_loop() -> None:
    """Return once a short timer has fired on time, or after `_MAX_HANDSHAKE_INTERVAL_SECONDS`."""
    deadline = time.monotonic() + _MAX_HANDSHAKE_INTERVAL_SECONDS
    while (started_at := time.monotonic()) < deadline:
        await asyncio.sleep(_PROBE_SECONDS)
        if time.monotonic() - started_at < _PROBE_SECONDS + _MAX_PROBE_LAG_SECONDS:
            return
