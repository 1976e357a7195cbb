"""Starts the API's TLS handshakes at the pace of the event loop.

Clients answer a late response with new connections. If a loop served all of them, their handshakes
would delay the next responses further, and the overload would outlast its cause. Unlike the
gateway's queue, this one refuses nobody, because a browser or a script may not retry.
"""

import asyncio
import select
import socket
import time
from collections import deque

from lattice_exchange.exchange.gateway.token_bucket import TokenBucket

# A saturated loop starts handshakes at this rate, after one burst.
MIN_HANDSHAKES_PER_SECOND = 5
MAX_BURST_COUNT = 64
_TIMER_SECONDS = 0.002
_MAX_TIMER_LAG_SECONDS = 0.002
# Only Linux reports a peer's FIN while its earlier data is unread.
_CLOSED_EVENTS = select.POLLHUP | select.POLLERR | getattr(select, "POLLRDHUP", 0)


class HandshakeQueue:
    """Beyond its token bucket, admits batches that double while a short timer fires on time."""

    def __init__(self) -> None:
        self._tokens = TokenBucket(MIN_HANDSHAKES_PER_SECOND, MAX_BURST_COUNT)
        self._waiters: deque[tuple[socket.socket, asyncio.Future[bool]]] = deque()

    async def wait_for_admission(self, client: socket.socket, timeout_seconds: float) -> bool:
        """Return True when the handshake may start, or False if the peer has disconnected.

        Raises:
            TimeoutError: `client` sent nothing for `timeout_seconds`.
        """
        async with asyncio.timeout(timeout_seconds):
            await _wait_until_readable(client)  # A silent connection must not delay the others.
        if not self._waiters:
            if _is_disconnected(client):
                return False
            if self._tokens.try_take_token():
                return True
            self._start_timer(batch_size=1)
        admission: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self._waiters.append((client, admission))
        return await admission

    def _start_timer(self, batch_size: int) -> None:
        deadline = time.monotonic() + _TIMER_SECONDS + _MAX_TIMER_LAG_SECONDS
        asyncio.get_running_loop().call_later(
            _TIMER_SECONDS, self._admit_batch, batch_size, deadline
        )

    def _admit_batch(self, batch_size: int, deadline: float) -> None:
        free_count = batch_size if time.monotonic() < deadline else 0
        next_batch_size = min(2 * free_count, MAX_BURST_COUNT) or 1
        while self._waiters:
            client, admission = self._waiters[0]
            if not admission.cancelled():
                is_connected = not _is_disconnected(client)
                free_count -= is_connected
                if is_connected and free_count < 0 and not self._tokens.try_take_token():
                    self._start_timer(next_batch_size)
                    return
                admission.set_result(is_connected)
            self._waiters.popleft()


async def _wait_until_readable(client: socket.socket) -> None:
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(client.fileno(), is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(client.fileno())


def _is_disconnected(client: socket.socket) -> bool:
    poller = select.poll()
    poller.register(client, _CLOSED_EVENTS)
    return bool(poller.poll(0))
