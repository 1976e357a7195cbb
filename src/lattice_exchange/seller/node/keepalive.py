"""Detects a gateway that has stopped, without mistaking a slow link for one.

A ping timeout would fail when a link slows down during an upload, because the ping waits behind it.
So any received byte shows that the gateway runs, and the gateway sends pongs while bytes arrive.
"""

import asyncio
import random

from websockets.asyncio.client import ClientConnection
from websockets.protocol import State

_PING_INTERVAL_SECONDS = 2.0
# Counting intervals instead of reading a clock ignores time in which this process was paused.
_MAX_SILENT_INTERVAL_COUNT = 3
# A random phase keeps the nodes of one machine from waking up together.
_PHASE_SECONDS = random.uniform(0, _PING_INTERVAL_SECONDS)


def compute_tick_delay(interval_seconds: float) -> float:
    """Return the seconds until this process's next multiple of `interval_seconds`.

    Waking up is most of an idle node's CPU time, and timers on one grid share their wake-ups.
    """
    time_on_grid = asyncio.get_running_loop().time() + _PHASE_SECONDS
    return interval_seconds - time_on_grid % interval_seconds


class MonitoredConnection(ClientConnection):
    """A connection that sends pings, and aborts when it has received nothing for 6 to 8 seconds."""

    _silent_interval_count = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        """Start monitoring."""
        super().connection_made(transport)
        self._schedule_check()

    def data_received(self, data: bytes) -> None:
        """Note that the gateway is running."""
        self._silent_interval_count = 0
        super().data_received(data)

    def _schedule_check(self) -> None:
        self.loop.call_later(compute_tick_delay(_PING_INTERVAL_SECONDS), self._check_silence)

    def _check_silence(self) -> None:
        self._silent_interval_count += 1
        if self._silent_interval_count > _MAX_SILENT_INTERVAL_COUNT:
            self.transport.abort()
        elif not self.connection_lost_waiter.done():
            if self.state is State.OPEN:
                self.protocol.send_ping(b"")
                self.send_data()
            self._schedule_check()
