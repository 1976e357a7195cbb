"""Traces each HTTP request, and lets an operator find a trace at whichever node has it."""

import asyncio
from typing import Annotated

from litestar.params import Parameter
from litestar.types import ASGIApp, Message, Receive, Scope, Send

from lattice_exchange.exchange.http.endpoints import ApiCall, implement_route
from lattice_exchange.exchange.http.requests import get_header
from lattice_exchange.exchange.http.services import ApiServices
from lattice_exchange.exchange.placement.peers import PeerMethod
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api_traces import (
    REQUEST_ID_HEADER,
    TRACE_PARENT_HEADER,
    Trace,
    TraceList,
)
from lattice_exchange.protocol.errors import LatticeError

MAX_TRACE_COUNT = 100

_PROBE_PATHS = {
    route.path
    for route in (api_routes.GET_HEALTH, api_routes.GET_READINESS, api_routes.GET_METRICS)
}
_REQUEST_ID_HEADER = REQUEST_ID_HEADER.lower().encode()
_FIND_TRACES: PeerMethod[tuple[str | None, int], list[Trace]] = PeerMethod(
    "find_traces", tuple[str | None, int], list[Trace], is_bulk=True
)
_TIMEOUT_SECONDS = 5.0


def trace_requests(app: ASGIApp, services: ApiServices) -> ASGIApp:
    """Record each response under its route's template, which has no value of the caller's."""
    services.peers.register_method(_FIND_TRACES, lambda query: services.traces.find_traces(*query))

    async def handle_request(scope: Scope, receive: Receive, send: Send) -> None:
        async def send_message(message: Message) -> None:
            if message["type"] == "http.response.start":
                header = _REQUEST_ID_HEADER, outcome.request_id.encode()
                outcome.status = message["status"]
                message["headers"] = [*message["headers"], header]
            await send(message)

        headers = get_header(scope, REQUEST_ID_HEADER), get_header(scope, TRACE_PARENT_HEADER)
        with services.traces.trace_request(*headers) as outcome:
            outcome.is_probe = scope["path"] in _PROBE_PATHS
            try:
                await app(scope, receive, send_message)
            finally:
                if "path_template" in scope:
                    outcome.method = str(scope.get("method"))
                    outcome.path_template = scope["path_template"]

    return handle_request


@implement_route(api_routes.LIST_TRACES)
async def list_traces(
    call: ApiCall,
    request_id: Annotated[str | None, Parameter(min_length=1, max_length=64)] = None,
    limit: Annotated[int, Parameter(ge=1, le=MAX_TRACE_COUNT)] = 20,
) -> TraceList:
    """Return the traces of `request_id`, which may also be a trace ID, or the latest slow ones."""
    peers, traces, unreachable_urls = call.services.peers, [], []

    async def search_node(gateway_url: str, api_url: str) -> None:
        query = request_id, limit
        try:
            traces.extend(
                await peers.query_node(gateway_url, _FIND_TRACES, query, _TIMEOUT_SECONDS)
            )
        except LatticeError:
            unreachable_urls.append(api_url)

    await asyncio.gather(*(search_node(*urls) for urls in peers.list_api_urls().items()))
    traces.sort(key=lambda trace: trace.request.started_at, reverse=True)
    return TraceList(traces[:limit], sorted(unreachable_urls))


ENDPOINTS = [list_traces]
