"""Starts the API's TLS handshakes at the pace of the event loop.

Clients answer a late response with new connections. If a loop served all of them, their handshakes
would delay the next responses further, and the overload would outlast its cause. Unlike the
gateway's queue, this one refuses nobody, because a browser or a script may not retry.
"""

import asyncio
import select
import socket
import time
from collections import OrderedDict

from lattice_exchange.exchange.gateway.token_bucket import TokenBucket

# A saturated loop starts handshakes at the higher of these rates, after one burst.
HANDSHAKES_PER_CPU_SECOND = 30
MIN_HANDSHAKES_PER_SECOND = 5
MAX_BURST_COUNT = 64
# Within one time slice, a thread that shares its core seems to have all of it.
_CPU_WINDOW_SECONDS = 2.0
_TIMER_SECONDS = 0.002
_MAX_TIMER_LAG_SECONDS = 0.002
# Only Linux reports a peer's FIN while its earlier data is unread.
_CLOSED_EVENTS = select.POLLHUP | select.POLLERR | getattr(select, "POLLRDHUP", 0)


class HandshakeQueue:
    """Beyond its token bucket, admits batches that double while a short timer fires on time.

    Peer addresses take turns, and a new address comes first. In one queue, another client's
    backlog would outlast the timeouts of the operator and of every health check.
    """

    def __init__(self) -> None:
        self._tokens = TokenBucket(MIN_HANDSHAKES_PER_SECOND, MAX_BURST_COUNT, _PacingClock())
        self._waiters: OrderedDict[str, dict[asyncio.Future[bool], socket.socket]] = OrderedDict()
        self._is_timer_pending = False

    async def wait_for_admission(
        self, client: socket.socket, peer_address: str, timeout_seconds: float
    ) -> bool:
        """Return True when the handshake may start, or False if the peer has disconnected.

        Raises:
            TimeoutError: `client` sent nothing for `timeout_seconds`.
        """
        async with asyncio.timeout(timeout_seconds):
            await _wait_until_readable(client)  # A silent connection must not delay the others.
        if not self._is_timer_pending:
            if _is_disconnected(client):
                return False
            if self._tokens.try_take_token():
                return True
            self._start_timer(batch_size=1)
        if peer_address not in self._waiters:
            self._waiters[peer_address] = {}
            self._waiters.move_to_end(peer_address, last=False)
        admission: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self._waiters[peer_address][admission] = client
        try:
            return await admission
        finally:
            self._remove_waiter(peer_address, admission)

    def _remove_waiter(self, peer_address: str, admission: asyncio.Future[bool]) -> None:
        if admission in (waiters := self._waiters.get(peer_address, {})):
            del waiters[admission]
            if not waiters:
                del self._waiters[peer_address]

    def _start_timer(self, batch_size: int) -> None:
        self._is_timer_pending = True
        deadline = time.monotonic() + _TIMER_SECONDS + _MAX_TIMER_LAG_SECONDS
        asyncio.get_running_loop().call_later(
            _TIMER_SECONDS, self._admit_batch, batch_size, deadline
        )

    def _admit_batch(self, batch_size: int, deadline: float) -> None:
        self._is_timer_pending = False
        free_count = batch_size if time.monotonic() < deadline else 0
        next_batch_size = min(2 * free_count, MAX_BURST_COUNT) or 1
        while self._waiters:
            peer_address, waiters = next(iter(self._waiters.items()))
            admission, client = next(iter(waiters.items()))
            if not admission.cancelled():
                if is_connected := not _is_disconnected(client):
                    free_count -= 1
                    if free_count < 0 and not self._tokens.try_take_token():
                        self._start_timer(next_batch_size)
                        return
                    self._waiters.move_to_end(peer_address)
                admission.set_result(is_connected)
            self._remove_waiter(peer_address, admission)


class _PacingClock:
    """Advances with the monotonic clock, or faster while the calling thread gets much CPU time."""

    def __init__(self) -> None:
        self._seconds = 0.0
        self._wall_time, self._cpu_time = time.monotonic(), time.thread_time()

    def __call__(self) -> float:
        wall_time, cpu_time = time.monotonic(), time.thread_time()
        cpu_token_count = (cpu_time - self._cpu_time) * HANDSHAKES_PER_CPU_SECOND
        wall_seconds = wall_time - self._wall_time
        seconds = self._seconds + max(wall_seconds, cpu_token_count / MIN_HANDSHAKES_PER_SECOND)
        if wall_seconds >= _CPU_WINDOW_SECONDS:
            self._seconds, self._wall_time, self._cpu_time = seconds, wall_time, cpu_time
        return seconds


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
