"""A node's files of recent chunks. Workers read them while their copies are being written."""

import asyncio
from collections import Counter
from collections.abc import Mapping, MutableMapping, Sequence
from weakref import WeakValueDictionary

from lattice_exchange.exchange.background import map_concurrently
from lattice_exchange.exchange.errors import RateLimitError
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.tasks.chunk_directory import ChunkId
from lattice_exchange.exchange.tasks.chunk_replication import (
    CONCURRENT_TRANSFER_COUNT,
    ChunkReplicator,
)
from lattice_exchange.exchange.tasks.chunk_store import build_chunk_key
from lattice_exchange.exchange.tasks.file_cache import FileCache
from lattice_exchange.exchange.tasks.storage_quota import StorageQuota
from lattice_exchange.exchange.workers.cache_files import (
    CacheDirectory,
    CacheFile,
    FilePath,
    read_object,
    save_bytes,
)
from lattice_exchange.exchange.workers.fair_slots import FairSlots
from lattice_exchange.protocol.api import MAX_TASK_BYTES, UPLOAD_CHUNK_BYTES
from lattice_exchange.protocol.chunks import MAX_INLINE_BYTES, hash_chunk
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import MarketClock

_MAX_CACHED_BYTES = MAX_TASK_BYTES
# Beyond this many unfinished writes of a buyer, each of its uploads waits for its write.
_MAX_PENDING_WRITE_COUNT = 32
# Beyond this many of all buyers, only a buyer without one may upload a chunk.
MAX_TOTAL_PENDING_WRITE_COUNT = 128
_RETRY_AFTER_SECONDS = 1.0
# A smaller chunk counts as this much, which bounds the number of files and documents.
_MIN_COUNTED_BYTES = MAX_INLINE_BYTES


class ChunkCache:
    """Receives, stores and fetches chunks. A new one is stored for `retention_seconds`."""

    def __init__(
        self,
        replicator: ChunkReplicator,
        quota: StorageQuota,
        cache_directory: CacheDirectory,
        retention_seconds: float,
        clock: MarketClock,
    ) -> None:
        self._replicator = replicator
        self._quota = quota
        self._cache_directory = cache_directory
        self._retention_seconds = retention_seconds
        self._clock = clock
        # A file is found as long as it is recent, or a request or a write refers to it.
        self._files = WeakValueDictionary[str, CacheFile]()
        self._recent_files: MutableMapping[str, CacheFile] = FileCache(
            _MAX_CACHED_BYTES, lambda file: file, _MIN_COUNTED_BYTES
        )
        self._transfer_slots = FairSlots(CONCURRENT_TRANSFER_COUNT)
        self._writes: KeyedTasks[None] = KeyedTasks("write_chunk")
        self._pending_counts: Counter[str] = Counter()

    async def find_missing_chunks(self, buyer_id: str, chunk_hashes: Sequence[str]) -> list[str]:
        """Return the hashes that are not durable, once this node's writes of them have ended."""
        keys = (build_chunk_key(buyer_id, chunk_hash) for chunk_hash in chunk_hashes)
        if writes := [write for key in keys if (write := self._writes.get_task(key))]:
            await asyncio.wait(writes)
        return await self._replicator.find_missing_chunks(buyer_id, chunk_hashes)

    async def receive_chunk(self, buyer_id: str, content: bytes, *, write_behind: bool) -> str:
        """Cache and store a chunk, and return its hash. Raises `RateLimitError`."""
        counts = self._pending_counts
        if counts[buyer_id] and counts.total() >= MAX_TOTAL_PENDING_WRITE_COUNT:
            message = f"this node has yet to store {counts.total()} uploaded chunks"
            raise RateLimitError(message, _RETRY_AFTER_SECONDS)
        chunk_hash, file = await self.cache_chunk(buyer_id, content)
        write = self._start_write(buyer_id, chunk_hash, file)
        if not write_behind or self._pending_counts[buyer_id] >= _MAX_PENDING_WRITE_COUNT:
            await asyncio.shield(write)
        return chunk_hash

    async def cache_chunk(
        self, buyer_id: str, content: bytes | memoryview, chunk_hash: str | None = None
    ) -> tuple[str, CacheFile]:
        """Write a chunk to a file only, and return its hash and that file."""
        file = self._cache_directory.allocate_file("chunk")

        def write_file() -> str:
            save_bytes(content, file)
            return chunk_hash or hash_chunk(content)

        chunk_hash = await asyncio.to_thread(write_file)
        key = build_chunk_key(buyer_id, chunk_hash)
        if (existing := self._files.get(key)) is not None and existing.exists():
            file = existing
        self._files[key] = self._recent_files[key] = file
        return chunk_hash, file

    async def cache_file(self, buyer_id: str, path: FilePath) -> list[tuple[str, CacheFile]]:
        """Call `cache_chunk` for each chunk of a plain file."""
        chunks = []
        with await asyncio.to_thread(open, path, "rb") as file:
            while content := await asyncio.to_thread(file.read, UPLOAD_CHUNK_BYTES):
                chunks.append(await self.cache_chunk(buyer_id, content))
        return chunks

    async def load_files(self, buyer_id: str, chunk_hashes: Sequence[str]) -> dict[str, CacheFile]:
        """Return the file of each chunk by its hash, or raise `not_found`."""
        files = {}

        async def load_file(chunk_hash: str) -> None:
            file = self._files.get(build_chunk_key(buyer_id, chunk_hash))
            if file is None or not file.exists():
                content = await self._replicator.read_chunk(ChunkId(buyer_id, chunk_hash))
                _, file = await self.cache_chunk(buyer_id, content, chunk_hash)
            files[chunk_hash] = file

        # The cached files go first, because a fetched one could evict them.
        ordered = sorted(
            chunk_hashes, key=lambda x: build_chunk_key(buyer_id, x) not in self._files
        )
        await map_concurrently(load_file, ordered, CONCURRENT_TRANSFER_COUNT)
        return files

    async def store_files(self, buyer_id: str, files: Mapping[str, FilePath]) -> None:
        """Return once each chunk of `files` is durable."""

        async def store_file(chunk_hash: str) -> None:
            await asyncio.shield(self._start_write(buyer_id, chunk_hash, files[chunk_hash]))

        missing_hashes = await self.find_missing_chunks(buyer_id, list(files))
        await map_concurrently(store_file, missing_hashes, CONCURRENT_TRANSFER_COUNT)

    async def close(self) -> None:
        """Cancel the unfinished writes."""
        await self._writes.close()

    def _start_write(self, buyer_id: str, chunk_hash: str, file: FilePath) -> asyncio.Task[None]:
        key = build_chunk_key(buyer_id, chunk_hash)
        return self._writes.start_task(key, self._write_chunk, buyer_id, chunk_hash, file)

    async def _write_chunk(self, buyer_id: str, chunk_hash: str, file: FilePath) -> None:
        self._pending_counts[buyer_id] += 1
        try:
            async with self._transfer_slots.acquire_slot(buyer_id):
                content = await asyncio.to_thread(_read_content, file)
                byte_count = max(len(content), _MIN_COUNTED_BYTES)
                async with self._quota.reserve_bytes(buyer_id, chunk_hash, byte_count):
                    expires_at = self._clock() + self._retention_seconds
                    await self._replicator.write_chunk(
                        ChunkId(buyer_id, chunk_hash), content, expires_at
                    )
        finally:
            self._pending_counts[buyer_id] -= 1


def _read_content(file: FilePath) -> bytes:
    try:
        return bytes(read_object(file))
    except OSError:
        raise LatticeError(ErrorCode.UNAVAILABLE, "the node has lost the file of a chunk") from None
