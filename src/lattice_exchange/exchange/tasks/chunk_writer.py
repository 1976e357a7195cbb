"""Stores buyers' chunks as encrypted objects, one group for each upload.

An **upload** is the set of chunks that one `find_missing_chunks` has returned on this node. Its
objects are published together, so a chunk costs no write of the store. A chunk counts as stored
only once it is published, and a crash before that only makes the client send it again.
"""

import asyncio
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial

from cachetools import TTLCache

from lattice_exchange.exchange.background import map_concurrently
from lattice_exchange.exchange.errors import RateLimitError
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.tasks.storage_quota import StorageQuota
from lattice_exchange.exchange.workers.cache_files import FilePath, read_object
from lattice_exchange.exchange.workers.fair_slots import FairSlots
from lattice_exchange.protocol.api import UPLOAD_CHUNK_BYTES
from lattice_exchange.protocol.chunks import MAX_INLINE_BYTES
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.groups.encryption import GroupKey
from lattice_exchange.store.groups.group_store import CONCURRENT_TRANSFER_COUNT, GroupStore
from lattice_exchange.tracing.spans import start_span

# A smaller chunk counts as this much, which bounds the number of files and objects.
MIN_COUNTED_BYTES = MAX_INLINE_BYTES
# Beyond this many unfinished writes of all buyers, only a buyer without one may upload a chunk.
MAX_TOTAL_PENDING_WRITE_COUNT = 128
# Beyond this many of one buyer, each of its uploads waits for its write.
_MAX_PENDING_WRITE_COUNT = 32
_RETRY_AFTER_SECONDS = 1.0
# A request for the task usually publishes an upload before this delay has passed.
_PUBLICATION_DELAY_SECONDS = 0.25
_UPLOAD_SECONDS = 3_600.0
_MAX_EXPECTED_CHUNK_COUNT = 65_536
# Chunks that no `find_missing_chunks` on this node has announced share a group within these limits.
_UNANNOUNCED_SECONDS = 60.0
_MAX_UNANNOUNCED_CHUNK_COUNT = 2_048
_MAX_BUYER_COUNT = 4_096


@dataclass(eq=False)
class _Upload:
    """The state of one group, which is created for the first chunk.

    Attributes:
        expected_labels: The announced chunks that have yet to be written.
        unpublished_bytes: The counted size of each written object that the record lacks, by name.
        is_closed: The group was deleted, so it takes no further chunk.
    """

    expected_labels: set[str] = field(default_factory=set)
    unpublished_bytes: dict[str, int] = field(default_factory=dict)
    chunk_count: int = 0
    key: GroupKey | None = None
    is_closed: bool = False
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)


