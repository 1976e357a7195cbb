"""An asynchronous client that routes as the SDK does, but reports HTTP 429 instead of retrying."""

import asyncio
import ssl
import time
from collections import defaultdict

import aiohttp
import msgspec

from lattice_exchange.client.routing import NodeRouter
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import ErrorResponse
from lattice_exchange.protocol.api_quotes import derive_task_id
from lattice_exchange.protocol.api_routes import Route
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.simulation.cluster import ClusterState

TIMEOUT_SECONDS = 60.0
_RETRY_DELAY_SECONDS = 0.1
_MAX_HANDSHAKE_COUNT = 8


class ApiClient:
    """One connection pool for all parties. Each party has its own router, as its SDK would.

    The pool is unlimited, but opens few connections to a node at once. A request that finds none
    idle takes the first that becomes free, and that wait counts towards its latency.
    """

    def __init__(self, state: ClusterState) -> None:
        context = ssl.create_default_context(cafile=state.ca_file)
        self._connection_slots = defaultdict(lambda: asyncio.Semaphore(_MAX_HANDSHAKE_COUNT))
        tracing = aiohttp.TraceConfig()
        tracing.on_connection_create_end.append(_add_connection_slot)
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=context, limit=0, keepalive_timeout=60),
            timeout=aiohttp.ClientTimeout(total=TIMEOUT_SECONDS),
            trace_configs=[tracing],
        )
        self._api_keys = {"operator": state.operator_api_key, **state.buyer_api_keys}
        self._routers = defaultdict(lambda: NodeRouter(state.api_urls))
        self.transferred_bytes = 0

    async def aclose(self) -> None:
        """Close the connections."""
        await self._session.close()

    async def call_route(
        self, party_id: str, route: Route, body=None, query=None, **path_parameters
    ):
        """Send a request, and fail over on a lost connection or HTTP 503 until the timeout."""
        encode = msgspec.msgpack.encode if route.is_upload else msgspec.json.encode
        content = b"" if body is None else encode(body)
        key = derive_task_id(content) if route.is_upload else getattr(body, "task_id", party_id)
        path = route.format_path(**path_parameters)
        router, deadline = self._routers[party_id], time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            api_url = router.order_nodes(key)[0]
            with router.track_request(api_url):
                status, response = await self._send_once(
                    party_id, route.method, api_url, path, content, query
                )
            if status == 200:
                return msgspec.json.decode(response, type=route.response_type)
            if status != 503:
                error = msgspec.json.decode(response, type=ErrorResponse)
                raise LatticeError(error.code, error.message)
            router.record_failure(api_url)
            await asyncio.sleep(_RETRY_DELAY_SECONDS)
        raise LatticeError(ErrorCode.UNAVAILABLE, f"no answer within {TIMEOUT_SECONDS} s")

    async def list_items(self, party_id: str, route: Route) -> list:
        """Return the items of all pages of `route`."""
        items, query = [], {"limit": 1_000}
        while query.get("cursor", "") is not None:
            page = await self.call_route(party_id, route, query=query)
            items += page.items
            query["cursor"] = page.next_cursor
        return items

    async def get_metrics(self, api_url: str) -> str:
        """Return one node's Prometheus metrics, or an empty string if it is down."""
        route = api_routes.GET_METRICS
        status, response = await self._send_once("operator", route.method, api_url, route.path)
        return response.decode() if status == 200 else ""

    async def _send_once(
        self, party_id, method, api_url, path, content=b"", query=None
    ) -> tuple[int, bytes]:
        headers = {"Authorization": f"Bearer {self._api_keys[party_id]}"}
        url, slots = api_url + path, self._connection_slots[api_url]
        try:
            async with (
                slots,
                self._session.request(
                    method,
                    url,
                    data=content,
                    params=query,
                    headers=headers,
                    trace_request_ctx=slots,
                ) as response,
            ):
                received = await response.read()
        except (aiohttp.ClientError, TimeoutError):
            return 503, b""
        if response.status == 429 and "Retry-After" not in response.headers:
            raise LatticeError(ErrorCode.INTERNAL_ERROR, "HTTP 429 has no Retry-After")
        self.transferred_bytes += len(content) + len(received)
        return response.status, received


async def _add_connection_slot(_session, context, _parameters) -> None:
    context.trace_request_ctx.release()
