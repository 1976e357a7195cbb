"""The change log of the replicated store: a change stream over the oplog.

A position is a cluster time and the resume token of the event at that time. A read starts at that
event and requires it. MongoDB's own `resumeAfter` accepts a token from the future until a later
event exists, so it would not expose a replica set that has gone back to an old disk.
"""

import re

from bson import Timestamp
from pymongo.asynchronous.client_session import AsyncClientSession
from pymongo.asynchronous.collection import AsyncCollection
from pymongo.errors import OperationFailure

from lattice_exchange.store.base import (
    EXPORT_BATCH_BYTES,
    EXPORT_BATCH_SIZE,
    ChangeBatch,
    ChangeLogGapError,
    Document,
)
from lattice_exchange.store.mongodb_store.client import BsonDocument
from lattice_exchange.store.mongodb_store.rows import decode_document
from lattice_exchange.store.runtime_rows import RUNTIME_PREFIXES

_POSITION_PATTERN = re.compile(r"(\d+)\.(\d+)/(\w*)")
_RUNTIME_KEY_PATTERN = "^(" + "|".join(map(re.escape, RUNTIME_PREFIXES)) + ")"
_CHANGE_STREAM_HISTORY_LOST = 286


def encode_position(cluster_time: Timestamp, token: str = "") -> str:
    """Return the position of the event `token`, or without one the start of `cluster_time`."""
    return f"{cluster_time.time}.{cluster_time.inc}/{token}"


async def read_changes(
    collection: AsyncCollection[BsonDocument],
    position: str,
    session: AsyncClientSession,
    present_time: Timestamp,
) -> ChangeBatch:
    """Return the changes after `position`, up to the last transaction at `present_time`."""
    if (match := _POSITION_PATTERN.fullmatch(position)) is None:
        raise ChangeLogGapError
    documents: dict[str, Document | None] = {}
    byte_count = event_count = 0
    try:
        async with await collection.watch(
            _build_pipeline(token := match[3]),
            start_at_operation_time=Timestamp(int(match[1]), int(match[2])),
            max_await_time_ms=1,
            batch_size=EXPORT_BATCH_SIZE + 1,
            session=session,
        ) as stream:
            if token and ((event := await stream.try_next()) is None or _get_token(event) != token):
                raise ChangeLogGapError
            while event_count < EXPORT_BATCH_SIZE and byte_count < EXPORT_BATCH_BYTES:
                event = await stream.try_next()
                if not stream.alive:  # The collection was dropped.
                    raise ChangeLogGapError
                if event is None or event["clusterTime"] > present_time:
                    return ChangeBatch(documents, position, is_complete=True)
                row = event.get("fullDocument")
                documents[event["documentKey"]["_id"]] = decode_document(row) if row else None
                position = encode_position(event["clusterTime"], _get_token(event))
                byte_count += len(row["value"]) if row else 0
                event_count += 1
    except OperationFailure as error:
        if error.code == _CHANGE_STREAM_HISTORY_LOST:
            raise ChangeLogGapError from error
        raise
    return ChangeBatch(documents, position, is_complete=False)


def _build_pipeline(first_token: str) -> list[BsonDocument]:
    # An update, and the insertion of a row without a value, only take a lock.
    is_write = [{"operationType": "delete"}, {"fullDocument.value": {"$exists": True}}]
    is_archived = {"$type": "string", "$not": {"$regex": _RUNTIME_KEY_PATTERN}}
    return [
        {"$match": {"documentKey._id": is_archived, "$or": is_write}},
        # The events of a transaction share one cluster time. Their tokens sort in order.
        {"$match": {"_id._data": {"$gte": first_token}}},
        {"$project": {"clusterTime": 1, "documentKey": 1, "fullDocument": 1}},
    ]


def _get_token(event: BsonDocument) -> str:
    return str(event["_id"]["_data"])
