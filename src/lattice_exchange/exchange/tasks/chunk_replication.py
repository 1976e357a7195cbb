"""Makes each chunk durable: in the store, or on two nodes' disks beyond the store's budget."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Mapping, Sequence

from lattice_exchange.exchange.archive_monitor import ArchiveMonitor
from lattice_exchange.exchange.background import map_concurrently
from lattice_exchange.exchange.tasks.chunk_directory import ChunkId
from lattice_exchange.exchange.tasks.chunk_holders import COPY_COUNT, ChunkHolders
from lattice_exchange.exchange.tasks.chunk_store import (
    ChunkRecord,
    ChunkStore,
    build_missing_chunk_error,
)
from lattice_exchange.exchange.tasks.store_budget import StoreBudget
from lattice_exchange.exchange.workers.fair_slots import FairSlots
from lattice_exchange.protocol.errors import LatticeError

CONCURRENT_TRANSFER_COUNT = 8
# Replication is sequential, so each chunk in transit delays the store's small writes.
_CONCURRENT_STORE_WRITE_COUNT = 2
# A payment waits for its task's chunks, so up to this many do not wait for the archiver's backlog.
MAX_UNPACED_CHUNK_COUNT = 16


class ChunkReplicator:
    """Writes, finds and reads the durable copies of chunks, wherever they are."""

    def __init__(
        self, store: ChunkStore, holders: ChunkHolders, budget: StoreBudget, archive: ArchiveMonitor
    ) -> None:
        self.budget = budget
        self._archive = archive
        self._store = store
        self._holders = holders
        self._store_slots = FairSlots(_CONCURRENT_STORE_WRITE_COUNT)
        # A paced write keeps its slot of `_store_slots` while it waits for the archiver.
        self._unpaced_slots = FairSlots(_CONCURRENT_STORE_WRITE_COUNT)

    async def write_chunk(self, chunk: ChunkId, content: bytes, expiry: float) -> None:
        """Return once `content` is durable until `expiry`."""
        if (
            not self._holders.has_enough_domains()
            or await self.budget.try_take_bytes(len(content))
            or not await self.write_to_holders(chunk, content, expiry)
        ):
            await self.write_to_store(chunk, content, expiry)

    async def write_to_store(self, chunk: ChunkId, content: bytes, expiry: float) -> None:
        """Like `write_chunk`, whatever the budget. `expiry` is `math.inf` after a sale."""
        async with self._store_slots.acquire_slot(chunk.buyer_id):
            await self._archive.wait_for_capacity()
            await self._store.write_content(*chunk, content, expiry)

    async def write_to_holders(
        self, chunk: ChunkId, content: bytes, expiry: float, *, has_local_copy: bool = False
    ) -> bool:
        """Like `write_chunk`, but return False instead of writing `content` to the store."""
        if holder_ids := await self._holders.write_copies(
            chunk, content, expiry, has_local_copy=has_local_copy
        ):
            await self._store.write_location(*chunk, holder_ids, expiry)
        return bool(holder_ids)

    async def read_chunk(self, chunk: ChunkId) -> bytes:
        """Return the content, or raise `not_found` or `unavailable`."""
        for allow_stale in (True, False):  # Only the second attempt needs a primary.
            error = build_missing_chunk_error(*chunk)
            holder_ids = await self._store.get_holder_ids(*chunk, allow_stale=allow_stale)
            try:
                if (content := await self._holders.read_copy(chunk, holder_ids)) is not None:
                    return content
            except LatticeError as holder_error:
                error = holder_error
            content = await self._store.find_content(*chunk, allow_stale=allow_stale)
            if content is not None:
                return content
        raise error

    async def find_missing_chunks(self, buyer_id: str, chunk_hashes: Sequence[str]) -> list[str]:
        """Return the hashes that neither the store nor `COPY_COUNT` answering holders have."""
        records = await self._store.get_records(buyer_id, chunk_hashes)
        return await self.find_degraded_chunks(buyer_id, records, max_absence_seconds=0.0)

    async def find_degraded_chunks(
        self, buyer_id: str, records: Mapping[str, ChunkRecord], max_absence_seconds: float
    ) -> list[str]:
        """Return the hashes of `records` that have too few copies.

        A holder that does not answer is trusted if it was seen within `max_absence_seconds`.
        """
        holders = self._holders
        held_records = {key: record for key, record in records.items() if not record.is_in_store}
        chunks_by_holder, ids_by_hash = defaultdict(list), defaultdict(list)
        for chunk_hash, record in held_records.items():
            for node_id in record.holder_ids:
                chunks_by_holder[node_id].append(ChunkId(buyer_id, chunk_hash))

        async def count_copies(node_id: str) -> None:
            copies = await holders.find_copies(node_id, chunks := chunks_by_holder[node_id])
            if copies is None and holders.measure_absence(node_id) < max_absence_seconds:
                copies = set(chunks)
            for chunk in copies or ():
                ids_by_hash[chunk.chunk_hash].append(node_id)

        await asyncio.gather(*map(count_copies, chunks_by_holder))
        return [x for x in held_records if holders.count_domains(ids_by_hash[x]) < COPY_COUNT]

    async def retain_chunks(self, buyer_id: str, chunk_hashes: Sequence[str]) -> None:
        """Copy the chunks to the store permanently, from where they reach the archive."""
        records = await self._store.get_records(buyer_id, chunk_hashes)
        unsold_hashes = [key for key, x in records.items() if x.content_expiry < math.inf]

        async def retain_chunk(chunk_hash: str) -> None:
            content = await self.read_chunk(chunk := ChunkId(buyer_id, chunk_hash))
            if len(unsold_hashes) > MAX_UNPACED_CHUNK_COUNT:
                await self.write_to_store(chunk, content, math.inf)
            else:
                async with self._unpaced_slots.acquire_slot(buyer_id):
                    await self._store.write_content(*chunk, content, math.inf)

        await map_concurrently(retain_chunk, unsold_hashes, CONCURRENT_TRANSFER_COUNT)
