"""The market's schemas and public reference sets. Each is published once and never changes."""

import asyncio
import hashlib
from collections.abc import Callable, Mapping

import msgspec
import numpy as np

from lattice_exchange.datasets.labels import encode_labels
from lattice_exchange.datasets.schema import Schema, SchemaFile, build_schema
from lattice_exchange.exchange.market import schema_files
from lattice_exchange.exchange.market.dataset_decoding import decode_dataset
from lattice_exchange.exchange.market.placeholder_rows import HashedRows, require_no_placeholders
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.protocol.api import Dataset, SchemaFileInfo, SchemaInfo
from lattice_exchange.protocol.api_operator import SchemaRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.schema_versions import FIRST_SCHEMA_VERSION, decode_schema_version
from lattice_exchange.store.base import Put, Store
from lattice_exchange.store.blobs import get_blob, put_blob
from lattice_exchange.valuation.pilots import planning

SCHEMA_KEY = "schema/current"  # That of the first schema.
LATER_SCHEMA_PREFIX = "schema/version/"
_POLL_INTERVAL_SECONDS = 0.25


class SchemaRegistry:
    """Publishes schemas, and keeps each in memory once it has been read."""

    def __init__(self, store: Store, workers: WorkerPool) -> None:
        self._store = store
        self._workers = workers
        self._schemas: dict[int, Schema] = {}
        self._hashes: dict[int, str] = {}
        self._class_counts: dict[int, tuple[int, ...]] = {}
        self._class_count_lock = asyncio.Lock()

    def get_schema(self, version: int = FIRST_SCHEMA_VERSION) -> Schema:
        """Return a schema that this node has loaded, or raise `unavailable`."""
        if version not in self._schemas:
            raise LatticeError(ErrorCode.UNAVAILABLE, "this node has not loaded a schema")
        return self._schemas[version]

    def get_hash(self, schema: Schema) -> str:
        """Return `Schema.hash` of a loaded schema, without computing it again."""
        return self._hashes[schema.version]

    async def find_schema(self, version: int = FIRST_SCHEMA_VERSION) -> Schema | None:
        """Return a schema, or None if the operator has not published it."""
        if version not in self._schemas and (
            schema := await self._store.get_object(build_schema_key(version), Schema)
        ):
            self._schemas[version], self._hashes[version] = schema, schema.hash
        return self._schemas.get(version)

    async def require_schema(self, version: int = FIRST_SCHEMA_VERSION) -> Schema:
        """Return a schema, or raise `not_found`."""
        if (schema := await self.find_schema(version)) is None:
            suffix = "" if version == FIRST_SCHEMA_VERSION else f" with schema_version={version}"
            message = f"the operator has not published a schema{suffix}"
            raise LatticeError(ErrorCode.NOT_FOUND, message)
        return schema

    async def wait_for_schema(self, version: int = FIRST_SCHEMA_VERSION) -> Schema:
        """Return a schema once the node's periodic refresh has loaded the first one."""
        while FIRST_SCHEMA_VERSION not in self._schemas:  # noqa: ASYNC110
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        return await self.require_schema(version)

    async def search_schemas(self, is_match: Callable[[Schema], bool]) -> Schema | None:
        """Load the schemas in order, up to the first match. Without one, all are loaded."""
        version = FIRST_SCHEMA_VERSION
        while (schema := await self.find_schema(version)) and not is_match(schema):
            version += 1
        return schema

    async def resolve_hash(self, schema_hash: str) -> Schema:
        """Return the schema with `schema_hash`, or the first schema if none has it."""
        first = await self.wait_for_schema()
        return await self.search_schemas(lambda x: self.get_hash(x) == schema_hash) or first

    async def publish_schema(
        self,
        request: SchemaRequest,
        build_puts: Callable[[Schema], list[Put]] = lambda _: [],
        condition: Mapping[str, str | None] | None = None,
    ) -> Schema:
        """Fit and store a schema, or raise `idempotency_conflict` if another has its version.

        The write that stores it also stores the result of `build_puts`, and expects the revisions
        of `condition`.
        """
        version = decode_schema_version(request.schema_version)
        await self._require_predecessor(version)
        schema = msgspec.structs.replace(
            await self._workers.run_job(fit_schema, request),
            encoder_file=await schema_files.assemble_file(self._store, request.encoder_chunks),
            probe_file=await schema_files.assemble_file(self._store, request.probe_chunks),
        )
        if await self.find_schema(version) is None:
            _require_storable_pilot(schema)
            if schema.encoder_file:
                await schema_files.require_valid_encoder(
                    self._store, self._workers, schema.encoder_file
                )
            reference, key = msgspec.msgpack.encode(request.reference), build_schema_key(version)
            await put_blob(self._store, _build_reference_key(schema), reference)
            puts = [Put(key, msgspec.msgpack.encode(schema)), *build_puts(schema)]
            await self._store.write_documents(
                puts, expected_revisions={key: None, **(condition or {})}
            )
        published = await self.require_schema(version)
        # Release 0.1.0 fitted the same schema without column scales.
        is_same_fit = published in (schema, msgspec.structs.replace(schema, column_scale_bytes=b""))
        if not is_same_fit and not await self._is_same_request(published, schema, request):
            raise _build_conflict_error(published)
        return published

    async def store_chunk(self, content: bytes, version: int = FIRST_SCHEMA_VERSION) -> str:
        """Store a chunk and return its hash. After publication, it must be one of the schema's."""
        await self._require_predecessor(version)
        chunk_hash = hashlib.sha256(content).hexdigest()
        published = await self.find_schema(version)
        if published and not any(chunk_hash in file.chunk_hashes for file in published.files):
            raise _build_conflict_error(published)
        await self._store.put_document(schema_files.build_chunk_key(chunk_hash), content)
        return chunk_hash

    async def read_chunk(self, sha256: str, chunk_index: int) -> bytes:
        """Return a chunk of the published file with the hash `sha256`, or raise `not_found`."""
        schema = await self.search_schemas(lambda x: any(y.sha256 == sha256 for y in x.files))
        for file in schema.files if schema else ():
            if file.sha256 == sha256:
                return await schema_files.read_chunk(self._store, file, chunk_index)
        raise LatticeError(ErrorCode.NOT_FOUND, f"the schema has no file with {sha256=}")

    async def get_reference_set(self, version: int = FIRST_SCHEMA_VERSION) -> Dataset:
        """Return the reference set on which a schema was fitted."""
        key = _build_reference_key(await self.require_schema(version))
        if (encoded := await get_blob(self._store, key)) is None:
            raise LatticeError(ErrorCode.INTERNAL_ERROR, "the store has lost the reference set")
        return msgspec.msgpack.decode(encoded, type=Dataset)

    async def count_reference_classes(self, version: int) -> tuple[int, ...]:
        """Return the number of rows in each class of a schema's reference set."""
        async with self._class_count_lock:
            if version not in self._class_counts:
                reference = await self.get_reference_set(version)
                names = self.get_schema(version).class_names
                labels = encode_labels(np.array(reference.labels), names)
                counts = np.bincount(labels, minlength=len(names))
                self._class_counts[version] = tuple(counts.tolist())
        return self._class_counts[version]

    async def _is_same_request(
        self, published: Schema, fitted: Schema, request: SchemaRequest
    ) -> bool:
        """Compare all but the transform, whose rounding depends on the processor and on NumPy."""
        if (fitted.input_width, fitted.dimension) != (published.input_width, published.dimension):
            return False
        comparable = msgspec.structs.replace(
            fitted,
            mean_bytes=published.mean_bytes,
            projection_bytes=published.projection_bytes,
            column_scale_bytes=published.column_scale_bytes,
        )
        return (
            comparable == published
            and await self.get_reference_set(published.version) == request.reference
        )

    async def _require_predecessor(self, version: int) -> None:
        if version > FIRST_SCHEMA_VERSION and await self.find_schema(version - 1) is None:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"schema_version={version} needs a published schema with version {version - 1}",
            )


