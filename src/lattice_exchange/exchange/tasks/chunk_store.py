"""The store's documents of the chunks of buyers' features, once for each buyer and hash.

A chunk has a document with its content, or one that names the nodes which hold it, or both. Tasks
share chunks, so a chunk's expiry only ever moves later. Each task extends its chunks to its own
purge time before it is stored, and the store's purge is the only deletion.
"""

import asyncio
import math
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from lattice_exchange.exchange.background import map_concurrently
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import Store
from lattice_exchange.store.blobs import CHUNK_PREFIX

TASK_CHUNK_PREFIX = f"{CHUNK_PREFIX}task/"
LOCATION_PREFIX = "chunk-location/"
# Replication is sequential, so each chunk in transit delays the store's small writes.
_CONCURRENT_REWRITE_COUNT = 2
# A replica may have to read each of these documents from its disk.
_LOOKUP_BATCH_SIZE = 64


class _Location(msgspec.Struct, frozen=True):
    holder_ids: tuple[str, ...]
    format_version: int = 1


class ChunkRecord(NamedTuple):
    """The expiry of each document: `-math.inf` if it is absent, and `math.inf` if permanent."""

    content_expiry: float
    location_expiry: float
    holder_ids: tuple[str, ...]

    @property
    def expiry(self) -> float:
        """The time until which some task may need the chunk."""
        return max(self.content_expiry, self.location_expiry)

    @property
    def is_in_store(self) -> bool:
        """Whether the store keeps the content until `expiry`, so that no holder is needed."""
        return self.content_expiry == self.expiry > -math.inf


class ChunkStore:
    """Every key contains the buyer's ID, so one buyer cannot learn of another's chunks."""

    def __init__(self, store: Store) -> None:
        self._store = store

    async def get_records(
        self, buyer_id: str, chunk_hashes: Sequence[str]
    ) -> dict[str, ChunkRecord]:
        """Return the record of each of `chunk_hashes`, even if the store has no document of it."""
        records = {}
        for start in range(0, len(chunk_hashes), _LOOKUP_BATCH_SIZE):
            batch = chunk_hashes[start : start + _LOOKUP_BATCH_SIZE]
            expiries, locations = await asyncio.gather(
                self._store.get_expiries([build_chunk_key(buyer_id, x) for x in batch]),
                self._store.get_many([_build_location_key(buyer_id, x) for x in batch]),
            )
            for chunk_hash in batch:
                location = locations.get(_build_location_key(buyer_id, chunk_hash))
                records[chunk_hash] = ChunkRecord(
                    expiries.get(build_chunk_key(buyer_id, chunk_hash), -math.inf) or math.inf,
                    (location.expires_at or math.inf) if location else -math.inf,
                    location.decode(_Location).holder_ids if location else (),
                )
        return records

    async def find_content(
        self, buyer_id: str, chunk_hash: str, *, allow_stale: bool = False
    ) -> bytes | None:
        """Return the chunk's content if the store has it."""
        key = build_chunk_key(buyer_id, chunk_hash)
        document = await self._store.get_document(key, allow_stale=allow_stale)
        return None if document is None else document.value

    async def get_holder_ids(
        self, buyer_id: str, chunk_hash: str, *, allow_stale: bool = False
    ) -> tuple[str, ...]:
        """Return the nodes that should have a copy of the chunk."""
        key = _build_location_key(buyer_id, chunk_hash)
        location = await self._store.get_object(key, _Location, allow_stale=allow_stale)
        return () if location is None else location.holder_ids

    async def write_content(
        self, buyer_id: str, chunk_hash: str, content: bytes, expiry: float
    ) -> None:
        """Keep `content` in the store at least until `expiry`, which may be `math.inf`."""
        key = build_chunk_key(buyer_id, chunk_hash)
        while not await self._store.put_if_absent(key, content, expires_at=_encode_expiry(expiry)):
            if await _extend_document(self._store, key, expiry):
                return

    async def write_location(
        self, buyer_id: str, chunk_hash: str, holder_ids: Sequence[str], expiry: float
    ) -> None:
        """Replace the chunk's holders, and keep the location at least until `expiry`."""
        key = _build_location_key(buyer_id, chunk_hash)
        value, revision = msgspec.msgpack.encode(_Location(tuple(holder_ids))), None
        while not await self._store.compare_and_swap(
            key, revision, value, expires_at=_encode_expiry(expiry)
        ):
            if document := await self._store.get_document(key):
                expiry = max(expiry, document.expires_at or math.inf)
            revision = document.revision if document else None

    async def extend_chunks(
        self, buyer_id: str, chunk_hashes: Sequence[str], expires_at: float | None
    ) -> None:
        """Keep the chunks until `expires_at`, or permanently if it is None. Raises `not_found`.

        The holders of a chunk with a permanent location later copy its content to the store.
        """
        expiry = expires_at or math.inf
        records = await self.get_records(buyer_id, chunk_hashes)

        async def extend_chunk(chunk_hash: str) -> None:
            for build_key in (build_chunk_key, _build_location_key):
                if await _extend_document(self._store, build_key(buyer_id, chunk_hash), expiry):
                    return
            raise build_missing_chunk_error(buyer_id, chunk_hash)

        expiring_hashes = [key for key, record in records.items() if record.expiry < expiry]
        await map_concurrently(extend_chunk, expiring_hashes, _CONCURRENT_REWRITE_COUNT)


async def _extend_document(store: Store, key: str, expiry: float) -> bool:
    """Keep the document at least until `expiry`, or return False if it is absent."""
    while (document := await store.get_document(key)) is not None:
        if (document.expires_at or math.inf) >= expiry or await store.compare_and_swap(
            key, document.revision, document.value, expires_at=_encode_expiry(expiry)
        ):
            return True
    return False


def build_chunk_key(buyer_id: str, chunk_hash: str) -> str:
    """Return the key of the document that holds a chunk's bytes."""
    return f"{TASK_CHUNK_PREFIX}{buyer_id}/{chunk_hash}"


def build_missing_chunk_error(buyer_id: str, chunk_hash: str) -> LatticeError:
    """Return the error for a chunk that was never uploaded, has expired or is lost."""
    message = f"buyer {buyer_id} has no chunk {chunk_hash}; upload it again"
    return LatticeError(ErrorCode.NOT_FOUND, message)


def _build_location_key(buyer_id: str, chunk_hash: str) -> str:
    return f"{LOCATION_PREFIX}{buyer_id}/{chunk_hash}"


def _encode_expiry(expiry: float) -> float | None:
    return None if expiry == math.inf else expiry
