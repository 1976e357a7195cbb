"""The SDK's transport for every party. It reports HTTP 429 instead of waiting and retrying."""

import asyncio
import time

import msgspec

from lattice_exchange.client.transport import Transport
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api_routes import Route
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.simulation.cluster import ClusterState

TIMEOUT_SECONDS = 60.0
_RETRY_DELAY_SECONDS = 0.1


class ApiClient:
    """Each party has its own connections and routing state, as its SDK would."""

    def __init__(self, state: ClusterState) -> None:
        def create_transport(api_urls: list[str], api_key: str) -> Transport:
            return Transport(
                api_urls,
                api_key=api_key,
                ca_file=state.ca_file,
                timeout_seconds=TIMEOUT_SECONDS,
                retry_seconds=0.0,
            )

        api_keys = {"operator": state.operator_api_key, **state.buyer_api_keys}
        self._party_transports = {
            party_id: create_transport(state.api_urls, key) for party_id, key in api_keys.items()
        }
        self._node_transports = {
            url: create_transport([url], state.operator_api_key) for url in state.api_urls
        }
        self.transferred_bytes = 0

    async def aclose(self) -> None:
        """Close the connections."""
        for transport in [*self._party_transports.values(), *self._node_transports.values()]:
            transport.close()

    async def call_route(
        self, party_id: str, route: Route, body=None, query=None, **path_parameters
    ):
        """Send a request, and repeat it after an outage of all nodes until the timeout."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            try:
                response = await self._party_transports[party_id].call_route_async(
                    route, body, query=query, **path_parameters
                )
            except LatticeError as error:
                is_outage = error.code in (ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN)
                if not is_outage or time.monotonic() > deadline:
                    raise
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
            else:
                encode = msgspec.msgpack.encode if route.is_upload else msgspec.json.encode
                self.transferred_bytes += len(encode(body)) + len(msgspec.json.encode(response))
                return response

    async def list_items(self, party_id: str, route: Route) -> list:
        """Return the items of all pages of `route`."""
        return await asyncio.to_thread(list, self._party_transports[party_id].iterate_items(route))

    async def get_metrics(self, api_url: str) -> str:
        """Return one node's Prometheus metrics, or an empty string if it is down."""
        try:
            content = await self._node_transports[api_url].call_route_async(api_routes.GET_METRICS)
        except LatticeError:
            return ""
        return content.decode()
