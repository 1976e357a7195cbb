"""Transactions on the primary, and the exclusive lock that orders those of the ledger."""

import asyncio
import itertools
import random
import time
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress
from functools import partial

from pymongo.asynchronous.client_session import AsyncClientSession
from pymongo.asynchronous.collection import AsyncCollection
from pymongo.errors import OperationFailure, PyMongoError
from pymongo.read_concern import ReadConcern
from pymongo.write_concern import WriteConcern

from lattice_exchange.store.base import TransactionProgram
from lattice_exchange.store.mongodb_store.client import (
    COLLECTION_NAME,
    DATABASE_NAME,
    BsonDocument,
    MongoClient,
    close_client,
    create_set_client,
)
from lattice_exchange.store.mongodb_store.lock_monitor import LOCK_CLIENT_NAME, LOCK_ID, LockMonitor
from lattice_exchange.store.mongodb_store.rows import TOUCH, build_row_operations
from lattice_exchange.store.settings import MongoConfig

MAJORITY = WriteConcern(w="majority", j=True)

_SNAPSHOT = ReadConcern("snapshot")
_WRITE_CONFLICT = 112
# Of a command that was running when a `LockMonitor` killed its session.
_INTERRUPTED = 11601
_COMMIT_RETRY_DELAY_SECONDS = 0.01
_FIRST_CONFLICT_DELAY_RANGE_SECONDS = (0.032, 0.048)
_MIN_CONFLICT_DELAY_SECONDS = 0.006
_LOCK_CONNECTION_COUNT = 2


class ExclusiveTransactions:
    """Runs programs under the store's lock.

    Every other node waits for each round trip of the lock's holder. So these transactions have
    connections of their own, and never queue behind the node's reads for a connection.
    """

    def __init__(self, config: MongoConfig) -> None:
        self._timeout_seconds = config.timeout_seconds
        self._client = create_set_client(
            config.addresses, config.tls, _LOCK_CONNECTION_COUNT, appname=LOCK_CLIENT_NAME
        )
        self._collection = self._client[DATABASE_NAME][COLLECTION_NAME]

    async def run_program(self, program: TransactionProgram) -> None:
        """Commit the changes of `program` on a majority, or raise `PyMongoError`."""
        keys = program.list_required_keys({})
        # This read only predicts the keys that depend on rows, so one read under the lock suffices.
        with suppress(PyMongoError):
            keys = program.list_required_keys(await self._read_values(keys, None))
        monitor = LockMonitor(self._client)
        try:
            body = partial(self._apply_program, program, keys, monitor)
            await commit_transaction(self._client, body, self._timeout_seconds)
        finally:
            monitor.stop()

    async def close(self) -> None:
        """Close the connections."""
        await close_client(self._client)

    async def _apply_program(
        self,
        program: TransactionProgram,
        predicted_keys: Collection[str],
        monitor: LockMonitor,
        session: AsyncClientSession,
    ) -> None:
        monitor.start()
        # This write is the lock. It turns snapshot isolation into serial execution, and it makes a
        # batch of refusals and replays wait for a majority too.
        await self._collection.update_one({"_id": LOCK_ID}, TOUCH, True, session=session)
        monitor.stop()
        rows = await self._read_values(predicted_keys, session)
        while keys := [key for key in program.list_required_keys(rows) if key not in rows]:
            rows |= await self._read_values(keys, session)
        if operations := build_row_operations(program.compute_changes(rows)):
            await self._collection.bulk_write(operations, session=session)

    async def _read_values(
        self, keys: Collection[str], session: AsyncClientSession | None
    ) -> dict[str, bytes | None]:
        rows = await find_fields(self._collection, keys, "value", session)
        return dict.fromkeys(keys) | {row["_id"]: row["value"] for row in rows}


async def find_fields(
    collection: AsyncCollection[BsonDocument],
    keys: Collection[str],
    field_name: str,
    session: AsyncClientSession | None,
) -> list[BsonDocument]:
    """Return the key and `field_name` of the rows at `keys`, in at most one round trip."""
    if not keys:
        return []
    key_filter = {"_id": {"$in": list(keys)}}
    cursor = collection.find(key_filter, [field_name], batch_size=len(keys) + 1, session=session)
    return await cursor.to_list()


async def commit_transaction(
    client: MongoClient,
    body: Callable[[AsyncClientSession], Awaitable[None]],
    timeout_seconds: float,
) -> None:
    """Run `body` in a transaction, and again after each conflict or election."""
    # MongoDB has no queue for a conflicting write. Shrinking delays let the writer that has waited
    # longest go first, whereas the growing ones of `with_transaction` starve it.
    deadline = time.monotonic() + timeout_seconds
    async with client.start_session() as session:
        for attempt_count in itertools.count(1):
            await session.start_transaction(_SNAPSHOT, MAJORITY)
            is_committing = False
            try:
                await body(session)
                is_committing = True
                await _commit_until_decided(session, deadline)
                return
            except PyMongoError as error:
                await _abort_transaction(session, error)
                is_transient = error.has_error_label("TransientTransactionError")
                # An interrupted commit may have succeeded, so only its own loop may repeat it.
                is_transient |= not is_committing and _has_code(error, _INTERRUPTED)
                if not is_transient or time.monotonic() >= deadline:
                    raise
            delay_seconds = random.uniform(*_FIRST_CONFLICT_DELAY_RANGE_SECONDS) / attempt_count
            await asyncio.sleep(max(delay_seconds, _MIN_CONFLICT_DELAY_SECONDS))


def _has_code(error: PyMongoError, code: int) -> bool:
    return isinstance(error, OperationFailure) and error.code == code


async def _abort_transaction(session: AsyncClientSession, error: PyMongoError) -> None:
    if _has_code(error, _WRITE_CONFLICT):
        # The server has aborted it. `abort_transaction` would still append a no-op to the log and
        # wait for a majority, while the lock may be free. The driver has no public way to skip it.
        await session._transaction.reset()
    elif session.in_transaction:
        await session.abort_transaction()


async def _commit_until_decided(session: AsyncClientSession, deadline: float) -> None:
    """Repeat the commit until a primary either confirms it or reports that it was lost."""
    while True:
        try:
            await session.commit_transaction()
            return
        except PyMongoError as error:
            is_unknown = error.has_error_label("UnknownTransactionCommitResult")
            is_unknown |= _has_code(error, _INTERRUPTED)
            if not is_unknown or time.monotonic() >= deadline:
                raise
        await asyncio.sleep(_COMMIT_RETRY_DELAY_SECONDS)
