"""A task's trained networks, shared through the store so that one node trains them for all.

This is a cache: on any miss the node trains them itself. A cache file contains a pickle, so a
node accepts one only with the exchange's signature and from the same code.
"""

import asyncio
import hashlib
from contextlib import suppress
from pathlib import Path

import msgspec

from lattice_exchange.exchange.parties.buyer_stores import StoreLookup
from lattice_exchange.exchange.signing.node_signer import NodeSigner
from lattice_exchange.exchange.workers.cache_files import (
    CacheFile,
    compute_code_fingerprint,
    read_verified_content,
)
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.store.base import MarketClock
from lattice_exchange.store.blobs import get_blob, put_blob

_MAX_RETENTION_SECONDS = 86_400.0
_MAX_CONTENT_BYTES = 128 * 2**20


class _FileDigest(msgspec.Struct, frozen=True):
    key: str
    sha256: str


class _Entry(msgspec.Struct, frozen=True):
    digest: SignedDocument
    content: bytes
    format_version: int = 1


class NetworkStore:
    """Copies the cache files of trained networks to and from the store."""

    def __init__(
        self,
        get_store: StoreLookup,
        signer: NodeSigner,
        task_lifetime_seconds: float,
        clock: MarketClock,
    ) -> None:
        self._retention_seconds = min(task_lifetime_seconds, _MAX_RETENTION_SECONDS)
        self._get_store = get_store
        self._signer = signer
        self._clock = clock
        self._prefix = f"prepared/{compute_code_fingerprint()}/"

    async def publish_file(self, buyer_id: str, key: str, file: CacheFile) -> None:
        """Offer `file` to the other nodes, if it is intact, not too large and the store answers."""
        try:
            content = await asyncio.to_thread(read_verified_content, file)
        except OSError:
            return
        if len(content) > _MAX_CONTENT_BYTES:
            return
        digest = self._build_digest(key, content)
        with suppress(LatticeError):
            entry = _Entry(self._signer.sign_document(digest), content)
            expires_at = self._clock() + self._retention_seconds
            store = await self._get_store(buyer_id)
            await put_blob(store, digest.key, msgspec.msgpack.encode(entry), expires_at=expires_at)

    async def fetch_file(self, buyer_id: str, key: str, file: CacheFile) -> bool:
        """Write the published content to `file`. Return False if there is none that verifies."""
        try:
            store = await self._get_store(buyer_id)
            if (blob := await get_blob(store, self._prefix + key, allow_stale=True)) is None:
                return False
            entry = decode_record(blob, _Entry)
            digest = await self._signer.verify_document(entry.digest, _FileDigest)
        except LatticeError:
            return False
        if digest != self._build_digest(key, entry.content):
            return False
        await asyncio.to_thread(Path(file).write_bytes, entry.content)
        return True

    def _build_digest(self, key: str, content: bytes) -> _FileDigest:
        return _FileDigest(self._prefix + key, hashlib.sha256(content).hexdigest())
