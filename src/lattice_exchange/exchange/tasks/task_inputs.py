"""Turns a request into the files that workers read, whether its features are inline or chunks."""

import asyncio
import hashlib
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

import msgspec

from lattice_exchange.exchange.market.market_caches import MarketCaches
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.tasks.chunk_cache import ChunkCache
from lattice_exchange.exchange.tasks.task_jobs import TaskUpload
from lattice_exchange.exchange.workers.cache_files import (
    CacheDirectory,
    CacheFile,
    save_bytes,
)
from lattice_exchange.exchange.workers.worker_pool import LARGE_VALIDATION_ROW_COUNT
from lattice_exchange.protocol.api_quotes import TaskRequest, encode_task_request
from lattice_exchange.protocol.chunks import split_request

LARGE_TASK_VALUE_COUNT = 2**25
LARGE_TRAINING_ROW_COUNT = 50_000


@dataclass(frozen=True)
class SplitRequest:
    """A request in its stored form, in which large features are the hashes of chunks.

    Attributes:
        inline_chunks: The chunks of the features that arrived inside the request, by hash.
        training_hash: Equal for the requests that train the same networks.
        rows_hash: Equal for those that differ only in their model, and so share some networks.
    """

    request: TaskRequest
    inline_chunks: dict[str, memoryview]
    encoded_request: bytes
    request_hash: str
    training_hash: str
    rows_hash: str

    @classmethod
    def from_request(cls, request: TaskRequest) -> Self:
        """Split and hash `request`, which takes too long for an event loop."""
        request, inline_chunks = split_request(request)
        model = request.model.get_nearest_fast_model()
        rows = msgspec.msgpack.encode(
            [request.train, request.label_groups, request.get_schema_version()]
        )
        encoded_request = encode_task_request(request)
        contents = encoded_request, rows + msgspec.msgpack.encode(model), rows
        hashes = (hashlib.sha256(content).hexdigest() for content in contents)
        return cls(request, inline_chunks, encoded_request, *hashes)

    @property
    def is_large(self) -> bool:
        """Whether the task is prepared at the lowest priority, and with few others."""
        train, validation = self.request.train, self.request.validation
        return (
            train.count_values() + validation.count_values() >= LARGE_TASK_VALUE_COUNT
            or len(train.labels) >= LARGE_TRAINING_ROW_COUNT
            or len(validation.labels) >= LARGE_VALIDATION_ROW_COUNT
        )


@dataclass(frozen=True)
class UploadLoader:
    """Writes a request's files, and fetches the chunks that this node lacks."""

    schemas: SchemaRegistry
    market_caches: MarketCaches
    chunks: ChunkCache
    cache_directory: CacheDirectory

    async def load_upload(
        self, buyer_id: str, split: SplitRequest, object_names: Sequence[str] | None = None
    ) -> TaskUpload:
        """Return the files of `split`, or raise as `ChunkCache.load_files` does."""
        schema = await self.schemas.require_schema(split.request.get_schema_version())
        context_file = await self.market_caches.get_cache(schema.version).get_context_file()
        files: dict[str, CacheFile] = {}
        for chunk_hash, content in split.inline_chunks.items():
            _, files[chunk_hash] = await self.chunks.cache_chunk(buyer_id, content, chunk_hash)
        other_hashes = [x for x in split.request.list_chunk_hashes() if x not in files]
        files |= await self.chunks.load_files(buyer_id, other_hashes, object_names)
        request_file = self.cache_directory.allocate_file("request")
        await asyncio.to_thread(save_bytes, split.encoded_request, request_file)
        return TaskUpload(request_file, files, context_file, schema.input_width, schema.class_names)
