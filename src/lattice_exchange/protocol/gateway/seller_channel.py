"""Requests and replies in both directions over one websocket, for sellers and gateways."""

import asyncio
import itertools
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Literal, Protocol, TypeVar

import msgspec
from websockets.exceptions import ConnectionClosed

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.message_types import Count, Message
from lattice_exchange.protocol.gateway.pieces import (
    WINDOW_PIECE_COUNT,
    Piece,
    PieceAcknowledgement,
    PieceBuffers,
    PieceSender,
    TransferDeadline,
)
from lattice_exchange.protocol.gateway.seller_messages import (
    PROTOCOL_VERSION,
    Refusal,
    RefusalCode,
    decode_message,
)

MAX_CONCURRENT_REQUESTS = 64

# Even on a slow link, a message of this size is not worth splitting.
_MAX_UNSPLIT_BYTES = 16 * 1024
_MAX_REPLY_ATTEMPT_COUNT = 20
_REPLY_RETRY_SECONDS = 1.0

FrameKind = Literal["request", "reply", "notification"]
AnyFrameKind = Literal[FrameKind, "piece", "acknowledgement"]
Handler = Callable[[Message], Awaitable[Message | None]]
ReplyT = TypeVar("ReplyT", bound=Message)
T = TypeVar("T")


class Frame(msgspec.Struct, frozen=True):
    """The envelope of a message or of a piece. A reply repeats the `request_id` of its request."""

    version: int
    kind: AnyFrameKind
    request_id: Count
    body: msgspec.Raw


@dataclass
class _PendingRequest:
    reply: asyncio.Future[Frame | None]
    deadline: TransferDeadline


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
    kind: AnyFrameKind,
    request_id: int,
    message: Message | Piece | PieceAcknowledgement | msgspec.Raw,
    version: int = PROTOCOL_VERSION,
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
    frame = _decode_framing(data, Frame)
    if frame.version != version:
        raise LatticeError(
            ErrorCode.UNSUPPORTED_VERSION,
            f"expected protocol version {version}, got {frame.version}",
        )
    return frame


