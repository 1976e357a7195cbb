"""Each holder keeps its own chunks replicated, copies them to the store, and deletes expired ones.

The surviving copy of a chunk repairs the other, so the work is divided between the nodes.
"""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Mapping, Sequence
from dataclasses import dataclass

import structlog
from prometheus_client import CollectorRegistry, Gauge

from lattice_exchange.exchange.tasks.chunk_directory import ChunkDirectory, ChunkId
from lattice_exchange.exchange.tasks.chunk_holders import ChunkHolders
from lattice_exchange.exchange.tasks.chunk_replication import ChunkReplicator
from lattice_exchange.exchange.tasks.chunk_store import ChunkRecord, ChunkStore
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, suppress_error
from lattice_exchange.store.base import MarketClock

CHECK_INTERVAL_SECONDS = 1.0
COPY_INTERVAL_SECONDS = 30.0
SCRUB_INTERVAL_SECONDS = 3_600.0
# A holder that is absent for longer is replaced. A restart thus copies nothing.
MAX_ABSENCE_SECONDS = 600.0

_PASS_INTERVAL_SECONDS = 300.0
# After a pass that left a chunk with one copy.
_RETRY_INTERVAL_SECONDS = 10.0
_BATCH_SIZE = 256
# A pass pauses for this multiple of its working time, which leaves the rest to requests.
_PAUSE_RATIO = 9.0
_MAX_PAUSE_SECONDS = 2.0
_SCRUB_SECONDS_PER_CHUNK = 0.5
# A new copy is kept this long, within which its holder's pass finds the chunk's own expiry.
_MIN_RETENTION_SECONDS = 3_600.0

_logger = structlog.get_logger()


@dataclass
class ChunkRepairer:
    """Compares this node's files with their records, and with their other holders."""

    directory: ChunkDirectory
    store: ChunkStore
    holders: ChunkHolders
    replicator: ChunkReplicator
    clock: MarketClock
    registry: CollectorRegistry

    def __post_init__(self) -> None:
        self._next_pass_at = -math.inf
        self._process_ids: set[str] = set()
        self._degraded_gauge = Gauge(
            "lattice_degraded_chunks",
            "Chunks on this node without a confirmed second copy, in its latest pass.",
            registry=self.registry,
        )

    async def repair_if_due(self) -> None:
        """Run a pass periodically, and when a holder starts or stops. Its disk may be empty."""
        process_ids = self.holders.list_process_ids()
        if process_ids != self._process_ids or time.monotonic() >= self._next_pass_at:
            degraded_count = await self.repair_chunks()
            interval_seconds = _RETRY_INTERVAL_SECONDS if degraded_count else _PASS_INTERVAL_SECONDS
            self._process_ids, self._next_pass_at = process_ids, time.monotonic() + interval_seconds

    async def repair_chunks(self) -> int:
        """Run one pass. Return the number of chunks that remain without a confirmed second copy."""
        degraded_count = 0
        async for chunks in self._iterate_batches():
            started_at = time.monotonic()
            try:
                degraded_count += await self._repair_batch(chunks)
            except LatticeError as error:  # Another buyer's store may be available.
                _logger.warning("chunk_repair_failed", error=str(error))
                degraded_count += len(chunks)
            await _pause_after_work(started_at)
        self._degraded_gauge.set(degraded_count)
        return degraded_count

    async def copy_chunks_to_store(self) -> None:
        """Copy each chunk of which this node is the first holder, as the store's budget allows."""
        async for chunks in self._iterate_batches():
            started_at, buyer_id = time.monotonic(), chunks[0].buyer_id
            with suppress_error(ErrorCode.UNAVAILABLE):  # Another buyer's store may be available.
                records = await self.store.get_records(buyer_id, [x.chunk_hash for x in chunks])
                await _pause_after_work(started_at)
                for chunk_hash, record in records.items():
                    if record.holder_ids[:1] == (self.holders.node_id,) and not record.is_in_store:
                        await self._copy_chunk(ChunkId(buyer_id, chunk_hash), record.expiry)

    async def scrub_chunks(self) -> None:
        """Read every file, which deletes a damaged one. Its other holder then replaces it."""
        async for chunks in self._iterate_batches():
            for chunk in chunks:
                await asyncio.to_thread(self.directory.read_chunk, chunk)
                await asyncio.sleep(_SCRUB_SECONDS_PER_CHUNK)

    async def _copy_chunk(self, chunk: ChunkId, expiry: float) -> None:
        if content := await asyncio.to_thread(self.directory.read_chunk, chunk):
            await self.replicator.budget.take_spare_bytes(chunk.buyer_id, len(content))
            await self.replicator.write_to_store(chunk, content, expiry)

    async def _iterate_batches(self) -> AsyncIterator[list[ChunkId]]:
        batches = self.directory.iterate_batches(_BATCH_SIZE)
        while chunks := await asyncio.to_thread(next, batches, None):
            yield chunks

    async def _repair_batch(self, chunks: Sequence[ChunkId]) -> int:
        buyer_id, node_id = chunks[0].buyer_id, self.holders.node_id
        records = await self.store.get_records(buyer_id, [x.chunk_hash for x in chunks])
        needed = {k: x for k, x in records.items() if node_id in x.holder_ids and not x.is_in_store}
        # An offline command has sold these, and could not fetch their content.
        if sold_hashes := [key for key, record in needed.items() if record.expiry == math.inf]:
            await self.replicator.retain_chunks(buyer_id, sold_hashes)
        await asyncio.to_thread(self._update_files, chunks, needed, self.clock())
        find_degraded_chunks = self.replicator.find_degraded_chunks
        unconfirmed = {x: needed[x] for x in await find_degraded_chunks(buyer_id, needed, 0.0)}
        for chunk_hash in await find_degraded_chunks(buyer_id, unconfirmed, MAX_ABSENCE_SECONDS):
            chunk = ChunkId(buyer_id, chunk_hash)
            if content := await asyncio.to_thread(self.directory.read_chunk, chunk):
                # Without a second holder, the store could get more bytes than its disks take.
                expiry = self.clock() + _MIN_RETENTION_SECONDS
                if not await self.replicator.write_to_holders(chunk, content, expiry):
                    break
                del unconfirmed[chunk_hash]
        return len(unconfirmed)

    def _update_files(
        self, chunks: Sequence[ChunkId], needed: Mapping[str, ChunkRecord], market_time: float
    ) -> None:
        """A file outlives its last known expiry, so an empty or outdated store deletes nothing."""
        for chunk in chunks:
            if (record := needed.get(chunk.chunk_hash)) is None:
                self.directory.delete_if_expired(chunk, market_time)
            elif record.expiry < math.inf:
                self.directory.postpone_deletion(chunk, record.expiry)


async def _pause_after_work(started_at: float) -> None:
    await asyncio.sleep(min(_PAUSE_RATIO * (time.monotonic() - started_at), _MAX_PAUSE_SECONDS))
