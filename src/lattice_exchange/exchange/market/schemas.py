"""The market's schema and public reference set, which are published once and never change."""

import asyncio
import hashlib
from collections.abc import Callable

import msgspec
import numpy as np

from lattice_exchange.datasets.labels import encode_labels
from lattice_exchange.datasets.schema import Schema, SchemaFile, build_schema
from lattice_exchange.exchange.market import schema_files
from lattice_exchange.exchange.market.dataset_decoding import decode_dataset
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.protocol.api import Dataset, SchemaFileInfo, SchemaInfo
from lattice_exchange.protocol.api_operator import SchemaRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import Put, Store
from lattice_exchange.store.blobs import get_blob, put_blob

SCHEMA_KEY = "schema/current"
_POLL_INTERVAL_SECONDS = 0.25


class SchemaRegistry:
    """Publishes the schema, and keeps it in memory once any node has published it."""

    def __init__(self, store: Store, workers: WorkerPool) -> None:
        self._store = store
        self._workers = workers
        self._schema: Schema | None = None
        self._class_counts: tuple[int, ...] = ()
        self._class_count_lock = asyncio.Lock()

    def get_schema(self) -> Schema:
        """Return the schema that this node has loaded, or raise `unavailable`."""
        if self._schema is None:
            raise LatticeError(ErrorCode.UNAVAILABLE, "this node has not loaded a schema")
        return self._schema

    async def find_schema(self) -> Schema | None:
        """Return the schema, or None if the operator has not published one."""
        if self._schema is None:
            self._schema = await self._store.get_object(SCHEMA_KEY, Schema) or self._schema
        return self._schema

    async def require_schema(self) -> Schema:
        """Return the schema, or raise `not_found`."""
        if (schema := await self.find_schema()) is None:
            raise LatticeError(ErrorCode.NOT_FOUND, "the operator has not published a schema")
        return schema

    async def wait_for_schema(self) -> Schema:
        """Return the schema once the node's periodic refresh has loaded it."""
        while self._schema is None:  # noqa: ASYNC110
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        return self._schema

    async def publish_schema(
        self, request: SchemaRequest, build_puts: Callable[[Schema], list[Put]] = lambda _: []
    ) -> Schema:
        """Fit and store the schema, or raise `idempotency_conflict` if another one exists.

        The write that stores it also stores the result of `build_puts`.
        """
        schema = msgspec.structs.replace(
            await self._workers.run_job(fit_schema, request),
            encoder_file=await schema_files.assemble_file(self._store, request.encoder_chunks),
            probe_file=await schema_files.assemble_file(self._store, request.probe_chunks),
        )
        if await self.find_schema() is None:
            reference = msgspec.msgpack.encode(request.reference)
            await put_blob(self._store, _build_reference_key(schema), reference)
            puts = [Put(SCHEMA_KEY, msgspec.msgpack.encode(schema)), *build_puts(schema)]
            await self._store.write_documents(puts, expected_revisions={SCHEMA_KEY: None})
        published = await self.require_schema()
        # Release 0.1.0 fitted the same schema without column scales.
        if published not in (schema, msgspec.structs.replace(schema, column_scale_bytes=b"")):
            raise _build_conflict_error(published)
        return published

    async def store_chunk(self, content: bytes) -> str:
        """Store a chunk and return its hash. After publication, it must be one of the schema's."""
        chunk_hash = hashlib.sha256(content).hexdigest()
        published = await self.find_schema()
        if published and not any(chunk_hash in file.chunk_hashes for file in published.files):
            raise _build_conflict_error(published)
        await self._store.put_document(schema_files.build_chunk_key(chunk_hash), content)
        return chunk_hash

    async def read_chunk(self, sha256: str, chunk_index: int) -> bytes:
        """Return a chunk of the published file with the hash `sha256`, or raise `not_found`."""
        for file in (await self.require_schema()).files:
            if file.sha256 == sha256:
                return await schema_files.read_chunk(self._store, file, chunk_index)
        raise LatticeError(ErrorCode.NOT_FOUND, f"the schema has no file with {sha256=}")

    async def get_reference_set(self) -> Dataset:
        """Return the reference set on which the schema was fitted."""
        encoded = await get_blob(self._store, _build_reference_key(await self.require_schema()))
        if encoded is None:
            raise LatticeError(ErrorCode.INTERNAL_ERROR, "the store has lost the reference set")
        return msgspec.msgpack.decode(encoded, type=Dataset)

    async def count_reference_classes(self) -> tuple[int, ...]:
        """Return the reference set's number of rows in each class."""
        async with self._class_count_lock:
            if not self._class_counts:
                reference, names = await self.get_reference_set(), self.get_schema().class_names
                labels = encode_labels(np.array(reference.labels), names)
                self._class_counts = tuple(np.bincount(labels, minlength=len(names)).tolist())
        return self._class_counts


def fit_schema(request: SchemaRequest) -> Schema:
    """Validate the reference set and fit the public transform on it. Runs in a worker."""
    reference = request.reference
    features, labels = decode_dataset(reference, "reference", reference.width, request.class_names)
    return build_schema(
        features,
        np.array(request.class_names)[labels],
        class_names=request.class_names,
        feature_names=request.feature_names,
        encoder=request.encoder,
        encoder_version=request.encoder_version,
        max_dimension=request.max_dimension,
    )


def describe_schema(schema: Schema) -> SchemaInfo:
    """Return the wire form of `schema`, without the transform."""
    return SchemaInfo(
        schema_hash=schema.hash,
        encoder=schema.encoder,
        encoder_version=schema.encoder_version,
        class_names=list(schema.class_names),
        input_width=schema.input_width,
        dimension=schema.dimension,
        feature_names=list(schema.feature_names),
        encoder_file=_describe_file(schema.encoder_file),
        probe_file=_describe_file(schema.probe_file),
    )


def _describe_file(file: SchemaFile | None) -> SchemaFileInfo | None:
    return SchemaFileInfo(file.sha256, file.size_bytes, len(file.chunk_hashes)) if file else None


def _build_conflict_error(published: Schema) -> LatticeError:
    return LatticeError(
        ErrorCode.IDEMPOTENCY_CONFLICT,
        f"schema {published.hash} is already published, and commitments depend on it",
    )


def _build_reference_key(schema: Schema) -> str:
    return f"schema/reference/{schema.hash}"
