"""One WebSocket to a node for all of a client's quotes.

Over HTTP/1.1 each concurrent quote needs a connection, so a node that falls behind gets a wave of
TLS handshakes too. A stream also tells a dead connection from a slow quote: it pings after a short
silence, and without an answer it repeats its requests on a new connection.
"""

import asyncio
import itertools
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager, suppress
from typing import Any

import aiohttp
import msgspec

from lattice_exchange.client.network.event_loop import get_loop_time
from lattice_exchange.protocol.quote_stream import StreamRequest, StreamResponse

PING_DELAY_SECONDS = 0.25
MIN_PONG_TIMEOUT_SECONDS = 0.75
# While all nodes are late, a new connection would only make its node discard and repeat the work.
_OVERLOAD_PONG_TIMEOUT_SECONDS = 30.0
# A busy node may be late on one new connection.
_MAX_UNANSWERED_CONNECTION_COUNT = 3

WebSocket = aiohttp.ClientWebSocketResponse


class UnansweredStreamError(aiohttp.ClientConnectionError):
    """No message followed the handshake, as if a proxy relays it but tunnels nothing."""


class QuoteStream:
    """Calls `connect` when it has requests, and disconnects after `idle_timeout_seconds`."""

    def __init__(
        self,
        connect: Callable[[], AbstractAsyncContextManager[WebSocket]],
        idle_timeout_seconds: float,
        is_overload_suspected: Callable[[], bool],
    ) -> None:
        self._is_overload_suspected = is_overload_suspected
        self._connect = connect
        self._idle_timeout_seconds = idle_timeout_seconds
        self._request_ids = itertools.count()
        self._pending: dict[int, tuple[StreamRequest, asyncio.Future[StreamResponse]]] = {}
        self._send_queue: asyncio.Queue[StreamRequest] = asyncio.Queue()
        self._has_new_request = asyncio.Event()
        self._received_count = 0
        self._task: asyncio.Task[None] | None = None

    async def request_quote(self, body: bytes, **headers: Any) -> StreamResponse:
        """Return the node's response, or raise what aiohttp has raised.

        `headers` are the optional fields of `StreamRequest`.
        """
        request_id = next(self._request_ids)
        request = StreamRequest(request_id, msgspec.Raw(body), **headers)
        response: asyncio.Future[StreamResponse] = asyncio.get_running_loop().create_future()
        self._pending[request_id] = request, response
        self._send_queue.put_nowait(request)
        self._has_new_request.set()
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._run_connections())
        try:
            return await response
        finally:
            if self._pending.pop(request_id, None):
                self._send_queue.put_nowait(StreamRequest(request_id))

    async def close(self) -> None:
        """Disconnect now, or else when the last request has ended."""
        self._idle_timeout_seconds = 0.0
        if self._task is not None and not self._pending:
            self._task.cancel()
            await asyncio.wait([self._task])

    async def _run_connections(self) -> None:
        pong_timeout_seconds, unanswered_count = MIN_PONG_TIMEOUT_SECONDS, 0
        try:
            while self._pending:
                started_at, received_count = get_loop_time(), self._received_count
                async with self._connect() as websocket:
                    # The handshakes take several round trips, and a ping only one.
                    timeout_seconds = pong_timeout_seconds + get_loop_time() - started_at
                    try:
                        await self._run_connection(websocket, timeout_seconds)
                    except aiohttp.ClientConnectionError as error:
                        if self._received_count > received_count:
                            raise
                        raise UnansweredStreamError(str(error)) from error
                    is_silent = bool(self._pending) and self._received_count == received_count
                    unanswered_count = unanswered_count + 1 if is_silent else 0
                    if unanswered_count == _MAX_UNANSWERED_CONNECTION_COUNT:
                        raise UnansweredStreamError("the quote stream answers no ping")
                pong_timeout_seconds *= 2
        except Exception as error:
            while self._pending:
                if not (response := self._pending.popitem()[1][1]).done():
                    response.set_exception(error)

    async def _run_connection(self, websocket: WebSocket, pong_timeout_seconds: float) -> None:
        self._send_queue = asyncio.Queue()
        for request, _ in self._pending.values():
            self._send_queue.put_nowait(request)
        tasks = [
            asyncio.create_task(self._send_requests(websocket)),
            asyncio.create_task(self._receive_responses(websocket)),
            asyncio.create_task(self._wait_until_idle_or_dead(websocket, pong_timeout_seconds)),
        ]
        try:
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            done.pop().result()
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def _send_requests(self, websocket: WebSocket) -> None:
        while True:
            message = msgspec.json.encode(await self._send_queue.get())
            await websocket.send_frame(message, aiohttp.WSMsgType.TEXT)

    async def _receive_responses(self, websocket: WebSocket) -> None:
        async for message in websocket:
            self._received_count += message.type is not aiohttp.WSMsgType.ERROR
            if message.type is aiohttp.WSMsgType.PING:
                await websocket.pong(message.data)
            elif message.type is aiohttp.WSMsgType.TEXT:
                self._deliver_response(message.data)
        if self._pending:
            raise aiohttp.ServerDisconnectedError

    def _deliver_response(self, message: str) -> None:
        try:
            response = msgspec.json.decode(message, type=StreamResponse)
        except msgspec.DecodeError as error:
            raise aiohttp.ClientPayloadError(f"invalid stream message: {error}") from None
        if (entry := self._pending.pop(response.request_id, None)) and not entry[1].done():
            entry[1].set_result(response)

    async def _wait_until_idle_or_dead(
        self, websocket: WebSocket, pong_timeout_seconds: float
    ) -> None:
        while self._pending or await self._wait_for_request():
            received_count = self._received_count
            await asyncio.sleep(PING_DELAY_SECONDS)
            if self._received_count == received_count:
                await websocket.ping()
                deadline = get_loop_time() + _OVERLOAD_PONG_TIMEOUT_SECONDS
                await asyncio.sleep(pong_timeout_seconds)
                has_other_cause = not self._is_overload_suspected()
                while self._received_count == received_count:
                    if has_other_cause or get_loop_time() >= deadline:
                        return
                    # After the overload, the node has one more timeout in which to answer.
                    has_other_cause = not self._is_overload_suspected()
                    await asyncio.sleep(pong_timeout_seconds)

    async def _wait_for_request(self) -> bool:
        self._has_new_request.clear()
        with suppress(TimeoutError):
            async with asyncio.timeout(self._idle_timeout_seconds):
                await self._has_new_request.wait()
        return self._has_new_request.is_set()
