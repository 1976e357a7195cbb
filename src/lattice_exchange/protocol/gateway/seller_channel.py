"""Requests and replies in both directions over one websocket, for sellers and gateways."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable
from typing import Literal, Protocol, TypeVar

import msgspec
from websockets.exceptions import ConnectionClosed

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.message_types import Count, Message
from lattice_exchange.protocol.gateway.seller_messages import (
    PROTOCOL_VERSION,
    Refusal,
    RefusalCode,
    decode_message,
)

MAX_CONCURRENT_REQUESTS = 64

_MAX_REPLY_ATTEMPT_COUNT = 20
_REPLY_RETRY_SECONDS = 1.0

FrameKind = Literal["request", "reply", "notification"]
Handler = Callable[[Message], Awaitable[Message | None]]
ReplyT = TypeVar("ReplyT", bound=Message)


class Frame(msgspec.Struct, frozen=True):
    """The envelope of a message. A reply repeats the `request_id` of its request."""

    version: int
    kind: FrameKind
    request_id: Count
    body: msgspec.Raw


class RefusedError(Exception):
    """A refusal: a handler raises it to send one, and `send_request` on receiving one."""

    def __init__(self, code: RefusalCode, retry_after_seconds: float = 0.0) -> None:
        super().__init__(code, retry_after_seconds)
        self.code = code
        self.retry_after_seconds = retry_after_seconds

    def __str__(self) -> str:
        return str(self.code)


class Socket(Protocol):
    """The part of a websocket connection that a channel uses."""

    async def send(self, message: bytes, /) -> None:
        """Send one frame."""

    async def recv(self) -> str | bytes:
        """Return the next frame."""


class Requester(Protocol):
    """A path on which requests are answered."""

    async def send_request(
        self, message: Message, reply_type: type[ReplyT], *, timeout_seconds: float
    ) -> ReplyT:
        """Return the reply, or raise as `Channel.send_request` does."""


def encode_frame(
    kind: FrameKind, request_id: int, message: Message, version: int = PROTOCOL_VERSION
) -> bytes:
    """Return the bytes of one frame."""
    body = msgspec.Raw(msgspec.msgpack.encode(message))
    return msgspec.msgpack.encode(Frame(version, kind, request_id, body))


def decode_frame(data: str | bytes, version: int = PROTOCOL_VERSION) -> Frame:
    """Decode an untrusted envelope, leaving its body encoded.

    Raises:
        LatticeError: `data` is not a frame of `version`.
    """
    if isinstance(data, str):
        raise LatticeError(ErrorCode.INVALID_REQUEST, "expected a binary frame, got text")
    try:
        frame = msgspec.msgpack.decode(data, type=Frame)
    except (ValueError, msgspec.DecodeError, RecursionError) as error:
        raise LatticeError(ErrorCode.INVALID_REQUEST, f"invalid frame: {error}") from None
    if frame.version != version:
        raise LatticeError(
            ErrorCode.UNSUPPORTED_VERSION,
            f"expected protocol version {version}, got {frame.version}",
        )
    return frame


def require_reply(reply: Message, reply_type: type[ReplyT]) -> ReplyT:
    """Return `reply`. Raise `RefusedError` for a refusal, and `LatticeError` for another type."""
    if isinstance(reply, Refusal):
        raise RefusedError(reply.code, reply.retry_after_seconds)
    if not isinstance(reply, reply_type):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"expected a {reply_type.__name__} reply, got {type(reply).__name__}",
        )
    return reply


class Channel:
    """One end of a connection. `serve_requests` receives the replies to `send_request`.

    Args:
        throttle_frame: Awaited with the body's size of every frame but an expected reply, before
            it is decoded. While it waits, nothing is read, which slows the peer down.
    """

    def __init__(
        self,
        socket: Socket,
        *,
        decode: Callable[[msgspec.Raw], Message] = decode_message,
        max_concurrent_requests: int = MAX_CONCURRENT_REQUESTS,
        throttle_frame: Callable[[int], Awaitable[None]] | None = None,
        protocol_version: int = PROTOCOL_VERSION,
    ) -> None:
        self.protocol_version = protocol_version
        self._throttle_frame = throttle_frame
        self._socket = socket
        self._decode = decode
        self._max_concurrent_requests = max_concurrent_requests
        self._request_ids = itertools.count(1)
        self._replies: dict[int, asyncio.Future[Frame | None]] = {}
        self._handler_tasks: set[asyncio.Task[None]] = set()
        self._is_closed = False

    async def send_request(
        self, message: Message, reply_type: type[ReplyT], *, timeout_seconds: float
    ) -> ReplyT:
        """Send `message` and return its reply.

        Raises:
            RefusedError: The peer refused.
            LatticeError: The reply is malformed or is not a `reply_type`.
            ConnectionError: The connection closed. The request may have taken effect.
            TimeoutError: No reply came in `timeout_seconds`. The request may have taken effect.
        """
        request_id = next(self._request_ids)
        future = self._replies[request_id] = asyncio.get_running_loop().create_future()
        try:
            async with asyncio.timeout(timeout_seconds):
                await self.send_frame("request", request_id, message)
                frame = await future
        finally:
            del self._replies[request_id]
        if frame is None:
            raise ConnectionError("the connection closed before the reply")
        return require_reply(self._decode(frame.body), reply_type)

    def has_open_requests(self) -> bool:
        """Return whether either end is waiting for a reply."""
        return bool(self._replies or self._handler_tasks)

    async def send_notification(self, message: Message) -> None:
        """Send a message that has no reply."""
        await self.send_frame("notification", 0, message)

    async def send_frame(self, kind: FrameKind, request_id: int, message: Message) -> None:
        """Write one frame. Every outgoing message passes through this method."""
        if self._is_closed:
            raise ConnectionError("the connection is closed")
        try:
            await self._socket.send(encode_frame(kind, request_id, message, self.protocol_version))
        except ConnectionClosed:
            raise ConnectionError("the connection is closed") from None

    async def serve_requests(self, handler: Handler, on_error: Callable[[Exception], None]) -> None:
        """Dispatch incoming frames until the connection closes, then cancel running handlers.

        Args:
            handler: Called concurrently with each request or notification. It returns the reply
                (None for a notification) or raises `RefusedError`.
            on_error: Receives any other exception of `handler`. The peer gets `INTERNAL_ERROR`.

        Raises:
            LatticeError: The peer sent a malformed envelope.
        """
        try:
            while True:
                frame = decode_frame(await self._socket.recv(), self.protocol_version)
                await self._dispatch_frame(frame, handler, on_error)
        except ConnectionClosed:
            return
        finally:
            self._is_closed = True
            for future in self._replies.values():
                if not future.done():
                    future.set_result(None)
            for task in self._handler_tasks:
                task.cancel()

    async def _dispatch_frame(
        self, frame: Frame, handler: Handler, on_error: Callable[[Exception], None]
    ) -> None:
        future = self._replies.get(frame.request_id) if frame.kind == "reply" else None
        if future is not None and not future.done():
            future.set_result(frame)
            return
        if self._throttle_frame is not None:
            await self._throttle_frame(len(frame.body))
        if frame.kind == "reply":
            return
        if len(self._handler_tasks) >= self._max_concurrent_requests:
            await self._send_reply(
                frame, Refusal(RefusalCode.RATE_LIMITED, retry_after_seconds=1.0)
            )
        else:
            task = asyncio.create_task(self._handle_frame(frame, handler, on_error))
            self._handler_tasks.add(task)
            task.add_done_callback(self._handler_tasks.discard)

    async def _handle_frame(
        self, frame: Frame, handler: Handler, on_error: Callable[[Exception], None]
    ) -> None:
        try:
            message = self._decode(frame.body)
        except LatticeError:
            await self._send_reply(frame, Refusal(RefusalCode.INVALID_REQUEST))
            return
        try:
            reply = await handler(message) or Refusal(RefusalCode.INVALID_REQUEST)
        except RefusedError as error:
            reply = Refusal(error.code, error.retry_after_seconds)
        except Exception as error:
            on_error(error)
            reply = Refusal(RefusalCode.INTERNAL_ERROR)
        # A seller with a full disk cannot log, and so cannot send. The peer is still waiting.
        for attempt_index in range(_MAX_REPLY_ATTEMPT_COUNT):
            try:
                return await self._send_reply(frame, reply)
            except Exception as error:
                if attempt_index == 0:
                    on_error(error)
            await asyncio.sleep(_REPLY_RETRY_SECONDS)

    async def _send_reply(self, frame: Frame, reply: Message) -> None:
        if frame.kind != "request":
            return
        try:
            await self.send_frame("reply", frame.request_id, reply)
        except ConnectionError:
            return  # `serve_requests` reports the closure, and the peer repeats its request.
