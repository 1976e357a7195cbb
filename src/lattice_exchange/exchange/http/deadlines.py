"""Cancels a valuation whose caller has disconnected, or whose caller's timeout has elapsed.

Otherwise the losing attempt of each hedged call would still take a worker, and an overloaded node
would spend its time on results that nobody reads. Other requests always run to their end.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from litestar.types import ASGIApp, Receive, ReceiveMessage, Scope, Send

from lattice_exchange.exchange.http.requests import get_header, is_valuation_request
from lattice_exchange.exchange.http.responses import send_error_response
from lattice_exchange.protocol.api import TIMEOUT_HEADER
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

_MAX_TIMEOUT_SECONDS = 86_400.0


def cancel_abandoned_valuations(app: ASGIApp) -> ASGIApp:
    """Return `app` with each valuation bound to its caller's connection and `TIMEOUT_HEADER`."""

    async def handle_request(scope: Scope, receive: Receive, send: Send) -> None:
        if not is_valuation_request(scope):
            return await app(scope, receive, send)
        try:
            timeout_seconds = _parse_timeout(get_header(scope, TIMEOUT_HEADER))
            async with enforce_caller_timeout(timeout_seconds) as deadline:
                await _run_while_connected(app, scope, receive, send, deadline)
        except LatticeError as error:
            await send_error_response(error, send)

    return handle_request


@asynccontextmanager
async def enforce_caller_timeout(timeout_seconds: float | None) -> AsyncIterator[asyncio.Timeout]:
    """Cancel the block after `timeout_seconds`, and then raise `unavailable`."""
    try:
        seconds = timeout_seconds and min(timeout_seconds, _MAX_TIMEOUT_SECONDS)
        async with asyncio.timeout(seconds) as deadline:
            yield deadline
    except TimeoutError:
        message = f"no result within the caller's {TIMEOUT_HEADER}"
        raise LatticeError(ErrorCode.UNAVAILABLE, message) from None


async def _run_while_connected(
    app: ASGIApp, scope: Scope, receive: Receive, send: Send, deadline: asyncio.Timeout
) -> None:
    watcher: asyncio.Task[None] | None = None

    async def expire_on_disconnect() -> None:
        await receive()  # After the body, the only further message is the disconnect.
        if not deadline.expired():
            deadline.reschedule(0)

    async def receive_message() -> ReceiveMessage:
        nonlocal watcher
        message = await receive()
        if watcher is None and not message.get("more_body"):
            watcher = asyncio.create_task(expire_on_disconnect())
        return message

    try:
        await app(scope, receive_message, send)
    finally:
        if watcher is not None:
            watcher.cancel()


def _parse_timeout(text: str) -> float | None:
    if not text:
        return None
    with suppress(ValueError):
        if (timeout_seconds := float(text)) >= 0:
            return timeout_seconds
    raise LatticeError(
        ErrorCode.INVALID_REQUEST, f"{TIMEOUT_HEADER} must be at least 0, got {text[:20]!r}"
    )
