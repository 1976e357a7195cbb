"""Copies cache files between nodes, so that a task is trained and prepared only once.

The files hold pickles. They come only from nodes of this exchange with the same code, over mutual
TLS. After any failure the caller computes the content itself.
"""

import asyncio
import os
from collections.abc import Callable
from contextlib import suppress

from lattice_exchange.exchange.placement.peers import PeerMethod, Peers
from lattice_exchange.exchange.workers.cache_files import (
    CacheDirectory,
    CacheFile,
    require_intact_file,
)
from lattice_exchange.protocol.errors import LatticeError

_PIECE_BYTES = 2 * 2**20
_MAX_TRANSFER_COUNT = 4


class PeerFiles:
    """Offers and fetches the files of one `kind`. `find_file` returns this node's, by key."""

    def __init__(
        self,
        peers: Peers,
        cache_directory: CacheDirectory,
        kind: str,
        find_file: Callable[[str], CacheFile | None],
    ) -> None:
        self._peers = peers
        self._cache_directory = cache_directory
        self._kind = kind
        self._find_file = find_file
        self._method = PeerMethod(f"read_{kind}", tuple[str, int], bytes, is_bulk=True)
        self._transfer_slots = asyncio.Semaphore(_MAX_TRANSFER_COUNT)
        peers.register_method(self._method, self._read_piece)

    async def fetch_file(self, url: str, key: str) -> CacheFile | None:
        """Return an intact copy of the file that the node `url` has for `key`, or None."""
        file, offset = self._cache_directory.allocate_file(self._kind), 0
        with suppress(LatticeError, OSError):
            async with self._transfer_slots:
                while offset % _PIECE_BYTES == 0 and (
                    piece := await self._peers.call_node(url, self._method, (key, offset))
                ):
                    await asyncio.to_thread(_append_piece, file, piece)
                    offset += len(piece)
                await asyncio.to_thread(require_intact_file, file)
                return file
        return None

    async def _read_piece(self, request: tuple[str, int]) -> bytes:
        key, offset = request
        if (file := self._find_file(key)) is not None:
            with suppress(OSError):
                return await asyncio.to_thread(_read_piece, file, offset)
        return b""


def _read_piece(file: CacheFile, offset: int) -> bytes:
    with open(file, "rb") as stream:
        return os.pread(stream.fileno(), _PIECE_BYTES, offset)


def _append_piece(file: CacheFile, piece: bytes) -> None:
    with open(file, "ab") as stream:
        stream.write(piece)
