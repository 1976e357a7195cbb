"""The replicated store: one collection in a MongoDB replica set."""

import asyncio
import contextlib
import random
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Sequence

from pymongo import DeleteMany, InsertOne, ReplaceOne, UpdateOne
from pymongo.asynchronous.client_session import AsyncClientSession
from pymongo.errors import DuplicateKeyError, PyMongoError
from pymongo.read_concern import ReadConcern
from pymongo.write_concern import WriteConcern

from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.base import (
    Document,
    Put,
    ReplicaStatus,
    RowChanges,
    Store,
    StoreError,
    StoreStatus,
    TransactionProgram,
    WriteBatch,
    compute_key_range,
)
from lattice_exchange.store.config import MongoConfig
from lattice_exchange.store.mongodb_client import (
    COLLECTION_NAME,
    DATABASE_NAME,
    EXPIRY_FIELD,
    QUORUM_SIZE,
    REPLICA_COUNT,
    REPLICA_SET_NAME,
    BsonDocument,
    create_client,
    limit_driver_calls,
)

_Operation = InsertOne[BsonDocument] | ReplaceOne[BsonDocument] | UpdateOne | DeleteMany

_MAJORITY = WriteConcern(w="majority", j=True)
_SNAPSHOT = ReadConcern("snapshot")
# Not a string, so no key or scan reaches it.
_LOCK_ID = 0
_TOUCH = {"$inc": {"lock_count": 1}}
_RETRY_DELAY_RANGE_SECONDS = (0.002, 0.012)
_READ_RETRY_DELAY_SECONDS = 0.05
_STATUS_TIMEOUT_SECONDS = 2.0
_PURGE_BATCH_SIZE = 1000
_ROLES = {"RSPrimary": "primary", "RSSecondary": "secondary"}


class _RevisionMismatchError(Exception):
    """The server that answered, possibly a deposed primary, has another revision."""


