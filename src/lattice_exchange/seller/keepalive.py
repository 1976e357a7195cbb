"""Detects a gateway that has stopped, without mistaking a slow link for one.

A ping timeout would fail during a long upload, because the ping waits behind it. So any received
byte counts as a sign of life, and the gateway sends pongs while an upload is arriving.
"""

import asyncio

from websockets.asyncio.client import ClientConnection

PING_INTERVAL_SECONDS = 2.0
# Counting intervals instead of reading a clock ignores time in which this process was paused.
_MAX_SILENT_INTERVAL_COUNT = 3


class MonitoredConnection(ClientConnection):
    """A connection that aborts when it has received nothing for 6 to 8 seconds."""

    _silent_interval_count = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        """Start monitoring."""
        super().connection_made(transport)
        self.loop.call_later(PING_INTERVAL_SECONDS, self._check_silence)

    def data_received(self, data: bytes) -> None:
        """Note that the gateway is running."""
        self._silent_interval_count = 0
        super().data_received(data)

    def _check_silence(self) -> None:
        self._silent_interval_count += 1
        if self._silent_interval_count > _MAX_SILENT_INTERVAL_COUNT:
            self.transport.abort()
        elif not self.connection_lost_waiter.done():
            self.loop.call_later(PING_INTERVAL_SECONDS, self._check_silence)
