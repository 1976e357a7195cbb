"""Trained networks by training set, with copies on two nodes.

A new owner then prepares a task without training, after a failure or for another validation set.
This is a cache: on a miss the node trains the networks itself.
"""

from collections.abc import MutableMapping

from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.placement.peer_files import PeerFiles
from lattice_exchange.exchange.placement.peers import HOLDER_COUNT, PeerMethod, Peers
from lattice_exchange.exchange.tasks.file_cache import FileCache
from lattice_exchange.exchange.workers.cache_files import CacheDirectory, CacheFile
from lattice_exchange.protocol.errors import ErrorCode

_MAX_CACHED_BYTES = 2 * 2**30

_COPY_NETWORKS = PeerMethod("copy_networks", tuple[str, str], type(None))
_HAS_NETWORKS = PeerMethod("has_networks", str, bool)


class NetworkStore:
    """A key's copies are on two nodes of different failure domains, by rendezvous hashing."""

    def __init__(self, peers: Peers, cache_directory: CacheDirectory) -> None:
        self._peers = peers
        self._files: MutableMapping[str, CacheFile] = FileCache(
            _MAX_CACHED_BYTES, lambda file: file
        )
        self._peer_files = PeerFiles(peers, cache_directory, "networks", self._get_file)
        self._publications: KeyedTasks[None] = KeyedTasks(
            "publish_networks", [ErrorCode.UNAVAILABLE]
        )
        peers.register_method(_COPY_NETWORKS, self._copy_file)
        peers.register_method(_HAS_NETWORKS, self._has_file)

    def publish_file(self, key: str, file: CacheFile) -> None:
        """Keep `file`, and have it copied in the background."""
        self._files[key] = file
        for url in self._list_holders(key):
            request = key, self._peers.own_url
            self._publications.start_task(
                (key, url), self._peers.call_node, url, _COPY_NETWORKS, request
            )

    async def find_file(self, key: str) -> CacheFile | None:
        """Return this node's file for `key`, or a copy of another node's, or None."""
        if not await self._has_file(key) and (
            url := await self._peers.find_holder(key, _HAS_NETWORKS, key)
        ):
            await self._copy_file((key, url))
        return self._get_file(key)

    async def close(self) -> None:
        """Cancel the unfinished publications."""
        await self._publications.close()

    def _list_holders(self, key: str) -> list[str]:
        urls = self._peers.spread_nodes(key)[:HOLDER_COUNT]
        return [url for url in urls if url != self._peers.own_url]

    def _get_file(self, key: str) -> CacheFile | None:
        file = self._files.get(key)
        return file if file is not None and file.exists() else None

    async def _has_file(self, key: str) -> bool:
        return self._get_file(key) is not None

    async def _copy_file(self, request: tuple[str, str]) -> None:
        key, url = request
        if self._get_file(key) is None and (file := await self._peer_files.fetch_file(url, key)):
            self._files[key] = file
