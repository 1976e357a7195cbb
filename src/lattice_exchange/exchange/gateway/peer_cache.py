"""Fetches recomputable content from the node that owns it by rendezvous hashing.

The owner builds it once for all nodes. If it is late or lost, the caller builds its own copy.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from itertools import filterfalse

from lattice_exchange.exchange.gateway.peer_transfers import PeerTransfers
from lattice_exchange.exchange.gateway.presence import PresenceView
from lattice_exchange.protocol.errors import LatticeError

_MAX_ATTEMPT_COUNT = 2


@dataclass
class PeerCache:
    """Uses only the nodes that have a complete index and run the code `cache_version`.

    Attributes:
        is_suspected: Whether the node at a URL has failed a probe. Presence keeps it far longer.
    """

    presence: PresenceView
    transfers: PeerTransfers
    cache_version: str
    is_suspected: Callable[[str], bool]

    def __post_init__(self) -> None:
        self._node_urls: list[str] = []
        self._ranks: dict[str, int] = {}  # Among `_node_urls`, by key.

    def register_handler(self, answer_query: Callable[[bytes], Awaitable[bytes | None]]) -> None:
        """Answer the other nodes' `fetch_content` with `answer_query`."""
        self.transfers.register_handler(self._service, lambda query, _: answer_query(query))

    def announce_cache(self) -> None:
        """Make this node the owner of its share."""
        self.presence.cache_version = self.cache_version

    def get_ranks(self, keys: Iterable[str]) -> list[int]:
        """Return, for each key, how many nodes are asked before this one. An owner's rank is 0."""
        if (urls := self.presence.rank_nodes("", self.cache_version)) != self._node_urls:
            self._node_urls, self._ranks = urls, {}
        own_url, ranks = self.presence.gateway_url, []
        for key in keys:
            if key not in self._ranks:
                ranked_urls = [*self.presence.rank_nodes(key, self.cache_version), own_url]
                self._ranks[key] = ranked_urls.index(own_url)
            ranks.append(self._ranks[key])
        return ranks

    async def fetch_content(
        self, key: str, query: bytes, timeout_seconds: float, *, skip_self: bool = False
    ) -> bytes | None:
        """Return the answer of the owner of `key`, or None if this node should build it.

        With `skip_self`, only an owner asks: it asks the node that would be the owner without it.
        """
        ranked_urls = self.presence.rank_nodes(key, self.cache_version)
        urls = list(filterfalse(self.is_suspected, ranked_urls))[:_MAX_ATTEMPT_COUNT]
        if skip_self:
            urls = urls[1:] if self.presence.gateway_url in urls[:1] else []
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                for url in urls:
                    if url == self.presence.gateway_url:
                        break
                    with suppress(LatticeError):
                        return await self.transfers.call_peer(
                            url, self._service, query, timeout_seconds=timeout_seconds
                        )
        return None

    @property
    def _service(self) -> str:
        return f"market/{self.cache_version}"
