"""Bounds the driver's TCP and TLS handshakes, for which it has no option.

PyMongo leaves the TLS handshake at asyncio's timeout of 60 s, whatever the operation's deadline,
and does not interrupt it when the server's heartbeat fails. A paused server still accepts TCP
connections, so the operation would wait for it long after another primary was elected.
"""

import asyncio
from typing import Any

from pymongo import monitoring
from pymongo.asynchronous import pool
from pymongo.pool_options import PoolOptions

_FUNCTION_NAME = "_configured_protocol_interface"
# The function is private. If a release renames it, this import fails.
_open_connection = getattr(pool, _FUNCTION_NAME)
# The event loop and server address of each operation's handshake in progress.
_handshakes: dict[asyncio.Timeout, tuple[asyncio.AbstractEventLoop, object]] = {}


class HandshakeInterrupter(monitoring.ServerHeartbeatListener):
    """Ends the handshakes with a server whose heartbeat has failed. The driver then retries."""

    def started(self, event: monitoring.ServerHeartbeatStartedEvent) -> None:
        """Ignore the event."""

    def succeeded(self, event: monitoring.ServerHeartbeatSucceededEvent) -> None:
        """Ignore the event."""

    def failed(self, event: monitoring.ServerHeartbeatFailedEvent) -> None:
        """Expire the timeouts of the handshakes with the server of `event`."""
        loop = asyncio.get_running_loop()
        for timeout, target in _handshakes.copy().items():
            if target == (loop, event.connection_id) and not timeout.expired():
                timeout.reschedule(loop.time())


def install_handshake_timeout() -> None:
    """Apply `connectTimeoutMS` to the handshakes of every asynchronous client in this process."""
    setattr(pool, _FUNCTION_NAME, _open_connection_with_timeout)


async def _open_connection_with_timeout(
    address: object, options: PoolOptions, *arguments: Any
) -> Any:
    async with asyncio.timeout(options.connect_timeout) as timeout:
        # Only a monitor's pool lacks `pause_enabled`. Its error names the cause of a failure, such
        # as a foreign certificate, which another client's heartbeat must not turn into a timeout.
        if options.pause_enabled:
            _handshakes[timeout] = (asyncio.get_running_loop(), address)
        try:
            return await _open_connection(address, options, *arguments)
        finally:
            _handshakes.pop(timeout, None)
