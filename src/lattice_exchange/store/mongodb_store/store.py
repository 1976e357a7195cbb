"""The replicated store: one collection in a MongoDB replica set."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Mapping, Sequence
from functools import partial
from typing import Any, TypeVar

from bson import Timestamp
from pymongo import ReplaceOne
from pymongo.asynchronous.client_session import AsyncClientSession
from pymongo.errors import AutoReconnect, DuplicateKeyError, OperationFailure, PyMongoError
from pymongo.read_concern import ReadConcern

from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.formats import require_format_version
from lattice_exchange.store.base import (
    EXPORT_BATCH_SIZE,
    STORE_FORMAT_VERSION,
    ChangeBatch,
    Document,
    EventHandler,
    FeedChanges,
    Put,
    ReplicaRole,
    Store,
    StoreError,
    StoreStatus,
    TransactionProgram,
    WriteBatch,
    create_revision,
)
from lattice_exchange.store.batching import Batcher, CoalescedLookup
from lattice_exchange.store.mongodb_store.changes import encode_position, read_changes
from lattice_exchange.store.mongodb_store.client import (
    COLLECTION_NAME,
    DATABASE_NAME,
    EXPIRY_FIELD,
    FORMAT_COLLECTION_NAME,
    QUORUM_SIZE,
    REPLICA_COUNT,
    BsonDocument,
    close_client,
    convert_driver_error,
    create_set_client,
    insert_absent_rows,
    run_driver_call,
)
from lattice_exchange.store.mongodb_store.clock import ReplicaClock
from lattice_exchange.store.mongodb_store.events import MongoEvents
from lattice_exchange.store.mongodb_store.feeds import (
    FEED_COLLECTION_NAME,
    build_feed_update,
    find_feed_changes,
)
from lattice_exchange.store.mongodb_store.lock_monitor import LOCK_ID
from lattice_exchange.store.mongodb_store.replica_group import ReplicaGroup
from lattice_exchange.store.mongodb_store.rows import (
    build_batch_operations,
    build_prefix_filter,
    build_put_operation,
    decode_document,
    encode_document,
    encode_put,
    has_expected_revisions,
    is_single_put,
)
from lattice_exchange.store.mongodb_store.spool import Spool
from lattice_exchange.store.mongodb_store.transactions import (
    MAJORITY,
    ExclusiveTransactions,
    commit_transaction,
    find_fields,
)
from lattice_exchange.store.purge_clock import PurgeClock
from lattice_exchange.store.settings import MongoConfig, format_address
from lattice_exchange.tracing.spans import start_span

T = TypeVar("T")

_READ_RETRY_DELAY_SECONDS = 0.05
_STATUS_TIMEOUT_SECONDS = 2.0
_PURGE_BATCH_SIZE = 1000
_ROLES = {"RSPrimary": "primary", "RSSecondary": "secondary"}
_MAX_BATCH_SIZE = 1000
# Each linearizable read makes the primary replicate a no-op, so further ones wait and share one.
_MAX_READ_BATCH_COUNT = 2
_MIN_CONNECTION_COUNT = 12


class _RevisionMismatchError(Exception):
    """The server that answered, possibly a deposed primary, has another revision."""


class MongoStore(Store):
    """A client of three supervised replicas, which reads and writes only through the primary.

    It spools nothing, but reads what a client without `primary_only` has left in the spools.

    Every answer rests on a write that a majority has journaled. A deposed primary acknowledges
    an operation that modifies nothing, so no path relies on such an operation alone.

    MongoDB guarantees its "linearizable" read concern only for a query of one document. Any other
    query follows such a read, in a causally consistent session, and so costs a second round trip.
    """

    replica_count = REPLICA_COUNT
    quorum_size = QUORUM_SIZE

    def __init__(self, config: MongoConfig, *, reports_health: bool = True) -> None:
        self._timeout_seconds = config.timeout_seconds
        self._replica_clock = ReplicaClock()
        self._client = create_set_client(
            config.addresses, config.tls, _MIN_CONNECTION_COUNT, self._replica_clock
        )
        self._exclusive_transactions = ExclusiveTransactions(config)
        self._database = self._client.get_database(
            DATABASE_NAME, write_concern=MAJORITY, read_concern=ReadConcern("majority")
        )
        self._collection = self._database[COLLECTION_NAME]
        self._linearizable = self._collection.with_options(read_concern=ReadConcern("linearizable"))
        self._is_format_checked = False
        self._replicas = ReplicaGroup(config, self._client, reports_health=reports_health)
        self._events = MongoEvents(self._database, self._replicas, config.tls)
        self._last_key_reads = CoalescedLookup(super().find_last_key)
        self._key_reads = Batcher(
            self._read_key_groups,
            max_batch_size=_MAX_BATCH_SIZE,
            max_batch_count=_MAX_READ_BATCH_COUNT,
        )
        self._insertions = Batcher(self._insert_rows, max_batch_size=_MAX_BATCH_SIZE)
        self._spool = Spool(self._replicas, self._insertions.submit_request)

    async def get_many(
        self, keys: Iterable[str], *, allow_stale: bool = False
    ) -> dict[str, Document]:
        if not (key_list := list(keys)):
            return {}
        if allow_stale:
            return await self._read_documents(key_list, allow_stale=True)
        return await self._key_reads.submit_request(key_list)

    async def get_expiries(self, keys: Sequence[str]) -> dict[str, float | None]:
        key_filter = {"_id": {"$in": list(keys)}}
        find_rows = partial(self._find_rows, key_filter, len(keys), field_names=[EXPIRY_FIELD])
        rows = await self._run_read(find_rows) if keys else []
        return {row["_id"]: row.get(EXPIRY_FIELD) for row in rows}

    async def scan_documents(
        self,
        prefix: str,
        *,
        after: str | None = None,
        limit: int = 1000,
        reverse: bool = False,
        allow_stale: bool = False,
    ) -> list[Document]:
        if limit <= 0:  # To MongoDB, 0 means no limit.
            return []
        key_filter = build_prefix_filter(prefix, after, reverse)
        rows = await self._run_read(
            lambda: self._find_rows(key_filter, limit, reverse=reverse, allow_stale=allow_stale)
        )
        return [decode_document(row) for row in rows]

    async def export_documents(self, after: str | None, prefix: str = "") -> list[Document]:
        async def find_batch(session: AsyncClientSession, _: Timestamp) -> list[Document]:
            cursor = self._collection.find(
                build_prefix_filter(prefix, after),
                limit=-EXPORT_BATCH_SIZE,  # A single batch, which the server also ends at 16 MiB.
                batch_size=EXPORT_BATCH_SIZE,
                session=session,
            )
            return [decode_document(row) for row in await cursor.sort("_id").to_list()]

        return await self._run_current_read(find_batch)

    async def import_documents(self, documents: Mapping[str, Document | None]) -> None:
        async def write_rows() -> None:
            if deleted_keys := [key for key, item in documents.items() if item is None]:
                await self._collection.delete_many({"_id": {"$in": deleted_keys}})
            # An insertion costs a fraction of an upsert, and a restore replaces few rows.
            rows = [encode_document(item) for item in documents.values() if item is not None]
            if rows and (existing_rows := await insert_absent_rows(self._collection, rows)):
                operations = [ReplaceOne({"_id": row["_id"]}, row, True) for row in existing_rows]
                await self._collection.bulk_write(operations, ordered=False)

        await self._run_operation(write_rows(), ErrorCode.OUTCOME_UNKNOWN)

    async def get_change_position(self) -> str:
        return encode_position(await self._run_read(self._confirm_present_time))

    async def read_changes(self, position: str) -> ChangeBatch:
        return await self._run_current_read(partial(read_changes, self._collection, position))

    async def insert_immutable(self, put: Put) -> None:
        await self._insertions.submit_request([encode_put(put, create_revision())])

    async def set_feed_entry(self, name: str, key: str, value: int | None) -> None:
        feeds = self._database[FEED_COLLECTION_NAME]
        write = feeds.update_one({"_id": name}, build_feed_update(key, value), upsert=True)
        await self._run_operation(write, ErrorCode.OUTCOME_UNKNOWN)

    async def read_feed(self, name: str, after_version: int) -> FeedChanges:
        return await self._run_read(partial(find_feed_changes, self._database, name, after_version))

    async def find_last_key(self, prefix: str) -> str:
        return await self._last_key_reads.submit_request(prefix)

    async def append_events(self, batch: bytes) -> None:
        await self._run_operation(self._events.append_batch(batch), ErrorCode.OUTCOME_UNKNOWN)

    async def watch_events(self, handle_batch: EventHandler) -> None:
        await self._events.watch_batches(handle_batch)

    async def get_immutable(self, key: str) -> Document | None:
        return await self.get_document(key) or await self._find_in_spools_first(key)

    async def flush_insertions(self, prefix: str = "") -> None:
        await self._spool.flush_rows(prefix)

    async def purge_expired(self, now: float) -> int:
        total_count = 0
        while deleted_count := await self._run_operation(
            self._delete_expired_rows(now), ErrorCode.OUTCOME_UNKNOWN
        ):
            total_count += deleted_count
        # The spools keep the rows of a client that has died, and those that a deletion missed.
        self._spool.delete_rows({EXPIRY_FIELD: {"$lte": now}})
        await self.flush_insertions()
        return total_count

    async def read_purge_time(self) -> float:
        await self._require_format()
        return self._purge_clock.read_time()

    def read_time(self) -> float:
        return self._replica_clock.read_time()

    async def run_transaction(self, program: TransactionProgram) -> None:
        transaction = self._exclusive_transactions.run_program(program)
        await self._run_operation(transaction, ErrorCode.OUTCOME_UNKNOWN)

    async def read_spare_bytes(self) -> int:
        return await self._replicas.read_spare_bytes()

    async def get_status(self) -> StoreStatus:
        is_available = False
        with contextlib.suppress(StoreError, TimeoutError):
            async with asyncio.timeout(_STATUS_TIMEOUT_SECONDS):
                await self.get_document("")
            is_available = True
        servers = self._client.topology_description.server_descriptions()
        replicas = tuple(
            ReplicaRole(
                format_address(host, port), _ROLES.get(server.server_type_name, "unavailable")
            )
            for (host, port), server in sorted(servers.items())
        )
        return StoreStatus("mongodb", is_available, REPLICA_COUNT, QUORUM_SIZE, replicas)

    async def close(self) -> None:
        await self._spool.close()
        await self._key_reads.close()
        await self._last_key_reads.close()
        await self._insertions.close()
        await asyncio.gather(
            self._replicas.close(), self._exclusive_transactions.close(), close_client(self._client)
        )

    async def _find_in_spools_first(self, key: str) -> Document | None:
        await self._require_format()
        return await self._spool.find_document(key) or await self.get_document(key)

    async def _apply_batch(self, batch: WriteBatch) -> bool:
        async def write_until_decided() -> bool:
            while True:
                with contextlib.suppress(_RevisionMismatchError):
                    if is_single_put(batch):
                        await self._write_single_put(batch)
                    else:
                        body = partial(self._write_batch, batch=batch)
                        await commit_transaction(self._client, body, self._timeout_seconds)
                    return True
                keys = list(batch.expected_revisions)
                rows = await self._find_rows(
                    {"_id": {"$in": keys}}, len(keys), field_names=["revision"]
                )
                if not has_expected_revisions(batch, rows):
                    return False

        return await self._run_operation(write_until_decided(), ErrorCode.OUTCOME_UNKNOWN)

    async def _put_unordered(self, puts: Sequence[Put], revision: str) -> None:
        operations = [build_put_operation(put, revision) for put in puts]
        write = self._collection.bulk_write(operations, ordered=False)
        await self._run_operation(write, ErrorCode.OUTCOME_UNKNOWN)

    async def _read_key_groups(self, groups: list[list[str]]) -> list[dict[str, Document]]:
        documents = await self._read_documents(list({key for keys in groups for key in keys}))
        return [{key: documents[key] for key in keys if key in documents} for keys in groups]

    async def _read_documents(
        self, keys: list[str], *, allow_stale: bool = False
    ) -> dict[str, Document]:
        if len(keys) == 1 and not allow_stale:
            rows = await self._run_read(lambda: self._find_row(keys[0]))
        else:
            key_filter = {"_id": {"$in": keys}}
            rows = await self._run_read(
                lambda: self._find_rows(key_filter, len(keys), allow_stale=allow_stale)
            )
        return {row["_id"]: decode_document(row) for row in rows}

    async def _insert_rows(self, groups: list[list[BsonDocument]]) -> list[None]:
        write = insert_absent_rows(self._collection, [row for rows in groups for row in rows])
        await self._run_operation(write, ErrorCode.OUTCOME_UNKNOWN)
        return [None] * len(groups)

    async def _run_operation(self, operation: Coroutine[Any, Any, T], failure_code: ErrorCode) -> T:
        """Apply the deadline. Until then the driver retries, and deduplicates writes."""

        async def run_after_format_check() -> T:
            with contextlib.closing(operation):
                if not self._is_format_checked:
                    await self._check_format()
                return await operation

        name = "store.read" if failure_code is ErrorCode.UNAVAILABLE else "store.write"
        try:
            with start_span(name, "remote") as span:
                if span is not None:
                    span.attributes["address"] = self._get_primary_address()
                return await run_driver_call(run_after_format_check(), self._timeout_seconds)
        except PyMongoError as error:
            raise convert_driver_error(error, failure_code) from error

    def _get_primary_address(self) -> str:
        """Return the address of the primary that the driver knows of, or "" during an election."""
        servers = self._client.topology_description.server_descriptions()
        return next(
            (format_address(host, port) for (host, port), x in servers.items() if x.is_writable), ""
        )

    async def _require_format(self) -> None:
        if not self._is_format_checked:
            await self._run_read(self._check_format)

    async def _check_format(self) -> None:
        # The supervisor stores the version before it creates this client's user.
        row = await self._database[FORMAT_COLLECTION_NAME].find_one() or {}
        require_format_version("the store", row.get("format_version", 0), STORE_FORMAT_VERSION)
        # The clock's error names its cause, so it must precede the operation's timeout.
        await self._replica_clock.wait_for_quorum(self._timeout_seconds / 2)
        self._purge_clock = PurgeClock(self.read_time)
        self._is_format_checked = True

    async def _find_row(self, key: str) -> list[BsonDocument]:
        row = await self._linearizable.find_one({"_id": key})
        return [] if row is None else [row]

    async def _find_rows(
        self,
        key_filter: BsonDocument,
        limit: int,
        *,
        reverse: bool = False,
        allow_stale: bool = False,
        field_names: list[str] | None = None,
    ) -> list[BsonDocument]:
        async with self._client.start_session(causal_consistency=True) as session:
            if not allow_stale:
                session.advance_operation_time(await self._confirm_present_time())
            # With the default batch size, more than 101 rows would take another round trip.
            cursor = self._collection.find(
                key_filter, field_names, limit=limit, batch_size=limit + 1, session=session
            )
            return await cursor.sort("_id", -1 if reverse else 1).to_list()

    async def _run_current_read(
        self, read: Callable[[AsyncClientSession, Timestamp], Awaitable[T]]
    ) -> T:
        """Call `read` with the present time, and a session whose reads follow that time."""

        async def read_in_session() -> T:
            async with self._client.start_session(causal_consistency=True) as session:
                session.advance_operation_time(present_time := await self._confirm_present_time())
                return await read(session, present_time)

        return await self._run_read(read_in_session)

    async def _confirm_present_time(self) -> Timestamp:
        """Return a committed time that follows every write acknowledged before this call."""
        # A linearizable read is not allowed in a causally consistent session.
        async with self._client.start_session(causal_consistency=False) as session:
            await self._linearizable.find_one({"_id": LOCK_ID}, session=session)
            if session.operation_time is None:
                # A new replica set reports no times until it has generated the key that signs them.
                raise OperationFailure("the reply has no operationTime")
            return session.operation_time

    async def _run_read(self, read: Callable[[], Awaitable[T]]) -> T:
        """Also repeat what the driver does not: an unconfirmed read, and a lost cursor."""

        async def read_until_answered() -> T:
            deadline = time.monotonic() + self._timeout_seconds
            while True:
                try:
                    return await read()
                except (AutoReconnect, OperationFailure):
                    if time.monotonic() >= deadline:
                        raise
                await asyncio.sleep(_READ_RETRY_DELAY_SECONDS)

        return await self._run_operation(read_until_answered(), ErrorCode.UNAVAILABLE)

    async def _delete_expired_rows(self, now: float) -> int:
        is_expired = {EXPIRY_FIELD: {"$lte": now}}
        cursor = self._collection.find(is_expired, {"_id": 1}, limit=_PURGE_BATCH_SIZE)
        if not (keys := [row["_id"] async for row in cursor]):
            return 0
        result = await self._collection.delete_many({"_id": {"$in": keys}, **is_expired})
        return result.deleted_count

    async def _write_single_put(self, batch: WriteBatch) -> None:
        put = batch.puts[0]
        row = encode_put(put, batch.revision)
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
            rows = await find_fields(self._collection, conditions, "revision", session)
            if not has_expected_revisions(batch, rows):
                raise _RevisionMismatchError
        if operations := build_batch_operations(batch):
            await self._collection.bulk_write(operations, session=session)