class ChunkWriter:
    """A chunk's label is derived from its buyer's ID, so no buyer learns of another's chunks."""

    def __init__(self, groups: GroupStore, quota: StorageQuota) -> None:
        self._groups = groups
        self._quota = quota
        self._uploads: TTLCache[str, _Upload] = TTLCache(_MAX_EXPECTED_CHUNK_COUNT, _UPLOAD_SECONDS)
        self._unannounced_uploads: TTLCache[str, _Upload] = TTLCache(
            _MAX_BUYER_COUNT, _UNANNOUNCED_SECONDS
        )
        self._transfer_slots = FairSlots(2 * CONCURRENT_TRANSFER_COUNT)
        self._writes: KeyedTasks[None] = KeyedTasks("write_chunk")
        self._publications: KeyedTasks[None] = KeyedTasks("publish_chunks")
        self._pending_counts: Counter[str] = Counter()

    async def find_chunks(self, buyer_id: str, chunk_hashes: Iterable[str]) -> dict[str, str]:
        """Return the object of each stored chunk by hash, once this node's writes have ended."""
        labels = {self._derive_label(buyer_id, x): x for x in chunk_hashes}
        if writes := [write for label in labels if (write := self._writes.get_task(label))]:
            with start_span("objects.backlog", "remote", chunk_count=len(writes)):
                await asyncio.wait(writes)
        await self._publish_labels(labels)
        names = await self._groups.find_objects(labels)
        return {labels[label]: name for label, name in names.items()}

    async def find_missing_chunks(self, buyer_id: str, chunk_hashes: Sequence[str]) -> list[str]:
        """Return the hashes that are not stored, and expect them as one upload."""
        names = await self.find_chunks(buyer_id, chunk_hashes)
        missing_hashes = [x for x in dict.fromkeys(chunk_hashes) if x not in names]
        self._expect_chunks(buyer_id, missing_hashes)
        return missing_hashes

    def require_capacity(self, buyer_id: str) -> None:
        """Raise `RateLimitError` if the buyer may not add to this node's backlog of writes."""
        counts = self._pending_counts
        if counts[buyer_id] and counts.total() >= MAX_TOTAL_PENDING_WRITE_COUNT:
            message = f"this node has yet to store {counts.total()} uploaded chunks"
            raise RateLimitError(message, _RETRY_AFTER_SECONDS)

    async def write_chunk(
        self, buyer_id: str, chunk_hash: str, file: FilePath, byte_count: int, *, write_behind: bool
    ) -> None:
        """Store the chunk in `file`. With `write_behind`, return before it is stored."""
        label = self._derive_label(buyer_id, chunk_hash)
        arguments = buyer_id, label, chunk_hash, file, byte_count
        write = self._writes.start_task(label, self._write_chunk, *arguments)
        if not write_behind or self._pending_counts[buyer_id] >= _MAX_PENDING_WRITE_COUNT:
            await asyncio.shield(write)
        if not write_behind:
            await self._publish_labels([label])

    async def store_files(self, buyer_id: str, files: Mapping[str, FilePath]) -> dict[str, str]:
        """Store those chunks of `files` that are not yet, and return each one's object by hash."""

        async def store_file(chunk_hash: str) -> None:
            label, file = self._derive_label(buyer_id, chunk_hash), files[chunk_hash]
            byte_count = len(await asyncio.to_thread(_read_content, file))
            arguments = buyer_id, label, chunk_hash, file, byte_count
            await asyncio.shield(self._writes.start_task(label, self._write_chunk, *arguments))

        # Later chunks belong to other tasks, whose deletion should free their space.
        self._unannounced_uploads.pop(buyer_id, None)
        names = await self.find_chunks(buyer_id, files)
        if missing_hashes := [x for x in files if x not in names]:
            self._expect_chunks(buyer_id, missing_hashes)
            await map_concurrently(store_file, missing_hashes, CONCURRENT_TRANSFER_COUNT)
            names |= await self.find_chunks(buyer_id, missing_hashes)
            if len(names) < len(files):
                raise _build_deletion_error()
        return names

    async def close(self) -> None:
        """Cancel the unfinished writes."""
        await self._writes.close()
        await self._publications.close()

    def _derive_label(self, buyer_id: str, chunk_hash: str) -> str:
        return self._groups.storage_key.derive_label(buyer_id, chunk_hash)

    def _expect_chunks(self, buyer_id: str, chunk_hashes: Iterable[str]) -> None:
        upload = _Upload({self._derive_label(buyer_id, x) for x in chunk_hashes})
        self._uploads.update(dict.fromkeys(upload.expected_labels, upload))

    async def _write_chunk(
        self, buyer_id: str, label: str, chunk_hash: str, file: FilePath, byte_count: int
    ) -> None:
        self._pending_counts[buyer_id] += 1
        try:
            async with self._transfer_slots.acquire_slot(buyer_id):
                if (upload := await self._select_upload(buyer_id, label)) is not None:
                    await self._write_object(buyer_id, upload, label, chunk_hash, file, byte_count)
        finally:
            self._pending_counts[buyer_id] -= 1

    async def _select_upload(self, buyer_id: str, label: str) -> _Upload | None:
        """Return None if the chunk is stored already."""
        upload = self._uploads.get(label)
        if upload is not None and label in upload.expected_labels and not upload.is_closed:
            return upload
        await self._publish_labels([label])
        if await self._groups.find_objects([label]):
            return None
        upload = self._unannounced_uploads.get(buyer_id)
        if upload is None or upload.is_closed or upload.chunk_count >= _MAX_UNANNOUNCED_CHUNK_COUNT:
            upload = self._unannounced_uploads[buyer_id] = _Upload()
        return upload

    async def _write_object(
        self,
        buyer_id: str,
        upload: _Upload,
        label: str,
        chunk_hash: str,
        file: FilePath,
        byte_count: int,
    ) -> None:
        counted_bytes = max(byte_count, MIN_COUNTED_BYTES)
        expected_bytes = len(upload.expected_labels) * UPLOAD_CHUNK_BYTES
        async with self._quota.reserve_bytes(buyer_id, label, counted_bytes, expected_bytes):
            if upload.key is None:
                async with upload.lock:
                    upload.key = upload.key or await self._groups.create_group(
                        buyer_id, self._quota.retention_seconds
                    )
            read_content = partial(_read_content, file)
            try:
                name = await self._groups.write_object(upload.key, label, read_content, chunk_hash)
            except LatticeError as error:
                upload.is_closed |= error.code is ErrorCode.NOT_FOUND
                raise _build_deletion_error() if upload.is_closed else error from None
        delay_seconds = _PUBLICATION_DELAY_SECONDS if label in upload.expected_labels else 0.0
        upload.expected_labels.discard(label)
        upload.unpublished_bytes[name] = counted_bytes
        upload.chunk_count += 1
        self._uploads[label] = upload
        self._publications.start_task(upload, self._publish_later, upload, delay_seconds)

    async def _publish_later(self, upload: _Upload, delay_seconds: float) -> None:
        while upload.unpublished_bytes:
            await asyncio.sleep(delay_seconds)
            await self._publish_upload(upload)

    async def _publish_labels(self, labels: Collection[str]) -> None:
        uploads = {upload for label in labels if (upload := self._uploads.get(label))}
        await asyncio.gather(*(self._publish_upload(x) for x in uploads if x.unpublished_bytes))

    async def _publish_upload(self, upload: _Upload) -> None:
        async with upload.lock:
            if upload.key is None or not (byte_counts := dict(upload.unpublished_bytes)):
                return
            try:
                await self._groups.publish_objects(upload.key.group_id, byte_counts)
            except LatticeError as error:
                if error.code is not ErrorCode.NOT_FOUND:
                    raise
                upload.is_closed, upload.unpublished_bytes = True, {}
                raise _build_deletion_error() from None
            for name in byte_counts:
                del upload.unpublished_bytes[name]


def _read_content(file: FilePath) -> memoryview:
    try:
        return memoryview(read_object(file))
    except OSError:
        raise LatticeError(ErrorCode.UNAVAILABLE, "the node has lost the file of a chunk") from None


def _build_deletion_error() -> LatticeError:
    message = "a task with some of these chunks was deleted during their upload; repeat the request"
    return LatticeError(ErrorCode.UNAVAILABLE, message)
