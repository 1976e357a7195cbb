"""ASGI middleware: latency metrics, and bounds on the time and memory that request bodies take."""

import asyncio
import time
from collections import Counter

from litestar._kwargs.extractors import create_query_default_dict
from litestar._parsers import parse_cookie_string, parse_query_string
from litestar.datastructures import Headers
from litestar.types import ASGIApp, Message, Receive, ReceiveMessage, Scope, Send

from lattice_exchange.exchange.errors import RateLimitError
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.protocol.api import Identity
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

# A body must keep this average rate after the grace period. A stalled one would otherwise hold its
# share of the upload budget, or of its buyer's pending requests, for ever.
MIN_UPLOAD_BYTES_PER_SECOND = 32_768
UPLOAD_GRACE_SECONDS = 30.0
_MAX_CACHED_HEADER_BYTES = 512
_HEADER_CACHES = (parse_cookie_string, parse_query_string, create_query_default_dict)


def record_latency(app: ASGIApp, metrics: NodeMetrics) -> ASGIApp:
    """Record each response under its route's template, which keeps the label set finite."""

    async def handle_request(scope: Scope, receive: Receive, send: Send) -> None:
        started_at = time.monotonic()

        async def send_message(message: Message) -> None:
            if message["type"] == "http.response.start":
                is_routed = "path_template" in scope
                metrics.request_seconds.labels(
                    scope.get("method") if is_routed else "",
                    scope["path_template"] if is_routed else "",
                    message["status"],
                ).observe(time.monotonic() - started_at)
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

    def wrap_app(self, app: ASGIApp) -> ASGIApp:
        """Return `app` with a request's size reserved from its first read until its response."""

        async def handle_request(scope: Scope, receive: Receive, send: Send) -> None:
            reservation: Counter[Identity | None] = Counter()

            async def receive_message() -> ReceiveMessage:
                if not reservation:  # The body is read only after authentication.
                    reservation.update(self._reserve_bytes(scope))
                return await receive()

            try:
                await app(scope, receive_message, send)
            finally:
                self._reserved_bytes -= reservation

        return handle_request

    def _reserve_bytes(self, scope: Scope) -> dict[Identity | None, int]:
        # A chunked body has no declared length, so it reserves the maximum.
        declared_bytes = Headers.from_scope(scope).get("content-length", self._max_upload_bytes)
        byte_count, identity = min(int(declared_bytes), self._max_upload_bytes), scope.get("user")
        if (
            self._reserved_bytes.total() + byte_count > self._max_total_bytes
            or self._reserved_bytes[identity] + byte_count > self._max_party_bytes
        ):
            raise RateLimitError("too many uploads are in progress", retry_after_seconds=2)
        self._reserved_bytes[identity] += byte_count
        return {identity: byte_count}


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
