"""ASGI middleware: response headers, and bounds on the time and memory that request bodies take."""

import asyncio
import gc
import time
from collections import Counter
from http import HTTPStatus

from litestar._kwargs.extractors import create_query_default_dict
from litestar._parsers import parse_cookie_string, parse_query_string
from litestar.datastructures import Headers
from litestar.types import ASGIApp, Empty, Message, Receive, ReceiveMessage, Scope, Send
from litestar.utils.scope.state import ScopeState

from lattice_exchange.exchange.errors import RateLimitError
from lattice_exchange.protocol.api import MIN_UPLOAD_BYTES_PER_SECOND, UPLOAD_CHUNK_BYTES, Identity
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

# A body must keep this average rate after the grace period. A stalled one would otherwise hold its
# share of the upload budget, or of its buyer's pending requests, for ever.
UPLOAD_GRACE_SECONDS = 30.0
RESPONSE_HEADERS_KEY = "response_headers"
_RESERVE_FUNCTION_KEY = "reserve_upload_bytes"
# The garbage collector runs after uploads of this share of `max_upload_bytes` in all.
_UNCOLLECTED_UPLOAD_SHARE = 1 / 4
_COLLECTION_DELAY_SECONDS = 0.1
_MAX_CACHED_HEADER_BYTES = 512
_HEADER_CACHES = (parse_cookie_string, parse_query_string, create_query_default_dict)


def add_response_headers(app: ASGIApp) -> ASGIApp:
    """Send the headers in the scope's `RESPONSE_HEADERS_KEY`, also with an error response."""

    async def handle_request(scope: Scope, receive: Receive, send: Send) -> None:
        async def send_message(message: Message) -> None:
            if message["type"] == "http.response.start":
                headers = scope.get("state", {}).get(RESPONSE_HEADERS_KEY, {})
                encoded = [(name.lower().encode(), text.encode()) for name, text in headers.items()]
                message["headers"] = [*message["headers"], *encoded]
            await send(message)

        await app(scope, receive, send_message)

    return handle_request


def release_large_headers(app: ASGIApp) -> ASGIApp:
    """Litestar caches 1,024 parsed queries and cookie headers, each of up to 2 MiB."""

    async def handle_request(scope: Scope, receive: Receive, send: Send) -> None:
        try:
            await app(scope, receive, send)
        finally:
            cookies = (value for name, value in scope["headers"] if name == b"cookie")
            if len(scope["query_string"]) + sum(map(len, cookies)) > _MAX_CACHED_HEADER_BYTES:
                for cache in _HEADER_CACHES:
                    cache.cache_clear()

    return handle_request


class UploadBudget:
    """Uploads hold at most `upload_count` times `max_upload_bytes`, and one party's half of it."""

    def __init__(self, max_upload_bytes: int, upload_count: int) -> None:
        self._max_upload_bytes = max_upload_bytes
        self._max_total_bytes = upload_count * max_upload_bytes
        self._max_party_bytes = max(max_upload_bytes, self._max_total_bytes // 2)
        self._reserved_bytes: Counter[Identity | None] = Counter()
        self._uncollected_bytes = 0

    def wrap_app(self, app: ASGIApp) -> ASGIApp:
        """Return `app` with a request's size reserved from its first read until its response."""

        async def handle_request(scope: Scope, receive: Receive, send: Send) -> None:
            reservation: Counter[Identity | None] = Counter()
            is_accepted = False

            async def send_message(message: Message) -> None:
                nonlocal is_accepted
                if message["type"] == "http.response.start":
                    is_accepted = message["status"] == HTTPStatus.OK
                await send(message)

            def record_decoding(decoded_bytes: int) -> None:
                self._uncollected_bytes += decoded_bytes  # They exist even if they are refused.
                self._reserve_bytes(scope, reservation, decoded_bytes)

            async def receive_message() -> ReceiveMessage:
                if not reservation:  # The body is read only after authentication.
                    # A chunked body has no declared length, so it reserves the maximum.
                    length = Headers.from_scope(scope).get("content-length", self._max_upload_bytes)
                    self._reserve_bytes(scope, reservation, int(length))
                return await receive()

            scope.setdefault("state", {})[_RESERVE_FUNCTION_KEY] = record_decoding
            try:
                await app(scope, receive_message, send_message)
            finally:
                self._reserved_bytes -= reservation
                # Accepted chunks are in no cycle, and collections for them would stall the loop.
                is_chunk = is_accepted and reservation.total() < 2 * UPLOAD_CHUNK_BYTES
                self._release_body(scope, 0 if is_chunk else reservation.total())

        return handle_request

    def _reserve_bytes(
        self, scope: Scope, reservation: Counter[Identity | None], total_bytes: int
    ) -> None:
        """Raise `reservation` to `total_bytes`, or raise `RateLimitError`."""
        identity = (caller := scope.get("user")) and caller.owner
        byte_count = max(0, min(total_bytes, self._max_upload_bytes) - reservation.total())
        if (
            self._reserved_bytes.total() + byte_count > self._max_total_bytes
            or self._reserved_bytes[identity] + byte_count > self._max_party_bytes
        ):
            raise RateLimitError("too many uploads are in progress", retry_after_seconds=2)
        self._reserved_bytes[identity] += byte_count
        reservation[identity] += byte_count

    def _release_body(self, scope: Scope, byte_count: int) -> None:
        """An idle connection keeps its last scope, and an error's traceback keeps its frames.

        Those form reference cycles, and the garbage collector counts objects, not bytes.
        """
        state = ScopeState.from_scope(scope)
        state.body = state.form = state.msgpack = Empty
        self._uncollected_bytes += byte_count
        if self._uncollected_bytes >= _UNCOLLECTED_UPLOAD_SHARE * self._max_upload_bytes:
            self._uncollected_bytes = 0
            asyncio.get_running_loop().call_later(_COLLECTION_DELAY_SECONDS, gc.collect)


def reserve_decoded_bytes(scope: Scope, decoded_bytes: int) -> None:
    """Count a compressed upload at `decoded_bytes` in its budget, or raise `RateLimitError`."""
    scope["state"][_RESERVE_FUNCTION_KEY](decoded_bytes)


def refuse_stalled_bodies(app: ASGIApp) -> ASGIApp:
    """Return `app` with `enforce_upload_rate` on every request."""

    async def handle_request(scope: Scope, receive: Receive, send: Send) -> None:
        await app(scope, enforce_upload_rate(receive, UPLOAD_GRACE_SECONDS), send)

    return handle_request


def enforce_upload_rate(receive: Receive, grace_seconds: float) -> Receive:
    """Return `receive`, refusing a body that falls `grace_seconds` behind the minimum rate."""
    allowance_seconds: float | None = grace_seconds

    async def receive_message() -> ReceiveMessage:
        nonlocal allowance_seconds
        started_at = time.monotonic()
        try:
            async with asyncio.timeout(allowance_seconds):
                message = await receive()
        except TimeoutError:
            raise LatticeError(
                ErrorCode.LIMIT_EXCEEDED,
                f"the body arrived at under {MIN_UPLOAD_BYTES_PER_SECOND} bytes a second",
            ) from None
        if allowance_seconds is not None and message["type"] == "http.request":
            allowance_seconds += len(message.get("body", b"")) / MIN_UPLOAD_BYTES_PER_SECOND
            allowance_seconds -= time.monotonic() - started_at
            if not message.get("more_body"):
                allowance_seconds = None
        return message

    return receive_message
