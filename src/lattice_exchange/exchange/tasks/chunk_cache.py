"""A node's files of recent chunks. Workers read them while their objects are being written."""

import asyncio
import time
from collections.abc import Mapping, MutableMapping, Sequence
from contextlib import suppress
from weakref import WeakValueDictionary

from lattice_exchange.exchange.background import map_concurrently
from lattice_exchange.exchange.tasks.chunk_writer import MIN_COUNTED_BYTES, ChunkWriter
from lattice_exchange.exchange.tasks.file_cache import FileCache
from lattice_exchange.exchange.workers.cache_files import (
    CacheDirectory,
    CacheFile,
    FilePath,
    save_bytes,
)
from lattice_exchange.protocol.api import MAX_TASK_BYTES, UPLOAD_CHUNK_BYTES
from lattice_exchange.protocol.chunks import hash_chunk
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.groups.encryption import parse_label
from lattice_exchange.store.groups.group_store import (
    CONCURRENT_TRANSFER_COUNT,
    LOSS_ERRORS,
    GroupStore,
    withdraw_objects,
)
from lattice_exchange.tracing.spans import start_span

# The files are plaintext. No deletion has to find them, because none outlasts its use by more.
IDLE_SECONDS = 25.0

_MAX_CACHED_BYTES = MAX_TASK_BYTES


class ChunkCache:
    """Receives chunks, and fetches those that this node lacks."""

    def __init__(
        self, groups: GroupStore, writer: ChunkWriter, cache_directory: CacheDirectory
    ) -> None:
        self.writer = writer
        self._groups = groups
        self._cache_directory = cache_directory
        # A file is found as long as it is recent, or a request or a write refers to it.
        self._files = WeakValueDictionary[tuple[str, str], CacheFile]()
        self._recent_files: MutableMapping[str, tuple[CacheFile, float]] = FileCache(
            _MAX_CACHED_BYTES,
            lambda entry: entry[0],
            MIN_COUNTED_BYTES,
            lambda _, entry: time.monotonic() - entry[1] > IDLE_SECONDS,
        )

    async def receive_chunk(self, buyer_id: str, content: bytes, *, write_behind: bool) -> str:
        """Cache and store a chunk, and return its hash. Raises `RateLimitError`."""
        self.writer.require_capacity(buyer_id)
        chunk_hash, file = await self.cache_chunk(buyer_id, content)
        await self.writer.write_chunk(
            buyer_id, chunk_hash, file, len(content), write_behind=write_behind
        )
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
        file = self._find_file(buyer_id, chunk_hash) or file
        self._keep_file(buyer_id, chunk_hash, file)
        return chunk_hash, file

    async def cache_file(self, buyer_id: str, path: FilePath) -> list[tuple[str, CacheFile]]:
        """Call `cache_chunk` for each chunk of a plain file."""
        chunks = []
        with await asyncio.to_thread(open, path, "rb") as file:
            while content := await asyncio.to_thread(file.read, UPLOAD_CHUNK_BYTES):
                chunks.append(await self.cache_chunk(buyer_id, content))
        return chunks

    async def load_files(
        self, buyer_id: str, chunk_hashes: Sequence[str], object_names: Sequence[str] | None = None
    ) -> dict[str, CacheFile]:
        """Return the file of each chunk by its hash, or raise `not_found`.

        `object_names` are those of a stored task. By default, any of the buyer's uploads serves.
        """
        files = {x: file for x in chunk_hashes if (file := self._find_file(buyer_id, x))}
        if uncached_hashes := [x for x in dict.fromkeys(chunk_hashes) if x not in files]:
            if object_names is None:
                found_names = await self.writer.find_chunks(buyer_id, uncached_hashes)
                object_names = list(found_names.values())
            names_by_label: dict[str, list[str]] = {}
            for name in object_names:
                names_by_label.setdefault(parse_label(name), []).append(name)
            files |= await self._fetch_files(buyer_id, uncached_hashes, names_by_label)
        return files

    async def _fetch_files(
        self, buyer_id: str, chunk_hashes: Sequence[str], names_by_label: Mapping[str, list[str]]
    ) -> dict[str, CacheFile]:
        """Try every chunk, so that one further upload replaces all that are lost."""
        files, lost_names = {}, []
        derive_label = self._groups.storage_key.derive_label

        async def fetch_file(chunk_hash: str) -> None:
            for name in names_by_label.get(derive_label(buyer_id, chunk_hash), ()):
                with suppress(*LOSS_ERRORS):
                    content = await self._groups.read_object(name, chunk_hash)
                    _, files[chunk_hash] = await self.cache_chunk(buyer_id, content, chunk_hash)
                    return
                lost_names.append(name)

        with start_span("task.fetch", "remote", chunk_count=len(chunk_hashes)):
            await map_concurrently(fetch_file, chunk_hashes, CONCURRENT_TRANSFER_COUNT)
        await withdraw_objects(self._groups.store, lost_names)
        if missing_hash := next((x for x in chunk_hashes if x not in files), None):
            # A whole hash in a log would be the secret of the chunk's key.
            message = f"buyer {buyer_id} has no chunk {missing_hash[:12]}...; upload it again"
            raise LatticeError(ErrorCode.NOT_FOUND, message)
        return files

    def _find_file(self, buyer_id: str, chunk_hash: str) -> CacheFile | None:
        file = self._files.get((buyer_id, chunk_hash))
        return file if file is not None and file.exists() else None

    def _keep_file(self, buyer_id: str, chunk_hash: str, file: CacheFile) -> None:
        self._files[buyer_id, chunk_hash] = file
        self._recent_files[f"{buyer_id}/{chunk_hash}"] = file, time.monotonic()