def _decode_framing(data: bytes | msgspec.Raw, framing_type: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(data, type=framing_type)
    except (ValueError, msgspec.DecodeError, RecursionError) as error:
        raise LatticeError(ErrorCode.INVALID_REQUEST, f"invalid frame: {error}") from None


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

    A large request or reply travels in `pieces`, so a message that another task sends can overtake
    it. Notifications are never split, and arrive in order.

    Args:
        throttle_frame: Awaited with the body's size of every frame but an expected reply, before
            it is decoded. While it waits, nothing is read, which slows the peer down.
        buffers: What earlier connections have received from the same peer.
        splits_messages: False on a link that is fast enough for any message.
    """

    def __init__(
        self,
        socket: Socket,
        *,
        decode: Callable[[msgspec.Raw], Message] = decode_message,
        max_concurrent_requests: int = MAX_CONCURRENT_REQUESTS,
        throttle_frame: Callable[[int], Awaitable[None]] | None = None,
        protocol_version: int = PROTOCOL_VERSION,
        buffers: PieceBuffers | None = None,
        splits_messages: bool = True,
    ) -> None:
        self.pieces = PieceSender(partial(self._write_frame, "piece"))
        self._buffers = buffers or PieceBuffers()
        self._splits_messages = splits_messages
        self._acknowledgements: asyncio.Queue[PieceAcknowledgement] = asyncio.Queue()
        # Pieces of these messages may have been sent before their last acknowledgement arrived.
        self._delivered_keys: deque[tuple[str, int]] = deque(maxlen=WINDOW_PIECE_COUNT)
        self.protocol_version = protocol_version
        self._throttle_frame = throttle_frame
        self._socket = socket
        self._decode = decode
        self._max_concurrent_requests = max_concurrent_requests
        self._request_ids = itertools.count(1)
        self._replies: dict[int, _PendingRequest] = {}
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
            TimeoutError: No reply came in `timeout_seconds`, not counting the time in which pieces
                were arriving. The request may have taken effect.
        """
        request_id = next(self._request_ids)
        future = asyncio.get_running_loop().create_future()
        async with asyncio.timeout(timeout_seconds) as timeout:
            self._replies[request_id] = _PendingRequest(future, TransferDeadline(timeout))
            try:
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
        """Write one message. Every outgoing message passes through this method."""

        def report_progress(received_bytes: int) -> None:
            if kind == "request" and (pending := self._replies.get(request_id)):
                pending.deadline.record_progress(kind, received_bytes)

        body = msgspec.msgpack.encode(message)
        is_large = len(body) > max(self.pieces.piece_bytes, _MAX_UNSPLIT_BYTES)
        if is_large and self._splits_messages and kind != "notification":
            await self.pieces.send_message(kind, request_id, body, report_progress)
        else:
            await self._write_frame(kind, request_id, msgspec.Raw(body))

    async def _write_frame(
        self, kind: AnyFrameKind, request_id: int, body: Piece | PieceAcknowledgement | msgspec.Raw
    ) -> None:
        if self._is_closed:
            raise ConnectionError("the connection is closed")
        try:
            await self._socket.send(encode_frame(kind, request_id, body, self.protocol_version))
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
        # If this loop wrote them, two ends with full buffers would wait for each other.
        acknowledger = asyncio.create_task(self._write_acknowledgements())
        try:
            while True:
                if frame := await self._receive_message():
                    await self._dispatch_frame(frame, handler, on_error)
        except ConnectionClosed:
            return
        finally:
            self._is_closed = True
            self.pieces.close()
            acknowledger.cancel()
            for pending in self._replies.values():
                if not pending.reply.done():
                    pending.reply.set_result(None)
            for task in self._handler_tasks:
                task.cancel()

    async def _receive_message(self) -> Frame | None:
        """Read one frame, and return the message that it completes, if any."""
        frame = decode_frame(await self._socket.recv(), self.protocol_version)
        if frame.kind == "acknowledgement":
            self.pieces.record_acknowledgement(_decode_framing(frame.body, PieceAcknowledgement))
            return None
        if frame.kind == "piece":
            return await self._receive_piece(frame.request_id, _decode_framing(frame.body, Piece))
        if self._throttle_frame and not self._find_pending_request(frame.kind, frame.request_id):
            await self._throttle_frame(len(frame.body))
        return frame

    async def _receive_piece(self, request_id: int, piece: Piece) -> Frame | None:
        if self._acknowledgements.qsize() >= WINDOW_PIECE_COUNT:
            message = f"more than {WINDOW_PIECE_COUNT} pieces are unacknowledged"
            raise LatticeError(ErrorCode.INVALID_REQUEST, message)
        if self._throttle_frame is not None:
            await self._throttle_frame(len(piece.content))
        pending, key = self._find_pending_request(piece.kind, request_id), (piece.kind, request_id)
        if key in self._delivered_keys or (piece.kind == "reply" and pending is None):
            self._acknowledgements.put_nowait(PieceAcknowledgement(None))
            return None
        if (body := self._buffers.add_piece(piece)) is not None:
            self._delivered_keys.append(key)
            self._acknowledgements.put_nowait(PieceAcknowledgement(None))
            return Frame(self.protocol_version, piece.kind, request_id, msgspec.Raw(body))
        received_bytes = self._buffers.count_bytes(piece.digest)
        self._acknowledgements.put_nowait(PieceAcknowledgement(received_bytes))
        if pending is not None:
            pending.deadline.record_progress(piece.kind, received_bytes)
        return None

    async def _write_acknowledgements(self) -> None:
        with suppress(ConnectionError):
            while True:
                await self._write_frame("acknowledgement", 0, await self._acknowledgements.get())

    def _find_pending_request(self, kind: AnyFrameKind, request_id: int) -> _PendingRequest | None:
        pending = self._replies.get(request_id) if kind == "reply" else None
        return None if pending is None or pending.reply.done() else pending

    async def _dispatch_frame(
        self, frame: Frame, handler: Handler, on_error: Callable[[Exception], None]
    ) -> None:
        if pending := self._find_pending_request(frame.kind, frame.request_id):
            pending.reply.set_result(frame)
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
