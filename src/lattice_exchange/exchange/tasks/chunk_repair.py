"""Each holder keeps its own chunks replicated, copies them to the store, and deletes expired ones.

The surviving copy of a chunk repairs the other, so the work is divided between the nodes.
"""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field

import structlog

from lattice_exchange.exchange.tasks.chunk_directory import ChunkDirectory, ChunkId
from lattice_exchange.exchange.tasks.chunk_holders import ChunkHolders
from lattice_exchange.exchange.tasks.chunk_replication import ChunkReplicator
from lattice_exchange.exchange.tasks.chunk_store import ChunkRecord, ChunkStore
from lattice_exchange.protocol.api import UPLOAD_CHUNK_BYTES
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import MarketClock

CHECK_INTERVAL_SECONDS = 1.0
COPY_INTERVAL_SECONDS = 30.0
SCRUB_INTERVAL_SECONDS = 60.0
# A holder that is absent for longer is replaced. A restart thus copies nothing.
MAX_ABSENCE_SECONDS = 600.0

_PASS_INTERVAL_SECONDS = 240.0
# After a pass that left a chunk with one copy.
_RETRY_INTERVAL_SECONDS = 10.0
_BATCH_SIZE = 256
# A pass pauses for this multiple of its working time, which leaves the rest to requests.
_PAUSE_RATIO = 9.0
_MAX_PAUSE_SECONDS = 2.0
# For a chunk of `UPLOAD_CHUNK_BYTES`, and in proportion for a smaller one.
_SCRUB_SECONDS_PER_CHUNK = 0.5
# The most for all chunks together, which leaves 90 s of each 5 minutes to the reads themselves.
_MAX_SCRUB_PAUSE_SECONDS = 150.0
# A new copy is kept this long, within which its holder's pass finds the chunk's own expiry.
_MIN_RETENTION_SECONDS = 3_600.0

_logger = structlog.get_logger()


@dataclass
class _RepairPass:
    """The counters of `ChunkHolders` and `ChunkDirectory` at a pass's start, and its findings."""

    generation: int
    damage_count: int
    write_count: int
    chunk_count: int = 0
    unreadable_directory_count: int = 0
    degraded_chunks: set[ChunkId] = field(default_factory=set)
    # The store has their content, or no record, or names other holders that have them.
    redundant_chunks: set[ChunkId] = field(default_factory=set)

    @property
    def degraded_count(self) -> int:
        return len(self.degraded_chunks) + self.unreadable_directory_count

    def record_listing_error(self, error: OSError) -> None:
        _logger.warning("chunk_directory_unreadable", error=str(error))
        self.unreadable_directory_count += 1


