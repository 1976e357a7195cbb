"""ASGI middleware: latency metrics, and bounds on the time and memory that request bodies take."""

import asyncio
import time

from litestar.datastructures import Headers
from litestar.types import ASGIApp, Message, Receive, ReceiveMessage, Scope, Send

from lattice_exchange.exchange.errors import RateLimitError
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

# A body must keep this average rate after the grace period. A stalled one would otherwise hold its
# share of the upload budget, or of its buyer's pending requests, for ever.
MIN_UPLOAD_BYTES_PER_SECOND = 32_768
UPLOAD_GRACE_SECONDS = 30.0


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


class UploadBudget:
    """Refuses an upload while others hold `upload_count` times `max_upload_bytes`."""

    def __init__(self, max_upload_bytes: int, upload_count: int) -> None:
        self._max_upload_bytes = max_upload_bytes
        self._free_bytes = upload_count * max_upload_bytes

    def wrap_app(self, app: ASGIApp) -> ASGIApp:
        """Return `app` with each request's size reserved until it has been answered."""

        async def handle_request(scope: Scope, receive: Receive, send: Send) -> None:
            # A chunked body has no declared length, so it reserves the maximum.
            declared_bytes = Headers.from_scope(scope).get("content-length", self._max_upload_bytes)
            reserved_bytes = min(int(declared_bytes), self._max_upload_bytes)
            if reserved_bytes > self._free_bytes:
                raise RateLimitError("too many uploads are in progress", retry_after_seconds=2)
            self._free_bytes -= reserved_bytes
            try:
                await app(scope, receive, send)
            finally:
                self._free_bytes += reserved_bytes

        return handle_request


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