class MongoStore(Store):
    """A client of three supervised replicas, which reads and writes only through the primary.

    Every answer rests on a write that a majority has journaled. A deposed primary acknowledges
    an operation that modifies nothing, so no path relies on such an operation alone.
    """

    replica_count = REPLICA_COUNT
    quorum_size = QUORUM_SIZE

    def __init__(self, config: MongoConfig) -> None:
        self._timeout_seconds = config.timeout_seconds
        self._client = create_client(config.addresses, config.tls, replicaSet=REPLICA_SET_NAME)
        self._collection = self._client[DATABASE_NAME].get_collection(
            COLLECTION_NAME, write_concern=_MAJORITY, read_concern=ReadConcern("majority")
        )
        self._linearizable = self._collection.with_options(read_concern=ReadConcern("linearizable"))

    async def get_many(
        self, keys: Iterable[str], *, allow_stale: bool = False
    ) -> dict[str, Document]:
        if not (key_list := list(keys)):
            return {}
        documents = await self._find({"$in": key_list}, len(key_list), False, allow_stale)
        return {document.key: document for document in documents}

    async def scan(
        self,
        prefix: str,
        *,
        after: str | None = None,
        limit: int = 1000,
        reverse: bool = False,
        allow_stale: bool = False,
    ) -> list[Document]:
        start, end = compute_key_range(prefix, after, reverse)
        return await self._find({"$gte": start, "$lt": end}, limit, reverse, allow_stale)

    async def iterate_snapshot(self, prefix: str) -> AsyncIterator[Document]:
        # Confirms the primary, whose snapshot then contains every acknowledged write.
        await self.get(prefix)
        start, end = compute_key_range(prefix, None, reverse=False)
        collection = self._collection.with_options(read_concern=_SNAPSHOT)
        try:
            async with collection.find({"_id": {"$gte": start, "$lt": end}}).sort("_id") as cursor:
                async for row in cursor:
                    yield _decode_document(row)
        except PyMongoError as error:
            raise _convert_error(error, ErrorCode.UNAVAILABLE) from error

    async def purge_expired(self, now: float) -> int:
        is_expired = {EXPIRY_FIELD: {"$lte": now}}
        total_count = 0
        while True:
            with self._apply_deadline(ErrorCode.OUTCOME_UNKNOWN):
                cursor = self._collection.find(is_expired, {"_id": 1}, limit=_PURGE_BATCH_SIZE)
                keys = [row["_id"] async for row in cursor]
                if keys:
                    result = await self._collection.delete_many(
                        {"_id": {"$in": keys}, **is_expired}
                    )
                    total_count += result.deleted_count
            if len(keys) < _PURGE_BATCH_SIZE:
                return total_count

    async def run_transaction(self, program: TransactionProgram) -> None:
        async def run_program(session: AsyncClientSession) -> None:
            # This write is the lock. It turns snapshot isolation into serial execution, and it
            # makes a batch of refusals and replays wait for a majority too.
            await self._collection.update_one({"_id": _LOCK_ID}, _TOUCH, True, session=session)
            rows: dict[str, bytes | None] = {}
            while keys := [key for key in program.list_required_keys(rows) if key not in rows]:
                rows.update(dict.fromkeys(keys))
                found = await self._read_in_transaction(session, keys, "value")
                rows.update({row["_id"]: row["value"] for row in found})
            if operations := _build_row_operations(program.compute_changes(rows)):
                await self._collection.bulk_write(operations, session=session)

        with self._apply_deadline(ErrorCode.OUTCOME_UNKNOWN) as deadline:
            await self._commit_transaction(run_program, deadline)

    async def get_status(self) -> StoreStatus:
        is_available = False
        with contextlib.suppress(PyMongoError), limit_driver_calls(_STATUS_TIMEOUT_SECONDS):
            await self._linearizable.find_one({"_id": _LOCK_ID})
            is_available = True
        servers = self._client.topology_description.server_descriptions()
        replicas = tuple(
            ReplicaStatus(f"{host}:{port}", _ROLES.get(server.server_type_name, "unavailable"))
            for (host, port), server in sorted(servers.items())
        )
        return StoreStatus("mongodb", is_available, REPLICA_COUNT, QUORUM_SIZE, replicas)

    async def close(self) -> None:
        # Closing ends the server sessions, which must not wait for an absent primary.
        with limit_driver_calls(_STATUS_TIMEOUT_SECONDS):
            await self._client.close()

    async def _apply_batch(self, batch: WriteBatch) -> bool:
        with self._apply_deadline(ErrorCode.OUTCOME_UNKNOWN) as deadline:
            while True:
                with contextlib.suppress(_RevisionMismatchError):
                    if _is_single_put(batch):
                        await self._write_single_put(batch)
                    else:
                        await self._commit_transaction(
                            lambda session: self._write_batch(session, batch), deadline
                        )
                    return True
                query = {"_id": {"$in": list(batch.expected_revisions)}}
                rows = await self._linearizable.find(query, {"revision": 1}).to_list()
                if not _has_expected_revisions(batch, rows):
                    return False

    async def _put_unordered(self, puts: Sequence[Put], revision: str) -> None:
        operations = [_build_put_operation(put, revision) for put in puts]
        with self._apply_deadline(ErrorCode.OUTCOME_UNKNOWN):
            await self._collection.bulk_write(operations, ordered=False)

    @contextlib.contextmanager
    def _apply_deadline(self, failure_code: ErrorCode) -> Iterator[float]:
        """Bound the enclosed operations. The driver retries meanwhile, and deduplicates writes."""
        try:
            with limit_driver_calls(self._timeout_seconds):
                yield time.monotonic() + self._timeout_seconds
        except PyMongoError as error:
            raise _convert_error(error, failure_code) from error

    async def _find(
        self, key_filter: BsonDocument, limit: int, reverse: bool, allow_stale: bool
    ) -> list[Document]:
        collection = self._collection if allow_stale else self._linearizable
        with self._apply_deadline(ErrorCode.UNAVAILABLE) as deadline:
            while True:
                # With the default batch size, each further batch costs a quorum round trip.
                cursor = collection.find({"_id": key_filter}, limit=limit, batch_size=limit + 1)
                try:
                    rows = await cursor.sort("_id", -1 if reverse else 1).to_list()
                except PyMongoError:
                    if time.monotonic() + _READ_RETRY_DELAY_SECONDS >= deadline:
                        raise
                    await asyncio.sleep(_READ_RETRY_DELAY_SECONDS)
                else:
                    return [_decode_document(row) for row in rows]

    async def _commit_transaction(
        self, body: Callable[[AsyncClientSession], Awaitable[None]], deadline: float
    ) -> None:
        # `with_transaction` backs off exponentially, which starves a writer behind a busy one.
        async with self._client.start_session() as session:
            while True:
                await session.start_transaction(_SNAPSHOT, _MAJORITY)
                try:
                    await body(session)
                    await _commit_until_decided(session, deadline)
                    return
                except PyMongoError as error:
                    if session.in_transaction:
                        await session.abort_transaction()
                    is_transient = error.has_error_label("TransientTransactionError")
                    if not is_transient or time.monotonic() >= deadline:
                        raise
                await asyncio.sleep(random.uniform(*_RETRY_DELAY_RANGE_SECONDS))

    async def _read_in_transaction(
        self, session: AsyncClientSession, keys: list[str], field_name: str
    ) -> list[BsonDocument]:
        cursor = self._collection.find(
            {"_id": {"$in": keys}}, {field_name: 1}, batch_size=len(keys) + 1, session=session
        )
        return await cursor.to_list()

    async def _write_single_put(self, batch: WriteBatch) -> None:
        put = batch.puts[0]
        row = _encode_put(put, batch.revision)
        if not batch.expected_revisions:
            await self._collection.replace_one({"_id": put.key}, row, upsert=True)
        elif (revision := batch.expected_revisions[put.key]) is None:
            try:
                await self._collection.insert_one(row)
            except DuplicateKeyError as error:
                raise _RevisionMismatchError from error
        else:
            result = await self._collection.replace_one({"_id": put.key, "revision": revision}, row)
            if result.matched_count == 0:
                raise _RevisionMismatchError

    async def _write_batch(self, session: AsyncClientSession, batch: WriteBatch) -> None:
        if conditions := batch.expected_revisions:
            rows = await self._read_in_transaction(session, list(conditions), "revision")
            if not _has_expected_revisions(batch, rows):
                raise _RevisionMismatchError
        if operations := _build_batch_operations(batch):
            await self._collection.bulk_write(operations, session=session)


