"""The SDK's clients for every party of a cluster.

The driver also runs in the environment of release 0.1.0, which is then measured with its own SDK.
"""

import asyncio

from lattice_exchange.client import Client, OperatorClient, Quote
from lattice_exchange.protocol.api_quotes import QuoteRequest
from lattice_exchange.simulation.cluster import ClusterState


class MarketClients:
    """One client for each party. Without `retry_seconds`, all have the SDK's default settings."""

    def __init__(self, state: ClusterState, retry_seconds: float | None = None) -> None:
        connection = {"api_urls": state.api_urls, "ca_file": state.ca_file}
        options = {} if retry_seconds is None else {"retry_seconds": retry_seconds}
        self.operator = OperatorClient(**connection, api_key=state.operator_api_key)
        self.buyers = {
            buyer_id: Client(**connection, api_key=api_key, **options)
            for buyer_id, api_key in state.buyer_api_keys.items()
        }

    def close(self) -> None:
        """Close the connections."""
        for client in (self.operator, *self.buyers.values()):
            client.close()

    async def request_quote(
        self, buyer_id: str, request: QuoteRequest, estimate: str = "fast"
    ) -> Quote:
        """Return the verified quote. The SDK of release 0.1.0 needs a thread for each call."""
        client, arguments = self.buyers[buyer_id], (request.task_id, request.seller_ids)
        options = {
            "max_seller_count": request.max_seller_count,
            "excluded_seller_ids": request.excluded_seller_ids,
        }
        if estimate != "fast":
            options["estimate"] = estimate
        if hasattr(client, "request_quote_async"):
            return await client.request_quote_async(*arguments, **options)
        return await asyncio.to_thread(client.request_quote, *arguments, **options)
