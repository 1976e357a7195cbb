"""Durable storage of the chunks of buyers' features, once for each buyer and hash.

Tasks share chunks, so a chunk's expiry only ever moves later. Each task extends its chunks to its
own purge time before it is stored, and the store's purge is the only deletion.
"""

import math
from collections.abc import Sequence

from lattice_exchange.exchange.background import map_concurrently
from lattice_exchange.exchange.parties.buyer_stores import StoreLookup
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.blobs import CHUNK_PREFIX

TASK_CHUNK_PREFIX = f"{CHUNK_PREFIX}task/"
# Replication is sequential, so each chunk in transit delays the store's small writes.
CONCURRENT_TRANSFER_COUNT = 3
# A replica may have to read each of these documents from its disk.
_LOOKUP_BATCH_SIZE = 64


class ChunkStore:
    """Every key contains the buyer's ID, so one buyer cannot learn of another's chunks."""

    def __init__(self, get_store: StoreLookup) -> None:
        self._get_store = get_store

    async def get_expiries(self, buyer_id: str, chunk_hashes: Sequence[str]) -> dict[str, float]:
        """Return, by hash, the expiry of each stored chunk. It is infinite for a permanent one."""
        store, expiries = await self._get_store(buyer_id), {}
        for start in range(0, len(chunk_hashes), _LOOKUP_BATCH_SIZE):
            batch = chunk_hashes[start : start + _LOOKUP_BATCH_SIZE]
            hashes_by_key = {build_chunk_key(buyer_id, x): x for x in batch}
            for key, expires_at in (await store.get_expiries(list(hashes_by_key))).items():
                expiries[hashes_by_key[key]] = expires_at or math.inf
        return expiries

    async def read_chunk(self, buyer_id: str, chunk_hash: str) -> bytes:
        """Return a chunk from any replica that has it, or raise `not_found`."""
        store, key = await self._get_store(buyer_id), build_chunk_key(buyer_id, chunk_hash)
        if (document := await store.get_unchanging(key)) is None:
            raise _build_not_found_error(buyer_id, chunk_hash)
        return document.value

    async def insert_chunk(
        self, buyer_id: str, chunk_hash: str, content: bytes, expires_at: float
    ) -> None:
        """Store a chunk. An existing one keeps its expiry."""
        store, key = await self._get_store(buyer_id), build_chunk_key(buyer_id, chunk_hash)
        await store.put_if_absent(key, content, expires_at=expires_at)

    async def extend_chunks(
        self, buyer_id: str, chunk_hashes: Sequence[str], expires_at: float | None
    ) -> None:
        """Keep the chunks until `expires_at`, or permanently if it is None. Raises `not_found`."""
        store, min_expiry = await self._get_store(buyer_id), expires_at or math.inf

        async def extend_chunk(chunk_hash: str) -> None:
            key = build_chunk_key(buyer_id, chunk_hash)
            while (document := await store.get_document(key)) is not None:
                if (document.expires_at or math.inf) >= min_expiry or await store.compare_and_swap(
                    key, document.revision, document.value, expires_at=expires_at
                ):
                    return
            raise _build_not_found_error(buyer_id, chunk_hash)

        expiries = await self.get_expiries(buyer_id, chunk_hashes)
        expiring_hashes = [x for x in chunk_hashes if expiries.get(x, -math.inf) < min_expiry]
        await map_concurrently(extend_chunk, expiring_hashes, CONCURRENT_TRANSFER_COUNT)


def build_chunk_key(buyer_id: str, chunk_hash: str) -> str:
    """Return the key of the document that holds a chunk's bytes."""
    return f"{TASK_CHUNK_PREFIX}{buyer_id}/{chunk_hash}"


def _build_not_found_error(buyer_id: str, chunk_hash: str) -> LatticeError:
    message = f"buyer {buyer_id} has no chunk {chunk_hash}; upload it again"
    return LatticeError(ErrorCode.NOT_FOUND, message)