async def _commit_until_decided(session: AsyncClientSession, deadline: float) -> None:
    """Repeat the commit until a primary either confirms it or reports that it was lost."""
    while True:
        try:
            await session.commit_transaction()
            return
        except PyMongoError as error:
            is_unknown = error.has_error_label("UnknownTransactionCommitResult")
            if not is_unknown or time.monotonic() >= deadline:
                raise
        await asyncio.sleep(random.uniform(*_RETRY_DELAY_RANGE_SECONDS))


def _is_single_put(batch: WriteBatch) -> bool:
    if len(batch.puts) != 1 or batch.deletes:
        return False
    return batch.expected_revisions.keys() <= {batch.puts[0].key}


def _has_expected_revisions(batch: WriteBatch, rows: Sequence[BsonDocument]) -> bool:
    revisions = {row["_id"]: row.get("revision", "") for row in rows}
    return all(revisions.get(key) == item for key, item in batch.expected_revisions.items())


def _build_batch_operations(batch: WriteBatch) -> list[_Operation]:
    # Snapshot isolation detects only write conflicts, so every checked or deleted key is written.
    put_keys = {put.key for put in batch.puts}
    touched_keys = {*batch.expected_revisions, *batch.deletes} - put_keys
    absent_keys = {key for key in touched_keys if batch.expected_revisions.get(key) is None}
    operations: list[_Operation] = [UpdateOne({"_id": key}, _TOUCH, True) for key in touched_keys]
    operations += [_build_put_operation(put, batch.revision) for put in batch.puts]
    if deleted_keys := absent_keys.union(batch.deletes):
        operations.append(DeleteMany({"_id": {"$in": list(deleted_keys)}}))
    return operations


def _build_row_operations(changes: RowChanges) -> list[_Operation]:
    operations: list[_Operation] = [
        InsertOne({"_id": key, "value": value}) for key, value in changes.inserts.items()
    ]
    operations += [
        ReplaceOne({"_id": key}, {"value": value}) for key, value in changes.updates.items()
    ]
    if changes.deletes:
        operations.append(DeleteMany({"_id": {"$in": changes.deletes}}))
    return operations


def _build_put_operation(put: Put, revision: str) -> ReplaceOne[BsonDocument]:
    return ReplaceOne({"_id": put.key}, _encode_put(put, revision), upsert=True)


def _encode_put(put: Put, revision: str) -> BsonDocument:
    row: BsonDocument = {"_id": put.key, "value": bytes(put.value), "revision": revision}
    if put.expires_at is not None:
        row[EXPIRY_FIELD] = put.expires_at
    return row


def _decode_document(row: BsonDocument) -> Document:
    return Document(row["_id"], row["value"], row.get("revision", ""), row.get(EXPIRY_FIELD))


def _convert_error(error: PyMongoError, code: ErrorCode) -> StoreError:
    # The driver's message lists internal addresses, so it stays in the exception's cause.
    return StoreError(code, f"no majority of store replicas answered ({type(error).__name__})")
