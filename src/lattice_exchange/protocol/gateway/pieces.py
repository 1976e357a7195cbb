"""Sends a large message in acknowledged pieces, between which other messages can pass.

WebSocket fragments cannot do that: only control frames may interrupt a fragmented message.

Invariants:
    1. At most `WINDOW_PIECE_COUNT` pieces of a connection are unacknowledged. Their size follows
       the link's rate, so that they delay another message by about `_QUEUE_DELAY_SECONDS`.
    2. Each piece gets one `PieceAcknowledgement`, in order.
    3. The receiver keeps a message's bytes under their digest, also after the connection ends. A
       repeated message therefore continues where the earlier attempt stopped.
    4. A message is delivered only if it matches its digest.
"""

import asyncio
import hashlib
import math
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.seller_messages import MAX_FRAME_BYTES

WINDOW_PIECE_COUNT = 3
MIN_PIECE_BYTES = 4 * 1024

_INITIAL_PIECE_BYTES = 8 * 1024
_MAX_PIECE_BYTES = 512 * 1024
_MAX_PIECE_GROWTH = 4.0
_QUEUE_DELAY_SECONDS = 0.5
# A transfer that is slower than this uses up the timeout of its request.
_MIN_BYTES_PER_SECOND = 4 * 1024
_MAX_BUFFER_COUNT = 64
_RETENTION_SECONDS = 600.0
# A complete message is kept if it took longer, because a lost connection also ends its handler.
_SLOW_TRANSFER_SECONDS = 5.0

_ByteCount = Annotated[int, Meta(ge=0, le=MAX_FRAME_BYTES)]
PieceKind = Literal["request", "reply"]


class Piece(msgspec.Struct, frozen=True, array_like=True):
    """The bytes from `offset` of an encoded message, which has the SHA-256 `digest`."""

    kind: PieceKind
    digest: Annotated[bytes, Meta(min_length=32, max_length=32)]
    total_bytes: _ByteCount
    offset: _ByteCount
    content: bytes

    def __post_init__(self) -> None:
        remaining_bytes = self.total_bytes - self.offset
        if (
            not max(1, min(MIN_PIECE_BYTES, remaining_bytes))
            <= len(self.content)
            <= remaining_bytes
        ):
            raise ValueError(f"got {len(self.content)} bytes of content with {remaining_bytes=}")


class PieceAcknowledgement(msgspec.Struct, frozen=True, array_like=True):
    """The offset of the first byte that the receiver lacks, or None if it needs no more."""

    next_offset: _ByteCount | None


class TransferDeadline:
    """Postpones `timeout` by the time in which a request or its reply was in transit."""

    def __init__(self, timeout: asyncio.Timeout) -> None:
        self._timeout = timeout
        self._progress: dict[PieceKind, tuple[int, float]] = {"request": (0, _get_loop_time())}

    def record_progress(self, kind: PieceKind, received_bytes: int) -> None:
        """Note that `received_bytes` of the message `kind` have arrived. Each byte counts once."""
        now = _get_loop_time()
        previous_bytes, previous_time = self._progress.get(kind, (0, now))
        deadline = self._timeout.when()
        if received_bytes > previous_bytes and deadline is not None and not self._timeout.expired():
            self._progress[kind] = received_bytes, now
            allowance_seconds = (received_bytes - previous_bytes) / _MIN_BYTES_PER_SECOND
            self._timeout.reschedule(deadline + min(now - previous_time, allowance_seconds))


@dataclass
class _OutgoingMessage:
    report_progress: Callable[[int], None]
    next_offset: int = 0
    is_finished: bool = False


