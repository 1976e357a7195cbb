"""Blocking and asyncio calls to the exchange. Both run a `Dispatcher` on the background loop."""

import asyncio
import atexit
import math
import os
import re
import time
import weakref
from collections.abc import Callable, Iterator, Sequence
from concurrent import futures
from contextlib import contextmanager
from contextvars import ContextVar
from pathlib import Path
from typing import TypeVar

from yarl import URL

from lattice_exchange.client.errors import InputError
from lattice_exchange.client.network.connections import ConnectionPool
from lattice_exchange.client.network.dispatcher import Dispatcher
from lattice_exchange.client.network.event_loop import get_background_loop
from lattice_exchange.client.network.messages import Query, Request, decode_response, encode_request
from lattice_exchange.protocol.api import Page, RequestBody
from lattice_exchange.protocol.api_quotes import PlacementRequest
from lattice_exchange.protocol.api_routes import PLACE_TASK, ResponseT, Route
from lattice_exchange.protocol.errors import ErrorCode, suppress_error

ItemT = TypeVar("ItemT")

PAGE_SIZE = 500
_CLOSE_TIMEOUT_SECONDS = 2.0

_deadline: ContextVar[float] = ContextVar("deadline", default=math.inf)
# The process that owns each open dispatcher. A forked child must not even garbage-collect its
# parent's, because that would unregister their sockets from the selector that both share.
_owner_process_ids: dict[Dispatcher, int] = {}


@contextmanager
def limit_call_time(timeout_seconds: float) -> Iterator[None]:
    """End every call of the context, with its retries, within `timeout_seconds` from now."""
    token = _deadline.set(min(_deadline.get(), time.monotonic() + timeout_seconds))
    try:
        yield
    finally:
        _deadline.reset(token)


class Transport:
    """Calls with routing, failover and retries, from any thread, event loop or forked process."""

    def __init__(
        self,
        api_urls: str | Sequence[str],
        *,
        api_key: str,
        ca_file: str | Path | None,
        timeout_seconds: float,
        retry_seconds: float,
    ) -> None:
        urls = _parse_api_urls(api_urls)
        self._create_dispatcher: Callable[[], Dispatcher] = lambda: Dispatcher(
            urls, ConnectionPool(urls, api_key, ca_file), timeout_seconds, retry_seconds
        )
        self._open_dispatcher()

    def close(self) -> None:
        """Close the pooled connections."""
        futures.wait(_start_closing(self._dispatcher), _CLOSE_TIMEOUT_SECONDS)

    def call_route(
        self,
        route: Route[ResponseT],
        body: RequestBody | None = None,
        *,
        query: Query | None = None,
        affinity_key: str | None = None,
        **path_parameters: str,
    ) -> ResponseT:
        """Send one request, with retries, and return its decoded response.

        `affinity_key` is the task whose node should serve it, if `body` does not name one.
        """
        request = encode_request(route, body, query or {}, path_parameters, affinity_key)
        future = self.submit_request(request)
        try:
            return decode_response(route, future.result())
        finally:
            future.cancel()  # After a KeyboardInterrupt, the attempts must not continue.

    async def call_route_async(
        self,
        route: Route[ResponseT],
        body: RequestBody | None = None,
        *,
        query: Query | None = None,
        **path_parameters: str,
    ) -> ResponseT:
        """Like `call_route`, but without blocking the caller's event loop or using a thread."""
        future = self.submit_request(encode_request(route, body, query or {}, path_parameters))
        return decode_response(route, await asyncio.wrap_future(future))

    def place_task(self, task_id: str, training_key: str) -> None:
        """Let the exchange choose the node for the later calls about the new task `task_id`."""
        if urls := self._dispatcher.list_placement_urls():
            with suppress_error(ErrorCode.NOT_FOUND):  # The exchange has not been upgraded yet.
                self.call_route(PLACE_TASK, PlacementRequest(task_id, training_key, urls))

    def iterate_items(
        self, route: Route[Page[ItemT]], *, query: Query | None = None, **path_parameters: str
    ) -> Iterator[ItemT]:
        """Yield the items of a paged route, requesting each page when it is reached."""
        query = {**(query or {}), "limit": PAGE_SIZE}
        while True:
            page = self.call_route(route, None, query=query, **path_parameters)
            yield from page.items
            if page.next_cursor is None:
                return
            query["cursor"] = page.next_cursor

    def _open_dispatcher(self) -> None:
        dispatcher = self._create_dispatcher()
        _owner_process_ids[dispatcher] = os.getpid()
        weakref.finalize(self, _start_closing, dispatcher).atexit = False
        self._loop, self._dispatcher = get_background_loop(), dispatcher

    def submit_request(self, request: Request) -> futures.Future[bytes]:
        """Start `request` with its retries. Cancelling the result ends them."""
        if _owner_process_ids.get(self._dispatcher) != os.getpid():
            self._open_dispatcher()
        call = self._dispatcher.send_request(request, _deadline.get() - time.monotonic())
        return asyncio.run_coroutine_threadsafe(call, self._loop)


def _start_closing(*dispatchers: Dispatcher) -> list[futures.Future[None]]:
    """Close those of `dispatchers` that are open in this process, without blocking."""

    async def close_dispatcher(dispatcher: Dispatcher) -> None:
        await dispatcher.close()
        _owner_process_ids.pop(dispatcher, None)

    return [
        asyncio.run_coroutine_threadsafe(close_dispatcher(dispatcher), get_background_loop())
        for dispatcher in dispatchers
        if _owner_process_ids.get(dispatcher) == os.getpid()
    ]


@atexit.register
def _close_open_dispatchers() -> None:
    futures.wait(_start_closing(*_owner_process_ids), _CLOSE_TIMEOUT_SECONDS)


def _parse_api_urls(api_urls: str | Sequence[str]) -> list[str]:
    texts = re.findall(r"[^\s,]+", api_urls) if isinstance(api_urls, str) else api_urls or ()
    try:
        urls = [URL(str(text)) for text in texts]
    except ValueError:
        urls = []
    if not (urls and all(url.scheme == "https" and url.host for url in urls)):
        raise InputError(
            ErrorCode.INVALID_REQUEST, f"api_urls must be one or more https URLs, got {list(texts)}"
        )
    return list(dict.fromkeys(str(url).rstrip("/") for url in urls))
