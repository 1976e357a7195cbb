"""Linearizable reads that need two replicas and no primary.

A committed write is on two of the three replicas, so one of any two has applied it. What two
replicas have applied is therefore an upper bound on the committed state, and what any replica knows
to be committed is a lower bound. Where the bounds meet, the answer is exact.
"""

from collections.abc import Collection, Iterable
from typing import NamedTuple

from pymongo.asynchronous.collection import AsyncCollection

from lattice_exchange.store.base import Document, LogTail
from lattice_exchange.store.mongodb_store.client import COLLECTION_NAME, BsonDocument
from lattice_exchange.store.mongodb_store.replica_group import ReplicaGroup
from lattice_exchange.store.mongodb_store.replica_link import ReplicaLink
from lattice_exchange.store.mongodb_store.rows import build_prefix_filter, decode_document

# The documents that each of two replicas has applied, by key. They need not be committed.
AppliedDocuments = list[dict[str, Document]]


class Selector(NamedTuple):
    """Selects the document at `key`, or the last key under the prefix `key` without its value."""

    key: str
    is_prefix: bool = False


async def read_applied(replicas: ReplicaGroup, selectors: Iterable[Selector]) -> AppliedDocuments:
    """Read all `selectors` from two replicas, with one query to each."""
    distinct_selectors = sorted(set(selectors))
    keys = [key for key, is_prefix in distinct_selectors if not is_prefix]
    pipeline = [{"$match": {"_id": {"$in": keys}}}] + [
        _build_last_key_stage(key) for key, is_prefix in distinct_selectors if is_prefix
    ]

    async def read_documents(link: ReplicaLink) -> dict[str, Document]:
        await link.wait_for_application()
        cursor = await link.applied.aggregate(pipeline, batchSize=len(distinct_selectors) + 1)
        return {row["_id"]: decode_document(row) async for row in cursor}

    return await replicas.call_quorum(read_documents)


def find_last_key(replies: AppliedDocuments, prefix: str) -> str:
    """Return an upper bound on the last committed key of the log `prefix`, or "" if it is empty."""
    return max((key for reply in replies for key in reply if key.startswith(prefix)), default="")


async def read_log_tail(replicas: ReplicaGroup, prefix: str, after: str) -> LogTail:
    """Return the documents of the log `prefix` that follow the key `after`."""
    key_filter = build_prefix_filter(prefix, after)

    async def read_rows(link: ReplicaLink) -> tuple[list[BsonDocument], list[BsonDocument]]:
        await link.wait_for_application()
        committed_rows = await link.committed.find(key_filter).sort("_id").to_list()
        remainder = build_prefix_filter(prefix, _get_last_key(committed_rows) or after)
        return committed_rows, await link.applied.find(remainder).sort("_id").to_list()

    replies = await replicas.call_quorum(read_rows)
    committed_rows = max((rows for rows, _ in replies), key=_get_last_key)
    last_key = _get_last_key(committed_rows)
    undecided_rows = [row for _, rows in replies for row in rows if row["_id"] > last_key]
    return LogTail([*map(decode_document, committed_rows)], [*map(decode_document, undecided_rows)])


async def is_committed(replicas: ReplicaGroup, document: Document) -> bool:
    """Return whether one of two replicas knows that `document` is committed."""
    keys = [document.key]
    replies = await replicas.call_quorum(lambda link: find_documents(link.committed, keys))
    return any(reply.get(document.key) == document for reply in replies)


async def find_documents(
    collection: AsyncCollection[BsonDocument], keys: Collection[str]
) -> dict[str, Document]:
    """Return the documents among `keys` that one replica's `collection` has."""
    cursor = collection.find({"_id": {"$in": list(keys)}}, batch_size=len(keys) + 1)
    return {row["_id"]: decode_document(row) async for row in cursor}


def _build_last_key_stage(prefix: str) -> BsonDocument:
    pipeline = [
        {"$match": build_prefix_filter(prefix)},
        {"$sort": {"_id": -1}},
        {"$limit": 1},
        {"$project": {"value": {"$literal": b""}}},
    ]
    return {"$unionWith": {"coll": COLLECTION_NAME, "pipeline": pipeline}}


def _get_last_key(rows: list[BsonDocument]) -> str:
    return str(rows[-1]["_id"]) if rows else ""
