"""Reads a party's events, and waits for new ones."""

import time
from collections.abc import Iterator

from lattice_exchange.client.network.transport import PAGE_SIZE, Transport
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api_events import Event, EventPage
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

POLL_INTERVAL_SECONDS = 1.0
_TRANSIENT_CODES = (ErrorCode.UNAVAILABLE, ErrorCode.RATE_LIMITED, ErrorCode.INTERNAL_ERROR)


def iterate_events(transport: Transport, cursor: str | None, *, follow: bool) -> Iterator[Event]:
    """Return an iterator over the events after `cursor`. `latest` means the time of this call."""
    # An error of the first request, such as a wrong URL, is raised even with `follow`.
    return _iterate_pages(transport, _fetch_page(transport, cursor), follow=follow)


def _iterate_pages(transport: Transport, page: EventPage, *, follow: bool) -> Iterator[Event]:
    while True:
        yield from page.items
        if not page.has_more:
            if not follow:
                return
            time.sleep(POLL_INTERVAL_SECONDS)
        try:
            page = _fetch_page(transport, page.next_cursor)
        except LatticeError as error:
            # A gateway without a backend may answer with a code of its own.
            is_transient = error.code in _TRANSIENT_CODES or not isinstance(error.code, ErrorCode)
            if not (follow and is_transient):
                raise
            page = EventPage([], page.next_cursor, has_more=False)


def _fetch_page(transport: Transport, cursor: str | None) -> EventPage:
    query: dict[str, str | float] = {"limit": PAGE_SIZE}
    if cursor is not None:
        query["cursor"] = cursor
    return transport.call_route(api_routes.LIST_EVENTS, query=query)
