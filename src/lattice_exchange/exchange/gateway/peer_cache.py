"""Fetches recomputable content from the node that owns it by rendezvous hashing.

The owner builds it once for all nodes. If it is late or lost, the caller builds its own copy.
"""

import asyncio
from contextlib import suppress
from dataclasses import dataclass

from lattice_exchange.exchange.gateway.presence import PresenceView
from lattice_exchange.exchange.gateway.relay_messages import CacheReply, CacheRequest
from lattice_exchange.exchange.gateway.router import SellerRouter
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.seller_channel import RefusedError

_MAX_ATTEMPT_COUNT = 2


@dataclass(frozen=True)
class PeerCache:
    """Uses only the nodes that have a complete cache and run the code `cache_version`."""

    presence: PresenceView
    router: SellerRouter
    cache_version: str

    def announce_cache(self) -> None:
        """Make this node the owner of its share."""
        self.presence.cache_version = self.cache_version

    async def fetch_content(self, key: str, query: bytes, timeout_seconds: float) -> bytes | None:
        """Return the answer of the owner of `key`, or None if this node should build it."""
        request = CacheRequest(self.cache_version, query)
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                for url in self.presence.rank_nodes(key, self.cache_version)[:_MAX_ATTEMPT_COUNT]:
                    if url == self.presence.gateway_url:
                        break
                    with suppress(ConnectionError, RefusedError, LatticeError):
                        if channel := await self.router.find_peer_channel(url):
                            reply = await channel.send_request(
                                request, CacheReply, timeout_seconds=timeout_seconds
                            )
                            return reply.content
        return None
