"""Events as a capped collection, which each node follows with a tailable cursor on one replica.

A change stream would scan the whole oplog for each node: see journal/change-propagation.md.
"""

import asyncio
from collections.abc import Callable

from bson import Timestamp
from pymongo import CursorType
from pymongo.asynchronous.collection import AsyncCollection
from pymongo.asynchronous.database import AsyncDatabase
from pymongo.errors import PyMongoError
from pymongo.write_concern import WriteConcern

from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.network.tls import TlsFiles
from lattice_exchange.store.base import EventHandler
from lattice_exchange.store.mongodb_store.client import (
    DATABASE_NAME,
    EVENT_COLLECTION_NAME,
    QUORUM_SIZE,
    BsonDocument,
    close_client,
    convert_driver_error,
    create_direct_client,
)
from lattice_exchange.store.mongodb_store.replica_group import ReplicaGroup

_AWAIT_MILLISECONDS = 1_000
_TIMEOUT_MILLISECONDS = 2_500


class MongoEvents:
    """Appends through the primary, and watches one of the two quickest replicas."""

    def __init__(
        self, database: AsyncDatabase[BsonDocument], replicas: ReplicaGroup, tls: TlsFiles
    ) -> None:
        self._collection = database.get_collection(
            EVENT_COLLECTION_NAME, write_concern=WriteConcern(1)
        )
        self._replicas = replicas
        self._tls = tls

    async def append_batch(self, batch: bytes) -> None:
        """Insert `batch`, without waiting for its replication."""
        # The server replaces an empty timestamp with its own.
        await self._collection.insert_one({"position": Timestamp(0, 0), "batch": batch})

    async def watch_batches(self, handle_batch: EventHandler) -> None:
        """Implement `Store.watch_events`. It returns if its replica becomes slow or lags."""
        if (address := next(iter(self._replicas.rank_links()), None)) is None:
            return
        client = create_direct_client(
            address,
            self._tls,
            socketTimeoutMS=_TIMEOUT_MILLISECONDS,
            serverSelectionTimeoutMS=_TIMEOUT_MILLISECONDS,
        )

        def should_continue() -> bool:
            # The driver can discard a cancellation; see `run_driver_call`.
            is_cancelled = (task := asyncio.current_task()) is not None and task.cancelling()
            return not is_cancelled and address in list(self._replicas.rank_links())[:QUORUM_SIZE]

        try:
            collection = client[DATABASE_NAME][EVENT_COLLECTION_NAME]
            await _follow_collection(collection, handle_batch, should_continue)
        except PyMongoError as error:
            raise convert_driver_error(error, ErrorCode.UNAVAILABLE) from error
        finally:
            await close_client(client)


async def _follow_collection(
    collection: AsyncCollection[BsonDocument],
    handle_batch: EventHandler,
    should_continue: Callable[[], bool],
) -> None:
    if (last_row := await collection.find_one(sort=[("$natural", -1)])) is None:
        return  # The server closes a tailable cursor on an empty collection.
    row_filter = {"position": {"$gte": last_row["position"]}}
    cursor = collection.find(row_filter, cursor_type=CursorType.TAILABLE_AWAIT)
    cursor.max_await_time_ms(_AWAIT_MILLISECONDS)
    handle_batch(None)
    while cursor.alive and should_continue():
        if (row := await anext(cursor, None)) is not None and row["_id"] != last_row["_id"]:
            handle_batch(row["batch"])