def fit_schema(request: SchemaRequest) -> Schema:
    """Validate the reference set and fit the public transform on it. Runs in a worker."""
    reference = request.reference
    features, labels = decode_dataset(reference, "reference", reference.width, request.class_names)
    require_no_placeholders("reference", HashedRows.from_features(features), labels)
    return build_schema(
        features,
        np.array(request.class_names)[labels],
        class_names=request.class_names,
        feature_names=request.feature_names,
        encoder=request.encoder,
        encoder_version=request.encoder_version,
        version=decode_schema_version(request.schema_version),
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
        schema_version=schema.version,
    )


def _require_storable_pilot(schema: Schema) -> None:
    linear = planning.build_architecture(schema.transform, schema.class_count)
    if not planning.is_state_storable(linear):
        raise LatticeError(
            ErrorCode.LIMIT_EXCEEDED,
            f"{schema.input_width} features and {schema.class_count} classes give a pilot of "
            f"{linear.parameter_count} parameters, and the limit is "
            f"{planning.MAX_PARAMETER_COUNT}; use fewer features or fewer classes",
        )


def _describe_file(file: SchemaFile | None) -> SchemaFileInfo | None:
    return SchemaFileInfo(file.sha256, file.size_bytes, len(file.chunk_hashes)) if file else None


def _build_conflict_error(published: Schema) -> LatticeError:
    return LatticeError(
        ErrorCode.IDEMPOTENCY_CONFLICT,
        f"schema {published.hash} is already published as version {published.version}, and "
        "commitments depend on it; publish another schema with the next schema_version",
    )


def build_schema_key(version: int) -> str:
    return SCHEMA_KEY if version == FIRST_SCHEMA_VERSION else f"{LATER_SCHEMA_PREFIX}{version}"


def _build_reference_key(schema: Schema) -> str:
    return f"schema/reference/{schema.hash}"