@dataclass
class ChunkRepairer:
    """Compares this node's files with their records, and with their other holders."""

    directory: ChunkDirectory
    store: ChunkStore
    holders: ChunkHolders
    replicator: ChunkReplicator
    clock: MarketClock

    def __post_init__(self) -> None:
        self._next_pass_at = -math.inf
        # Until the first pass ends, the number of chunks is unknown and must not count as 0.
        self._latest_pass = _RepairPass(-1, 0, 0, chunk_count=1)

    async def count_degraded_chunks(self) -> int:
        """Return the number of this node's chunks without a confirmed second copy now.

        All of them count while a live holder does not answer or the latest pass is outdated. That
        includes the chunks written since that pass, whose other holder is unknown.
        """
        if await self.holders.probe_holders() and not self._is_pass_outdated():
            return self._latest_pass.degraded_count
        latest = self._latest_pass
        new_chunk_count = self.directory.write_count - latest.write_count
        return latest.chunk_count + new_chunk_count + latest.unreadable_directory_count

    async def repair_if_due(self) -> None:
        """Run a pass periodically, after damage, and when a holder starts or stops."""
        if self._is_pass_outdated() or time.monotonic() >= self._next_pass_at:
            degraded_count = await self.repair_chunks()
            interval_seconds = _RETRY_INTERVAL_SECONDS if degraded_count else _PASS_INTERVAL_SECONDS
            self._next_pass_at = time.monotonic() + interval_seconds

    async def repair_chunks(self) -> int:
        """Run one pass. Return the number of chunks that remain without a confirmed second copy."""
        await self.holders.probe_holders()
        directory = self.directory
        result = _RepairPass(self.holders.generation, directory.damage_count, directory.write_count)
        async for chunks in self._iterate_batches(result.record_listing_error):
            started_at = time.monotonic()
            result.chunk_count += len(chunks)
            try:
                await self._repair_batch(chunks, result)
            except LatticeError as error:  # Another buyer's store may be available.
                _logger.warning("chunk_repair_failed", error=str(error))
                result.degraded_chunks.update(set(chunks) - result.redundant_chunks)
            await _pause_after_work(started_at)
        self._latest_pass = result
        return result.degraded_count

    async def copy_chunks_to_store(self) -> None:
        """Copy each chunk of which this node is the first or only holder, as the budget allows."""
        async for chunks in self._iterate_batches():
            started_at, buyer_id = time.monotonic(), chunks[0].buyer_id
            try:
                records = await self.store.get_records(buyer_id, [x.chunk_hash for x in chunks])
                await _pause_after_work(started_at)
                for chunk in chunks:
                    if self._is_needed(record := records[chunk.chunk_hash]) and (
                        record.holder_ids[0] == self.holders.node_id
                        or chunk in self._latest_pass.degraded_chunks
                    ):
                        await self._copy_chunk(chunk, record.expiry)
            except LatticeError as error:  # Another buyer's store may be available.
                _logger.warning("chunk_copy_failed", error=str(error))

    async def scrub_chunks(self) -> None:
        """Read every file that may be needed. A damaged one starts a pass, which replaces it."""
        chunks = [
            chunk
            async for batch in self._iterate_batches()
            for chunk in batch
            if chunk not in self._latest_pass.redundant_chunks
        ]
        for chunk in chunks:
            byte_count = len(await self._read_local_copy(chunk) or b"")
            seconds = _SCRUB_SECONDS_PER_CHUNK * byte_count / UPLOAD_CHUNK_BYTES
            await asyncio.sleep(min(seconds, _MAX_SCRUB_PAUSE_SECONDS / len(chunks)))

    def _is_pass_outdated(self) -> bool:
        self.holders.refresh_holders()
        return (
            self._latest_pass.generation != self.holders.generation
            or self._latest_pass.damage_count != self.directory.damage_count
        )

    def _is_needed(self, record: ChunkRecord) -> bool:
        return self.holders.node_id in record.holder_ids and not record.is_in_store

    async def _read_local_copy(self, chunk: ChunkId) -> bytes | None:
        with suppress(OSError):  # The directory records the file as damaged.
            return await asyncio.to_thread(self.directory.read_chunk, chunk)
        return None

    async def _copy_chunk(self, chunk: ChunkId, expiry: float) -> None:
        if content := await self._read_local_copy(chunk):
            await self.replicator.budget.take_spare_bytes(chunk.buyer_id, len(content))
            await self.replicator.write_to_store(chunk, content, expiry)

    async def _iterate_batches(
        self, on_error: Callable[[OSError], None] = lambda _: None
    ) -> AsyncIterator[list[ChunkId]]:
        batches = self.directory.iterate_batches(_BATCH_SIZE, on_error)
        while chunks := await asyncio.to_thread(next, batches, None):
            yield chunks

    async def _repair_batch(self, chunks: Sequence[ChunkId], result: _RepairPass) -> None:
        buyer_id = chunks[0].buyer_id
        records = await self.store.get_records(buyer_id, [x.chunk_hash for x in chunks])
        needed = {key: record for key, record in records.items() if self._is_needed(record)}
        # A restored location can name the holders from which a repair has moved the chunk here.
        unlisted = {key: x for key, x in records.items() if x.holder_ids and key not in needed}
        find_degraded_chunks = self.replicator.find_degraded_chunks
        needed |= {x: unlisted[x] for x in await find_degraded_chunks(buyer_id, unlisted, 0.0)}
        result.redundant_chunks.update(x for x in chunks if x.chunk_hash not in needed)
        await asyncio.to_thread(self._update_files, chunks, needed, self.clock())
        unconfirmed = {x: needed[x] for x in await find_degraded_chunks(buyer_id, needed, 0.0)}
        for chunk_hash in await find_degraded_chunks(buyer_id, unconfirmed, MAX_ABSENCE_SECONDS):
            try:
                if not await self._repair_chunk(chunk := ChunkId(buyer_id, chunk_hash)):
                    break
                del unconfirmed[chunk_hash]
            except LatticeError as error:  # Another chunk may have a readable copy.
                _logger.warning("chunk_repair_failed", error=str(error))
                if error.code is ErrorCode.NOT_FOUND:  # Only another upload can restore it.
                    self.directory.forget_damage(chunk)
                elif error.code is ErrorCode.RATE_LIMITED:
                    break
        result.degraded_chunks.update(ChunkId(buyer_id, x) for x in unconfirmed)
        # An offline command has sold these, and could not fetch their content.
        if sold_hashes := [key for key, record in needed.items() if record.expiry == math.inf]:
            await self.replicator.retain_chunks(buyer_id, sold_hashes)
            result.degraded_chunks -= {ChunkId(buyer_id, x) for x in sold_hashes}

    async def _repair_chunk(self, chunk: ChunkId) -> bool:
        """Write the missing copy. Return False if no holder can take it."""
        local_content = await self._read_local_copy(chunk)
        content = local_content or await self.replicator.read_chunk(chunk)
        # Without a second holder, the store could get more bytes than its disks take.
        expiry = self.clock() + _MIN_RETENTION_SECONDS
        return await self.replicator.write_to_holders(
            chunk, content, expiry, has_local_copy=local_content is not None
        )

    def _update_files(
        self, chunks: Sequence[ChunkId], needed: Mapping[str, ChunkRecord], market_time: float
    ) -> None:
        """A file outlives its last known expiry, so an empty or outdated store deletes nothing."""
        for chunk in chunks:
            with suppress(OSError):  # A read-only disk can still be the source of a repair.
                if (record := needed.get(chunk.chunk_hash)) is None:
                    self.directory.forget_damage(chunk)
                    self.directory.delete_if_expired(chunk, market_time)
                elif record.expiry < math.inf:
                    self.directory.verify_if_modified(chunk)
                    self.directory.postpone_deletion(chunk, record.expiry)


async def _pause_after_work(started_at: float) -> None:
    await asyncio.sleep(min(_PAUSE_RATIO * (time.monotonic() - started_at), _MAX_PAUSE_SECONDS))