class PieceSender:
    """The sending end of one connection. Concurrent messages take turns.

    Attributes:
        has_interrupted_message: The connection has closed during a message.
    """

    def __init__(self, write_piece: Callable[[int, Piece], Awaitable[None]]) -> None:
        self.piece_bytes = _INITIAL_PIECE_BYTES
        self.has_interrupted_message = False
        self._write_piece = write_piece
        self._min_latency_seconds = math.inf
        self._unacknowledged: deque[tuple[_OutgoingMessage, Piece, float]] = deque()
        self._turn = asyncio.Lock()
        self._has_changed = asyncio.Event()
        self._is_closed = False

    async def send_message(
        self, kind: PieceKind, request_id: int, body: bytes, report_progress: Callable[[int], None]
    ) -> None:
        """Return once the receiver needs no more of `body`, or raise `ConnectionError`."""
        digest, message = hashlib.sha256(body).digest(), _OutgoingMessage(report_progress)
        try:
            while True:
                await self._wait_until(
                    lambda: message.is_finished or message.next_offset < len(body)
                )
                if message.is_finished:
                    return
                async with self._turn:
                    await self._wait_until(lambda: len(self._unacknowledged) < WINDOW_PIECE_COUNT)
                    offset = message.next_offset
                    if message.is_finished or offset >= len(body):
                        continue
                    content = body[offset : offset + self.piece_bytes]
                    piece = Piece(kind, digest, len(body), offset, content)
                    message.next_offset += len(content)
                    self._unacknowledged.append((message, piece, _get_loop_time()))
                    await self._write_piece(request_id, piece)
        finally:
            message.is_finished = True

    def record_acknowledgement(self, acknowledgement: PieceAcknowledgement) -> None:
        """Apply the answer to the oldest unacknowledged piece, or raise `LatticeError`."""
        if not self._unacknowledged:
            raise LatticeError(ErrorCode.INVALID_REQUEST, "no piece awaits an acknowledgement")
        message, piece, sent_at = self._unacknowledged.popleft()
        self._adjust_piece_size(piece, _get_loop_time() - sent_at)
        self._has_changed.set()
        next_offset = acknowledgement.next_offset
        if message.is_finished:
            return
        if next_offset is None or next_offset >= piece.total_bytes:
            message.is_finished = True
            return
        message.report_progress(next_offset)
        has_lost_bytes = next_offset < piece.offset + len(piece.content)
        if has_lost_bytes or next_offset > message.next_offset:
            message.next_offset = next_offset

    def close(self) -> None:
        """Fail every unfinished message."""
        self.has_interrupted_message = bool(self._unacknowledged)
        self._is_closed = True
        self._has_changed.set()

    async def _wait_until(self, predicate: Callable[[], bool]) -> None:
        while not predicate():
            if self._is_closed:
                raise ConnectionError("the connection is closed")
            self._has_changed.clear()
            await self._has_changed.wait()

    def _adjust_piece_size(self, piece: Piece, latency_seconds: float) -> None:
        self._min_latency_seconds = min(self._min_latency_seconds, latency_seconds)
        target_seconds = self._min_latency_seconds + _QUEUE_DELAY_SECONDS
        ratio = min(target_seconds / max(latency_seconds, 1e-6), _MAX_PIECE_GROWTH)
        # A message's last piece is short, so its latency says nothing about a larger size.
        if piece.offset + len(piece.content) < piece.total_bytes:
            piece_bytes = round(ratio * len(piece.content))
            self.piece_bytes = min(max(piece_bytes, MIN_PIECE_BYTES), _MAX_PIECE_BYTES)


@dataclass
class _Buffer:
    created_at: float
    content: bytearray = field(default_factory=bytearray)
    expiry: asyncio.TimerHandle | None = None


class PieceBuffers:
    """The partly received messages of one peer, over all of its connections.

    Beyond `max_bytes`, the least recently extended ones are dropped, and their senders restart.
    """

    def __init__(self, max_bytes: int = 2 * MAX_FRAME_BYTES) -> None:
        self._max_bytes = max_bytes
        self._buffers: dict[bytes, _Buffer] = {}

    def count_bytes(self, digest: bytes) -> int:
        """Return how much of the message with `digest` has arrived."""
        buffer = self._buffers.get(digest)
        return 0 if buffer is None else len(buffer.content)

    def add_piece(self, piece: Piece) -> bytes | None:
        """Store `piece`, and return its message if that is complete.

        Raises:
            LatticeError: The message exceeds `max_bytes`, or does not match its digest.
        """
        if piece.total_bytes > self._max_bytes:
            message = f"a message of {piece.total_bytes} bytes exceeds max_bytes={self._max_bytes}"
            raise LatticeError(ErrorCode.INVALID_REQUEST, message)
        buffer = self._remove_buffer(piece.digest) or _Buffer(_get_loop_time())
        if piece.offset <= len(buffer.content):
            buffer.content += piece.content[len(buffer.content) - piece.offset :]
        if len(buffer.content) < piece.total_bytes:
            self._insert_buffer(piece.digest, buffer)
            return None
        if hashlib.sha256(buffer.content).digest() != piece.digest:
            raise LatticeError(ErrorCode.INVALID_REQUEST, "a message does not match its digest")
        if _get_loop_time() - buffer.created_at > _SLOW_TRANSFER_SECONDS:
            self._insert_buffer(piece.digest, buffer)
        return bytes(buffer.content)

    def _insert_buffer(self, digest: bytes, buffer: _Buffer) -> None:
        loop = asyncio.get_running_loop()
        buffer.expiry = loop.call_later(_RETENTION_SECONDS, self._remove_buffer, digest)
        self._buffers[digest] = buffer
        while (
            len(self._buffers) > _MAX_BUFFER_COUNT
            or sum(map(self.count_bytes, self._buffers)) > self._max_bytes
        ):
            self._remove_buffer(next(iter(self._buffers)))

    def _remove_buffer(self, digest: bytes) -> _Buffer | None:
        buffer = self._buffers.pop(digest, None)
        if buffer is not None and buffer.expiry is not None:
            buffer.expiry.cancel()
        return buffer


def _get_loop_time() -> float:
    return asyncio.get_running_loop().time()
